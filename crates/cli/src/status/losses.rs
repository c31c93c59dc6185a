//! The link that loses the most packets.

use std::collections::BTreeMap;

use serde::Serialize;
use shoal::directory::Directory;
use shoal_plan::Node;

use super::limits::{MOST_SAMPLES_OF_LOSSES, PARTNERS_SHARE_OF_LOSSES, TELLING_LOSSES};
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

/// Whether packets were lost, but too few to tell where. A job that waits for cores sends few.
/// And the latest losses of a few samples may all be with one partner by chance.
pub fn are_unclear(samples: &[Sample], directory: &Directory) -> bool {
    let [first, .., last] = samples else { return false };
    let losses = last.seen().filter_map(|(rank, after)| {
        Some(after.losses.packets.saturating_sub(first.sightings[rank].as_ref()?.losses.packets))
    });
    samples.len() < MOST_SAMPLES_OF_LOSSES
        && ((1..2 * TELLING_LOSSES).contains(&losses.sum())
            || of(samples, directory).is_some_and(|link| link.partner.is_some()))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use shoal::diagnose::status::{Losses, Sighting};
    use shoal::directory::{self, Listing};

    use super::*;

    /// Between each two samples, the rank on node 0 loses so many `packets`, and the last on the way to the next of `nodes`.
    fn needs_a_longer_look(packets: u64, nodes: &[Node]) -> bool {
        let sample = |(index, &node): (u64, _)| Sample {
            taken_at: Instant::now(),
            sightings: vec![Some(Sighting {
                losses: Losses { packets: index * packets, node },
                ..Sighting::default()
            })],
        };
        let node = directory::Node::new(String::new(), [127, 0, 0, 1].into(), 0);
        let listings = (0..3).map(|node| Listing { pid: 0, node, port: 0 }).collect();
        are_unclear(
            &(0..).zip(nodes).map(sample).collect::<Vec<_>>(),
            &Directory::new(vec![node; 3], listings),
        )
    }

    #[test]
    fn a_look_goes_on_for_a_while_if_losses_are_few_or_all_with_one_partner() {
        assert!(needs_a_longer_look(1, &[1, 2, 1, 2]));
        assert!(needs_a_longer_look(20, &[1; 4]));
        assert!(!needs_a_longer_look(20, &[1; MOST_SAMPLES_OF_LOSSES]));
        assert!(!needs_a_longer_look(20, &[1, 2, 1, 2]));
        assert!(!needs_a_longer_look(0, &[1; 4]));
    }
}
