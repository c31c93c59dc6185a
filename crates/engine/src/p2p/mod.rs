//! Point-to-point messages within one communicator: tags, and the credit that bounds the unexpected queue.
//!
//! A receiver allows each sender so many bytes of unexpected messages. Within that *credit* a short message is sent
//! eagerly, and a long one begins a [rendezvous] with an RTS. Without credit a message is *held* by its sender, and so
//! are all after it.
//!
//! That alone would deadlock a receiver that wants the last message first. So while a sender holds anything, each
//! receive that finds no match *asks* it for the first held message with its tag, whose RTS is then sent out of order.
//! Such a message is the first of its tag, so a receive for that tag may take it. A receive for any tag may not, until
//! all before it have arrived.
//!
//! A sender that cancels a message after its RTS *retracts* it, and the receiver's answer decides how the send ends:
//!
//! ```text
//! Retract ->  <- Cts                       a receive has matched it, and the send goes on
//!             <- Claimed                   a probe has, and the send ends with a copy
//!             <- Retracted  Cancelled ->   none has, and none will
//! ```
//! Between the last two frames no later message is matched. So if a failure ends the send, the receiver sees no gap.

mod buffer_guard;
mod receive;
mod rendezvous;
mod send;

use shoal_plan::Rank;

pub(crate) use self::buffer_guard::{BufferGuard, guard_of, guard_of_parts};
pub use self::receive::Claim;
pub(crate) use self::receive::{Incoming, Pattern};
pub(crate) use self::send::Outgoing;
use crate::limits::{ALLOWANCE_BYTES, ENCLOSED_BYTES, ENVELOPE_BYTES, UNEXPECTED_BYTES};
use crate::worker::footprint;

/// A message's tag. The program's are below 2^31.
pub type Tag = u64;

/// Tags from here on are the library's own, and no wildcard matches them.
const FIRST_OWN_TAG: Tag = 1 << 31;
/// The library's tags fall into four ranges of this length, each for one purpose. Each has room for all the program's
/// tags.
const RANGE: Tag = 1 << 60;

/// The bits of an exchange's tag that say what kind of call sent it.
const KIND_BITS: Tag = 0xff << u16::BITS;
/// The bits of an exchange's tag that hold the low bits of its call's number. For two numbers to be confused, a process
/// would need 268 million collectives under way at once.
const NUMBER_BITS: Tag = RANGE - (1 << u32::BITS);

pub(crate) fn exchange_tag(number: u64, kind: u8, label: u16) -> Tag {
    FIRST_OWN_TAG + ((number << u32::BITS) & NUMBER_BITS) + (Tag::from(kind) << u16::BITS) + Tag::from(label)
}

/// What a receive must ask for to match `tag`. An exchange's kind and number are left out, so that two calls that differ meet
/// and fail, and do not wait for ever.
#[inline(always)]
pub(crate) fn matched_part(tag: Tag) -> Tag {
    if (FIRST_OWN_TAG..FIRST_OWN_TAG + RANGE).contains(&tag) { tag & !(KIND_BITS | NUMBER_BITS) } else { tag }
}

/// The tag for creating a communicator. Of a digest, only the low bits count.
pub(crate) fn create_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + RANGE + tag % RANGE
}

/// The tag for saying which channel a partitioned message is to take.
pub(crate) fn invitation_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + 2 * RANGE + tag
}

/// The tag of a partitioned message itself.
pub(crate) fn channel_tag(number: u64) -> Tag {
    FIRST_OWN_TAG + 3 * RANGE + number
}

/// What a message adds to [`Worker::messages_sent`](crate::worker::Worker::messages_sent). Those that make
/// communicators and channels may stay unreceived in a correct program, and a rank sees its own without counting.
#[inline(always)]
fn weight(tag: Tag, [from, to]: [Rank; 2]) -> i64 {
    i64::from(from != to && !(create_tag(0)..channel_tag(0)).contains(&tag))
}

/// The first `bytes` of some memory.
#[derive(Clone, Debug)]
pub struct Buffer<M> {
    /// The memory.
    pub memory: M,
    /// How much of it.
    pub bytes: usize,
}

/// What a receiver learns of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// Its sender.
    pub source: Rank,
    /// Its tag.
    pub tag: Tag,
    /// Its length.
    pub bytes: usize,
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
