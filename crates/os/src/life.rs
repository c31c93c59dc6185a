//! A word in shared memory that the kernel changes when a process ends: a robust futex.
//!
//! One thread owns the word, and the kernel marks it when that thread goes, by a crash, an exit or an `exec`. So unlike
//! a socket it is not kept alive by a forked child, and unlike a pid it cannot be reused or lie in another namespace.

use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

/// The kernel's `robust_list_head`, followed by the list's one entry.
#[repr(C)]
struct RobustList {
    first: *const c_void,
    /// From an entry to its word.
    futex_offset: isize,
    pending: *const c_void,
    /// It points back to the head.
    entry: *const c_void,
}

/// Runs `body`. Once that returns, or the thread ends in any other way, `word` [has ended](has_ended).
///
/// The thread must not use robust pthread mutexes meanwhile, since the kernel would not release them. Where it has no
/// robust futexes, a crash leaves the word as it was.
pub fn hold<T>(word: &AtomicU32, body: impl FnOnce() -> T) -> T {
    const HEAD_BYTES: usize = std::mem::offset_of!(RobustList, entry);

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
    let mut list =
        RobustList { first: ptr::null(), futex_offset: 0, pending: ptr::null(), entry: ptr::null() };
    list.first = (&raw const list.entry).cast();
    list.entry = (&raw const list).cast();
    list.futex_offset = word.as_ptr().expose_provenance().wrapping_sub(list.first.addr()) as isize;
    // SAFETY: the first call fills in two variables. After the second the kernel may read `list` and write `word`,
    // until `_release` is dropped, which is before either goes.
    unsafe {
        libc::syscall(libc::SYS_get_robust_list, 0, &raw mut former_list, &raw mut former_bytes);
        libc::syscall(libc::SYS_set_robust_list, &raw const list, HEAD_BYTES);
    }
    let _release = Release { word, former_list };
    // The kernel marks only a word that names the thread.
    word.store(rustix::thread::gettid().as_raw_nonzero().get().cast_unsigned(), SeqCst);
    body()
}

/// Whether a thread has [held](hold) `word`, and no longer does.
pub fn has_ended(word: &AtomicU32) -> bool {
    word.load(SeqCst) & libc::FUTEX_OWNER_DIED != 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Region;

    #[test]
    fn a_word_ends_with_its_process_and_not_before() {
        let (_, memory) = Region::system_v(8).unwrap();
        let (own, childs) = (memory.futex(0), memory.futex(4));
        hold(own, || {
            // SAFETY: the child makes only system calls, and never returns.
            unsafe {
                match libc::fork() {
                    0 => hold(childs, || libc::_exit(0)),
                    child => assert_eq!(libc::waitpid(child, ptr::null_mut(), 0), child),
                }
            }
            assert!(has_ended(childs) && !has_ended(own));
        });
        assert!(has_ended(own));
    }
}
