//! Alltoallv, alltoallw, gatherv and scatterv, in all their forms.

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
