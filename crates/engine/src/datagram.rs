//! Datagrams: all that concerns failure, so that it needs no connection and never queues behind data.
//!
//! Any of them may be lost, repeated or overtaken, so each is safe to act on twice and is repeated until it has
//! had its effect.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::closure::Verdict;
use crate::deputy::Report;
use crate::miscarriage::Miscarriage;
use crate::runs::Runs;
use crate::spare::Summons;
use crate::vigil::{Ping, Pong};
use crate::{GroupId, Process, agreement};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Datagram {
    Group(GroupId, Control),
    /// To a process that has just been left out, and the answer to anything from a failed one.
    YouAreOut,
    /// To a process that has long been silent, for it to find when it wakes: it may have been left out meanwhile.
    YouAreMissed,
    /// Asks for a sign of life. The time is the asker's, and comes back with the answer.
    Hail {
        asked_at: Duration,
    },
    /// `estranged`: the processes with which the answerer has lost touch.
    Here {
        asked_at: Duration,
        estranged: Runs,
    },
    Abort {
        code: i32,
    },
    AreYouIdle,
    Idle(bool),
    /// To a spare: keep yourself for this group. The `sponsors` will know once it has been made.
    Claim {
        group: GroupId,
        sponsors: Runs,
    },
    /// The answer of one that is idle. It may name another group.
    PromisedTo(GroupId),
    /// To a spare: you are in this group.
    Recruit(Summons),
    /// From one engine's owner to another's.
    Note(Vec<u8>),
    /// To a go-between: pass this datagram on.
    Forward {
        to: Runs,
        bytes: Vec<u8>,
    },
    Forwarded {
        origin: Process,
        bytes: Vec<u8>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Control {
    Ping(Ping),
    Pong(Pong),
    /// To a deputy: is this member there?
    Inquiry(Rank),
    Report(Rank, Report),
    /// The sender has no such group. If it is `expecting` one, it may have soon, and otherwise never again.
    Unknown {
        expecting: bool,
        miscarriages: Vec<Miscarriage>,
    },
    Closed {
        verdict: Verdict,
        is_answer: bool,
    },
    Agreement {
        number: u64,
        message: agreement::Message,
    },
    /// The same by way of an usher.
    Errand {
        number: u64,
        errand: agreement::Errand,
    },
}

impl Datagram {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("every datagram has an encoding")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Spells out a datagram, for a trace.
pub fn describe_datagram(bytes: &[u8]) -> String {
    let plainly = |bytes: &[u8]| {
        Datagram::decode(bytes).map_or_else(|| format!("{bytes:x?}"), |datagram| format!("{datagram:?}"))
    };
    match &Datagram::decode(bytes) {
        Some(Datagram::Forward { to, bytes }) => format!("for {to:?}: {}", plainly(bytes)),
        Some(Datagram::Forwarded { origin, bytes }) => format!("from {origin}: {}", plainly(bytes)),
        _ => plainly(bytes),
    }
}
