//! What a job's owner may ask of it while it runs. `shoal status` does the asking.
//!
//! The owner reads a [`JobOverview`] of the job from any one process, which the kernel allows nobody else. It holds a key
//! that is good for questions, for suspending timeouts and for draining a node. A question is one datagram to a node's agent, and its answer is
//! another. Answering changes nothing that the program can see, so a question may be lost, repeated or late.

mod answer;
mod ask;
pub mod limits;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
pub use shoal_engine::{NearMiss, Standing, Unmatched};
use shoal_plan::Node;
use shoal_report::links::Path;
pub use shoal_wire::CommId;
use shoal_wire::Process;

pub(crate) use self::answer::{answer_for_node, answer_from_call, answer_questions};
pub use self::ask::{Asker, Inquiry};
use crate::control::{Keys, Kind, OWNER};
use crate::diagnose::CallSite;
use crate::diagnose::messages::encode;
use crate::diagnose::recorder::{CallKind, Signature};
pub use crate::init::{JobOverview, MODEX_NAME};
pub use crate::net::Losses;

/// A question, and where its answer is to go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlMessage {
    /// Comes back with the answer.
    pub serial: u64,
    /// Where the answer goes. The MAC covers it, so that a replay cannot aim an answer at anybody else.
    pub reply_to: SocketAddr,
    /// What is asked.
    pub question: Question,
}

/// What a node can be asked. New questions and answers go last, so that a job of an earlier build still understands the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// What are your processes doing? They come in pages, of which this is the number.
    Sightings(usize),
    /// How good are your paths to other nodes?
    Paths {
        /// And now time the one to this node, for the next answer.
        ping: Option<Node>,
    },
    /// On which nodes have all processes failed?
    FailedNodes,
    /// The same, after turning your timeouts off for this long.
    SuspendTimeouts(std::time::Duration),
    /// Pass this on to one of your processes.
    For(Process, Query),
    /// For how much longer are your timeouts suspended?
    Suspension,
    /// Of which nodes have you had a sign of life within this time?
    HeardNodes(std::time::Duration),
    /// Which nodes have a working rank?
    WorkingNodes,
}

/// What only a process's own engine knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Which collectives have you started and not ended?
    Unfinished {
        /// How many the process had started when it was sighted. If that has changed, it lists none.
        collectives: u64,
    },
    /// How far have you come in these communicators? No more than [`limits::LISTED_COMMS`] are answered for.
    Standings(Vec<CommId>),
    /// Who is in this communicator?
    Group(CommId),
    /// What does your current call wait for?
    Waits {
        /// Whether to wake the thread that is in it, which alone can tell where it was called from.
        wants_site: bool,
    },
    /// Who might yet send a message that your current call would take from any source?
    Senders,
    /// Does your program handle or ignore this signal? An idle spare does not answer.
    Outlives(i32),
    /// Are you, a keeper, being drained? With a time, first [ask](crate::link::moves::ask_to_drain) for that.
    Drain(Option<std::time::Duration>),
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// One page of the node's processes, in ascending order.
    Sightings(Vec<Sighting>),
    /// How far the process has come in each communicator that was asked for. Any that it does not have is
    /// left out.
    Standings(Vec<Standing>),
    /// A bit for each process of the job.
    Group(Vec<u8>),
    /// A bit for each node of the job.
    Nodes(Vec<u8>),
    /// The paths that the node has timed lately.
    Paths(Vec<Path>),
    /// `None` if the process is in no call, or has data on its way.
    Waits(Option<Waits>),
    /// Zero if the timeouts are in force.
    Suspension(std::time::Duration),
    /// Whether the program handles or ignores the signal.
    Outlives(bool),
    /// How a keeper's drain stands.
    Drain(Drain),
}

/// How a keeper's drain stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Drain {
    /// Whether it is a spare that has never had a rank.
    pub is_idle: bool,
    /// Whether its rank [can be moved](crate::link::moves::are_possible), and the job has not been asked to end.
    pub is_movable: bool,
    /// Whether the request stands.
    pub is_asked: bool,
    /// How many spares other hosts have.
    pub spares_elsewhere: usize,
}

/// What a call waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waits {
    /// How long it has waited.
    pub for_ns: u64,
    /// Empty if there are none, or more than [`limits::LISTED_MESSAGES`].
    pub unmatched: Vec<Unmatched>,
    /// Where it was made, if that was asked and is known.
    pub site: Option<CallSite>,
}

/// One process at one moment, as its node's agent sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// What the kernel says of it.
    pub health: Health,
    /// The call that it is in, or else the last that it made.
    pub call_kind: Option<CallKind>,
    /// Whether the process was waiting for that call's request, rather than making the call itself.
    pub is_wait: bool,
    /// Whether it is in that call.
    pub is_inside: bool,
    /// Whether it has just polled, as `MPI_Test` does.
    pub is_polling: bool,
    /// The time since it entered or left that call.
    pub for_ns: u64,
    /// The last collective that it started, if that is still on record.
    pub latest: Option<Mark>,
    /// How many collectives it has started, in all communicators.
    pub collectives: u64,
    /// Its time between calls, up to the start of the last.
    pub computed_ns: u64,
    /// The time since it joined the job.
    pub age_ns: u64,
    /// Payload sent to other nodes.
    pub sent_bytes: u64,
    /// Payload received from other nodes.
    pub received_bytes: u64,
    /// The packets to other nodes that were lost.
    pub losses: Losses,
    /// How often it has polled.
    pub polls: u64,
}

/// Whether a process can run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// The process can run.
    #[default]
    Running,
    /// A signal or a debugger has stopped it.
    Stopped,
    /// It has exited or been killed.
    Dead,
    /// Its node does not answer, and another knows that all processes there have died or been left out.
    Gone,
    /// Its node does not answer, but another still hears it.
    Unreachable,
    /// It is stopped, and the job has gone on without it.
    LeftOut,
}

/// A collective that a process has started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Its communicator.
    pub comm: CommId,
    /// Its number there, and what it is.
    pub signature: Signature,
    /// The time since it was started.
    pub age_ns: u64,
}

/// The datagram that asks `node` a question.
pub fn sign_question(keys: &Keys, node: Node, message: &ControlMessage) -> Vec<u8> {
    keys.pack(Kind::Owner, OWNER, node, &encode(message))
}

/// The serial of the question, and its answer, if the datagram is the job's.
pub fn open_answer(keys: &Keys, packed: &[u8]) -> Option<(u64, Answer)> {
    postcard::from_bytes(keys.unpack(OWNER, packed)?.2).ok()
}
