//! Running the launcher under a watchdog.

use std::io::{BufRead, BufReader, Read};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

pub const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");

/// Far more than any of these jobs needs, and far less than the sleeps that they must not wait for.
const TIMEOUT: Duration = Duration::from_secs(120);

/// `shoal run OPTIONS sh -c SCRIPT sh`, to which arguments for the script can be added.
pub fn shell(options: &str, script: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.arg("run").args(options.split_whitespace()).args(["sh", "-c", script, "sh"]);
    command
}

pub fn run(command: &mut Command) -> Outcome {
    Launcher::start(command).finish()
}

pub struct Launcher {
    pub child: Child,
    output: Option<BufReader<ChildStdout>>,
}

#[derive(Debug)]
pub struct Outcome {
    /// As a shell would give it.
    pub status: i32,
    pub output: String,
    pub errors: String,
}

impl Launcher {
    pub fn start(command: &mut Command) -> Self {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        Self { output: child.stdout.take().map(BufReader::new), child }
    }

    pub fn read_lines(&mut self, count: usize) -> Vec<String> {
        let lines: Vec<_> = self.output.as_mut().unwrap().lines().take(count).map(Result::unwrap).collect();
        assert_eq!(lines.len(), count, "the output ended early");
        lines
    }

    pub fn close_output(&mut self) {
        self.output = None;
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn finish(mut self) -> Outcome {
        self.child.stdin = None;
        let (output, errors) = (read_all(self.output.take()), read_all(self.child.stderr.take()));
        eventually("the launcher ends", || self.child.try_wait().unwrap().is_some());
        let status = self.child.wait().unwrap();
        let status = status.code().unwrap_or_else(|| 128 + status.signal().unwrap());
        Outcome { status, output: output.join().unwrap(), errors: errors.join().unwrap() }
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.child.kill();
    }
}

impl Outcome {
    pub fn sorted_lines(&self) -> Vec<&str> {
        let mut lines: Vec<_> = self.output.lines().collect();
        lines.sort();
        lines
    }

    #[track_caller]
    pub fn assert_one_line(&self, status: i32, text: &str) {
        assert!(
            self.status == status && self.errors.lines().count() == 1 && self.errors.contains(text),
            "{self:?}"
        );
    }
}

fn read_all(stream: Option<impl Read + Send + 'static>) -> JoinHandle<String> {
    thread::spawn(|| stream.map_or(String::new(), |stream| std::io::read_to_string(stream).unwrap()))
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// A process's state as `ps` gives it, or None if it has ended.
pub fn state(pid: &str) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|&state| state != 'Z')
}
