//! `MPI_Win_lock_all`. It takes the locks of this node at once, and any other at the first access to its target.
//!
//! If a wait for one of those seems to be in a [cycle](super::cycles), the rank *yields* the locks of its node that it has
//! not used yet. The program cannot tell, since each is then taken again at its first access.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::{Arc, OnceLock};

use shoal_plan::Rank;

use super::locks::Access;
use super::{Window, locked};
use crate::raw::Result;

/// While all targets are locked: the attempts at first accesses. Threads with the same target share one.
pub type LazyLocks = Option<BTreeMap<Rank, Arc<OnceLock<Result<()>>>>>;

/// What the latest epoch on all targets has done with a neighbour's lock.
#[derive(Default)]
pub struct Claim(AtomicU8);

impl Claim {
    const USED: u8 = 0;
    const UNUSED: u8 = 1;
    const YIELDED: u8 = 2;

    /// False if the lock has been yielded.
    #[inline]
    fn try_use(&self) -> bool {
        // Acquires what the thread that took the lock again has released.
        self.0.load(Acquire) == Self::USED
            || self.0.compare_exchange(Self::UNUSED, Self::USED, SeqCst, SeqCst) != Err(Self::YIELDED)
    }

    fn try_yield(&self) -> bool {
        self.0.compare_exchange(Self::UNUSED, Self::YIELDED, SeqCst, SeqCst).is_ok()
    }
}

impl Window {
    /// Takes a shared lock of every target: those of this node at once, and any other [when needed](Self::lock_lazily).
    pub fn lock_all(&self) -> Result<()> {
        self.lock_on_node(0..self.neighbours.len(), Access::Shared)?;
        for (local, neighbour) in self.neighbours.iter().enumerate() {
            // The program may load and store in its own part unseen.
            neighbour.claim.0.store(if local == self.own { Claim::USED } else { Claim::UNUSED }, Relaxed);
        }
        *locked(&self.lazy_locks) = Some(BTreeMap::new());
        Ok(())
    }

    /// Whether `target` is on this node, and an access to it needs no [`lock_lazily`](Self::lock_lazily).
    #[inline]
    pub fn use_near_lock(&self, target: Rank) -> bool {
        self.local(target).is_some_and(|local| self.neighbours[local].claim.try_use())
    }

    /// Must come before each access to `target` while [all are locked](Self::lock_all).
    #[inline]
    pub fn lock_lazily(&self, target: Rank) -> Result<()> {
        if self.use_near_lock(target) {
            return Ok(());
        }
        let attempt =
            locked(&self.lazy_locks).as_mut().map(|attempts| attempts.entry(target).or_default().clone());
        attempt.map_or(Ok(()), |attempt| {
            attempt.get_or_init(|| self.take_lock(target, Access::Shared)).clone()
        })?;
        if let Some(local) = self.local(target) {
            self.neighbours[local].claim.0.store(Claim::USED, Release);
        }
        Ok(())
    }

    /// Must come before the program is given the address of the part of `target`.
    pub fn show_part(&self, target: Rank) -> Result<()> {
        if target == self.comm.rank() || self.mapped(target).is_none() {
            return Ok(());
        }
        self.has_shown_parts.store(true, SeqCst);
        self.lock_lazily(target)
    }

    pub(super) fn yield_unused_locks(&self) {
        // Under the mutex, so that no thread takes a lock again before it has been given up.
        let attempts = locked(&self.lazy_locks);
        if attempts.is_some() && !self.has_shown_parts.load(SeqCst) {
            for local in (0..self.neighbours.len()).filter(|&local| self.neighbours[local].claim.try_yield())
            {
                self.locks.unlock(local..local + 1);
            }
        }
    }

    /// Completes all accesses, and undoes [`lock_all`](Self::lock_all).
    pub fn unlock_all(&self) -> Result<()> {
        let attempts = locked(&self.lazy_locks).take().unwrap_or_default();
        let taken = attempts.iter().filter(|(_, attempt)| attempt.get() == Some(&Ok(())));
        let taken_afar = taken.map(|(&target, _)| target).filter(|&target| self.local(target).is_none());
        let afar = self.unlock_afar(self.comm.side(), taken_afar);
        afar.and(self.unlock_on_node(self.comm.side(), 0..self.neighbours.len()))
    }
}
