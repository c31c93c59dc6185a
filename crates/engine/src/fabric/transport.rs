//! Frames between processes.

use std::time::Duration;

use shoal_plan::Lane;

use super::{At, Process};
use crate::CommId;
use crate::wire::Header;

/// Where [`Transport::gather`] should look. Each costs more than the one before, and includes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sources {
    /// Frames from this node, which take no system call.
    Node,
    /// Frames from other nodes.
    Network,
    /// New connections and everything else.
    All,
}

/// Something that has happened outside the engine.
#[derive(Debug)]
#[repr(u64)] // As for `Outcome`.
pub enum Event<M> {
    /// The next frame from a process has arrived, whole and undamaged.
    Frame {
        /// Its sender.
        from: Process,
        /// Its header.
        header: Header,
        /// Where its payload lies, until the next call of `next_event` or `gather`.
        payload: (M, usize),
        /// The lane that it came on.
        lane: Lane,
    },
    /// Frames for `peer` have made no progress for [`LINK_TIMEOUT`](crate::limits::LINK_TIMEOUT), though new connections
    /// were tried. It comes again for as long as that lasts. The frames are kept, and arrive if the link heals.
    Broken {
        /// The process that they are for.
        peer: Process,
        /// The groups of those that have waited so long.
        comms: Vec<CommId>,
        /// Whether they do get there, but damaged.
        is_damaged: bool,
    },
    /// The node's [agent](crate::Agent) has published a new view. Any [`Sources`] find it.
    View(Vec<u8>),
}

/// For how long the payload of a frame stays as it is.
pub enum Lifetime<'a, M> {
    /// Until [`Transport::send`] returns.
    Call,
    /// The same bytes lie here until [`Transport::release_payloads`]: the payload itself, or what it is a copy of. If the frame
    /// is acknowledged by then, they are never copied.
    UntilReleased(At<'a, M>),
}

impl<M> Clone for Lifetime<'_, M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for Lifetime<'_, M> {}

/// Carries frames exactly once and in order on each lane. `M` is a [handle to memory](super::Memory::Region).
pub trait Transport<M> {
    /// The largest packet that it sends to other nodes, if it knows.
    fn mtu(&self) -> Option<usize> {
        None
    }
    /// The largest payload that crosses to `to` without waiting for the receiver, at most
    /// [`MESSAGE_BYTES`](shoal_plan::limits::MESSAGE_BYTES). Within a node, no frame may be larger.
    fn frame_bytes(&self, to: Process) -> usize;
    /// Whether earlier frames to `to` are still queued here. If so, more would only add to the queue.
    fn is_congested(&mut self, to: Process, lane: Lane) -> bool;
    /// Sends a frame to another process, where it arrives once, after all earlier ones on the lane. What cannot leave at once is
    /// copied and queued.
    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<M>, lifetime: Lifetime<M>);
    /// Copies the payloads that may yet have to be sent again, and lets go of the memory that they were sent from.
    fn release_payloads(&mut self) {}
    /// Drops what is queued for a failed process, and any connection to it.
    fn forget(&mut self, process: Process);
    /// Sends what it can of the queued frames, and looks for a bounded number of new events.
    fn gather(&mut self, sources: Sources);
    /// The next of the events that `gather` found.
    fn next_event(&mut self) -> Option<Event<M>>;
    /// Allows frames that this pass has yet to hand out to be left for the next, if they cost nothing where they are.
    fn cut_pass_short(&mut self) {}
    /// Allows the bulk lane's connections to be left for the next pass.
    fn hold_bulk(&mut self) {}
    /// Lets the fabric leave for a later pass what comes from the same sender as the last event.
    fn cut_burst_short(&mut self) {}
    /// Whether any frame is still queued here.
    fn has_backlog(&self) -> bool;
    /// The peers on other nodes whose frames have made no progress for [`LINK_WARNING`](crate::limits::LINK_WARNING) or more,
    /// and for how long. It leaves out those on a link that is known to be full.
    fn stuck_peers(&self) -> Vec<(Process, Duration)> {
        Vec::new()
    }
}
