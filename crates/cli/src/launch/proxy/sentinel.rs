//! Tells a signal that was sent to every process of a job from one that only the launcher has had.
//!
//! The first kind has reached the ranks already, and must not be passed on. The launcher's own processes are
//! no evidence, since `killall shoal` reaches them all and no rank. So each proxy has one more child beside
//! its ranks, the *sentinel*: an idle shell, which has a name of its own, and which reports each signal that
//! it gets. Without one, every signal is passed on.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Instant;

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitOptions, WaitStatus};

use crate::launch::limits::{
    BROADCAST_LAG, BROADCAST_LEAD, NUDGE_SHARE, SENTINEL_ANSWER_TIME, SLOWEST_NUDGES,
};
use crate::launch::signals;

#[derive(Default)]
pub struct Sentinel {
    /// The sentinel's process, with its standard input and output.
    post: Option<(Pid, UnixStream)>,
    /// The signals that it has had lately, each with the time until which the launcher may yet get the same.
    sightings: Vec<(i32, Instant)>,
    /// When the launcher last got each signal that was passed on without a sighting.
    unsighted: HashMap<i32, Instant>,
    last_nudge: Option<Instant>,
    /// The supervisor's signals in their order.
    held: VecDeque<Held>,
}

struct Held {
    signal: i32,
    came: Instant,
    /// Until then the sentinel may yet get it, or report it.
    due: Instant,
    /// Whether the sentinel is to be nudged when that time has come, and then waited for once more.
    needs_nudge: bool,
}

impl Sentinel {
    pub fn pid(&self) -> Option<Pid> {
        self.post.as_ref().map(|&(pid, _)| pid)
    }

    /// For a proxy that has started all its ranks, so that whoever finds the sentinel finds them too.
    pub fn start(&mut self) {
        self.post = spawn().ok();
    }

    pub fn dismiss(&mut self) {
        if let Some((pid, _)) = self.post.take() {
            let _ = process::kill_process(pid, Signal::KILL);
            let _ = retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()));
        }
    }

    /// A signal ends only one that has yet to set its traps.
    pub fn note_change(&mut self, status: WaitStatus) {
        if status.exited() || status.signaled() {
            self.post = None;
        }
        if let Some(signal) = status.terminating_signal().filter(|&it| signals::is_relayed(it)) {
            self.note_sighting(signal);
            self.start();
        }
    }

    /// Reads its reports. It follows each with a SIGCHLD.
    pub fn listen(&mut self) {
        let mut reports = String::new();
        if let Some((_, stream)) = &mut self.post {
            // The stream does not block, so this fails once it has read what is there.
            let _ = stream.read_to_string(&mut reports);
        }
        for signal in reports.lines().flat_map(str::parse) {
            self.note_sighting(signal);
            self.nudge();
        }
    }

    /// After a slow sender it may belong to a signal that was passed on already. It is taken for that or the next, whichever is nearer.
    fn note_sighting(&mut self, signal: i32) {
        let now = Instant::now();
        let lead =
            self.unsighted.remove(&signal).map_or(BROADCAST_LEAD, |came| BROADCAST_LEAD.min(now - came));
        self.sightings.retain(|&(_, until)| now < until + BROADCAST_LEAD);
        self.sightings.push((signal, now + lead));
    }

    /// A shell overlooks a signal that comes just before it reads, until that read returns.
    fn nudge(&mut self) {
        self.last_nudge = Some(Instant::now());
        if let Some((_, stream)) = &mut self.post {
            let _ = stream.write(b"\n");
        }
    }

    pub fn hold(&mut self, signal: i32) {
        self.nudge();
        let may_be_sighted = self.post.is_some() && signals::is_relayed(signal);
        let came = Instant::now();
        self.held.push_back(Held {
            signal,
            came,
            due: if may_be_sighted { came + BROADCAST_LAG } else { came },
            needs_nudge: may_be_sighted,
        });
    }

    /// A slow sender may yet come to the sentinel. If that were reported only with the next signal, it would be taken for that one.
    fn next_nudge(&self) -> Option<Instant> {
        let (last, &came) = (self.last_nudge?, self.unsighted.values().max()?);
        let interval = ((last - came) / NUDGE_SHARE).clamp(SENTINEL_ANSWER_TIME, SLOWEST_NUDGES);
        self.post.is_some().then_some(last + interval)
    }

    /// When to call [`release`](Self::release) again.
    pub fn next_due(&self) -> Option<Instant> {
        self.held.front().map(|held| held.due).into_iter().chain(self.next_nudge()).min()
    }

    /// The next signal that has been held for long enough, and whether the sentinel has had it too.
    pub fn release(&mut self) -> Option<(i32, bool)> {
        let now = Instant::now();
        if self.next_nudge().is_some_and(|due| due <= now) {
            self.nudge();
        }
        if self.held.front().filter(|held| held.due <= now)?.needs_nudge {
            self.nudge();
            for held in self.held.iter_mut().filter(|held| held.needs_nudge && held.due <= now) {
                (held.due, held.needs_nudge) = (now + SENTINEL_ANSWER_TIME, false);
            }
            return None;
        }
        let Held { signal, came, .. } = self.held.pop_front()?;
        let sighting = self.sightings.iter().position(|&(seen, until)| seen == signal && came < until);
        match sighting {
            Some(index) => _ = self.sightings.remove(index),
            None if signals::is_relayed(signal) => _ = self.unsighted.insert(signal, came),
            None => {}
        }
        Some((signal, sighting.is_some()))
    }
}

