//! Shoal's protocols: running plans, matching messages, noticing failures and agreeing on them.
//!
//! The engine has no sockets, threads or clock. All of that comes through a [`Fabric`], so the same code
//! runs in production and in the simulator.
//!
//! Nearly all state belongs to one communicator. [`Engine`] owns the communicators, routes what arrives to them, and
//! does the few things that concern the whole process. What concerns a whole node, such as who has failed, is for its
//! [`Agent`].

mod agent;
mod coll;
mod comm;
mod engine;
mod error;
mod fabric;
mod fault;
mod in_place;
mod inbound;
pub mod limits;
mod losses;
mod missed;
mod p2p;
mod pacing;
mod parting;
mod peer_map;
mod range_set;
mod request;
mod rma;
mod task;
pub mod wire;
mod worker;

pub use agent::{Actions, Admission, Agent, AgentConfig, Newcomer, OUTAGE_DEADLINE, Vitals, describe_packet};
pub use coll::observation::Observation;
pub use coll::{Awaited, Invocation, Operator, Upcall, UserFunction};
pub use comm::create::Expected;
pub use comm::group::{CommId, Group};
pub use comm::standing::Standing;
pub use comm::unmatched::{NearMiss, Unmatched};
pub use engine::{DeferredGuards, Engine};
pub use error::{Error, ErrorKind};
pub use fabric::{
    At, BrokenLink, Control, Counter, Event, ExposedBuffer, Fabric, Mapped, Memory, Process, SharedMemory,
    Sources, Staging, StagingClaim, Transfer, Transport,
};
pub use fault::{Backlog, Membership, Samples};
use in_place::Lifetime;
pub use missed::Missed;
pub use p2p::{Buffer, Claim, Envelope, SendMode, Tag};
pub use parting::{Exposure, Traffic};
pub use peer_map::PeerMap;
pub use request::{Outcome, Request};
pub use rma::{Sequel, Server, WindowMessage, WindowStatus, WindowUse};
pub use task::{Channel, Form, IntercommColl, PartialPeerComm, PeerComm, Role, Subtask};
pub use wire::signature::{Purpose, Signature, hash};
pub use worker::{AsyncEvent, JobConfig};
