//! Readers-writer locks whose words say who holds them, so that a waiter knows whose failure would strand it.
//!
//! Each is a word for its writer and a bit for each reader. A rank marks itself and then looks for the other kind, all
//! sequentially consistent, so of two that race at least one sees the other and withdraws. Nobody waits while marked.
//!
//! That alone lets ranks that keep coming starve one that waits. So a third word has the *ticket* of the rank that has waited
//! longest, and the others give way to it. They do so only in spells, each twice as long as the one before:
//!
//! ```text
//! time that it has waited, in GRACE:   0    1    2         4                   8
//!                                      |open|shut|  open   |       shut        |   open ...
//! ```
//! Some shut spell is long enough for all holders to finish. The open ones let in a rank that a holder is itself waiting for.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::time::{ClockId, clock_gettime};
use shoal_os::Region;
use shoal_plan::Rank;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::shm::bitmap;
use crate::shm::limits::APART_BYTES;

/// How long a rank waits before others first give way to it. Giving way leaves a lock idle until the waiter next looks.
const GRACE_MS: u64 = 50;

/// The words of a lock. The readers' bitmap comes last.
const WRITER: usize = 0;
const TICKET: usize = 1;
const READERS: usize = 2;

/// How a lock is held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// By any number of ranks.
    Shared,
    /// By one rank.
    Exclusive,
}

/// One rank's view of a node's locks. A *target* here is a lock's number, and any of the window's ranks may hold it.
#[derive(Clone)]
pub struct Locks {
    memory: Region,
    me: Rank,
    ranks: usize,
}

impl Locks {
    pub fn bytes(count: usize, ranks: usize) -> usize {
        count * lock_bytes(ranks)
    }

    pub fn new(memory: Region, me: Rank, ranks: usize) -> Self {
        Self { memory, me, ranks }
    }

    /// The view of a rank on another node.
    pub fn on_behalf_of(&self, rank: Rank) -> Self {
        Self { me: rank, ..self.clone() }
    }

    /// One attempt of a bid that is kept elsewhere. `ticket` is that of the last refusal, or zero.
    pub fn try_once(&self, target: usize, access: Access, ticket: u64) -> Refusal {
        let mut bid = self.bid(target..target + 1, access);
        bid.ticket = Ticket(ticket);
        let Err(obstacle) = bid.try_lock() else { return Refusal::default() };
        bid.show_ticket();
        let refusal = bid.refusal(obstacle);
        // Taken out of the bid, the ticket stays on show.
        bid.ticket = Ticket::NONE;
        refusal
    }

    /// Takes back any ticket that [`try_once`](Self::try_once) has left on show.
    pub fn withdraw(&self, target: usize) {
        let if_own = |shown| (Ticket(shown).rank() == self.me).then_some(Ticket::NONE.0);
        let _ = self.word(target, TICKET).fetch_update(SeqCst, SeqCst, if_own);
    }

    pub fn bid(&self, targets: Range<Rank>, access: Access) -> Bid<'_> {
        Bid { locks: self, targets, access, ticket: Ticket::NONE }
    }

    pub fn unlock(&self, targets: Range<Rank>) {
        let (word, bit) = bitmap::locate(self.me);
        for target in targets {
            let _ = self.writer(target).compare_exchange(name(self.me), 0, SeqCst, SeqCst);
            self.readers(target, word).fetch_and(!bit, SeqCst);
        }
    }

    pub fn has_several_readers(&self, target: Rank) -> bool {
        let count = |word| self.readers(target, word).load(SeqCst).count_ones();
        (0..bitmap::words(self.ranks)).map(count).sum::<u32>() > 1
    }

    fn is_held(&self, target: Rank, holder: Rank) -> bool {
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
        match self.writer(target).compare_exchange(0, name(self.me), SeqCst, SeqCst) {
            Ok(_) => self.first_reader(target),
            Err(other) => named(other),
        }
    }

    fn first_reader(&self, target: Rank) -> Option<Rank> {
        let reader = |word| bitmap::ones(word, self.readers(target, word).load(SeqCst)).next();
        (0..bitmap::words(self.ranks)).find_map(reader)
    }

    fn writer(&self, target: Rank) -> &AtomicU64 {
        self.word(target, WRITER)
    }

    fn readers(&self, target: Rank, word: usize) -> &AtomicU64 {
        self.word(target, READERS + word)
    }

    fn word(&self, target: Rank, index: usize) -> &AtomicU64 {
        self.memory.word(target * lock_bytes(self.ranks) + index * size_of::<u64>())
    }
}

/// The answer to an attempt from another node. All zeroes means that it has succeeded.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Refusal {
    obstacle: u64,
    holder: u64,
    has_several_readers: u64,
    pub ticket: u64,
}

