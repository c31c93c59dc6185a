//! The *roll* of a shared segment: who is attached to it, and who has left.
//!
//! Rolls lie in a table that every process keeps mapped, so a segment that is never used costs no system call. While the table
//! is full, a new segment has its roll in the page that precedes it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use shoal_os::Region;

use super::limits::{PAGE_BYTES, TABLED_ROLLS};

const WORD_BYTES: usize = size_of::<u64>();

/// How many sharers have detached, and above those how many of them had ended.
const LEAVERS: usize = 0;
/// Not zero once some of the segment has been mapped. It counts only in the table.
const USED: usize = WORD_BYTES;
/// The rest has a bit for each process of the node that is attached.
const ATTACHED: usize = 2 * WORD_BYTES;

/// What a sharer that has ended adds to [`LEAVERS`].
const DEAD_LEAVER: u64 = 1 << 32 | 1;

/// This process's number on its node, and which of the others have ended.
pub struct Lives {
    pub me: usize,
    pub has_ended: Box<dyn Fn(usize) -> bool + Send + Sync>,
}

pub struct Roll(pub Region);

/// What the last sharer to leave knows of a segment.
pub struct Ending {
    pub was_used: bool,
    /// A sharer had ended without leaving, and may have a thread that still runs.
    pub has_dead: bool,
}

impl Roll {
    pub fn attach(&self, me: usize) {
        self.0.word(ATTACHED + me / 64 * WORD_BYTES).fetch_or(1 << (me % 64), Relaxed);
    }

    pub fn note_use(&self) {
        self.0.word(USED).store(1, Relaxed);
    }

    /// Detaches this process, and those that have ended. Only the last of `sharers` gets an answer.
    pub fn leave(&self, lives: Option<&Lives>, sharers: usize) -> Option<Ending> {
        let leaving = lives.map_or(1, |lives| self.detach(lives));
        // Each sharer releases its accesses, and the last acquires them all.
        let leavers = self.0.word(LEAVERS).fetch_add(leaving, AcqRel) + leaving;
        (leaving > 0 && leavers as u32 as usize == sharers).then(|| Ending {
            was_used: self.0.word(USED).load(Relaxed) != 0,
            has_dead: leavers >= DEAD_LEAVER,
        })
    }

    /// Clears the bits of this process and of those that have ended. Returns what that adds to [`LEAVERS`].
    fn detach(&self, lives: &Lives) -> u64 {
        let mut leaving = 0;
        for (index, offset) in (ATTACHED..self.0.len()).step_by(WORD_BYTES).enumerate() {
            let (word, attached) = (self.0.word(offset), self.0.word(offset).load(Relaxed));
            for bit in (0..64).take_while(|bit| attached >> bit != 0).filter(|bit| attached >> bit & 1 == 1) {
                let local = 64 * index + bit;
                if (local == lives.me || (lives.has_ended)(local))
                    && word.fetch_and(!(1 << bit), Relaxed) >> bit & 1 == 1
                {
                    leaving += if local == lives.me { 1 } else { DEAD_LEAVER };
                }
            }
        }
        leaving
    }
}

/// A bit for each place that is taken, and then the places.
pub struct RollTable {
    memory: Region,
    roll_bytes: usize,
}

impl RollTable {
    const TAKEN_BYTES: usize = TABLED_ROLLS / 8;

    pub fn bytes(locals: usize) -> usize {
        (Self::TAKEN_BYTES + TABLED_ROLLS * Self::roll_bytes(locals)).next_multiple_of(PAGE_BYTES)
    }

    fn roll_bytes(locals: usize) -> usize {
        ATTACHED + locals.div_ceil(64) * WORD_BYTES
    }

    pub fn new(memory: Region, locals: usize) -> Self {
        Self { memory, roll_bytes: Self::roll_bytes(locals) }
    }

    /// The place of an empty roll, unless all are taken.
    pub fn take(&self) -> Option<usize> {
        (0..TABLED_ROLLS).step_by(64).find_map(|first| {
            let set_lowest_zero = |taken: u64| Some(taken | taken.checked_add(1)?);
            // Acquires the zeroes that `give_back` released.
            let before = self.taken(first).fetch_update(Acquire, Relaxed, set_lowest_zero).ok()?;
            Some(first + before.trailing_ones() as usize)
        })
    }

    pub fn roll(&self, place: usize) -> Roll {
        Roll(self.memory.slice(Self::TAKEN_BYTES + place * self.roll_bytes, self.roll_bytes))
    }

    /// All have left this roll, so nobody is attached.
    pub fn give_back(&self, place: usize) {
        let Roll(roll) = self.roll(place);
        for offset in [LEAVERS, USED] {
            roll.word(offset).store(0, Relaxed);
        }
        // Releases the zeroes to `take`.
        self.taken(place).fetch_and(!(1 << (place % 64)), Release);
    }

    fn taken(&self, place: usize) -> &AtomicU64 {
        self.memory.word(place / 64 * WORD_BYTES)
    }
}
