//! A thread that is cancelled in a call, or unwound out of a user's operation, hangs no job.

use std::time::Duration;

use shoal_tests::{Program, Run};

fn run(case: &str, layout: &str) -> Run {
    let program = Program::fortran("unwound", "-Wl,--no-as-needed -lstdc++ tests/programs/unwound.cpp");
    program.job(case).layout(layout).out_of_turn(Duration::from_secs(60)).run()
}

#[track_caller]
fn both_say(line: &str, case: &str) {
    for layout in ["1x2", "2x1"] {
        let run = run(case, layout);
        assert!(run.status.success() && run.stdout == format!("{line}\n").repeat(2), "{run}");
    }
}

#[test]
fn a_thread_is_cancelled_only_after_its_call_has_returned() {
    both_say("summed, cancelled, met", "cancelled");
}

#[test]
fn asynchronous_cancellation_is_deferred_for_the_call_alone() {
    both_say("summed, ended, met", "asynchronous");
}

#[test]
fn it_can_still_be_cancelled_after_an_error_handler_has_thrown() {
    both_say("not summed, cancelled, met", "handled");
}

#[test]
fn so_it_can_if_the_program_called_the_handler_itself() {
    both_say("not summed, cancelled, met", "told");
}

#[test]
fn so_it_can_after_an_exception_has_left_a_local_reduction() {
    both_say("not summed, cancelled, met", "cancelled_later");
}

/// Here `summed` says that the thread was not cancelled before it had caught the exception.
#[test]
#[cfg(target_arch = "x86_64")]
fn so_it_can_after_a_callback_has_thrown_unless_it_could_not_before() {
    for case in ["callback_copy", "callback_delete", "callback_request"] {
        both_say("summed, cancelled, met", case);
    }
    both_say("summed, ended, met", "callback_disabled");
}

#[test]
fn start_up_is_not_cancelled_half_way() {
    both_say("not summed, cancelled, met", "starting");
}

#[test]
fn asynchronous_cancellation_is_deferred_again_once_an_error_handler_has_returned() {
    both_say("not summed, ended, met", "retired");
}

#[test]
fn an_operation_that_throws_or_ends_its_thread_ends_its_rank() {
    for (case, layout) in [("throws", "1x2"), ("throws", "2x1"), ("exits", "1x2"), ("exits", "2x1")] {
        let run = run(case, layout);
        assert!(!run.status.success() && run.stderr.contains("it must return"), "{run}");
        assert!(run.stdout.lines().all(|line| line == "not summed, ended, an error"), "{run}");
    }
}

#[test]
fn an_exception_that_nobody_catches_is_still_printed() {
    let run = run("uncaught", "1x2");
    assert!(!run.status.success() && run.stderr.contains("low tide"), "{run}");
}

#[test]
fn an_exception_may_be_caught_within_the_operation_or_leave_a_local_reduction() {
    both_say("summed, ended, met", "catches");
    both_say("not summed, ended, met", "locally");
}
