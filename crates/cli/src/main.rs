//! The `shoal` command, which is also `mpiexec` and `mpirun`.

mod bench;
mod case;
mod cluster;
mod explain;
mod launch;
mod print;
mod run;
mod shape;
mod units;

use std::ffi::OsString;
use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use clap::error::ErrorKind;

/// The exit status of a command that was given wrongly, or could not begin.
const MISUSE: u8 = 2;

/// Shoal's launcher and tools
#[derive(Parser)]
#[command(name = "shoal", version)]
enum Command {
    Run(run::Options),
    Explain(explain::Options),
    Bench(bench::Options),
    /// Looks after some processes on behalf of `shoal run`
    #[command(hide = true)]
    Keep,
}

fn main() -> ExitCode {
    let outcome = match parse(std::env::args_os().collect()) {
        Ok(Command::Run(options)) => run::run(options),
        Ok(Command::Explain(options)) => explain::explain(&options).map(|()| 0),
        Ok(Command::Bench(options)) => bench::bench(options),
        Ok(Command::Keep) => launch::keep().map(|()| 0),
        Err(error) if is_help(&error) => error.exit(),
        Err(error) => Err(anyhow::anyhow!(one_line(&error))),
    };
    ExitCode::from(outcome.unwrap_or_else(|error| {
        eprintln!("shoal: {error:#}");
        MISUSE
    }))
}

fn parse(mut words: Vec<OsString>) -> Result<Command, clap::Error> {
    let name = words.first().and_then(|path| Path::new(path).file_name());
    if name.is_some_and(|name| name == "mpiexec" || name == "mpirun") {
        run::respell_np(&mut words[1..]);
        return run::Options::try_parse_from(words).map(Command::Run);
    }
    if words.get(1).is_some_and(|word| word == "run") {
        run::respell_np(&mut words[2..]);
    }
    Command::try_parse_from(words)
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
