//! For a process that stands between a launcher and a program: catching the signals that are meant for the program.

use std::ffi::{c_char, c_int, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use rustix::pipe::{PipeFlags, pipe_with};
use rustix::process::{DumpableBehavior, Pid, Signal, set_dumpable_behavior};
use shoal_os::launch::{is_ignored, real_time_signals, signal, unblock};
use zerocopy::IntoBytes;

use crate::exit::REQUESTS_TO_END;
use crate::exit::disguise::__sigaction;

/// Beside the requests to end and the real-time signals.
const OTHERS: [c_int; 7] =
    [libc::SIGCHLD, libc::SIGUSR1, libc::SIGUSR2, libc::SIGALRM, libc::SIGURG, libc::SIGPIPE, libc::SIGWINCH];

/// What a launcher sends a keeper in place of SIGKILL. The keeper kills its model, saves its checkpoint, and ends.
/// Slurm may deliver it to every process of a task, and this one harms no other.
pub const LAST_CALL: Signal = Signal::CHILD;

/// The pipe to which the handler writes each signal's number and sender.
static WRITER: AtomicI32 = AtomicI32::new(-1);

unsafe extern "C" {
    /// The first of the program's arguments, where `/proc` reads it.
    static program_invocation_name: *mut c_char;
}

/// It is readable while a signal waits. A process has only one.
pub struct Relay {
    /// It is never closed, or the handler would raise SIGPIPE, and handle that in turn.
    reader: &'static OwnedFd,
    /// Those that were ignored before, as under `nohup`.
    ignored: Vec<c_int>,
}

extern "C" fn note(number: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes the information, and the words are a local. The interrupted code gets its `errno` back.
    unsafe {
        let errno = *libc::__errno_location();
        let words = [number, if info.si_code <= 0 { info.si_pid() } else { 0 }];
        libc::write(WRITER.load(Relaxed), words.as_ptr().cast(), size_of_val(&words));
        *libc::__errno_location() = errno;
    }
}

fn set_handler(number: c_int, handler: libc::sighandler_t) {
    // SAFETY: zeroes are a valid `sigaction`, and the only code that is installed is `note`, which may run at any point.
    unsafe {
        let mut action: libc::sigaction = MaybeUninit::zeroed().assume_init();
        (action.sa_sigaction, action.sa_flags) = (handler, libc::SA_SIGINFO | libc::SA_RESTART);
        __sigaction(number, &action, std::ptr::null_mut());
    }
}

impl Relay {
    /// From now on no signal ends this process but SIGKILL and those of a crash.
    pub fn start() -> io::Result<Self> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        WRITER.store(writer.into_raw_fd(), Relaxed);
        let numbers = Vec::from_iter(REQUESTS_TO_END.into_iter().chain(OTHERS).chain(real_time_signals()));
        let ignored = numbers.iter().copied().filter(|&it| signal(it).is_some_and(is_ignored)).collect();
        for &number in &numbers {
            set_handler(number, note as *const () as libc::sighandler_t);
        }
        unblock(&numbers);
        Ok(Self { reader: Box::leak(Box::new(reader)), ignored })
    }

    /// The next signal that has come, and the process that has sent it, unless that was the kernel.
    pub fn take(&self) -> Option<(Signal, Option<Pid>)> {
        let mut words: [c_int; 2] = [0; 2];
        rustix::io::read(self.reader, words.as_mut_bytes()).ok()?;
        Some((signal(words[0])?, Pid::from_raw(words[1])))
    }

    /// Whether `signal` asks a process to end, and was not ignored before.
    pub fn is_request_to_end(&self, signal: Signal) -> bool {
        REQUESTS_TO_END.contains(&signal.as_raw()) && !self.ignored.contains(&signal.as_raw())
    }

    /// Has the child ignore the signals that this process did.
    pub fn start_ignoring(&self, command: &mut Command) {
        let ignored = self.ignored.clone();
        // SAFETY: between fork and exec this makes only system calls, and neither allocates nor locks.
        unsafe {
            command.pre_exec(move || {
                ignored.iter().for_each(|&number| set_handler(number, libc::SIG_IGN));
                Ok(())
            })
        };
    }
}

impl AsFd for Relay {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reader.as_fd()
    }
}

/// Ends this process by a signal, with no core that would replace that of its child.
pub fn die_of(number: c_int) -> ! {
    let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    set_handler(number, libc::SIG_DFL);
    // SAFETY: it takes no pointer.
    unsafe { libc::raise(number) };
    unblock(&[number]);
    shoal_os::process::exit_now(128 + number)
}

/// Gives this process a name of its own, so that `pkill`, even with `-f`, finds only ranks by the program's name.
pub fn rename(name: &str) {
    shoal_os::arguments::original();
    // The caller may not be the first thread.
    let _ = std::fs::write("/proc/self/comm", name);
    // SAFETY: it is a writable string, which this process will not use again.
    unsafe { program_invocation_name.write_bytes(b'-', libc::strlen(program_invocation_name)) };
}
