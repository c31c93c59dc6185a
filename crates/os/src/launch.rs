//! What passes from a process to the programs that it starts: descriptors, signals and its own fate.

use std::mem::MaybeUninit;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{io, ptr};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// A copy of a descriptor that is known only by its number. The original stays with whoever owns it.
pub fn inherited(descriptor: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the kernel checks the number, and copying a descriptor leaves it as it was.
    match unsafe { libc::fcntl(descriptor, libc::F_DUPFD_CLOEXEC, 3) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: the copy is open, and nothing else knows of it.
        copy => Ok(unsafe { OwnedFd::from_raw_fd(copy) }),
    }
}

/// Ignores `signal`, unless the program has a handler for it.
pub fn ignore_unless_handled(signal: Signal) {
    let mut current = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: zeroes are a valid `sigaction`, the first call only fills it in, and the second installs no code.
    unsafe {
        libc::sigaction(signal.as_raw(), ptr::null(), current.as_mut_ptr());
        if current.assume_init().sa_sigaction == libc::SIG_DFL {
            libc::signal(signal.as_raw(), libc::SIG_IGN);
        }
    }
}

/// Whether `signal` is ignored, as `nohup` arranges for SIGHUP.
pub fn is_ignored(signal: Signal) -> bool {
    let mut current = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: zeroes are a valid `sigaction`, and the call only fills it in.
    unsafe {
        libc::sigaction(signal.as_raw(), ptr::null(), current.as_mut_ptr());
        current.assume_init().sa_sigaction == libc::SIG_IGN
    }
}

/// Has the kernel kill the child when the thread that spawns it ends, however it ends.
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before that took effect.
        if getppid() == Some(parent) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec, `arm` makes two system calls and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}
