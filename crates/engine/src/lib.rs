//! Shoal's protocols: running plans, matching messages, noticing failures and agreeing on them.
//!
//! The engine has no sockets, threads or clock. All of that comes through a [`Fabric`], so the same code
//! runs in production and in the simulator.
//!
//! Nearly all state belongs to one group. [`Engine`] owns the groups, routes what arrives to them, and does
//! the few things that concern the whole process. What concerns a whole node, such as who has failed, is for its [`Agent`].

mod agent;
mod annex;
mod collective;
mod compound;
mod control;
mod engine;
mod error;
mod fabric;
mod fault;
mod founding;
mod group;
mod host;
mod inbound;
pub mod limits;
mod loans;
mod losses;
mod mailbox;
mod members;
mod miscarriage;
mod missed;
mod observation;
mod pages;
mod parting;
mod range_set;
mod request;
mod roster;
mod signature;
mod standing;
pub mod wire;
mod working;

pub use agent::{Actions, Agent, AgentConfig, Probe, Vitals, describe_packet};
pub use collective::{Invocation, Operator, Upcall, UserFunction};
pub use compound::{Bridge, Channel, Crossing, Form, Leg, PartialBridge, Role};
pub use engine::Engine;
pub use error::{Error, ErrorKind};
pub use fabric::{At, Counter, Event, Fabric, Lifetime, Loan, Mapped, Process, Sources};
pub use fault::{Membership, Samples};
pub use founding::Expected;
pub use host::{Job, Notice};
pub use mailbox::{Buffer, Claim, Envelope, SendMode, Tag};
pub use members::{GroupId, Members};
pub use missed::Missed;
pub use observation::Observation;
pub use pages::Pages;
pub use parting::{Exposure, Traffic};
pub use request::{Outcome, Request};
pub use signature::{Purpose, Signature, hash};
pub use standing::Standing;
