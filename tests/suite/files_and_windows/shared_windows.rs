//! Shared-memory windows.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

const SIGKILL: i32 = 9;
const SIGSTOP: i32 = 19;

#[test]
fn parts_lie_end_to_end_or_apart_and_a_fence_shows_their_stores() {
    passes_on_every_shape("windows", "parts");
}

#[test]
fn windows_work_under_a_hard_or_a_soft_limit_on_file_size() {
    for limit in ["--fsize=1048576", "--fsize=1048576:"] {
        Program::test("windows").job("parts").layout("1x4").limits(limit).run().assert_passed();
    }
}

#[test]
fn an_exclusive_lock_keeps_out_writers_and_readers() {
    passes_on("70,1,3", "cyclic", "windows", "locks");
}

#[test]
fn a_window_calls_its_handler_and_deletes_its_attributes() {
    passes_on("1x2", "block", "windows", "callbacks");
}

#[test]
fn mistakes_with_windows_are_errors() {
    passes_on("3,2", "block", "windows", "mistakes");
}

#[test]
fn no_lock_or_fence_outlasts_a_rank_that_is_killed_or_paused() {
    for signal in [SIGKILL, SIGSTOP] {
        let run = Program::test("windows").job(&format!("abandoned {signal}")).layout("1x4").run();
        assert_eq!(run.assert_passed_with_status(128 + SIGKILL), 3);
    }
}

#[test]
fn no_lock_or_fence_outlasts_a_rank_that_has_freed_the_window() {
    passes_on("1x4", "block", "windows", "abandoned 0");
}

#[test]
fn nobody_gets_a_lock_or_a_sync_once_a_member_has_been_left_out() {
    // Nobody recovers, so the job fails.
    assert_eq!(Program::test("windows").job("left_out").layout("1x3").run().assert_passed_with_status(1), 3);
}

#[test]
fn readers_that_keep_coming_do_not_starve_a_writer() {
    passes_on("1x4", "block", "windows", "crowded_out 2");
}

#[test]
fn a_writer_that_keeps_coming_starves_nobody() {
    passes_on("1x2", "block", "windows", "crowded_out 1");
    passes_on("1x2", "block", "windows", "crowded_out 3");
}

#[test]
fn a_writer_that_waits_does_not_deadlock_readers_that_wait_for_each_other() {
    passes_on("1x3", "block", "windows", "readers_wait_for_each_other");
}
