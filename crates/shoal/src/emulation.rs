//! The emulated links of `shoal run`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// How every node is joined to the emulated switch. The default is a perfect link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    /// From one node to another, one way.
    pub latency: Duration,
    /// The limit on a node's traffic, in each direction.
    pub bits_per_second: Option<std::num::NonZeroU64>,
}

/// The state of a machine's emulated links, in memory that the launcher shares with all its processes.
///
/// Processes find their nodes on it by name. Faults name a node by its index among the names given to
/// [`create`](Self::create), and `None` stands for every node.
#[derive(Debug)]
pub struct Switchboard(OwnedFd);

impl Switchboard {
    /// A switchboard for the nodes of this machine.
    pub fn create(_names: &[String], _link: Link) -> io::Result<Self> {
        Ok(Self(rustix::fs::memfd_create("shoal-switchboard", rustix::fs::MemfdFlags::CLOEXEC)?))
    }

    /// Maps the switchboard that the launcher passed down.
    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        Ok(Self(descriptor))
    }

    /// Holds all traffic in one direction.
    pub fn cut(&self, _from: Option<usize>, _to: Option<usize>) {}

    /// Undoes cuts in one direction.
    pub fn heal(&self, _from: Option<usize>, _to: Option<usize>) {}

    /// Flips a bit in each of the next frames that a node sends.
    pub fn corrupt(&self, _node: usize, _frames: u64) {}
}

/// The descriptor to pass down. It is closed on exec unless the launcher says otherwise.
impl AsFd for Switchboard {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
