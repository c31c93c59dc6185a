//! Ending receives that will get no message.

use shoal_plan::Rank;
use shoal_wire::{Fabric, Failure};

use super::{Incoming, Pattern};
use crate::base::{Outcome, Request};
use crate::worker::{PeerTable, Worker};

impl<M: Clone> Incoming<M> {
    /// Cancels a receive, unless it has been matched.
    pub fn cancel<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, request: Request) {
        if self.posted.withdraw(request) {
            worker.requests.complete(request, Ok(Outcome::Cancelled));
        }
    }

    /// Ends the unmatched receives that `affects` picks.
    pub fn fail_posted<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        failure: Failure,
        affects: impl Fn(Request, Pattern) -> bool,
    ) {
        self.posted.retain(|posted| {
            let affected = affects(posted.request, posted.pattern);
            if affected {
                worker.requests.complete(
                    posted.request,
                    Err(peer_table.message_error(worker, failure, &posted.pattern.describe())),
                );
            }
            !affected
        });
    }

    /// Gives up on a sender. Its eager messages before the first gap can still be received.
    pub fn fail_sender<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        source: Rank,
        failure: Failure,
    ) {
        self.fail_posted(worker, peer_table, failure, |_, pattern| pattern.source == Some(source));
        self.holders.remove(source);
        self.stuck.remove(source);
        self.retracted.retain(|key| key.0 != source);
        let mut gap = self.turn(source);
        if let Some(mut transfers) = self.transfers.remove(&source) {
            gap = transfers.first_number().map_or(gap, |number| number.min(gap));
            let call = Pattern { source: Some(source), tag: None }.describe();
            transfers.fail(worker, |worker| peer_table.message_error(worker, failure, &call));
        }
        let announcements = self.unexpected.all_from(source).filter(|(_, unexpected)| !unexpected.is_whole());
        gap = announcements.map(|(key, _)| key.1).fold(gap, u64::min);
        let lost: Vec<_> =
            self.unexpected.all_from(source).map(|(key, _)| key).filter(|key| key.1 >= gap).collect();
        for key in lost {
            let unexpected = self.unexpected.take(key);
            self.unexpected.release(worker, unexpected);
        }
    }

    /// Ends every receive, and drops every message.
    pub fn fail<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        failure: Failure,
    ) {
        self.fail_posted(worker, peer_table, failure, |_, _| true);
        for source in self.transfers.keys().copied().collect::<Vec<_>>() {
            self.fail_sender(worker, peer_table, source, failure);
        }
        std::mem::replace(self, Self::new(peer_table.size())).unexpected.discard(worker);
    }
}
