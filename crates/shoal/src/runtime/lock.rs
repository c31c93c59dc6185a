//! A lock that a waiter keeps while it spins, and gives up when another thread asks.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use shoal_os::{BiasedGuard, BiasedMutex};

use super::limits::LAST_WORDS_INTERVAL;

/// The two flags are hints that the holder reads once a pass. They publish nothing, but are set before a nudge.
pub struct Lock<T> {
    mutex: BiasedMutex<T>,
    contenders: AtomicUsize,
    is_summoned: AtomicBool,
    /// Gets the attention of a holder that naps.
    nudge: Box<dyn Fn() + Send + Sync>,
}

impl<T> Lock<T> {
    pub fn new(value: T, nudge: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            mutex: BiasedMutex::new(value),
            contenders: AtomicUsize::new(0),
            is_summoned: AtomicBool::new(false),
            nudge: Box::new(nudge),
        }
    }

    /// Makes the lock nearly free for this thread, while others seldom take it.
    pub fn favour_this_thread(&self) {
        self.mutex.favour_this_thread();
    }

    /// A panic in a caller's closure does not poison the lock: its requests must still be wound up.
    #[inline(always)]
    pub fn try_enter(&self) -> Option<BiasedGuard<'_, T>> {
        self.mutex.try_lock()
    }

    #[inline(always)]
    pub fn enter(&self) -> BiasedGuard<'_, T> {
        self.try_enter().unwrap_or_else(|| self.contend())
    }

    #[cold]
    fn contend(&self) -> BiasedGuard<'_, T> {
        self.contenders.fetch_add(1, SeqCst);
        (self.nudge)();
        let guard = self.mutex.lock();
        self.contenders.fetch_sub(1, Relaxed);
        guard
    }

    /// For a thread that may hold the lock itself.
    pub fn enter_within(&self, patience: Duration) -> Option<BiasedGuard<'_, T>> {
        let (start, mut guard) = (Instant::now(), self.try_enter());
        self.contenders.fetch_add(1, SeqCst);
        while guard.is_none() && start.elapsed() < patience {
            (self.nudge)();
            thread::sleep(LAST_WORDS_INTERVAL);
            guard = self.try_enter();
        }
        self.contenders.fetch_sub(1, Relaxed);
        guard
    }

    /// Whether somebody goes on holding the lock, or asking for it, for all of `patience`.
    pub fn is_jammed(&self, patience: Duration) -> bool {
        let start = Instant::now();
        while self.enter_within(patience).is_some() {
            if !self.is_wanted() {
                return false;
            }
            if start.elapsed() >= patience {
                break;
            }
            thread::sleep(LAST_WORDS_INTERVAL);
        }
        true
    }

    #[inline]
    pub fn is_wanted(&self) -> bool {
        self.contenders.load(Relaxed) > 0
    }

    /// Lets those who want the lock have it, and takes it again.
    #[cold]
    pub fn make_way<'a>(&'a self, guard: BiasedGuard<'a, T>) -> BiasedGuard<'a, T> {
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
