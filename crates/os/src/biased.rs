//! A mutex that one favoured thread takes without any atomic read-modify-write or fence.
//!
//! It is Dekker's protocol with all the cost on one side (Dice, Huang and Yang, *Asymmetric Dekker
//! Synchronization*, 2001). `membarrier` has the kernel put a fence into the favourite, wherever that is:
//!
//! ```text
//! favourite                        any other, holding the plain mutex
//!   say that it is inside            end the bias
//!                                    membarrier
//!   go on if the bias stands         go on once the favourite is not inside
//! ```
//! From then on all use the plain mutex, until the favourite has had it for a long streak. So threads that
//! take turns pay for no system call.

use std::cell::UnsafeCell;
use std::marker::PhantomData;
use std::mem::{self, ManuallyDrop};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{MembarrierCommand, membarrier};

/// The turns in a row that earn the bias. They save about as much as ending it costs.
const STREAK: u32 = 256;

/// A store reaches all processors within microseconds, and at the latest at its own processor's next interrupt.
const STORE_TIME: Duration = Duration::from_millis(25);

const NOBODY: usize = 0;

/// A mutex that is nearly free for one thread. A panic does not poison it.
pub struct BiasedMutex<T> {
    /// The guard of `plain`, while a [`BiasedGuard`] stands for it. Only that touches it.
    plain_guard: UnsafeCell<Option<ManuallyDrop<MutexGuard<'static, u32>>>>,
    /// The favourite's streak.
    plain: Mutex<u32>,
    /// It never changes once set, so `is_inside` has one writer.
    favourite: AtomicUsize,
    /// Written only under `plain`.
    is_biased: AtomicBool,
    /// Whether `membarrier` has failed, so that there must be no more bias. Used only under `plain`.
    is_unfenced: AtomicBool,
    is_inside: AtomicBool,
    /// Who last took `plain`, even if it still waits for the favourite to leave.
    last_holder: AtomicUsize,
    value: UnsafeCell<T>,
}

// SAFETY: the value is reached only through a guard, and there is one of those at a time.
unsafe impl<T: Send> Sync for BiasedMutex<T> {}
// SAFETY: `plain_guard` is read only by the `BiasedGuard` that wrote it, which borrows the mutex and stays on its thread.
unsafe impl<T: Send> Send for BiasedMutex<T> {}

/// The sole access to a [`BiasedMutex`]'s value.
///
/// It is two whole words. Padding would be copied in odd pieces, and each such copy waits for all earlier stores, such as
/// that of a message to another core's cache.
pub struct BiasedGuard<'a, T> {
    mutex: &'a BiasedMutex<T>,
    entrance: Entrance,
    access: PhantomData<MutexGuard<'a, T>>,
}

#[derive(Clone, Copy)]
#[repr(usize)]
enum Entrance {
    Bias,
    Plain,
}

impl<T> BiasedMutex<T> {
    /// A mutex with no favourite.
    pub const fn new(value: T) -> Self {
        Self {
            plain_guard: UnsafeCell::new(None),
            plain: Mutex::new(0),
            favourite: AtomicUsize::new(NOBODY),
            is_biased: AtomicBool::new(false),
            is_unfenced: AtomicBool::new(false),
            is_inside: AtomicBool::new(false),
            last_holder: AtomicUsize::new(NOBODY),
            value: UnsafeCell::new(value),
        }
    }

    /// Makes this thread the favourite, unless there is one or `membarrier` is refused. The first call of
    /// a process takes milliseconds if it has other threads already.
    pub fn favour_this_thread(&self) {
        let commands = [MembarrierCommand::RegisterPrivateExpedited, MembarrierCommand::PrivateExpedited];
        if commands.into_iter().try_for_each(membarrier).is_ok() {
            let _ = self.favourite.compare_exchange(NOBODY, this_thread(), Relaxed, Relaxed);
        }
    }

