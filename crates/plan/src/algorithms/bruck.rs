//! All-to-all among nodes by Bruck's algorithm (Bruck et al., IEEE TPDS 1997), for tiny blocks.
//!
//! All that one node has for another is a *bundle*, which has some distance to go round the nodes. Each round moves it
//! by one digit of that distance, together with all the bundles that have the same digit. Seven nodes at radix 3:
//!
//! ```text
//! round 1   distances 1 and 4 go 1 node on      2 and 5 go 2 nodes on
//! round 2   distances 3, 4 and 5 go 3 nodes on      6 goes 6 nodes on
//! ```
//!
//! A node always holds one bundle for each distance, and can work out whose it is and so how long. Uneven nodes
//! therefore need no padding. The digits of a round are dealt among a node's leaders.
//!
//! Serves small calls on one node, and several nodes while all that each is sent needs no credit. Costs a hop and
//! `radix - 1` messages for each digit, and a bundle crosses a link once for each of its digits that is not zero.

use std::iter::successors;

use crate::builder::{PlanBuilder, await_posted, copy};
use crate::limits::{MESSAGE_BYTES, UNCREDITED_BYTES};
use crate::node_barrier::NodeBarrier;
use crate::pattern::radix_choices;
use crate::roster::Roster;
use crate::{Algorithm, BufferOffset, Candidate, Collective, Cost, Lane, Node, Problem, Space, Step, Strand};

const TAG: u8 = 0;

pub(super) struct Bruck;

impl Algorithm for Bruck {
    fn name(&self) -> &'static str {
        "bruck"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let (nodes, locals) = (problem.layout.nodes(), problem.layout.most_locals());
        if problem.call.collective != Collective::Alltoall
            || nodes == 1 && problem.call.lane(locals) != Lane::Small
        {
            return Vec::new();
        }
        let mut radices: Vec<_> =
            radix_choices(nodes).iter().map(|radices| radices.first().map_or(2, |&radix| radix)).collect();
        radices.dedup();
        let candidate = |radix: usize| {
            let has_roster = problem.machine.has_slow_sends()
                && radix == nodes
                && problem.call.lane(problem.layout.size()) == Lane::Small;
            let useful = if has_roster { Roster::most_leaders(radix - 1, locals) } else { radix - 1 };
            let digits = Digits { nodes, radix, leaders: locals.min(useful), has_roster };
            let build = move |builder: &mut PlanBuilder| vec![digits.strand(builder)];
            Some(
                Candidate::new(
                    format!("{}:radix={radix}", self.name()),
                    digits.cost(problem)?,
                    problem,
                    build,
                )
                .serving_smaller(),
            )
        };
        radices.into_iter().filter_map(candidate).collect()
    }
}

#[derive(Clone, Copy)]
struct Digits {
    nodes: usize,
    radix: usize,
    /// The number of leaders, on nodes that have as many ranks.
    leaders: usize,
    /// Whether the leaders follow a [`Roster`]. Otherwise each receives the digits that it sends.
    has_roster: bool,
}

impl Digits {
    /// What a digit is worth in each round.
    fn units(self) -> impl Iterator<Item = usize> {
        successors(Some(1), move |unit| Some(unit * self.radix)).take_while(move |&unit| unit < self.nodes)
    }

    /// The digits other than zero that occur in a round.
    fn digits(self, unit: usize) -> std::ops::Range<usize> {
        1..self.radix.min(self.nodes.div_ceil(unit))
    }

    /// The distances that have a digit.
    fn distances(self, unit: usize, digit: usize) -> impl Iterator<Item = usize> {
        let starts = (digit * unit..self.nodes).step_by(unit * self.radix);
        starts.flat_map(move |start| start..self.nodes.min(start + unit))
    }

    /// The cost if every bundle were as large as the largest. `None` if the data is too large.
    fn cost(self, Problem { layout, call, machine }: &Problem) -> Option<Cost> {
        let locals = layout.most_locals();
        let bundle_bytes = locals * locals * call.bytes;
        let ends_ns = machine.together_ns(locals, machine.copy_ns(2 * layout.size() * call.bytes));
        let mut cost = Cost {
            time_ns: self.nodes.min(2) * machine.node_barrier_ns(locals - 1) + ends_ns,
            ..Cost::default()
        };
        for unit in self.units() {
            let bytes = (self.nodes - self.distances(unit, 0).count()) * bundle_bytes;
            let packing_ns = machine.together_ns(self.leaders, machine.copy_ns(bytes / self.leaders));
            cost.time_ns += packing_ns + machine.round_ns(self.digits(unit).len(), bytes, self.leaders);
            cost.peers = (cost.peers + 2 * self.digits(unit).len()).min(self.nodes - 1);
            (cost.hops, cost.link_bytes) = (cost.hops + 1, cost.link_bytes + bytes);
            if self.distances(unit, 1).count() * bundle_bytes > MESSAGE_BYTES {
                return None;
            }
        }
        (cost.link_bytes <= UNCREDITED_BYTES).then_some(cost)
    }

