//! How a program has ended that is not the launcher's own child. Its wrapper may hide that.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;

use rustix::process::{Pid, PidfdFlags, Resource, getrlimit, pidfd_open};
use signal_hook::consts::SIGPIPE;

use crate::launch::limits::LATER_FILES;
use crate::launch::wire::Ending;

pub struct Wrapped {
    pub pid: Pid,
    handle: Option<OwnedFd>,
    /// The status with which it has said that it is ending. It cannot tell of SIGKILL or `exec`.
    pub last_word: Option<u8>,
}

impl Wrapped {
    pub fn new(pid: Pid) -> Self {
        // The launcher's other files come first.
        let is_affordable = |it: &OwnedFd| {
            getrlimit(Resource::Nofile).current.is_none_or(|most| it.as_raw_fd() as u64 + LATER_FILES < most)
        };
        Self { pid, handle: pidfd_open(pid, PidfdFlags::empty()).ok().filter(is_affordable), last_word: None }
    }

    /// As a shell would give it. Without the word of the kernel or of the program, it is not 0.
    pub fn status(&self) -> u8 {
        let reaped = self.handle.as_ref().and_then(|it| shoal_os::launch::status_of(it.as_fd()));
        // The program knows whether that came because its wrapper had read enough.
        let is_failure = |signal: &i32| *signal != SIGPIPE || self.last_word.is_none();
        let killed = reaped
            .and_then(|it| it.signal())
            .filter(is_failure)
            .map(|signal| Ending::Killed(signal).status());
        killed.or(reaped.and_then(|it| it.code()).map(|code| code as u8)).or(self.last_word).unwrap_or(1)
    }
}
