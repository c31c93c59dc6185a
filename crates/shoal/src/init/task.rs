//! Making a failure count with a launcher that is not Shoal's.
//!
//! Such a launcher sees only how its own child ends, the *task*. That may be a wrapper such as `./model | tee log`, whose
//! status is that of `tee`. And Open MPI's `mpirun` overlooks every death by a signal, if it is to let survivors go on.

use std::str::FromStr;
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use shoal_os::process::lineage;

use super::limits::FAILURE_GRACE;
use super::outlet;

const DAEMONS: [&str; 4] = ["slurmstepd", "hydra_pmi_proxy", "prterun", "prted"];

/// A task whose launcher might miss a failure of this process.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub lever: Lever,
    /// Whether even this process's exit status may go unseen.
    pub is_wrapper: bool,
    /// A wrapper that is no pipeline does not. It gets the program's status, and may act on it.
    pub hides_crashes: bool,
}

/// A signal that gives the job a status other than 0.
#[derive(Clone, Copy, Debug)]
pub struct Lever {
    process: Pid,
    /// This tells the process from a later one with its number.
    birth: u64,
    signal: Signal,
}

impl Task {
    /// `None` if the launcher sees for itself how this process ends, in a job of so many `processes`.
    pub fn find(processes: usize) -> Option<Self> {
        let name = |process: &str| fs::read_to_string(format!("/proc/{process}/comm")).unwrap_or_default();
        let mut generations = lineage().zip(lineage().skip(1));
        let (task, daemon) = generations.find(|(_, parent)| DAEMONS.contains(&name(parent).trim()))?;
        // A sole task may be an interactive shell, or run a suite of tests.
        let is_wrapper = processes > 1 && task != "self" && name(&task).trim() != "shoal-shield";
        if !is_of_this_rank(&task) {
            None
        } else if may_overlook_signals(&daemon, name(&daemon).trim()) {
            // In that mode it overlooks `PMIx_Abort` too.
            Some(Self { lever: Lever::new(&daemon, Signal::TERM)?, is_wrapper, hides_crashes: true })
        } else {
            let lever = Lever::new(&task, Signal::KILL).filter(|_| is_wrapper)?;
            Some(Self { lever, is_wrapper, hides_crashes: is_piped_within(&task) })
        }
    }
}

impl Lever {
    fn new(process: &str, signal: Signal) -> Option<Self> {
        let process = Pid::from_raw(process.parse().ok()?)?;
        Some(Self { process, birth: birth(process)?, signal })
    }

    /// The launcher may then kill the other ranks, so they get a moment first.
    pub(crate) fn pull(self) {
        thread::sleep(FAILURE_GRACE);
        if birth(self.process) == Some(self.birth) {
            let _ = kill_process(self.process, self.signal);
            // `mpirun` still gives 0 if the job's output ends before it has acted on the signal.
            thread::sleep(FAILURE_GRACE);
        }
    }

    /// As a word of a command.
    pub(super) fn word(self) -> String {
        format!("{}:{}:{}", self.process, self.birth, self.signal.as_raw())
    }
}

impl FromStr for Lever {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        let mut numbers = word.split(':');
        let mut read = || {
            Some(Self {
                process: Pid::from_raw(numbers.next()?.parse().ok().filter(|&pid| pid > 0)?)?,
                birth: numbers.next()?.parse().ok()?,
                signal: Signal::from_named_raw(numbers.next()?.parse().ok()?)?,
            })
        };
        read().ok_or("only the library can start a witness")
    }
}

/// Only `mpirun` itself shows its options, and not its daemon on another node. A daemon that serves other jobs too is left alone.
fn may_overlook_signals(daemon: &str, name: &str) -> bool {
    let asks_for_it = |file| {
        let words = fs::read(format!("/proc/{daemon}/{file}")).unwrap_or_default();
        let words = String::from_utf8_lossy(&words).to_lowercase();
        ["recoverable", "enable-recovery", "continuous", "with-ft"].iter().any(|it| words.contains(it))
    };
    match name {
        "prterun" => ["cmdline", "environ"].into_iter().any(asks_for_it),
        "prted" => env::var("PMIX_NAMESPACE").is_ok_and(|job| job.starts_with("prterun-")),
        _ => false,
    }
}

fn is_piped_within(task: &str) -> bool {
    [1, 2].into_iter().any(|stream| outlet::is_other_pipe(stream, task))
}

/// False if another launcher stands between that process and this one.
fn is_of_this_rank(process: &str) -> bool {
    let settings = fs::read(format!("/proc/{process}/environ")).unwrap_or_default();
    let theirs = |name: &str| {
        settings.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="))
    };
    let is_same = |name| env::var(name).ok().as_ref().map(String::as_bytes) == theirs(name);
    ["PMI_RANK", "PMI_ID", "PMIX_RANK", "PMIX_NAMESPACE", "PMI_SHOAL_STATUS"].into_iter().all(is_same)
}

fn birth(process: Pid) -> Option<u64> {
    stat_field(process, 22)?.parse().ok()
}

/// As proc_pid_stat(5) numbers them, from the third.
pub(super) fn stat_field(process: Pid, number: usize) -> Option<String> {
    let stat = fs::read(format!("/proc/{process}/stat")).ok()?;
    Some(String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split_whitespace().nth(number - 3)?.into())
}
