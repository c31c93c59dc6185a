//! Allreduce and all-to-all between ranks, with no leaders: the yardsticks for what the hierarchy buys.

mod doubling;
mod pairwise;

use crate::{Algorithm, Candidate, Collective, Problem};

const NAME: &str = "flat";

pub(super) struct Flat;

impl Algorithm for Flat {
    fn name(&self) -> &'static str {
        NAME
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        Vec::from_iter(match problem.call.collective {
            Collective::Allreduce(_) => doubling::candidate(problem),
            Collective::Alltoall => pairwise::candidate(problem),
            _ => None,
        })
    }
}
