//! The node monitor: a small process that outlives the node's ranks, and tells the other nodes that they have
//! all ended.
//!
//! `shoal run` does that itself, for a library of its own build.
//! Under another launcher each node leader starts `shoal witness`, from
//! the tree that the library is installed in. Without it a node whose ranks all crash is only silent, and
//! counts against a quorum.
//!
//! Where the launcher [might miss a crash](super::task), a monitor also tells it when no rank is left to do so.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs, io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};
use rustix::stdio::{dup2_stderr, dup2_stdout};
use shoal_os::launch::keep_from_children;
use shoal_os::unnoticed;
use shoal_transport::control::Unheard;

use super::limits::{NODE_MONITOR_INTERVAL, NODE_MONITOR_POLL};
use super::task::Lever;
use super::{handover, outlet};

/// Starts a node monitor, with whatever `hand_over` has sent on the socket that it is given.
pub(super) fn summon(
    lever: Option<Lever>,
    hand_over: impl FnOnce(RawFd) -> io::Result<()>,
) -> io::Result<()> {
    let (theirs, ours) = handover::sockets()?;
    hand_over(ours.as_raw_fd())?;
    start(own_command(), theirs, lever, None)
}

/// Starts the node monitor of the library that `rank` has loaded, whose node waits on `socket`.
pub(super) fn summon_for(rank: Pid, socket: OwnedFd) -> io::Result<()> {
    start(shoal_command(&rank.as_raw_nonzero().to_string(), None), socket, None, None)
}

pub(super) fn has_library(process: &str) -> bool {
    shoal_command(process, None).is_some()
}

pub(super) fn own_command() -> Option<PathBuf> {
    shoal_command("self", Some((detach as fn() -> _) as usize))
}

pub(super) fn start(
    shoal: Option<PathBuf>,
    input: OwnedFd,
    lever: Option<Lever>,
    option: Option<String>,
) -> io::Result<()> {
    let mut command = Command::new(shoal.ok_or(io::ErrorKind::NotFound)?);
    // A profiler or a library that is preloaded is meant for the ranks.
    command.args(["witness", "--detach"]).args(option).env_remove("LD_PRELOAD").current_dir("/").stdin(input);
    match lever {
        // Neither a pipeline nor `mpirun` ends while the monitor has the rank's output open.
        Some(lever) => {
            command.arg("--lever").arg(lever.word()).stdout(outlet::share(1)).stderr(outlet::share(2))
        }
        None => command.stdout(Stdio::null()).stderr(Stdio::null()),
    };
    // It must outlive any signal that the ranks may.
    unnoticed::run(&mut || command.status().map(drop))
}

/// `PREFIX/bin/shoal`, if `process` has the library in `PREFIX/lib`, and has it at any address that is given.
/// The wheel has a copy in `PREFIX/lib/shoal` too.
fn shoal_command(process: &str, address: Option<usize>) -> Option<PathBuf> {
    let maps = fs::read(format!("/proc/{process}/maps")).ok()?;
    String::from_utf8_lossy(&maps).lines().find_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
        let is_meant = (start?..end?).contains(&address.or(start)?);
        let file = Path::new(&line[line.find('/').filter(|_| is_meant)?..]);
        let is_library = file.file_name()?.as_encoded_bytes().starts_with(b"libmpi_abi.so");
        let prefix = file.ancestors().nth(if file.parent()?.ends_with("lib/shoal") { 3 } else { 2 })?;
        is_library.then(|| prefix.join("bin/shoal"))
    })
}

/// Starts the node monitor proper, which is then no child of the program's, since that may wait for all of
/// those. It gets none of the program's files either: launchers learn of a crash from the closing of one.
pub fn detach() -> io::Result<()> {
    let descriptors = fs::read_dir("/proc/self/fd")?.flatten();
    let descriptors = descriptors.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    descriptors.filter(|&descriptor| descriptor > 2).for_each(keep_from_children);
    Command::new(shoal_os::launch::own_executable())
        .arg("witness")
        .args(env::args_os().skip(3))
        .spawn()
        .map(drop)
}

/// Takes a node off standard input, waits until all its processes have ended, and announces that. It also
/// announces an end that leaves only stopped processes.
pub fn attend(lever: Option<Lever>) -> io::Result<()> {
    let node =
        handover::receive(io::stdin(), None).and_then(Result::ok).ok_or(io::ErrorKind::InvalidInput)?;
    let mut announced = 0;
    let is_job_lost = loop {
        let Some(pid) = node.living_pid() else {
            // To try again may take minutes, for which the launcher is not to wait.
            node.announce_end(|unheard| {
                unheard.is_surprising()
                    && !node.is_job_lost()
                    && !has_outlived_slurms_task()
                    && release_output().is_ok()
            })?;
            break node.is_job_lost();
        };
        let ends = node.unattended_ends();
        if ends > announced {
            announced = ends;
            node.announce_end(Unheard::is_surprising)?;
        }
        if has_ended_soon(pid) && node.living_pid() == Some(pid) {
            break true; // It has died in start-up, so there is no job.
        }
    };
    if let Some(lever) = lever.filter(|_| is_job_lost) {
        lever.pull("no rank has outlived a crash");
    }
    Ok(())
}

/// Slurm may then give the node to another job, and not every site has it kill what is left.
fn has_outlived_slurms_task() -> bool {
    env::var("SLURM_TASK_PID").is_ok_and(|task| !Path::new("/proc").join(task).exists())
}

fn release_output() -> io::Result<()> {
    let null = fs::File::create("/dev/null")?;
    Ok(dup2_stdout(&null).and(dup2_stderr(&null))?)
}

fn has_ended_soon(pid: u32) -> bool {
    let Some(pid) = Pid::from_raw(pid.cast_signed()) else { return true };
    let process = match pidfd_open(pid, PidfdFlags::empty()) {
        Ok(process) => process,
        Err(Errno::SRCH) => return true,
        // Kernels before 5.3 lack the call, and some containers forbid it.
        Err(_) => {
            thread::sleep(NODE_MONITOR_POLL);
            return test_kill_process(pid) == Err(Errno::SRCH);
        }
    };
    poll(&mut [PollFd::new(&process, PollFlags::IN)], Timespec::try_from(NODE_MONITOR_INTERVAL).ok().as_ref())
        == Ok(1)
}
