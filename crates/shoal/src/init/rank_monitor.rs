//! The rank monitor: a witness of one process, for the times at which no other rank would notice its crash.
//!
//! Only a process whose launcher [might miss that](super::task) has one. The first watches from the loading of the library
//! until start-up is over, or in a job of one until `MPI_Finalize`. The second watches from `MPI_Finalize` on.
//!
//! Its standard input is a socket, on which it gets the process's pidfd, and then what the process is at. The first also leaves if
//! that socket closes while the process lives, as at an `exec`, after which nobody could dismiss it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::{self, ExitStatus};
use std::sync::Mutex;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, send, socketpair};
use rustix::process::{Pid, PidfdFlags, Signal, getpid, pidfd_open};
use shoal_os::descriptor::{Checked, fill_standard};
use shoal_os::launch::status_of;

use super::descriptors::{receive_with_files, send_with_files};
use super::task::{Lever, Task, stat_field};
use super::{node_monitor, outlet};

// What the process is at.
const LOADED: u8 = 0;
/// It is in MPI, and behind a wrapper. So an exit with another status than 0 is a hidden failure too.
const WRAPPED: u8 = 1;
const FINALIZING: u8 = 2;
/// Others watch it now.
const DISMISSED: u8 = 3;

/// The first monitor's socket, and the process that it watches. That is another in a child from `fork`.
static FIRST: Mutex<Option<(Checked, u32)>> = Mutex::new(None);

/// For the moment at which the library is loaded, in a program that is linked with it.
pub fn watch_from_loading() {
    watch_start(false);
}

/// For the moment at which the program asks for MPI.
pub(crate) fn watch_startup() {
    watch_start(true);
}

fn watch_start(has_asked: bool) {
    let Some(task) = Task::find(false).filter(|task| task.hides_crashes) else { return };
    let stage = if has_asked && task.is_wrapper { WRAPPED } else { LOADED };
    let Ok(mut first) = FIRST.lock() else { return };
    if !first.as_ref().is_some_and(|(socket, watched)| *watched == process::id() && tell(socket, stage)) {
        // A program that uses the Rust API has no installed tree to start it from.
        *first = summon(task.lever, stage).ok().map(|socket| (Checked::seldom_used(socket), process::id()));
    }
}

/// From now on other ranks notice a crash, and may recover from it.
pub(crate) fn dismiss() {
    if let Ok(mut first) = FIRST.lock()
        && let Some((socket, _)) = first.take_if(|(_, watched)| *watched == process::id())
    {
        tell(&socket, DISMISSED);
    }
}

/// From now on the other ranks may finish well though this one crashes.
pub(crate) fn watch_the_end(lever: Lever) {
    let _ = summon(lever, FINALIZING);
}

fn tell(socket: &Checked, stage: u8) -> bool {
    socket.get().is_ok_and(|socket| send(socket, &[stage], SendFlags::NOSIGNAL).is_ok())
}

fn summon(lever: Lever, stage: u8) -> io::Result<OwnedFd> {
    fill_standard();
    let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let handle = pidfd_open(getpid(), PidfdFlags::empty())?;
    send_with_files(&ours, &[stage], &[handle.as_fd()], SendFlags::empty())?;
    let option = format!("--process={}", getpid());
    node_monitor::start(node_monitor::own_command(), theirs, Some(lever), Some(option)).map(|()| ours)
}

/// Is the monitor of `process`.
pub fn attend(process: i32, lever: Lever) -> io::Result<()> {
    outlet::note_given_streams();
    let (socket, mut stage) = (io::stdin(), [LOADED]);
    let handle = receive_with_files(&socket, &mut stage).and_then(|(_, mut files, _)| files.pop());
    let (handle, pid) = handle.zip(Pid::from_raw(process.max(0))).ok_or(io::ErrorKind::InvalidInput)?;
    let mut watched = [PollFd::new(&handle, PollFlags::IN), PollFd::new(&socket, PollFlags::IN)];
    while stage != [FINALIZING] {
        retry_on_intr(|| poll(&mut watched, None))?;
        if receive_with_files(&socket, &mut stage).is_none() {
            break;
        }
    }
    if stage == [DISMISSED] || stage != [FINALIZING] && !is_ending(pid) {
        return Ok(());
    }
    retry_on_intr(|| poll(&mut watched[..1], None))?;
    // Until its parent has collected it, only `/proc` can tell.
    let of_zombie = stat_field(pid, 52).and_then(|it| it.parse().ok()).map(ExitStatus::from_raw);
    let is_failure = |status: &ExitStatus| match status.signal() {
        Some(signal) => signal != Signal::PIPE.as_raw() || !outlet::has_lost_reader(),
        None => stage == [WRAPPED] && !status.success(),
    };
    match status_of(handle.as_fd()).or(of_zombie) {
        Some(status) if is_failure(&status) => lever.pull(&format!("process {pid} has ended with {status}")),
        None if stage == [WRAPPED] => lever.pull(&format!("process {pid} has ended without MPI_Finalize")),
        _ => {}
    }
    Ok(())
}

/// A process's files close a moment before it has ended.
fn is_ending(process: Pid) -> bool {
    const PF_EXITING: u64 = 4;
    stat_field(process, 9)
        .and_then(|flags| flags.parse().ok())
        .is_none_or(|flags: u64| flags & PF_EXITING != 0)
}