    fn strand(self, builder: &mut PlanBuilder) -> Strand {
        let (mut steps, mut node_barrier) = (Vec::new(), NodeBarrier::new(builder, 0));
        let leaders = self.leaders.min(builder.locals);
        let mut bundles = self.deposit(builder, &mut steps);
        node_barrier.hold(builder.locals, if self.nodes == 1 { builder.locals } else { leaders }, &mut steps);
        for unit in self.units() {
            for digit in self.digits(unit) {
                self.send(builder, unit, digit, &bundles, &mut steps);
            }
            for digit in self.digits(unit) {
                self.receive(builder, unit, digit, &mut bundles, &mut steps);
            }
            await_posted(&mut steps);
            let is_last = unit * self.radix >= self.nodes;
            let receivers = self.roster(leaders).map_or(leaders, Roster::receivers);
            node_barrier.hold(receivers, if is_last { builder.locals } else { leaders }, &mut steps);
        }
        self.deliver(builder, &bundles, &mut steps);
        Strand::once(steps)
    }

    /// Writes this rank's row of each of the node's bundles. Returns where they are, by distance.
    fn deposit(self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) -> Vec<BufferOffset> {
        let (layout, bytes) = (builder.layout.clone(), builder.call.bytes);
        let first = builder.shared(builder.locals * layout.size() * bytes);
        let place = |node: Node| first + builder.locals * layout.first_sorted_rank(node) * bytes;
        for node in 0..self.nodes {
            let row = place(node) + builder.local * layout.locals(node) * bytes;
            for (column, rank) in layout.ranks_on(node).enumerate() {
                copy(steps, builder.input() + rank * bytes, row + column * bytes, bytes);
            }
        }
        (0..self.nodes).map(|distance| place((builder.node + distance) % self.nodes)).collect()
    }

    /// The size of the bundle for `distance` that `holder` has before the round of `unit`.
    fn bundle_bytes(self, builder: &PlanBuilder, holder: Node, unit: usize, distance: usize) -> usize {
        let from = self.before(holder, distance % unit);
        builder.layout.locals(from)
            * builder.layout.locals((from + distance) % self.nodes)
            * builder.call.bytes
    }

    fn message_bytes(self, builder: &PlanBuilder, sender: Node, unit: usize, digit: usize) -> usize {
        self.distances(unit, digit).map(|distance| self.bundle_bytes(builder, sender, unit, distance)).sum()
    }

    fn before(self, node: Node, distance: usize) -> Node {
        (node + self.nodes - distance) % self.nodes
    }

    fn roster(self, leaders: usize) -> Option<Roster> {
        Roster::new(self.nodes - 1, leaders).filter(|_| self.has_roster)
    }

    /// The rank of `node` that has a `role` for a digit.
    fn leader(
        self,
        builder: &PlanBuilder,
        node: Node,
        digit: usize,
        role: fn(Roster, usize) -> usize,
    ) -> usize {
        let leaders = self.leaders.min(builder.layout.locals(node));
        let local = self.roster(leaders).map_or((digit - 1) % leaders, |roster| role(roster, digit - 1));
        builder.layout.rank_at(node, local)
    }

    fn send(
        self,
        builder: &mut PlanBuilder,
        unit: usize,
        digit: usize,
        bundles: &[BufferOffset],
        steps: &mut Vec<Step>,
    ) {
        if self.leader(builder, builder.node, digit, Roster::sender) != builder.rank {
            return;
        }
        let bytes = self.message_bytes(builder, builder.node, unit, digit);
        let mut from = bundles[digit * unit];
        if self.distances(unit, digit).count() > 1 {
            from = builder.scratch(bytes);
            let mut to = from;
            for distance in self.distances(unit, digit) {
                let bytes = self.bundle_bytes(builder, builder.node, unit, distance);
                copy(steps, bundles[distance], to, bytes);
                to = to + bytes;
            }
        }
        let to = self.leader(builder, (builder.node + digit * unit) % self.nodes, digit, Roster::receiver);
        steps.push(Step::Send { to, tag: TAG, from, bytes });
    }

    /// Receives one digit's bundles. They stay where they arrive, which every rank of the node notes.
    fn receive(
        self,
        builder: &mut PlanBuilder,
        unit: usize,
        digit: usize,
        bundles: &mut [BufferOffset],
        steps: &mut Vec<Step>,
    ) {
        let sender = self.before(builder.node, digit * unit);
        let bytes = self.message_bytes(builder, sender, unit, digit);
        let mut to = builder.shared(bytes);
        if self.leader(builder, builder.node, digit, Roster::receiver) == builder.rank {
            steps.push(Step::PostReceive {
                from: self.leader(builder, sender, digit, Roster::sender),
                tag: TAG,
                to,
                bytes,
            });
        }
        for distance in self.distances(unit, digit) {
            bundles[distance] = to;
            to = to + self.bundle_bytes(builder, sender, unit, distance);
        }
    }

    /// Reads this rank's column of each bundle.
    fn deliver(self, builder: &PlanBuilder, bundles: &[BufferOffset], steps: &mut Vec<Step>) {
        let bytes = builder.call.bytes;
        for node in 0..self.nodes {
            let column = (bundles[self.before(builder.node, node)] + builder.local * bytes)
                .every(builder.locals * bytes);
            for (row, rank) in builder.layout.ranks_on(node).enumerate() {
                copy(steps, column.row(row), Space::Output.at(rank * bytes), bytes);
            }
        }
    }
}
