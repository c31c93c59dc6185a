//! What every process of a job must have in common. Rank 0 puts its own, and each process holds its own against those
//! before it does anything else with another.
//!
//! The terms are plain text, so that any two builds can tell that they differ.

use std::{process, thread};

use shoal_pmi::Bootstrap;

use super::limits::REPORTER_TIMEOUT;
use super::{StartupError, command};
use crate::init::settings::Settings;

/// The version, and a hash of the sources that `build.rs` makes. It is kept in one piece in the library, where `strings` finds it.
pub fn build_name() -> &'static str {
    std::hint::black_box(concat!(env!("CARGO_PKG_VERSION"), " from sources ", env!("SOURCES_HASH")))
}

/// Each process whose terms differ puts its rank here. The one that stays speaks for all.
const DISSENT_KEY: &str = "shoal-dissent";

/// The terms, each with the name that an error gives it. None has a line break. The build is first, since it
/// decides on the rest.
fn terms(settings: &Settings) -> Vec<(&'static str, String)> {
    vec![
        ("the build of Shoal", build_name().into()),
        ("SHOAL_ALGORITHM", settings.algorithm.clone().unwrap_or("unset".into())),
        ("SHOAL_BEFORE_RESTART", is_set(&settings.before_restart)),
        ("SHOAL_DSCP", settings.sockets.dscp.to_string()),
        ("SHOAL_GATE", settings.gate.map_or("unset", |is_on| if is_on { "on" } else { "off" }).into()),
        ("SHOAL_JOIN_DIR", is_set(&settings.join_directory)),
        ("SHOAL_RESTARTS", settings.restarts.to_string()),
        ("SHOAL_SPARES", settings.spares.to_string()),
        ("SHOAL_TIMEOUTS", if settings.timeouts { "on" } else { "off" }.into()),
        ("SHOAL_TRANSPORT", settings.transport.to_string()),
        (
            "SHOAL_VACANCIES",
            settings
                .vacancies
                .filter(|_| settings.join_directory.is_some())
                .map_or(if settings.join_directory.is_some() { "the default" } else { "0" }.into(), |it| {
                    it.to_string()
                }),
        ),
    ]
}

/// The terms that a newcomer must share with the job. To differ in the last two would end the job's resilient loop.
pub fn for_newcomers(settings: &Settings) -> Vec<(&'static str, String)> {
    let mut terms = terms(settings);
    terms.retain(|(name, _)| !["SHOAL_SPARES", "SHOAL_VACANCIES"].contains(name));
    terms.push(("SHOAL_CHECKPOINT_DIR", is_set(&settings.checkpoint_directory)));
    terms.push(("the rack (SHOAL_RACK, or Slurm's topology)", is_set(&settings.rack_or_switches())));
    terms
}

fn is_set<T>(setting: &Option<T>) -> String {
    if setting.is_some() { "set" } else { "unset" }.into()
}

/// This process's terms, a line for each. Rank 0 adds one for its command.
pub fn text(settings: &Settings, rank: usize) -> String {
    let values = terms(settings).into_iter().map(|(_, value)| value);
    values.chain((rank == 0).then(command::describe)).map(|line| line + "\n").collect()
}

/// How this process differs from rank 0, whose terms are `text`.
fn difference(text: &str, settings: &Settings, rank: usize, node: &str) -> Option<StartupError> {
    let mut lines = text.lines();
    let other_terms = terms(settings).into_iter().find_map(|(name, own)| {
        let first = lines.next().unwrap_or("unknown").to_owned();
        (own != first).then(|| StartupError::OtherTerms { name, first, own, rank, node: node.into() })
    });
    other_terms.or_else(|| {
        command::differs(lines.next()?).then(|| StartupError::OtherCommand { rank, node: node.into() })
    })
}

/// Takes rank 0's `text`. Of the processes that differ from it, one gets an error and the others leave without a word.
pub fn compare(
    pmi: &mut dyn Bootstrap,
    text: &str,
    settings: &Settings,
    node: &str,
) -> Result<(), StartupError> {
    let Some(error) = difference(text, settings, pmi.rank(), node) else { return Ok(()) };
    let rank = pmi.rank();
    let reporter = pmi
        .put(DISSENT_KEY, &rank.to_string())
        .and_then(|()| pmi.fence())
        .and_then(|()| pmi.get(rank, DISSENT_KEY));
    if reporter.is_ok_and(|reporter| reporter != rank.to_string()) {
        leave_to_reporter();
    }
    Err(error)
}

/// Exits without a word, once another process has had the time to say why start-up has failed.
pub fn leave_to_reporter() -> ! {
    thread::sleep(REPORTER_TIMEOUT);
    process::exit(1)
}
