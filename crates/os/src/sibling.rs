//! Another process of this machine, by a pid that is known to mean that process here.

use rustix::process::Pid;

/// A process in this one's namespace of pids.
#[derive(Clone, Copy)]
pub struct Sibling(pub(crate) Pid);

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
}
