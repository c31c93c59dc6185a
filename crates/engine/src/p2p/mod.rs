//! Point to point within one group.
//!
//! A receiver allows each sender so many bytes of early messages. Within that *credit* a short message travels
//! whole, and a long one sends an *offer*, which the receiver *pulls* once it has matched. Without credit a message
//! is *held* by its sender, and so are all after it. Between nodes the pull takes a round trip, so if the credit
//! allows, the message's *head* follows the offer at once.
//!
//! That alone would deadlock a receiver that wants the last message first. So while a sender holds anything, each
//! receive that finds no match *asks* it for the first held message with its tag, which is then offered out of
//! turn. Such a message is the first of its tag, so a receive for that tag may take it. A receive for any tag may
//! not, until all before it have arrived.
//!
//! A sender that cancels an offered message *retracts* it, and the receiver's answer decides how the send ends:
//!
//! ```text
//! Retract ->  <- Pull                      a receive has matched it, and the send goes on
//!             <- Claimed                   a probe has, and the send ends with a copy
//!             <- Retracted  Cancelled ->   none has, and none will
//! ```
//! Between the last two frames no later message is matched. So if a failure ends the send, the receiver sees no gap.

mod buffer_guard;
mod receive;
mod rendezvous;
mod send;

use shoal_plan::Rank;

pub(crate) use self::buffer_guard::{BufferGuard, guard_of};
pub use self::receive::Claim;
pub(crate) use self::receive::{Incoming, Pattern};
pub(crate) use self::send::Outgoing;
use crate::limits::{ALLOWANCE_BYTES, ENCLOSED_BYTES, ENVELOPE_BYTES, UNEXPECTED_BYTES};
use crate::worker::footprint;

/// A message's tag. The program's are below 2^31.
pub type Tag = u64;

/// Tags from here on are the library's own, and no wildcard matches them.
const FIRST_OWN_TAG: Tag = 1 << 31;
/// They fall into four ranges of this length, each for one purpose. Each has room for all the program's tags.
const RANGE: Tag = 1 << 60;

/// The bits of an exchange's tag that say what kind of call sent it, and the end of that call's number.
const KIND_BITS: Tag = 0xff << u16::BITS;
/// For two numbers to be confused, a process would need 268 million collectives under way at once.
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

/// For making a group. Of a digest, only the low bits count.
pub(crate) fn create_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + RANGE + tag % RANGE
}

/// For saying which channel a partitioned message is to take.
pub(crate) fn invitation_tag(tag: Tag) -> Tag {
    FIRST_OWN_TAG + 2 * RANGE + tag
}

/// For the message itself.
pub(crate) fn channel_tag(number: u64) -> Tag {
    FIRST_OWN_TAG + 3 * RANGE + number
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
    /// Once, besides, a receive has matched it.
    Synchronous,
}

/// The credit that every sender starts with, in a group of `size`.
fn first_allowance_bytes(size: usize) -> usize {
    (UNEXPECTED_BYTES / size).clamp(*ALLOWANCE_BYTES.start(), *ALLOWANCE_BYTES.end())
}

/// The credit that a whole message takes.
fn eager_cost_bytes(bytes: usize) -> usize {
    ENVELOPE_BYTES + if bytes > ENCLOSED_BYTES { footprint(bytes) } else { 0 }
}
