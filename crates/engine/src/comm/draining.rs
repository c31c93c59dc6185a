//! Seeing freed requests and the copies of completed sends through when the process finalizes, since the program has no other
//! way to wait for them.
//!
//! A request that has a match simply ends. One that has none is given up when its peer has departed, or at a
//! [stalemate](super::stalemate).

use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric};

use super::Comm;
use crate::base::Request;
use crate::worker::Worker;

impl<F: Fabric> Comm<F> {
    fn frames(&self) -> u64 {
        self.peer_table.posted_frames + self.peer_table.taken_frames
    }

    /// Whether the communicator has been at rest since the last beat, by when this member's messages to itself have
    /// come.
    fn is_calm(&self) -> bool {
        self.is_at_rest() && self.watch.frames == Some(self.frames())
    }

    fn freed_receives(&self, worker: &Worker<F>) -> impl Iterator<Item = (Request, Option<Rank>)> {
        let receives = self.incoming.programs_receives().filter(|_| self.peer_table.id != CommId::JOB);
        receives.filter(|&(request, _)| worker.requests.is_freed(request))
    }

    /// Whether a freed receive may yet get its message, or a freed send or the copy of a completed one its receive.
    pub fn is_draining(&self, worker: &Worker<F>) -> bool {
        let may_be_taken = |to| !self.is_calm() || to != self.peer_table.rank && !self.has_taken_all(to);
        let is_programs = self.peer_table.id != CommId::JOB && self.window.is_none();
        let has_copies = |&to: &Rank| is_programs && self.outgoing.has_copies_for(to);
        let receivers_of_copies = self.outgoing.waits().map(|(to, _)| to).filter(has_copies);
        self.outgoing.receivers_of_freed_sends(&worker.requests).chain(receivers_of_copies).any(may_be_taken)
            || self.freed_receives(worker).any(|(_, source)| {
                !self.is_calm()
                    || match source {
                        Some(source) => source != self.peer_table.rank && !self.has_sent_all(source),
                        None => self.hopes().next().is_some(),
                    }
            })
    }

    /// Once draining is over, the freed receives that are left have no message. So they lose none, however they end.
    pub fn forget_freed_receives(&self, worker: &mut Worker<F>) {
        for request in self.freed_receives(worker).map(|(request, _)| request).collect::<Vec<_>>() {
            worker.requests.drop_error_of(request);
        }
    }

    /// Records the count of frames. Called at each beat of a process that is finalizing.
    pub(crate) fn note_frames(&mut self) {
        self.watch.frames = Some(self.frames());
    }
}