    /// Waits for the mutex.
    #[inline(always)]
    pub fn lock(&self) -> BiasedGuard<'_, T> {
        self.guard(if self.slip_in() { Entrance::Bias } else { self.lock_plain() })
    }

    /// Takes the mutex, unless another thread holds it or is about to.
    #[inline(always)]
    pub fn try_lock(&self) -> Option<BiasedGuard<'_, T>> {
        Some(self.guard(if self.slip_in() { Entrance::Bias } else { self.try_lock_plain()? }))
    }

    /// Whether this thread holds the mutex, is about to, or was the last to.
    pub fn is_last_holder(&self) -> bool {
        self.last_holder.load(Relaxed) == this_thread() || self.is_favourite() && self.is_inside.load(Relaxed)
    }

    #[inline(always)]
    fn guard(&self, entrance: Entrance) -> BiasedGuard<'_, T> {
        BiasedGuard { mutex: self, entrance, access: PhantomData }
    }

    fn keep_plain(&self, streak: MutexGuard<'_, u32>) -> Entrance {
        // SAFETY: this thread holds `plain`, and takes the guard out again while it still borrows the mutex.
        unsafe {
            let streak = mem::transmute::<MutexGuard<'_, u32>, MutexGuard<'static, u32>>(streak);
            *self.plain_guard.get() = Some(ManuallyDrop::new(streak));
        }
        Entrance::Plain
    }

    /// # Safety
    /// This thread must have [kept](Self::keep_plain) the plain mutex.
    #[inline(never)]
    unsafe fn unlock_plain(&self) {
        // SAFETY: the caller's promise.
        let streak = unsafe { (*self.plain_guard.get()).take() }.map(ManuallyDrop::into_inner);
        if streak.as_deref() == Some(&STREAK) {
            self.is_biased.store(true, Relaxed);
        }
    }

    #[inline(always)]
    fn slip_in(&self) -> bool {
        if !self.is_biased.load(Relaxed) || !self.is_favourite() || self.is_inside.load(Relaxed) {
            return false;
        }
        self.is_inside.store(true, Relaxed);
        // The `membarrier` in `take_turn` makes a real fence of this.
        compiler_fence(SeqCst);
        // If the bias stands, no other thread has been in since this one set it, under the plain mutex.
        let is_biased = self.is_biased.load(Acquire);
        if !is_biased {
            self.is_inside.store(false, Release);
        }
        is_biased
    }

    #[inline(never)]
    fn lock_plain(&self) -> Entrance {
        let mut streak = self.plain.lock().unwrap_or_else(PoisonError::into_inner);
        while !self.take_turn(&mut streak) {
            thread::yield_now();
        }
        self.keep_plain(streak)
    }

    fn try_lock_plain(&self) -> Option<Entrance> {
        // A look that is bound to fail must not cost the favourite its bias.
        if self.is_inside.load(Relaxed) {
            return None;
        }
        let mut streak = match self.plain.try_lock() {
            Ok(streak) => streak,
            Err(TryLockError::Poisoned(error)) => error.into_inner(),
            Err(TryLockError::WouldBlock) => return None,
        };
        if !self.take_turn(&mut streak) {
            self.last_holder.store(NOBODY, Relaxed);
            return None;
        }
        Some(self.keep_plain(streak))
    }

    /// Whether the holder of the plain mutex may go on.
    fn take_turn(&self, streak: &mut u32) -> bool {
        self.last_holder.store(this_thread(), Relaxed);
        if self.is_favourite() && !self.is_unfenced.load(Relaxed) {
            *streak = STREAK.min(*streak + 1);
        } else {
            *streak = 0;
            if self.is_biased.load(Relaxed) {
                self.is_biased.store(false, SeqCst);
                self.fence_favourite();
            }
        }
        // Acquire: pairs with the release in `drop`.
        !self.is_inside.load(Acquire)
    }

    /// Makes sure that `is_inside` is up to date, if the favourite has got in before the bias ended. A sandbox that
    /// came after start-up may forbid `membarrier`, and then only time can do that.
    fn fence_favourite(&self) {
        if membarrier(MembarrierCommand::PrivateExpedited).is_err() {
            self.is_unfenced.store(true, Relaxed);
            let start = Instant::now();
            while start.elapsed() < STORE_TIME {
                thread::yield_now();
            }
        }
    }

    #[inline(always)]
    fn is_favourite(&self) -> bool {
        self.favourite.load(Relaxed) == this_thread()
    }
}

