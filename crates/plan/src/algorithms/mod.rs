//! The algorithms. To add one, write its file and list it here: selection, the checker, the tests and the
//! tools all start from this list.

mod binomial;
mod bruck;
mod chain;
mod chunked;
mod exchange;
mod flat;
mod halving;
mod owners;
mod pieces;
mod reduce_scatter;
mod ring;
mod scatter;
mod straight;
mod streamed;
mod transposed;
mod tree;

use crate::Algorithm;

/// Every algorithm. Of two that cost the same, the earlier is chosen.
pub const ALGORITHMS: &[&dyn Algorithm] = &[
    &exchange::Exchange,
    &tree::Tree,
    &scatter::ScatterAllgather,
    &reduce_scatter::ReduceScatter,
    &streamed::Streamed,
    &halving::Halving,
    &bruck::Bruck,
    &ring::Ring,
    &chain::Chain,
    &straight::Straight,
    &owners::Owners,
    &transposed::Transposed,
    &flat::Flat,
    &binomial::Binomial,
];
