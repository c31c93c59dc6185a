//! The hierarchical plan of a small call, as one strand: ranks meet in shared memory, leaders play a
//! [pattern](crate::pattern) among the nodes, and everybody reads the result.
//!
//! With one leader that is gather, exchange, release. With several, each round's peers are dealt among
//! them, and they meet again after it.
//!
//! Where several nodes share a host, the pattern may be played among the [hosts](Hosts) instead. On 16 hosts of 8 nodes a
//! call then crosses the network once and not twice, with 15 packets from each host in place of 150.

use std::ops::Range;

use crate::builder::{PlanBuilder, await_posted};
use crate::limits::{MESSAGE_BYTES, RING_BYTES, SMALL_CALL_BYTES, UNCREDITED_BYTES};
use crate::machine::overlapped_ns;
use crate::node_barrier::NodeBarrier;
use crate::pattern::{self, Hosts, Link, Pattern, Round};
use crate::payload::{self, Role, knowledge_bytes};
use crate::roster::Roster;
use crate::{Algorithm, Call, Candidate, Collective, Cost, Layout, Node, Problem, Step, Strand};

/// No stream uses this tag, so a hierarchical strand can run beside one.
const TAG: u8 = 0;

/// How many ranks reading one cache line take as long as one signal.
const READERS_PER_SIGNAL: usize = 36;

/// A rank takes longer to read this much of its neighbours' data than to wait for them once more.
const DIVIDED_BYTES: usize = 16 << 10;

/// A round costs one more hop for every so many peers. Otherwise a long hop would buy one round among hundreds of nodes,
/// whose packets grow with the square of their number. See journal/real-machines.md.
const PEERS_PER_HOP: usize = 64;

/// Room for the steps of a hierarchical strand on one node, so that writing them allocates once.
const USUAL_STEPS: usize = 6;

/// A pattern with its parameters.
#[derive(Clone)]
pub(crate) struct Hierarchical {
    pattern: Pattern,
    radices: Vec<usize>,
    /// The number of leaders, on nodes that have as many ranks.
    leaders: usize,
    /// Whether the leaders follow a [`Roster`]. Otherwise each receives from the peers that it sends to.
    has_roster: bool,
    /// How many nodes in a row play the pattern as one host.
    host_nodes: usize,
}

impl Hierarchical {
    /// The candidates of an algorithm that is a pattern and no more.
    pub fn candidates(algorithm: &dyn Algorithm, pattern: Pattern, problem: &Problem) -> Vec<Candidate> {
        let candidate = |(hierarchical, cost): (Self, Cost)| {
            let radices: Vec<_> = hierarchical.radices.iter().map(usize::to_string).collect();
            let radices = if radices.is_empty() { "1".to_owned() } else { radices.join("x") };
            let name = match hierarchical.host_nodes {
                1 => format!("{}:radix={radices},leaders={}", algorithm.name(), hierarchical.leaders),
                nodes => format!("{}:radix={radices},cohosted={nodes}", algorithm.name()),
            };
            Candidate::new(name, cost, problem, move |builder| vec![hierarchical.strand(builder, 0)])
                .serving_smaller()
        };
        Self::variants(pattern, problem).map(candidate).collect()
    }

    /// The cheapest barrier, for algorithms whose own messages do not show that everybody has entered.
    pub fn barrier(problem: &Problem) -> impl Fn(&PlanBuilder, usize) -> Strand + use<> {
        let problem = Problem { call: Call::BARRIER, ..problem.clone() };
        let variants = Self::variants(pattern::exchange, &problem);
        let (hierarchical, _) = variants.min_by_key(|(_, cost)| cost.time_ns).expect("a barrier always fits");
        move |builder, strand| {
            hierarchical
                .strand(&mut PlanBuilder::new(builder.layout.clone(), Call::BARRIER, builder.rank), strand)
        }
    }

