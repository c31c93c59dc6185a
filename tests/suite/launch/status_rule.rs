//! The whole rule for the exit status, under every launcher and with a fault at every stage.
//!
//! Status 0 means that the result equals the reference. Under Shoal's own launchers, a job that has recovered has status 0.

use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{panic, thread};

use shoal_tests::Job;

use super::exit_status::Model;

/// The first five are Shoal's. Each starts six ranks on three nodes.
const LAUNCHERS: [&str; 7] = ["run", "machines", "respawn", "mpiexec", "sbatch", "hydra", "mpirun"];
const STAGES: [&str; 5] = ["start", "step", "end", "finalize", "after"];
/// With the number by which `exit_status.c` knows each.
const HARMS: [(&str, i32); 5] = [("kill", 9), ("pause", 19), ("freeze", 99), ("cut", 100), ("outage", 101)];
/// A rank, a node and the whole job.
const VICTIMS: [usize; 3] = [1, 2, 6];

#[derive(Clone, Copy, Debug)]
struct Trial {
    launcher: &'static str,
    stage: &'static str,
    harm: (&'static str, i32),
    victims: usize,
    recovers: bool,
}

fn trials(launcher: &'static str) -> Vec<Trial> {
    let mut trials = Vec::new();
    for stage in STAGES {
        for harm in HARMS {
            for victims in VICTIMS {
                trials.extend([true, false].map(|recovers| Trial {
                    launcher,
                    stage,
                    harm,
                    victims,
                    recovers,
                }));
            }
        }
    }
    trials.retain(Trial::can_be_staged);
    trials
}

impl Trial {
    fn can_be_staged(&self) -> bool {
        match self.harm.0 {
            "kill" => true,
            "pause" => self.victims < 6,
            // Other launchers wait for a frozen rank. So does Shoal's for one that has finalized, and may have yet to write the result.
            "freeze" => {
                self.victims < 6
                    && LAUNCHERS[..5].contains(&self.launcher)
                    && STAGES[..3].contains(&self.stage)
            }
            _ => self.victims == 2,
        }
    }

    fn check(&self, adapt: fn(Job) -> Job) {
        let (model, start) = (Model::new(&format!("{} {}", self.stage, self.harm.1)), Instant::now());
        let job = adapt(model.job.clone()).env("VICTIMS", &self.victims.to_string());
        let job = job.env("SHOAL_STARTUP_DEADLINE", "25s").env("SHOAL_OUTAGE_DEADLINE", "10s");
        let run = if self.recovers { job } else { job.env("FATAL", "1") }.run_apart(self.launcher);
        println!("{self:?}: {} after {:.0?}", run.status, start.elapsed());
        assert!(run.stdout.contains("the fault strikes"), "{self:?} was not staged: {run}");
        assert!(run.status.code() != Some(125), "{self:?} hangs or leaves something behind: {run}");
        assert!(!run.status.success() || model.has_result(), "{self:?} has status 0 and no result: {run}");
        let is_doomed = self.stage == "end" || self.stage == "step" && !self.recovers;
        assert!(!is_doomed || !run.status.success(), "{self:?} has status 0 without recovering: {run}");
        if LAUNCHERS[..5].contains(&self.launcher)
            && self.recovers
            && self.stage == "step"
            && self.victims < 6
        {
            // The launcher of machine 0, which is cut off, cannot hear of the recovery.
            let has_status_0 = |machine| run.stdout.contains(&format!("machine {machine} has status 0"));
            let is_unheard = self.harm.1 >= 100 && [0, 1, 2].map(has_status_0) == [false, true, true];
            assert!(
                model.has_result() && (run.status.success() || is_unheard),
                "{self:?} has failed though it can recover: {run}"
            );
        }
    }
}

/// A node that is killed or cut off in a step, all ranks killed there, and the writer of the result at the last moment.
fn check_sample(launchers: &[&'static str]) {
    let sample = [("kill", "step", 2), ("outage", "step", 2), ("kill", "step", 6), ("kill", "after", 1)];
    for trial in launchers.iter().flat_map(|launcher| trials(launcher)) {
        if trial.recovers && sample.contains(&(trial.harm.0, trial.stage, trial.victims)) {
            trial.check(|job| job);
        }
    }
}

#[test]
fn status_0_means_the_right_result_under_shoal_run() {
    check_sample(&LAUNCHERS[..3]);
}

#[test]
fn status_0_means_the_right_result_under_slurm() {
    check_sample(&LAUNCHERS[3..5]);
}

#[test]
fn status_0_means_the_right_result_under_other_launchers() {
    check_sample(&LAUNCHERS[5..]);
}

#[test]
#[ignore = "it takes minutes; run `tests/run status-rule`"]
fn status_0_means_the_right_result_after_every_fault() {
    /// They mostly sleep.
    const JOBS_AT_ONCE: usize = 16;
    let queue = Mutex::new(LAUNCHERS.into_iter().flat_map(trials));
    let (next, failures) = (|| queue.lock().unwrap().next(), Mutex::new(Vec::new()));
    let work = || {
        while let Some(trial) = next() {
            if panic::catch_unwind(|| trial.check(|job| job.out_of_turn(Duration::from_secs(150)))).is_err() {
                failures.lock().unwrap().push(trial);
            }
        }
    };
    thread::scope(|scope| (0..JOBS_AT_ONCE).for_each(|_| drop(scope.spawn(work))));
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{failures:#?}");
}
