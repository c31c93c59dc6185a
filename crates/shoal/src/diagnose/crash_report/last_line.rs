//! Names the line at which a rank crashes, exits, or finalizes with work unfinished, if the program has debug information.
//!
//! All ranks often do the same. So only the first of each node reads the program's file, and prints.

use std::sync::Mutex;

use shoal_plan::Rank;
use shoal_program::exit;
use shoal_wire::Process;

use super::lease::{Leases, Right};
use super::limits::SAID_TIME;
use crate::diagnose::CallSite;
use crate::progress::report;

/// The process, and its rank in the world. Empty once it has left the job.
static SPEAKER: Mutex<Option<(Leases, Process, Rank)>> = Mutex::new(None);

pub fn prepare(leases: Leases, me: Process, rank: Rank) {
    if let Ok(mut speaker) = SPEAKER.lock() {
        *speaker = Some((leases, me, rank));
    }
}

/// This process's rank, if it is its node's first to ask. It takes no lock that it would have to wait for.
pub fn claim_last_line() -> Option<Process> {
    let (leases, me, rank) = SPEAKER.try_lock().ok()?.take()?;
    leases.take(Right::LastLine, me, SAID_TIME).then_some(rank)
}

pub fn warn_at_finalize(mistake: &str) {
    if let Some(rank) = claim_last_line()
        && let Some(line) = exit::call_site().and_then(|site| CallSite::from(site).line())
    {
        report(&format!("warning: rank {rank} called MPI_Finalize at {line} {mistake}"));
    }
}

/// The leases would keep the node's memory mapped.
pub fn release() {
    drop(SPEAKER.lock().map(|mut speaker| speaker.take()));
}
