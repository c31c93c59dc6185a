//! Noticing a wrapper that keeps starting its program again, as `until ./model; do :; done` does.
//!
//! No process may step into the place of one that has failed, so such a wrapper would never end.

use std::collections::HashMap;
use std::fs;
use std::time::Instant;

use rustix::process::Pid;

use crate::launch::limits::{FUTILE_STARTS, STRANDED};

/// For each command line, when it was first refused, and how often it has been.
#[derive(Default)]
pub struct Retries(HashMap<Vec<u8>, (Instant, usize)>);

impl Retries {
    /// Returns whether the wrapper has now tried for too long. Only repeats count, since other commands may be saving files.
    pub fn note_refusal(&mut self, refused: Option<Pid>) -> bool {
        let Some(command) = refused.and_then(command_of) else { return false };
        let (first, count) = self.0.entry(command).or_insert((Instant::now(), 0));
        *count += 1;
        *count >= FUTILE_STARTS && first.elapsed() >= STRANDED
    }
}

fn command_of(pid: Pid) -> Option<Vec<u8>> {
    fs::read(format!("/proc/{}/cmdline", pid.as_raw_nonzero())).ok()
}
