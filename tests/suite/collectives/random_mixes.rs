//! Seeded mixes of collectives, sparse datatypes, matched probes and threads.

use std::ops::Range;

use shoal_tests::Program;

/// Each seed runs with single copy on, off or refused. Nine in a row have each of those with each number of threads.
fn mixes(layout: &str, seeds: Range<u64>) {
    for seed in seeds {
        let ways = [("mixed", "on"), ("mixed", "off"), ("mixed_without_reading", "on")];
        let (case, single_copy) = ways[((seed + seed / 3) % 3) as usize];
        let job = Program::test("mixture").job(&format!("{case} {seed}")).layout(layout);
        job.env("SHOAL_SINGLE_COPY", single_copy).run().assert_passed();
    }
}

#[test]
fn any_mix_is_exact_in_one_node() {
    mixes("1x3", 0..9);
}

#[test]
fn any_mix_is_exact_on_uneven_nodes() {
    mixes("5,2,6", 9..18);
}

#[test]
fn any_mix_is_exact_on_over_128_ranks() {
    mixes("3x44", 18..24);
}

#[test]
fn any_mix_is_exact_on_equal_nodes() {
    mixes("2x8", 21..24);
}

#[test]
fn short_pauses_only_delay_votes() {
    Program::test("mixture").job("mixed_with_pauses 2").layout("2x2").run().assert_passed();
}
