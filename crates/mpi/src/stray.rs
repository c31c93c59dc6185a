//! Strays: collectives that this process has refused because their handle named no communicator, window or request.
//!
//! Nothing says which communicator was meant, or that any was. If the program ignores the error, its next call there
//! could be matched with the one that it missed. So before its next collective on each communicator, a process has the
//! members compare how many strays they have made since their last. Ranks that all made the same slip go on.
//!
//! A call that waits for all members needs no comparison unless a stray was of its kind, since it cannot match the
//! missed one. So a rank may try one kind of call with a null handle, and then make another with everybody.
//!
//! A collective that Shoal does not implement is compared in the same way, but only on the communicator that it named.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use shoal::raw;

use crate::abi::*;
use crate::{comm, job};

/// A call's kind is the first of these that its name contains. Calls of different kinds never have the same signature.
const KINDS: [&str; 13] = [
    "_init",
    "barrier",
    "bcast",
    "allgather",
    "gather",
    "reduce_scatter",
    "scatter",
    "allreduce",
    "reduce",
    "alltoall",
    "scan",
    "dup",
    "",
];

/// How many strays of one sort this process has made.
pub struct Strays(AtomicU64);

/// Those that all members of a communicator would have made.
pub static COLLECTIVES: Strays = Strays(AtomicU64::new(0));
/// Calls of `MPI_Comm_create_group`, which only some members make.
pub static MUSTERS: Strays = Strays(AtomicU64::new(0));
/// Agreements, which have an order of their own.
pub static AGREEMENTS: Strays = Strays(AtomicU64::new(0));
/// Shrinks and rebuilds, which share that order.
pub static RECOVERIES: Strays = Strays(AtomicU64::new(0));
/// Fences that named no window.
pub static FENCES: Strays = Strays(AtomicU64::new(0));
/// Starts that named no request.
pub static STARTS: Strays = Strays(AtomicU64::new(0));

/// What [`COLLECTIVES`] had come to after the latest of each kind.
static LATEST: [AtomicU64; KINDS.len()] = [const { AtomicU64::new(0) }; _];

/// Whether any communicator has ever had something to compare.
static HAS_SLIPPED: AtomicBool = AtomicBool::new(false);

const MUSTER: &str = "MPI_Comm_create_group";

impl Strays {
    /// Counts one more, and returns the count.
    pub fn add(&self) -> u64 {
        self.0.fetch_add(1, Relaxed) + 1
    }

    /// For an object that is being made, for which none so far can have been meant.
    pub fn watch(&'static self) -> Watch {
        Watch { strays: self, settled: self.count().into() }
    }

    #[inline(always)]
    fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// The strays that may have been meant for one communicator, window or request.
pub struct Watch {
    strays: &'static Strays,
    /// How many of the process's came before it was made, or last settled.
    settled: AtomicU64,
}

impl Watch {
    /// How many there are.
    pub fn count(&self) -> u64 {
        self.strays.count().saturating_sub(self.settled.load(Relaxed))
    }

    /// Comes before each call on the object, which runs in `comm`.
    #[inline]
    pub fn settle(&self, comm: &raw::Comm) {
        self.settle_if(comm, |_| true);
    }

    /// `is_in_doubt` is told how many had been settled, and says whether the members must compare the rest.
    #[inline]
    fn settle_if(&self, comm: &raw::Comm, is_in_doubt: impl FnOnce(u64) -> bool) {
        if let strays @ 1.. = self.count()
            && is_in_doubt(self.settled.fetch_add(strays, Relaxed))
        {
            comm.compare_strays(strays);
        }
    }
}

/// Counts the collective with this name, which named no communicator.
pub fn note(call: &str) {
    if call == MUSTER {
        MUSTERS.add();
    } else {
        LATEST[kind(call)].fetch_max(COLLECTIVES.add(), Relaxed);
        HAS_SLIPPED.store(true, Relaxed);
    }
}

/// Counts a collective that Shoal does not implement. To close `comm` would fail the programs that try one and do without.
pub fn note_unsupported(comm: Comm) {
    if let Ok(comm) = job::get().and_then(|_| comm::get_even_unfinished(comm)) {
        comm.unsupported_calls.fetch_add(1, Relaxed);
        HAS_SLIPPED.store(true, Relaxed);
    }
}

/// Comes before each collective on a communicator.
#[inline(always)]
pub fn settle(comm: Comm, call: &str) {
    if HAS_SLIPPED.load(Relaxed) {
        settle_some(comm, call);
    }
}

#[cold]
fn settle_some(comm: Comm, call: &str) {
    if let Ok(comm) = job::get().and_then(|_| comm::get(comm))
        && call != MUSTER
    {
        if let calls @ 1.. = comm.unsupported_calls.swap(0, Relaxed) {
            comm.compare_strays(calls);
        }
        let is_in_doubt = |settled| !waits_for_all(call) || LATEST[kind(call)].load(Relaxed) > settled;
        comm.strays.settle_if(comm, is_in_doubt);
    }
}

fn kind(call: &str) -> usize {
    let call = call.to_lowercase();
    KINDS.iter().position(|stem| call.contains(stem)).expect("every name contains the last")
}

/// After any other call the process could go on to one that does match the missed one, before the mismatch is found.
fn waits_for_all(call: &str) -> bool {
    let is_nonblocking =
        call.starts_with("MPI_I") && !call.starts_with("MPI_Intercomm") || call.contains("_idup");
    !is_nonblocking && !call.starts_with("MPI_Neighbor")
}