    fn variants(pattern: Pattern, problem: &Problem) -> impl Iterator<Item = (Self, Cost)> {
        let locals = problem.layout.most_locals();
        let with_leaders = move |radices: Vec<usize>| {
            let nodes = problem.layout.nodes();
            let has_roster = problem.machine.has_slow_sends()
                && radices.len() == 1
                && pattern(nodes, &radices, 0, 0).len() == 1;
            let useful = |peers| if has_roster { Roster::most_leaders(peers, locals) } else { peers };
            let most = radices.iter().max().map_or(locals, |radix| locals.min(useful(radix - 1)));
            let choices = [1].into_iter().chain((most > 1).then_some(most));
            choices.map(move |leaders| Self {
                pattern,
                radices: radices.clone(),
                leaders,
                has_roster,
                host_nodes: 1,
            })
        };
        let (nodes, host_nodes) = (problem.layout.nodes(), problem.machine.host_nodes);
        let has_hosts = (2..nodes).contains(&host_nodes) && pattern::may_pass_down(problem.call.collective);
        let among_hosts = has_hosts.then(|| pattern::radix_choices(nodes.div_ceil(host_nodes)));
        let among_hosts = among_hosts.into_iter().flatten().map(move |radices| Self {
            pattern,
            radices,
            leaders: 1,
            has_roster: false,
            host_nodes,
        });
        let variants = pattern::radix_choices(nodes).into_iter().flat_map(with_leaders).chain(among_hosts);
        variants.filter_map(|hierarchical| hierarchical.cost(problem).map(|cost| (hierarchical, cost)))
    }

    fn hosts(&self, layout: &Layout) -> Hosts {
        Hosts { nodes: layout.nodes(), nodes_each: self.host_nodes }
    }

    fn rounds(&self, layout: &Layout, call: &Call, node: Node) -> Vec<Round> {
        let root = layout.node_of(call.collective.root().unwrap_or(0));
        self.hosts(layout).rounds(self.pattern, &self.radices, node, root)
    }

    fn roster(&self, layout: &Layout, node: Node) -> Option<Roster> {
        Roster::new(layout.nodes() - 1, self.leaders.min(layout.locals(node))).filter(|_| self.has_roster)
    }

    /// Numbers the ends of a node's links by the rosters of the nodes that have one.
    fn follow_rosters(&self, layout: &Layout, node: Node, round: &mut Round) {
        let ends = |from: Node, to: Node| {
            let message = (to + layout.nodes() - from) % layout.nodes() - 1;
            let [sending, receiving] = [from, to].map(|node| self.roster(layout, node));
            (sending.map(|roster| roster.sender(message)), receiving.map(|roster| roster.receiver(message)))
        };
        for link in &mut round.targets {
            let (sender, receiver) = ends(node, link.peer);
            (link.mine, link.theirs) = (sender.unwrap_or(link.mine), receiver.unwrap_or(link.theirs));
        }
        for link in round.parts.iter_mut().filter_map(|part| part.source.as_mut()) {
            let (sender, receiver) = ends(link.peer, node);
            (link.mine, link.theirs) = (receiver.unwrap_or(link.mine), sender.unwrap_or(link.theirs));
        }
    }

