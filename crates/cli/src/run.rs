//! `shoal run`: its options, and the job that they describe.

use std::ffi::OsString;

use anyhow::{Context, Result, ensure};
use shoal::settings::Settings;
use shoal_plan::Layout;

use crate::cluster::Cluster;
use crate::launch::{self, FAULTS_HELP, Fault, Job, Machines, Program, Site};
use crate::outputs::Outputs;

/// Run an MPI program on a cluster emulated on this machine, or on several machines
///
/// Output is forwarded by whole lines, standard input goes to rank 0, and signals go to all ranks. Nothing
/// is left running afterwards.
///
/// A rank that fails ends the job, unless Shoal's start-up is over: then the others are left to notice it,
/// and to recover if they can. The exit status is that of the first cause: the code given to MPI_Abort, or
/// the ending of a rank that no injected fault has hit. One that exits with 0 without MPI_Finalize gives 1.
/// If injected faults have killed all of its ranks, the status is 137.
#[derive(Debug, clap::Args)]
#[command(after_long_help = format!("{FAULTS_HELP}\n\n{}", crate::mpiexec::HELP))]
pub struct Options {
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,

    #[command(flatten)]
    setup: Setup,
}

// All about a job but its programs, which `mpiexec` and `shoal bench` name in their own ways.
#[derive(Debug, clap::Args)]
pub struct Setup {
    #[command(flatten)]
    cluster: Cluster,

    /// Start this many more processes, on nodes of their own, to replace ranks that fail. With --machines,
    /// keep back this many of the last machines' processes instead
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    spares: u32,

    /// Inject a fault, such as kill:rank=3@2s; may be repeated
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<Fault>,

    #[command(flatten)]
    outputs: Outputs,

    #[command(flatten)]
    machines: Option<Machines>,
}

impl From<Cluster> for Setup {
    fn from(cluster: Cluster) -> Self {
        Self { cluster, spares: 0, faults: Vec::new(), outputs: Outputs::default(), machines: None }
    }
}

/// Runs the job, and returns its exit status.
pub fn run(Options { command, setup }: Options) -> Result<u8> {
    start(setup, Program::sole(command))
}

/// Runs a job of these programs, and returns its exit status.
pub fn start(setup: Setup, mut programs: Vec<Program>) -> Result<u8> {
    // A bad setting would be reported by every rank. Here it is reported once.
    let settings = Settings::from_env()?;
    let Setup { cluster, spares, faults, outputs, machines } = setup;
    let environment = outputs.environment()?;
    programs.iter_mut().for_each(|program| program.environment.extend(environment.iter().cloned()));
    let (shape, spares) = (cluster.shape()?, spares as usize);
    let (site, meeting) = match machines {
        None => {
            launch::check_threads(shape.ranks() + spares)?;
            (Site::alone(with_spares(&shape.place(cluster.place), spares)), None)
        }
        Some(machines) => {
            ensure!(
                !faults.iter().any(Fault::needs_switchboard),
                "--fault cannot cut, heal, corrupt or slow with --machines: the links between them are real"
            );
            launch::check_threads(shape.ranks())?;
            let (site, meeting) = launch::meet(machines, &settings, shape, cluster.place, spares)?;
            (site, Some(meeting))
        }
    };
    for fault in &faults {
        fault.check(&site.layout).with_context(|| format!("--fault {fault}"))?;
    }
    let job = Job { programs, site, spares, link: cluster.link(), faults, timeouts: settings.timeouts };
    launch::launch(&job, meeting)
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
