//! Frames and datagrams between nodes.

mod endpoint;

pub use endpoint::Endpoint;
