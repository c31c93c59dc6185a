//! A caller's hold on the engine, from the start of its call to the end.

use std::ops::{Deref, DerefMut};

use shoal_os::BiasedGuard;

use super::state::State;
use super::{RealEngine, Runtime};

/// The engine, with its lock held.
#[must_use = "only `end` and `until` hand unfinished work to the service thread"]
pub struct EngineGuard<'a> {
    pub(crate) runtime: &'a Runtime,
    pub(super) state: BiasedGuard<'a, State>,
}

impl Runtime {
    /// Takes the lock. The sends that were held leave now, so that no call sees one complete before it has left.
    #[inline(always)]
    pub fn lock_engine(&self) -> EngineGuard<'_> {
        let mut locked = self.lock_for_message();
        locked.fabric().send_held();
        locked
    }

    /// Takes the lock only to start a nonblocking send or receive. Earlier sends may still be held.
    #[inline(always)]
    pub fn lock_for_message(&self) -> EngineGuard<'_> {
        let mut state = self.lock.enter();
        state.end_standstill();
        EngineGuard { runtime: self, state }
    }
}

impl EngineGuard<'_> {
    /// Lets the frames of the nonblocking send that `start` begins be held, so that they leave with those of the next.
    #[inline(always)]
    pub fn holding<T>(&mut self, start: impl FnOnce(&mut RealEngine) -> T) -> T {
        self.fabric().allow_holding(true);
        let started = start(self);
        self.fabric().allow_holding(false);
        started
    }

    /// Ends without making progress.
    #[inline(always)]
    pub fn end(mut self) {
        self.runtime.answer_summons(&mut self.state);
        State::leave(self.state);
    }

    /// Makes progress until `finish` gives a result.
    #[inline(always)]
    pub fn until<T>(self, mut finish: impl FnMut(&mut RealEngine) -> Option<T>) -> T {
        self.runtime.progress_until(
            self.state,
            #[inline(always)]
            |state| finish(&mut state.engine),
        )
    }

    /// Whether the first pass that finds nothing would give the core away.
    #[inline]
    pub fn yields_at_once(&self) -> bool {
        self.state.backoff.is_crowded()
    }
}

impl Deref for EngineGuard<'_> {
    type Target = RealEngine;

    #[inline(always)]
    fn deref(&self) -> &RealEngine {
        &self.state.engine
    }
}

impl DerefMut for EngineGuard<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut RealEngine {
        &mut self.state.engine
    }
}
