//! Frames between the processes of a job, and packets between its nodes' agents. It does not know what they mean.
//!
//! ```text
//! net -> channel -> link <- tcp, ofi, emulation
//! control -> the engine's agent
//! ```

pub mod channel;
pub mod control;
pub mod directory;
pub mod emulation;
mod interface;
pub mod link;
pub mod net;
pub mod ofi;
mod tcp;
