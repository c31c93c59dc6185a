//! Choosing among the algorithms. All members see the same layout, call and machine, so all choose alike.
//!
//! Asking every algorithm for its cost takes longer than a small call does. So the choice is made for the call's *size
//! class*, of which there are eight to each doubling, as if the call were the largest of its class. A [`Chooser`]
//! remembers each class's winner. What it remembers changes only how soon it answers, and never the answer.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::builder::PlanBuilder;
use crate::{ALGORITHMS, Call, Collective, Cost, Layout, Machine, Plan, Rank, Strand};

/// The largest count of a size class has this many significant bits, so it is at most an eighth more than the others.
const CLASS_BITS: u32 = 4;

/// A call with counts has a class if padding all its blocks to the largest makes it at most this many times as large.
const VECTOR_CLASS_RATIO: usize = 4;

/// The most classes that a [`Chooser`] remembers. One collective has 144 up to 1 MiB.
const REMEMBERED_CLASSES: usize = 1024;

/// All that the choice of an algorithm may depend on.
#[derive(Clone, Debug)]
pub struct Problem {
    /// Where the ranks are.
    pub layout: Arc<Layout>,
    /// The call. Costs must not depend on `in_place`, in which ranks may differ.
    pub call: Call,
    /// The cost model of the hardware.
    pub machine: Machine,
}

/// A way of doing some of the collectives.
pub trait Algorithm: Sync {
    /// The name by which a user can ask for it.
    fn name(&self) -> &'static str;

    /// Its variants that are worth considering, or none if its preconditions do not hold.
    fn variants(&self, problem: &Problem) -> Vec<Candidate>;
}

/// Whether `text` has the form of what follows the colon in a [`Candidate`]'s name, such as `radix=4x2,leaders=1`.
pub fn are_parameters(text: &str) -> bool {
    let key = |pair| str::split_once(pair, '=').filter(|(_, value)| is_value(value)).map(|(key, _)| key);
    let keys: Option<Vec<&str>> = text.split(',').map(key).collect();
    matches!(
        keys.as_deref(),
        Some(
            ["radix", "leaders", "chunks"]
                | ["radix", "leaders" | "cohosted" | "chunks"]
                | ["copies", "banded"]
                | ["radix" | "copies" | "chunks"]
        )
    )
}

fn is_value(text: &str) -> bool {
    text.split('x').all(|factor| factor.parse::<usize>().is_ok())
}

type Build = dyn Fn(&mut PlanBuilder) -> Vec<Strand> + Send + Sync;

/// An algorithm with its parameters settled, ready to plan for any rank.
pub struct Candidate {
    /// The algorithm's name, then a colon and the parameters.
    pub name: String,
    /// What the model predicts.
    pub cost: Cost,
    /// Why it wins where it does, if that is a rule and not the model's prediction.
    pub merit: Option<&'static str>,
    problem: Problem,
    build: Box<Build>,
    serves_smaller: bool,
}

impl Candidate {
    pub(crate) fn new(
        name: String,
        cost: Cost,
        problem: &Problem,
        build: impl Fn(&mut PlanBuilder) -> Vec<Strand> + Send + Sync + 'static,
    ) -> Self {
        debug_assert!(
            name.split_once(':').is_none_or(|(_, rest)| are_parameters(rest)),
            "{name} could not be asked for"
        );
        Self {
            name,
            cost,
            merit: None,
            problem: problem.clone(),
            build: Box::new(build),
            serves_smaller: false,
        }
    }

    /// Says that the candidate can plan any call that differs only in having less data, since it takes all sizes from
    /// the builder.
    pub(crate) fn serving_smaller(self) -> Self {
        Self { serves_smaller: true, ..self }
    }

    pub(crate) fn with_merit(self, merit: Option<&'static str>) -> Self {
        Self { merit, ..self }
    }

    /// Whether `name` is this candidate's, with or without the parameters.
    pub fn answers_to(&self, name: &str) -> bool {
        self.name == name || self.name.split(':').next() == Some(name)
    }

    /// The part that `rank` plays.
    pub fn plan(&self, rank: Rank) -> Plan {
        self.plan_call(self.problem.call.clone(), rank)
    }

    /// The same in another call, for which the candidate's preconditions must hold too.
    pub(crate) fn plan_call(&self, call: Call, rank: Rank) -> Plan {
        build_plan(&self.build, &self.problem.layout, call, rank)
    }
}

fn build_plan(build: &Build, layout: &Arc<Layout>, call: Call, rank: Rank) -> Plan {
    let lane = call.lane(layout.size());
    let mut builder = PlanBuilder::new(layout.clone(), call, rank);
    let strands = build(&mut builder);
    builder.plan(lane, strands)
}

impl Problem {
    fn new(layout: &Arc<Layout>, call: &Call, machine: &Machine) -> Self {
        // With nothing to move, all that remains of any collective is that everybody must have entered.
        let collective = if call.bytes == 0 { Collective::Barrier } else { call.collective };
        Self { layout: layout.clone(), call: Call { collective, ..call.clone() }, machine: *machine }
    }

    /// The cheapest variant of these algorithms. Of two that cost the same, the earlier wins.
    fn cheapest(&self, algorithms: &[&dyn Algorithm]) -> Option<Candidate> {
        let all = algorithms.iter().flat_map(|algorithm| algorithm.variants(self));
        all.min_by_key(|candidate| candidate.cost.weight())
    }

