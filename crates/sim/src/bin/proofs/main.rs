//! Proves every algorithm for every collective that it serves at full size, and prints a line for each.

mod cells;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use shoal_sim::checker::Proof;

use self::cells::Cell;

/// Proves the plans of all algorithms on about 512 nodes.
#[derive(Parser)]
struct Options {
    /// Prove only what has all of these words in its line, such as `cyclic Alltoall`.
    words: Vec<String>,
    /// Take every variant at every size, and not only those that selection would choose.
    #[arg(long)]
    all: bool,
    /// Prove the one variant that has this line.
    #[arg(long, conflicts_with_all = ["words", "all"])]
    exactly: Option<String>,
    /// Of an all-to-all on the largest layout, check only one node in so many. That is a sample, and no proof.
    #[arg(long, default_value = "1")]
    stride: NonZeroUsize,
    /// Print the lines, and prove nothing.
    #[arg(long)]
    list: bool,
}

impl Options {
    fn may_want(&self, heading: &str) -> bool {
        self.exactly.as_ref().is_none_or(|only| only.starts_with(heading))
    }

    fn wants(&self, line: &str) -> bool {
        self.words.iter().all(|word| line.contains(word))
            && self.exactly.as_ref().is_none_or(|only| only == line)
    }
}

/// Prints the verdict, and returns whether it is good.
fn prove(cell: &Cell, stride: usize) -> bool {
    let verdict = cell.check(stride);
    let sample =
        if cell.goes_by_nodes() && stride > 1 { format!(" (one node in {stride})") } else { String::new() };
    match &verdict {
        Ok(Proof { steps, messages }) => {
            println!(
                "{}{sample}: {steps} steps, {messages} messages, {}",
                cell.line,
                usage().unwrap_or_default()
            )
        }
        Err(flaw) => println!("{}: FLAW: {flaw}", cell.line),
    }
    verdict.is_ok()
}

/// The processor time of this process so far, and its most memory. `tests/run proofs` has a process for each proof.
fn usage() -> Option<String> {
    const TICKS_PER_S: f64 = 100.0;
    const KIB_PER_GIB: f64 = (1 << 20) as f64;
    let [stat, status] =
        ["stat", "status"].map(|name| std::fs::read_to_string(format!("/proc/self/{name}")).ok());
    let ticks: f64 = stat?.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
    let kib: f64 = status?.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(format!("{:.1} core-s, {:.1} GiB", ticks / TICKS_PER_S, kib / KIB_PER_GIB))
}

fn main() -> ExitCode {
    let options = Options::parse();
    let subjects = cells::subjects().filter(|subject| options.may_want(&subject.heading));
    let cells = subjects.flat_map(|subject| subject.cells(options.all || options.exactly.is_some()));
    let (mut wanted, mut is_sound) = (0, true);
    for cell in cells.filter(|cell| options.wants(&cell.line)) {
        wanted += 1;
        if options.list {
            println!("{}", cell.line);
        } else {
            is_sound &= prove(&cell, options.stride.get());
        }
    }
    if is_sound && wanted > 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
