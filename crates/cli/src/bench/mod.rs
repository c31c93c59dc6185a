//! `shoal bench`: timings on fresh, checked data, through the Rust API.

mod contest;
mod limits;
mod main_job;
mod sample;
mod sweep;
mod timing;

use std::env;

use anyhow::Result;
use serde_json::{Value, json};

use crate::cluster::Cluster;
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

    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Part {
    /// An 8-byte allreduce alone, a transpose alone, and the allreduce during the transpose
    Main,
    /// The six collectives, at several sizes
    Sweep,
    /// Every candidate for each call of the sweep, against its prediction and against the model's choice
    Algorithms,
}

/// What a part found, in both forms.
struct Section {
    json: Value,
    text: String,
}

/// Returns the exit status.
pub fn bench(options: Options) -> Result<u8> {
    if ["PMI_FD", "PMI_PORT"].iter().all(|name| env::var_os(name).is_none()) {
        let command = [env::current_exe()?.into()].into_iter().chain(env::args_os().skip(1)).collect();
        return run::run(run::Options::plain(options.cluster, command));
    }
    let job = shoal::init()?;
    measure(&job, &options)?;
    job.finalize()?;
    Ok(0)
}

fn measure(job: &shoal::Job, options: &Options) -> Result<()> {
    let say = |as_json: bool, text: &str| {
        if job.world().rank() == 0 && as_json == options.json { print::line(text) } else { Ok(()) }
    };
    let (layout, machine) = (job.layout(), print::machine(&job.machine()));
    let mut report = json!({ "ranks": layout.size(), "nodes": layout.nodes() });
    say(false, &format!("{}\n{}", print::pairs(&report), print::pairs(&machine)))?;
    report["machine"] = machine;
    let (steps, rounds) = (options.steps as usize, options.rounds as usize);
    for part in &options.parts {
        let (name, section) = match part {
            Part::Main => ("main", main_job::measure(&job.world(), steps, options.transpose, rounds)?),
            Part::Sweep => ("sweep", sweep::measure(job, rounds)?),
            Part::Algorithms => ("algorithms", contest::measure(job, rounds)?),
        };
        say(false, &format!("\n{}", section.text))?;
        report[name] = section.json;
    }
    Ok(say(true, &format!("{report:#}"))?)
}
