//! No false alarm: nothing here has failed, however much it may look so.

use std::time::Instant;

use shoal_tests::{Job, Program, Run};

use crate::HANG;

const LINK: &str = "--latency 50us --bandwidth 2500mbit";

fn tidal(arguments: &str) -> Job {
    Program::build("examples/tidal").job(arguments)
}

/// The model checks its own results, and its first error ends it. All that may be said is that `faults` were applied.
#[track_caller]
fn ends_quietly_after(least_s: u64, faults: usize, job: Job) -> Run {
    let start = Instant::now();
    let run = job.run();
    let is_the_launchers = |line: &str| line.starts_with("shoal: fault ") && line.contains(" applied at ");
    assert!(run.status.success() && run.stderr.lines().all(is_the_launchers), "{run}");
    assert_eq!(run.stderr.lines().count(), faults, "{run}");
    assert!(start.elapsed().as_secs() >= least_s, "the trial was too short to show anything: {run}");
    println!("{:.0?}: {run}", start.elapsed());
    run
}

fn one_rank_computes(seconds: u64) -> Run {
    let job = Program::test("patience").job(&format!("one_rank_computes {seconds}"));
    let run = job.layout("3x2").out_of_turn(HANG).run();
    run.assert_passed();
    run
}

#[test]
fn a_rank_that_computes_for_longer_than_any_timeout_is_waited_for() {
    assert_eq!(one_rank_computes(11).stderr, "");
}

#[test]
fn a_rank_that_has_its_address_space_locked_for_as_long_still_answers() {
    let job = Program::test("patience").job("one_rank_populates");
    job.layout("4x4").out_of_turn(HANG).run().assert_passed();
}

#[test]
#[ignore = "full size"]
fn a_warning_that_nobody_reads_holds_up_nothing() {
    Program::test("agent")
        .job("nobody_reads_the_warning 70")
        .layout("2,1")
        .out_of_turn(HANG)
        .run()
        .assert_passed();
}

#[test]
#[ignore = "full size"]
fn a_rank_that_computes_for_over_a_minute_is_named_once_and_waited_for() {
    let run = one_rank_computes(70);
    let mut lines: Vec<_> = run.stderr.lines().collect();
    lines.sort_unstable();
    // Ranks 0 to 2 wait for its messages, so they keep the collective waiting too.
    let names = |(line, rank): (&&str, u32)| {
        line.starts_with(&format!("shoal: rank {rank} ")) && line.contains("waiting for 6")
    };
    assert!(lines.len() == 4 && lines.iter().zip([0, 1, 2, 5]).all(names), "{run}");
    println!("{}", run.stderr);
}

#[test]
fn a_collective_fails_at_its_deadline_and_names_the_absent_rank() {
    let job = Program::test("patience").job("one_rank_misses_the_deadline");
    let run = job.layout("3x2").env("SHOAL_DEADLINE", "2s").run();
    let ranks = run.assert_passed();
    let names_both = |line: &&str| line.contains("rank 5 ") && line.contains("did not turn up");
    assert_eq!(run.stderr.lines().filter(names_both).count(), ranks, "{run}");
}

/// A first run finds how fast the machine steps, and the second is held to that pace so that it lasts.
fn crowds_its_cores(cores: usize, seconds: u64, adapt: fn(Job) -> Job) {
    let crowd = |arguments: &str| {
        let job = tidal(&format!("--transpose 4MiB --transpose-every 250 {arguments}"));
        adapt(job.layout(&format!("2x{}", 16 * cores)).options(LINK).cores(cores))
    };
    let pace: u64 = crowd("--steps 1000").run().value("steps a second").parse().unwrap();
    ends_quietly_after(seconds, 0, crowd(&format!("--steps {} --pace {pace}", pace * (seconds + 1))));
}

#[test]
fn the_main_job_runs_at_32_ranks_a_core() {
    crowds_its_cores(1, 8, |job| job);
}

#[test]
#[ignore = "full size"]
fn the_main_job_runs_for_ten_minutes_at_32_ranks_a_core() {
    crowds_its_cores(4, 600, |job| job.out_of_turn(HANG));
}

/// Each transpose takes 10 s to cross, which is longer than any timeout, and the next follows at once.
fn fills_its_links(transposes: u64) {
    let job = tidal(&format!("--steps {} --transpose 4MiB --transpose-every 20", 20 * transposes + 1));
    let job = job.layout("4x2").options("--latency 1ms --bandwidth 5mbit").out_of_turn(HANG);
    ends_quietly_after(9 * transposes, 0, job);
}

#[test]
fn a_link_that_a_transpose_fills_is_not_broken() {
    fills_its_links(1);
}

#[test]
#[ignore = "full size"]
fn a_link_that_transposes_fill_for_minutes_is_not_broken() {
    fills_its_links(12);
}

/// Stops `who` in the middle of a forecast, which must end as if nothing had happened.
fn outlasts_a_stop(who: &str, seconds: u64, timeouts: &str) {
    let forecast =
        |pace| tidal(&format!("--steps 900 --transpose-every 20 {pace}")).layout("4x2").options(LINK);
    let faults = format!("--fault pause:{who}@1s --fault resume:{who}@{}s", 1 + seconds);
    let job = forecast("--pace 300").options(&faults).env("SHOAL_TIMEOUTS", timeouts).out_of_turn(HANG);
    assert_eq!(ends_quietly_after(seconds, 2, job).value("digest"), forecast("").run().value("digest"));
}

#[test]
fn the_whole_job_may_be_stopped_for_longer_than_any_timeout() {
    outlasts_a_stop("node=0..3", 11, "on");
}

#[test]
#[ignore = "full size"]
fn the_whole_job_may_be_stopped_for_30_seconds() {
    outlasts_a_stop("node=0..3", 30, "on");
}

#[test]
fn without_timeouts_one_rank_may_be_stopped_for_15_seconds() {
    outlasts_a_stop("rank=3", 15, "off");
}
