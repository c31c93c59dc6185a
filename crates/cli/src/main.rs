//! The `shoal` command, which is also `mpiexec` and `mpirun`.

mod allocation;
mod bench;
mod binding;
mod case;
mod cluster;
mod doctor;
mod explain;
mod hosts;
mod joining;
mod launch;
mod mpich;
mod mpiexec;
mod outputs;
mod print;
mod restarts;
mod run;
mod shape;
mod share;
mod srun;
mod status;
mod units;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use shoal::init::{node_monitor, rank_monitor};

/// The exit status of a command that was given wrongly, or could not begin.
const MISUSE: u8 = 2;

/// Shoal's launcher and tools
#[derive(Parser)]
#[command(name = "shoal", version)]
enum Command {
    Run(Box<run::Options>),
    Doctor(doctor::Options),
    Status(status::Options),
    SuspendTimeouts(status::suspension::Options),
    Drain(status::drain::Options),
    Explain(explain::Options),
    Bench(bench::Options),
    Mpich(mpich::Options),
    /// Looks after some processes on behalf of `shoal run`
    #[command(hide = true)]
    Proxy,
    /// Runs `proxy`, and cleans up after it
    #[command(hide = true)]
    Guard,
    /// Speaks for a node whose ranks have all ended, under another launcher
    #[command(hide = true)]
    Witness {
        #[arg(long)]
        detach: bool,
        #[arg(long)]
        lever: Option<shoal::init::task::Lever>,
        #[arg(long)]
        process: Option<i32>,
    },
    /// Is one rank of the job that `shoal doctor` tries
    #[command(hide = true)]
    Trial,
    /// Writes the manual pages and the shells' completions, for `make install`
    #[command(hide = true)]
    Share {
        directory: PathBuf,
    },
}

fn main() -> ExitCode {
    ExitCode::from(obey(std::env::args_os().collect()).unwrap_or_else(|error| {
        eprintln!("shoal: {error:#}");
        MISUSE
    }))
}

/// Returns the exit status.
fn obey(mut words: Vec<OsString>) -> Result<u8> {
    if words.get(1).is_some_and(|word| word == srun::TASK) {
        return mpiexec::run_as_task(words.split_off(1));
    }
    match words.get(1).and_then(|word| word.to_str()) {
        Some(launch::batch::AGENT) => return launch::batch::run_agent(&words[2..]),
        Some(launch::batch::MACHINE) => return launch::batch::run_machine(&words[2..]),
        _ => {}
    }
    let name = words.first().and_then(|path| Path::new(path).file_name());
    if name.is_some_and(|name| name == "mpiexec" || name == "mpirun") {
        return mpiexec::run(words);
    }
    if words.get(1).is_some_and(|word| word == "srun") {
        return srun::run_on_all_tasks(&words[2..]);
    }
    if words.get(1).is_some_and(|word| word == "run") {
        run::respell_np(&mut words[2..]);
    }
    match parse(words)? {
        Command::Run(options) => run::run(*options),
        Command::Doctor(options) => doctor::doctor(&options),
        Command::Status(options) => status::status(&options).map(|()| 0),
        Command::SuspendTimeouts(options) => status::suspension::suspend(&options).map(|()| 0),
        Command::Drain(options) => status::drain::drain(&options),
        Command::Explain(options) => explain::explain(&options).map(|()| 0),
        Command::Bench(options) => bench::bench(options),
        Command::Mpich(options) => mpich::run(options),
        Command::Proxy => launch::serve_as_proxy().map(|()| 0),
        Command::Guard => launch::guard().map(|()| 0),
        Command::Witness { detach: true, .. } => Ok(node_monitor::detach().map(|()| 0)?),
        Command::Witness { lever: Some(lever), process: Some(process), .. } => {
            Ok(rank_monitor::attend(process, lever).map(|()| 0)?)
        }
        Command::Witness { lever, .. } => Ok(node_monitor::attend(lever).map(|()| 0)?),
        Command::Trial => doctor::take_part().map(|()| 0),
        Command::Share { directory } => share::write(&Command::command(), &directory).map(|()| 0),
    }
}

fn parse<T: Parser>(words: Vec<OsString>) -> Result<T> {
    T::try_parse_from(words)
        .map_err(|error| if is_help(&error) { error.exit() } else { anyhow!(one_line(&error)) })
}

fn is_help(error: &clap::Error) -> bool {
    !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
}

/// Clap's complaint and its guess at what was meant, without the paragraphs on usage.
fn one_line(error: &clap::Error) -> String {
    let text = error.to_string();
    let complaint = text.trim_start_matches("error: ").lines().take_while(|line| !line.is_empty());
    let guess = text.lines().find_map(|line| line.trim().strip_prefix("tip: a similar"));
    let advice = guess.map_or("see --help".into(), |guess| format!("a similar{guess}"));
    format!("{}; {advice}", complaint.map(str::trim).collect::<Vec<_>>().join(" "))
}
