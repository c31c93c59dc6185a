//! Calls that a member has left for an invalid argument, and that the others may be in.
//!
//! Each must use up its place among the communicator's calls. If the communicator is still being made, that happens as
//! soon as it exists, whether or not the program has collected it.

use shoal_wire::{CommId, Fabric};

use super::Engine;
use crate::base::{Outcome, Request};
use crate::comm::CommState;

/// The kind of such a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants' names say it all")]
pub enum Missed {
    Collective,
    Agreement,
    Shrink,
    Rebuild,
}

impl<F: Fabric> Engine<F> {
    /// Stands in for a call on `comm`, and closes it. Agreements are never refused, so this member takes part in those,
    /// but closes any communicator that comes of them.
    pub fn miss(&mut self, comm: CommId, call: Missed) {
        if call == Missed::Rebuild && self.group(comm).boundary() > 0 {
            return;
        }
        self.reject(comm);
        let agreement = match call {
            Missed::Collective => return,
            // No flag may stay set that this member has not vouched for.
            Missed::Agreement => self.agree(comm, 0),
            Missed::Shrink => self.shrink(comm),
            Missed::Rebuild => self.rebuild(comm),
        };
        self.discard(comm, agreement);
    }

    /// Like [`miss`](Self::miss), for the communicator that `making` is to create. Whoever takes that communicator must
    /// [catch up](Self::catch_up).
    pub fn miss_early(&mut self, making: Request, call: Missed) {
        if call != Missed::Collective || !self.early_calls.contains(&(making, call)) {
            self.early_calls.push((making, call));
        }
        self.catch_up_unasked();
    }

    /// Stands in for the early calls that are left of `comm`, which `making` has created, in their order.
    pub fn catch_up(&mut self, making: Request, comm: CommId) {
        for (_, call) in self.early_calls.extract_if(.., |early| early.0 == making).collect::<Vec<_>>() {
            self.miss(comm, call);
        }
    }

    /// Catches up all the communicators that are yet to be taken.
    pub(crate) fn catch_up_unasked(&mut self) {
        for (making, _) in self.early_calls.clone() {
            if let Some(&Ok(Outcome::Created(comm))) = self.worker.requests.peek(making)
                && self.comms.get(&comm).is_some_and(|comm| comm.state == CommState::InUse)
            {
                self.catch_up(making, comm);
            }
        }
    }
}
