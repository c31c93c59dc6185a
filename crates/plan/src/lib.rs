//! What a collective does, apart from doing it.
//!
//! An algorithm is a pure function from a [`Layout`], a rank and a [`Call`] to a [`Plan`]. This crate
//! knows nothing of sockets, memory, time or failure.

#![deny(clippy::float_arithmetic, reason = "the caller may have set any rounding mode")]

mod algorithms;
mod call;
mod cargo;
mod collation;
mod conveyor;
mod counts;
mod direct;
mod layout;
pub mod limits;
mod machine;
mod meeting;
mod order;
mod pattern;
mod portions;
mod relay;
mod select;
mod series;
mod site;
mod slices;
mod step;
mod stream;
mod uneven;

pub use algorithms::ALGORITHMS;
pub use call::{Call, Collective, Reduction};
pub use counts::Counts;
pub use layout::{Layout, Node, Rank};
pub use machine::{Cost, Machine};
pub use select::{Algorithm, Candidate, Chooser, Problem, are_parameters, candidates, choose};
pub use series::Series;
pub use step::{Lane, Place, Plan, Rows, Space, Step, Strand};
pub use uneven::{Discord, Flow, Tally};
