//! `shoal doctor`: whether this machine is fit for a layout, and how to mend it if not.
//!
//! Whatever can be tried is tried, by the code that a job would run: a limit that looks right proves little.

mod limits;
mod network;
mod qdisc;
mod room;
mod trial;

use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use shoal::init::settings::{Join, Settings};
use shoal::init::{TICKET_FILE, check_join_directory};
use shoal_plan::Layout;

pub use self::trial::take_part;
use crate::print;
use crate::shape::Shape;

/// Check this machine for a layout, and say how to mend each problem
///
/// The exit status is 0 if the job can run, and 1 if it cannot. A warning is about speed or headroom, and
/// changes the status only with --strict. Limits belong to a process, so run this where the job will run: in the
/// same shell, container or batch script.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// NODESxRANKS, such as 8x3, or each node's ranks, such as 7,1,5,3
    #[arg(long, default_value = "1x2")]
    layout: Shape,

    /// This machine is to be the largest node of the layout, rather than emulate all of them
    #[arg(long)]
    one_node: bool,

    /// Let warnings fail too
    #[arg(long)]
    strict: bool,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// The job runs, but slowly or close to a limit.
    Warning,
    /// The job cannot run.
    Problem,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    found: String,
    remedies: Vec<String>,
}

impl Finding {
    fn new(check: &'static str, found: impl Into<String>) -> Self {
        Self { check, verdict: Verdict::Ok, found: found.into(), remedies: Vec::new() }
    }

    fn warning_if(mut self, is_amiss: bool, remedy: impl Into<String>) -> Self {
        if is_amiss && self.verdict != Verdict::Problem {
            self.verdict = Verdict::Warning;
            self.remedies.push(remedy.into());
        }
        self
    }

    fn problem_if(mut self, is_amiss: bool, remedy: impl Into<String>) -> Self {
        if is_amiss {
            self.verdict = Verdict::Problem;
            self.remedies.push(remedy.into());
        }
        self
    }

    fn lines(&self) -> String {
        let mark = match self.verdict {
            Verdict::Ok => "ok",
            Verdict::Warning => "warning",
            Verdict::Problem => "PROBLEM",
        };
        let remedies = self.remedies.iter().map(|remedy| format!("{:23}-> {remedy}\n", ""));
        format!("{mark:9}{:14}{}\n{}", self.check, self.found, remedies.collect::<String>())
    }
}

/// Returns the exit status.
pub fn doctor(options: &Options) -> Result<u8> {
    let sizes = &options.layout.0;
    let largest = [sizes.iter().copied().max().unwrap_or(1)];
    let here = if options.one_node { &largest[..] } else { sizes };
    let findings = examine(here, options);
    let count = |verdict| findings.iter().filter(|finding| finding.verdict == verdict).count();
    let (problems, warnings) = (count(Verdict::Problem), count(Verdict::Warning));
    print::line(&if options.json {
        format!("{:#}", json!({ "problems": problems, "warnings": warnings, "checks": findings }))
    } else {
        format!(
            "{}\nThis machine {} run {} as {}: {}, {}.",
            findings.iter().map(Finding::lines).collect::<String>(),
            if problems == 0 { "can" } else { "cannot" },
            print::counted(here.iter().sum(), "rank"),
            print::counted(here.len(), "node"),
            print::counted(problems, "problem"),
            print::counted(warnings, "warning"),
        )
    })?;
    Ok(u8::from(problems > 0 || options.strict && warnings > 0))
}

/// `here` has the size of each node that this machine is to hold.
fn examine(here: &[usize], options: &Options) -> Vec<Finding> {
    let (ranks, nodes) = (here.iter().sum(), options.layout.0.len());
    let read = Settings::from_env();
    let settings = read.clone().unwrap_or_default();
    // This comes first, since the launcher's sums raise the soft limit on open files.
    let network = network::examine(&settings, ranks, nodes, options.one_node);
    let mut findings = vec![
        match read {
            Ok(settings) => spelling(&settings),
            Err(error) => {
                Finding::new("settings", error.to_string()).problem_if(true, "correct it or unset it")
            }
        },
        room::threads(ranks),
        // Files are counted node by node, so the largest layouts need not be dealt out in full.
        room::files(Layout::block(&here[..here.len().min(limits::DEALT_NODES)])),
        room::memory(ranks),
        room::mappings(),
        room::cores(ranks),
        room::priority(),
    ];
    findings.extend(
        settings
            .checkpoint_directory
            .as_deref()
            .map(|it| writable("checkpoints", "SHOAL_CHECKPOINT_DIR", it)),
    );
    findings.extend(settings.join_directory.as_deref().map(|it| joining(it, settings.join)));
    findings.extend(network);
    findings.extend(trial::run(&settings));
    findings
}

fn spelling(settings: &Settings) -> Finding {
    let found = if settings.warnings.is_empty() { "all are understood" } else { "some are not understood" };
    let finding = Finding::new("settings", found);
    settings.warnings.iter().fold(finding, |finding, warning| finding.warning_if(true, warning))
}

/// A job would make the directory, so this tries the nearest one that exists.
fn writable(check: &'static str, setting: &str, directory: &Path) -> Finding {
    let whole = std::path::absolute(directory).unwrap_or_default();
    let trial = tempfile::tempfile_in(whole.ancestors().find(|it| it.exists()).unwrap_or(directory));
    let found = match &trial {
        Ok(_) => format!("{} can be written", directory.display()),
        Err(error) => format!("{} cannot be written: {}", directory.display(), error.kind()),
    };
    Finding::new(check, found).problem_if(trial.is_err(), format!("name another {setting}"))
}

fn joining(directory: &Path, join: Join) -> Finding {
    let finding = writable("new spares", "SHOAL_JOIN_DIR", directory);
    if join != Join::Off {
        return finding
            .problem_if(!directory.join(TICKET_FILE).exists(), "name the running job's SHOAL_JOIN_DIR");
    }
    match check_join_directory(directory) {
        Ok(()) => finding,
        Err(error) => finding.problem_if(true, error.to_string()),
    }
}
