//! Alltoallv, alltoallw, gatherv and scatterv, in all their forms.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

#[test]
fn blocks_of_any_size_reach_their_places_and_leave_the_gaps_alone() {
    passes_on_every_shape("uneven", "random_calls 16");
    passes_on("40,3,1", "random:5", "uneven", "random_calls 10");
}

#[test]
fn runs_longer_than_the_staging_rings_arrive_whole() {
    passes_on("4,1,2", "cyclic", "uneven", "long_runs 0");
    passes_on("4,1,2", "cyclic", "uneven", "long_runs 1");
}

#[test]
fn counts_that_differ_between_the_ends_are_an_error_although_their_sums_agree() {
    for layout in ["1x3", "2,1", "3x1"] {
        passes_on(layout, "block", "uneven", "swapped_counts 0");
        passes_on(layout, "block", "uneven", "swapped_counts 2");
    }
}

/// On a link at which every transpose is staged, through deep rings.
fn stages(layout: &str, case: &str) {
    let job = Program::test("staging").job(case).layout(layout).env("SHOAL_ALGORITHM", "streamed");
    job.env("SHOAL_MACHINE", "hop=200us,link=5gbit").run().assert_passed();
}

#[test]
fn communicators_take_turns_with_the_staging_memory_of_their_node() {
    stages("2x2", "duplicates 1");
}

#[test]
fn calls_that_find_the_staging_memory_taken_give_back_what_they_use_instead() {
    stages("2x2", "duplicates 24");
}

#[test]
fn the_columns_of_a_node_share_out_its_staging_memory() {
    stages("2x16", "columns");
}

#[test]
fn a_call_in_which_a_rank_has_crashed_gives_its_staging_memory_back() {
    stages("8,8", "crashes");
}

#[test]
fn alltoallv_does_not_match_alltoallw() {
    for layout in ["1x2", "2x1"] {
        passes_on(layout, "block", "uneven", "alltoallv_beside_alltoallw");
    }
}
