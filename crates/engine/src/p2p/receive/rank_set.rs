//! A set of ranks that takes little room whether it has a few or all.

use std::collections::BTreeMap;

use shoal_plan::Rank;

const WORD_RANKS: usize = u64::BITS as usize;

/// A bitmap without its empty words.
#[derive(Default)]
pub(super) struct RankSet {
    words: BTreeMap<usize, u64>,
    len: usize,
}

/// The index of a rank's word in a bitmap, and its bit there.
pub(super) fn locate(rank: Rank) -> (usize, u64) {
    (rank / WORD_RANKS, 1 << (rank % WORD_RANKS))
}

/// The lowest rank in a word, unless that is empty.
pub(super) fn lowest(place: usize, word: u64) -> Option<Rank> {
    (word != 0).then(|| place * WORD_RANKS + word.trailing_zeros() as usize)
}

impl RankSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, rank: Rank) -> bool {
        let (place, bit) = locate(rank);
        self.words.get(&place).is_some_and(|word| word & bit != 0)
    }

    /// Returns whether `rank` is new to the set.
    pub fn insert(&mut self, rank: Rank) -> bool {
        let ((place, bit), is_new) = (locate(rank), !self.contains(rank));
        *self.words.entry(place).or_default() |= bit;
        self.len += usize::from(is_new);
        is_new
    }

    pub fn remove(&mut self, rank: Rank) {
        let (place, bit) = locate(rank);
        let Some(word) = self.words.get_mut(&place).filter(|word| **word & bit != 0) else { return };
        (*word, self.len) = (*word ^ bit, self.len - 1);
        if *word == 0 {
            self.words.remove(&place);
        }
    }

    pub fn first(&self) -> Option<Rank> {
        self.words.first_key_value().and_then(|(&place, &word)| lowest(place, word))
    }

    /// The words from that of `rank` on, with their indices.
    pub fn words_from(&self, rank: Rank) -> impl Iterator<Item = (usize, u64)> {
        self.words.range(rank / WORD_RANKS..).map(|(&place, &word)| (place, word))
    }
}
