//! Whose link is slow.
//!
//! A program's own traffic cannot tell: all wait for the slowest link, and so all carry the same. Instead each node
//! times its [`Path`]s to a few [`partners`]. A path is no better than the worse of its two links, so a link is at
//! least as good as the best of its paths, and a slow node does not get its partners blamed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::limits::{FASTEST_BYTES_PER_S, NOTABLE_DELAY_NS, SLOW_FACTOR};
use crate::units::{rate, time};

/// How good a path or a link is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speed {
    /// Of a short message, one way.
    pub delay_ns: u64,
    /// No more than [`FASTEST_BYTES_PER_S`].
    pub bytes_per_s: u64,
}

/// The way from one node to another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Path {
    /// The node that timed it.
    pub from: usize,
    /// The node that echoed.
    pub to: usize,
    /// What it found.
    pub speed: Speed,
}

/// The links of a job's nodes.
#[derive(Debug)]
pub struct Links {
    /// By node.
    paths: Vec<Vec<Path>>,
    /// The median of those that can be judged.
    usual: Option<Speed>,
}

/// The nodes to which one of so many times its paths. One is far off, in case its neighbours share a fault.
pub fn partners(node: usize, nodes: usize) -> Vec<usize> {
    let mut steps = vec![1, nodes / 2, nodes - 1];
    steps.retain(|step| (1..nodes).contains(step));
    steps.dedup();
    steps.into_iter().map(|step| (node + step) % nodes).collect()
}

/// Those of these named nodes that time their paths. Nodes from `founders` on have joined later, and one with the name of an
/// earlier node is on its host, as after a respawn. A path between the two would cross no link.
pub fn one_for_each_host<'a>(nodes: impl Iterator<Item = (usize, &'a str)>, founders: usize) -> Vec<usize> {
    let mut hosts = BTreeSet::new();
    nodes.filter(|&(node, name)| hosts.insert(name) || node < founders).map(|(node, _)| node).collect()
}

impl Speed {
    /// Its rate in words.
    pub fn rate(&self) -> String {
        let over = if self.bytes_per_s >= FASTEST_BYTES_PER_S { "over " } else { "" };
        format!("{over}{}", rate(self.bytes_per_s as f64))
    }

    /// Its delay in words.
    pub fn delay(&self) -> String {
        time(self.delay_ns as f64)
    }
}

impl Links {
    /// What `paths` show of so many nodes.
    pub fn new(nodes: usize, paths: &[Path]) -> Self {
        let mut links = Self { paths: vec![Vec::new(); nodes], usual: None };
        for path in paths {
            [path.from, path.to].into_iter().for_each(|end| links.paths[end].push(*path));
        }
        let judged = (0..nodes).filter(|&node| links.is_judged(node)).filter_map(|node| links.speed(node));
        let (mut delays_ns, mut rates): (Vec<_>, Vec<_>) =
            judged.map(|it| (it.delay_ns, it.bytes_per_s)).unzip();
        delays_ns.sort_unstable();
        rates.sort_unstable();
        // Of two medians, the better.
        links.usual = (!rates.is_empty()).then(|| Speed {
            delay_ns: delays_ns[(rates.len() - 1) / 2],
            bytes_per_s: rates[rates.len() / 2],
        });
        links
    }

    /// The best that a node's link has shown. Its rate is that of the slower direction.
    pub fn speed(&self, node: usize) -> Option<Speed> {
        let paths = self.paths[node].iter();
        let best_rate = |is_outward| {
            paths
                .clone()
                .filter(|path| (path.from == node) == is_outward)
                .map(|path| path.speed.bytes_per_s)
                .max()
        };
        Some(Speed {
            bytes_per_s: [true, false].into_iter().filter_map(best_rate).min()?,
            delay_ns: paths.map(|path| path.speed.delay_ns).min()?,
        })
    }

