//! Whether the links to other nodes carry data.

use std::time::Duration;

use crate::Process;

/// A link that has failed its [tests](LinkHealth::test_links), or is [about to](LinkHealth::longest_stall).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BrokenLink {
    /// The process to which no path leads.
    pub peer: Process,
    /// Whether data does get through, but damaged.
    pub is_damaged: bool,
}

/// What a [`Transport`](super::Transport) has found out about its links. Only stalled waits ask.
pub trait LinkHealth {
    /// Whether data for `peer` has made no progress for a second or more, and so may never arrive.
    fn is_stuck(&self, peer: Process) -> bool;
    /// Tests that this node can exchange packets of full size with some other, if such a test is due. A node that cannot
    /// falls silent. It is called at each beat while this process waits or is waited for.
    fn check_reach(&mut self);
    /// Tests the links to `peers`, which stalled waits need though no data may be crossing them. Returns those that no path has
    /// served for [`LINK_TIMEOUT`](crate::limits::LINK_TIMEOUT). It is called at each beat, and forgets the peers that are left out.
    fn test_links(&mut self, peers: &[Process]) -> Vec<BrokenLink>;
    /// Of the links that are on their way to being reported as broken, the one that has been stuck longest, and for how long.
    fn longest_stall(&self) -> Option<(BrokenLink, Duration)>;
}
