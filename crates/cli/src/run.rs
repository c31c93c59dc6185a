//! `shoal run`: its options, and the job that they describe.

use std::ffi::OsString;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use shoal::emulation::Link;
use shoal::settings::Settings;
use shoal_plan::Layout;
use shoal_plan::limits::NODE_RANKS;

use crate::launch::{self, FAULTS_HELP, Fault, Job};
use crate::shape::{Placement, Shape};
use crate::units;

/// Run an MPI program on a cluster emulated on this machine
///
/// Output is forwarded by whole lines, standard input goes to rank 0, and signals go to all ranks. Nothing
/// is left running afterwards.
///
/// A rank that fails ends the job, unless Shoal's start-up is over: then the others are left to notice it,
/// and to recover if they can. The exit status is the code given to MPI_Abort, or else the first failure
/// of a rank that no injected fault has hit.
#[derive(Debug, clap::Parser)]
#[command(name = "mpiexec (Shoal)", version, after_long_help = FAULTS_HELP)]
pub struct Options {
    /// The number of ranks, all on one node unless --layout says otherwise (also -np)
    #[arg(short = 'n', long = "np", value_name = "RANKS", value_parser = clap::value_parser!(u32).range(1..))]
    ranks: Option<u32>,

    /// The nodes: NODESxRANKS, such as 8x3, or each node's ranks, such as 7,1,5,3
    #[arg(long)]
    layout: Option<Shape>,

    /// How ranks are dealt to nodes: block, cyclic or random:SEED
    #[arg(long, value_name = "ORDER", default_value = "block")]
    place: Placement,

    /// The delay between two nodes, one way, such as 50us
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    latency: Option<Duration>,

    /// The limit on each node's traffic, in each direction, such as 2500mbit
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second)]
    bandwidth: Option<NonZeroU64>,

    /// Start this many more processes, on nodes of their own, to replace ranks that fail
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    spares: u32,

    /// Inject a fault, such as kill:rank=3@2s; may be repeated
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<Fault>,

    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// Runs the job, and returns its exit status.
pub fn run(options: Options) -> Result<u8> {
    // A bad setting would be reported by every rank. Here it is reported once.
    let settings = Settings::from_env()?;
    let shape = shape(options.ranks.map(|ranks| ranks as usize), options.layout)?;
    let spares = options.spares as usize;
    launch::check_threads(shape.ranks() + spares)?;
    let layout = with_spares(&shape.place(options.place), spares);
    for fault in &options.faults {
        fault.check(&layout).with_context(|| format!("--fault {fault}"))?;
    }
    let link = Link { latency: options.latency.unwrap_or_default(), bits_per_second: options.bandwidth };
    let Options { command, faults, .. } = options;
    launch::launch(&Job { command, layout, spares, link, faults, timeouts: settings.timeouts })
}

fn shape(ranks: Option<usize>, layout: Option<Shape>) -> Result<Shape> {
    match (ranks, layout) {
        (Some(ranks), Some(shape)) if ranks != shape.ranks() => {
            bail!("-n asks for {ranks} ranks and --layout for {}; leave out one of them", shape.ranks())
        }
        (_, Some(shape)) => Ok(shape),
        (Some(ranks), None) if ranks > NODE_RANKS => {
            bail!("a node holds at most {NODE_RANKS} ranks; divide them among several with --layout")
        }
        (ranks, None) => Ok(Shape(vec![ranks.unwrap_or(1)])),
    }
}

/// Appends spares, on nodes as large as the largest, so that one of them can stand in for any other.
fn with_spares(ranks: &Layout, spares: usize) -> Layout {
    let per_node = ranks.most_locals();
    let spare_nodes = (0..spares).map(|spare| ranks.nodes() + spare / per_node);
    Layout::new((0..ranks.size()).map(|rank| ranks.node_of(rank)).chain(spare_nodes))
}

/// Turns the customary `-np` into `--np`, which clap can read. The program's own arguments are left alone.
pub fn respell_np(words: &mut [OsString]) {
    let mut words = words.iter_mut();
    while let Some(word) = words.next() {
        if word == "-np" {
            *word = "--np".into();
        }
        match word.as_encoded_bytes() {
            b"--" => return,
            option @ (b"-n" | [b'-', b'-', ..]) if !option.contains(&b'=') => drop(words.next()),
            [b'-', ..] => {}
            _ => return,
        }
    }
}
