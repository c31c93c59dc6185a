//! The frames of failure handling, which belong to no communicator.

use super::Encoded;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultFrame {
    /// A [stall query](crate::fault::Overflow) for which the agents have no room, or the news that it holds no longer.
    StallQuery { holds: bool },
    /// An [answer](crate::fault::Answer) to a stall query.
    Answer,
    /// Padding that [tests a link](crate::fault::Soundings).
    Sounding,
    /// Padding in reply. Its sender says whether it needs the link too, and whether it will test it from now on.
    Echo { is_needed: bool, takes_over: bool },
}

impl FaultFrame {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::StallQuery { holds } => (0, [holds.into(), 0, 0]),
            Self::Answer => (1, [0; 3]),
            Self::Sounding => (2, [0; 3]),
            Self::Echo { is_needed, takes_over } => (3, [is_needed.into(), takes_over.into(), 0]),
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, b, _]): Encoded) -> Option<Self> {
        Some(match kind {
            0 => Self::StallQuery { holds: a != 0 },
            1 => Self::Answer,
            2 => Self::Sounding,
            3 => Self::Echo { is_needed: a != 0, takes_over: b != 0 },
            _ => return None,
        })
    }
}
