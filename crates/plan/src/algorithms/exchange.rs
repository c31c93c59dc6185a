//! Mixed-radix exchange (Ruefenacht, Bull and Booth, Parallel Computing 2017), for small calls.
//!
//! In each round a node tells `radix - 1` others all that it knows, so 512 nodes are done after three rounds
//! of radix 8. Radix 2 is recursive doubling. A count that does not divide makes uneven parts, not an extra
//! round. Seven nodes at radix 3x3 are cut into `{0 1 2} {3 4} {5 6}`:
//!
//! ```text
//! round 1   within each part, everybody tells everybody
//! round 2   0 hears from 3 and 5     3 from 0 and 5     5 from 0 and 3
//!           1 hears from 4 and 6     4 from 1 and 6     6 from 1 and 4
//!           2 hears from 3 and 5, which so send twice
//! ```
//!
//! Broadcast and reduce ride the same messages, most of them empty, and so learn that everybody has entered.
//!
//! Serves all but all-to-all, while each message fits one frame. Costs a hop a round, and `radix - 1` times
//! the node's knowledge on the link in each. A long allgather goes in [chunks](chunked), and among hundreds of nodes a long
//! reduction may go in [pieces].

use super::{chunked, pieces};
use crate::hierarchical::Hierarchical;
use crate::{Algorithm, Candidate, Problem, pattern};

pub(super) struct Exchange;

impl Algorithm for Exchange {
    fn name(&self) -> &'static str {
        "exchange"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let whole = |problem: &Problem| Hierarchical::candidates(self, pattern::exchange, problem);
        let cut = [chunked::candidates(self.name(), problem), pieces::candidates(problem, whole)];
        whole(problem).into_iter().chain(cut.into_iter().flatten()).collect()
    }
}
