//! The layouts, collectives and machines that tests range over.

use std::fmt;
use std::sync::Arc;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::{Call, Candidate, Collective, Layout, Machine, Plan, Rank, candidates};

use crate::checker::{self, Flaw, Proof};
use crate::reference::Operator;

/// The ways of placing ranks on nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Nodes of one size, filled in turn. For a prime count that is one node, or one rank a node.
    Even,
    /// Nodes of various sizes, filled in turn.
    VectorColl,
    /// Ranks dealt to the nodes like cards.
    Cyclic,
    /// Each rank on any node.
    Random,
}

impl Placement {
    /// All of them.
    pub const ALL: [Self; 4] = [Self::Even, Self::VectorColl, Self::Cyclic, Self::Random];

    /// Places `size` ranks on a random number of nodes.
    pub fn layout(self, size: usize, rng: &mut Rng) -> Layout {
        // Few nodes and many are both common, since the logarithm of their number is uniform.
        let nodes = (size as f64).powf(rng.f64()).ceil() as usize;
        match self {
            Self::Even => {
                let divisors: Vec<_> = (1..=size).filter(|&locals| size.is_multiple_of(locals)).collect();
                let locals = divisors[rng.usize(..divisors.len())];
                Layout::new((0..size).map(|rank| rank / locals))
            }
            Self::VectorColl => {
                let starts: Vec<_> = rng.choose_multiple(1..size, nodes - 1);
                Layout::new((0..size).map(|rank| starts.iter().filter(|&&start| start <= rank).count()))
            }
            Self::Cyclic => Layout::new((0..size).map(|rank| rank % nodes)),
            Self::Random => Layout::new((0..size).map(|_| rng.usize(..nodes))),
        }
    }
}

/// Every collective that has this root, with reductions in both kinds.
pub fn rooted_at(root: Rank) -> [Collective; 3] {
    let reduce = |operator: Operator| Collective::Reduce { root, reduction: operator.reduction() };
    [Collective::Broadcast { root }, reduce(Operator::Mix), reduce(Operator::Sum)]
}

/// Every collective that has no root, with reductions in both kinds.
pub fn rootless() -> [Collective; 5] {
    let allreduce = |operator: Operator| Collective::Allreduce(operator.reduction());
    [
        Collective::Barrier,
        allreduce(Operator::Mix),
        allreduce(Operator::Sum),
        Collective::Allgather,
        Collective::Alltoall,
    ]
}

/// The collectives in which ranks bring or get different parts of the whole, with reductions in both kinds.
pub fn partial(root: Rank) -> Vec<Collective> {
    let reductions = [Operator::Mix, Operator::Sum].map(Operator::reduction);
    let scans = |reduction| [false, true].map(|is_exclusive| Collective::Scan { reduction, is_exclusive });
    let moves = [Collective::Gather { root }, Collective::Scatter { root }, Collective::Allgatherv];
    moves
        .into_iter()
        .chain(reductions.map(Collective::ReduceScatter))
        .chain(reductions.into_iter().flat_map(scans))
        .collect()
}

/// A call whose largest buffer has about `elements`. Counts are often zero, or all but a few are.
pub fn call_of_about(collective: Collective, elements: usize, size: usize, rng: &mut Rng) -> Call {
    let (unit_bytes, each) = (collective.element_bytes(), elements.div_ceil(size));
    match collective {
        Collective::Gather { .. } | Collective::Scatter { .. } => Call::new(collective, each * unit_bytes),
        Collective::ReduceScatter(_) if rng.bool() => Call::new(collective, size * each * unit_bytes),
        Collective::Allgatherv | Collective::ReduceScatter(_) => {
            let rarity = [1, 2, size][rng.usize(..3)];
            let count =
                |_| if rng.usize(..rarity) == 0 { rng.usize(..=2 * each * rarity) * unit_bytes } else { 0 };
            Call::with_counts(collective, (0..size).map(count).collect())
        }
        _ => Call::new(collective, elements * unit_bytes),
    }
}

/// A machine whose link is so slow that streams are cut into slabs of about `slab_bytes`. With it, a few
/// kilobytes take as many rounds as megabytes do on a real one.
pub fn narrow_machine(slab_bytes: usize) -> Machine {
    let machine = Machine::default();
    Machine { link_bytes_per_ms: (slab_bytes * 400_000).div_ceil(machine.hop_ns), ..machine }
}

/// The same machine, where processes may read each other's memory.
pub fn with_single_copy(machine: Machine) -> Machine {
    Machine { fetch_bytes_per_ms: machine.copy_bytes_per_ms, ..machine }
}

/// The candidates that lend their buffers.
pub const SINGLE_COPY_RANKS: [&str; 2] = ["streamed:copies=1", "scatter-allgather:copies=1"];

