//! Choosing among the algorithms. All members see the same layout, call and machine, so all choose alike.

use std::sync::Arc;

use crate::site::Site;
use crate::{ALGORITHMS, Call, Collective, Cost, Layout, Machine, Plan, Rank, Strand};

/// All that the choice of an algorithm may depend on.
#[derive(Clone, Debug)]
pub struct Problem {
    /// Where the ranks are.
    pub layout: Arc<Layout>,
    /// What they want. Costs must not depend on `in_place`, in which ranks may differ.
    pub call: Call,
    /// What they have.
    pub machine: Machine,
}

/// A way of doing some of the collectives.
pub trait Algorithm: Sync {
    /// The name by which a user can ask for it.
    fn name(&self) -> &'static str;

    /// Its variants that are worth considering, or none if its preconditions do not hold.
    fn variants(&self, problem: &Problem) -> Vec<Candidate>;
}

type Build = dyn Fn(&mut Site) -> Vec<Strand> + Send + Sync;

/// An algorithm with its parameters settled, ready to plan for any rank.
pub struct Candidate {
    /// The algorithm's name, then a colon and the parameters.
    pub name: String,
    /// What the model predicts.
    pub cost: Cost,
    problem: Problem,
    build: Box<Build>,
}

impl Candidate {
    pub(crate) fn new(
        name: String,
        cost: Cost,
        problem: &Problem,
        build: impl Fn(&mut Site) -> Vec<Strand> + Send + Sync + 'static,
    ) -> Self {
        Self { name, cost, problem: problem.clone(), build: Box::new(build) }
    }

    /// Whether `name` is this candidate's, with or without the parameters.
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.name.split(':').next() == Some(name)
    }

    /// The part that `rank` plays.
    pub fn plan(&self, rank: Rank) -> Plan {
        let Problem { layout, call, .. } = &self.problem;
        let mut site = Site::new(layout.clone(), call.clone(), rank);
        let strands = (self.build)(&mut site);
        site.plan(call.lane(layout.size()), strands)
    }
}

/// Every way of making the call, cheapest first. There is always at least one.
pub fn candidates(layout: &Arc<Layout>, call: &Call, machine: &Machine) -> Vec<Candidate> {
    // With nothing to move, all that remains of any collective is that everybody must have entered.
    let collective = if call.bytes == 0 { Collective::Barrier } else { call.collective };
    let problem =
        Problem { layout: layout.clone(), call: Call { collective, ..call.clone() }, machine: *machine };
    let mut all: Vec<_> = ALGORITHMS.iter().flat_map(|algorithm| algorithm.variants(&problem)).collect();
    all.sort_by_key(|candidate| candidate.cost.time_ns);
    all
}

/// The cheapest candidate, or the cheapest that answers to `preferred` if any does.
pub fn choose(layout: &Arc<Layout>, call: &Call, machine: &Machine, preferred: Option<&str>) -> Candidate {
    let mut all = candidates(layout, call, machine);
    let chosen = preferred.and_then(|name| all.iter().position(|candidate| candidate.answers_to(name)));
    all.swap_remove(chosen.unwrap_or(0))
}
