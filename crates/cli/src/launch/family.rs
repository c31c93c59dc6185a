//! Finding a process's descendants, and leaving none behind.
//!
//! Process groups are not enough, since a program can leave its group, as `timeout` does. But a *subreaper* becomes the
//! parent of every descendant whose own parent dies, so all that it has started stay in its family.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};

/// After `unshare --pid` without `--mount-proc`, the numbers in `/proc` are those of other processes.
static IS_PROC_OURS: LazyLock<bool> = LazyLock::new(|| {
    fs::read_link("/proc/self").is_ok_and(|pid| pid.as_os_str() == &*std::process::id().to_string())
});

/// While it lives, this process inherits its orphaned descendants. Dropping it kills every descendant.
///
/// It is only for a process that the launcher has started. The supervisor may have been born with children, such as
/// the `gzip` of `> >(gzip > log.gz)`.
pub struct Orphans(());

pub fn adopt() -> io::Result<Orphans> {
    process::set_child_subreaper(Some(process::getpid()))?;
    Ok(Orphans(()))
}

impl Drop for Orphans {
    fn drop(&mut self) {
        while process::wait(WaitOptions::NOHANG).err() != Some(Errno::CHILD) {
            // A child's number is not reused before it is reaped here, so no stranger can be hit.
            let mut killed = children_of_all().remove(&process::getpid()).unwrap_or_default();
            killed.retain(|child| process::kill_process(child.pid, Signal::KILL).is_ok());
            if killed.is_empty() {
                return; // What remains has become another user's, as under sudo.
            }
            for child in killed {
                let _ = rustix::io::retry_on_intr(|| process::waitpid(Some(child.pid), WaitOptions::empty()));
            }
        }
    }
}

/// A process, as it was at one look.
#[derive(Clone)]
pub struct Process {
    pub pid: Pid,
    pub name: String,
    pub parent: Option<Pid>,
    pub group: Option<Pid>,
    pub session: Option<Pid>,
    pub is_stopped: bool,
    is_zombie: bool,
    /// When it began, which tells it from a later process with the same number.
    birth_ticks: u64,
}

impl Process {
    /// The file begins `PID (NAME) STATE PARENT GROUP SESSION`, and the name can hold any bytes.
    pub fn find(pid: Pid) -> Option<Self> {
        if !*IS_PROC_OURS {
            return None;
        }
        let stat = fs::read(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
        let fields: Vec<_> = rest.split(' ').collect();
        let (threads, birth_ticks) = (*fields.get(17)?, fields.get(19)?.parse().ok()?);
        let [parent, group, session] =
            [1, 2, 3].map(|index| fields[index].parse().ok().filter(|&raw| raw > 0).and_then(Pid::from_raw));
        // The state is only the first thread's.
        let (is_stopped, is_zombie) = (fields[0] == "T", fields[0] == "Z" && threads == "1");
        Some(Self { pid, name: name.into(), parent, group, session, is_stopped, is_zombie, birth_ticks })
    }

    /// Whether its standard input is a pipe, other than the job's own input. Those of ksh93 are sockets.
    pub fn is_filter(&self) -> bool {
        let input =
            |pid: Pid| fs::read_link(format!("/proc/{}/fd/0", pid.as_raw_nonzero())).unwrap_or_default();
        let own = input(self.pid);
        ["pipe:", "socket:"].iter().any(|kind| own.to_string_lossy().starts_with(kind))
            && own != input(process::getpid())
    }

    /// The same process as it is now, unless it has ended.
    pub fn again(&self) -> Option<Self> {
        Self::find(self.pid).filter(|now| now.birth_ticks == self.birth_ticks && !now.is_zombie)
    }
}

/// Whether whoever picks processes by their session, their cgroup or their descent gets both of these or neither.
pub fn are_together(one: &Process, other: &Process) -> bool {
    let cgroups = |process: &Process| fs::read(format!("/proc/{}/cgroup", process.pid.as_raw_nonzero())).ok();
    one.session == other.session && cgroups(one) == cgroups(other)
}

/// This process's living descendants, each after its parent.
pub fn descendants() -> Vec<Process> {
    descendants_of(process::getpid())
}

pub fn descendants_of(ancestor: Pid) -> Vec<Process> {
    let mut children = children_of_all();
    let mut family = children.remove(&ancestor).unwrap_or_default();
    let mut next = 0;
    while let Some(member) = family.get(next) {
        family.extend(children.remove(&member.pid).unwrap_or_default());
        next += 1;
    }
    family.retain(|member| !member.is_zombie);
    family
}

/// Not every kernel has `/proc/self/task/*/children`, so each process is asked for its parent.
fn children_of_all() -> HashMap<Pid, Vec<Process>> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    let mut children = HashMap::<_, Vec<_>>::new();
    for process in pids.filter_map(Process::find) {
        if let Some(parent) = process.parent {
            children.entry(parent).or_default().push(process);
        }
    }
    children
}
