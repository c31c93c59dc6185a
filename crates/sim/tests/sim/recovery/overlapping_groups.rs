//! Overlapping communicators that agree and shrink on both sides of cuts that heal.

use rayon::prelude::*;
use shoal_sim::faults::{self, FIRST_WITH_OVERLAPS, Tally};

const SEEDS: u64 = 500;

#[test]
fn no_two_ranks_go_on_without_each_other_and_a_healthy_majority_goes_on() {
    let run = |seed| faults::run(FIRST_WITH_OVERLAPS + seed, false).unwrap_or_else(|it| panic!("{it}"));
    let tally = (0..SEEDS).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, outcasts, .. } = tally;
    assert!(
        errors.min(recoveries).min(recruits).min(outcasts) > seeds / 10,
        "the faults are too tame: {tally:?}"
    );
}
