//! The union of many ranks' runs. With a bit for each byte, nothing has to be sorted.

use std::ops::Range;

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Default)]
pub struct Coverage {
    /// At least the last bit is always clear, so every run ends.
    words: Vec<u64>,
}

impl Coverage {
    /// Empties it, and makes room for runs that end at or before `bytes`.
    pub fn reset(&mut self, bytes: usize) {
        self.words.clear();
        self.words.resize(bytes / WORD_BITS + 1, 0);
    }

    pub fn insert(&mut self, run: Range<usize>) {
        let (first, last) = (run.start / WORD_BITS, run.end / WORD_BITS);
        let (head, tail) = (bits_from(run.start), !bits_from(run.end));
        if first == last {
            self.words[first] |= head & tail;
        } else {
            self.words[first] |= head;
            self.words[first + 1..last].fill(u64::MAX);
            self.words[last] |= tail;
        }
    }

    /// The longest runs that are covered, ascending.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        let run_from = |from| {
            let start = self.find(true, from)?;
            Some(start..self.find(false, start)?)
        };
        std::iter::successors(run_from(0), move |last| run_from(last.end))
    }

    fn find(&self, is_covered: bool, from: usize) -> Option<usize> {
        let mut mask = bits_from(from);
        (from / WORD_BITS..self.words.len()).find_map(|index| {
            let word = if is_covered { self.words[index] } else { !self.words[index] };
            let found = word & std::mem::replace(&mut mask, u64::MAX);
            (found != 0).then(|| index * WORD_BITS + found.trailing_zeros() as usize)
        })
    }
}

/// In the word that holds `bit`, that one and the higher ones.
fn bits_from(bit: usize) -> u64 {
    u64::MAX << (bit % WORD_BITS)
}
