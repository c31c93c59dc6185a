//! A lock that a waiter keeps while it spins, and gives up when another thread asks.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::thread;

/// The two flags are hints that the holder reads once a pass. They publish nothing, but are set before a nudge.
pub struct Lock<T> {
    mutex: Mutex<T>,
    contenders: AtomicUsize,
    is_summoned: AtomicBool,
    /// Gets the attention of a holder that naps.
    nudge: Box<dyn Fn() + Send + Sync>,
}

impl<T> Lock<T> {
    pub fn new(value: T, nudge: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            mutex: Mutex::new(value),
            contenders: AtomicUsize::new(0),
            is_summoned: AtomicBool::new(false),
            nudge: Box::new(nudge),
        }
    }

    /// A panic in a caller's closure does not poison the lock: its requests must still be wound up.
    #[inline]
    pub fn try_enter(&self) -> Option<MutexGuard<'_, T>> {
        match self.mutex.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    #[inline]
    pub fn enter(&self) -> MutexGuard<'_, T> {
        self.try_enter().unwrap_or_else(|| self.contend())
    }

    #[cold]
    fn contend(&self) -> MutexGuard<'_, T> {
        self.contenders.fetch_add(1, SeqCst);
        (self.nudge)();
        let guard = self.mutex.lock().unwrap_or_else(PoisonError::into_inner);
        self.contenders.fetch_sub(1, Relaxed);
        guard
    }

    #[inline]
    pub fn is_wanted(&self) -> bool {
        self.contenders.load(Relaxed) > 0
    }

    /// Lets those who want the lock have it, and takes it again.
    #[cold]
    pub fn make_way<'a>(&'a self, guard: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
        drop(guard);
        // The mutex is not fair: taking it again at once would beat a thread that has yet to wake.
        while self.is_wanted() {
            thread::yield_now();
        }
        self.enter()
    }

    /// Asks the holder to do the service thread's work, which is cheaper than handing over.
    pub fn summon(&self) {
        self.is_summoned.store(true, SeqCst);
        (self.nudge)();
    }

    #[inline]
    pub fn is_summoned(&self) -> bool {
        self.is_summoned.load(Relaxed)
    }

    pub fn clear_summons(&self) {
        self.is_summoned.store(false, Relaxed);
    }
}
