//! Where a standard stream leaves the program. That is behind any filter that the program has started, as by `popen("gzip")`.
//!
//! A witness must not keep such a filter's input open, since the program may wait for the filter to end.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::process::Stdio;
use std::sync::OnceLock;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, fstat, open};
use rustix::process::Pid;
use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};

use super::task::stat_field;

/// The devices and inodes of the output and errors that this process was given.
static GIVEN: OnceLock<[Option<(u64, u64)>; 2]> = OnceLock::new();

/// For the earliest moment, before the program can put a filter of its own in their place. Only the first call counts.
pub fn note_given_streams() {
    GIVEN.get_or_init(|| [stdout(), stderr()].map(identity));
}

fn identity(stream: impl AsFd) -> Option<(u64, u64)> {
    fstat(stream).ok().map(|stat| (stat.st_dev, stat.st_ino))
}

/// Whether `stream` leaves by a pipe that is not `process`'s own. Those of ksh93 are sockets.
pub(super) fn is_other_pipe(stream: u8, process: &str) -> bool {
    let own = file(&behind_filter(stream).unwrap_or_else(|| link("self", stream)));
    own.zip(file(&link(process, stream))).is_some_and(|(own, theirs)| {
        own != theirs && ["pipe:", "socket:"].iter().any(|it| own.starts_with(it))
    })
}

/// Whether a process has this one's output or errors for its input. The ends of a socket have different names, so any will do
/// that a child of `shell` reads.
pub(super) fn has_filter(shell: Pid) -> bool {
    let own: Vec<_> = [1, 2].into_iter().filter_map(|stream| file(&link("self", stream))).collect();
    let is_socket = |file: &String| file.starts_with("socket:");
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).any(
        |pid| match file(&link(&pid.to_string(), 0)) {
            Some(input) if is_socket(&input) => {
                own.iter().any(is_socket) && stat_field(pid, 4) == Some(shell.to_string())
            }
            input => input.is_some_and(|input| input.starts_with("pipe:") && own.contains(&input)),
        },
    )
}

/// Whether the reader of a stream that this process was given has left, as `head` does. A SIGPIPE is then the wrapper's own choice.
pub(crate) fn has_lost_reader() -> bool {
    lost_readers().contains(&true)
}

/// Puts `/dev/null` in the place of each such stream, and returns whether there was any. A signal handler may call it.
pub(crate) fn discard_unread_streams() -> bool {
    let [output, errors] = lost_readers();
    (output || errors)
        && open(c"/dev/null", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).is_ok_and(|null| {
            (!output || dup2_stdout(&null).is_ok()) && (!errors || dup2_stderr(&null).is_ok())
        })
}

fn lost_readers() -> [bool; 2] {
    let mut streams = [stdout(), stderr()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::empty()));
    let _ = poll(&mut streams, Some(&Timespec::default()));
    let is_given = |stream: &PollFd| GIVEN.get().is_some_and(|given| given.contains(&identity(stream)));
    streams.map(|stream| is_given(&stream) && stream.revents().intersects(PollFlags::ERR | PollFlags::HUP))
}

/// What a child needs to keep the outlet of `stream` open.
pub(super) fn share(stream: u8) -> Stdio {
    let Some(outlet) = behind_filter(stream) else { return Stdio::inherit() };
    let pipe = file(&outlet).filter(|it| it.starts_with("pipe:"));
    pipe.and_then(|_| File::options().write(true).open(outlet).ok()).map_or_else(Stdio::null, Stdio::from)
}

/// The output of the last of this process's children that `stream` goes through.
fn behind_filter(stream: u8) -> Option<String> {
    let mut children = Vec::from_iter(shoal_os::process::children("self").iter().map(Pid::to_string));
    let mut outlet = None::<String>;
    while let Some(pipe) =
        file(outlet.as_ref().unwrap_or(&link("self", stream))).filter(|it| !it.starts_with('/'))
        && let Some(reader) = children.iter().position(|it| file(&link(it, 0)).as_ref() == Some(&pipe))
    {
        outlet = Some(link(&children.swap_remove(reader), 1));
    }
    outlet
}

fn link(process: &str, descriptor: u8) -> String {
    format!("/proc/{process}/fd/{descriptor}")
}

fn file(link: &str) -> Option<String> {
    Some(fs::read_link(link).ok()?.to_string_lossy().into_owned())
}
