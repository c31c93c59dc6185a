//! Another process of this machine, by a pid that is known to mean that process here.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

use crate::descriptor::above_standard;

/// A process in this one's namespace of pids.
#[derive(Clone, Copy)]
pub struct Sibling(Pid);

impl Sibling {
    /// What names this process's namespace of pids, or zero if that cannot be found out.
    pub fn own_namespace() -> u64 {
        rustix::fs::stat(c"/proc/self/ns/pid").map_or(0, |about| about.st_ino)
    }

    /// The process that has `pid` in `namespace`, unless that number may mean another process here.
    pub fn new(pid: u32, namespace: u64) -> Option<Self> {
        Pid::from_raw(pid.cast_signed())
            .filter(|_| namespace != 0 && namespace == Self::own_namespace())
            .map(Self)
    }

    /// Its pid.
    pub fn pid(self) -> Pid {
        self.0
    }

    /// Whether all of its threads are known to have ended.
    pub fn is_gone(self) -> bool {
        match above_standard(|| pidfd_open(self.0, PidfdFlags::empty())) {
            Ok(process) => {
                poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
            }
            Err(_) => test_kill_process(self.0) == Err(Errno::SRCH),
        }
    }
}
