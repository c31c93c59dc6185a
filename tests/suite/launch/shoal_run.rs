//! `shoal run` ends only ranks that the job has gone on without, and gives 0 only for a job that has finished.
//!
//! These jobs mostly sleep, so they take no turn.

use std::time::Duration;

use rustix::process::Signal;
use shoal_tests::{Job, Program, Run};

const KILLED: i32 = 128 + 9;
const TIMEOUT: Duration = Duration::from_secs(120);

fn case(arguments: &str) -> Job {
    Program::test("launcher").job(arguments).out_of_turn(TIMEOUT)
}

/// Each rank is a script of `tests/programs` that runs the case.
fn wrapped(script: &str, arguments: &str) -> Job {
    let script = shoal_tests::repository().join("tests/programs").join(script);
    let arguments = format!("{} {arguments}", Program::test("launcher").path().display());
    Program::at(script).job(&arguments).out_of_turn(TIMEOUT)
}

#[test]
fn a_job_that_has_recovered_outlives_a_pause_of_all_its_ranks() {
    assert_eq!(case("pauses_after_a_crash").layout("2x2").run().assert_passed(), 3);
}

#[test]
fn so_does_a_machine_that_has_lost_a_rank() {
    let runs = case("pauses_after_a_crash").layout("1x2").run_on_machines(2);
    assert!(runs[0].stdout.matches("passed").count() == 2, "{}", runs[0]);
    assert!(runs[1].stdout.matches("passed").count() == 1, "{}", runs[1]);
    assert_eq!(statuses(&runs), [0, 0]);
}

fn statuses(runs: &[Run]) -> Vec<i32> {
    runs.iter().filter_map(|run| run.status.code()).collect()
}

#[test]
fn a_machine_that_has_lost_all_its_ranks_succeeds_if_the_others_recover() {
    for job in [case("one_crashes"), wrapped("wrapper.sh", "one_crashes")] {
        assert_eq!(statuses(&job.layout("1x1").run_on_machines(3)), [0, 0, 0]);
    }
}

#[test]
fn machines_that_have_all_lost_their_ranks_do_not_wait_for_each_other() {
    assert_eq!(statuses(&case("crash").layout("1x1").run_on_machines(3)), [KILLED; 3]);
}

#[test]
fn a_job_that_ignores_a_crash_fails_on_every_machine_and_in_a_rehearsal() {
    assert_eq!(statuses(&case("a_crash_is_ignored 0").layout("1x1").run_on_machines(3)), [1, 1, KILLED]);
    let run = case("a_crash_is_ignored 60").layout("1x3").options("--fault kill:rank=2@500ms").run();
    assert!(run.status.code() == Some(1) && run.stderr.contains("MPI_Finalize failed for rank 0"), "{run}");
}

#[test]
fn a_recovery_does_not_excuse_a_later_crash() {
    let run = case("another_crashes_after_finalizing").layout("1x3").run();
    assert_eq!(run.status.code(), Some(KILLED), "{run}");
}

#[test]
fn a_rank_that_is_paused_while_it_writes_the_result_is_waited_for() {
    let run = case("pauses_after_finalizing").layout("1x2").run();
    assert!(run.status.success() && run.stdout.contains("the result"), "{run}");
}

#[test]
fn a_stopped_rank_that_was_left_out_is_killed_even_under_a_wrapper() {
    for job in [case("one_stays_stopped"), wrapped("wrapper.sh", "one_stays_stopped")] {
        let run = job.layout("1x3").run();
        assert_eq!(run.assert_passed(), 2);
        assert!(run.stderr.contains("only stopped ranks are left, such as rank 2"), "{run}");
    }
}

#[test]
fn idle_spares_do_not_make_a_dead_job_a_success() {
    let run = case("never_finishes").layout("1x2").options("--spares 2 --fault kill:node=0@200ms").run();
    assert_eq!(run.status.code(), Some(KILLED), "{run}");
}

#[test]
fn a_short_injected_pause_does_not_excuse_a_later_failure() {
    let faults = "--fault pause:rank=0@100ms --fault resume:rank=0@100ms";
    let run = case("one_fails_in_the_end").layout("1x2").options(faults).run();
    assert_eq!(run.status.code(), Some(5), "{run}");
}

#[test]
fn a_rank_saves_its_work_even_if_the_signal_has_killed_its_wrapper() {
    let (_, printed) =
        wrapped("wrapper.sh", "saves_slowly").layout("1x2").start("ready").end_with(Signal::TERM);
    assert!(printed.matches("saved").count() == 2, "{printed}");
}

#[test]
fn an_abort_spares_the_filters_of_the_ranks_output() {
    let run = wrapped("filter.sh", "aborts").layout("1x2").run();
    assert!(run.status.code() == Some(7) && run.stdout.matches("last words").count() == 2, "{run}");
}
