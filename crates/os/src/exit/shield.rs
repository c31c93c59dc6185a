//! Keeps a rank's crash from Hydra, which kills all ranks of a host when it sees a child die of a signal.
//!
//! Before `main`, the process that Hydra has started forks. The child is the rank. The parent, its *shield*, only waits, and
//! turns a death by a signal into an exit status. Hydra signals a rank's whole process group, so the shield passes nothing on.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io, ptr};

use rustix::io::retry_on_intr;
use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::process::{self, DumpableBehavior, Pid, Signal, WaitOptions};

use super::objects;
use crate::process::{exit_now, program_threads, with_signals_blocked};

/// Whether the job means to outlive this rank. The rank and its shield share it.
static IS_CRASH_HIDDEN: OnceLock<&AtomicBool> = OnceLock::new();

/// For the moment at which the library is loaded. It returns in the rank.
///
/// Only a program whose executable names a function that starts with `prefix` gets a shield. That is also how this knows that `main`
/// has not begun, so that nothing but the loader has seen the process's number.
pub fn raise_shield(prefix: &str) {
    let is_hydra =
        |pid: Pid| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"hydra_pmi_proxy\n");
    if process::getppid().is_some_and(is_hydra)
        && does_executable_name(prefix)
        && program_threads().is_ok_and(|threads| threads == 1)
    {
        // Without one the program runs as well.
        let _ = with_signals_blocked(split);
    }
}

/// Until this is called with `true`, a shield dies as its rank did.
pub fn hide_crash(is_hidden: bool) {
    if let Some(flag) = IS_CRASH_HIDDEN.get() {
        flag.store(is_hidden, Relaxed);
    }
}

fn does_executable_name(prefix: &str) -> bool {
    let mut answer = None;
    // The executable comes first.
    objects::for_each(None, &mut |object| _ = answer.get_or_insert_with(|| object.has_name_like(prefix)));
    answer == Some(true)
}

fn split() -> io::Result<()> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses the address, the page is never unmapped, and zero is `false`.
    let flag = unsafe {
        AtomicBool::from_ptr(mm::mmap_anonymous(ptr::null_mut(), 1, protection, MapFlags::SHARED)?.cast())
    };
    let shield = process::getpid();
    // SAFETY: there is only this thread.
    match unsafe { libc::fork() } {
        ..0 => Err(io::Error::last_os_error()),
        0 => {
            IS_CRASH_HIDDEN.get_or_init(|| flag);
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            // The shield may have died before that took effect.
            if process::getppid() == Some(shield) { Ok(()) } else { exit_now(1) }
        }
        rank => stand_by(rank, flag),
    }
}

fn stand_by(rank: i32, is_crash_hidden: &AtomicBool) -> ! {
    // So `pgrep` finds only ranks by the program's name.
    let _ = rustix::thread::set_name(c"shoal-shield");
    let Ok(Some((_, status))) = retry_on_intr(|| process::waitpid(Pid::from_raw(rank), WaitOptions::empty()))
    else {
        exit_now(1)
    };
    let Some(signal) = status.terminating_signal() else { exit_now(status.exit_status().unwrap_or(1)) };
    if !is_crash_hidden.load(Relaxed) {
        // Its core would replace the rank's.
        let _ = process::set_dumpable_behavior(DumpableBehavior::NotDumpable);
        // SAFETY: neither call takes a pointer, and no code is installed.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        crate::launch::unblock(&[signal]);
    }
    exit_now(128 + signal)
}
