//! A spare's standard input. Launchers give the job's to rank 0, so a spare in its place would take its own lack of one for an empty input.
//!
//! Such a spare gets a [stand-in](missing_input) that shows whether it has been read. `shoal run` provides that from the start.

use std::fs::{self, File};
use std::{env, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::stdio::{dup2_stdin, stdin};
use serde::{Deserialize, Serialize};
use shoal_pmi::Bootstrap;
use shoal_program::missing_input;
use shoal_program::missing_input::OWN_INPUT;

use super::StartupError;

const INPUT_KEY: &str = "shoal-input";
/// `shoal run` sets this for rank 0 if it may have given that an input.
pub const GIVEN_VARIABLE: &str = "PMI_SHOAL_HAS_INPUT";
/// A second descriptor of the stand-in that `shoal run` gave to a spare. A wrapper may put a filter between that and the program.
pub const STAND_IN_VARIABLE: &str = "PMI_SHOAL_MISSING_INPUT";
const NOTHING: &str = "/dev/null";

/// What a process has on its standard input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    state: State,
    /// Whether its wrapper may have had the job's input, whatever it has made of that.
    was_given: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    /// It has never had anything.
    Empty,
    /// A pipe that has ended. The program may have read something there already.
    Drained,
    /// There may be something to read.
    Open,
}

impl State {
    fn own() -> Self {
        if is_nothing() || fs::metadata(OWN_INPUT).is_ok_and(|it| it.is_file() && it.len() == 0) {
            return Self::Empty;
        }
        let mut input = [PollFd::from_borrowed_fd(stdin(), PollFlags::IN)];
        let _ = poll(&mut input, Some(&Timespec::default()));
        if input[0].revents() == PollFlags::HUP { Self::Drained } else { Self::Open }
    }
}

impl Input {
    pub(super) fn own() -> Self {
        Self { state: State::own(), was_given: env::var_os(GIVEN_VARIABLE).is_some() }
    }

    fn name(self) -> String {
        format!("{:?}-{}", self.state, self.was_given)
    }

    pub(super) fn publish(pmi: &mut dyn Bootstrap) -> Result<(), shoal_pmi::Error> {
        pmi.put(INPUT_KEY, &Self::own().name())
    }

    /// What rank 0 has published.
    pub(crate) fn of_rank_0(pmi: &mut dyn Bootstrap) -> Result<Self, StartupError> {
        let name = pmi.get(0, INPUT_KEY)?;
        let states = [State::Empty, State::Drained, State::Open].into_iter();
        let mut all = states.flat_map(|state| [false, true].map(|was_given| Self { state, was_given }));
        all.find(|it| it.name() == name).ok_or(StartupError::Damaged)
    }
}

/// For the earliest moment, since a program may read before `MPI_Init`. No process knows yet whether it is a spare.
pub fn watch_from_loading() {
    let is_set = |name| env::var_os(name).is_some_and(|value| !value.is_empty() && value != "0");
    if (is_set("SHOAL_SPARES") || is_set("SHOAL_JOIN")) && is_nothing() && !crate::link::is_kept() {
        // A spare tries again in start-up, and fails there.
        let _ = missing_input::create().and_then(replace);
    }
    missing_input::watch();
}

/// Undoes [`watch_from_loading`] for a process that misses nothing.
pub(crate) fn unwatch() -> io::Result<()> {
    if missing_input::is_in_place() {
        replace(File::open(NOTHING)?)?;
    }
    missing_input::watch();
    Ok(())
}

/// Settles the input of a spare, in a job whose rank 0 had `first`. One that has an input of its own keeps that.
pub(crate) fn settle_for_spare(first: Input, pmi: &dyn Bootstrap) -> io::Result<()> {
    if let Some(descriptor) = env::var(STAND_IN_VARIABLE).ok().and_then(|it| it.parse().ok())
        && first.was_given
    {
        missing_input::watch_given(descriptor)?;
    }
    if first.state != State::Empty && missing_input::has_been_read() {
        return Ok(());
    }
    if is_nothing() || State::own() == State::Drained || is_hydras_dummy(pmi) {
        replace(missing_input::create()?)?;
    }
    missing_input::watch();
    if first.state == State::Open { Ok(()) } else { unwatch() }
}

/// Hydra's proxy gives all ranks but the first a pipe that it neither writes nor closes.
fn is_hydras_dummy(pmi: &dyn Bootstrap) -> bool {
    let is_held_by_proxy = || {
        let own = fs::read_link(OWN_INPUT).ok().filter(|it| it.to_string_lossy().starts_with("pipe:"))?;
        let files = fs::read_dir(format!("/proc/{}/fd", socket_peercred(pmi.as_fd()).ok()?.pid)).ok()?;
        Some(files.flatten().any(|file| fs::read_link(file.path()).is_ok_and(|it| it == own)))
    };
    // A socket of `PMI_PORT` does not name its peer.
    pmi.hydra_pid().is_some()
        && pmi.rank() > 0
        && env::var_os("PMI_FD").is_some()
        && is_held_by_proxy() == Some(true)
}

fn is_nothing() -> bool {
    fs::read_link(OWN_INPUT).is_ok_and(|it| it.as_os_str() == NOTHING)
}

fn replace(input: File) -> io::Result<()> {
    Ok(dup2_stdin(input)?)
}
