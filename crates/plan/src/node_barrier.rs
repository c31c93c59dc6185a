//! How the ranks of a node wait for each other in a plan of one strand.

use crate::Step;
use crate::builder::PlanBuilder;

/// The successive barriers among a node's ranks.
pub(crate) struct NodeBarrier {
    strand: usize,
    local: usize,
    mark: usize,
}

impl NodeBarrier {
    pub fn new(builder: &PlanBuilder, strand: usize) -> Self {
        Self { strand, local: builder.local, mark: 0 }
    }

    /// The first `readers` ranks wait for the first `writers`.
    pub fn hold(&mut self, writers: usize, readers: usize, steps: &mut Vec<Step>) {
        self.mark += 1;
        let others = |count: usize| usize::from(self.local == 0)..count;
        if self.local < writers && !others(readers).is_empty() {
            steps.push(Step::Signal { mark: self.mark });
        }
        if self.local < readers && !others(writers).is_empty() {
            steps.push(Step::Await { locals: others(writers), strand: self.strand, mark: self.mark });
        }
    }
}
