//! A short soak. `make soak` runs many more seeds, and replays any of these with a trace.

use rayon::prelude::*;
use shoal_sim::faults::{self, Tally};

const SEEDS: u64 = 3000;

#[test]
fn every_promise_holds_under_seeded_faults() {
    let run = |seed| faults::run(seed, false).unwrap_or_else(|failure| panic!("{failure}"));
    let tally = (0..SEEDS).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, outcasts, .. } = tally;
    let common = seeds / 10;
    assert!(
        errors.min(recoveries).min(recruits).min(outcasts) > common,
        "the faults are too tame: {tally:?}"
    );
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(faults::run(seed, false).ok(), faults::run(seed, false).ok());
    }
}