/// The thread's control block, whose first word points to itself. Asking the C library would cost each lock a call.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn this_thread() -> usize {
    let block;
    // SAFETY: the ABI for thread-local storage gives every thread that word.
    unsafe {
        std::arch::asm!("mov {}, fs:0", out(reg) block, options(pure, readonly, nostack, preserves_flags))
    };
    block
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn this_thread() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::pthread_self() as usize }
}

impl<T> Drop for BiasedGuard<'_, T> {
    #[inline(always)]
    fn drop(&mut self) {
        match self.entrance {
            // Release: pairs with the acquire in `take_turn`.
            Entrance::Bias => self.mutex.is_inside.store(false, Release),
            // SAFETY: that is how this guard came in.
            Entrance::Plain => unsafe { self.mutex.unlock_plain() },
        }
    }
}

impl<T> Deref for BiasedGuard<'_, T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        // SAFETY: this is the only guard.
        unsafe { &*self.mutex.value.get() }
    }
}

impl<T> DerefMut for BiasedGuard<'_, T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: this is the only guard.
        unsafe { &mut *self.mutex.value.get() }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    fn biased() -> BiasedMutex<u64> {
        let mutex = BiasedMutex::new(0);
        mutex.favour_this_thread();
        (0..STREAK).for_each(|_| drop(mutex.lock()));
        mutex
    }

    #[test]
    fn a_favourite_that_is_inside_keeps_out_others_and_itself() {
        let mutex = biased();
        let inside = mutex.lock();
        assert!(mutex.try_lock().is_none());
        thread::scope(|scope| assert!(scope.spawn(|| mutex.try_lock().is_none()).join().unwrap()));
        drop(inside);
        thread::scope(|scope| assert!(scope.spawn(|| mutex.try_lock().is_some()).join().unwrap()));
    }

    /// A signal handler on either thread would wait for itself.
    #[test]
    fn a_favourite_that_is_inside_and_a_thread_that_has_ended_its_bias_are_both_holders() {
        let mutex = biased();
        if !mutex.is_biased.load(Relaxed) {
            return eprintln!("skipped: membarrier is refused");
        }
        thread::scope(|scope| {
            let _inside = mutex.lock();
            scope.spawn(|| drop(mutex.lock()));
            // Acquire: pairs with the store in `take_turn`.
            while mutex.is_biased.load(Acquire) {
                thread::yield_now();
            }
            assert!(![NOBODY, this_thread()].contains(&mutex.last_holder.load(Relaxed)));
            assert!(mutex.is_last_holder());
        });
        assert!(!mutex.is_last_holder());
    }

    #[test]
    fn no_update_is_lost_while_the_bias_is_ended_again_and_again() {
        const INTRUSIONS: u64 = 20_000;
        let mutex = biased();
        let add = || {
            let mut count = mutex.lock();
            *count = black_box(*count) + 1;
        };
        let intrude = || {
            for _ in 0..INTRUSIONS {
                (0..50 * STREAK).find(|_| mutex.is_biased.load(Relaxed));
                add();
            }
        };
        let own = thread::scope(|scope| {
            let intruder = scope.spawn(intrude);
            std::iter::repeat_with(add).take_while(|()| !intruder.is_finished()).count() + 1
        });
        assert_eq!(*mutex.lock(), own as u64 + INTRUSIONS);
    }
}
