//! Telling a rank from a child that it has forked.
//!
//! The child has a copy of the engine, but the shared memory and the sockets are its parent's. It also inherits the
//! program's exit handlers, so it may call the library without meaning to.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static IS_CHILD: AtomicBool = AtomicBool::new(false);

/// Makes [`is_child`] true in every process that this one forks from now on.
pub fn mark_children() -> io::Result<()> {
    extern "C" fn mark() {
        IS_CHILD.store(true, Relaxed);
    }
    // SAFETY: the handler only stores to an atomic.
    match unsafe { libc::pthread_atfork(None, None, Some(mark)) } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// Whether this process was forked from a rank.
#[inline(always)]
pub fn is_child() -> bool {
    IS_CHILD.load(Relaxed)
}

/// Ends a child that is about to act in its parent's name. Another thread may have held any lock at the fork, so this
/// takes none.
#[cold]
pub fn end_child() -> ! {
    let line =
        b"shoal: a forked child has made an MPI call that only its parent can make, so the child ends\n";
    // If this fails there is nowhere to say so.
    let _ = rustix::io::write(io::stderr().as_fd(), line);
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(libc::EXIT_FAILURE) }
}
