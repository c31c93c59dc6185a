//! However a C program ends, its output is out and the job's status is that of the first cause.

use std::time::Duration;

use shoal_tests::{Job, Program, Run};

const SRUN: &str = "srun --mpi=pmi2 --kill-on-bad-exit=0 --nodes=2 --ntasks-per-node=2";
const SEGFAULT: i32 = 128 + 11;
const LAST_WORDS: &str = "a whole line\nand half of one";

fn case(arguments: &str) -> Job {
    Program::test("endings").job(arguments).layout("2x2").limits("--core=0")
}

fn under_each_launcher(arguments: &str) -> [Run; 3] {
    let job = case(arguments);
    [job.run(), job.run_under_hydra(4), job.run_under_slurm(SRUN)]
}

#[track_caller]
fn assert_ends(run: &Run, status: i32, output: &str, error: &str) {
    assert!(
        run.status.code() == Some(status) && run.stdout.contains(output) && run.stderr.contains(error),
        "{run}"
    );
}

#[test]
fn a_line_appears_while_the_job_runs() {
    let job = case("waits_for_ever").out_of_turn(Duration::from_secs(30));
    drop(job.start("waiting\n"));
    drop(job.start_under_hydra(4, "waiting\n"));
}

#[test]
fn a_crash_keeps_its_last_words_and_gives_the_job_its_status() {
    // Hydra gives a signal's own number.
    for (run, status) in under_each_launcher("crash").iter().zip([SEGFAULT, SEGFAULT - 128, SEGFAULT]) {
        assert_ends(run, status, LAST_WORDS, "");
    }
}

#[test]
fn a_crash_gives_the_status_even_if_the_survivors_abort_with_their_own() {
    assert_ends(
        &case("survivors_abort").run(),
        SEGFAULT,
        LAST_WORDS,
        "rank 2 on node1 was killed by SIGSEGV",
    );
}

#[test]
fn a_rank_that_exits_is_named_and_gives_the_job_its_status() {
    for (own, jobs) in [(3, 3), (0, 1)] {
        for run in under_each_launcher(&format!("exits {own}")) {
            assert_ends(
                &run,
                jobs,
                LAST_WORDS,
                &format!("exited with status {own} without calling MPI_Finalize"),
            );
            assert!(
                run.stderr.lines().all(|it| !it.contains("without calling") || it.contains("rank 2 ")),
                "{run}"
            );
        }
    }
}

#[test]
fn so_does_one_that_skips_the_exit_handlers() {
    assert_ends(
        &case("exits_barely 0").run(),
        1,
        "a whole line\n",
        "rank 2 on node1 exited with status 0 without",
    );
    assert_ends(
        &case("exits_barely 3").run_under_slurm(SRUN),
        3,
        "a whole line\n",
        "rank 2 on node n1 has died",
    );
}

#[test]
fn a_job_in_which_nobody_finalizes_fails() {
    for run in
        under_each_launcher("nobody_finalizes").into_iter().chain([case("nobody_finalizes").run_alone()])
    {
        assert_ends(&run, 1, "", "exited with status 0 without calling MPI_Finalize");
    }
}

#[test]
fn an_abort_from_a_signal_handler_inside_a_call_ends_the_job() {
    let run = case("aborts_in_a_handler").run();
    assert_ends(&run, 7, LAST_WORDS, "rank 2: MPI_Abort was called with code 7");
}

#[test]
fn an_abort_does_not_wait_for_a_thread_that_holds_a_stream() {
    let run = case("aborts_with_a_locked_stream").out_of_turn(Duration::from_secs(30)).run();
    assert_ends(&run, 7, LAST_WORDS, "rank 2 on node node1: MPI_Abort was called with code 7");
}

#[test]
fn a_childs_exit_and_a_finalize_in_an_exit_handler_are_no_failures() {
    for arguments in ["forks", "finalizes_at_exit"] {
        assert_eq!(case(arguments).run_under_hydra(4).assert_passed(), 4);
    }
}

#[test]
fn a_signal_handler_that_finalizes_inside_a_call_goes_on_and_ends_the_job() {
    let complaint = "rank 2: a signal handler cannot finalize";
    assert_ends(&case("finalizes_in_a_handler").run(), 7, "half of one, not finalized", complaint);
    assert_ends(&case("exits_in_a_handler_and_finalizes 7").run(), 7, LAST_WORDS, complaint);
}

#[test]
fn any_other_call_from_such_a_handler_ends_the_job() {
    assert_ends(&case("calls_in_a_handler").run(), 101, LAST_WORDS, "a signal handler has called MPI inside");
}

#[test]
fn a_signal_handler_may_finalize_between_calls() {
    let run = case("finalizes_in_a_handler_between_calls").run();
    assert!(run.stdout.contains(", finalized") && !run.stdout.contains("not finalized"), "{run}");
}

#[test]
fn a_child_that_finalizes_leaves_its_parent_in_the_job() {
    assert_eq!(case("forks_a_child_that_finalizes").run().assert_passed(), 4);
}

#[test]
fn a_rank_exits_when_its_last_thread_ends_and_not_before() {
    let run = case("ends_its_last_thread").run();
    assert_ends(&run, 1, LAST_WORDS, "rank 2 on node1 exited with status 0 without");
    assert_eq!(case("finalizes_after_its_last_thread").run().assert_passed(), 4);
}

#[test]
fn a_handler_that_calls_the_one_before_it_does_not_end_the_process() {
    assert_eq!(case("chains_a_handler").run().assert_passed(), 4);
}

#[test]
fn a_failure_that_the_first_cause_hides_is_mentioned() {
    assert_ends(
        &case("fails_later 3").run(),
        3,
        LAST_WORDS,
        "1 more failed later; first, rank 0 on node0 exited with status 5",
    );
}
