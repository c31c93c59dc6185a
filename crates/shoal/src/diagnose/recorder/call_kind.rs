//! What a recorded call does, encoded in three 64-bit words.

use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_wire::{Signature, Tag};

use crate::raw::describe_operator;

/// What a call does, whichever language it was made in. Ranks are those of the call's communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum CallKind {
    /// A collective, with its number in its communicator and all that its members must agree on.
    Collective(Signature),
    /// A send.
    Send { to: Rank, tag: Tag, bytes: usize },
    /// A receive. `None` matches anything.
    Receive { from: Option<Rank>, tag: Option<Tag> },
    /// A probe that waits.
    Probe { from: Option<Rank>, tag: Option<Tag> },
    /// A wait for requests, with the serial number of one that has not ended.
    Wait { request: u64 },
    /// A message to or from nobody.
    Nothing,
    /// A neighbourhood collective.
    Exchange,
    /// A collective between the two groups of an intercommunicator.
    Cross,
    /// The creation of a communicator.
    Found,
    /// An agreement on flags.
    Agree,
    /// A shrink.
    Shrink,
    /// A rebuild.
    Rebuild,
    /// A spare's sleep in start-up, until it is needed.
    Standby,
    /// Leaving the job.
    Finalize,
    /// Ending the job, because the call before has failed.
    Fail,
    /// Ending the job, for a mistake or by a decision of the process's own.
    Abort,
}

const ANY: u64 = u64::MAX;
const KIND_BITS: u32 = 8;

impl CallKind {
    /// A copy that is made from the parts, so that the original need not be in memory for the sake of a branch that is seldom taken.
    #[inline(always)]
    pub(crate) fn rebuilt(self) -> Self {
        Self::from_words(self.to_words()).unwrap_or(Self::Nothing)
    }

    #[inline(always)]
    pub(super) fn to_words(self) -> [u64; 3] {
        let pattern = |kind, from: Option<Rank>, tag: Option<Tag>| {
            [kind, from.map_or(ANY, |from| from as u64), tag.unwrap_or(ANY)]
        };
        match self {
            Self::Collective(Signature([first, second])) => [0, first, second],
            Self::Send { to, tag, bytes } => [1 | (bytes as u64) << KIND_BITS, to as u64, tag],
            Self::Receive { from, tag } => pattern(2, from, tag),
            Self::Probe { from, tag } => pattern(3, from, tag),
            Self::Wait { request } => [4, request, 0],
            Self::Nothing => [5, 0, 0],
            Self::Exchange => [6, 0, 0],
            Self::Cross => [7, 0, 0],
            Self::Found => [8, 0, 0],
            Self::Agree => [9, 0, 0],
            Self::Shrink => [10, 0, 0],
            Self::Rebuild => [11, 0, 0],
            Self::Finalize => [12, 0, 0],
            Self::Fail => [13, 0, 0],
            Self::Abort => [14, 0, 0],
            Self::Standby => [15, 0, 0],
        }
    }

    pub(super) fn from_words([kind, first, second]: [u64; 3]) -> Option<Self> {
        let (from, tag) = ((first != ANY).then_some(first as Rank), (second != ANY).then_some(second));
        Some(match kind as u8 {
            0 => Self::Collective(Signature([first, second])),
            1 => Self::Send { to: from?, tag: tag?, bytes: (kind >> KIND_BITS) as usize },
            2 => Self::Receive { from, tag },
            3 => Self::Probe { from, tag },
            4 => Self::Wait { request: first },
            5 => Self::Nothing,
            6 => Self::Exchange,
            7 => Self::Cross,
            8 => Self::Found,
            9 => Self::Agree,
            10 => Self::Shrink,
            11 => Self::Rebuild,
            12 => Self::Finalize,
            13 => Self::Fail,
            14 => Self::Abort,
            15 => Self::Standby,
            _ => return None,
        })
    }
}

impl fmt::Display for CallKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let pattern = |from: Option<Rank>, tag: Option<Tag>| {
            let from = from.map_or("any rank".into(), |from| format!("rank {from}"));
            format!("from {from} ({})", tag.map_or("any tag".into(), |tag| format!("tag {tag}")))
        };
        formatter.pad(&match *self {
            Self::Collective(signature) => signature.describe(describe_operator),
            Self::Send { to, tag, bytes } => format!("send to rank {to} (tag {tag}, {bytes} bytes)"),
            Self::Receive { from, tag } => format!("receive {}", pattern(from, tag)),
            Self::Probe { from, tag } => format!("probe {}", pattern(from, tag)),
            Self::Wait { .. } => "wait".into(),
            Self::Nothing => "message to or from nobody".into(),
            Self::Exchange => "neighbourhood collective".into(),
            Self::Cross => "collective on an intercommunicator".into(),
            Self::Found => "making a communicator".into(),
            Self::Agree => "agree".into(),
            Self::Shrink => "shrink".into(),
            Self::Rebuild => "rebuild".into(),
            Self::Standby => "standing by as a spare".into(),
            Self::Finalize => "finalize".into(),
            Self::Fail | Self::Abort => "abort".into(),
        })
    }
}
