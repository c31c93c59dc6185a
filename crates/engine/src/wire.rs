//! The header of a frame, which is the same in shared memory and on a socket.

use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The size of a [`Header`].
pub const HEADER_BYTES: usize = size_of::<Header>();

/// What precedes every payload. Fabrics need only its [`length`](Self::length).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// The one incarnation of one group that the frame belongs to.
    pub(crate) group: u64,
    /// Their meaning depends on `kind`.
    pub(crate) words: [u64; 3],
    /// The frame's number among those of this group, sender, receiver and lane.
    pub(crate) sequence: u32,
    /// The kind in the top byte, and the payload's length below it.
    pub(crate) kind_and_length: u32,
    pub(crate) payload_checksum: u32,
    /// Covers the fields above, so that a damaged length is never believed.
    pub(crate) header_checksum: u32,
}

impl Header {
    /// A sealed header of no group, for testing a fabric.
    pub fn bare(length: usize, word: u64) -> Self {
        Self { kind_and_length: length as u32, words: [word; 3], ..Self::default() }.sealed()
    }

    /// Reads a header that has crossed the network. `None` means damage, and the rest of the stream is lost.
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let header: Self = zerocopy::transmute!(*bytes);
        (header == header.sealed() && header.length() <= MESSAGE_BYTES).then_some(header)
    }

    /// The size of the payload.
    pub fn length(&self) -> usize {
        (self.kind_and_length & 0xff_ffff) as usize
    }

    pub(crate) fn sealed(self) -> Self {
        Self { header_checksum: checksum(&self.as_bytes()[..HEADER_BYTES - size_of::<u32>()]), ..self }
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
