//! A rank that was left out harms nobody when it comes back, and none of its collectives succeeds.

use std::thread;
use std::time::Duration;

use shoal_tests::{Job, Program, Run};

const ACTS: [&str; 7] =
    ["abort", "error_then_abort", "fatal_mistake", "fatal_collective", "exit", "allreduce", "own_barrier"];
/// The gate may end a victim that was left out before it can act. So only this act has it, and the others run with it off.
const GATED: &str = "gated";
/// What the victims abort or exit with.
const CODE: i32 = 42;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Runs a job for each act, side by side since they mostly sleep, and reports every one that `is_right` rejects.
#[track_caller]
fn check_each(
    fault: &str,
    victims: usize,
    acts: &[&str],
    launch: impl Fn(Job) -> Vec<Run> + Sync,
    is_right: impl Fn(&[Run]) -> bool,
) {
    let program = Program::test("left_out");
    let job = |act: &str| {
        let job = program.job(&format!("{fault} {victims} {act}"));
        if act == GATED || fault == "pause_only" { job } else { job.env("SHOAL_GATE", "off") }
    };
    let run = |act: &str| launch(job(act).out_of_turn(TIMEOUT));
    let outcomes: Vec<_> = thread::scope(|scope| {
        let jobs: Vec<_> = acts.iter().map(|act| scope.spawn(|| run(act))).collect();
        jobs.into_iter().map(|job| job.join().expect("the job ends")).collect()
    });
    let wrong: Vec<_> =
        outcomes.iter().filter(|runs| !is_right(runs)).flatten().map(Run::to_string).collect();
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

fn count(runs: &[Run], text: &str) -> usize {
    runs.iter().map(|run| run.stdout.matches(text).count()).sum()
}

#[track_caller]
fn survivors_finish(
    survivors: usize,
    fault: &str,
    victims: usize,
    acts: &[&str],
    launch: impl Fn(Job) -> Vec<Run> + Sync,
) {
    check_each(fault, victims, &[acts, &[GATED]].concat(), launch, |runs| {
        count(runs, " passed") == survivors
            && count(runs, "SUCCEEDED") == 0
            && runs.iter().all(|run| run.status.success())
    });
}

#[test]
fn a_woken_rank_harms_nobody_on_its_own_node() {
    survivors_finish(2, "pause", 1, &ACTS, |job| vec![job.layout("1x3").run()]);
}

#[test]
fn a_woken_node_harms_neither_the_survivors_nor_a_spare() {
    survivors_finish(4, "pause", 2, &ACTS, |job| vec![job.layout("3x2").options("--spares 1").run()]);
}

#[test]
fn a_woken_rank_harms_nobody_on_several_machines() {
    survivors_finish(3, "pause", 1, &ACTS, |job| job.layout("1x2").run_on_machines(2));
}

#[test]
fn a_woken_rank_harms_nobody_under_hydra() {
    survivors_finish(2, "pause", 1, &ACTS, |job| vec![job.run_under_tolerant_hydra(3)]);
}

/// Slurm can be told to kill every task once one has exited with a status other than 0. Without `--wait=0` this
/// cluster does so after any exit at all.
#[test]
fn a_woken_rank_harms_nobody_under_slurm() {
    let srun = "srun --mpi=pmi2 --kill-on-bad-exit=1 --wait=0 --nodes=2 --ntasks-per-node=2";
    for act in ["abort", "exit"] {
        survivors_finish(3, "pause", 1, &[act], |job| vec![job.run_under_slurm(srun)]);
    }
}

#[test]
fn a_healed_rank_harms_neither_the_survivors_nor_a_spare() {
    survivors_finish(4, "cut", 1, &ACTS, |job| {
        vec![job.layout("2,2,1").options("--spares 1 --fault cut:node=2@4s --fault heal@18s").run()]
    });
}

/// The spare has not heard that they were left out, so it would pass their abort on.
#[test]
fn a_node_that_still_hears_nothing_cannot_end_the_job_by_way_of_a_spare() {
    survivors_finish(4, "cut", 2, &["abort", "fatal_mistake"], |job| {
        vec![job.layout("3x2").options("--spares 1 --fault cut:to=2@4s").run()]
    });
}

#[track_caller]
fn a_woken_member_aborts(launch: impl Fn(Job) -> Vec<Run> + Sync) {
    check_each("pause_only", 1, &["abort"], launch, |runs| {
        runs.iter().all(|run| run.status.code() == Some(CODE)) && count(runs, "outlived") == 0
    });
}

#[test]
fn a_woken_rank_that_was_not_left_out_aborts_its_node() {
    a_woken_member_aborts(|job| vec![job.layout("1x3").run()]);
}

#[test]
fn a_woken_rank_that_was_not_left_out_aborts_every_machine() {
    a_woken_member_aborts(|job| job.layout("1x2").run_on_machines(3));
}

#[test]
fn a_woken_rank_that_was_not_left_out_aborts_under_hydra() {
    a_woken_member_aborts(|job| vec![job.run_under_tolerant_hydra(3)]);
}
