//! The node monitor: a small process that outlives the node's ranks, and tells the other nodes that they have
//! all ended.
//!
//! `shoal run` does that itself, for a library of its own build.
//! Under another launcher each node leader starts `shoal witness`, from
//! the tree that the library is installed in. Without it a node whose ranks all crash is only silent, and
//! counts against a quorum.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};
use shoal_os::launch::keep_from_children;
use shoal_os::process::with_signals_blocked;

use super::handover;
use super::limits::{NODE_MONITOR_INTERVAL, NODE_MONITOR_POLL};

/// Starts a node monitor, with whatever `hand_over` has sent on the socket that it is given.
pub(super) fn summon(hand_over: impl FnOnce(RawFd) -> io::Result<()>) -> io::Result<()> {
    let (theirs, ours) = handover::sockets()?;
    hand_over(ours.as_raw_fd())?;
    start(shoal_command("self", Some((detach as fn() -> _) as usize)), theirs)
}

/// Starts the node monitor of the library that `rank` has loaded, whose node waits on `socket`.
pub(super) fn summon_for(rank: Pid, socket: OwnedFd) -> io::Result<()> {
    start(shoal_command(&rank.as_raw_nonzero().to_string(), None), socket)
}

fn start(shoal: Option<PathBuf>, socket: OwnedFd) -> io::Result<()> {
    let mut command = Command::new(shoal.ok_or(io::ErrorKind::NotFound)?);
    // A profiler or a library that is preloaded is meant for the ranks.
    command.args(["witness", "--detach"]).env_remove("LD_PRELOAD").current_dir("/");
    command.stdin(socket).stdout(Stdio::null()).stderr(Stdio::null());
    // It must outlive any signal that the ranks may.
    with_signals_blocked(|| command.spawn())?.wait().map(drop)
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
    Command::new(shoal_os::launch::own_executable()).arg("witness").spawn().map(drop)
}

/// Takes a node off standard input, waits until all its processes have ended, and announces that. It also
/// announces an end that leaves only stopped processes.
pub fn attend() -> io::Result<()> {
    let node =
        handover::receive(io::stdin(), None).and_then(Result::ok).ok_or(io::ErrorKind::InvalidInput)?;
    let mut announced = 0;
    while let Some(pid) = node.living_pid() {
        let ends = node.unattended_ends();
        if ends > announced {
            announced = ends;
            node.announce_end(|_| true)?;
        }
        if has_ended_soon(pid) && node.living_pid() == Some(pid) {
            return Ok(()); // It has died in start-up, so there is no job.
        }
    }
    node.announce_end(|_| true)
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
