//! Keeps a rank's crash from Hydra, which kills all ranks of a host when it sees a child die of a signal.
//!
//! Before `main`, the process that Hydra has started forks. The child is the rank. The parent, its *shield*, waits, and
//! turns a death by a signal into an exit status. It also passes on the signals that may have missed the rank.

use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{env, fs, io, ptr, thread};

use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::process::{self, Pid, Signal, WaitOptions, WaitStatus};
use shoal_os::elf;
use shoal_os::elf::Listing;
use shoal_os::process::{exit_now, program_threads, with_signals_blocked};

use super::signals::REQUESTS_TO_END;
use crate::limits::SHIELD_LINGER;

/// Whether the job means to outlive this rank. The rank and its shield share it.
static IS_CRASH_HIDDEN: OnceLock<&AtomicBool> = OnceLock::new();

/// For the moment at which the library is loaded. It returns in the rank.
///
/// Only a program that names a function that starts with one of `prefixes` gets a shield, and only if its executable is linked with a library whose
/// name starts with `library`. That is how this knows that `main` has not begun, so that nothing but the loader has seen the process's number.
pub fn raise_shield(library: &str, prefixes: &[&str]) {
    let is_hydra =
        |pid: Pid| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"hydra_pmi_proxy\n");
    if process::getppid().is_some_and(is_hydra)
        && may_call(library, prefixes)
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

/// Whether the executable itself needs a library whose name starts with `library`.
fn is_linked_with(library: &str) -> bool {
    let mut is_linked = None;
    // The executable comes first.
    elf::for_each(Listing::Locked, None, &mut |object| {
        _ = is_linked.get_or_insert_with(|| object.needs(library))
    });
    is_linked == Some(true)
}

/// Whether the executable is linked with `library`, and some other object names a function that starts with one of `prefixes`.
pub fn may_call(library: &str, prefixes: &[&str]) -> bool {
    let mut is_named = false;
    elf::for_each(Listing::Locked, None, &mut |object| {
        is_named |= !object.is_named(library) && prefixes.iter().any(|prefix| object.has_name_like(prefix));
    });
    is_named && is_linked_with(library)
}

fn split() -> io::Result<()> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses the address, the page is never unmapped, and zero is `false`.
    let flag = unsafe {
        AtomicBool::from_ptr(mm::mmap_anonymous(ptr::null_mut(), 1, protection, MapFlags::SHARED)?.cast())
    };
    let shield = process::getpid();
    // SAFETY: there is only this thread, and the rank gets back what it had. With SIGCHLD ignored its status would be lost.
    let forked = unsafe {
        let mut inherited = MaybeUninit::zeroed();
        libc::sigaction(libc::SIGCHLD, MaybeUninit::zeroed().as_ptr(), inherited.as_mut_ptr());
        let forked = libc::fork();
        if forked <= 0 {
            libc::sigaction(libc::SIGCHLD, inherited.as_ptr(), ptr::null_mut());
        }
        forked
    };
    match forked {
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
    crate::relay::rename("shoal-shield");
    // Hydra is to see these two close only once there is a status to collect.
    close_all_but(&[Some(libc::STDERR_FILENO), env::var("PMI_FD").ok().and_then(|it| it.parse().ok())]);
    let status = relay_until_end(rank);
    let Some(signal) = status.terminating_signal() else { exit_now(status.exit_status().unwrap_or(1)) };
    if !is_crash_hidden.load(Relaxed) {
        crate::relay::die_of(signal)
    } else if !REQUESTS_TO_END.contains(&signal) {
        leave_a_lingerer();
    }
    exit_now(128 + signal)
}

/// Hydra hears of a crash as its socket closes, and tells all hosts. It dies of SIGPIPE if one has only just left, and none leaves while
/// a rank's standard error is open. The shield cannot stay itself: Hydra may kill it at that news, and report that as the status.
fn leave_a_lingerer() {
    // SAFETY: there is only this thread.
    if unsafe { libc::fork() } == 0 {
        close_all_but(&[Some(libc::STDERR_FILENO)]);
        thread::sleep(SHIELD_LINGER);
        exit_now(0)
    }
}

/// A pipe must end, and a lock must go, when the rank closes it.
fn close_all_but(kept: &[Option<i32>]) {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let numbers: Vec<i32> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    for number in numbers.into_iter().filter(|&it| !kept.contains(&Some(it))) {
        // SAFETY: this process uses no descriptor again.
        unsafe { libc::close(number) };
    }
}

/// Hydra signals the whole process group, and a rank can hardly mean anything else. Any other sender may know only the shield's number.
fn relay_until_end(rank: i32) -> WaitStatus {
    let hydra = Pid::as_raw(process::getppid());
    loop {
        match process::waitpid(Pid::from_raw(rank), WaitOptions::NOHANG) {
            Ok(Some((_, status))) => return status,
            Ok(None) => {}
            Err(_) => exit_now(1),
        }
        let (mut all, mut info) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
        // SAFETY: zeroes are valid for both, and the calls only fill them in. All signals are blocked.
        unsafe {
            libc::sigfillset(all.as_mut_ptr());
            let signal = libc::sigwaitinfo(all.as_ptr(), info.as_mut_ptr());
            if signal > 0 && ![hydra, rank].contains(&info.assume_init().si_pid()) {
                libc::kill(rank, signal);
            }
        }
    }
}
