//! Giving every member every member's words, at a cost that does not grow with their number if the words are regular.
//!
//! The colours and keys of a split, and the sizes of a window's parts, are mostly a few arithmetic progressions. So in a
//! large communicator the ranks are cut into *segments*, and all work out each segment's progressions from its start. A round
//! is one allreduce, which finds in each segment the first rank whose word is not the one that all would guess:
//!
//! ```text
//! words                6  7  8  0  1  2
//! first guess          0  0  0  0  0  0
//! after round 1        6  6  6  6  6  6
//! after round 2        6  7  8  9 10 11
//! after round 3        6  7  8  0  0  0
//! after round 4        6  7  8  0  1  2        round 5 finds no wrong guess
//! ```
//! Words that are not known after [`ROUNDS`] are gathered.

use shoal_os::Operation;
use shoal_plan::{Rank, RankMap};
use shoal_wire::Signature;

use super::{Comm, Result};

/// Up to this size, one allgather costs less than a few rounds.
const GATHERED_RANKS: usize = 4096;
const MOST_SEGMENTS: usize = 1024;
const LEAST_SEGMENT_RANKS: usize = 64;
/// Enough for four progressions in a segment.
const ROUNDS: usize = 9;

/// A *correction* is a rank in the high half and its word in the low one, so the least is the first rank's.
const NO_CORRECTION: u64 = u64::MAX;

impl Comm {
    /// For each of `own`, that word of every member, as steps in the call with this signature.
    pub(super) fn share_words<const N: usize>(
        &self,
        signature: Signature,
        own: [u32; N],
    ) -> Result<[RankMap; N]>
    where
        [u32; N]: Default,
    {
        let (size, me) = (self.group().size(), self.side().start + self.rank());
        if size <= GATHERED_RANKS {
            let all = self.share(signature, own)?;
            return Ok(std::array::from_fn(|column| {
                RankMap::tabulated(all.iter().map(|row| row[column]).collect())
            }));
        }
        let mut guesses = own.map(|_| Guess::new(size));
        for _ in 0..ROUNDS {
            let mut corrections: Vec<_> =
                guesses.iter().zip(own).flat_map(|(guess, word)| guess.corrections(me, word)).collect();
            self.reduce_as(signature, Operation::Min, &mut corrections)?;
            for (guess, least) in guesses.iter_mut().zip(corrections.chunks(corrections.len() / N)) {
                guess.correct(least);
            }
            if guesses.iter().all(|guess| guess.is_right) {
                break;
            }
        }
        let finish = |(guess, word): (&Guess, u32)| match guess.is_right {
            true => Ok(guess.words()),
            false => self.share(signature, word).map(RankMap::tabulated),
        };
        let columns: Vec<_> = guesses.iter().zip(own).map(finish).collect::<Result<_>>()?;
        Ok(columns.try_into().expect("there is one for each word"))
    }
}

/// What all ranks take every rank's word to be.
struct Guess {
    size: usize,
    segment_ranks: usize,
    /// In the order of their starts. Each lasts until the next, and one starts with each segment.
    progressions: Vec<Progression>,
    is_right: bool,
}

struct Progression {
    start: Rank,
    first: u32,
    step: u32,
}

impl Guess {
    fn new(size: usize) -> Self {
        let segment_ranks = size.div_ceil(MOST_SEGMENTS).max(LEAST_SEGMENT_RANKS);
        let zeroes = (0..size).step_by(segment_ranks).map(|start| Progression { start, first: 0, step: 0 });
        Self { size, segment_ranks, progressions: zeroes.collect(), is_right: false }
    }

    fn place_of(&self, rank: Rank) -> usize {
        self.progressions.partition_point(|it| it.start <= rank) - 1
    }

    fn word(&self, rank: Rank) -> u32 {
        let Progression { start, first, step } = self.progressions[self.place_of(rank)];
        first.wrapping_add(step.wrapping_mul((rank - start) as u32))
    }

    fn words(&self) -> RankMap {
        (0..self.size).map(|rank| self.word(rank)).collect()
    }

    /// What `rank` brings to a round: one for each segment.
    fn corrections(&self, rank: Rank, word: u32) -> Vec<u64> {
        let mut corrections = vec![NO_CORRECTION; self.size.div_ceil(self.segment_ranks)];
        if self.word(rank) != word {
            corrections[rank / self.segment_ranks] = (rank as u64) << u32::BITS | u64::from(word);
        }
        corrections
    }

    /// Takes the least of all ranks' corrections.
    fn correct(&mut self, least: &[u64]) {
        self.is_right = true;
        for &correction in least.iter().filter(|&&it| it != NO_CORRECTION) {
            let (rank, word) = ((correction >> u32::BITS) as Rank, correction as u32);
            let place = self.place_of(rank);
            let last = &mut self.progressions[place];
            match rank - last.start {
                0 => last.first = word,
                1 => last.step = word.wrapping_sub(last.first),
                _ => self.progressions.insert(place + 1, Progression { start: rank, first: word, step: 0 }),
            }
            self.is_right = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 5001;

    /// How many rounds it takes until all know the words, if they ever do.
    fn rounds(word: impl Fn(u32) -> u32) -> Option<usize> {
        let mut guess = Guess::new(SIZE);
        let rounds = (1..=ROUNDS).find(|_| {
            let all = (0..SIZE).map(|rank| guess.corrections(rank, word(rank as u32)));
            let least =
                all.reduce(|left, right| left.into_iter().zip(right).map(|(a, b)| a.min(b)).collect());
            guess.correct(&least.unwrap());
            guess.is_right
        })?;
        assert_eq!(guess.words(), (0..SIZE as u32).map(word).collect());
        Some(rounds)
    }

    #[test]
    fn the_colours_and_keys_of_usual_splits_take_a_few_rounds() {
        assert_eq!(rounds(|_| 0), Some(1));
        assert_eq!(rounds(|_| u32::MAX), Some(2));
        assert_eq!(rounds(u32::wrapping_neg), Some(3));
        assert_eq!(rounds(|rank| rank % 71), Some(5));
        assert!(rounds(|rank| rank / 71).is_some());
        assert!(rounds(|rank| u32::from(rank == 4000)).is_some());
    }

    #[test]
    fn progressions_of_any_length_and_step_come_out_exact() {
        for seed in 0..100_u32 {
            let draw = |what: (u32, u32)| shoal_wire::hash((seed, what)) as u32;
            let length = 1 + draw((0, 0)) % 200;
            let word = |rank: u32| {
                draw((1, rank / length)).wrapping_add(draw((2, rank / length)).wrapping_mul(rank))
            };
            assert!(rounds(word).is_some() || length < 32, "runs of {length} were not found");
        }
    }

    #[test]
    fn words_with_no_pattern_are_never_taken_for_known() {
        assert_eq!(rounds(|rank| rank * rank % 509), None);
    }
}
