//! Proves every candidate of every collective at full size, and prints a line for each.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::{Collective, Layout, Machine, candidates};
use shoal_sim::cases::{Case, rooted_at, rootless, with_loans};
use shoal_sim::checker::Proof;

/// On no layout is it the first of its node, or on the first node.
const ROOT: usize = 20_011;

/// Proves the plans of all algorithms on about 512 nodes.
#[derive(Parser)]
struct Options {
    /// Prove only what has all of these words in its line, such as `cyclic Alltoall`.
    words: Vec<String>,
    /// Leave out what has this word in its line.
    #[arg(long)]
    skip: Vec<String>,
    /// Print the lines, and prove nothing.
    #[arg(long)]
    list: bool,
}

impl Options {
    fn wants(&self, line: &str) -> bool {
        let has = |word: &String| line.contains(word);
        self.words.iter().all(has) && !self.skip.iter().any(has)
    }
}

fn layouts() -> [(&'static str, Layout); 4] {
    let uneven = |nodes: usize| {
        let mut rng = Rng::with_seed(nodes as u64);
        let size = |node: usize| if node % 100 == 7 { 1 } else { rng.usize(48..=80) };
        Layout::block(&(0..nodes).map(size).collect::<Vec<_>>())
    };
    [
        ("512x64", Layout::block(&[64; 512])),
        ("511-uneven", uneven(511)),
        ("513-uneven", uneven(513)),
        ("32767-cyclic", Layout::new((0..32_767).map(|rank| rank % 512))),
    ]
}

/// A size for the algorithms of small calls, and one for those of large ones.
fn sizes_bytes(collective: Collective) -> &'static [usize] {
    match collective {
        Collective::Barrier => &[0],
        Collective::Allgather | Collective::Alltoall => &[8, 1536],
        _ => &[8, 100_008],
    }
}

fn title(collective: Collective) -> String {
    let name: String = format!("{collective:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    name + collective.reduction().map_or("", |reduction| if reduction.ordered { "/ordered" } else { "/free" })
}

/// Returns how many candidates have a flaw.
fn prove(options: &Options, label: &str, case: &Case) -> usize {
    let mut flaws = 0;
    for candidate in candidates(&case.layout, &case.calls[0], &case.machine) {
        let line = format!("{label} {}", candidate.name);
        if !options.wants(&line) {
            continue;
        }
        if options.list {
            println!("{line}");
            continue;
        }
        let start = Instant::now();
        let plans: Vec<_> =
            (0..case.layout.size()).into_par_iter().map(|rank| candidate.plan(rank)).collect();
        let planning = start.elapsed();
        match case.check(&plans) {
            Ok(Proof { steps, messages }) => {
                let [planning_s, checking_s] =
                    [planning, start.elapsed() - planning].map(|time| time.as_secs_f64());
                println!(
                    "{line}: {steps} steps, {messages} messages, planned in {planning_s:.1} s, proved in {checking_s:.1} s"
                );
            }
            Err(flaw) => {
                println!("{line}: FLAW: {flaw}");
                flaws += 1;
            }
        }
    }
    flaws
}

fn main() -> ExitCode {
    let options = Options::parse();
    let machine = with_loans(Machine { hop_ns: 50_000, link_bytes_per_ms: 12_500_000, ..Machine::default() });
    let mut flaws = 0;
    for (name, layout) in layouts() {
        let layout = Arc::new(layout);
        for collective in rootless().into_iter().chain(rooted_at(ROOT)) {
            for &bytes in sizes_bytes(collective) {
                let case = Case::new(layout.clone(), collective, bytes).on(machine);
                flaws += prove(&options, &format!("{name} {} {bytes}B", title(collective)), &case);
            }
        }
    }
    if flaws == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
