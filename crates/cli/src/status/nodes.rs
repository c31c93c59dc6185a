//! Each node's traffic and link.

use std::collections::HashSet;

use serde::Serialize;
use shoal::diagnose::status::{Health, Sighting};
use shoal::directory::Directory;
use shoal_plan::Rank;
use shoal_report::links::{Links, Speed};

use super::limits::{HUB_FACTOR, HUB_SHARE_OF_LINK};
use super::median;
use super::sample::{Sample, residents};
use super::words::Ranks;

#[derive(Debug, Serialize)]
pub struct Node {
    pub name: String,
    pub ranks: Ranks,
    pub is_silent: bool,
    /// Traffic since the job began.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Traffic during this look.
    pub sent_bytes_per_s: f64,
    pub received_bytes_per_s: f64,
    /// If any ping came back.
    pub link: Option<Speed>,
    pub is_link_judged: bool,
    /// What is wrong with the link, if it is slow.
    pub link_fault: Option<String>,
}

/// Leaves out each node that has failed if its host answers for another, as it does after a respawn.
pub fn drop_replaced(nodes: &mut Vec<Node>, sample: &Sample) {
    let hosts: HashSet<_> =
        nodes.iter().filter(|node| !node.is_silent).map(|node| node.name.clone()).collect();
    let is_gone = |&rank: &Rank| sample.sightings[rank].as_ref().is_some_and(|it| it.health == Health::Gone);
    nodes.retain(|node| !(hosts.contains(&node.name) && node.ranks.0.iter().all(is_gone)));
}

/// The silent first, then those with slow links from the worst, and then the busiest.
pub fn of(directory: &Directory, [first, last]: [&Sample; 2], links: &Links) -> Vec<Node> {
    let node = |(index, ranks): (usize, Vec<Rank>)| {
        let both = |&rank: &Rank| first.sightings[rank].as_ref().zip(last.sightings[rank].as_ref());
        let pairs: Vec<_> = ranks.iter().filter_map(both).collect();
        let look_s = (last.taken_at - first.taken_at).as_secs_f64();
        let (sent_bytes, sent_bytes_per_s) = traffic(&pairs, look_s, |it| it.sent_bytes);
        let (received_bytes, received_bytes_per_s) = traffic(&pairs, look_s, |it| it.received_bytes);
        Node {
            name: directory.node(index).name.clone(),
            ranks: Ranks(ranks),
            is_silent: pairs.is_empty(),
            sent_bytes,
            received_bytes,
            sent_bytes_per_s,
            received_bytes_per_s,
            link: links.speed(index),
            is_link_judged: links.is_host_judged(index, |node| &directory.node(node).name),
            link_fault: None,
        }
    };
    let mut nodes: Vec<_> =
        residents(directory).into_iter().enumerate().map(node).map(|it| (usize::MAX, it)).collect();
    let usual_traffic = median(nodes.iter().map(|(_, node)| node.bytes_per_s()));
    let usual_rate = links.usual().map_or(0.0, |usual| usual.bytes_per_s as f64);
    for (place, (index, fault)) in links.slow().into_iter().enumerate() {
        // Pings queue on the link of a hub, such as a root, which is busy and not slow.
        let (slot, node) = &mut nodes[index];
        if node.bytes_per_s() <= (HUB_FACTOR * usual_traffic).max(HUB_SHARE_OF_LINK * usual_rate) {
            (*slot, node.link_fault) = (place, Some(fault));
        }
    }
    nodes.sort_by_key(|(place, node)| (!node.is_silent, *place, -node.bytes_per_s() as i64));
    nodes.into_iter().map(|(_, node)| node).filter(|node| !node.ranks.0.is_empty()).collect()
}

impl Node {
    /// The rate in the busier direction.
    pub fn bytes_per_s(&self) -> f64 {
        self.sent_bytes_per_s.max(self.received_bytes_per_s)
    }
}

/// The total so far, and the rate between the sightings of each pair.
fn traffic(pairs: &[(&Sighting, &Sighting)], look_s: f64, bytes: fn(&Sighting) -> u64) -> (u64, f64) {
    let moved: u64 = pairs.iter().map(|(before, after)| bytes(after).saturating_sub(bytes(before))).sum();
    (pairs.iter().map(|(_, after)| bytes(after)).sum(), moved as f64 / look_s)
}
