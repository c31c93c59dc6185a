//! A lock that a waiter keeps while it spins, and gives up when another thread asks.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use shoal_os::{BiasedGuard, BiasedMutex, fork};
use shoal_program::exit;

use super::limits::{HANDLER_TIMEOUT, LAST_WORDS_INTERVAL, WAY_TIME};
use super::service::give_up;

/// The engine's lock. Its two flags are hints that the holder reads once a pass.
pub struct Lock<T> {
    mutex: BiasedMutex<T>,
    contenders: AtomicUsize,
    is_summoned: AtomicBool,
}

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Self {
            mutex: BiasedMutex::new(value),
            contenders: AtomicUsize::new(0),
            is_summoned: AtomicBool::new(false),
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
        if fork::is_child() {
            fork::end_child();
        }
        self.try_enter().unwrap_or_else(|| self.contend())
    }

    #[cold]
    fn contend(&self) -> BiasedGuard<'_, T> {
        // Another thread that has only just got in is not known yet.
        let mut since = None;
        while self.mutex.is_last_holder() {
            if since.get_or_insert_with(Instant::now).elapsed() >= HANDLER_TIMEOUT {
                end_if_interrupted();
                break;
            }
            thread::yield_now();
            if let Some(guard) = self.try_enter() {
                return guard;
            }
        }
        self.contenders.fetch_add(1, SeqCst);
        let guard = self.mutex.lock();
        self.contenders.fetch_sub(1, Relaxed);
        guard
    }

    /// For a thread that may hold the lock itself.
    pub fn enter_within(&self, timeout: Duration) -> Option<BiasedGuard<'_, T>> {
        let (start, mut guard) = (Instant::now(), self.try_enter());
        self.contenders.fetch_add(1, SeqCst);
        while guard.is_none() && start.elapsed() < timeout {
            thread::sleep(LAST_WORDS_INTERVAL);
            guard = self.try_enter();
        }
        self.contenders.fetch_sub(1, Relaxed);
        guard
    }

    /// Waits for another thread however long that takes. One that has only just got in is not known yet,
    /// hence the `timeout`.
    fn enter_unless_held_here(&self, timeout: Duration) -> Option<BiasedGuard<'_, T>> {
        loop {
            let guard = self.enter_within(timeout);
            if guard.is_some() || self.mutex.is_last_holder() {
                return guard;
            }
        }
    }

    /// Whether this thread holds the lock, or somebody goes on asking for it for all of `timeout`.
    pub fn is_jammed(&self, timeout: Duration) -> bool {
        let mut first_entry = None;
        while self.enter_unless_held_here(timeout).is_some() {
            if !self.is_wanted() {
                return false;
            }
            if first_entry.get_or_insert_with(Instant::now).elapsed() >= timeout {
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

    /// Lets those who want the lock have it for a moment, and then queues for it like them.
    #[cold]
    pub fn make_way<'a>(&'a self, guard: BiasedGuard<'a, T>) -> BiasedGuard<'a, T> {
        drop(guard);
        // The mutex is not fair: taking it again at once would beat a thread that has yet to wake.
        let start = Instant::now();
        while self.is_wanted() && start.elapsed() < WAY_TIME {
            thread::yield_now();
        }
        self.enter()
    }

    /// Asks the holder to do the service thread's work, which is cheaper than handing over.
    pub fn summon(&self) {
        self.is_summoned.store(true, SeqCst);
    }

    #[inline]
    pub fn is_summoned(&self) -> bool {
        self.is_summoned.load(Relaxed)
    }

    pub fn clear_summons(&self) {
        self.is_summoned.store(false, Relaxed);
    }
}

/// For a thread that would wait for itself. The engine may be in any state, so not even an error can be returned.
fn end_if_interrupted() {
    // An abort gives up by itself, and has a status of its own.
    if !exit::is_in_attempt() && exit::is_in_signal_handler() {
        exit::abandon_heap();
        give_up("a signal handler has called MPI inside another MPI call, so this process cannot go on");
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::c_int;
    use std::os::unix::thread::{JoinHandleExt, RawPthread};
    use std::sync::LazyLock;

    use rustix::process::Signal;

    use super::*;

    #[test]
    #[expect(unsafe_code, reason = "nothing else runs code in a signal handler")]
    fn a_signal_handler_does_not_make_way_for_the_call_that_it_has_interrupted() {
        static LOCK: LazyLock<Lock<()>> = LazyLock::new(|| Lock::new(()));
        static STEPS: AtomicUsize = AtomicUsize::new(0);
        unsafe extern "C" {
            fn signal(number: c_int, handler: extern "C" fn(c_int)) -> usize;
            fn pthread_kill(thread: RawPthread, number: c_int) -> c_int;
        }
        extern "C" fn handler(_: c_int) {
            STEPS.store(1, SeqCst);
            drop(LOCK.make_way(LOCK.enter()));
            STEPS.store(2, SeqCst);
        }
        let until = |holds: &dyn Fn() -> bool| {
            let start = Instant::now();
            while !holds() {
                assert!(start.elapsed() < Duration::from_secs(60), "it still waits");
                thread::sleep(LAST_WORDS_INTERVAL);
            }
        };
        let guard = LOCK.enter();
        let caller = thread::spawn(|| drop(LOCK.enter()));
        until(&|| LOCK.is_wanted());
        // SAFETY: no other test uses this signal, and the thread cannot end without the lock.
        unsafe {
            signal(Signal::USR2.as_raw(), handler);
            pthread_kill(caller.as_pthread_t(), Signal::USR2.as_raw());
        }
        until(&|| STEPS.load(SeqCst) == 1);
        drop(guard);
        until(&|| STEPS.load(SeqCst) == 2);
        caller.join().unwrap();
    }

    #[test]
    fn a_lock_is_jammed_by_this_thread_and_not_by_another_that_is_slow() {
        let (lock, timeout) = (Lock::new(()), Duration::from_millis(10));
        let guard = lock.enter();
        assert!(lock.is_jammed(timeout));
        thread::scope(|scope| {
            let asker = scope.spawn(|| lock.is_jammed(timeout));
            while !lock.is_wanted() && !asker.is_finished() {
                thread::yield_now();
            }
            thread::sleep(20 * timeout);
            drop(guard);
            assert!(!asker.join().unwrap());
        });
    }
}
