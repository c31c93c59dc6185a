//! Gather, scatter, allgatherv, the reduce-scatters and the scans.

use crate::{passes_on, passes_on_every_shape};

#[test]
fn every_form_gives_each_rank_its_part_of_the_reference() {
    passes_on_every_shape("partial", "all_forms");
}

#[test]
fn calls_that_differ_in_counts_kind_or_root_are_an_error_everywhere() {
    for way in 0..5 {
        passes_on("2,1,2", "cyclic", "partial", &format!("mismatch {way}"));
    }
}
