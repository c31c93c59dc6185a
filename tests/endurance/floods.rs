//! What arrives before it is asked for takes a bounded amount of the receiver's memory.

use shoal_tests::{Job, Program};

use crate::HANG;

const MIB: u64 = 1024;

/// A receiver grows by 8 to 13 MiB, whatever the number of senders.
const MOST_KIB: u64 = 24 * MIB;

/// Two runs of the same size differ by up to this much, with the timing of connections and the allocator's luck.
const NOISE_KIB: u64 = 4 * MIB;

/// The most that any receiver grew.
fn growth_kib(job: Job) -> u64 {
    let run = job.run();
    run.assert_passed();
    println!("{}", run.stderr);
    let growth = |line: &str| line.strip_prefix("grew by ")?.strip_suffix(" KiB")?.parse().ok();
    run.stderr.lines().filter_map(growth).max().unwrap_or_else(|| panic!("no figure: {run}"))
}

fn holds_a_flood(messages: usize, adapt: fn(Job) -> Job) {
    let flood = |messages| growth_kib(adapt(Program::test("flood").job(&format!("many_senders {messages}"))));
    let (once_kib, twice_kib) = (flood(messages), flood(2 * messages));
    assert!(once_kib.max(twice_kib) < MOST_KIB, "grew by {once_kib} and {twice_kib} KiB");
    assert!(twice_kib <= once_kib + NOISE_KIB, "grew by {once_kib} and {twice_kib} KiB");
}

/// 250 MB are sent, and the receiver has room for fewer connections than it has senders.
#[test]
fn a_late_receiver_gets_everything_in_order_and_stays_small() {
    holds_a_flood(1000, |job| job.layout("8x8").open_files(96));
}

/// So many senders must take turns with the receiver's reserve of credit.
#[test]
fn a_late_receiver_of_255_senders_gets_everything_in_order_and_stays_small() {
    holds_a_flood(150, |job| job.layout("4x64"));
}

#[test]
#[ignore = "full size"]
fn a_late_receiver_of_4095_senders_gets_everything_in_order_and_stays_small() {
    holds_a_flood(1000, |job| job.layout("64x64").open_files(1024).out_of_turn(HANG));
}

/// The root has 70 MB under way.
#[test]
fn broadcasts_that_run_ahead_wait_at_their_root() {
    let grown_kib = growth_kib(Program::test("flood").job("root_runs_ahead 8000").layout("3x2"));
    assert!(grown_kib < 8 * MIB, "grew by {grown_kib} KiB");
}
