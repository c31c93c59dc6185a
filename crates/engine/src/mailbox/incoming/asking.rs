//! Asking senders for the messages that they hold.

use std::collections::BTreeMap;

use shoal_plan::Rank;

use super::rank_set::{locate, lowest};
use super::{Incoming, Pattern};
use crate::host::Host;
use crate::roster::Roster;
use crate::wire::FromReceiver;
use crate::{Fabric, Tag};

/// For each tag, a bitmap of the holders that have been asked for it and have not answered. No word is empty.
#[derive(Default)]
pub(super) struct Asks(BTreeMap<(usize, Option<Tag>), u64>);

impl Asks {
    fn word(&self, place: usize, tag: Option<Tag>) -> u64 {
        self.0.get(&(place, tag)).copied().unwrap_or(0)
    }

    /// Returns whether it is new.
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
    pub(super) fn note_backlog<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        source: Rank,
        holding: bool,
        turn: u64,
    ) {
        let earlier_turn = std::mem::replace(&mut self.inbox(source).turn, turn);
        self.settle(host, roster, source, earlier_turn);
        if !holding {
            self.holders.remove(source);
            self.asks.remove(source, [None, Some(Tag::MAX)]);
        } else if self.holders.insert(source) {
            self.raise_allowance(host, roster, source);
            // Its credit may have been deferred.
            self.free_credit(host, roster, source, 0);
            let waiting = self.posted.iter().filter(|posted| posted.pattern.admits(source));
            for tag in waiting.map(|posted| posted.pattern.tag).collect::<Vec<_>>() {
                self.ask(host, roster, source, tag);
            }
        }
    }

    #[inline(always)]
    pub(super) fn ask_holders<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        pattern: Pattern,
    ) {
        match pattern.source {
            _ if self.holders.is_empty() => {}
            Some(source) => self.ask(host, roster, source, pattern.tag),
            None => self.ask_all(host, roster, pattern.tag),
        }
    }

    pub(super) fn ask<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        to: Rank,
        tag: Option<Tag>,
    ) {
        if self.holders.contains(to) && self.asks.insert(to, tag) {
            self.window.tell(host, roster, to, FromReceiver::Ask { tag });
        }
    }

    /// If the window fills, the rest are left to the next probe, or to [`resume_asking`](Self::resume_asking).
    fn ask_all<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster, tag: Option<Tag>) {
        let mut from = 0;
        while let Some(holder) = self.first_unasked(from, tag) {
            if !self.window.has_room(host, roster) {
                self.has_unasked = true;
                return;
            }
            self.ask(host, roster, holder, tag);
            from = holder;
        }
    }

    /// Whether a wildcard has holders yet to ask.
    pub fn has_unasked(&self) -> bool {
        self.has_unasked
    }

    fn first_unasked(&self, from: Rank, tag: Option<Tag>) -> Option<Rank> {
        self.holders
            .words_from(from)
            .find_map(|(place, word)| lowest(place, word & !self.asks.word(place, tag)))
    }

    pub(super) fn resume_asking<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) {
        self.has_unasked = false;
        let wildcards = self.posted.iter().filter(|posted| posted.pattern.source.is_none());
        let mut oldest_first: Vec<_> =
            wildcards.map(|posted| (posted.request.serial, posted.pattern.tag)).collect();
        oldest_first.sort_unstable();
        for (_, tag) in oldest_first {
            if !self.has_unasked {
                self.ask_all(host, roster, tag);
            }
        }
    }
}
