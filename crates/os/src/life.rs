//! A word in shared memory that the kernel changes when a process ends: a robust futex.
//!
//! One thread owns the word, and the kernel marks it when that thread goes, by a crash, an exit or an `exec`. So unlike
//! a socket it is not kept alive by a forked child, and unlike a pid it cannot be reused or lie in another namespace.
//!
//! The list by which the kernel finds the word lies in the shared memory too. The private memory of a process that is
//! killed for want of memory may be reaped before its threads end.

use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use crate::Region;

// Offsets from the word: the kernel's `robust_list_head`. The list is empty, and the word is its pending operation.

const LIST: usize = 8;
const FUTEX_OFFSET: usize = 16;
const PENDING: usize = 24;

/// The size of a *life*: the word and its list.
pub const BYTES: usize = 32;

/// Runs `body`. Once that returns, or the thread ends in any other way, `life` [has ended](has_ended).
///
/// The thread must not use robust pthread mutexes meanwhile, since the kernel would not release them. Where it has no
/// robust futexes, a crash leaves the word as it was.
pub fn hold<T>(life: &Region, body: impl FnOnce() -> T) -> T {
    const HEAD_BYTES: usize = BYTES - LIST;

    struct Release<'a> {
        word: &'a AtomicU32,
        former_list: *const c_void,
    }

    impl Drop for Release<'_> {
        fn drop(&mut self) {
            self.word.store(libc::FUTEX_OWNER_DIED, SeqCst);
            // SAFETY: this is the list that the thread had before, or none.
            unsafe { libc::syscall(libc::SYS_set_robust_list, self.former_list, HEAD_BYTES) };
        }
    }

    let (mut former_list, mut former_bytes) = (ptr::null::<c_void>(), 0usize);
    let (word, list) = (life.futex(0), life.word(LIST).as_ptr());
    life.word(LIST).store(list.expose_provenance() as u64, SeqCst);
    life.word(FUTEX_OFFSET).store(0, SeqCst);
    life.word(PENDING).store(word.as_ptr().expose_provenance() as u64, SeqCst);
    // SAFETY: the first call fills in two variables. After the second the kernel may read `list` and write `word`,
    // until `_release` is dropped, which is before either goes.
    unsafe {
        libc::syscall(libc::SYS_get_robust_list, 0, &raw mut former_list, &raw mut former_bytes);
        libc::syscall(libc::SYS_set_robust_list, list, HEAD_BYTES);
    }
    let _release = Release { word, former_list };
    // The kernel marks only a word that names the thread.
    word.store(rustix::thread::gettid().as_raw_nonzero().get().cast_unsigned(), SeqCst);
    body()
}

/// Whether a thread has [held](hold) the life that begins with `word`, and no longer does.
pub fn has_ended(word: &AtomicU32) -> bool {
    word.load(SeqCst) & libc::FUTEX_OWNER_DIED != 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Region;

    /// Reaping leaves only shared memory for the kernel to read.
    #[test]
    fn the_kernel_needs_no_private_memory_to_find_the_word() {
        let (_, life) = Region::system_v(BYTES).unwrap();
        let (mut list, mut bytes) = (ptr::null_mut::<u64>(), 0usize);
        // SAFETY: the call fills in two variables.
        hold(&life, || unsafe { libc::syscall(libc::SYS_get_robust_list, 0, &raw mut list, &raw mut bytes) });
        assert_eq!(list, life.word(LIST).as_ptr());
    }

    #[test]
    fn a_word_ends_with_its_process_and_not_before() {
        let (_, memory) = Region::system_v(2 * BYTES).unwrap();
        let (own, childs) = (&memory.slice(0, BYTES), &memory.slice(BYTES, BYTES));
        hold(own, || {
            // SAFETY: the child makes only system calls, and never returns.
            unsafe {
                match libc::fork() {
                    0 => hold(childs, || libc::_exit(0)),
                    child => assert_eq!(libc::waitpid(child, ptr::null_mut(), 0), child),
                }
            }
            assert!(has_ended(childs.futex(0)) && !has_ended(own.futex(0)));
        });
        assert!(has_ended(own.futex(0)));
    }
}
