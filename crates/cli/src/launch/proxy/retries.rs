//! Noticing a wrapper that keeps starting its program again, as `until ./model; do :; done` does.
//!
//! No process may step into the place of one that has failed, so such a wrapper would never end.

use std::fs;
use std::time::Instant;

use rustix::process::Pid;

use crate::launch::limits::{FUTILE_STARTS, STRANDED};

#[derive(Default)]
pub struct Retries {
    /// The command line of the process that took the rank's place.
    command: Option<Vec<u8>>,
    /// When that command was first refused, and how often it has been.
    refusals: Option<(Instant, usize)>,
}

impl Retries {
    pub fn of(holder: Option<Pid>) -> Self {
        Self { command: holder.and_then(command_of), refusals: None }
    }

    /// Returns whether the wrapper has now tried for too long. Other commands do not count, since those may be saving files.
    pub fn note_refusal(&mut self, refused: Option<Pid>) -> bool {
        if self.command.is_none() || refused.and_then(command_of) != self.command {
            return false;
        }
        let (first, count) = self.refusals.get_or_insert((Instant::now(), 0));
        *count += 1;
        *count >= FUTILE_STARTS && first.elapsed() >= STRANDED
    }
}

fn command_of(pid: Pid) -> Option<Vec<u8>> {
    fs::read(format!("/proc/{}/cmdline", pid.as_raw_nonzero())).ok()
}
