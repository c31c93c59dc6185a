//! The untyped layer that the Rust API and the C one share.
//!
//! Whatever takes time is an [`Action`]: plain data, on [`Region`](shoal_os::Region)s. [`Comm::run`] carries
//! one out and [`Comm::start`] begins one, so no call is written twice. Arguments are not checked here: a rank
//! that does not exist, or a region shorter than its call says, is a panic.
//!
//! A region has no borrow to keep a program off it while an action is pending. So this layer takes `unsafe` to enter:
//! ```no_run
//! // SAFETY: this program uses no region.
//! let joined = shoal::raw::Job::join_unchecked(unsafe { shoal_os::RaceFreedom::assume() });
//! ```
//! Safe code cannot give that word, or join without it:
//! ```compile_fail,E0133
//! let joined = shoal::raw::Job::join_unchecked(shoal_os::RaceFreedom::assume());
//! ```
//! ```compile_fail,E0624
//! let joined = shoal::raw::Job::join();
//! ```
//! Nor can it start any of the layers below:
//! ```compile_fail,E0624
//! let start = shoal::progress::Runtime::start;
//! ```
//! ```compile_fail,E0603
//! use shoal::progress::fabric::RealFabric;
//! ```
//! ```compile_fail,E0603
//! use shoal::net::NetworkSetup;
//! ```

mod action;
mod buffered;
mod comm;
mod create;
mod disconnecting;
mod helper_thread;
mod job;
mod lease;
mod message;
mod operator;
mod partitioned;
mod passes;
mod rank_table;
mod recorded;
pub mod topology;
pub mod window;

pub use shoal_engine::{
    Claim, Form, Group, IntercommColl, Missed, Outcome, Role, Samples, SendMode, UserFunction,
};
pub use shoal_plan::{Call, Collective, Counts, Flow};
pub use shoal_wire::{Process, Purpose, Signature, Tag};

pub use self::action::{Act, Action, Request, Trade, Transfer};
pub use self::buffered::SendBuffer;
pub use self::comm::Comm;
pub use self::job::{Job, WATCHED_REQUESTS};
pub use self::message::{Receiving, Sending};
pub(crate) use self::operator::describe_operator;
pub use self::operator::{Operator, reduction};
pub use self::partitioned::PartitionedSend;
pub use self::passes::after_finalizing;
pub use crate::diagnose::crash_report::Complaint;

/// The result of an action. Only the engine's errors arise at this layer.
pub type Result<T> = std::result::Result<T, crate::Failure>;
