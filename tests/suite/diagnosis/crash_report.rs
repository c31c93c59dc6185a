//! A job that ends in an error prints one report, which names the culprit.

use shoal_tests::{Job, Program, Run};

const THOUSAND: &str = "16x64";

fn mishap(case: &str, layout: &str) -> Job {
    Program::test("mishaps").job(case).layout(layout)
}

/// The job has failed with no more than `most` reports, which fit a screen and say all of `texts`.
#[track_caller]
fn assert_reports(run: &Run, most: usize, texts: &[&str]) {
    let reports = run.stderr.lines().filter(|line| line.starts_with("shoal: ") && line.contains("MPI_"));
    assert!((1..=most).contains(&reports.count()) && run.stderr.lines().count() <= 20 * most, "{run}");
    assert!(!run.status.success() && texts.iter().all(|text| run.stderr.contains(text)), "{run}");
    println!("{}", run.stderr);
}

#[test]
fn a_killed_node_is_reported_once() {
    let run = mishap("endless", THOUSAND).options("--fault kill:node=5@1s").run();
    assert_reports(&run, 1, &["on node node5 has died", "ranks 320-383: no answer", ": in allreduce #"]);
}

#[test]
fn a_killed_rank_is_reported_once_with_its_last_calls() {
    let run = mishap("one_rank_dies 700", THOUSAND).run();
    let last_call = "s ago: send to rank 0 (tag 77, 4 bytes)";
    assert_reports(&run, 1, &["rank 700 on node node10 has died", last_call, ": in allreduce #"]);
}

#[test]
fn two_ranks_in_different_collectives_are_reported_once() {
    let run = mishap("one_rank_calls_another_collective 700", THOUSAND).run();
    assert_reports(&run, 1, &["rank 700 on node node10 called barrier #", "called allreduce #"]);
}

#[test]
fn a_mistake_that_all_ranks_make_is_reported_once() {
    let run = mishap("all_make_an_unsupported_call", "8x8").run();
    assert_reports(&run, 1, &["MPI_Open_port: Shoal does not implement"]);
}

#[test]
fn an_abort_by_all_ranks_is_reported_once() {
    let run = mishap("all_abort", "8x8").run();
    assert_reports(&run, 1, &["MPI_Abort was called with code 42"]);
    assert_eq!(run.status.code(), Some(42), "{run}");
}

#[test]
fn the_report_survives_the_death_of_every_node_that_all_would_ask() {
    let run = mishap("endless", "8x2").options("--fault kill:node=0,4,7@200ms").run();
    assert_reports(&run, 4, &["has died"]);
}

/// The first nodes stop shortly before the error. That stands for arbiters on crowded cores, which a thousand others ask.
#[test]
fn a_silent_node_among_many_is_reported_once_though_those_that_all_ask_are_slow() {
    let faults =
        "--fault pause:node=20@200ms --fault slow:node=5..95:latency=50ms@200ms --fault pause:node=0..4@6s";
    assert_reports(&mishap("endless", "96x1").options(faults).run(), 1, &["paused or cut off"]);
}

#[test]
fn a_stopped_ranks_neighbour_tells_what_it_was_doing() {
    let run = mishap("endless", "3x3").options("--fault pause:rank=0@200ms").run();
    assert_reports(&run, 1, &["rank 0 on node node0 did not answer", "the last calls of rank 0:"]);
}

#[test]
fn a_node_testifies_although_no_engine_there_can_be_had() {
    let run = Program::test("agent").job("a_copy_never_ends 1").layout("2x1").run();
    assert_reports(&run, 1, &["MPI_Abort was called", "rank 1: in allreduce #1"]);
}

#[test]
fn each_side_of_a_partition_reports_at_most_once() {
    let run = mishap("endless", "6x2").options("--fault cut:node=0..2@200ms").run();
    assert_reports(&run, 2, &["paused or cut off"]);
}
