//! A list that a signal handler may use, and so may a child that was forked while another thread was changing it.
//!
//! Holding a lock across `fork` would do that too, but it deadlocks with a program whose own handlers take one. Here each
//! change is a single store, so the child's copy is whole at any moment. Nothing allocates under the lock, since a signal
//! may come while a thread holds the allocator's.

use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU32};

use rustix::thread::futex::{self, Flags};

pub(crate) struct ForkSafeList<T> {
    is_locked: AtomicU32,
    newest: AtomicPtr<Node<T>>,
}

struct Node<T> {
    item: T,
    older: AtomicPtr<Node<T>>,
}

impl<T: Send> ForkSafeList<T> {
    pub const fn new() -> Self {
        Self { is_locked: AtomicU32::new(0), newest: AtomicPtr::new(ptr::null_mut()) }
    }

    pub fn is_empty(&self) -> bool {
        self.newest.load(SeqCst).is_null()
    }

    pub fn push(&self, item: T) {
        let node = Box::new(Node { item, older: AtomicPtr::default() });
        self.locked(|| {
            node.older.store(self.newest.load(SeqCst), SeqCst);
            self.newest.store(Box::into_raw(node), SeqCst);
        });
    }

    /// Takes out the newest item that `is_wanted`.
    pub fn remove(&self, mut is_wanted: impl FnMut(&T) -> bool) -> Option<T> {
        let node = self.locked(|| {
            let (link, node) = self.find(|item| is_wanted(item))?;
            // SAFETY: a node lives for as long as it is listed.
            link.store(unsafe { (*node).older.load(SeqCst) }, SeqCst);
            Some(node)
        })?;
        // SAFETY: `push` made it of a box, and nobody else can reach it any more.
        Some(unsafe { Box::from_raw(node) }.item)
    }

    /// Whether `work` succeeds for every item. It stops at the first failure.
    pub fn all(&self, mut work: impl FnMut(&mut T) -> bool) -> bool {
        self.locked(|| self.find(|item| !work(item)).is_none())
    }

    /// Frees the lock, which a thread that was not copied may have held.
    ///
    /// # Safety
    /// The process has just been forked, and has only this thread.
    pub unsafe fn unlock_in_child(&self) {
        self.is_locked.store(0, SeqCst);
    }

    /// Returns the node, and the link that leads to it. The caller has the lock.
    fn find(&self, mut is_wanted: impl FnMut(&mut T) -> bool) -> Option<(&AtomicPtr<Node<T>>, *mut Node<T>)> {
        let mut link = &self.newest;
        loop {
            let node = link.load(SeqCst);
            // SAFETY: a node lives for as long as it is listed, and the lock keeps other threads from it.
            let Node { item, older } = unsafe { node.as_mut() }?;
            if is_wanted(item) {
                return Some((link, node));
            }
            link = older;
        }
    }

    /// A handler may want the lock, so none must run on a thread that has it.
    fn locked<R>(&self, work: impl FnOnce() -> R) -> R {
        let mask = replace_mask(u64::MAX);
        while self.is_locked.swap(1, SeqCst) == 1 {
            _ = futex::wait(&self.is_locked, Flags::PRIVATE, 1, None);
        }
        let result = work();
        self.is_locked.store(0, SeqCst);
        _ = futex::wake(&self.is_locked, Flags::PRIVATE, 1);
        replace_mask(mask);
        result
    }
}

/// Unlike glibc's function, this can block the signals that glibc keeps for itself.
fn replace_mask(mask: u64) -> u64 {
    let mut former = 0u64;
    // SAFETY: both sets have the size that is given.
    unsafe {
        libc::syscall(
            libc::SYS_rt_sigprocmask,
            libc::SIG_SETMASK,
            &raw const mask,
            &raw mut former,
            size_of::<u64>(),
        )
    };
    former
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_find_their_own_items_while_others_come_and_go() {
        let list = &ForkSafeList::new();
        std::thread::scope(|scope| {
            for thread in 0..4 {
                scope.spawn(move || {
                    for _ in 0..500 {
                        (0..3).for_each(|number| list.push((thread, number)));
                        for item in [1, 2, 0].map(|number| (thread, number)) {
                            assert!(!list.all(|it| *it != item));
                            assert_eq!(list.remove(|it| *it == item), Some(item));
                            assert!(list.all(|it| *it != item));
                        }
                    }
                });
            }
        });
        assert!(list.is_empty());
    }
}
