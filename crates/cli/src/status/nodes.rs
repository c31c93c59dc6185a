//! Each node's traffic, and whose link is slow.

use serde::Serialize;
use shoal::directory::Directory;
use shoal::status::Sighting;
use shoal_plan::Rank;

use super::limits::SLOW_FACTOR;
use super::median;
use super::sample::{Sample, residents};
use super::words::Ranks;

#[derive(Debug, Serialize)]
pub struct Node {
    pub name: String,
    pub ranks: Ranks,
    pub is_silent: bool,
    pub is_slow: bool,
    /// Since the job began.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// During this look.
    pub sent_bytes_per_s: f64,
    pub received_bytes_per_s: f64,
    /// How fast its latest large frames left, if it has sent any.
    pub link_bytes_per_s: Option<f64>,
}

pub fn of(directory: &Directory, first: &Sample, last: &Sample) -> Vec<Node> {
    let names = directory.nodes().iter().map(|node| node.name.clone());
    let mut nodes: Vec<_> =
        names.zip(residents(directory)).map(|(name, ranks)| node(name, ranks, first, last)).collect();
    let usual_bytes = median(nodes.iter().map(|node| node.sent_bytes as f64)).unwrap_or_default();
    let Some(usual_rate) = usual_link_bytes_per_s(&nodes) else { return nodes };
    for node in &mut nodes {
        // A node that sends more than the others, such as a root, divides its link among more frames.
        let load = (node.sent_bytes as f64 / usual_bytes).max(1.0);
        node.is_slow = node.link_bytes_per_s.is_some_and(|rate| SLOW_FACTOR * load * rate < usual_rate);
    }
    nodes
}

/// The upper median, so that of two nodes the slower can be named.
pub fn usual_link_bytes_per_s(nodes: &[Node]) -> Option<f64> {
    median(nodes.iter().filter_map(|node| Some(-node.link_bytes_per_s?))).map(|rate| -rate)
}

fn node(name: String, ranks: Vec<Rank>, first: &Sample, last: &Sample) -> Node {
    let both = |&rank: &Rank| first.sightings[rank].as_ref().zip(last.sightings[rank].as_ref());
    let pairs: Vec<_> = ranks.iter().filter_map(both).collect();
    let look_s = (last.taken_at - first.taken_at).as_secs_f64();
    let traffic = |bytes: fn(&Sighting) -> u64| {
        let moved: u64 = pairs.iter().map(|(before, after)| bytes(after).saturating_sub(bytes(before))).sum();
        (pairs.iter().map(|(_, after)| bytes(after)).sum(), moved as f64 / look_s)
    };
    let (sent_bytes, sent_bytes_per_s) = traffic(|it| it.sent_bytes);
    let (received_bytes, received_bytes_per_s) = traffic(|it| it.received_bytes);
    Node {
        name,
        ranks: Ranks(ranks),
        is_silent: pairs.is_empty(),
        is_slow: false,
        sent_bytes,
        received_bytes,
        sent_bytes_per_s,
        received_bytes_per_s,
        link_bytes_per_s: link_bytes_per_s(pairs.iter().map(|&(_, after)| after)),
    }
}

/// A geometric mean, so that a rank which happens to be sending to a slow node does not make its own seem slow.
fn link_bytes_per_s<'a>(ranks: impl Iterator<Item = &'a Sighting>) -> Option<f64> {
    let (mut sum, mut weight) = (0.0, 0.0);
    for rank in ranks.filter(|rank| rank.link_bytes_per_s > 0) {
        sum += rank.sent_bytes as f64 * (rank.link_bytes_per_s as f64).ln();
        weight += rank.sent_bytes as f64;
    }
    (weight > 0.0).then(|| (sum / weight).exp())
}
