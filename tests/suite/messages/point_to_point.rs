//! Point to point.

use shoal_tests::Program;

use crate::passes_on;

/// To oneself, inside a node, between nodes, and all of them at once.
#[track_caller]
fn passes(case: &str) {
    for layout in ["1x1", "1x3", "3x1", "3,2"] {
        passes_on(layout, "block", "messages", case);
    }
}

#[test]
fn every_size_arrives_whichever_side_comes_first() {
    passes("sizes");
}

#[test]
fn tags_select_messages() {
    passes("tags");
}

#[test]
fn a_message_stays_in_its_communicator() {
    passes("communicators_keep_apart");
}

#[test]
fn small_messages_do_not_overtake_large_ones() {
    passes("ordering");
}

#[test]
fn wildcard_receives_match_in_the_order_posted() {
    passes("wildcards");
}

#[test]
fn the_null_process_answers_at_once() {
    passes("null_process");
}

#[test]
fn truncation_is_an_error_for_the_receiver_alone() {
    passes("truncation");
}

#[test]
fn everyone_may_send_small_messages_before_receiving() {
    passes("blocking_sends_before_receives");
}

#[test]
fn thousands_of_outstanding_sends_can_be_received_in_reverse() {
    passes("thousands_in_reverse");
}

#[test]
fn random_traffic_keeps_its_order_and_contents() {
    passes("stress 60");
}

/// A reused pid is the same to the reader as an `exec`, which needs no namespace to arrange.
#[test]
fn a_lender_that_has_become_another_program_is_not_read() {
    let run = Program::test("lenders").job("").layout("1x2").run();
    assert!(
        ["an error", "the data"].iter().any(|got| run.stdout == format!("the reader got {got}\n")),
        "{run}"
    );
}
