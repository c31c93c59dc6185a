//! Fetching a flood's short messages ahead of their receives.
//!
//! In a large communicator a sender's credit covers only an RTS, so a rank that receives from all others in turn would
//! wait a round trip for each. Instead, each such match also asks for the next few announced messages with the same tag.
//! A sender answers only if its send has already completed on a copy, so no program can tell the difference.

use std::collections::BTreeMap;

use super::Incoming;
use super::unexpected_queue::Key;
use super::unexpected_store::Unexpected;
use crate::comm::peer_table::{Payload, PeerTable};
use crate::limits::{PREFETCH_STRIDE, PREFETCHED_BYTES, SHORT_RENDEZVOUS_BYTES};
use crate::p2p::eager_cost_bytes;
use crate::wire::{Frame, FromReceiver};
use crate::worker::Worker;
use crate::{Fabric, Tag};

/// The unexpected messages whose data has been asked for, and the memory that this may take beyond their credit.
#[derive(Default)]
pub(super) struct Prefetches {
    costs: BTreeMap<Key, usize>,
    bytes: usize,
}

impl Prefetches {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    #[inline(always)]
    pub fn remove(&mut self, key: Key) {
        if !self.is_empty() {
            self.bytes -= self.costs.remove(&key).unwrap_or(0);
        }
    }
}

impl<M: Clone> Incoming<M> {
    /// Asks for the messages that follow one which has just been matched.
    #[cold]
    pub(super) fn prefetch_after<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (matched, wanted_tag): (Key, Tag),
    ) {
        let asked = self.unexpected.prefetches.costs.last_key_value();
        let (source, number) = asked.map_or(matched, |(&last, _)| last.max(matched));
        let following = self.unexpected.range((source, number + 1)..=(usize::MAX, u64::MAX));
        let cost = |(key, message): (Key, &Unexpected<M>)| match *message {
            Unexpected::Announced { tag, bytes: bytes @ 1..=SHORT_RENDEZVOUS_BYTES, .. }
                if Tag::from(tag) == wanted_tag && worker.is_remote(peer_table.group.process(key.0)) =>
            {
                Some((key, eager_cost_bytes(bytes)))
            }
            _ => None,
        };
        for (key, cost_bytes) in following.take(PREFETCH_STRIDE).filter_map(cost).collect::<Vec<_>>() {
            let prefetches = &mut self.unexpected.prefetches;
            if prefetches.bytes >= PREFETCHED_BYTES {
                return;
            }
            prefetches.bytes += cost_bytes;
            prefetches.costs.insert(key, cost_bytes);
            peer_table.tell(worker, key.0, Frame::Receiver(FromReceiver::Prefetch { number: key.1 }));
        }
    }

    /// Takes the data of a prefetched message. If that has been matched meanwhile, its sender ignores the CTS.
    pub(super) fn take_prefetched<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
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
                        (number, 0, None),
                        Payload { at, bytes, checksum: None },
                    );
                }
            });
        }
    }
}
