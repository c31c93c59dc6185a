//! What one thread, or a forked child, must not do to the calls of another.

use crate::passes_on;

#[test]
fn a_forked_child_may_free_handles_and_cannot_act_for_its_parent() {
    passes_on("2x1", "block", "interference", "forked_child");
    passes_on("1x2", "block", "interference", "forked_child");
}

#[test]
fn a_blocking_reduction_runs_its_operation_on_its_own_thread() {
    passes_on("1x2", "block", "interference", "operation_stays_on_its_thread");
    passes_on("2x1", "block", "interference", "operation_stays_on_its_thread");
}

#[test]
fn threads_that_poll_do_not_starve_a_blocking_call() {
    passes_on("1x2", "block", "interference", "many_pollers");
}

#[test]
fn a_blocked_call_keeps_its_communicator_and_its_handler_when_that_is_freed() {
    passes_on("1x2", "block", "interference", "free_beside_a_blocked_call");
}

#[test]
fn an_attribute_that_is_set_again_is_always_there_and_each_value_is_deleted_once() {
    passes_on("1x1", "block", "interference", "attribute_is_set_again");
}

#[test]
fn a_call_may_block_in_the_destructor_of_a_threads_key() {
    passes_on("1x2", "block", "interference", "call_in_a_destructor");
}

#[test]
fn a_wait_for_a_finalized_peer_can_be_cancelled_by_another_thread() {
    passes_on("1x2", "block", "interference", "listener_outlasts_its_peer");
}
