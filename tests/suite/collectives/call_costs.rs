//! Calls that must cost about what a plainer way to do the same does.

use shoal_tests::Program;

use crate::{passes_on, passes_uncompressed_on};

#[test]
fn the_cost_of_a_tag_for_each_message_does_not_grow_with_their_square() {
    passes_on("1x2", "block", "costs", "growing_tags");
}

#[test]
fn a_tag_for_each_message_costs_about_what_one_tag_does() {
    passes_on("1x2", "block", "costs", "many_tags");
}

#[test]
fn cancelling_a_receive_does_not_search_those_with_other_tags() {
    passes_on("1x1", "block", "costs", "cancelled_tags");
}

#[test]
fn a_probe_does_not_search_the_unexpected_messages_with_other_tags() {
    passes_on("1x1", "block", "costs", "unexpected_tags");
}

#[test]
fn a_column_type_in_a_node_costs_about_what_packing_first_does() {
    let job = Program::test("costs").job("transposed_columns").layout("1x4");
    job.env("SHOAL_ALGORITHM", "streamed:copies=1").run().assert_passed();
}

#[test]
fn a_users_operation_on_columns_takes_no_fresh_pages_for_each_piece() {
    passes_uncompressed_on("2,1", "cyclic", "costs", "reduced_columns");
}

#[test]
fn making_and_freeing_a_communicator_takes_no_shared_page() {
    passes_on("1x2", "block", "costs", "unused_communicators");
}
