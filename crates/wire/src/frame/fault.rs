//! The frames of failure handling, which belong to no communicator.

use super::Encoded;

/// The frames of failure handling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum FaultFrame {
    /// A stall query for which the agents have no room, or the news that it holds no longer.
    StallQuery { holds: bool },
    /// An answer to a stall query.
    Answer,
}

impl FaultFrame {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::StallQuery { holds } => (0, [holds.into(), 0, 0]),
            Self::Answer => (1, [0; 3]),
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, ..]): Encoded) -> Option<Self> {
        Some(match kind {
            0 => Self::StallQuery { holds: a != 0 },
            1 => Self::Answer,
            _ => return None,
        })
    }
}
