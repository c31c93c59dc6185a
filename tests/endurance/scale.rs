//! Many nodes on one machine: the job starts soon, is exact, stays small, and gets over a paused node.

use shoal_tests::{Job, Program};

use crate::HANG;

const MIB: f64 = 1024.0;

/// What a transpose of 48 MiB has for each of 32,768 ranks.
const BLOCK_BYTES: usize = 1536;

/// Runs tests/programs/scale.c, which checks every result. The paused ranks end by being killed.
fn stays_within_bounds(transpose_bytes: usize, adapt: impl Fn(Job) -> Job) {
    let program = Program::test("scale");
    let run = adapt(program.job(&format!("{transpose_bytes} pause"))).run();
    println!("{}", run.stdout);
    assert!(run.stderr.lines().all(|line| line.ends_with("was killed by SIGKILL")), "{run}");
    let bounds = [
        ("start time s", 30.0),
        ("pause error s", 10.0),
        ("shrink private KiB", 4.0 * MIB),
        ("shrink shared KiB", 256.0 * MIB),
    ];
    for (label, most) in bounds {
        let figure = run.stdout.lines().find_map(|line| line.strip_prefix(label)?.trim().parse::<f64>().ok());
        assert!(figure.is_some_and(|figure| figure <= most), "{label} is not within {most}: {run}");
    }
}

/// The model checks its own results, and its first error ends it.
fn runs_the_main_job(adapt: impl Fn(Job) -> Job) {
    let run = adapt(Program::build("examples/tidal").job("--steps 30 --transpose 128KiB")).run();
    assert!(run.status.success() && run.stderr.is_empty(), "{run}");
    println!("{}", run.stdout);
}

fn holds_at_full_size(layout: &str, placement: &str) {
    let adapt = |job: Job| job.layout(layout).place(placement).out_of_turn(HANG);
    runs_the_main_job(adapt);
    stays_within_bounds(128 << 10, adapt);
}

#[test]
fn a_job_stays_small_and_gets_over_a_paused_node() {
    stays_within_bounds(40 * BLOCK_BYTES, |job| job.layout("5x8").place("random:1"));
}

#[test]
#[ignore = "full size"]
fn full_nodes_stay_small_on_slow_links() {
    let links = "--latency 700us --bandwidth 1gbit";
    stays_within_bounds(1024 * BLOCK_BYTES, |job| job.layout("16x64").options(links).out_of_turn(HANG));
}

#[test]
#[ignore = "full size"]
fn all_holds_on_128_nodes_of_64() {
    holds_at_full_size("128x64", "block");
}

#[test]
#[ignore = "full size"]
fn all_holds_on_1000_nodes_of_4() {
    holds_at_full_size("1000x4", "block");
}

#[test]
#[ignore = "full size"]
fn all_holds_on_513_uneven_nodes_placed_at_random() {
    let sizes: Vec<_> = (0..513).map(|node| (1 + node * 5 % 13).to_string()).collect();
    holds_at_full_size(&sizes.join(","), "random:1");
}
