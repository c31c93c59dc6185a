//! Allreduce and all-to-all between ranks, with no leaders.
//!
//! The allreduce is a yardstick for what the hierarchy buys. The all-to-all wins where blocks are large and links fast.

mod doubling;
pub(crate) mod pairwise;

use crate::{Algorithm, Candidate, Collective, Problem};

const NAME: &str = "flat";

pub(super) struct Flat;

impl Algorithm for Flat {
    fn name(&self) -> &'static str {
        NAME
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        match problem.call.collective {
            Collective::Allreduce(_) => Vec::from_iter(doubling::candidate(problem)),
            Collective::Alltoall => pairwise::candidates(problem),
            _ => Vec::new(),
        }
    }
}
