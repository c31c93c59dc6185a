//! Waits for a member that has left the communicator with requests of its own that nothing matches.
//!
//! Such a member cannot say that it has departed, since the asker may yet match those requests. So it says
//! that it is at rest, and how many frames the two have exchanged. It starts nothing more, so only another
//! frame can move it. For as long as the asker's own counts are the same, the two are in *stalemate*: no
//! frame is on its way, and no request between them can end. A new request that could be matched sends a
//! frame, which ends the stalemate.

use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric};

use super::Comm;
use crate::worker::{Answer, FrameCounts, Worker};

impl<F: Fabric> Comm<F> {
    /// Whether no message will go any further unless a frame comes.
    pub fn is_at_rest(&self) -> bool {
        !self.outgoing.is_streaming() && !self.incoming.has_transfers() && !self.incoming.awaits_window()
    }

    /// What a member that has left tells `asker`, if it is at rest.
    pub(crate) fn report_rest(&self, worker: &Worker<F>, asker: Rank) -> Option<Answer> {
        // A task may send when it is woken, or when the program says so.
        let may_send = self.tasks > 0 && !(worker.health.is_finalizing && worker.requests.woken.is_empty());
        let frame_counts = self.peer_table.channel(asker).unwrap_or_default().frame_counts();
        (self.peer_table.id != CommId::JOB && self.is_at_rest() && !may_send)
            .then_some(Answer::AtRest(frame_counts))
    }

    pub(crate) fn hear_of_rest(&mut self, worker: &mut Worker<F>, from: Rank, theirs: FrameCounts) {
        let is_first = self.watch.rests.insert(from, theirs.mirrored()).is_none();
        self.watch.departures += usize::from(is_first && !self.peer_table.has_sent_all(from));
        worker.health.anybody_spent = true;
        worker.requests.wake_all();
    }

    fn is_in_stalemate(&self, peer: Rank) -> bool {
        let frame_counts = || self.peer_table.channel(peer).unwrap_or_default().frame_counts();
        self.watch.rests.get(&peer).is_some_and(|&rest| rest == frame_counts())
            && !self.incoming.awaits_window()
    }

    /// Whether no receive that waits now will get a message from `peer`.
    pub(crate) fn has_sent_all(&self, peer: Rank) -> bool {
        self.peer_table.has_sent_all(peer) || self.is_in_stalemate(peer)
    }

    /// Whether `peer` will take none of the sends that wait now.
    pub fn has_taken_all(&self, peer: Rank) -> bool {
        self.peer_table.is_spent(peer) || self.is_in_stalemate(peer)
    }
}
