//! What a connection carries after its handshake: *records*, each a prefix and, as a rule, a frame's payload.

use shoal_wire::{HEADER_BYTES, Header};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The size of a [`Prefix`].
pub const PREFIX_BYTES: usize = size_of::<Prefix>();

/// The record holds no frame, and takes no number.
pub const BARE: u32 = 1;
/// Its sender wants an acknowledgement at once.
pub const ACK_NOW: u32 = 2;
/// Its sender has found damage, and is hanging up.
pub const DAMAGE: u32 = 4;
/// Frames are streaming into its sender's node, which may explain a queue. Only a connection's first records say so.
pub const INFLOW: u32 = 8;
/// The record was first sent in a datagram, and was the last there.
pub const DATAGRAM: u32 = 32;
/// Its sender has needed the connection's copy of a datagram.
pub const MISSED: u32 = 64;
/// Later records may wait in its sender's socket until this one's packet is acknowledged.
pub const MERGING: u32 = 128;
/// Its sender has more peers than it may have connections, and wants short frames forwarded.
pub const OVERFLOWING: u32 = 1 << 16;

/// The start of a record. Numbers count a channel's frames in one direction, over all its connections, and wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Prefix {
    /// The frame's number.
    pub number: u32,
    /// How many frames the record's sender has received.
    pub ack: u32,
    /// [`BARE`], [`ACK_NOW`] and the others above.
    pub flags: u32,
    /// Covers the fields above. The header has a checksum of its own, and holds the payload's.
    checksum: u32,
    /// The frame's header.
    pub header: Header,
}

impl Prefix {
    /// A prefix with its checksum.
    #[inline]
    pub fn new(number: u32, ack: u32, flags: u32, header: Header) -> Self {
        Self { number, ack, flags, checksum: shoal_wire::checksum([number, ack, flags].as_bytes()), header }
    }

    /// The prefix of a frame that has yet to get its number.
    #[inline]
    pub(super) fn unnumbered(header: Header) -> Self {
        Self { number: 0, ack: 0, flags: 0, checksum: 0, header }
    }

    /// A record with no frame.
    pub fn bare(ack: u32, flags: u32) -> Self {
        Self::new(0, ack, flags | BARE, Header::bare(0, 0))
    }

    /// `None` means damage, and the rest of the stream is lost.
    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (prefix, _) = Self::read_from_prefix(bytes).ok()?;
        let header = Header::parse(bytes[PREFIX_BYTES - HEADER_BYTES..].first_chunk()?)?;
        (prefix == Self::new(prefix.number, prefix.ack, prefix.flags, header)).then_some(prefix)
    }
}

/// Whether one number comes before another.
pub(super) fn is_before(number: u32, other: u32) -> bool {
    (number.wrapping_sub(other) as i32) < 0
}
