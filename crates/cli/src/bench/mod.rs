//! `shoal bench`: timings on fresh, checked data, through the Rust API.

mod contest;
mod limits;
mod link;
mod main_job;
mod plot;
mod progress;
mod sample;
mod sweep;
mod timing;

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use self::plot::Plot;
use self::progress::Progress;
use crate::cluster::Cluster;
use crate::launch::Program;
use crate::{print, run, units};

/// Time the collectives, on fresh data whose results are all checked
///
/// Under a launcher this is one rank of the job, and the options that describe a cluster are ignored.
/// Otherwise it launches itself, as `shoal run` would. Every time is that of the slowest rank.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to time
    #[arg(value_name = "PART", default_values = ["main", "sweep"])]
    parts: Vec<Part>,

    #[command(flatten)]
    cluster: Cluster,

    /// The main job's steps without a transpose
    #[arg(long, value_name = "COUNT", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    steps: u32,

    /// What each rank has to transpose in the main job
    #[arg(long, value_name = "SIZE", default_value = "48MiB", value_parser = units::bytes)]
    transpose: usize,

    /// How often to repeat the transpose alone, and each batch of calls
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,

    /// Plot the sweep's times against size, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,

    /// Show progress, and plot the sweep as text. On a terminal that is the default, except under a launcher
    #[arg(long, conflicts_with = "json", overrides_with = "live")]
    live: bool,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Part {
    /// An 8-byte allreduce alone, a transpose alone, and the allreduce during the transpose
    Main,
    /// Messages between the first two nodes: their time, the link's rate, and whether RDMA carries them
    Link,
    /// The six collectives, at several sizes
    Sweep,
    /// Every candidate for each call of the sweep, against its prediction and against the model's choice
    Algorithms,
}

/// What a part found, in both forms.
struct Section {
    json: Value,
    text: String,
    plot: Option<Plot>,
}

/// Returns the exit status.
pub fn bench(options: Options) -> Result<u8> {
    ensure!(options.plot.is_none() || options.parts.contains(&Part::Sweep), "--plot needs the part `sweep`");
    if ["PMI_FD", "PMI_PORT", "PMIX_NAMESPACE"].iter().all(|name| env::var_os(name).is_none()) {
        let mut command: Vec<_> =
            [env::current_exe()?.into()].into_iter().chain(env::args_os().skip(1)).collect();
        // The ranks write to pipes, and cannot tell.
        if io::stdout().is_terminal() && !options.json {
            command.insert(2, "--live".into());
        }
        return run::start(options.cluster.into(), Program::sole(command));
    }
    let job = shoal::init()?;
    let plot = measure(&job, &options)?;
    let (layout, is_first) = (job.layout(), job.world().rank() == 0);
    job.finalize()?;
    if let (Some(file), Some(plot), true) = (&options.plot, plot, is_first) {
        let (ranks, nodes) = (print::counted(layout.size(), "rank"), print::counted(layout.nodes(), "node"));
        let svg = plot.svg(&format!("Median time of a call, for {ranks} on {nodes}"));
        fs::write(file, svg).with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(0)
}

/// Returns the plot, if a part has made one.
fn measure(job: &shoal::Job, options: &Options) -> Result<Option<Plot>> {
    let say = |as_json: bool, text: &str| {
        if job.world().rank() == 0 && as_json == options.json { print::line(text) } else { Ok(()) }
    };
    let (layout, machine) = (job.layout(), print::machine(&job.machine()));
    let mut report = json!({ "ranks": layout.size(), "nodes": layout.nodes() });
    say(false, &format!("{}\n{}", print::pairs(&report), print::pairs(&machine)))?;
    say(false, &format!("transport: {}", job.transport()))?;
    (report["machine"], report["transport"]) = (machine, job.transport().into());
    let (steps, rounds) = (options.steps as usize, options.rounds as usize);
    let mut plot = None;
    for part in &options.parts {
        let name = match part {
            Part::Main => "main",
            Part::Link => "link",
            Part::Sweep => "sweep",
            Part::Algorithms => "algorithms",
        };
        let progress = Progress { is_shown: options.live && job.world().rank() == 0, part: name };
        let section = match part {
            Part::Main => main_job::measure(&job.world(), steps, options.transpose, rounds, progress),
            Part::Link => link::measure(job, rounds, progress),
            Part::Sweep => sweep::measure(job, rounds, progress),
            Part::Algorithms => contest::measure(job, rounds, progress),
        };
        progress.erase();
        let section = section?;
        say(false, &format!("\n{}", section.text))?;
        if let Some(plot) = section.plot.as_ref().filter(|_| options.live) {
            say(false, &format!("\n{}", plot.text()))?;
        }
        (report[name], plot) = (section.json, section.plot.or(plot));
    }
    say(true, &format!("{report:#}"))?;
    Ok(plot)
}
