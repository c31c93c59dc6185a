//! The target's side: serving batches, and confirming long puts.

use shoal_plan::Rank;
use shoal_wire::{At, Cause, Fabric, Failure, Frame, RangeSet, RmaFrame, WindowMessage};

use super::{empty, pattern_of};
use crate::comm::Comm;
use crate::worker::{Guarding, Worker};

impl<F: Fabric> Comm<F> {
    #[inline(never)]
    pub fn hear_rma(
        &mut self,
        worker: &mut Worker<F>,
        from: Rank,
        frame: RmaFrame,
        payload: At<F::Region>,
        bytes: usize,
    ) {
        if frame == RmaFrame::Refused {
            let failure =
                Failure { cause: Cause::OutsideWindow, culprit: self.peer_table.rank, witness: from };
            return self.close(worker, failure);
        }
        if frame == RmaFrame::Freeing {
            return self.hear_of_freeing(worker, from);
        }
        // An empty batch touches no memory. One follows the signal that ends an exposure epoch, after which a program may exit.
        if bytes > 0 && self.window.as_ref().is_some_and(|window| window.is_withdrawn) {
            return self.close(worker, self.peer_table.blame(self.peer_table.rank, Cause::Exited));
        }
        // If the window has been freed, the origin learns of that when it asks why it is kept waiting.
        let Some(server) = self.window.as_mut().and_then(|window| window.server.as_mut()) else { return };
        match (server.serve(from, payload, bytes), frame) {
            (None, _) => {
                self.peer_table.tell(worker, from, Frame::Rma(RmaFrame::Refused));
                self.close(worker, self.peer_table.blame(from, Cause::OutsideWindow));
            }
            (Some(result), RmaFrame::BatchForReply) => {
                self.send_for_window(worker, from, WindowMessage::Reply, result, Guarding::Off);
            }
            (Some(space), RmaFrame::BatchBeforeData) => {
                let receive = self.receive(worker, pattern_of(WindowMessage::Data, from), space);
                self.window_mut().arriving.push_back((from, receive));
            }
            (Some(_), _) => {}
        }
    }

    /// Answers those that wait for this member's messages, if it is freeing the window.
    pub fn answer_if_freeing(&mut self, worker: &mut Worker<F>, askers: &RangeSet) {
        if !self.window.as_ref().is_some_and(|window| window.is_freeing) {
            return;
        }
        for asker in worker.processes(askers) {
            if let Some(rank) =
                self.peer_table.group.rank_of(asker).filter(|&it| !self.outgoing.has_any_for(it))
            {
                self.peer_table.tell(worker, rank, Frame::Rma(RmaFrame::Freeing));
            }
        }
    }

    fn hear_of_freeing(&mut self, worker: &mut Worker<F>, from: Rank) {
        let signals = [WindowMessage::Posted, WindowMessage::Completed].map(|it| Some(pattern_of(it, from)));
        if self.incoming.unmatched().any(|(receive, _)| signals.contains(&self.incoming.pattern_of(receive)))
        {
            self.close(worker, self.peer_table.blame(from, Cause::FreedInEpoch));
        }
    }

    /// Sends the open batch, and confirms the long puts that have arrived. Returns whether anything moved.
    #[inline(never)]
    pub fn advance_window(&mut self, worker: &mut Worker<F>) -> bool {
        let Some(window) = &mut self.window else { return false };
        if window.arriving.is_empty() {
            return self.send_open_batch(worker);
        }
        // Confirmations match in order, so each origin's must keep theirs. A slow origin holds up no other.
        let (mut behind, mut ended) = (Vec::new(), Vec::new());
        window.arriving.retain(|&(origin, receive)| {
            if worker.requests.pending_in(receive).is_some() || behind.contains(&origin) {
                behind.push(origin);
                return true;
            }
            ended.extend(worker.requests.take(receive).map(|result| (origin, result)));
            false
        });
        let has_moved = !ended.is_empty();
        for (origin, result) in ended {
            match result {
                Ok(_) => drop(self.send_for_window(
                    worker,
                    origin,
                    WindowMessage::Stored,
                    empty(worker),
                    Guarding::Off,
                )),
                // Any other error has closed the communicator already.
                Err(_) => self.close(worker, self.peer_table.blame(origin, Cause::ChangedPut)),
            }
        }
        self.send_open_batch(worker) || has_moved
    }
}
