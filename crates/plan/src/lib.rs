//! What a collective does, apart from doing it.
//!
//! An algorithm is a pure function from a [`Layout`], a rank and a [`Call`] to a [`Plan`]. This crate
//! knows nothing of sockets, memory, time or failure.

mod call;
mod layout;
pub mod limits;
mod step;

pub use call::{Call, Collective, Reduction};
pub use layout::{Layout, Node, Rank};
pub use step::{Lane, Place, Plan, Rows, Space, Step, Strand};
