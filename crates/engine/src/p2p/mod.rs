//! Point-to-point messages within one communicator: tags, and the credit that bounds the unexpected queue.
//!
//! A receiver allows each sender so many bytes of unexpected messages. Within that *credit* a short message is sent
//! eagerly, and a long one begins a [rendezvous] with an RTS. Without credit a message is *held* by its sender, and so
//! are all after it.
//!
//! That alone would deadlock a receiver that wants the last message first. So while a sender holds anything, each
//! receive that finds no match *asks* it for the first held message with its tag, whose RTS is then sent out of order.
//! Such a message is the first of its tag, so a receive for that tag may take it. A receive for any tag may not, until
//! all before it have arrived. Between nodes the receiver then *lends* credit, on which the next ones of that tag follow eagerly.
//!
//! A sender that cancels a message after its RTS *retracts* it, and the receiver's answer decides how the send ends:
//!
//! ```text
//! Retract ->  <- Cts                       a receive has matched it, and the send goes on
//!             <- Claimed                   a probe has, and the send ends with a copy
//!             <- Retracted  Cancelled ->   none has, and none will
//! ```
//! Between the last two frames no later message is matched. So if a failure ends the send, the receiver sees no gap.
//!
//! **Order.** Either lane may overtake the other, by any time. So every frame here takes the small lane, as do the
//! [answers](crate::worker::Answer) that speak of them: a farewell or a proof of a deadlock comes behind all that its author has
//! sent. Only fragments may take the bulk lane. They follow a CTS, so their receive is matched already, and no answer ends it.

mod buffer_guard;
mod receive;
mod rendezvous;
mod send;

use shoal_plan::Rank;
use shoal_wire::{Tag, channel_tag, create_tag};

pub(crate) use self::buffer_guard::{guard_of, guard_of_parts};
pub use self::receive::Claim;
pub(crate) use self::receive::{Credit, Incoming, Pattern};
pub(crate) use self::send::Outgoing;
use crate::base::limits::{ALLOWANCE_BYTES, ENCLOSED_BYTES, ENVELOPE_BYTES, UNEXPECTED_BYTES};
use crate::worker::footprint;

/// What a message adds to [`Worker::messages_sent`](crate::worker::Worker::messages_sent). Those that make
/// communicators and channels may stay unreceived in a correct program, and a rank sees its own without counting.
#[inline(always)]
fn weight(tag: Tag, [from, to]: [Rank; 2]) -> i64 {
    i64::from(from != to && !(create_tag(0)..channel_tag(0)).contains(&tag))
}

/// When a send is complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendMode {
    /// Once its buffer may be reused.
    Standard,
    /// Once the message has left. Its buffer is a copy already, so no other is made [unless that must be emptied](crate::Engine::unload_buffer).
    Buffered,
    /// Once its buffer may be reused and a receive has matched it.
    Synchronous,
}

/// The credit that every sender starts with, in a communicator of `size`.
fn first_allowance_bytes(size: usize) -> usize {
    (UNEXPECTED_BYTES / size).clamp(*ALLOWANCE_BYTES.start(), *ALLOWANCE_BYTES.end())
}

/// The credit that an eager message takes.
#[inline(always)]
fn eager_cost_bytes(bytes: usize) -> usize {
    ENVELOPE_BYTES + if bytes > ENCLOSED_BYTES { footprint(bytes) } else { 0 }
}
