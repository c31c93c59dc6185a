//! An exit moves the pending sends and collectives onto copies of their buffers.

use shoal_tests::Program;

const KINDS: [&str; 10] = [
    "send",
    "partitioned",
    "sum",
    "in_place",
    "persistent",
    "transpose",
    "gaps",
    "constant",
    "sides",
    "rooted",
];

/// Each of `lines` ranks must say that it got this.
#[track_caller]
fn all_get(outcome: &str, lines: usize, case: &str, layout: &str) {
    let run = Program::test("exiting").job(case).layout(layout).run();
    assert!(run.stdout == format!("{outcome}\n").repeat(lines), "{run}");
}

/// A short collective's data can leave before the others have entered, and so before it is spoilt. A long one's cannot.
#[track_caller]
fn collective_fails(case: &str, layout: &str) {
    let run = Program::test("exiting").job(case).layout(layout).run();
    assert!(["an error\n", "the data\n"].contains(&&*run.stdout), "{run}");
    let long = Program::fortran("exiting-long", "-DCOUNT=3000000 tests/programs/exiting.c");
    let run = long.job(case).layout(layout).run();
    assert!(run.stdout == "an error\n", "{run}");
}

#[test]
fn nothing_is_sent_that_a_thread_local_destructor_frees_after_main_has_returned() {
    for (kind, layout) in [("send", "1x2"), ("send", "2x1"), ("sum", "2x1")] {
        all_get("an error", 1, &format!("returns {kind}"), layout);
    }
}

#[test]
fn no_send_succeeds_whose_buffer_a_local_variables_destructor_frees_before_main_returns() {
    for (kind, layout) in [("send", "1x2"), ("send", "2x1"), ("partitioned", "2x1")] {
        all_get("an error", 1, &format!("has_a_local {kind}"), layout);
    }
}

#[test]
fn nor_does_such_a_sum() {
    for (kind, layout) in [("sum", "1x2"), ("sum", "2x1"), ("in_place", "2x1"), ("sides", "2x1")] {
        collective_fails(&format!("has_a_local {kind}"), layout);
    }
}

#[test]
fn a_handler_may_make_other_calls_before_it_waits_for_a_send_though_main_has_returned_a_failure() {
    for kind in ["send", "partitioned"] {
        all_get("the data", 4, &format!("returns_meets_and_finishes {kind}"), "2x2");
    }
}

#[test]
fn a_handler_that_has_let_a_request_go_on_may_free_its_buffers() {
    for kind in KINDS {
        all_get("the data", 3, &format!("spoils_between_calls {kind}"), "2x2");
    }
}

#[test]
fn so_may_it_if_the_buffers_were_lent_or_cannot_be() {
    all_get("the data", 1, "spoils_between_calls transpose", "1x2");
    let job = Program::test("exiting").job("spoils_between_calls sum").layout("1x2");
    let run = job.env("SHOAL_SINGLE_COPY", "off").run();
    assert!(run.stdout == "the data\n", "{run}");
}

#[test]
fn requests_go_on_while_a_handler_computes_if_the_status_is_0() {
    for (kind, layout) in [("send", "2x1"), ("sum", "2x1"), ("transpose", "1x2")] {
        all_get("the data", 1, &format!("lingers {kind}"), layout);
    }
}

#[test]
fn a_request_that_one_handler_starts_is_safe_from_the_next() {
    for kind in ["send", "sum"] {
        all_get("the data", 1, &format!("starts_in_a_handler {kind}"), "2x1");
    }
}

/// The status is 1 for the sends, and 0 for the collectives.
#[test]
fn a_handler_may_make_other_calls_before_it_waits() {
    for kind in KINDS {
        all_get("the data", 4, &format!("meets_and_finishes {kind}"), "2x2");
    }
}

#[test]
fn asking_for_the_status_also_brings_the_result_back() {
    all_get("the data", 2, "peeks sum", "2x1");
}

#[test]
fn after_a_failing_exit_a_handler_may_make_other_calls_before_it_waits() {
    for kind in KINDS {
        all_get("the data", 4, &format!("fails_meets_and_finishes {kind}"), "2x2");
    }
}

