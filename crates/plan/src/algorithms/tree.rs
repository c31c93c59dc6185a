//! A k-ary tree of nodes, up to the root and down again, for small calls.
//!
//! It takes twice the hops of an [exchange](super::exchange) but only two messages a node, which counts where
//! nodes share cores. Seven nodes at radix 3x3, rooted at 0:
//!
//! ```text
//! up     1, 2 -> 0    4 -> 3    6 -> 5      then    3, 5 -> 0
//! down   0 -> 3, 5                          then    0 -> 1, 2    3 -> 4    5 -> 6
//! ```
//!
//! A broadcast's way up and a reduce's way down are empty messages, which show that everybody has entered.
//!
//! Serves what an exchange does, but for allgathers and scans, on several nodes, while each message fits one frame.

use crate::hierarchical::Hierarchical;
use crate::{Algorithm, Candidate, Problem, pattern};

pub(super) struct Tree;

impl Algorithm for Tree {
    fn name(&self) -> &'static str {
        "tree"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        if problem.layout.nodes() == 1 || !pattern::may_pass_down(problem.call.collective) {
            return Vec::new();
        }
        Hierarchical::candidates(self, pattern::tree, problem)
    }
}
