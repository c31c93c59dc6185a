//! What the two ends of a point-to-point message speak of.

use std::num::NonZeroU64;

use shoal_plan::Rank;

use crate::Tag;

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

/// The checksum of a message as its send was started.
pub type BufferGuard = NonZeroU64;
