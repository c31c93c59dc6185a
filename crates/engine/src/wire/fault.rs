//! The frames of failure handling. Only a vote's belong to a communicator.

use super::Encoded;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultFrame {
    /// One pass of the quick vote on the agreement with this number.
    Vote { pass: VotePass, number: u64, flags: [u32; 2] },
    /// A [stall query](crate::fault::Overflow) for which the agents have no room, or the news that it holds no longer.
    StallQuery { holds: bool },
    /// An [answer](crate::fault::Answer) to a stall query.
    Answer,
}

/// The passes of a quick vote, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum VotePass {
    Flags,
    Prepare,
    Prepared,
    Commit,
}

impl VotePass {
    const ALL: [Self; 4] = [Self::Flags, Self::Prepare, Self::Prepared, Self::Commit];
}

impl FaultFrame {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::StallQuery { holds } => (0, [holds.into(), 0, 0]),
            Self::Answer => (1, [0; 3]),
            Self::Vote { pass, number, flags } => {
                (2, [pass as u64, number, u64::from(flags[1]) << 32 | u64::from(flags[0])])
            }
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, b, c]): Encoded) -> Option<Self> {
        Some(match kind {
            0 => Self::StallQuery { holds: a != 0 },
            1 => Self::Answer,
            2 => Self::Vote {
                pass: *VotePass::ALL.get(a as usize)?,
                number: b,
                flags: [c as u32, (c >> 32) as u32],
            },
            _ => return None,
        })
    }
}
