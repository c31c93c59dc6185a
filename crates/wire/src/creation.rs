//! How members name a call that makes a communicator, before that exists or if it never does.

use serde::{Deserialize, Serialize};

use crate::ids::SERIAL_BITS;
use crate::{CommId, Failure, Tag};

/// Where a communicator's id holds the attempt's number, and the last attempt that it tells apart.
const ATTEMPT_SHIFT: u32 = SERIAL_BITS + 2;
const LAST_ATTEMPT: u64 = 255;

/// A call that makes communicators, as all who take part can name it beforehand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// What the ids of its communicators are counted from.
    pub call: CommId,
    /// For calls without a number: higher than the attempt of any such call that has failed for a member.
    pub attempt: u32,
}

impl Origin {
    /// The collective with this number.
    pub fn collective(parent: CommId, number: u64) -> Self {
        Self { call: parent.child([number, 0]), attempt: 0 }
    }

    /// The agreement with this number.
    pub fn agreement(parent: CommId, number: u64) -> Self {
        Self { call: parent.successor(number), attempt: 0 }
    }

    /// The id of a communicator that this call makes. The id shows which call that is, so a process that is making one
    /// communicator can tell that it will never have another. `serial` is a colour, or a count of calls that are
    /// otherwise alike.
    pub fn name(self, serial: u64) -> CommId {
        let offset = self.counted_attempt() << ATTEMPT_SHIFT | (serial % (1 << SERIAL_BITS));
        CommId(self.call.0.wrapping_add(offset))
    }

    /// Whether this call, which other members may count as a later attempt, can make `id` or the intercommunicator of
    /// which `id` is one group. It errs towards yes, once in 65,536 times.
    pub fn may_name(self, id: CommId) -> bool {
        (self.counted_attempt()..=LAST_ATTEMPT).contains(&(id.0.wrapping_sub(self.call.0) >> ATTEMPT_SHIFT))
    }

    fn counted_attempt(self) -> u64 {
        u64::from(self.attempt).min(LAST_ATTEMPT)
    }
}

/// A call that left this process without a communicator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedCreate {
    /// The call.
    pub origin: Origin,
    /// The failure, with processes in place of ranks.
    pub failure: Option<Failure>,
}

impl FailedCreate {
    /// Whether it is that call, in the same attempt or a later one.
    pub fn concerns(&self, origin: &Origin) -> bool {
        self.origin.call == origin.call && self.origin.attempt >= origin.attempt
    }
}

/// What tells one kind of from-group creation from the others of its parent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Title {
    /// The members' digest.
    pub members: u64,
    /// The call's tag.
    pub tag: Tag,
}

/// A creation's sequence number among those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Rises when a member has had to forget its count.
    pub era: u64,
    /// How many creations came before it in that era.
    pub number: usize,
}

/// One from-group creation, as its members name it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    /// Its kind.
    pub title: Title,
    /// Its place among those.
    pub place: Place,
    /// How many creations have failed, or been rejected, since the last that is remembered to have succeeded.
    pub failed: usize,
}

impl RollCall {
    /// The creation that follows once `count` more have failed.
    pub fn after_failures(self, count: usize) -> Self {
        let place = Place { number: self.place.number + count, ..self.place };
        Self { place, failed: self.failed + count, ..self }
    }

    /// Whether a creation before this one has succeeded here. Had it succeeded for `other` too, it would have raised
    /// that era.
    pub fn follows_success_unknown_to(self, other: Self) -> bool {
        self.place.era > other.place.era && self.place.number > self.failed
    }

    /// Whether `other` is a creation that is remembered to have succeeded here, or came before one. Its members only
    /// await the news.
    pub fn has_overtaken(self, other: Self) -> bool {
        if self.place.era == other.place.era {
            other.place.number < self.place.number.saturating_sub(self.failed)
        } else {
            self.follows_success_unknown_to(other) && other.failed == 0
        }
    }
}
