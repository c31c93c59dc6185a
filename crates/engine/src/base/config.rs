//! What a process knows of its job.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_plan::{Machine, RankMap};
use shoal_wire::Process;

/// What a process is told when it starts.
#[derive(Clone, Debug)]
pub struct JobConfig {
    /// This process.
    pub me: Process,
    /// The node of each process.
    pub nodes: RankMap,
    /// The name of each node, for errors.
    pub node_names: Arc<[String]>,
    /// How many of the last processes are spares, and not in the world.
    pub spares: usize,
    /// How many of the last nodes are vacancies, for newcomers. Their processes count among the spares.
    pub vacancies: usize,
    /// The processes that run another program than the last spare. They can neither be replaced nor replace anybody.
    pub other_programs: Vec<Range<Process>>,
    /// The cost model, which must be the same on every process.
    pub machine: Machine,
    /// An algorithm to use wherever it applies. Every process must name the same one.
    pub algorithm: Option<String>,
    /// Off under a debugger: then only a confirmed death is a failure.
    pub timeouts: bool,
    /// How long a collective waits for a live member.
    pub deadline: Duration,
    /// How long a wait for a message lasts, and a spare stays idle, if not for ever.
    pub message_deadline: Option<Duration>,
    /// Spells out an operator's code.
    pub describe_operator: fn(u16) -> String,
}

impl JobConfig {
    /// The processes that begin as spares, and the vacancies.
    pub fn spare_processes(&self) -> Range<Process> {
        self.nodes.len() - self.spares..self.nodes.len()
    }
}
