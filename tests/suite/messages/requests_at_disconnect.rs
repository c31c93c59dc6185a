//! Requests that are unfinished when a rank disconnects or exits.

use shoal_tests::Program;

use crate::passes_on;

#[test]
fn disconnecting_finishes_the_messages_of_freed_requests() {
    for layout in ["1x1", "1x2", "2x1", "3,1"] {
        passes_on(layout, "block", "parting", "disconnect_finishes_messages");
    }
}

#[test]
fn disconnecting_does_not_wait_for_what_cannot_match() {
    for layout in ["1x1", "2,1"] {
        passes_on(layout, "block", "parting", "disconnect_leaves_what_cannot_match");
    }
}

/// What rank 1 gets from a send and from a sum, inside a node and between two, must be one of `outcomes`.
#[track_caller]
fn survivor_gets(case: &str, outcomes: &[&str]) {
    for (layout, call) in [("1x2", 0), ("2x1", 0), ("1x2", 1), ("2x1", 1)] {
        let run = Program::test("parting").job(&format!("{case} {call}")).layout(layout).run();
        assert!(outcomes.iter().any(|got| run.stdout == format!("rank 1 got {got}\n")), "{run}");
    }
}

const EITHER: &[&str] = &["the data", "an error"];

#[test]
fn a_rank_that_exits_sends_nothing_that_its_handlers_have_freed() {
    survivor_gets("exits", EITHER);
}

#[test]
fn nor_does_it_if_a_handler_finalizes() {
    survivor_gets("exits_and_finalizes", EITHER);
}

#[test]
fn nor_does_it_if_its_status_is_0() {
    survivor_gets("succeeds_and_finalizes", EITHER);
}

#[test]
fn nor_does_it_if_an_earlier_handler_has_let_the_request_go_on() {
    survivor_gets("spoils_after_a_call", EITHER);
    survivor_gets("waits_after_a_call", &["the data"]);
}

#[test]
fn nor_does_it_send_the_copy_of_a_buffer_that_was_freed_before_the_exit() {
    for (layout, case) in
        [("1x2", "frees_and_exits 0"), ("2x1", "frees_and_exits 0"), ("1x2", "frees_and_returns")]
    {
        let run = Program::test("parting").job(case).layout(layout).run();
        assert!(run.stdout == "rank 1 got an error\n", "{run}");
    }
}

#[test]
fn nor_does_it_if_a_thread_local_destructor_frees_the_buffer() {
    survivor_gets("exits_with_a_thread_local_buffer", EITHER);
}

#[test]
fn nor_does_it_if_the_handler_is_new_and_the_exiting_thread_too() {
    survivor_gets("exits_in_a_new_thread", EITHER);
}

#[test]
fn nor_does_it_if_another_thread_calls_exit() {
    survivor_gets("exits_in_another_thread", EITHER);
}

#[test]
fn nor_does_it_if_a_signal_handler_calls_exit() {
    survivor_gets("exits_in_a_signal_handler", EITHER);
}

#[test]
fn an_exit_handler_may_wait_for_a_request() {
    survivor_gets("exits_and_waits", &["the data"]);
}

#[test]
fn an_exit_handler_may_see_any_kind_of_send_through() {
    for (layout, kind) in [("1x2", 0), ("2x1", 0), ("2x1", 1), ("1x2", 2)] {
        let run =
            Program::test("parting").job(&format!("a_handler_finishes_a_send {kind}")).layout(layout).run();
        assert!(
            run.stdout.starts_with("rank 1 got the data\n") && !run.stderr.contains("parting.c"),
            "{run}"
        );
    }
}

#[test]
fn requests_go_on_when_the_thread_that_started_them_ends() {
    passes_on("1x2", "block", "parting", "a_thread_ends");
}
