//! Operations, types, and the corners of floating point.

use crate::passes_on;

#[track_caller]
fn passes(program: &str, case: &str) {
    passes_on("1x2", "block", program, case);
    passes_on("4,1,2", "cyclic", program, case);
}

#[test]
fn every_operation_works_on_every_integer_type() {
    passes("operations", "integers");
}

#[test]
fn every_operation_follows_the_tree_on_every_floating_type() {
    passes("operations", "floats");
}

#[test]
fn minloc_and_maxloc_give_ties_to_the_lower_index() {
    passes("operations", "pairs");
}

#[test]
fn every_operation_works_on_fortrans_types() {
    passes("operations", "fortran_types");
}

#[test]
fn one_ranks_nan_gives_everyone_the_canonical_nan() {
    passes("floating", "nans");
}

#[test]
fn a_group_of_one_gives_the_canonical_nan_too() {
    passes_on("1x1", "block", "floating", "nans");
}

#[test]
fn negative_zero_is_below_positive_zero() {
    passes("floating", "signed_zeros");
}

#[test]
fn subnormals_are_kept() {
    passes("floating", "subnormals");
}

#[test]
fn the_callers_floating_point_mode_is_ignored_and_left_as_it_was() {
    passes("floating", "callers_mode");
}

#[test]
fn minloc_and_maxloc_write_nothing_but_their_pairs() {
    passes("pairs", "padding_is_kept");
}
