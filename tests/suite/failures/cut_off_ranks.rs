//! Ranks that cannot know what has become of the rest of the job. These jobs mostly sleep, and so run out of turn.

use std::time::Duration;

use shoal_tests::{Program, Run};

const TIMEOUT: Duration = Duration::from_secs(120);

fn run(scene: &str, layout: &str, options: &str) -> Run {
    Program::test("doubt").job(scene).layout(layout).options(options).out_of_turn(TIMEOUT).run()
}

#[track_caller]
fn assert_through(run: &Run, ranks: usize) {
    assert_eq!(run.stdout.matches("is through").count(), ranks, "{run}");
}

#[test]
fn a_left_out_rank_that_wakes_behind_a_cut_fails_the_barrier_that_the_others_had_entered() {
    assert_through(&run("wake barrier", "3x1", "--fault cut:node=2@4s"), 3);
}

#[test]
fn it_cannot_make_a_communicator_with_them_either() {
    assert_through(&run("wake creation", "2,1", "--fault cut:node=1@4s"), 3);
}

#[test]
fn a_closed_communicator_refuses_at_once_on_a_rank_that_is_cut_off() {
    assert_through(&run("refuse -", "2,1", "--fault cut:node=1@2s"), 3);
}

#[track_caller]
fn assert_ends_the_minority(how: &str) {
    let run = run(&format!("end {how}"), "2,1,4", "--fault pause:node=2@4s");
    assert!(!run.status.success() && !run.stdout.contains("outlived"), "{run}");
}

#[test]
fn a_fatal_error_ends_the_ranks_that_run_while_most_are_stopped() {
    assert_ends_the_minority("fatal");
}

#[test]
fn so_does_an_abort() {
    assert_ends_the_minority("abort");
}

#[test]
fn the_launcher_confirms_a_crash_on_a_node_whose_other_ranks_are_stopped() {
    assert_through(&run("crash -", "2,1", ""), 2);
}