/// Whether `rank` may make a call in place. An all-to-all may too, but only the engine sees that.
pub fn may_be_in_place(collective: Collective, rank: Rank) -> bool {
    match collective {
        Collective::Reduce { root, .. } | Collective::Gather { root } | Collective::Scatter { root } => {
            root == rank
        }
        Collective::Allreduce(_)
        | Collective::Allgather
        | Collective::Allgatherv
        | Collective::ReduceScatter(_)
        | Collective::Scan { .. } => true,
        Collective::Barrier
        | Collective::Broadcast { .. }
        | Collective::Alltoall
        | Collective::VectorColl(_) => false,
    }
}

/// One call of one group.
#[derive(Clone)]
pub struct Case {
    /// Where the ranks are.
    pub layout: Arc<Layout>,
    /// What each rank calls.
    pub calls: Vec<Call>,
    /// What the algorithms believe of the hardware.
    pub machine: Machine,
}

impl Case {
    /// A call on the default machine, in which nobody works in place.
    pub fn new(layout: impl Into<Arc<Layout>>, collective: Collective, bytes: usize) -> Self {
        Self::of(layout, Call::new(collective, if collective == Collective::Barrier { 0 } else { bytes }))
    }

    /// The same, for any call that all ranks make alike.
    pub fn of(layout: impl Into<Arc<Layout>>, call: Call) -> Self {
        let layout = layout.into();
        let calls = vec![call; layout.size()];
        Self { layout, calls, machine: Machine::default() }
    }

    /// The same call on another machine.
    pub fn on(self, machine: Machine) -> Self {
        Self { machine, ..self }
    }

    /// The same call, in place on each rank that may be and for which `wants` says so.
    pub fn in_place(mut self, mut wants: impl FnMut() -> bool) -> Self {
        for (rank, call) in self.calls.iter_mut().enumerate() {
            call.in_place = may_be_in_place(call.collective, rank) && wants();
        }
        self
    }

    /// The name of each candidate, cheapest first, and every rank's plan under it.
    pub fn candidates(&self) -> impl Iterator<Item = (String, Vec<Plan>)> {
        let list =
            |in_place| candidates(&self.layout, &self.calls[0].clone().in_place(in_place), &self.machine);
        let (apart, in_place) = (list(false), list(true));
        let names =
            |list: &[Candidate]| list.iter().map(|candidate| candidate.name.clone()).collect::<Vec<_>>();
        assert!(!apart.is_empty(), "no algorithm serves {self}");
        assert_eq!(
            names(&apart),
            names(&in_place),
            "ranks that differ in `in_place` choose alike for {self}"
        );
        apart.into_iter().zip(in_place).map(|(apart, in_place)| {
            let plan =
                |(rank, call): (Rank, &Call)| if call.in_place { &in_place } else { &apart }.plan(rank);
            (apart.name.clone(), self.calls.iter().enumerate().map(plan).collect())
        })
    }

    /// Runs the [`checker`].
    pub fn check(&self, plans: &[Plan]) -> Result<Proof, Box<Flaw>> {
        checker::check(&self.layout, &self.calls, plans)
    }

    /// Runs [`checker::check_node`] on each of `nodes`. If those are all, it proves as much as [`check`](Self::check).
    pub fn check_nodes(
        &self,
        nodes: &[usize],
        plan_of: impl Fn(usize) -> Plan + Sync,
    ) -> Result<Proof, Box<Flaw>> {
        let check = |&node: &usize| {
            let plans: Vec<_> = self.layout.ranks_on(node).map(&plan_of).collect();
            checker::check_node(&self.layout, &self.calls, node, &plans)
        };
        let (verdicts, mut whole) =
            (nodes.par_iter().map(check).collect::<Result<Vec<_>, _>>()?, Proof::default());
        for (&node, (proof, digest)) in nodes.iter().zip(&verdicts) {
            if *digest != verdicts[0].1 {
                let (rank, detail) =
                    (self.layout.rank_at(node, 0), format!("its node is unlike node {}", nodes[0]));
                return Err(Box::new(Flaw { rule: checker::Rule::Unpaired, rank, site: None, detail }));
            }
            whole.steps += proof.steps;
            whole.messages += proof.messages;
        }
        Ok(whole)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 80;
        let (Call { collective, bytes, .. }, size) = (self.calls[0].clone(), self.layout.size());
        let nodes: Vec<_> = (0..size.min(SHOWN)).map(|rank| self.layout.node_of(rank)).collect();
        let in_place: Vec<_> = (0..nodes.len()).filter(|&rank| self.calls[rank].in_place).collect();
        write!(
            f,
            "{collective:?} of {bytes} bytes by {size} ranks on nodes {nodes:?}, in place on {in_place:?}, "
        )?;
        write!(f, "with {:?}", self.machine)
    }
}
