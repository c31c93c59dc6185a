//! Tells a signal that was sent to every process of a job from one that only the launcher has had.
//!
//! The first kind has reached the ranks already, and must not be passed on. The launcher's own processes are no evidence, since
//! `killall shoal` reaches them all and no rank. So each keeper has one more child beside its ranks, the *sentinel*: an idle shell,
//! which has a name of its own, and which ends when it gets a signal. Without one, every signal is passed on.

use std::collections::VecDeque;
use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Instant;

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitOptions, WaitStatus};

use crate::launch::limits::{BROADCAST_LAG, BROADCAST_LEAD};
use crate::launch::signals;

#[derive(Default)]
pub struct Sentinel {
    /// With the pipe that it waits to read.
    post: Option<(Pid, PipeWriter)>,
    /// The signals that it has had lately, and when.
    sightings: Vec<(i32, Instant)>,
    /// Those that were passed on lately without one. A sighting that follows may be the same signal, and must not swallow the next.
    unsighted: Vec<(i32, Instant)>,
    /// The supervisor's signals in their order, each with the time until which the sentinel may yet get it.
    held: VecDeque<(i32, Instant)>,
}

impl Sentinel {
    pub fn pid(&self) -> Option<Pid> {
        self.post.as_ref().map(|&(pid, _)| pid)
    }

    /// For a keeper that has started all its ranks, so that whoever finds the sentinel finds them too.
    pub fn start(&mut self) {
        self.post = spawn().ok();
    }

    pub fn dismiss(&mut self) {
        if let Some((pid, _)) = self.post.take() {
            let _ = process::kill_process(pid, Signal::KILL);
            let _ = retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()));
        }
    }

    pub fn note_change(&mut self, status: WaitStatus) {
        let trapped = status.exit_status().map(|code| code - 128);
        let Some(signal) = trapped.or(status.terminating_signal()) else { return };
        self.post = None;
        if signals::is_relayed(signal) {
            if !take(&mut self.unsighted, signal) {
                self.sightings.push((signal, Instant::now()));
            }
            self.start();
        }
    }

    pub fn hold(&mut self, signal: i32) {
        let may_be_sighted = self.post.is_some() && signals::is_relayed(signal);
        let now = Instant::now();
        self.held.push_back((signal, if may_be_sighted { now + BROADCAST_LAG } else { now }));
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.held.front().map(|&(_, due)| due)
    }

    /// The next signal that has been held for long enough, and whether the sentinel has had it too.
    pub fn release(&mut self) -> Option<(i32, bool)> {
        self.next_due().filter(|&due| due <= Instant::now())?;
        let (signal, _) = self.held.pop_front()?;
        let was_sighted = take(&mut self.sightings, signal);
        if !was_sighted {
            take(&mut self.unsighted, signal);
            self.unsighted.push((signal, Instant::now()));
        }
        Some((signal, was_sighted))
    }
}

/// Whether `signal` is among the recent ones. It then no longer is.
fn take(signals: &mut Vec<(i32, Instant)>, signal: i32) -> bool {
    signals.retain(|(_, time)| time.elapsed() < BROADCAST_LEAD);
    signals.iter().position(|&(other, _)| other == signal).map(|index| signals.remove(index)).is_some()
}

fn spawn() -> io::Result<(Pid, PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    // Without traps some signals would dump its core, and a shell ignores others.
    let traps: String = signals::relayed().map(|it| format!("trap 'exit {}' {it}; ", 128 + it)).collect();
    let mut command = Command::new("/bin/sh");
    // Under its own name, `pkill sh` would pick it and the launcher, but no rank.
    let script = format!("printf $0 > /proc/self/comm; {traps}read line; exit 0");
    command.arg0("signal-sentinel").args(["-c", &script]).env_clear();
    command.stdin(reader).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    shoal_os::launch::die_with_parent(&mut command);
    shoal_os::launch::start_unblocked(&mut command);
    Ok((Pid::from_child(&command.spawn()?), writer))
}
