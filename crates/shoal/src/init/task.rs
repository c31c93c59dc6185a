//! Making a failure count with a launcher that is not Shoal's.
//!
//! Such a launcher sees only how its own child ends, the *task*. That may be a wrapper such as `./model | tee log`, whose
//! status is that of `tee`. And Open MPI's `mpirun` overlooks every death by a signal, if it is to let survivors go on.

use std::str::FromStr;
use std::{env, fs, mem, thread};

use rustix::process::{Pid, Signal, kill_process};
use shoal_os::process::{lineage, name};

use super::limits::FAILURE_GRACE;
use super::{node_monitor, outlet};
use crate::progress::report;

const DAEMONS: [&str; 4] = ["slurmstepd", "hydra_pmi_proxy", "prterun", "prted"];
const SHIELD: &str = "shoal-shield";

/// A task whose launcher might miss a failure of this process.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub lever: Lever,
    /// Whether even this process's exit status may go unseen.
    pub is_wrapper: bool,
    /// A wrapper that is no pipeline does not. It gets the program's status, and may act on it.
    pub hides_crashes: bool,
    /// Whether its launcher overlooks an abort, whose status a pipeline then hides.
    pub hides_aborts: bool,
}

/// A signal that gives the job a status other than 0.
#[derive(Clone, Copy, Debug)]
pub struct Lever {
    process: Pid,
    /// This tells the process from a later one with its number.
    birth: u64,
    signal: Signal,
    /// Whether only a filter counts as hiding a failure, and not a parent that reads the pipe itself, as `ctest` does.
    needs_filter: bool,
}

impl Task {
    /// `None` if the launcher sees for itself how this process ends.
    ///
    /// Unless the process is known to be one of several ranks, it may be but one of many things that its task runs.
    pub fn find(has_siblings: bool) -> Option<Self> {
        if crate::link::is_kept() {
            return None;
        }
        let (task, daemon) = task_and_daemon()?;
        let is_wrapper = task != "self" && name(&task) != SHIELD;
        let (is_piped, needs_filter) = (is_wrapper && is_piped_within(&task), is_wrapper && !has_siblings);
        if needs_filter && (!is_piped || is_incidental(&task, &daemon)) {
            None
        } else if may_overlook_signals(&daemon) {
            // In that mode it overlooks `PMIx_Abort` too.
            let lever = Lever::new(&daemon, Signal::TERM, needs_filter)?;
            Some(Self { lever, is_wrapper, hides_crashes: true, hides_aborts: is_piped })
        } else {
            let lever = Lever::new(&task, Signal::KILL, needs_filter).filter(|_| is_wrapper)?;
            Some(Self { lever, is_wrapper, hides_crashes: is_piped, hides_aborts: false })
        }
    }
}

impl Lever {
    fn new(process: &str, signal: Signal, needs_filter: bool) -> Option<Self> {
        let process = Pid::from_raw(process.parse().ok()?)?;
        Some(Self { process, birth: birth(process)?, signal, needs_filter })
    }

    /// The launcher may then kill the other ranks, so they get a moment first.
    pub(crate) fn pull(self, reason: &str) {
        if birth(self.process) != Some(self.birth) || self.needs_filter && !outlet::has_filter(self.process) {
            return;
        }
        let victim = name(&self.process.to_string());
        report(&format!("{reason}, which the launcher might miss; ending `{victim}`"));
        thread::sleep(FAILURE_GRACE);
        if birth(self.process) == Some(self.birth) {
            let _ = kill_process(self.process, self.signal);
            // `mpirun` still gives 0 if the job's output ends before it has acted on the signal.
            thread::sleep(FAILURE_GRACE);
        }
    }

    /// As a word of a command.
    pub(super) fn word(self) -> String {
        format!("{}:{}:{}:{}", self.process, self.birth, self.signal.as_raw(), self.needs_filter)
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
                needs_filter: numbers.next()?.parse().ok()?,
            })
        };
        read().ok_or("only the library can start a witness")
    }
}

/// Whether this process belongs to a task of Slurm, Hydra or Open MPI, with no other launcher in between.
pub(super) fn is_innermost() -> bool {
    task_and_daemon().is_some()
}

fn task_and_daemon() -> Option<(String, String)> {
    let mut generations = lineage()
        .skip(1)
        .scan("self".to_owned(), |child, parent| Some((mem::replace(child, parent.clone()), parent)));
    generations
        .find(|(_, parent)| DAEMONS.contains(&&*name(parent)))
        .filter(|(task, _)| is_of_this_rank(task))
}

/// Only `mpirun` itself shows its options, and not its daemon on another node. A daemon that serves other jobs too is left alone.
fn may_overlook_signals(daemon: &str) -> bool {
    let asks_for_it = |file| {
        let words = fs::read(format!("/proc/{daemon}/{file}")).unwrap_or_default();
        let words = String::from_utf8_lossy(&words).to_lowercase();
        ["recoverable", "enable-recovery", "continuous", "with-ft"].iter().any(|it| words.contains(it))
    };
    match &*name(daemon) {
        "prterun" => ["cmdline", "environ"].into_iter().any(asks_for_it),
        "prted" => env::var("PMIX_NAMESPACE").is_ok_and(|job| job.starts_with("prterun-")),
        _ => false,
    }
}

/// Whether this process was run by a batch script, at a terminal or by an MPI program, and so is not what was launched.
fn is_incidental(task: &str, daemon: &str) -> bool {
    let mut wrappers = lineage().skip(1).take_while(|process| process != daemon);
    name(daemon) == "slurmstepd" && env::var_os("SLURM_STEP_ID").is_none()
        || fs::read_link(format!("/proc/{task}/fd/0")).is_ok_and(|input| input.starts_with("/dev/pts"))
        || wrappers.any(|process| node_monitor::has_library(&process))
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
