//! For a task of Slurm's: finding out whether a signal from Slurm has reached the task's children too.
//!
//! That depends on the site. The default tracker, `proctrack/cgroup`, signals only the task, and the others all that it has started.
//! So the task keeps an idle child, the *sentinel*, which has all signals blocked, and asks it.

use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;

use rustix::process::{Pid, Signal, getppid};
use rustix::time::Timespec;

use crate::limits::{SENTINEL_ANSWER_TIME, SIGNAL_LAG};
use crate::process::{close_all_but, exit_now, with_signals_blocked};

/// The sentinel ends once this is dropped, or its task has ended.
pub struct Sentinel {
    socket: UnixStream,
    /// Slurm's daemon.
    sender: Pid,
    pid: Pid,
}

impl Sentinel {
    /// `None` unless this very process is the task.
    pub fn of_task() -> io::Result<Option<Self>> {
        let is_task = std::env::var("SLURM_TASK_PID").is_ok_and(|it| it == std::process::id().to_string());
        let Some(sender) = getppid().filter(|_| is_task) else { return Ok(None) };
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(SENTINEL_ANSWER_TIME))?;
        let pid = with_signals_blocked(|| {
            // SAFETY: the child makes only bare system calls, and never returns. Unlike `fork`, this runs no handler of the program's.
            match unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0usize, 0usize, 0usize, 0usize) } {
                0 => answer(&theirs, sender),
                child => Pid::from_raw(child.max(0) as i32).ok_or_else(io::Error::last_os_error),
            }
        })?;
        Ok(Some(Self { socket, sender, pid }))
    }

    /// The sentinel's process.
    pub fn pid(&self) -> Pid {
        self.pid
    }

    /// For a signal that the task has had. Whether it is Slurm's, and the children have gone without. Finding that takes a moment.
    pub fn has_missed(&self, signal: Signal, sender: Option<Pid>) -> bool {
        let ask = || -> io::Result<bool> {
            let (question, mut answer) = (signal.as_raw() as u8, [0; 2]);
            (&self.socket).write_all(&[question])?;
            // The answer to an earlier question may have come too late.
            while answer[0] != question {
                (&self.socket).read_exact(&mut answer)?;
            }
            Ok(answer[1] == 0)
        };
        sender == Some(self.sender) && ask().unwrap_or(true)
    }
}

fn answer(mut socket: &UnixStream, sender: Pid) -> ! {
    close_all_but(socket);
    let _ = rustix::thread::set_name(c"signal-sentinel");
    let (mut question, lag) = ([0], Timespec::try_from(SIGNAL_LAG).unwrap_or_default());
    while socket.read_exact(&mut question).is_ok() {
        let (wanted, mut about) = (1u64 << (question[0] - 1), MaybeUninit::<libc::siginfo_t>::zeroed());
        let mut has_had = false;
        // SAFETY: the kernel reads a set of one word and a time, and fills in the information.
        unsafe {
            let about = about.as_mut_ptr();
            while !has_had && libc::syscall(libc::SYS_rt_sigtimedwait, &wanted, about, &lag, 8usize) > 0 {
                has_had = (*about).si_pid() == sender.as_raw_pid();
            }
        }
        let _ = socket.write_all(&[question[0], has_had.into()]);
    }
    exit_now(0)
}
