//! The link that loses the most packets.

use std::collections::BTreeMap;

use serde::Serialize;
use shoal::directory::Directory;
use shoal_plan::Node;

use super::limits::{PARTNERS_SHARE_OF_LOSSES, TELLING_LOSSES};
use super::sample::Sample;

#[derive(Debug, Serialize)]
pub struct LossyLink {
    pub node: String,
    /// The other node, if nearly all the losses were between the two.
    pub partner: Option<String>,
    /// The packets from or to the node that were lost during the look, and those of the whole job.
    pub lost_packets: u64,
    pub all_lost_packets: u64,
    pub look_s: f64,
}

/// What a rank has lost between two samples is put down to the node of its latest loss.
pub fn of(samples: &[Sample], directory: &Directory) -> Option<LossyLink> {
    let mut nodes: BTreeMap<Node, BTreeMap<Node, u64>> = BTreeMap::new();
    let mut all_lost_packets = 0;
    for pair in samples.windows(2) {
        for (rank, after) in pair[1].seen() {
            let Some(before) = &pair[0].sightings[rank] else { continue };
            let packets = after.losses.packets.saturating_sub(before.losses.packets);
            let (from, to) = (directory.node_of(rank), after.losses.node);
            for (node, partner) in [(from, to), (to, from)] {
                *nodes.entry(node).or_default().entry(partner).or_default() += packets;
            }
            all_lost_packets += packets;
        }
    }
    let totals = nodes.iter().map(|(&node, partners)| (partners.values().sum::<u64>(), node));
    let (lost_packets, node) = totals.max().filter(|&(packets, _)| packets >= TELLING_LOSSES)?;
    let has_most =
        |&(_, &packets): &(&Node, &u64)| packets as f64 >= PARTNERS_SHARE_OF_LOSSES * lost_packets as f64;
    let name = |node: Node| directory.node(node).name.clone();
    Some(LossyLink {
        node: name(node),
        partner: nodes[&node].iter().find(has_most).map(|(&partner, _)| name(partner)),
        lost_packets,
        all_lost_packets,
        look_s: (samples.last()?.taken_at - samples[0].taken_at).as_secs_f64(),
    })
}
