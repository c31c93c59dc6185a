//! Who talks to whom in a small call. This is peer arithmetic only; [`hierarchical`](crate::hierarchical) moves the
//! data.
//!
//! Both patterns cut the nodes into `radix` parts that differ by at most one node, and each part again,
//! until single nodes are left. A round makes one range known from what its parts knew.

use std::ops::Range;

use crate::builder::cut;
use crate::{Collective, Node};

/// One end of a message.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub peer: Node,
    /// Numbers this node's peers within the round, so that they can be dealt to its leaders.
    pub mine: usize,
    /// The peer's number for this node.
    pub theirs: usize,
    /// Whether the message is on the way to the root. The others carry nothing in a reduce.
    pub rootward: bool,
}

/// Some nodes, and who tells of them: nobody, if this node knows already.
pub(crate) struct Part {
    pub nodes: Range<Node>,
    pub source: Option<Link>,
}

/// A node sends what it knows to `targets`, and afterwards knows `parts`, which are adjacent.
pub(crate) struct Round {
    pub targets: Vec<Link>,
    pub parts: Vec<Part>,
}

impl Round {
    pub fn span(&self) -> Range<Node> {
        self.parts[0].nodes.start..self.parts[self.parts.len() - 1].nodes.end
    }

    pub fn peers(&self) -> impl Iterator<Item = Node> {
        self.parts.iter().flat_map(|part| &part.source).chain(&self.targets).map(|link| link.peer)
    }

    fn renumbered(mut self, peer: impl Fn(Node) -> Node, nodes: impl Fn(Range<Node>) -> Range<Node>) -> Self {
        for part in &mut self.parts {
            part.nodes = nodes(part.nodes.clone());
        }
        for link in self.parts.iter_mut().flat_map(|part| &mut part.source).chain(&mut self.targets) {
            link.peer = peer(link.peer);
        }
        self
    }
}

/// One cut, as seen from a node inside it.
struct Level {
    parts: Vec<Range<Node>>,
    own: usize,
    /// The node through which this range's data reaches the root.
    collector: Node,
}

impl Level {
    /// The node of `part` that tells `node` of it: the one at the same position, or a wrapped one.
    fn counterpart(&self, node: Node, part: usize) -> Node {
        let home = &self.parts[self.part_of(node)];
        self.parts[part].start + (node - home.start) % self.parts[part].len()
    }

    fn part_of(&self, node: Node) -> usize {
        // No part is longer than the first. A single round has the most parts, and each is one node.
        match &self.parts[0] {
            first if first.len() == 1 => node - first.start,
            _ => self.parts.partition_point(|part| part.end <= node),
        }
    }

    fn link(&self, peer: Node, rootward: bool) -> Link {
        let part = self.part_of(peer);
        let among_others = |part: usize, own: usize| part - usize::from(part > own);
        Link { peer, mine: among_others(part, self.own), theirs: among_others(self.own, part), rootward }
    }

    /// The other parts, starting with the next, so that no node is everybody's first target.
    fn others(&self) -> impl Iterator<Item = usize> {
        (1..self.parts.len()).map(|shift| (self.own + shift) % self.parts.len())
    }

    /// Every part, with the link on which `node` hears of it.
    fn parts_told_to(&self, node: Node) -> Vec<Part> {
        let source = |part| {
            (part != self.own).then(|| self.link(self.counterpart(node, part), node == self.collector))
        };
        self.parts
            .iter()
            .enumerate()
            .map(|(part, nodes)| Part { nodes: nodes.clone(), source: source(part) })
            .collect()
    }
}

pub(crate) fn parts(span: Range<Node>, radix: usize) -> impl Iterator<Item = Range<Node>> {
    let count = radix.min(span.len());
    (0..count).map(move |index| {
        let part = cut(span.len(), count, index);
        span.start + part.start..span.start + part.end
    })
}

/// Every range that some node comes to know.
pub(crate) fn ranges(span: Range<Node>, radices: &[usize]) -> Vec<Range<Node>> {
    let mut all = Vec::new();
    if let Some((&radix, inner)) = radices.split_first() {
        all.extend(parts(span.clone(), radix).flat_map(|part| ranges(part, inner)));
    }
    all.push(span);
    all
}

/// The cuts around `node`, innermost first. `radices` lists the outermost first.
fn levels(nodes: usize, radices: &[usize], node: Node, root: Node) -> Vec<Level> {
    let (mut span, mut collector, mut levels) = (0..nodes, root, Vec::new());
    for &radix in radices {
        if span.len() == 1 {
            break;
        }
        let parts: Vec<_> = parts(span, radix).collect();
        let own = parts.partition_point(|part| part.end <= node);
        let level = Level { parts, own, collector };
        (span, collector) = (level.parts[own].clone(), level.counterpart(collector, own));
        levels.push(level);
    }
    levels.reverse();
    levels
}

