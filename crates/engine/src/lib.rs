//! Shoal's protocols: running plans, matching messages, noticing failures and agreeing on them.
//!
//! The engine has no sockets, threads or clock. All of that comes through a [`Fabric`](shoal_wire::Fabric), so the same code
//! runs in production and in the simulator.
//!
//! Nearly all state belongs to one communicator. [`Engine`] owns the communicators, routes what arrives to them, and
//! does the few things that concern the whole process. What concerns a whole node, such as who has failed, is for its
//! [`Agent`](shoal_agent::Agent).
//!
//! The folders are layers. Each imports only from those in the rows below its own, and adds methods only to its own types.
//!
//! | Folder | Has |
//! |---|---|
//! | `engine` | [`Engine`]: all that concerns several communicators |
//! | `comm` | One communicator, and what a failure does to it |
//! | `p2p`, `coll` | Messages and collectives. They return a failure, and never act on one |
//! | `worker` | What the communicators of a process share |
//! | `pacing` | How much bulk work fits beside a step |
//! | `base` | Plain data |

mod base;
mod coll;
mod comm;
mod engine;
mod p2p;
mod pacing;
mod worker;

pub use base::{Error, ErrorKind, Group, JobConfig, Outcome, Request, limits};
pub use coll::{Awaited, Invocation};
pub use comm::{Sequel, Server, WindowStatus, WindowUse};
pub use engine::{
    Backlog, Channel, DeferredGuards, Engine, Expected, Exposure, Form, IntercommColl, Membership, Missed,
    NearMiss, PartialPeerComm, PeerComm, Role, Samples, Standing, Subtask, Traffic, Unmatched,
};
pub use p2p::{Claim, SendMode};
pub use worker::{AsyncEvent, Guarding, Observation, Operator, Upcall, UserFunction};