    /// The cost as if the first node, whose parts are the largest and deepest, were the root. `None` if the data is
    /// too large.
    fn cost(&self, Problem { layout, call, machine }: &Problem) -> Option<Cost> {
        let collective = match call.collective {
            Collective::Broadcast { .. } => Collective::Broadcast { root: 0 },
            Collective::Reduce { reduction, .. } => Collective::Reduce { root: 0, reduction },
            Collective::Gather { .. } => Collective::Gather { root: 0 },
            Collective::Scatter { .. } => Collective::Scatter { root: 0 },
            rootless => rootless,
        };
        let call = &Call { collective, ..call.clone() };
        let (locals, whole_bytes) = (layout.most_locals(), knowledge_bytes(layout, call, 0..layout.nodes()));
        if call.collective == Collective::Alltoall
            || whole_bytes > MESSAGE_BYTES
            || !matches!(call.collective, Collective::Allgatherv | Collective::Broadcast { .. })
                && locals * call.bytes > RING_BYTES
        {
            return None;
        }
        let reducing = call.collective.reduction().is_some();
        let merge_ns =
            |ranks, bytes| if reducing { machine.together_ns(ranks, machine.copy_ns(bytes)) } else { 0 };
        let mut cost = Cost { time_ns: machine.node_barrier_ns(locals - 1), ..Cost::default() };
        let (mut known, mut unmerged_bytes, mut last_bytes) = (0..1, locals * call.bytes, 0);
        for round in self.rounds(layout, call, 0) {
            let sizes = round.parts.iter().map(|part| knowledge_bytes(layout, call, part.nodes.clone()));
            let (all_bytes, largest_bytes) =
                sizes.fold((0, 0), |(all, most), bytes| (all + bytes, bytes.max(most)));
            let known_bytes = knowledge_bytes(layout, call, known);
            let sent_bytes = round.targets.iter().filter(|link| carries(call, link)).count() * largest_bytes;
            // What the root's node sends, its peers receive.
            let received_bytes = all_bytes.saturating_sub(known_bytes).max(sent_bytes.min(largest_bytes));
            let peers = round.targets.len().max(round.parts.len() - 1);
            cost.time_ns += merge_ns(self.leaders, unmerged_bytes);
            let is_on_host = round.peers().all(|peer| peer < self.host_nodes);
            let machine = if is_on_host { machine.within_host() } else { *machine };
            cost.time_ns += machine.lopsided_round_ns(peers, sent_bytes, received_bytes, self.leaders);
            cost.peers = (cost.peers + peers).min(layout.nodes() - 1);
            cost.time_ns += peers / PEERS_PER_HOP * machine.hop_ns;
            (cost.hops, cost.link_bytes) = (cost.hops + 1, cost.link_bytes + sent_bytes.max(received_bytes));
            (known, unmerged_bytes, last_bytes) = (round.span(), all_bytes, received_bytes);
            if largest_bytes > MESSAGE_BYTES || cost.link_bytes > UNCREDITED_BYTES {
                return None;
            }
        }
        if self.roster(layout, 0).is_some() {
            cost.time_ns -= Roster::gain_ns(machine);
        }
        cost.time_ns += match self.leaders {
            1 => merge_ns(1, unmerged_bytes) + machine.node_barrier_ns(usize::from(locals > 1)),
            _ if self.divides_work(layout, call) => {
                merge_ns(locals, call.bytes) + machine.node_barrier_ns(locals - 1)
            }
            // There is no release, but everybody fetches everybody's line.
            _ if cost.hops == 0 => {
                merge_ns(locals, unmerged_bytes)
                    + machine.together_ns(locals, machine.signal_ns * locals / READERS_PER_SIGNAL)
            }
            _ => merge_ns(locals, unmerged_bytes),
        };
        cost.time_ns += match call.collective {
            Collective::Gather { .. } | Collective::Scatter { .. } => {
                machine.copy_ns(call.bytes + whole_bytes)
            }
            Collective::Allgatherv => {
                machine.together_ns(locals, machine.copy_ns(whole_bytes + whole_bytes / locals))
            }
            // Each rank reads the rows of all that come before it on the node.
            Collective::Scan { .. } => merge_ns(locals, (locals + 1) * call.bytes),
            _ => machine.together_ns(locals, machine.copy_ns(call.bytes + whole_bytes)),
        };
        if flows_to_root(call) {
            // Nobody else waits for what the root receives last, but its link has to carry it.
            let tail_ns = machine.link_ns(last_bytes);
            cost.time_ns = (cost.time_ns - tail_ns + overlapped_ns(tail_ns)).max(tail_ns);
        }
        self.all_parts_fit(layout, call).then_some(cost)
    }

    /// Whether each rank reduces only a share of the elements, which takes one more barrier. Longer calls are pipelined
    /// by other algorithms.
    fn divides_work(&self, layout: &Layout, call: &Call) -> bool {
        layout.nodes() == 1
            && self.leaders > 1
            && matches!(call.collective, Collective::Reduce { .. } | Collective::Allreduce(_))
            && (DIVIDED_BYTES / layout.size()..=SMALL_CALL_BYTES).contains(&call.bytes)
    }

    /// Where placement keeps values apart, another node's parts may be larger than any that the root's sees.
    fn all_parts_fit(&self, layout: &Layout, call: &Call) -> bool {
        let has_few_ranks = |nodes: &Range<Node>| {
            (layout.first_sorted_rank(nodes.end) - layout.first_sorted_rank(nodes.start)) * call.bytes
                <= MESSAGE_BYTES
        };
        let fits = |nodes| has_few_ranks(&nodes) || knowledge_bytes(layout, call, nodes) <= MESSAGE_BYTES;
        let (everybody, hosts) = (0..layout.nodes(), self.hosts(layout));
        let known = || {
            pattern::ranges(0..hosts.count(), &self.radices).into_iter().map(|range| hosts.nodes_on(range))
        };
        !payload::reduction(call).is_some_and(|reduction| reduction.ordered)
            || has_few_ranks(&everybody)
            || everybody.map(|node| node..node + 1).chain(known()).all(fits)
    }