/// In each round every node hears from one node of each other part.
pub(crate) fn exchange(nodes: usize, radices: &[usize], node: Node, root: Node) -> Vec<Round> {
    let round = |level: &Level| {
        let own = &level.parts[level.own];
        let told = level
            .others()
            .flat_map(|part| level.parts[part].clone().skip(node - own.start).step_by(own.len()));
        let targets = told.map(|peer| level.link(peer, peer == level.collector)).collect();
        Round { targets, parts: level.parts_told_to(node) }
    };
    levels(nodes, radices, node, root).iter().map(round).collect()
}

/// Whether a node may be sent the whole result, its own part included, as on the way down a [`tree`].
pub(crate) fn may_pass_down(collective: Collective) -> bool {
    !matches!(collective, Collective::Allgather | Collective::Allgatherv | Collective::Scan { .. })
}

/// Only collectors hear from the other parts, and the whole comes back down the same way.
pub(crate) fn tree(nodes: usize, radices: &[usize], node: Node, root: Node) -> Vec<Round> {
    let (mut up, mut down) = (Vec::new(), Vec::new());
    let knowing = |nodes: Range<Node>, source| vec![Part { nodes, source }];
    for level in levels(nodes, radices, node, root) {
        if level.collector != node {
            let parent = |rootward| level.link(level.collector, rootward);
            up.push(Round {
                targets: vec![parent(true)],
                parts: knowing(level.parts[level.own].clone(), None),
            });
            down.push(Round { targets: Vec::new(), parts: knowing(0..nodes, Some(parent(false))) });
            break;
        }
        let children = level.others().map(|part| level.link(level.counterpart(node, part), false));
        up.push(Round { targets: Vec::new(), parts: level.parts_told_to(node) });
        down.push(Round { targets: children.collect(), parts: knowing(0..nodes, None) });
    }
    up.extend(down.into_iter().rev());
    up
}

/// The rounds of one node, given the number of nodes, the radices, the node and the root's node.
pub(crate) type Pattern = fn(usize, &[usize], Node, Node) -> Vec<Round>;

/// Nodes in runs that each share a host, and so its one port. The last run may be shorter.
#[derive(Clone, Copy)]
pub(crate) struct Hosts {
    pub nodes: usize,
    pub nodes_each: usize,
}

impl Hosts {
    pub fn count(self) -> usize {
        self.nodes.div_ceil(self.nodes_each)
    }

    pub fn nodes_on(self, hosts: Range<usize>) -> Range<Node> {
        hosts.start * self.nodes_each..self.nodes.min(hosts.end * self.nodes_each)
    }

    /// One node of each host, its *collector*, hears from the others, plays `pattern` among the hosts, and tells them the result.
    pub fn rounds(self, pattern: Pattern, radices: &[usize], node: Node, root: Node) -> Vec<Round> {
        let [host, roots_host] = [node, root].map(|node| node / self.nodes_each);
        let collector = |host| if host == roots_host { root } else { host * self.nodes_each };
        let here = self.nodes_on(host..host + 1);
        // Within the host this is a tree of one level, whose last round tells of all nodes.
        let within = tree(here.len(), &[here.len()], node - here.start, collector(host) - here.start);
        let mut within = within.into_iter().map(|round| {
            round.renumbered(|peer| here.start + peer, |part| here.start + part.start..here.start + part.end)
        });
        let (up, mut down) = (within.next(), within.next());
        if let Some(down) = &mut down {
            down.parts[0].nodes = 0..self.nodes;
        }
        let between = if node == collector(host) {
            pattern(self.count(), radices, host, roots_host)
        } else {
            Vec::new()
        };
        let between =
            between.into_iter().map(|round| round.renumbered(collector, |part| self.nodes_on(part)));
        up.into_iter().chain(between).chain(down).collect()
    }
}

/// For each number of rounds worth trying, the most even radices that cover `nodes`.
pub(crate) fn radix_choices(nodes: usize) -> Vec<Vec<usize>> {
    let most_rounds = nodes.next_power_of_two().ilog2();
    let balanced = |rounds: u32| {
        let mut left = nodes;
        let next = |rounds_left| {
            let radix = (2..).find(|radix: &usize| radix.pow(rounds_left) >= left).expect("powers grow");
            left = left.div_ceil(radix);
            radix
        };
        (1..=rounds).rev().map(next).collect()
    };
    (most_rounds.min(1)..=most_rounds).map(balanced).collect()
}
