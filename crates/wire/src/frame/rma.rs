//! The frames of one-sided calls.

use super::Encoded;

/// The first three go from an origin to a target, and carry a batch of commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RmaFrame {
    /// The origin wants no answer.
    Batch,
    /// The origin has posted a receive for the last command's result.
    BatchForReply,
    /// The origin sends a message, for the memory that the last command names.
    BatchBeforeData,
    /// A command reached outside the window.
    Refused,
    /// The answer to a stall query: the sender is freeing the window, and has sent all its signals.
    Freeing,
}

impl RmaFrame {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        (self as u8, [0; 3])
    }

    #[inline(always)]
    pub(super) fn decode((kind, _): Encoded) -> Option<Self> {
        [Self::Batch, Self::BatchForReply, Self::BatchBeforeData, Self::Refused, Self::Freeing]
            .get(usize::from(kind))
            .copied()
    }
}
