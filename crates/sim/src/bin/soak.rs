//! Runs the fault simulator on many seeds, or replays one with a trace.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use shoal_sim::faults::{self, Tally};

/// A run makes and frees small things without end, which this does faster than the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The most failures that are listed.
const SHOWN: usize = 40;

/// Runs Shoal's engine under seeded faults, on all cores, and checks every promise.
#[derive(Parser)]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// The first of them. From 1000000000 on, links may also swallow TCP and let datagrams pass. From 1000000000000
    /// on, ranks make every kind of call. From 2000000000000 on, the network is slow and lossy. From 3000000000000 on,
    /// jobs have over 100 nodes. From 4000000000000 on, overlapping communicators recover on both sides of cuts.
    /// From 5000000000000 on, ranks make exchanges, floods of messages and crowds of groups. From 5500000000000 on,
    /// most faults are bad links. From 7000000000000 on, ranks use windows and their own operations, and roll back.
    /// From 9000000000000 on, the whole network goes down and heals. From 9500000000000 on, new nodes join.
    /// From 10000000000000 on, machines stall
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Mix those kinds, but for slow networks and large jobs. --first then counts from the first seed of each
    #[arg(long)]
    mixed: bool,
    /// Run only this seed, and print every call, fault, frame and datagram
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first", "mixed"])]
    replay: Option<u64>,
    /// Print each seed as it ends, with the time that it took
    #[arg(long)]
    each: bool,
}

fn main() -> ExitCode {
    let Options { seeds, first, mixed, replay, each } = Options::parse();
    if replay.is_none() {
        // Failures are listed at the end, each with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let range = replay.map_or(first..first.saturating_add(seeds), |seed| seed..seed + 1);
    let start = Instant::now();
    let run = |index| {
        let seed = if mixed { faults::mixed_seed(index) } else { index };
        let (start, result) = (Instant::now(), faults::run(seed, replay.is_some()));
        match &result {
            _ if !each => {}
            Ok(tally) => println!("{:7.1} s seed {seed}: {tally:?}", start.elapsed().as_secs_f64()),
            Err(failure) => println!("{:7.1} s FAILED {failure}", start.elapsed().as_secs_f64()),
        }
        result
    };
    // Seeds differ a thousandfold in cost, so each core takes the next one and not a share of the range.
    let mut results: Vec<_> = range.par_bridge().map(run).collect();
    results.sort_by_key(|result| result.as_ref().err().map(|failure| failure.seed));
    let tally = results.iter().flatten().fold(Tally::default(), |sum, &tally| sum + tally);
    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    failures.iter().take(SHOWN).for_each(|failure| println!("{failure}"));
    println!(
        "{} seeds passed and {} failed in {:.1?}\n{tally:?}",
        tally.seeds,
        failures.len(),
        start.elapsed()
    );
    match failures.first() {
        Some(failure) if replay.is_none() => {
            println!("For a trace, run again with --replay {}", failure.seed)
        }
        Some(_) => {}
        None => return ExitCode::SUCCESS,
    }
    ExitCode::FAILURE
}