#[test]
fn or_before_it_asks_for_the_status() {
    all_get("the data", 2, "fails_and_peeks sum", "2x1");
}

#[test]
fn a_send_that_is_too_large_to_copy_goes_on_only_if_the_handler_waits_for_it() {
    all_get("the data", 2, "finishes_and_meets vast", "2x1");
    all_get("an error", 1, "spoils_between_calls vast", "2x1");
}

#[test]
fn the_main_thread_may_end_before_the_process() {
    all_get("the data", 2, "leaves_main sum", "1x2");
}

#[test]
fn a_handler_may_finish_a_send_whose_copy_the_address_space_has_no_room_for() {
    all_get("the data", 2, "finishes_and_meets large", "2x1");
}

#[test]
fn a_collective_whose_buffer_was_freed_before_a_failing_exit_fails() {
    for (kind, layout) in [("sum", "1x2"), ("sum", "2x1"), ("transpose", "2x1"), ("sides", "2x1")] {
        collective_fails(&format!("spoils_and_exits {kind}"), layout);
    }
}

#[test]
fn an_exit_that_the_c_library_calls_is_heard_before_thread_local_destructors() {
    for (kind, layout) in [("send", "1x2"), ("send", "2x1"), ("sum", "2x1")] {
        all_get("an error", 1, &format!("gives_up {kind}"), layout);
    }
    all_get("the data", 2, "ends_quietly sum", "2x1");
}

/// The library hears of neither exit before the handler has run.
#[test]
fn a_collective_never_sends_what_is_spoilt_after_quick_exit_or_another_threads_errx() {
    for case in ["exits_quickly", "another_thread_gives_up"] {
        for (kind, layout) in [("sum", "1x2"), ("sum", "2x1"), ("transpose", "1x2"), ("transpose", "2x1")] {
            collective_fails(&format!("{case} {kind}"), layout);
        }
    }
}

#[test]
fn a_receive_that_is_never_collected_leaves_its_buffer_alone() {
    for (kind, layout) in [("receive", "1x2"), ("receive", "2x1"), ("ring", "2x1")] {
        all_get("the data", 2, &format!("reuses {kind}"), layout);
    }
}

#[test]
fn a_receive_gets_its_message_if_a_handler_collects_it_or_frees_its_request() {
    for case in ["finishes_and_meets receive", "finishes_and_meets ring", "frees_the_request receive"] {
        all_get("the data", 2, case, "2x1");
    }
}

#[test]
fn so_does_one_that_is_freed_while_its_message_arrives() {
    for layout in ["2x1", "1x2"] {
        let run = Program::test("freed_in_a_handler").job("").layout(layout).run();
        assert!(run.status.success() && run.stdout == "the data\n", "{run}");
    }
}

/// Listing the C library first binds `exit` to it, as loading Shoal with `dlopen` does.
#[test]
fn a_program_that_has_the_c_librarys_exit_is_heard_before_its_older_thread_local_destructors() {
    let program = Program::fortran("exiting-late", "-Wl,--no-as-needed -lc tests/programs/exiting.c");
    for (case, layout, outcome) in [
        ("has_an_old_thread_local send", "1x2", "an error\n"),
        ("has_an_old_thread_local sum", "2x1", "an error\n"),
        ("spoils_and_exits sum", "2x1", "an error\n"),
        ("finishes_in_an_old_thread_local sum", "2x1", "the data\nthe data\n"),
    ] {
        let run = program.job(case).layout(layout).run();
        assert!(run.stdout == outcome, "{run}");
    }
}

/// Preparing for a thread's exit takes the loader's lock.
#[test]
fn a_librarys_constructor_may_call_mpi_while_another_thread_starts_its_first_request() {
    let library = Program::fortran("libconstructor.so", "-shared -fPIC tests/programs/constructor.c");
    let job = Program::test("threaded_plugins").job("sums_in_place").layout("1x1");
    job.env("PLUGINS", library.path().to_str().unwrap()).run().assert_passed();
}