fn spawn() -> io::Result<(Pid, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    let traps: String = signals::relayed().map(|it| format!("trap 'say {it}' {it}; ")).collect();
    // Under its own name, `pkill sh` would pick it and the launcher, but no rank.
    let script = format!(
        "printf $0 > /proc/self/comm; say() {{ again=1; echo $1; kill -s CHLD $PPID; }}; {traps}\
         while read line || [ $again ]; do again=; done"
    );
    let mut command = Command::new("/bin/sh");
    command.arg0("signal-sentinel").args(["-c", &script]).env_clear().envs([shoal_os::launch::NESTED_SHELL]);
    command.stdin(OwnedFd::from(theirs.try_clone()?)).stdout(OwnedFd::from(theirs));
    command.stderr(Stdio::null()).process_group(0);
    shoal_os::launch::die_with_parent(&mut command);
    shoal_os::launch::start_unblocked(&mut command);
    Ok((Pid::from_child(&command.spawn()?), ours))
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const SIGNAL: i32 = Signal::USR1.as_raw();

    /// With the end on which the test plays the shell.
    fn played() -> (Sentinel, UnixStream) {
        let (ours, shell) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        shell.set_nonblocking(true).unwrap();
        (Sentinel { post: Some((process::getpid(), ours)), ..Sentinel::default() }, shell)
    }

    fn await_release(sentinel: &mut Sentinel, mut shells_turn: impl FnMut()) -> (i32, bool) {
        loop {
            thread::sleep(sentinel.next_due().unwrap() - Instant::now());
            sentinel.listen();
            if let Some(released) = sentinel.release() {
                return released;
            }
            shells_turn();
        }
    }

    fn report_if_nudged(shell: &mut UnixStream) {
        if shell.read_exact(&mut [0]).is_ok() {
            writeln!(shell, "{SIGNAL}").unwrap();
        }
    }

    /// The shell gets the signal just after it has read the first nudge.
    #[test]
    fn a_signal_that_the_shell_has_overlooked_is_not_passed_on() {
        let (mut sentinel, mut shell) = played();
        sentinel.hold(SIGNAL);
        shell.read_exact(&mut [0]).unwrap();
        assert_eq!(await_release(&mut sentinel, || report_if_nudged(&mut shell)), (SIGNAL, true));
    }

    /// The shell gets it just after it has read the nudges that came while the first signal was held.
    #[test]
    fn a_signal_that_comes_late_and_is_overlooked_does_not_swallow_the_next() {
        let (mut sentinel, mut shell) = played();
        let start = Instant::now();
        sentinel.hold(SIGNAL);
        assert_eq!(await_release(&mut sentinel, || ()), (SIGNAL, false));
        while shell.read_exact(&mut [0]).is_ok() {}
        while let Some(due) = sentinel.next_due() {
            assert!(
                due < Instant::now() + BROADCAST_LAG.max(start.elapsed() / 4),
                "the shell is left to sleep"
            );
            thread::sleep(due - Instant::now());
            assert_eq!(sentinel.release(), None);
            report_if_nudged(&mut shell);
            sentinel.listen();
        }
        let is_reported = !sentinel.sightings.is_empty();
        // A busy machine puts off the report, and a signal that followed it any sooner would rightly be taken for its twin.
        thread::sleep(start.elapsed().max(4 * BROADCAST_LAG));
        sentinel.hold(SIGNAL);
        if !is_reported {
            report_if_nudged(&mut shell);
        }
        assert!(!await_release(&mut sentinel, || ()).1, "the next signal is swallowed");
    }

    /// A known issue. The same calls are a signal to the launcher, and then one to every process, which the ranks have had.
    #[test]
    #[should_panic(expected = "is swallowed")]
    fn a_signal_that_closely_follows_a_slow_senders_is_passed_on() {
        let (mut sentinel, mut shell) = played();
        sentinel.hold(SIGNAL);
        assert_eq!(await_release(&mut sentinel, || ()), (SIGNAL, false));
        report_if_nudged(&mut shell);
        sentinel.hold(SIGNAL);
        assert!(!await_release(&mut sentinel, || ()).1, "the next signal is swallowed");
    }
}
