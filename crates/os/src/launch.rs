//! What passes from a process to the programs that it starts: descriptors, signals and its own fate.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::{fs, io, ptr};

use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, setrlimit,
    waitpid,
};

use crate::limits::SPAWN_STACK_BYTES;
use crate::process::with_signals_blocked;

/// A copy of a descriptor that is known only by its number. The original stays with whoever owns it.
pub fn inherited(descriptor: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the kernel checks the number, and copying a descriptor leaves it as it was.
    match unsafe { libc::fcntl(descriptor, libc::F_DUPFD_CLOEXEC, 3) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: the copy is open, and nothing else knows of it.
        copy => Ok(unsafe { OwnedFd::from_raw_fd(copy) }),
    }
}

/// Keeps a descriptor that is known only by its number from the programs that this process starts.
pub fn keep_from_children(descriptor: RawFd) {
    // SAFETY: the kernel checks the number, and the flag changes nothing for this process.
    unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
}

/// A path by which this process can start its own executable again, even after an upgrade has replaced the file.
pub fn own_executable() -> PathBuf {
    // The second would give the child the name `exe`.
    std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into())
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

/// Runs `wait`, during which no signal that programs give a meaning of their own can end the process.
pub fn outliving_user_signals<T>(wait: impl FnOnce() -> T) -> T {
    let numbers = [libc::SIGUSR1, libc::SIGUSR2, libc::SIGALRM].into_iter().chain(real_time_signals());
    let heeded: Vec<_> = numbers.filter_map(signal).filter(|&it| !is_ignored(it)).collect();
    heeded.iter().copied().for_each(ignore_unless_handled);
    let result = wait();
    for signal in heeded.into_iter().filter(|&it| is_ignored(it)) {
        // SAFETY: this installs no code.
        unsafe { libc::signal(signal.as_raw(), libc::SIG_DFL) };
    }
    result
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

/// The numbers of the signals that have no names.
pub fn real_time_signals() -> RangeInclusive<i32> {
    libc::SIGRTMIN()..=libc::SIGRTMAX()
}

/// The signal of this number, if programs may use it.
pub fn signal(number: i32) -> Option<Signal> {
    // SAFETY: this range leaves out the signals that the C library keeps for itself.
    let real_time = || unsafe { Signal::from_raw_unchecked(number) };
    Signal::from_named_raw(number).or_else(|| real_time_signals().contains(&number).then(real_time))
}

/// Lets this thread have `signals`, whatever mask it has inherited.
pub fn unblock(signals: &[i32]) {
    // SAFETY: zeroes are the empty set, and the calls use nothing else.
    unsafe {
        let mut set = MaybeUninit::<libc::sigset_t>::zeroed();
        for &signal in signals {
            libc::sigaddset(set.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_UNBLOCK, set.as_ptr(), ptr::null_mut());
    }
}

/// Has the child start with no signal blocked.
pub fn start_unblocked(command: &mut Command) {
    // SAFETY: zeroes are the empty set. Between fork and exec this makes one system call, and neither allocates nor locks.
    unsafe {
        command.pre_exec(|| {
            let none = MaybeUninit::<libc::sigset_t>::zeroed();
            libc::sigprocmask(libc::SIG_SETMASK, none.as_ptr(), ptr::null_mut());
            Ok(())
        })
    };
}

/// Has the child start on these processors, so that its first pages and threads are there too.
pub fn start_bound(command: &mut Command, processors: &[usize]) {
    let mut set = rustix::thread::CpuSet::new();
    processors.iter().for_each(|&processor| set.set(processor));
    // SAFETY: between fork and exec this makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(rustix::thread::sched_setaffinity(None, &set)?)) };
}

/// Has the child start with this limit on open files.
pub fn start_with_file_limit(command: &mut Command, limit: Rlimit) {
    // SAFETY: between fork and exec this makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
}

/// How the process of this pidfd has ended, once its parent has collected it. Linux tells that since 6.15.
pub fn status_of(process: BorrowedFd) -> Option<ExitStatus> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: zeroes are a valid `pidfd_info`, whose size is part of the request, and the call only fills it in.
    unsafe {
        let mut info: libc::pidfd_info = MaybeUninit::zeroed().assume_init();
        info.mask = wanted;
        let is_known = libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) == 0;
        (is_known && info.mask & wanted != 0).then(|| ExitStatus::from_raw(info.exit_code))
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

/// Gives the child a process group of its own, which the kernel kills once the result is closed, as it is when this process ends.
///
/// The group inherits one end of a pipe, which is set to answer a hang-up with `SIGKILL`. So no process has to run for that.
pub fn start_on_lifeline(command: &mut Command) -> io::Result<OwnedFd> {
    const F_SETSIG: c_int = 10;
    let (theirs, ours) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC)?;
    let theirs = inherited(theirs.as_raw_fd())?;
    let arm = move || {
        let group = -getpid().as_raw_pid();
        for (order, value) in [
            (libc::F_SETOWN, group),
            (F_SETSIG, libc::SIGKILL),
            (libc::F_SETFL, libc::O_ASYNC),
            (libc::F_SETFD, 0),
        ] {
            // SAFETY: each of these takes a number.
            if unsafe { libc::fcntl(theirs.as_raw_fd(), order, value) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    };
    // SAFETY: between fork and exec, `arm` makes five system calls and neither allocates nor locks.
    unsafe { command.process_group(0).pre_exec(arm) };
    Ok(ours)
}

/// The one setting of a helper that is a shell. Without it bash, which may be `/bin/sh`, takes a socket on its standard input
/// for a remote login, and runs the user's `.bashrc`.
pub const NESTED_SHELL: (&str, &str) = ("SHLVL", "1");

unsafe extern "C" {
    /// ThreadSanitizer wraps `clone`, and takes it for a fork.
    pub(crate) fn __clone(
        run: extern "C" fn(*mut c_void) -> c_int,
        stack: *mut c_void,
        flags: c_int,
        with: *mut c_void,
        ...
    ) -> c_int;
}

/// Runs a script of the shell under this name, and waits for it. It has a session of its own, none of the caller's settings,
/// all signals blocked, and no descriptors but its standard input and output.
/// No tracer follows it, which `posix_spawn` has no way to ask.
pub fn run_apart(name: &CStr, script: &CStr, input: BorrowedFd, output: BorrowedFd) -> io::Result<()> {
    struct Start {
        standard: [OwnedFd; 2],
        highest: RawFd,
        words: [*const c_char; 4],
        settings: [*const c_char; 2],
    }
    /// It shares the memory of its parent, which waits. So it makes bare system calls, which nothing can have wrapped.
    extern "C" fn become_shell(start: *mut c_void) -> c_int {
        // SAFETY: the parent has passed a `Start`, whose words end in zeroes. The descriptors are this process's own.
        unsafe {
            let Start { standard, highest, words, settings } = &*start.cast();
            libc::syscall(libc::SYS_setsid);
            for (place, descriptor) in standard.iter().enumerate() {
                libc::syscall(libc::SYS_dup3, descriptor.as_raw_fd(), place, 0);
            }
            if libc::syscall(libc::SYS_close_range, 2, u32::MAX, 0) != 0 {
                for descriptor in 2..=*highest {
                    libc::syscall(libc::SYS_close, descriptor);
                }
            }
            libc::syscall(libc::SYS_execve, c"/bin/sh".as_ptr(), words.as_ptr(), settings.as_ptr());
        }
        1
    }
    let standard = [inherited(input.as_raw_fd())?, inherited(output.as_raw_fd())?];
    let open = fs::read_dir("/proc/self/fd")?.flatten();
    let highest = open.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).max().unwrap_or(0);
    let setting = CString::new(format!("{}={}", NESTED_SHELL.0, NESTED_SHELL.1))?;
    let words = [name.as_ptr(), c"-c".as_ptr(), script.as_ptr(), ptr::null()];
    let mut start = Start { standard, highest, words, settings: [setting.as_ptr(), ptr::null()] };
    let mut stack = vec![0u128; SPAWN_STACK_BYTES / size_of::<u128>()];
    let mut spawn = |option| {
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD | option;
        // SAFETY: the call returns only once the child has done with `stack` and `start`, and no handler runs in the child.
        let child = with_signals_blocked(|| unsafe {
            __clone(become_shell, stack.as_mut_ptr_range().end.cast(), flags, (&raw mut start).cast())
        });
        Pid::from_raw(child.max(0))
    };
    // An emulator may not know that option.
    let child = spawn(libc::CLONE_UNTRACED).or_else(|| spawn(0)).ok_or_else(io::Error::last_os_error)?;
    // The program may have collected it, or ignore its children.
    let _ = retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
    Ok(())
}

/// A process's group. None if the process has gone, or the group has no number in this namespace.
///
/// Linux gives 0 for such a group, as in a container, which `rustix` takes for impossible.
pub fn group_of(process: Pid) -> Option<Pid> {
    // SAFETY: the call takes no pointer.
    Pid::from_raw(unsafe { libc::getpgid(process.as_raw_pid()) }.max(0))
}
