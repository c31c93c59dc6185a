//! The whole rule for the exit status, under every launcher and with a fault at every stage.
//!
//! Status 0 means that the result equals the reference. Under Shoal's own launchers, a job that has recovered has status 0.

use shoal_tests::{Job, Run};

use crate::exit_status::Model;

/// The first five are Shoal's. Each starts six ranks, on three nodes if it can.
const LAUNCHERS: [&str; 7] = ["run", "machines", "respawn", "mpiexec", "sbatch", "hydra", "mpirun"];
const STAGES: [&str; 5] = ["start", "step", "end", "finalize", "after"];
/// With the number by which `exit_status.c` knows each.
const HARMS: [(&str, i32); 3] = [("kill", 9), ("pause", 19), ("cut", 100)];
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
            // Only links that `shoal run` emulates can be cut.
            "cut" => ["run", "respawn"].contains(&self.launcher) && self.victims == 2,
            "pause" => self.victims < 6,
            // No process ever calls Shoal, so nothing can tell `mpirun`.
            _ => (self.launcher, self.stage, self.victims) != ("mpirun", "start", 6),
        }
    }

    /// Returns the run of each machine.
    fn launch(&self, job: Job) -> Vec<Run> {
        let origin = if self.stage == "start" { "launch+" } else { "" };
        let cut = if self.harm.0 == "cut" { format!("--fault cut:node=0@{origin}2s") } else { String::new() };
        vec![match self.launcher {
            "run" => job.layout("3x2").options(&cut).run(),
            "machines" => return job.layout("1x2").run_on_machines(3),
            "respawn" => job.layout("3x2").options(&cut).options("--respawn").run(),
            "mpiexec" => {
                job.run_under_slurm("salloc --quiet --no-kill --nodes=3 build/prefix/bin/mpiexec -ppn 2")
            }
            "sbatch" => job.run_under_slurm("sbatch --ntasks-per-node=2 examples/slurm/job.sbatch"),
            "hydra" => job.run_under_tolerant_hydra(6),
            _ => job.run_under_tolerant_open_mpi(6),
        }]
    }

    fn check(&self) {
        let model = Model::new(&format!("{} {}", self.stage, self.harm.1));
        let job = model.job.clone().env("VICTIMS", &self.victims.to_string());
        let job = job.env("SHOAL_STARTUP_DEADLINE", "25s").env("SHOAL_OUTAGE_DEADLINE", "10s");
        let runs = self.launch(if self.recovers { job } else { job.env("FATAL", "1") });
        let (has_succeeded, all) =
            (runs.iter().all(|run| run.status.success()), String::from_iter(runs.iter().map(Run::to_string)));
        assert!(all.contains("the fault strikes"), "{self:?} was not staged: {all}");
        assert!(
            runs.iter().all(|run| run.status.code() != Some(125)),
            "{self:?} hangs or leaves something behind: {all}"
        );
        assert!(!has_succeeded || model.has_result(), "{self:?} has status 0 and no result: {all}");
        let must_succeed = LAUNCHERS[..5].contains(&self.launcher)
            && self.recovers
            && self.stage == "step"
            && self.victims < 6;
        assert!(has_succeeded || !must_succeed, "{self:?} has failed though it can recover: {all}");
    }
}

/// A node that is killed in a step, all ranks likewise, and the writer of the result at the last moment.
fn check_sample(launchers: &[&'static str]) {
    let sample = [("step", 2), ("step", 6), ("after", 1)];
    for trial in launchers.iter().flat_map(|launcher| trials(launcher)) {
        if trial.recovers && trial.harm.0 == "kill" && sample.contains(&(trial.stage, trial.victims)) {
            trial.check();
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
#[ignore = "it takes minutes; run `make status-rule`"]
fn status_0_means_the_right_result_after_every_fault() {
    let failures = |launcher| {
        trials(launcher)
            .into_iter()
            .filter(|it| std::panic::catch_unwind(|| it.check()).is_err())
            .collect::<Vec<_>>()
    };
    let failures = LAUNCHERS
        .map(|launcher| std::thread::spawn(move || failures(launcher)))
        .map(|it| it.join().unwrap())
        .concat();
    assert!(failures.is_empty(), "{failures:#?}");
}
