//! Fetching a flood's short messages ahead of their receives.
//!
//! In a large communicator a sender's credit covers only an RTS, so a rank that receives from all others in turn would
//! wait a round trip for each. Instead, such a match also asks for the next announced messages with the same tag.
//! A sender answers only if its send has already completed on a copy, so no program can tell the difference.
//! The request returns the credit of the RTS, since the message now counts among the prefetched.

use std::collections::BTreeMap;

use shoal_wire::{Fabric, Frame, FromReceiver, Tag};

use super::Incoming;
use super::unexpected_queue::Key;
use super::unexpected_store::Unexpected;
use crate::base::limits::{PREFETCH_REACH, PREFETCH_STRIDE, PREFETCHED_BYTES, SHORT_RENDEZVOUS_BYTES};
use crate::p2p::eager_cost_bytes;
use crate::p2p::rendezvous::Fragment;
use crate::worker::{Landing, Payload, PeerTable, Worker};

/// The unexpected messages whose data has been asked for, and the memory that they may take.
#[derive(Default)]
pub(super) struct Prefetches {
    costs: BTreeMap<Key, usize>,
    bytes: usize,
    /// How many of them have gone since any were last asked for.
    removals: usize,
}

impl Prefetches {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    #[inline(always)]
    pub fn remove(&mut self, key: Key) {
        if !self.is_empty()
            && let Some(cost_bytes) = self.costs.remove(&key)
        {
            self.bytes -= cost_bytes;
            self.removals += 1;
        }
    }

    /// Whether so many have gone that more should be asked for.
    fn is_running_low(&self) -> bool {
        !self.is_empty() && self.removals >= PREFETCH_STRIDE.min(self.costs.len())
    }
}

impl<M: Clone> Incoming<M> {
    /// Asks for the messages that follow one which is about to be matched, if that was not prefetched or they run low.
    #[cold]
    pub(super) fn prefetch_after<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        matched: Key,
    ) {
        for (key, cost_bytes) in self.prefetchable(worker, peer_table, matched) {
            // Nearer senders may be late, and must then find room.
            let room_bytes =
                if key.0 < matched.0 + PREFETCH_REACH { PREFETCHED_BYTES } else { PREFETCHED_BYTES / 2 };
            let prefetches = &mut self.unexpected.prefetches;
            if prefetches.bytes >= room_bytes {
                return;
            }
            prefetches.bytes += cost_bytes;
            prefetches.costs.insert(key, cost_bytes);
            let is_recalled = self.inbox(key.0).recalled_bytes > 0;
            let credit_bytes =
                if is_recalled { 0 } else { self.unexpected.take_cost(key) + self.take_owed_credit(key.0) };
            peer_table.tell(
                worker,
                key.0,
                Frame::Receiver(FromReceiver::Prefetch { number: key.1, credit_bytes }),
            );
        }
    }

    /// The messages to ask for now, with what each would cost.
    fn prefetchable<F: Fabric<Region = M>>(
        &mut self,
        worker: &Worker<F>,
        peer_table: &PeerTable,
        matched: Key,
    ) -> Vec<(Key, usize)> {
        let prefetches = &self.unexpected.prefetches;
        let first = self.unexpected.get(matched);
        let messages = self.unexpected.range((matched.0, matched.1 + 1)..=(usize::MAX, u64::MAX));
        let wanted_tag = first.envelope(matched.0).tag;
        if !prefetches.is_running_low() && (first.is_whole() || prefetches.costs.contains_key(&matched)) {
            return Vec::new();
        }
        let cost = |(key, message): (Key, &Unexpected<M>)| match *message {
            Unexpected::Announced { tag, bytes: bytes @ ..=SHORT_RENDEZVOUS_BYTES, .. }
                if Tag::from(tag) == wanted_tag
                    && !prefetches.costs.contains_key(&key)
                    && worker.is_remote(peer_table.group.process(key.0)) =>
            {
                Some((key, eager_cost_bytes(bytes)))
            }
            _ => None,
        };
        // A flood of long messages has nothing to prefetch, and is not searched again for each.
        let reach =
            if first.envelope(matched.0).bytes <= SHORT_RENDEZVOUS_BYTES { PREFETCH_REACH } else { 0 };
        let found = messages.take(reach).filter_map(cost).collect();
        self.unexpected.prefetches.removals = 0;
        found
    }

    /// Takes the data of a prefetched message. If that has been matched meanwhile, its sender ignores the CTS.
    pub(super) fn take_prefetched<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (source, number): Key,
        Payload { at, bytes, .. }: Payload<M>,
    ) {
        if !self.unexpected.put_data(worker, (source, number), at, bytes) {
            self.with_transfers(source, |transfers| {
                let wanted_bytes =
                    transfers.iter().find(|it| it.number == number).map(|it| it.buffer.bytes.min(bytes));
                if let Some(bytes) = wanted_bytes {
                    transfers.store(
                        worker,
                        peer_table,
                        Fragment { number, offset: 0, guard: None, awaits_receipt: false },
                        Payload { at, bytes, checksum: None },
                        Landing::Elsewhere,
                    );
                }
            });
        }
    }
}
