//! Asking senders for the messages that they hold for lack of credit. Such a sender is a *holder*.
//!
//! A holder whose messages have all been received gets its credit back, and goes on unasked. So only a holder that is
//! *stuck* is asked: one that has had unexpected messages here. An answer costs a rendezvous, even for a short message.

use std::collections::BTreeMap;

use shoal_plan::Rank;
use shoal_wire::{Fabric, FromReceiver, Tag};

use super::rank_set::{locate, lowest};
use super::{Incoming, Pattern};
use crate::base::limits::ENVELOPE_BYTES;
use crate::worker::{PeerTable, Worker};

/// For each tag, a bitmap of the holders that have been asked for it and have not answered. No word is empty.
#[derive(Default)]
pub(super) struct Asks(BTreeMap<(usize, Option<Tag>), u64>);

impl Asks {
    fn word(&self, place: usize, tag: Option<Tag>) -> u64 {
        self.0.get(&(place, tag)).copied().unwrap_or(0)
    }

    /// Returns false if `holder` has already been asked for `tag`.
    fn insert(&mut self, holder: Rank, tag: Option<Tag>) -> bool {
        let (place, bit) = locate(holder);
        let word = self.0.entry((place, tag)).or_default();
        std::mem::replace(word, *word | bit) & bit == 0
    }

    /// Forgets what `holder` was asked for, from one tag to another.
    pub fn remove(&mut self, holder: Rank, [first, last]: [Option<Tag>; 2]) {
        let (place, bit) = locate(holder);
        let words = self.0.range_mut((place, first)..=(place, last));
        let clear = |(&key, word): (_, &mut u64)| {
            *word &= !bit;
            (*word == 0).then_some(key)
        };
        for empty in words.filter_map(clear).collect::<Vec<_>>() {
            self.0.remove(&empty);
        }
    }
}

impl<M: Clone> Incoming<M> {
    /// Takes note that a sender has begun or ceased to hold, or that its first held message is now `turn`.
    pub(super) fn note_backlog<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
        holding: bool,
        turn: u64,
    ) {
        let earlier_turn = std::mem::replace(&mut self.inbox(source).turn, turn);
        self.settle(worker, peer_table, source, earlier_turn);
        if !holding {
            self.holders.remove(source);
            self.stuck.remove(source);
            self.asks.remove(source, [None, Some(Tag::MAX)]);
        } else if self.holders.insert(source) {
            self.relieve_holder(worker, peer_table, source);
            // Its credit may have been deferred.
            self.free_credit(worker, peer_table, source, 0);
            if self.may_lack_credit(source) {
                self.note_stuck(worker, peer_table, source);
            }
        }
    }

    /// Whether the credit that `holder` gets unasked may be too little for its next message. Up to half of an
    /// allowance may be owed, and a message takes an envelope or at most the other half.
    fn may_lack_credit(&self, holder: Rank) -> bool {
        self.first_bytes < 2 * ENVELOPE_BYTES || self.unexpected.all_from(holder).next().is_some()
    }

    /// Asks a holder that has become stuck for all that the posted receives want.
    pub(super) fn note_stuck<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
    ) {
        if self.stuck.insert(source) {
            let waiting = self.posted.iter().filter(|posted| posted.pattern.admits(source));
            for tag in waiting.map(|posted| posted.pattern.tag).collect::<Vec<_>>() {
                self.ask(worker, peer_table, source, tag);
            }
        }
    }

    #[inline(always)]
    pub(super) fn ask_holders<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        pattern: Pattern,
    ) {
        match pattern.source {
            _ if self.stuck.is_empty() => {}
            Some(source) => self.ask(worker, peer_table, source, pattern.tag),
            None => self.ask_all(worker, peer_table, pattern.tag),
        }
    }

    pub(super) fn ask<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        to: Rank,
        tag: Option<Tag>,
    ) {
        if !self.stuck.contains(to) {
            return;
        }
        // Becoming stuck again takes a look at every posted receive.
        if self.posted.is_short() && !self.may_lack_credit(to) {
            self.stuck.remove(to);
        } else if self.asks.insert(to, tag) {
            self.window.tell(worker, peer_table, to, FromReceiver::Ask { tag });
        }
    }

    /// Asks every stuck holder for `tag`. If the credit window fills, the rest are left to the next probe, or to
    /// [`resume_asking`](Self::resume_asking).
    fn ask_all<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        tag: Option<Tag>,
    ) {
        let mut from = 0;
        while let Some(holder) = self.first_unasked(from, tag) {
            if !self.window.has_room(worker, peer_table) {
                self.has_unasked = true;
                return;
            }
            self.ask(worker, peer_table, holder, tag);
            from = holder;
        }
    }

    /// Whether a wildcard has holders yet to ask.
    pub fn has_unasked(&self) -> bool {
        self.has_unasked
    }

    fn first_unasked(&self, from: Rank, tag: Option<Tag>) -> Option<Rank> {
        self.stuck
            .words_from(from)
            .find_map(|(place, word)| lowest(place, word & !self.asks.word(place, tag)))
    }

    pub(super) fn resume_asking<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
    ) {
        self.has_unasked = false;
        let wildcards = self.posted.iter().filter(|posted| posted.pattern.source.is_none());
        let mut oldest_first: Vec<_> =
            wildcards.map(|posted| (posted.request.serial, posted.pattern.tag)).collect();
        oldest_first.sort_unstable();
        for (_, tag) in oldest_first {
            if !self.has_unasked {
                self.ask_all(worker, peer_table, tag);
            }
        }
    }
}