    /// The median link, if any can be judged.
    pub fn usual(&self) -> Option<Speed> {
        self.usual
    }

    /// With one partner only, a fault could be at either end.
    pub fn is_judged(&self, node: usize) -> bool {
        self.paths[node].iter().flat_map(|path| [path.from, path.to]).collect::<BTreeSet<_>>().len() > 2
    }

    /// The same, but a node without paths is judged if [its host](one_for_each_host) is.
    pub fn is_host_judged<'a>(&self, node: usize, name: impl Fn(usize) -> &'a str) -> bool {
        self.is_judged(node)
            || self.paths[node].is_empty()
                && (0..node).any(|host| name(host) == name(node) && self.is_judged(host))
    }

    /// The nodes whose links are slow, the worst first, each with the rest of a sentence about it.
    pub fn slow(&self) -> Vec<(usize, String)> {
        let judged = (0..self.paths.len()).filter(|&node| self.is_judged(node));
        let mut slow: Vec<_> =
            judged.filter_map(|node| Some((node, complaint(self.speed(node)?, self.usual?)?))).collect();
        slow.sort_by_key(|(_, (factor, _))| std::cmp::Reverse(*factor));
        slow.into_iter().map(|(node, (_, words))| (node, words)).collect()
    }
}

/// How many times too slow a link is, and in what way. A narrow link has queues, so its delay says nothing more.
fn complaint(link: Speed, usual: Speed) -> Option<(u64, String)> {
    let (narrower, longer) =
        (usual.bytes_per_s / link.bytes_per_s.max(1), link.delay_ns / usual.delay_ns.max(1));
    if narrower >= SLOW_FACTOR {
        return Some((narrower, format!("carries {}, and the median link {}", link.rate(), usual.rate())));
    }
    (longer >= SLOW_FACTOR && link.delay_ns >= usual.delay_ns + NOTABLE_DELAY_NS).then(|| {
        (longer, format!("delays a message by {}, and the median link by {}", link.delay(), usual.delay()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: Speed = Speed { delay_ns: 5_000, bytes_per_s: FASTEST_BYTES_PER_S };
    const NARROW: Speed = Speed { bytes_per_s: 2_500_000, ..GOOD };

    /// Who is named, if the paths for which `is_hit` have the speed `hit`.
    fn named(nodes: usize, hit: Speed, is_hit: impl Fn([usize; 2]) -> bool) -> Vec<usize> {
        let ends = (0..nodes).flat_map(|from| partners(from, nodes).into_iter().map(move |to| [from, to]));
        let path =
            |[from, to]: [usize; 2]| Path { from, to, speed: if is_hit([from, to]) { hit } else { GOOD } };
        let paths: Vec<_> = ends.map(path).collect();
        Links::new(nodes, &paths).slow().into_iter().map(|(node, _)| node).collect()
    }

    #[test]
    fn a_link_that_is_narrow_either_way_or_long_is_named_and_its_partners_are_not() {
        for nodes in [3, 4, 5, 16, 512] {
            assert_eq!(named(nodes, NARROW, |[from, _]| from == 2), [2]);
            assert_eq!(named(nodes, NARROW, |[_, to]| to == 2), [2]);
            assert_eq!(named(nodes, Speed { delay_ns: 200_000, ..GOOD }, |ends| ends.contains(&2)), [2]);
        }
    }

    #[test]
    fn a_node_between_two_slow_ones_is_not_named() {
        assert_eq!(named(16, NARROW, |ends| ends.contains(&4) || ends.contains(&6)), [4, 6]);
    }

    #[test]
    fn a_few_microseconds_are_no_fault() {
        assert!(named(16, Speed { delay_ns: 50_000, ..GOOD }, |ends| ends.contains(&2)).is_empty());
    }

    #[test]
    fn of_two_nodes_neither_can_be_blamed() {
        assert!(named(2, NARROW, |[from, _]| from == 1).is_empty());
    }
}
