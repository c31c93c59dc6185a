//! Shoal's protocols: running plans, matching messages, noticing failures and agreeing on them.
//!
//! The engine has no sockets, threads or clock. All of that comes through a [`Fabric`], so the same code
//! runs in production and in the simulator.
//!
//! Nearly all state belongs to one communicator. [`Engine`] owns the communicators, routes what arrives to them, and
//! does the few things that concern the whole process. What concerns a whole node, such as who has failed, is for its
//! [`Agent`].

mod coll;
mod comm;
mod engine;
mod error;
mod fault;
mod in_place;
mod inbound;
pub mod limits;
mod losses;
mod missed;
mod p2p;
mod pacing;
mod parting;
mod request;
mod rma;
mod task;
mod worker;

pub use coll::observation::Observation;
pub use coll::{Awaited, Invocation, Operator, Upcall, UserFunction};
pub use comm::create::Expected;
pub use comm::group::Group;
pub use comm::standing::Standing;
pub use comm::unmatched::{NearMiss, Unmatched};
pub use engine::{DeferredGuards, Engine};
pub use error::{Error, ErrorKind};
pub use fault::{Backlog, Membership, Samples};
use in_place::Lifetime;
pub use missed::Missed;
pub use p2p::{Claim, SendMode};
pub use parting::{Exposure, Traffic};
pub use request::{Outcome, Request};
pub use rma::{Sequel, Server, WindowMessage, WindowStatus, WindowUse};
pub use task::{Channel, Form, IntercommColl, PartialPeerComm, PeerComm, Role, Subtask};
pub use worker::{AsyncEvent, JobConfig};