impl Refusal {
    /// Whether more ranks are in the way than the one that is named.
    pub fn has_several_readers(&self) -> bool {
        self.has_several_readers != 0
    }

    /// The rank that is in the way.
    pub fn obstacle(&self) -> Option<Rank> {
        named(self.obstacle)
    }

    /// A rank whose mark conflicts. The one that is in the way may only have waited longer.
    pub fn holder(&self) -> Option<Rank> {
        named(self.holder)
    }
}

/// One rank's attempts to take some locks.
pub struct Bid<'a> {
    locks: &'a Locks,
    targets: Range<Rank>,
    access: Access,
    /// Taken when the first attempt fails.
    ticket: Ticket,
}

/// A rank that is in the way at a lock: it holds that, or has waited for it longer.
#[derive(Clone, Copy)]
pub struct Obstacle {
    pub target: Rank,
    pub rank: Rank,
}

impl Bid<'_> {
    /// Takes all or none.
    pub fn try_lock(&mut self) -> Result<(), Obstacle> {
        let in_the_way = |target| {
            let rank = self.senior(target).or_else(|| self.locks.mark(target, self.access))?;
            Some(Obstacle { target, rank })
        };
        let Some(obstacle) = self.targets.clone().find_map(in_the_way) else { return Ok(()) };
        self.locks.unlock(self.targets.clone());
        if self.ticket == Ticket::NONE {
            self.ticket = Ticket::new(self.locks.me);
        }
        Err(obstacle)
    }

    pub fn refusal(&self, Obstacle { target, rank }: Obstacle) -> Refusal {
        let reader = self.locks.first_reader(target).filter(|_| self.access == Access::Exclusive);
        Refusal {
            obstacle: name(rank),
            holder: reader.map_or_else(|| self.locks.writer(target).load(SeqCst), name),
            has_several_readers: self.locks.has_several_readers(target).into(),
            ticket: self.ticket.0,
        }
    }

    /// The other ranks that hold a lock after the obstacle's exclusively.
    pub fn later_writers(&self, obstacle: Obstacle) -> BTreeSet<Rank> {
        let writers = (obstacle.target + 1..self.targets.end)
            .filter_map(|it| named(self.locks.writer(it).load(SeqCst)));
        writers.filter(|&rank| rank != self.locks.me).collect()
    }

    /// Also shows this rank's ticket wherever there is no older one.
    pub fn is_clear_of(&self, Obstacle { target, rank }: Obstacle) -> bool {
        self.show_ticket();
        !self.locks.is_held(target, rank) && self.senior(target) != Some(rank)
    }

    fn show_ticket(&self) {
        for shown in self.targets.clone().map(|target| self.locks.word(target, TICKET)) {
            if shown.load(SeqCst) < self.ticket.0 {
                shown.fetch_max(self.ticket.0, SeqCst);
            }
        }
    }

    /// The rank to which this one must give way at `target` just now.
    fn senior(&self, target: Rank) -> Option<Rank> {
        let oldest = Ticket(self.locks.word(target, TICKET).load(SeqCst));
        (oldest.0 > self.ticket.0 && oldest.shuts_others_out()).then(|| oldest.rank())
    }
}

impl Drop for Bid<'_> {
    fn drop(&mut self) {
        for target in self.targets.clone().filter(|_| self.ticket != Ticket::NONE) {
            let _ = self.locks.word(target, TICKET).compare_exchange(
                self.ticket.0,
                Ticket::NONE.0,
                SeqCst,
                SeqCst,
            );
        }
    }
}

/// When a rank began to wait, and below that the rank. The bits are inverted, so that the oldest is the greatest.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Ticket(u64);

impl Ticket {
    const NONE: Self = Self(0);
    const RANK_BITS: u32 = 22;

    fn new(rank: Rank) -> Self {
        Self(!(now_ms() << Self::RANK_BITS | rank as u64))
    }

    fn rank(self) -> Rank {
        (!self.0 % (1 << Self::RANK_BITS)) as Rank
    }

    fn shuts_others_out(self) -> bool {
        let waited_ms = now_ms().saturating_sub(!self.0 >> Self::RANK_BITS);
        (waited_ms / GRACE_MS).checked_ilog2().is_some_and(|spell| spell % 2 == 0)
    }
}

/// On a clock that all the ranks of a node share.
fn now_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
}

fn lock_bytes(ranks: usize) -> usize {
    ((READERS + bitmap::words(ranks)) * size_of::<u64>()).next_multiple_of(APART_BYTES)
}

/// Zero is nobody.
fn name(rank: Rank) -> u64 {
    rank as u64 + 1
}

fn named(name: u64) -> Option<Rank> {
    (name as Rank).checked_sub(1)
}
