//! One-sided calls.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape, passes_uncompressed_on};

const SIGKILL: i32 = 9;
const SIGSTOP: i32 = 19;
const FLAVOURS: i32 = 3;

#[test]
fn every_access_moves_just_its_data_in_every_flavour_epoch_and_datatype() {
    passes_on_every_shape("one_sided", "transfers");
}

#[test]
fn long_accesses_work_without_single_copy() {
    let program = Program::test("one_sided");
    program.job("transfers").layout("1x3").env("SHOAL_SINGLE_COPY", "off").run().assert_passed();
}

#[test]
fn a_buffer_is_untouched_once_its_request_has_ended() {
    passes_on("2,1", "block", "one_sided", "requests");
}

#[test]
fn atomics_and_locks_lose_no_count_between_nodes_ranks_and_threads() {
    passes_on("3,1,2", "block", "one_sided", "counters");
    passes_on("1x4", "block", "one_sided", "counters");
}

#[test]
fn an_access_outside_a_window_is_an_error_and_writes_nothing() {
    passes_on("2,1", "block", "one_sided", "outside");
}

#[test]
fn mistakes_with_one_sided_calls_are_errors() {
    passes_on("2,1", "block", "one_sided", "mistakes");
}

#[test]
fn a_flood_of_accesses_to_a_stopped_target_takes_bounded_memory() {
    passes_uncompressed_on("1,2", "block", "one_sided", "flood");
}

#[test]
fn a_get_from_a_target_that_computes_takes_under_a_millisecond() {
    // The target's service thread needs a free core to wake so soon, and the machine may have other users.
    for layout in ["2x1", "1x2"] {
        Program::test("one_sided")
            .job("computing 500")
            .layout(layout)
            .place("block")
            .exclusive()
            .run()
            .assert_passed();
    }
}

#[track_caller]
fn survives(signal: i32, flavour: i32, layout: &str, options: &str) {
    let program = Program::test("one_sided");
    let run =
        program.job(&format!("fault {}", signal * FLAVOURS + flavour)).layout(layout).options(options).run();
    assert_eq!(run.assert_passed(), 7);
}

#[test]
fn no_epoch_or_lock_outlasts_a_rank_that_is_killed() {
    for flavour in 0..FLAVOURS {
        survives(SIGKILL, flavour, "3,4,1", "");
    }
    survives(SIGKILL, 0, "2,6", "");
}

#[test]
fn no_epoch_or_lock_outlasts_a_rank_that_is_paused() {
    survives(SIGSTOP, 0, "3,5", "");
}

#[test]
fn no_epoch_or_lock_outlasts_a_node_that_is_cut_off() {
    survives(0, 1, "3,4,1", "--latency 50us --fault cut:node=2@2s");
}

#[test]
fn nobody_waits_for_a_rank_that_is_freeing_the_window() {
    passes_on("2,1", "block", "one_sided", "freed_in_epoch");
    passes_on("2,1", "block", "one_sided", "freed_early");
}

#[test]
fn revoking_a_communicator_ends_the_waits_of_its_windows() {
    passes_on("3,2", "block", "one_sided", "revoked");
}

#[test]
fn an_access_may_race_with_the_stores_of_its_target() {
    passes_on("2x1", "block", "one_sided", "racing");
}

#[test]
fn a_rank_that_exits_serves_no_memory_that_its_handlers_may_have_freed() {
    const HANDLERS: usize = 6;
    let program = Program::test("one_sided");
    // With an odd number of bytes there are puts too.
    for (layout, bytes) in [("1x2", 100_000), ("1x2", 9), ("2x1", 300_001)] {
        for handler in 0..HANDLERS {
            let run = program.job(&format!("exiting {}", bytes * HANDLERS + handler)).layout(layout).run();
            assert!(run.stdout.contains("accessed: rightly") && run.stdout.contains("untouched: 1"), "{run}");
        }
    }
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "a valid access has failed")]
fn a_window_is_served_until_an_exit_handler_frees_it() {
    let run = Program::test("one_sided").job("served_at_exit").layout("2x1").run();
    assert!(run.status.success(), "{run}");
}

#[test]
fn an_exit_handler_may_free_a_window_but_gets_no_data_of_an_earlier_get() {
    for case in ["freed_at_exit 0", "freed_at_exit 1"] {
        let run = Program::test("one_sided").job(case).layout("2x1").run();
        assert!(run.stdout.contains("untouched: 1"), "{run}");
    }
}

#[test]
fn a_rank_serves_its_window_while_it_waits_in_finalize() {
    for last_call in 0..3 {
        let run = Program::test("one_sided").job(&format!("never_freed {last_call}")).layout("1,2").run();
        assert!(run.status.success() && run.stdout.matches("served").count() == 3, "{run}");
    }
}
