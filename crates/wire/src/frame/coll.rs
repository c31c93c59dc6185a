//! The frames of collectives.

use super::Encoded;
use crate::Signature;

/// A flag in the last word of [`CollFrame::Data`].
pub(super) const ZERO_COPY: u64 = 1 << 63;

/// The frames of collectives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum CollFrame {
    /// The next part of a plan's `Send`, of which `left_bytes` had yet to go.
    Data { signature: Signature, tag: u8, left_bytes: usize, is_zero_copy: bool },
    /// Stands in for [zero-copy](super::Header::is_zero_copy) data that the sender's program has changed.
    Changed,
    /// Where the communicator's shared memory is, from its first rank on the node.
    SharedSegment { key: u64 },
    /// Asks for the start of these bytes of an exposed buffer that could not be read. It goes on its call's lane.
    Fetch { fallback: u64, offset: usize, bytes: usize },
    /// Brings the bytes that a `Fetch` asked for.
    Fetched { fallback: u64 },
}

impl CollFrame {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::Data { signature: Signature([a, b]), tag, left_bytes, is_zero_copy } => {
                let flag = if is_zero_copy { ZERO_COPY } else { 0 };
                (0, [a, b, flag | (left_bytes as u64) << u8::BITS | u64::from(tag)])
            }
            Self::SharedSegment { key } => (1, [key, 0, 0]),
            Self::Fetch { fallback, offset, bytes } => (2, [fallback, offset as u64, bytes as u64]),
            Self::Fetched { fallback } => (3, [fallback, 0, 0]),
            Self::Changed => (4, [0; 3]),
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, b, c]): Encoded) -> Option<Self> {
        Some(match kind {
            0 => Self::Data {
                signature: Signature([a, b]),
                tag: c as u8,
                left_bytes: ((c & !ZERO_COPY) >> u8::BITS) as usize,
                is_zero_copy: c & ZERO_COPY != 0,
            },
            1 => Self::SharedSegment { key: a },
            2 => Self::Fetch { fallback: a, offset: b as usize, bytes: c as usize },
            3 => Self::Fetched { fallback: a },
            4 => Self::Changed,
            _ => return None,
        })
    }
}
