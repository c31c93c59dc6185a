//! Matching: which message goes to which receive.

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, Envelope, Fabric, Tag};

use super::posted_queue::Posted;
use super::unexpected_queue::Key;
use super::{Incoming, Pattern};
use crate::base::Outcome;
use crate::base::limits::{FETCH_BYTES, SEARCHED_RECEIVES, WILDCARD_BURST};
use crate::worker::{PeerTable, Worker};

impl<M: Clone> Incoming<M> {
    /// Finds a message that is about to be matched, and gives other senders their turns at wildcards.
    #[inline(always)]
    pub fn choose(&mut self, pattern: Pattern) -> Option<Key> {
        if self.unexpected.is_empty() { None } else { self.choose_among_some(pattern.source, pattern.tag) }
    }

    /// It takes the pattern in halves, which fit in registers.
    #[inline(never)]
    fn choose_among_some(&mut self, source: Option<Rank>, tag: Option<Tag>) -> Option<Key> {
        let pattern = Pattern { source, tag };
        let preferred = self.find_raised(pattern);
        let key = preferred.or_else(|| self.find(pattern))?;
        if preferred.is_some() {
            self.raised_run += 1;
        } else if pattern.source.is_none() {
            self.raised_run = 0;
            self.favourite = match self.favourite {
                (source, 0) if source == key.0 => (source + 1, WILDCARD_BURST),
                (source, left) if source == key.0 => (source, left - 1),
                _ => (key.0, WILDCARD_BURST),
            };
        }
        Some(key)
    }

    /// The first unexpected message that a new receive may take.
    pub(super) fn find(&self, pattern: Pattern) -> Option<Key> {
        if self.unexpected.is_empty() {
            return None;
        }
        let start = (pattern.source.unwrap_or(self.favourite.0), 0);
        let is_free = |number: u64, envelope: &Envelope| {
            number < self.turn(envelope.source)
                || pattern.tag.is_some() && self.posted.find(envelope).is_none()
        };
        let takes = |key: Key, envelope: &Envelope| {
            pattern.matches(envelope) && is_free(key.1, envelope) && !self.is_barred(key)
        };
        let before = || self.unexpected.find((0, 0)..=start, pattern.tag, takes);
        let onwards = start..=(pattern.source.unwrap_or(Rank::MAX), u64::MAX);
        self.unexpected.find(onwards, pattern.tag, takes).or_else(|| pattern.source.is_none().then(before)?)
    }

    /// Copies a message from this rank to itself straight into its receive, as a periodic halo that is one rank wide
    /// needs. False unless the receive is posted, and all the `earlier` messages to itself have arrived.
    #[inline(never)]
    pub fn try_take_own<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        earlier: u64,
        (source, tag): (Rank, Tag),
        data: &Buffer<M>,
    ) -> bool {
        let envelope = Envelope { source, tag, bytes: data.bytes };
        let is_in_turn = self.turn(source) == earlier
            && !self.transfers.contains_key(&source)
            && self.retracted.is_empty();
        let fits = |posted: &Posted<M>| data.bytes <= posted.buffer.bytes.min(FETCH_BYTES);
        let Some((place, _)) = self.posted.find(&envelope).filter(|found| is_in_turn && fits(found.1)) else {
            return false;
        };
        let Posted { request, buffer, .. } = self.posted.remove(place);
        worker.copy(At(&data.memory, 0), At(&buffer.memory, 0), data.bytes);
        worker.requests.complete(request, Ok(Outcome::Received(envelope)));
        true
    }

    /// Whether a recent receive names `source` and has yet to complete.
    pub fn expects(&self, source: Rank) -> bool {
        self.posted.latest().take(SEARCHED_RECEIVES).any(|posted| posted.pattern.source == Some(source))
            || self.transfers.contains_key(&source)
    }

    pub(super) fn turn(&self, source: Rank) -> u64 {
        self.inboxes.get(source).turn
    }

    /// Matches a sender's messages from `first` on, some of which came out of order, with the posted receives. One that
    /// is out of order and due to a receive for any tag must wait, and so must those behind it.
    pub(super) fn settle<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
        mut first: u64,
    ) {
        while !self.posted.is_empty() {
            let Some((key, (place, posted))) = self
                .unexpected
                .range((source, first)..=(source, u64::MAX))
                .find_map(|(key, unexpected)| Some((key, self.posted.find(&unexpected.envelope(source))?)))
            else {
                return;
            };
            if self.is_barred(key) {
                return;
            }
            if key.1 >= self.turn(source) && posted.pattern.tag.is_none() {
                // The answer brings this sender's messages back here, even if that receive has gone by then.
                return self.ask(worker, peer_table, source, None);
            }
            let posted = self.posted.remove(place);
            self.match_unexpected(worker, peer_table, key, posted);
            first = key.1;
        }
    }
}
