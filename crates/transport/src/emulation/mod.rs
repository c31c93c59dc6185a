//! The emulated links of `shoal run`: latency, bandwidth, loss and faults, with no privileges.
//!
//! Every node hangs off one switch. Bytes cross loopback at once; what is emulated is when they may be seen.
//!
//! ```text
//! sender                                     receiver
//! books its node's egress, adds the    TCP   holds the write until its stamp, books its
//! latency, and stamps the write       ---->  node's ingress, and holds it until its turn
//! ```
//!
//! So a sender that goes back to computing delays nothing, and loopback's own few microseconds are part of
//! the latency, not added to it. The bookings are clocks in the [`EmulatedNetwork`], which a machine shares.

mod datagram;
mod delay_line;
pub(crate) mod limits;
mod network;
mod port;
mod wrapper;

pub(crate) use delay_line::DelayLine;
pub use network::{Conditions, EmulatedNetwork, PathFault};
pub use port::Port;
pub(crate) use wrapper::Emulated;
#[cfg(test)]
pub(crate) use wrapper::Stream;

/// The time on a clock that all processes of the machine share.
pub(crate) fn now_ns() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

#[cfg(test)]
mod tests;
