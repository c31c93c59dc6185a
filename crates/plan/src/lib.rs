//! Plans, which MPICH would call schedules: the steps of each collective algorithm, and the choice among algorithms.
//!
//! An algorithm is a pure function from a [`Layout`], a rank and a [`Call`] to a [`Plan`]. This crate
//! knows nothing of sockets, memory, time or failure.

#![deny(clippy::float_arithmetic, reason = "the caller may have set any rounding mode")]

mod algorithms;
mod bands;
mod builder;
mod call;
mod counts;
mod direct;
mod hierarchical;
mod hold;
mod layout;
pub mod limits;
mod machine;
mod node_barrier;
mod order;
mod pattern;
mod payload;
mod pipeline;
mod portions;
mod rank_map;
mod reduce_scatter_phase;
mod roster;
mod select;
mod single_copy;
mod slices;
mod step;
mod stream;
mod vector;
mod zero_copy;

pub use algorithms::ALGORITHMS;
pub use call::{Call, Collective, Reduction};
pub use counts::Counts;
pub use layout::{Layout, Node, Rank};
pub use machine::{Cost, Machine};
pub use rank_map::RankMap;
pub use select::{Algorithm, Candidate, Chooser, Problem, are_parameters, candidates, choose};
pub use step::{BufferOffset, Lane, Plan, Rows, Space, Step, Strand};
pub use vector::{CountExchange, Discord, Flow, Summary, unpaired_run};