    fn cheapest_of_all(&self) -> Candidate {
        self.cheapest(ALGORITHMS).expect("some algorithm serves every call")
    }
}

/// Every way of making the call, cheapest first. There is always at least one.
pub fn candidates(layout: &Arc<Layout>, call: &Call, machine: &Machine) -> Vec<Candidate> {
    let problem = Problem::new(layout, call, machine);
    let mut all: Vec<_> = ALGORITHMS.iter().flat_map(|algorithm| algorithm.variants(&problem)).collect();
    all.sort_by_key(|candidate| candidate.cost.weight());
    all
}

/// The cheapest candidate that answers to `preferred` if any does, or else the choice for the call's size class.
pub fn choose(layout: &Arc<Layout>, call: &Call, machine: &Machine, preferred: Option<&str>) -> Candidate {
    let named =
        |name| candidates(layout, call, machine).into_iter().find(|candidate| candidate.answers_to(name));
    preferred.and_then(named).unwrap_or_else(|| {
        let problem = Problem::new(layout, call, machine);
        match SizeClass::of(call, layout).map(|class| class.winner(layout, machine)) {
            Some(Winner::Variant { name, cost, build }) => {
                Candidate { name, cost, merit: None, problem, build, serves_smaller: true }
            }
            Some(Winner::Algorithm(algorithm)) => cheapest_variant(&problem, algorithm),
            Some(Winner::Unknown) | None => problem.cheapest_of_all(),
        }
    })
}

fn cheapest_variant(problem: &Problem, algorithm: &dyn Algorithm) -> Candidate {
    problem.cheapest(&[algorithm]).unwrap_or_else(|| problem.cheapest_of_all())
}

/// Calls that are chosen for together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SizeClass {
    collective: Collective,
    /// The most that any call of the class has: in one block if they have counts, or else in [`Call::bytes`].
    bytes: usize,
    has_counts: bool,
}

/// What is cheapest for the largest call of a class.
enum Winner {
    /// One variant serves the whole class. The cost is the largest call's.
    Variant { name: String, cost: Cost, build: Box<Build> },
    /// One algorithm wins, but its parameters depend on the exact size.
    Algorithm(&'static dyn Algorithm),
    /// The winner depends on the counts.
    Unknown,
}

impl SizeClass {
    /// `None` if there is no data, or if the blocks are so unequal that equal ones would say little about them.
    fn of(call: &Call, layout: &Layout) -> Option<Self> {
        let &Call { collective, ref counts, .. } = call;
        let largest_block = (0..counts.blocks()).map(|block| counts.bytes(block)).max();
        let equal_blocks = match (collective, largest_block) {
            (Collective::ReduceScatter(_), None) => layout.size(),
            _ => 1,
        };
        let unit_bytes = collective.element_bytes() * equal_blocks;
        let units = largest_block.unwrap_or(call.bytes).div_ceil(unit_bytes.max(1));
        let step = 1 << (units.checked_ilog2()? + 1).saturating_sub(CLASS_BITS);
        let bytes = units.next_multiple_of(step) * unit_bytes;
        let is_even = bytes * counts.blocks() / VECTOR_CLASS_RATIO <= call.bytes;
        is_even.then_some(Self { collective, bytes, has_counts: largest_block.is_some() })
    }

    fn winner(self, layout: &Arc<Layout>, machine: &Machine) -> Winner {
        let largest = if self.has_counts {
            Call::with_counts(self.collective, std::iter::repeat_n(self.bytes, layout.size()).collect())
        } else {
            Call::new(self.collective, self.bytes)
        };
        match Problem::new(layout, &largest, machine).cheapest_of_all() {
            Candidate { name, cost, build, serves_smaller: true, .. } => {
                Winner::Variant { name, cost, build }
            }
            _ if self.has_counts => Winner::Unknown,
            candidate => {
                let algorithm = ALGORITHMS.iter().find(|algorithm| candidate.answers_to(algorithm.name()));
                algorithm.map_or(Winner::Unknown, |&algorithm| Winner::Algorithm(algorithm))
            }
        }
    }
}

/// Plans what [`choose`] chooses, for one layout and one machine.
#[derive(Default)]
pub struct Chooser {
    winners: FxHashMap<SizeClass, Winner>,
}

impl Chooser {
    /// The part that `rank` plays. `note` is told the candidate's name and cost.
    pub fn plan(
        &mut self,
        layout: &Arc<Layout>,
        call: &Call,
        machine: &Machine,
        preferred: Option<&str>,
        rank: Rank,
        note: impl FnOnce(&str, Cost),
    ) -> Plan {
        if self.winners.len() == REMEMBERED_CLASSES {
            self.winners.clear();
        }
        let class = SizeClass::of(call, layout).filter(|_| preferred.is_none());
        let winner =
            class.map(|class| &*self.winners.entry(class).or_insert_with(|| class.winner(layout, machine)));
        let problem = || Problem::new(layout, call, machine);
        let candidate = match winner {
            Some(Winner::Variant { name, cost, build }) => {
                note(name, *cost);
                return build_plan(build, layout, call.clone(), rank);
            }
            Some(&Winner::Algorithm(algorithm)) => cheapest_variant(&problem(), algorithm),
            Some(Winner::Unknown) => problem().cheapest_of_all(),
            None => choose(layout, call, machine, preferred),
        };
        note(&candidate.name, candidate.cost);
        candidate.plan(rank)
    }
}
