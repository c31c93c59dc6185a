//! Running foreign code in a child process first, so that its crash or hang does not become the program's.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::panic::{self, AssertUnwindSafe};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitOptions, WaitStatus};

use crate::descriptor::await_input;
use crate::process::{exit_now, with_signals_blocked};

/// A child that is stuck in a driver cannot be killed, so it is waited for only this long.
const REAP_TIME: Duration = Duration::from_secs(2);

/// Why a child gave no answer.
#[derive(Debug)]
pub enum DryRunError {
    /// No child could be started.
    Unstarted(io::Error),
    /// It ended early: by this signal, if that is known.
    Ended(Option<i32>),
    /// It was killed after this long.
    Hung(Duration),
}

impl fmt::Display for DryRunError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unstarted(cause) => write!(formatter, "could not be started ({cause})"),
            Self::Ended(Some(signal)) => write!(formatter, "crashed with signal {signal}"),
            Self::Ended(None) => write!(formatter, "ended early"),
            Self::Hung(time) => write!(formatter, "hung for {} s", time.as_secs()),
        }
    }
}

impl std::error::Error for DryRunError {}

/// Runs `body` in a copy of this process, and returns its text. The program's signal handlers, exit handlers and buffered
/// output have no effect there.
pub fn dry_run(timeout: Duration, body: impl FnOnce() -> String) -> Result<String, DryRunError> {
    let (mut reader, mut writer) = io::pipe().map_err(DryRunError::Unstarted)?;
    // SAFETY: the child never returns. If it needs a lock that another thread held, it hangs and is killed.
    let child = with_signals_blocked(|| match unsafe { libc::fork() } {
        0 => {
            disown_program();
            if let Ok(text) = panic::catch_unwind(AssertUnwindSafe(body)) {
                let _ = write!(writer, "{text}\0");
            }
            exit_now(0)
        }
        pid => Pid::from_raw(pid.max(0)).ok_or_else(|| DryRunError::Unstarted(io::Error::last_os_error())),
    })?;
    drop(writer);
    let (deadline, mut answer, mut room) = (Instant::now() + timeout, Vec::new(), [0; 256]);
    while answer.pop_if(|last| *last == 0).is_none() {
        let time_left = deadline.saturating_duration_since(Instant::now());
        if await_input([reader.as_fd()], 1, Some(time_left)) == [true] {
            match reader.read(&mut room) {
                Ok(bytes @ 1..) => answer.extend(&room[..bytes]),
                _ => return Err(DryRunError::Ended(reap(child).and_then(WaitStatus::terminating_signal))),
            }
        } else if time_left.is_zero() {
            let _ = process::kill_process(child, Signal::KILL);
            reap(child);
            return Err(DryRunError::Hung(timeout));
        }
    }
    reap(child);
    Ok(String::from_utf8_lossy(&answer).into_owned())
}

/// All signals are blocked, so a fault kills at once. Only `abort` unblocks its own.
fn disown_program() {
    extern "C" fn skip_exit_handlers() {
        exit_now(1)
    }
    let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    let _ = process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    // SAFETY: the one handler that is installed only ends the process.
    unsafe {
        libc::signal(libc::SIGABRT, libc::SIG_DFL);
        libc::atexit(skip_exit_handlers);
    }
}

/// `None` if the program has taken the status, or ignores SIGCHLD.
fn reap(child: Pid) -> Option<WaitStatus> {
    let deadline = Instant::now() + REAP_TIME;
    while Instant::now() < deadline {
        match process::waitpid(Some(child), WaitOptions::NOHANG).ok()? {
            Some((_, status)) => return Some(status),
            None => thread::sleep(Duration::from_millis(1)),
        }
    }
    None
}

#[cfg(all(test, not(miri)))]
mod tests {
    use super::*;

    #[test]
    fn a_child_that_hangs_is_given_up() {
        let outcome = dry_run(Duration::from_millis(50), || {
            loop {
                thread::sleep(Duration::from_secs(1));
            }
        });
        assert!(matches!(outcome, Err(DryRunError::Hung(_))), "{outcome:?}");
    }
}
