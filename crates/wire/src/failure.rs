//! What went wrong, as members tell each other.

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::{Process, Signature};

/// What `witness` found wrong with `culprit`. They are the same rank where it speaks of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What was wrong.
    pub cause: Cause,
    /// Who is blamed.
    pub culprit: Rank,
    /// Who has found it.
    pub witness: Rank,
}

impl Failure {
    /// Whether both ranks exist in a group of `size`.
    pub fn fits(&self, size: usize) -> bool {
        self.culprit < size && self.witness < size
    }
}

/// What is wrong with a [`Failure`]'s culprit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Cause {
    /// The culprit's own node has confirmed its death.
    Dead,
    /// Only an accusation: the fault may as well be the witness's.
    Silent { whole_node: bool },
    /// An agreement has gone on without the culprit.
    LeftOut,
    /// The culprit has given up waiting for a quorum.
    NoMajority,
    /// An agreement has failed for the culprit, which may call it again.
    NoQuorum,
    /// The culprit has finalized or freed the communicator without taking part.
    Departed,
    /// The culprit is running its exit handlers, and has given up what it had pending.
    Exited,
    /// The culprit never got the communicator. Its error blamed a process that may be no member.
    Unmade { blamed: Option<Process> },
    /// No path carries frames between the two.
    LinkDown,
    /// Data between the two keeps arriving damaged.
    Damaged,
    /// The two have made different collective calls.
    Mismatch { culprits: Signature, witnesses: Signature },
    /// What the culprit's node sends is not what the witness's expects.
    Counts,
    /// The culprit's node sends data to the receiver's, which expects none, or the reverse. There is no receiver if that
    /// holds for several pairs of nodes, which then cannot be named.
    Unbalanced { receiver: Option<Process> },
    /// The culprit's message in an exchange did not fit the witness's buffer.
    Length { expected_bytes: usize, is_longer: bool },
    /// The culprit's message in an exchange came from another kind of call.
    OtherExchange,
    /// The culprit gave other members for a new communicator.
    OtherGroup,
    /// What the culprit asks of a new communicator does not fit what the witness does.
    OtherArguments,
    /// The two wait for each other in different calls that make a communicator.
    Crossed,
    /// The culprit gave a collective an invalid argument.
    InvalidArgument,
    /// The culprit lives, and has missed the deadline.
    Late,
    /// The witness has waited too long for a message to or from the culprit, or if that is itself, for any.
    Overdue,
    /// The culprit has revoked the communicator.
    Revoked,
    /// The culprit could not map the communicator's shared memory.
    Exhausted,
    /// The witness could not read the culprit's buffer.
    Unreadable,
    /// The call's plan has more rounds than a counter can count.
    TooManyRounds,
    /// What the culprit gave to a collective no longer fits its guards.
    Changed,
    /// The buffer of the culprit's put no longer fitted its guard.
    ChangedPut,
    /// The culprit has freed a window in the middle of an epoch.
    FreedInEpoch,
    /// The witness waits for a lock of the culprit's, which can never give it up before the witness has gone on.
    LockCycle,
    /// The culprit's one-sided call reached outside the witness's part of a window.
    OutsideWindow,
    /// The witness waits for the culprit, and all whom that waits for in turn are blocked for good.
    Deadlock,
}

impl Cause {
    /// Whether it is the fault of a link, and not of a process.
    pub fn breaks_link(self) -> bool {
        matches!(self, Self::LinkDown | Self::Damaged)
    }

    /// Whether point-to-point messages may have been lost to it.
    pub fn loses_messages(self) -> bool {
        matches!(self, Self::Dead | Self::Silent { .. } | Self::LeftOut | Self::LinkDown | Self::Damaged)
    }
}
