//! A summary, added up and put in order of importance.

use std::collections::BTreeMap;

use crate::limits::{FASTEST_BYTES_PER_S, SLOW_FACTOR};
use crate::links::{Links, Speed};
use crate::summary::{Blame, Row};
use crate::units::{fraction, rate, size};
use crate::{Kind, Occasion, RankTotals, Summary};

pub struct Figures<'a> {
    pub occasion: &'a Occasion,
    pub ranks: &'a [RankTotals],
    /// The one that took most time first.
    pub rows: Vec<(&'a Kind, &'a Row)>,
    /// The costliest first.
    pub stragglers: Vec<(&'a RankTotals, Blame)>,
    pub nodes: Vec<Node<'a>>,
    /// How many of their links could not be compared with the others.
    pub unjudged_links: usize,
    /// The longest that any rank ran.
    pub elapsed_ns: f64,
    // These four are summed over the ranks.
    pub computing_ns: f64,
    pub waiting_ns: f64,
    pub moving_ns: f64,
    pub others_ns: f64,
}

/// A node that has ranks, and its link.
#[derive(Clone)]
pub struct Node<'a> {
    pub name: &'a str,
    pub sent_bytes: f64,
    pub received_bytes: f64,
    /// If any ping came back.
    pub link: Option<Speed>,
    /// What is wrong with the link, if it is slow.
    pub link_fault: Option<String>,
    /// What the link can carry each way.
    pub bytes_per_s: f64,
}

impl Node<'_> {
    /// In the busier direction.
    pub fn most_bytes(&self) -> f64 {
        self.sent_bytes.max(self.received_bytes)
    }
}

impl<'a> Figures<'a> {
    pub fn new(summary: &'a Summary, occasion: &'a Occasion) -> Self {
        let ranks = &summary.ranks[..];
        let mut rows: Vec<_> = summary.rows.iter().map(|((kind, _), row)| (kind, row)).collect();
        rows.sort_by(|a, b| b.1.times.total_ns.total_cmp(&a.1.times.total_ns));
        let blamed = |totals: &'a RankTotals| Some((totals, *summary.blames.get(&totals.rank)?));
        let mut stragglers: Vec<_> = ranks.iter().filter_map(blamed).collect();
        stragglers.sort_by(|a, b| b.1.cost_ns.total_cmp(&a.1.cost_ns));
        let links = Links::new(occasion.nodes.len(), &summary.paths);
        let nodes = nodes(ranks, occasion, &links);
        let blocking = || rows.iter().filter(|(kind, _)| !kind.is_background).map(|&(_, row)| row);
        Self {
            elapsed_ns: ranks.iter().map(|totals| totals.elapsed_ns).max().unwrap_or(0) as f64,
            computing_ns: ranks.iter().map(RankTotals::computing_ns).sum(),
            waiting_ns: blocking().map(Row::waiting_ns).sum(),
            moving_ns: blocking().map(|row| row.moving_ns).sum(),
            others_ns: ranks.iter().map(|totals| totals.others_ns as f64).sum(),
            occasion,
            ranks,
            rows,
            stragglers,
            unjudged_links: nodes
                .keys()
                .filter(|&&node| !links.is_host_judged(node, |node| &occasion.nodes[node]))
                .count(),
            nodes: nodes.into_values().collect(),
        }
    }

    /// All ranks' time.
    pub fn total_ns(&self) -> f64 {
        self.computing_ns + self.waiting_ns + self.moving_ns + self.others_ns
    }

    /// The waiting whose cause was sampled.
    pub fn blamed_ns(&self) -> f64 {
        self.stragglers.iter().map(|(_, blame)| blame.cost_ns).sum()
    }

    pub fn per_rank(&self, time_ns: f64) -> f64 {
        fraction(time_ns, self.ranks.len() as f64)
    }

    /// For each rank that took part. A rank may have made them in several groups.
    pub fn calls(&self, row: &Row) -> f64 {
        row.times.count as f64 / row.members.min(self.ranks.len()) as f64
    }

    /// What a node's link could have carried each way in the whole run.
    pub fn capacity_bytes(&self, node: &Node) -> f64 {
        node.bytes_per_s * self.elapsed_ns / 1e9
    }

    /// What it did carry the busier way, over the run.
    pub fn traffic(&self, node: &Node) -> String {
        rate(1e9 * fraction(node.most_bytes(), self.elapsed_ns))
    }

    /// Those with slow links first, and then the fullest.
    pub fn fullest_nodes(&self) -> Vec<&Node<'a>> {
        let key = |node: &Node| (node.link_fault.is_some(), fraction(node.most_bytes(), node.bytes_per_s));
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by(|a, b| key(b).0.cmp(&key(a).0).then(key(b).1.total_cmp(&key(a).1)));
        nodes
    }

    /// The lower median of one of the ranks' times.
    pub fn usual_ns(&self, time_ns: fn(&RankTotals) -> f64) -> f64 {
        let mut times_ns: Vec<_> = self.ranks.iter().map(time_ns).collect();
        times_ns.sort_by(f64::total_cmp);
        times_ns.get(times_ns.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    pub fn node_name(&self, totals: &RankTotals) -> &str {
        &self.occasion.nodes[totals.node]
    }

    /// Such as "allreduce of 8 B", with the size of the group if that is not the job.
    pub fn title(&self, kind: &Kind) -> String {
        let mut title = format!("{}{}", if kind.is_background { "nonblocking " } else { "" }, kind.name);
        if kind.bytes > 0 {
            title += &format!(" of {}", size(kind.bytes as f64));
        }
        if kind.ranks != self.ranks.len() {
            title += &format!(" among {}", kind.ranks);
        }
        title
    }
}

fn nodes<'a>(ranks: &[RankTotals], occasion: &'a Occasion, links: &Links) -> BTreeMap<usize, Node<'a>> {
    let (mut faults, mut nodes) = (BTreeMap::from_iter(links.slow()), BTreeMap::new());
    for totals in ranks {
        let node = nodes.entry(totals.node).or_insert_with(|| {
            let link = links.speed(totals.node);
            let bytes_per_s = bytes_per_s(link, 1000 * occasion.link_bytes_per_ms as u64);
            let (name, link_fault) = (&occasion.nodes[totals.node], faults.remove(&totals.node));
            Node {
                name,
                sent_bytes: 0.0,
                received_bytes: 0.0,
                link,
                link_fault,
                bytes_per_s: bytes_per_s as f64,
            }
        });
        node.sent_bytes += totals.sent_bytes as f64;
        node.received_bytes += totals.received_bytes as f64;
    }
    nodes
}

/// What a link can carry. Pings read high, so start-up's rate is better, unless that was measured on a slow link.
fn bytes_per_s(link: Option<Speed>, at_start_up: u64) -> u64 {
    match link.map(|link| link.bytes_per_s) {
        Some(pinged) if pinged >= SLOW_FACTOR * at_start_up => pinged,
        Some(pinged @ ..FASTEST_BYTES_PER_S) => pinged.min(at_start_up),
        _ => at_start_up,
    }
}
