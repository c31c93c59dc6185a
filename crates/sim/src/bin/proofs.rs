//! Proves every algorithm for every collective that it serves at full size, and prints a line for each.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::{ALGORITHMS, Candidate, Collective, Layout, Machine, candidates};
use shoal_sim::cases::{Case, LENDERS, rooted_at, rootless, with_loans};
use shoal_sim::checker::Proof;

/// On no layout is it the first of its node, or on the first node.
const ROOT: usize = 20_011;

/// Proves the plans of all algorithms on about 512 nodes.
#[derive(Parser)]
struct Options {
    /// Prove only what has all of these words in its line, such as `cyclic Alltoall`.
    words: Vec<String>,
    /// Take every variant at both sizes, and not only those that selection would choose.
    #[arg(long)]
    all: bool,
    /// Prove the one variant that has this line.
    #[arg(long, conflicts_with_all = ["words", "all"])]
    exactly: Option<String>,
    /// Print the lines, and prove nothing.
    #[arg(long)]
    list: bool,
}

impl Options {
    fn wants(&self, line: &str) -> bool {
        self.words.iter().all(|word| line.contains(word))
            && self.exactly.as_ref().is_none_or(|only| only == line)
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
fn sizes_bytes(collective: Collective) -> [usize; 2] {
    match collective {
        Collective::Barrier => [0, 0],
        Collective::Allgather => [8, 1536],
        // What one node has for another is three slabs, cut within blocks.
        Collective::Alltoall => [8, 104],
        _ => [8, 100_008],
    }
}

/// Whether the smaller size is the one to prove. The ring cuts a larger allgather into four billion pieces.
fn takes_small_size(algorithm: &str, collective: Collective) -> bool {
    matches!(
        (algorithm, collective),
        ("exchange" | "tree" | "bruck" | "flat", _) | ("ring", Collective::Allgather)
    )
}

fn title(collective: Collective) -> String {
    let name: String = format!("{collective:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    name + collective.reduction().map_or("", |reduction| if reduction.ordered { "/ordered" } else { "/free" })
}

/// A call, and its candidates.
type Offer = (Case, Vec<Candidate>);

/// The variants of an algorithm that are to be proved. Unless that is `all`, they are what selection chooses when the
/// algorithm is forced, at one size, where loans are allowed and where they are not.
fn variants<'a>(
    algorithm: &str,
    [small, large]: &'a [Offer; 2],
    all: bool,
) -> Vec<(&'a Case, &'a Candidate)> {
    let offers = |(case, offered): &'a Offer| -> Vec<_> {
        offered.iter().filter(|each| each.answers_to(algorithm)).map(|each| (case, each)).collect()
    };
    if all {
        let sizes = if small.0.calls == large.0.calls { 1 } else { 2 };
        return [small, large].into_iter().take(sizes).flat_map(offers).collect();
    }
    let is_small = takes_small_size(algorithm, small.0.calls[0].collective);
    let by_fitness = if is_small { [small, large] } else { [large, small] };
    let offered = by_fitness.into_iter().map(offers).find(|offered| !offered.is_empty()).unwrap_or_default();
    let (lenders, others): (Vec<_>, Vec<_>) =
        offered.into_iter().partition(|(_, each)| LENDERS.contains(&each.name.as_str()));
    others.into_iter().take(1).chain(lenders).collect()
}

/// Prints the verdict, and returns whether it is good.
fn prove(line: &str, case: &Case, candidate: &Candidate) -> bool {
    let start = Instant::now();
    let plans: Vec<_> = (0..case.layout.size()).into_par_iter().map(|rank| candidate.plan(rank)).collect();
    let verdict = case.check(&plans);
    match &verdict {
        Ok(Proof { steps, messages }) => {
            println!("{line}: {steps} steps, {messages} messages, {:.1} s", start.elapsed().as_secs_f64())
        }
        Err(flaw) => println!("{line}: FLAW: {flaw}"),
    }
    verdict.is_ok()
}

fn main() -> ExitCode {
    let options = Options::parse();
    let machine = with_loans(Machine { hop_ns: 50_000, link_bytes_per_ms: 12_500_000, ..Machine::default() });
    let all = options.all || options.exactly.is_some();
    let mut is_sound = true;
    for (name, layout) in layouts() {
        let layout = Arc::new(layout);
        for collective in rootless().into_iter().chain(rooted_at(ROOT)) {
            let offers = sizes_bytes(collective).map(|bytes| {
                let case = Case::new(layout.clone(), collective, bytes).on(machine);
                let offered = candidates(&layout, &case.calls[0], &machine);
                (case, offered)
            });
            for (case, candidate) in ALGORITHMS.iter().flat_map(|each| variants(each.name(), &offers, all)) {
                let line =
                    format!("{name} {} {}B {}", title(collective), case.calls[0].bytes, candidate.name);
                match options.wants(&line) {
                    true if options.list => println!("{line}"),
                    true => is_sound &= prove(&line, case, candidate),
                    false => {}
                }
            }
        }
    }
    if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