    /// This rank's steps, as strand number `strand` of its plan.
    fn strand(&self, builder: &mut PlanBuilder, strand: usize) -> Strand {
        let (layout, call) = (builder.layout.clone(), builder.call.clone());
        let leaders_on = |node| self.leaders.min(layout.locals(node));
        let mut rounds = self.rounds(&layout, &call, builder.node);
        for round in &mut rounds {
            self.follow_rosters(&layout, builder.node, round);
        }
        let mut node_barrier = NodeBarrier::new(builder, strand);
        let (leaders, local, locals) = (leaders_on(builder.node), builder.local, builder.locals);
        let receivers = self.roster(&layout, builder.node).map_or(leaders, Roster::receivers);
        let is_divided = payload::is_divided(builder, &rounds);
        // With no rounds to play, several leaders means that each rank finishes by itself.
        let readers = |round: usize| {
            if (leaders > 1 || is_divided) && round == rounds.len() { locals } else { leaders }
        };
        let is_mine = |link: &&Link| link.mine % leaders == local;
        let rank_of = |link: &Link| layout.rank_at(link.peer, link.theirs % leaders_on(link.peer));
        let bytes_of = |link: &Link, nodes: &Range<Node>| {
            if carries(&call, link) { knowledge_bytes(&layout, &call, nodes.clone()) } else { 0 }
        };

        let (mut payload, mut steps) =
            (payload::for_call(builder, leaders, is_divided), Vec::with_capacity(USUAL_STEPS));
        payload.deposit(builder, &mut steps);
        node_barrier.hold(builder.locals, readers(0), &mut steps);
        let mut known = builder.node..builder.node + 1;
        for (round, readers) in rounds.iter().zip((1..).map(readers)) {
            let sends = round.targets.iter().filter(is_mine).any(|link| bytes_of(link, &known) > 0);
            let role = if local == 0 {
                Role::Accumulator
            } else if sends {
                Role::Sender
            } else {
                Role::Bystander
            };
            let (from, places) = payload.open(builder, round, role, &mut steps);
            // A message with data takes longer to arrive and to be read, so it leaves first.
            let (full, empty): (Vec<_>, Vec<_>) =
                round.targets.iter().filter(is_mine).partition(|link| carries(&call, link));
            for link in full.into_iter().chain(empty) {
                steps.push(Step::Send { to: rank_of(link), tag: TAG, from, bytes: bytes_of(link, &known) });
            }
            for (part, to) in round.parts.iter().zip(places) {
                if let Some(link) = part.source.as_ref().filter(is_mine) {
                    steps.push(Step::PostReceive {
                        from: rank_of(link),
                        tag: TAG,
                        to,
                        bytes: bytes_of(link, &part.nodes),
                    });
                }
            }
            await_posted(&mut steps);
            payload.close(&mut steps);
            node_barrier.hold(receivers, readers, &mut steps);
            known = round.span();
        }
        if is_divided {
            payload.conclude_range(builder, &mut steps);
            node_barrier.hold(locals, locals, &mut steps);
        } else if leaders == 1 {
            payload.conclude(builder, &mut steps);
            node_barrier.hold(1, builder.locals, &mut steps);
        } else if self.divides_work(&layout, &call) {
            payload.conclude_share(builder, &mut steps);
            node_barrier.hold(locals, locals, &mut steps);
        }
        if builder.wants_result() {
            payload.deliver(builder, &mut steps);
        }
        Strand::once(steps)
    }
}

/// Whether a message bears data, or only the news that some nodes have entered.
fn carries(call: &Call, link: &Link) -> bool {
    link.rootward || !flows_to_root(call)
}

fn flows_to_root(call: &Call) -> bool {
    matches!(call.collective, Collective::Reduce { .. } | Collective::Gather { .. })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use crate::{Call, Layout, Machine, choose};

    #[test]
    fn a_long_hop_does_not_buy_one_round_among_hundreds_of_nodes() {
        let machine = Machine { hop_ns: 10_000_000, ..Machine::default() };
        for (nodes, hops) in [(40, 1), (351, 2), (1000, 2)] {
            let layout = Arc::new(Layout::block(&vec![2; nodes]));
            assert_eq!(choose(&layout, &Call::BARRIER, &machine, None).cost.hops, hops, "{nodes} nodes");
        }
    }
}
