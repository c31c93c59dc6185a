//! Frames between processes.

use shoal_plan::Lane;

use super::At;
use crate::{CommId, Header, Process};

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
    /// The next frame from a process has arrived, whole and undamaged, in the buffer of a [posted receive](Transport::post).
    Received(Transfer, Header),
    /// A frame that was [sent in place](Transport::send_in_place) no longer needs its source.
    Sent(Transfer),
    /// Frames for `peer` have made no progress for [`LINK_TIMEOUT`](crate::limits::LINK_TIMEOUT), though new connections and detours
    /// were tried. It comes again for as long as that lasts. The frames are kept, and arrive if the link heals.
    Broken {
        /// The process that they are for.
        peer: Process,
        /// The communicators of the frames that have waited so long.
        comms: Vec<CommId>,
        /// Whether they do get there, but damaged.
        is_damaged: bool,
    },
    /// The node's agent has published a new view. Any [`Sources`] find it.
    View(Vec<u8>),
}

/// Names a send or a posted receive whose buffer the transport holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The process at the other end.
    pub peer: Process,
    /// The lane of its frame.
    pub lane: Lane,
    /// The caller chooses this, and never uses it twice.
    pub id: [u64; 2],
}

/// Carries frames exactly once and in order on each lane. `M` is a [handle to memory](super::Memory::Region).
pub trait Transport<M> {
    /// The largest payload that crosses to `to` without waiting for the receiver, at most
    /// [`MESSAGE_BYTES`](shoal_plan::limits::MESSAGE_BYTES). Within a node, no frame may be larger.
    fn frame_bytes(&self, to: Process) -> usize;
    /// Whether earlier frames to `to` are still queued here. If so, more would only add to the queue.
    fn is_congested(&mut self, to: Process, lane: Lane) -> bool;
    /// Sends a frame to another process, where it arrives once, after all earlier ones on the lane. What cannot leave at once is
    /// copied and queued.
    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<M>);
    /// Like [`send`](Self::send), but `source` has the same bytes as `payload`, and the transport may keep it in place of a copy.
    /// Returns whether it has. If so, `source` must stay as it is until [`Event::Sent`] or [`release`](Self::release).
    fn send_in_place(&mut self, transfer: Transfer, header: &Header, payload: At<M>, source: At<M>) -> bool;
    /// Whether frames for `to` may be [zero-copy](Header::is_zero_copy).
    fn takes_zero_copy(&self, to: Process) -> bool;
    /// Lets go of a send's source at once, after copying it if the frame may have to be sent again. Its event may still come.
    fn release(&mut self, transfer: Transfer);

    /// Posts a receive, and returns whether the transport has taken it. If so, the next frame from that peer and lane that
    /// `header` [admits](Header::admits) comes as [`Event::Received`], with its payload at `to`. Until then, `to` holds rubbish.
    fn post(&mut self, transfer: Transfer, header: &Header, to: At<M>) -> bool;
    /// Takes back a posted receive, whose buffer is never touched again. Its frame is not lost, and comes as [`Event::Frame`].
    fn cancel(&mut self, transfer: Transfer);

    /// Drops what is queued for a failed process, and any connection to it.
    fn forget(&mut self, process: Process);
    /// Sends what it can of the queued frames, and looks for a bounded number of new events.
    fn gather(&mut self, sources: Sources);
    /// The next of the events that `gather` found.
    fn next_event(&mut self) -> Option<Event<M>>;
    /// Allows frames that this pass has yet to hand out to be left for the next, if they cost nothing where they are.
    fn cut_pass_short(&mut self);
    /// Allows the bulk lane's connections to be left for the next pass, once they have moved `bytes`.
    fn limit_bulk(&mut self, bytes: usize);
    /// Lets the fabric leave for a later pass what comes from the same sender as the last event.
    fn cut_burst_short(&mut self);
    /// Whether any frame is still queued here.
    fn has_backlog(&self) -> bool;
    /// Says that the frames until [`end_bundle`](Self::end_bundle) are those of a blocking call that the node's other processes make too,
    /// under the same name. They may then share packets with theirs.
    fn begin_bundle(&mut self, _call: u32) {}
    /// Sees that the frames since [`begin_bundle`](Self::begin_bundle) leave. The call cannot end without a block from those
    /// that are awaited.
    fn end_bundle(&mut self, _is_awaited: &dyn Fn(Process) -> bool) {}
    /// Says that the call has ended.
    fn forget_bundle(&mut self, _call: u32) {}
    /// Says that `peer` is known to have the lane's frames whose headers `picks` accepts, and so all before them.
    fn note_received(&mut self, peer: Process, lane: Lane, picks: &dyn Fn(&Header) -> bool);
}
