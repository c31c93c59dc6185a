//! Operations that the program defines.

use crate::passes_on;

const PROGRAM: &str = "user_operations";

#[test]
fn a_function_sees_native_elements_in_the_order_of_the_tree() {
    for (layout, placement) in [("1x1", "block"), ("1x5", "block"), ("3,1,3", "block"), ("4,1,2", "cyclic")] {
        passes_on(layout, placement, PROGRAM, "small_elements");
    }
}

#[test]
fn elements_larger_than_any_staging_ring_can_be_reduced() {
    passes_on("2,1,2", "cyclic", PROGRAM, "huge_elements 13000000");
}

#[test]
fn an_operation_and_its_type_may_be_freed_while_in_use() {
    passes_on("3,2", "block", PROGRAM, "freed_while_in_use");
}

#[test]
fn a_rank_is_not_blamed_while_its_function_computes() {
    passes_on("2,1,2", "block", PROGRAM, "slow_function 20");
}

#[test]
fn local_reductions_work_and_invalid_pairs_are_refused() {
    passes_on("1x1", "block", PROGRAM, "local");
}

#[test]
fn a_type_too_wide_to_lay_out_is_an_error_and_not_the_end_of_the_process() {
    passes_on("2,1", "block", PROGRAM, "far_apart");
}
