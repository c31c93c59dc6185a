//! The warden: what the [gate](crate::gate) is to a model, for a command that does not load the library.
//!
//! It is a process of its own, so it acts even if its parent is stopped or killed. It stops the command's process group while the lease
//! has lapsed, and kills the group when its parent dies. If it is paused together with the group, it is only as quick as it wakes.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitOptions};
use rustix::time::Timespec;

use crate::gate;
use crate::limits::GATE_POLL;
use crate::process::{exit_now, with_signals_blocked};

/// Dropping it ends the warden.
pub struct Warden(Pid);

impl Warden {
    /// `lease` must be in shared memory, and the calling thread must outlive the result.
    pub fn start(group: Pid, lease: &'static AtomicU64) -> io::Result<Self> {
        let parent = process::getpid();
        with_signals_blocked(|| {
            // SAFETY: the child makes only bare system calls, and never returns. Unlike `fork`, this runs no handler of the program's.
            match unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0usize, 0usize, 0usize, 0usize) } {
                0 => watch(parent, group, lease),
                child => Pid::from_raw(child.max(0) as i32).map(Self).ok_or_else(io::Error::last_os_error),
            }
        })
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        let _ = process::kill_process(self.0, Signal::KILL);
        let _ = retry_on_intr(|| process::waitpid(Some(self.0), WaitOptions::empty()));
    }
}

fn watch(parent: Pid, group: Pid, lease: &AtomicU64) -> ! {
    // A copy here would keep the group's lifeline open. Before Linux 5.9 this fails, which leaves the killing to the warden.
    // SAFETY: this process uses no descriptor.
    unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) };
    let _ = process::setpgid(None, None);
    let _ = process::set_parent_process_death_signal(Some(Signal::HUP));
    let (hangup, poll) = (1u64 << (libc::SIGHUP - 1), Timespec::try_from(GATE_POLL).unwrap_or_default());
    let mut is_stopped = false;
    while process::getppid() == Some(parent) {
        let has_lapsed = gate::now() >= Duration::from_nanos(lease.load(SeqCst));
        if has_lapsed || is_stopped {
            let _ = process::kill_process_group(group, if has_lapsed { Signal::STOP } else { Signal::CONT });
        }
        is_stopped = has_lapsed;
        // SAFETY: the kernel reads a set of one word, and a time.
        unsafe { libc::syscall(libc::SYS_rt_sigtimedwait, &hangup, 0usize, &poll, size_of::<u64>()) };
    }
    let _ = process::kill_process_group(group, Signal::KILL);
    exit_now(0)
}
