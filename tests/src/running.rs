//! A job that runs while a test looks at it.

use std::fs;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use crate::turn::Turn;

/// The job ends when this is dropped.
pub struct Running {
    launcher: Child,
    log: NamedTempFile,
    _turn: Turn,
}

impl Running {
    /// Starts a launcher, and waits until the job has printed `cue`.
    pub(crate) fn start(command: &mut Command, cue: &str, timeout: Duration, turn: Turn) -> Self {
        let log = NamedTempFile::new().expect("there is a temporary directory");
        let [stdout, stderr] = [(); 2].map(|()| log.as_file().try_clone().expect("there are descriptors"));
        let launcher = command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn();
        let mut job = Self { launcher: launcher.expect("the launcher starts"), log, _turn: turn };
        let deadline = Instant::now() + timeout;
        while let printed = job.printed()
            && !printed.contains(cue)
        {
            let is_running = job.launcher.try_wait().is_ok_and(|status| status.is_none());
            assert!(is_running && Instant::now() < deadline, "{command:?} never said `{cue}`:\n{printed}");
            thread::sleep(Duration::from_millis(20));
        }
        job
    }

    /// Waits until the job has printed `cue` too.
    #[track_caller]
    pub fn await_cue(&self, cue: &str) {
        self.await_printed(cue, |printed| printed.contains(cue));
    }

    /// Waits until something `holds` of all that the job has printed. `what` is for the error.
    #[track_caller]
    pub fn await_printed(&self, what: &str, holds: impl Fn(&str) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(100);
        while !holds(&self.printed()) {
            assert!(Instant::now() < deadline, "the job never said `{what}`:\n{}", self.printed());
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// Waits until the job has ended by itself, and returns the launcher's status and all that the job has printed.
    #[track_caller]
    pub fn await_end(mut self) -> (ExitStatus, String) {
        let deadline = Instant::now() + Duration::from_secs(100);
        loop {
            if let Some(status) = self.launcher.try_wait().expect("the launcher is our child") {
                return (status, self.printed());
            }
            assert!(Instant::now() < deadline, "the job has not ended:\n{}", self.printed());
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// Sends the launcher a signal, and returns its status and all that the job has printed.
    pub fn end_with(mut self, signal: Signal) -> (ExitStatus, String) {
        kill_process(Pid::from_child(&self.launcher), signal).expect("the launcher is our child");
        let status = self.launcher.wait().expect("the launcher is our child");
        (status, self.printed())
    }

    /// All that the job has printed so far.
    pub fn printed(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// The launcher's.
    pub fn pid(&self) -> u32 {
        self.launcher.id()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.launcher.try_wait().is_ok_and(|status| status.is_none()) {
            let _ = kill_process(Pid::from_child(&self.launcher), Signal::TERM);
            let _ = self.launcher.wait();
        }
    }
}
