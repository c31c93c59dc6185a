//! Pacing the credit and asks that a receiver sends to many senders.
//!
//! Credit or an ask for a sender that has no connection waits in the fabric, in a queue of its own. A receiver can
//! produce tens of thousands far faster than connections are made, so beyond a few it only remembers that they are due.

use std::time::Duration;

use shoal_plan::{Lane, Rank};
use shoal_wire::{Fabric, Frame, FromReceiver};

use crate::base::limits::{WINDOW_SENDERS, WINDOW_TIMEOUT};
use crate::worker::{PeerTable, Worker};

/// The senders for whom a frame was queued, and when.
#[derive(Default)]
pub(super) struct CreditWindow(Vec<(Rank, Duration)>);

impl CreditWindow {
    /// Whether another frame may be queued. Senders that cannot be reached time out, so they hold up nobody for long.
    pub fn has_room<F: Fabric>(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable) -> bool {
        if self.0.len() >= WINDOW_SENDERS {
            self.0.retain(|&(to, since)| {
                worker.clock < since + WINDOW_TIMEOUT && peer_table.is_congested(worker, to, Lane::Small)
            });
        }
        self.0.len() < WINDOW_SENDERS
    }

    pub fn tell<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        to: Rank,
        frame: FromReceiver,
    ) {
        peer_table.tell(worker, to, Frame::Receiver(frame));
        if peer_table.size() > WINDOW_SENDERS
            && peer_table.is_congested(worker, to, Lane::Small)
            && self.has_room(worker, peer_table)
        {
            self.0.push((to, worker.clock));
        }
    }
}
