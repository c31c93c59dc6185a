//! A rank without a lease runs no instruction, and a rank with one notices nothing.

use rustix::process::Signal;
use shoal_tests::{Program, Run};

use super::checkpoints::Site;

fn run(settings: &str, mode: &str, options: &str) -> Run {
    let run = Site::new().job(settings, &Program::test("gate"), mode).layout("3x1").options(options).run();
    assert!(run.status.success(), "{run}");
    run
}

#[track_caller]
fn assert_no_stale_write(run: &Run) {
    assert_eq!((run.value("stale"), run.value("scribbler")), ("0", "ended"), "{run}");
}

#[test]
fn no_thread_of_a_rank_that_wakes_after_it_was_replaced_writes() {
    assert_no_stale_write(&run(
        "",
        "scribble",
        "--spares 1 --fault pause:node=1@1s --fault resume:node=1@16s",
    ));
}

#[test]
fn no_thread_of_a_rank_that_is_cut_off_writes_once_it_is_replaced() {
    assert_no_stale_write(&run("", "scribble", "--spares 1 --fault cut:node=1@1s --fault heal@16s"));
}

#[test]
fn a_recovery_by_hand_has_the_gate_too() {
    for faults in
        ["--fault cut:node=1@1s --fault heal@16s", "--fault pause:node=1@1s --fault resume:node=1@16s"]
    {
        let run = run("", "by_hand", faults);
        assert_no_stale_write(&run);
        assert!(run.value("shrink").parse::<f64>().unwrap() >= 3.0, "it has not waited for the lease: {run}");
        assert!(
            run.stderr.contains("rank 1 on node node1 ends, since the job has gone on without it"),
            "{run}"
        );
    }
}

#[test]
fn a_healthy_program_has_no_sleep_cut_short_and_keeps_its_signals() {
    run("", "calm", "--spares 1");
}

#[test]
fn a_suspension_of_the_whole_job_only_waits() {
    let faults = "--fault pause:node=0..3@1s --fault resume:node=0..3@13s";
    let run = run("", "steps", &format!("--spares 1 {faults}"));
    assert!(!run.stderr.contains("going on from"), "{run}");
}

#[test]
fn an_outage_that_leaves_no_majority_needs_no_spare() {
    run("", "steps", "--fault cut:node=0@1s --fault cut:node=1@1s --fault heal@13s");
}

#[test]
fn the_timers_and_commands_of_a_rank_that_is_cut_off_are_held_too() {
    let faults = "--fault cut:node=1@1s --fault heal@16s";
    std::thread::scope(|scope| {
        scope.spawn(|| assert_no_stale_write(&run("HELPERS=1", "by_hand", faults)));
        assert_no_stale_write(&run("HELPERS=1", "scribble", &format!("--spares 1 {faults}")));
    });
}

/// The cut never heals. Only x86-64 lets a rank compute on to its call.
#[test]
fn a_rank_that_recovers_by_hand_gets_its_error_while_it_is_cut_off() {
    let job = Program::test("out_of_touch").job("errors").layout("3,2,2").options("--fault cut:node=0@1s");
    let job = job.start("ready");
    for rank in 0..if cfg!(target_arch = "x86_64") { 3 } else { 2 } {
        job.await_cue(&format!("rank {rank} has its error."));
    }
    job.end_with(Signal::KILL);
}

#[test]
fn a_suspension_cuts_no_wait_short_and_holds_no_forked_helper() {
    let job = |options: &str| {
        let faults = format!("{options} --fault pause:node=0..1@1s --fault resume:node=0..1@5s");
        let run = Program::test("out_of_touch").job("waits").layout("2x1").options(&faults).run();
        assert!(run.status.success(), "{run}");
    };
    std::thread::scope(|scope| {
        scope.spawn(|| job("--restarts 1"));
        job("");
    });
}

#[test]
fn what_a_model_has_started_dies_with_its_keeper() {
    let site = Site::new();
    let job = site.job("", &Program::test("out_of_touch"), "orphan").layout("3x1");
    let run = job.options("--spares 1 --restarts 1").run();
    assert!(run.status.success() && site.path("replaced").exists() && !site.path("stale").exists(), "{run}");
}
