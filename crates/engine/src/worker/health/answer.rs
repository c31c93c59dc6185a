//! What ranks tell each other of their waits, by the channels.

use serde::{Deserialize, Serialize};
use shoal_agent::control::encode;
use shoal_plan::{Lane, Rank};
use shoal_wire::{
    At, CommId, Fabric, FailedCreate, Failure, FaultFrame, Frame, Header, Process, RollCall, Tag,
};

use super::deadlock_probes::{Clues, DeadlockProbeName};
use crate::base::Finding;
use crate::worker::Worker;
use crate::worker::in_place::Lifetime;
use crate::worker::peer_table::FrameCounts;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// The sender has left the communicator, and has nothing unfinished with the asker.
    Departed,
    /// The sender has stopped all traffic with the asker in this communicator.
    PeerFailed(Failure),
    /// Whether the sender is in a call that is made of messages, and so may be late through no fault of its
    /// own.
    Waiting(bool),
    /// Have you forgotten this communicator? If a collective waits, the question also names a departed
    /// member (`comm/departure.rs`), and how many collectives the asker has called.
    Question(Option<(Rank, u64)>),
    /// The sender has forgotten the communicator, or never had it, so none of its frames will follow on this
    /// lane.
    Drained,
    /// The sender has left the communicator with requests that the asker might match, and is at
    /// rest (`comm/stalemate.rs`).
    AtRest(FrameCounts),
    /// The sender is finalizing and has sent the asker all that it will, but a receive of its own still
    /// waits.
    OnlyListening,
    /// The sender has long waited for a control message in a call that creates a communicator.
    CreateQuery(CreateQuery),
    /// To the leader that chose this context id: the call is likely to end in this failure.
    Forecast(u64, Finding),
    /// To a leader: the communicator's connection (`comm/intercomm_failure.rs`) with this number
    /// has failed for the sender, whose arguments may have named the other leader.
    NotJoined(u64, Option<Process>),
    /// The connection with this number is bound to end in this failure.
    Doomed(u64, Finding),
    /// The sender is about to say that it has left. This is its last failed call to create a communicator.
    FailedCreate(FailedCreate),
    /// The sender has rejected this `_from_group` call.
    Rejected(RollCall),
    /// The sender is stuck (`engine/stalls/deadlocks.rs`) waiting for the receiver, and asks whether that is stuck too.
    Query(DeadlockProbeName, Clues),
    /// The answer to `Query`: the sender is stuck, and so are all that it has had to ask. Unless that is certain, another
    /// thread of one of them may yet end it.
    Stuck { name: DeadlockProbeName, is_certain: bool },
    /// The sender is about to say that it has left. The communicator had been closed for this failure.
    Closed(Failure),
}

impl Answer {
    /// Whether it says that the sender has left the communicator, for which the asker may blame it.
    pub fn is_farewell(&self) -> bool {
        matches!(self, Self::Departed | Self::OnlyListening | Self::AtRest(_))
    }
}

impl<F: Fabric> Worker<F> {
    pub fn send_answer(&mut self, to: Process, comm: CommId, answer: &Answer) {
        self.send_answer_on(Lane::Small, to, comm, answer);
    }

    pub fn send_answer_on(&mut self, lane: Lane, to: Process, comm: CommId, answer: &Answer) {
        if to == self.config.me || self.health.failed.contains_key(&to) {
            return;
        }
        let bytes = encode(&(comm, answer));
        let memory = self.fabric.allocate(bytes.len());
        self.fabric.write(At(&memory, 0), &bytes);
        self.send_frame(
            to,
            lane,
            Header::new(CommId::NONE, Frame::Fault(FaultFrame::Answer), bytes.len(), 0),
            At(&memory, 0),
            Lifetime::Call,
        );
    }
}

/// Tells a peer that its control message is awaited. A query does not count among the communicator's frames, so two
/// that cross do not make each other look out of date.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CreateQuery {
    /// With the communicator that it is sent by, these are the call's `Address`.
    pub tag: Tag,
    pub members: Option<u64>,
    pub question: CreateQuestion,
    /// How many such calls the sender has given up on before this one, which the receiver has yet to make too.
    pub earlier: usize,
    /// How many of the communicator's frames the sender has had from the receiver.
    pub heard: u32,
    /// How many collectives the sender has started in the communicator.
    pub calls: u64,
}

/// What a waiter says of its call.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CreateQuestion {
    /// The waiter's context id, if it wants a forecast.
    pub name: Option<u64>,
    /// A member of its from-group creation that has left. If the receiver has yet to enter the call, that member cannot
    /// have taken part.
    pub departed_member: Option<Process>,
    /// A revoked communicator whose next agreement waits for the waiter. If the receiver has entered that, it has skipped
    /// the call.
    pub holds_up: Option<CommId>,
    /// The waiter has waited for [`CROSSED_AFTER`](crate::base::limits::CROSSED_AFTER), and its program can make no other call meanwhile.
    pub is_stuck: bool,
    /// The waiter has waited for [`LATE_WARNING`](crate::base::limits::LATE_WARNING).
    pub is_overdue: bool,
    /// An error closes the communicator that the control messages go by, so no rejection is kept of such a call.
    pub has_parent: bool,
    /// The waiter has given up, so its report no longer stands.
    pub retraction: Option<Retraction>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Retraction {
    /// The context id in the report. A process's ids ascend.
    pub name: u64,
    pub failure: Failure,
}
