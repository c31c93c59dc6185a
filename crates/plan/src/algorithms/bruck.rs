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
//! Serves small calls on one node, and several nodes while all that one is sent needs no credit. Costs a hop and
//! `radix - 1` messages for each digit, and a bundle crosses a link once for each of its digits that is not zero.

use std::iter::successors;

use crate::limits::{MESSAGE_BYTES, RING_BYTES, SMALL_CALL_BYTES, UNCREDITED_BYTES};
use crate::meeting::Meeting;
use crate::pattern::radix_choices;
use crate::site::{Site, copy};
use crate::{Algorithm, Candidate, Collective, Cost, Node, Place, Problem, Space, Step, Strand};

const TAG: u8 = 0;

/// Room for the steps on a single node, so that writing them allocates once.
const USUAL_STEPS: usize = 7;

pub(super) struct Bruck;

impl Algorithm for Bruck {
    fn name(&self) -> &'static str {
        "bruck"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let (nodes, locals) = (problem.layout.nodes(), problem.layout.most_locals());
        if problem.call.collective != Collective::Alltoall {
            return Vec::new();
        }
        if nodes == 1 {
            let (name, cost) = (format!("{}:radix=1", self.name()), cost_within_node(problem));
            let candidate = |cost| Candidate::new(name, cost, problem, within_node).serving_smaller();
            return Vec::from_iter(cost.map(candidate));
        }
        let mut radices: Vec<_> = radix_choices(nodes).iter().map(|radices| radices[0]).collect();
        radices.dedup();
        let candidate = |radix: usize| {
            let digits = Digits { nodes, radix, leaders: locals.min(radix - 1) };
            let build = move |site: &mut Site| vec![digits.strand(site)];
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

/// `None` for a call that is large enough to gain from a pipeline.
fn cost_within_node(Problem { layout, call, machine }: &Problem) -> Option<Cost> {
    let (ranks, row_bytes) = (layout.size(), call.whole_bytes(layout.size()));
    let time_ns = machine.meeting_ns(ranks - 1) + machine.together_ns(ranks, machine.copy_ns(2 * row_bytes));
    (row_bytes <= SMALL_CALL_BYTES && ranks * row_bytes <= RING_BYTES)
        .then_some(Cost { time_ns, ..Cost::default() })
}

/// A single node has no rounds. Each rank writes its row, and then reads its column.
fn within_node(site: &mut Site) -> Vec<Strand> {
    let (ranks, bytes, input) = (site.locals, site.call.bytes, site.input());
    let (rows, own) = (site.notes(ranks * bytes), site.rank * bytes);
    let (row, mut steps) = (rows.row(site.rank), Vec::with_capacity(USUAL_STEPS));
    copy(&mut steps, input, row, own);
    copy(&mut steps, input + own + bytes, row + own + bytes, (ranks - 1) * bytes - own);
    Meeting::new(site, 0).hold(ranks, ranks, &mut steps);
    for rank in 0..ranks {
        let from = if rank == site.rank { input } else { rows.row(rank) };
        copy(&mut steps, from + own, Space::Output.at(rank * bytes), bytes);
    }
    vec![Strand::once(steps)]
}

#[derive(Clone, Copy)]
struct Digits {
    nodes: usize,
    radix: usize,
    /// On nodes that have as many ranks.
    leaders: usize,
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
        let mut cost = Cost { time_ns: 2 * machine.meeting_ns(locals - 1) + ends_ns, ..Cost::default() };
        for unit in self.units() {
            let bytes = (self.nodes - self.distances(unit, 0).count()) * bundle_bytes;
            let packing_ns = machine.together_ns(self.leaders, machine.copy_ns(bytes / self.leaders));
            cost.time_ns += packing_ns + machine.round_ns(self.digits(unit).len(), bytes, self.leaders);
            (cost.hops, cost.link_bytes) = (cost.hops + 1, cost.link_bytes + bytes);
            if self.distances(unit, 1).count() * bundle_bytes > MESSAGE_BYTES {
                return None;
            }
        }
        (cost.link_bytes <= UNCREDITED_BYTES).then_some(cost)
    }

    fn strand(self, site: &mut Site) -> Strand {
        let (mut steps, mut meeting) = (Vec::new(), Meeting::new(site, 0));
        let leaders = self.leaders.min(site.locals);
        let mut bundles = self.deposit(site, &mut steps);
        meeting.hold(site.locals, leaders, &mut steps);
        for unit in self.units() {
            for digit in self.digits(unit) {
                self.send(site, unit, digit, &bundles, &mut steps);
            }
            for digit in self.digits(unit) {
                self.receive(site, unit, digit, &mut bundles, &mut steps);
            }
            let is_last = unit * self.radix >= self.nodes;
            meeting.hold(leaders, if is_last { site.locals } else { leaders }, &mut steps);
        }
        self.deliver(site, &bundles, &mut steps);
        Strand::once(steps)
    }

    /// Writes this rank's row of each of the node's bundles. Returns where they are, by distance.
    fn deposit(self, site: &mut Site, steps: &mut Vec<Step>) -> Vec<Place> {
        let (layout, bytes) = (site.layout.clone(), site.call.bytes);
        let first = site.shared(site.locals * layout.size() * bytes);
        let place = |node: Node| first + site.locals * layout.first_seat(node) * bytes;
        for node in 0..self.nodes {
            let row = place(node) + site.local * layout.locals(node) * bytes;
            for (column, rank) in layout.ranks_on(node).enumerate() {
                copy(steps, site.input() + rank * bytes, row + column * bytes, bytes);
            }
        }
        (0..self.nodes).map(|distance| place((site.node + distance) % self.nodes)).collect()
    }

    /// The size of the bundle for `distance` that `holder` has before the round of `unit`.
    fn bundle_bytes(self, site: &Site, holder: Node, unit: usize, distance: usize) -> usize {
        let from = self.before(holder, distance % unit);
        site.layout.locals(from) * site.layout.locals((from + distance) % self.nodes) * site.call.bytes
    }

    fn message_bytes(self, site: &Site, sender: Node, unit: usize, digit: usize) -> usize {
        self.distances(unit, digit).map(|distance| self.bundle_bytes(site, sender, unit, distance)).sum()
    }

    fn before(self, node: Node, distance: usize) -> Node {
        (node + self.nodes - distance) % self.nodes
    }

    fn leader(self, site: &Site, node: Node, digit: usize) -> usize {
        site.layout.rank_at(node, (digit - 1) % self.leaders.min(site.layout.locals(node)))
    }

    fn send(self, site: &mut Site, unit: usize, digit: usize, bundles: &[Place], steps: &mut Vec<Step>) {
        if self.leader(site, site.node, digit) != site.rank {
            return;
        }
        let bytes = self.message_bytes(site, site.node, unit, digit);
        let mut from = bundles[digit * unit];
        if self.distances(unit, digit).count() > 1 {
            from = site.scratch(bytes);
            let mut to = from;
            for distance in self.distances(unit, digit) {
                let bytes = self.bundle_bytes(site, site.node, unit, distance);
                copy(steps, bundles[distance], to, bytes);
                to = to + bytes;
            }
        }
        let to = self.leader(site, (site.node + digit * unit) % self.nodes, digit);
        steps.push(Step::Send { to, tag: TAG, from, bytes });
    }

    /// The bundles stay where they arrive, which every rank of the node notes.
    fn receive(
        self,
        site: &mut Site,
        unit: usize,
        digit: usize,
        bundles: &mut [Place],
        steps: &mut Vec<Step>,
    ) {
        let sender = self.before(site.node, digit * unit);
        let bytes = self.message_bytes(site, sender, unit, digit);
        let mut to = site.shared(bytes);
        if self.leader(site, site.node, digit) == site.rank {
            steps.push(Step::Receive { from: self.leader(site, sender, digit), tag: TAG, to, bytes });
        }
        for distance in self.distances(unit, digit) {
            bundles[distance] = to;
            to = to + self.bundle_bytes(site, sender, unit, distance);
        }
    }

    /// Reads this rank's column of each bundle.
    fn deliver(self, site: &Site, bundles: &[Place], steps: &mut Vec<Step>) {
        let bytes = site.call.bytes;
        for node in 0..self.nodes {
            let column =
                (bundles[self.before(site.node, node)] + site.local * bytes).every(site.locals * bytes);
            for (row, rank) in site.layout.ranks_on(node).enumerate() {
                copy(steps, column.row(row), Space::Output.at(rank * bytes), bytes);
            }
        }
    }
}
