//! Send modes, matched probes, cancelling, requests of every kind, and threads.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

const SIGKILL: i32 = 9;
const SIGSTOP: i32 = 19;

/// To oneself, and both inside a node and between nodes.
#[track_caller]
fn passes(program: &str, case: &str) {
    for layout in ["1x1", "3,1"] {
        passes_on(layout, "block", program, case);
    }
}

#[test]
fn buffered_sends_copy_their_data_and_keep_to_the_attached_size() {
    passes("requests", "buffered");
}

#[test]
fn sends_that_are_done_at_once_can_be_completed_in_every_way() {
    passes("requests", "finished_sends");
}

#[test]
fn a_short_send_in_an_exchange_does_not_wait_for_its_receive() {
    for layout in ["1x2", "3,1"] {
        passes_on(layout, "block", "requests", "stalled_trades");
    }
}

#[test]
fn one_buffer_can_be_sent_and_replaced() {
    passes("requests", "replacing");
}

#[test]
fn matched_probes_keep_their_messages_even_those_held_at_the_sender() {
    passes("requests", "matched");
}

#[test]
fn cancelled_sends_leave_the_others_in_order() {
    passes("requests", "cancelled_sends");
}

#[test]
fn a_send_is_either_cancelled_or_received() {
    passes("requests", "cancelling_races");
}

#[test]
fn persistent_messages_outlast_their_communicator_and_datatype() {
    passes("requests", "persistent");
}

#[test]
fn a_duplicate_is_ready_once_its_status_says_so() {
    passes("requests", "previewed_duplicate");
}

#[test]
fn partitioned_messages_match_in_order_of_creation() {
    passes("requests", "partitioned");
}

#[test]
fn a_partition_that_the_message_does_not_fill_never_arrives() {
    passes("requests", "short_partitioned");
}

#[test]
fn a_generalized_request_is_freed_once_and_only_when_complete() {
    passes_on("1x1", "block", "requests", "generalized");
}

#[test]
fn half_a_million_sends_can_be_cancelled() {
    passes_on("2x1", "block", "requests", "cancelling_many_sends");
}

#[test]
fn very_many_exchanges_fail_when_a_neighbour_finalizes() {
    passes_on("3x1", "block", "requests", "failing_many_exchanges");
}

#[test]
fn very_many_exchanges_may_wait_for_a_late_neighbour() {
    passes_on("3x1", "block", "requests", "many_exchanges_with_a_late_rank");
}

#[test]
fn waitany_gets_through_a_million_requests() {
    passes_on("1x2", "block", "requests", "taking_many_one_by_one");
}

#[test]
fn ranks_may_start_persistent_collectives_in_different_orders() {
    passes_on_every_shape("persistent", "any_order");
}

#[test]
fn a_persistent_collective_reads_its_input_at_every_start() {
    passes("persistent", "transposes");
}

#[test]
fn an_intercommunicator_has_persistent_collectives_too() {
    passes_on("3,2", "block", "persistent", "between_two_groups");
}

#[test]
fn thousands_of_stalled_persistent_collectives_accuse_nobody() {
    passes_on("3,1,2", "block", "persistent", "thousands_wait_for_a_late_rank");
}

#[test]
fn revoking_a_communicator_fails_its_persistent_collectives() {
    passes("persistent", "revoked_parent");
}

#[test]
fn a_mismatch_in_a_persistent_collective_closes_its_parent_and_siblings() {
    passes_on("3,2", "block", "persistent", "mismatch_closes_the_family");
}

#[test]
fn a_persistent_collective_that_one_rank_fails_to_start_is_not_matched_by_its_next_round() {
    passes_on("3,2", "block", "persistent", "failed_start");
}

#[test]
fn a_start_that_fails_only_for_a_message_leaves_the_communicator_open() {
    passes_on("3,2", "block", "persistent", "failed_start_of_a_message");
}

#[test]
fn a_dead_or_stopped_member_fails_thousands_of_persistent_collectives_in_time() {
    for signal in [SIGKILL, SIGSTOP] {
        let run = Program::test("persistent").job(&format!("lost_member {signal}")).layout("3,1,2").run();
        assert_eq!(run.assert_passed_with_status(128 + SIGKILL), 5);
    }
}

#[test]
fn threads_send_receive_probe_reduce_and_duplicate_at_once() {
    passes("threads", "stress");
}

#[test]
fn another_thread_can_end_a_wait() {
    passes("threads", "woken");
}

#[test]
fn a_wildcard_receive_outlasts_the_other_ranks_while_a_thread_may_send() {
    passes_on("2,1", "block", "threads", "listener_outlasts_the_other_ranks");
}

#[test]
fn with_no_such_thread_it_fails() {
    passes_on("2,1", "block", "threads", "lone_thread_gives_up");
}

#[test]
fn a_wait_for_all_outlasts_one_of_its_peers_while_a_thread_may_cancel() {
    passes_on("2,1", "block", "threads", "cancelled_beside_a_live_rank");
}
