//! Readers-writer locks whose words say who holds them, so that a waiter knows whose failure would strand it.
//!
//! Each is a word for its writer and a bit for each reader. A rank marks itself and then looks for the other kind, all
//! sequentially consistent, so of two that race at least one sees the other and withdraws. Nobody waits while marked:
//! there is no queue in which a stopped waiter could hold up the rest.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use shoal_os::Region;
use shoal_plan::Rank;

use crate::fabric::bitmap;
use crate::fabric::limits::APART_BYTES;

/// How a lock is held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// By any number of ranks.
    Shared,
    /// By one.
    Exclusive,
}

/// One rank's view of the locks, of which every rank has one.
pub struct Locks {
    memory: Region,
    me: Rank,
    ranks: usize,
}

impl Locks {
    pub fn bytes(ranks: usize) -> usize {
        ranks * lock_bytes(ranks)
    }

    pub fn new(memory: Region, me: Rank, ranks: usize) -> Self {
        Self { memory, me, ranks }
    }

    /// Takes all or none. The error is a lock that is in the way, and one of its holders.
    pub fn try_lock(&self, targets: Range<Rank>, access: Access) -> Result<(), (Rank, Rank)> {
        let obstacle = targets.clone().find_map(|target| Some((target, self.mark(target, access)?)));
        obstacle.inspect(|_| self.unlock(targets)).map_or(Ok(()), Err)
    }

    pub fn unlock(&self, targets: Range<Rank>) {
        let (word, bit) = bitmap::locate(self.me);
        for target in targets {
            let _ = self.writer(target).compare_exchange(name(self.me), 0, SeqCst, SeqCst);
            self.readers(target, word).fetch_and(!bit, SeqCst);
        }
    }

    pub fn is_held(&self, target: Rank, holder: Rank) -> bool {
        let (word, bit) = bitmap::locate(holder);
        self.writer(target).load(SeqCst) == name(holder) || self.readers(target, word).load(SeqCst) & bit != 0
    }

    /// Returns a rank whose own mark conflicts.
    fn mark(&self, target: Rank, access: Access) -> Option<Rank> {
        if access == Access::Shared {
            let (word, bit) = bitmap::locate(self.me);
            self.readers(target, word).fetch_or(bit, SeqCst);
            return named(self.writer(target).load(SeqCst));
        }
        let reader = |word| bitmap::ones(word, self.readers(target, word).load(SeqCst)).next();
        match self.writer(target).compare_exchange(0, name(self.me), SeqCst, SeqCst) {
            Ok(_) => (0..bitmap::words(self.ranks)).find_map(reader),
            Err(other) => named(other),
        }
    }

    fn writer(&self, target: Rank) -> &AtomicU64 {
        self.memory.word(target * lock_bytes(self.ranks))
    }

    fn readers(&self, target: Rank, word: usize) -> &AtomicU64 {
        self.memory.word(target * lock_bytes(self.ranks) + (1 + word) * size_of::<u64>())
    }
}

fn lock_bytes(ranks: usize) -> usize {
    ((1 + bitmap::words(ranks)) * size_of::<u64>()).next_multiple_of(APART_BYTES)
}

/// Zero is nobody.
fn name(rank: Rank) -> u64 {
    rank as u64 + 1
}

fn named(name: u64) -> Option<Rank> {
    (name as Rank).checked_sub(1)
}
