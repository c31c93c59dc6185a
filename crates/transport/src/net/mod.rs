//! A process's network: what carries its frames to other nodes. A new kind implements [`Network`].

mod tcp;
#[cfg(test)]
mod tests;

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::{At, Header, LinkHealth, Process, Transport};

pub use self::tcp::{Carrier, NetworkSetup};
pub use crate::channel::limits::accept_queues;
pub use crate::channel::{DESK_BYTES, Losses};
pub use crate::tcp::endpoint::{Endpoint, SocketOptions};
pub use crate::tcp::listeners;

/// A [`Transport`] between nodes, with what a real process needs in order to sleep on it and to close it.
pub trait Network: Transport<Region> + LinkHealth + Send {
    /// Like [`send`](Transport::send), for a send that nobody waits for yet. The frame may be held so that it leaves with
    /// others for the same peer: until [`send_held`](Self::send_held) or a `gather`, which
    /// [`control_work`](Self::control_work) soon asks for.
    fn send_soon(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Region>);
    /// Sends the frames that are held.
    fn send_held(&mut self);
    /// Gives the node's memory for [bundles](Transport::begin_bundle): [`DESK_BYTES`] of zeroes for each of its processes.
    fn share_desks(&mut self, memory: Region);
    /// Says that the process may sleep after its next `gather`, so that only [`any_work`](Self::any_work) can tell it of frames.
    fn close_desk(&mut self);
    /// Readable whenever `gather` would find anything. Wait on it with `poll`: inside another epoll set it
    /// would slow every packet, even while nobody waits.
    fn any_work(&self) -> BorrowedFd<'_>;
    /// Readable for what cannot wait while the caller computes: handshakes, the end of a connection and
    /// the channels' timers, but not frames.
    fn control_work(&self) -> BorrowedFd<'_>;
    /// How soon there will be an event that neither descriptor shows: one already found, or one that an
    /// emulated link is delaying.
    fn next_due(&self) -> Option<Duration>;
    /// Whether frames need a `gather` to get any further: those that are queued, and those that a provider is still sending.
    fn needs_driving(&self) -> bool;
    /// Whether its data goes by libfabric.
    fn has_rdma(&self) -> bool;
    /// Whether each `gather` makes a system call.
    fn polls_in_kernel(&self) -> bool;
    /// Runs the channels' tick now if it is due within `lead`, so that it wakes no thread. A `gather` must follow.
    fn tick_early(&mut self, lead: Duration);
    /// Says whether the caller sees to it that frames are read, as by sleeping on [`any_work`](Self::any_work). If so, no timer
    /// runs while everything is acknowledged. If not, [`control_work`](Self::control_work) asks for a `gather` every 600 ms.
    fn set_watched(&mut self, is_watched: bool);
    /// How many bytes it has sent by libfabric.
    fn rdma_bytes(&self) -> u64;
    /// Whether [`any_work`](Self::any_work) announces frames at once. If not, a sleeper finds them late.
    fn can_wake(&self) -> bool;
    /// Says how many ranks there are to a core.
    fn set_crowding(&mut self, crowding: usize);
    /// Whether frames may need repair, which takes a `gather`.
    fn has_loss_timers(&self) -> bool;
    /// Says that the caller is about to sleep in a wait. Returns how soon it must wake to repair a loss.
    fn begin_sleep(&mut self) -> Option<Duration>;
    /// The packets that have had to be sent again.
    fn losses(&self) -> Losses;
    /// Lets go of the buffers that are kept for reuse.
    fn tidy(&mut self);
    /// Whether the receive buffers that are kept for reuse take more memory than `bytes`.
    fn idles_over(&self, bytes: usize) -> bool;
    /// Gives back the pages of the receive buffers that are kept for reuse.
    fn tidy_receive_buffers(&mut self);
    /// Waits until every frame has been acknowledged, and closes every connection. Whatever arrives meanwhile is
    /// dropped. A peer that does not read is waited for until `deadline`, and a link for as long as it is not broken.
    /// Nothing is waited for beyond `cutoff`. Returns whether every frame was acknowledged.
    fn close(&mut self, deadline: Instant, cutoff: Option<Instant>) -> bool;
}
