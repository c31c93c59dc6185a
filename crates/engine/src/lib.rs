//! Shoal's protocols: running plans, matching messages, noticing failures and agreeing on them.
//!
//! The engine has no sockets, threads or clock. All of that comes through a [`Fabric`], so the same code
//! runs in production and in the simulator.

mod fabric;
pub mod wire;

pub use fabric::{At, Counter, Event, Fabric, Loan, Process, Sources};
