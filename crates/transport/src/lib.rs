//! Frames and datagrams between the nodes of a job. It does not know what they mean.
//!
//! ```text
//! net -> channel -> link <- tcp, emulation
//! ```

pub mod channel;
pub mod control;
pub mod directory;
pub mod emulation;
pub mod link;
pub mod net;
mod tcp;
