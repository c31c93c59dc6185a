//! System calls on processes and threads that have no safe wrapper elsewhere.

use std::mem::MaybeUninit;
use std::time::Duration;
use std::{io, ptr};

use crate::Region;

/// Copies `bytes` at `address` in process `pid` into `to`.
pub fn read_memory(pid: u32, address: usize, to: &Region, offset: usize, bytes: usize) -> io::Result<()> {
    let mut done = 0;
    // One call moves at most 2 GiB.
    while done < bytes {
        let iov_len = bytes - done;
        let local = libc::iovec { iov_base: to.target(offset + done, iov_len).cast(), iov_len };
        let remote =
            libc::iovec { iov_base: ptr::without_provenance_mut(address.wrapping_add(done)), iov_len };
        // SAFETY: `target` has checked the local range, and the kernel checks the remote one.
        match unsafe { libc::process_vm_readv(pid as libc::pid_t, &local, 1, &remote, 1, 0) } {
            ..0 => return Err(io::Error::last_os_error()),
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => done += read as usize,
        }
    }
    Ok(())
}

/// Runs `body` with every signal blocked. A thread that it spawns is born so, and never runs a handler.
pub fn with_signals_blocked<T>(body: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` initialises `all`, and `pthread_sigmask` initialises `before`.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
    }
    let result = body();
    // SAFETY: `before` was initialised above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut()) };
    result
}

/// How often this thread has lost its core to another while it could have run on, by a yield or otherwise.
pub fn preemptions() -> u64 {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: the pointer is valid, and zeroes are a valid `rusage` should the call fail.
    unsafe {
        libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr());
        usage.assume_init().ru_nivcsw as u64
    }
}

/// Asks for this thread to be run in short slices, which lets it preempt others as soon as it wakes. That needs
/// no privilege and gives it no larger share. Kernels before 6.12 ignore it.
pub fn request_time_slice(slice: Duration) {
    const BYTES: usize = size_of::<libc::sched_attr>();
    // SAFETY: zeroes are a valid `sched_attr`, and both calls are given its true size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, BYTES, 0) == 0 {
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Ends the process without running exit handlers, which might call back into the library.
pub fn exit_now(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}
