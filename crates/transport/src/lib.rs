//! Frames and datagrams between the nodes of a job. It does not know what they mean.

pub mod control;
pub mod directory;
pub mod emulation;
pub mod net;
