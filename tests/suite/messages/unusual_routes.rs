//! Messages that take an unusual way arrive once, or their call says that they did not.

use shoal_tests::Program;

use crate::passes_on;

const KILLED: i32 = 128 + 9;

#[track_caller]
fn two_survivors_pass(layout: &str, case: &str) {
    assert_eq!(Program::test("delivery").job(case).layout(layout).run().assert_passed_with_status(KILLED), 2);
}

#[test]
fn a_transpose_of_columns_ends_beside_small_allreduces() {
    for layout in ["1x2", "2x2"] {
        passes_on(layout, "block", "delivery", "columns_beside_steps");
    }
}

#[test]
fn matched_probes_take_a_flood_from_its_last_sender_down() {
    passes_on("3x43", "block", "delivery", "matched_probes_in_a_flood");
}

#[test]
fn no_send_and_receive_are_half_cancelled() {
    passes_on("1x2", "block", "delivery", "cancelled_pair");
}

#[test]
fn the_status_of_a_failed_sendrecv_says_whether_it_took_a_message() {
    two_survivors_pass("1x3", "pair_with_a_dead_destination");
}

#[test]
fn a_wildcard_receive_notices_a_pause_after_an_acknowledged_crash() {
    two_survivors_pass("1x4", "wildcard_after_two_losses");
}

#[test]
fn messages_go_on_after_a_collective_has_failed_for_a_pause() {
    passes_on("1x2", "block", "delivery", "messages_after_a_pause");
}

#[test]
fn a_partition_that_changes_once_it_is_ready_is_not_delivered() {
    for layout in ["1x2", "2x1"] {
        passes_on(layout, "block", "delivery", "changed_partition");
    }
}

#[test]
fn parrived_and_a_nonblocking_flush_use_their_communicators_handler() {
    let run = Program::test("delivery").job("requests_use_their_handler").layout("1x2").run();
    assert_eq!(run.assert_passed_with_status(KILLED), 1);
}

#[test]
fn a_held_send_leaves_before_it_is_complete_and_while_its_rank_computes() {
    passes_on("2x1", "block", "delivery", "held_sends_leave");
}
