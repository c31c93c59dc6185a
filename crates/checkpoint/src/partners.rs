//! Who keeps the copy of whose image.
//!
//! A *domain* is what may be lost at one blow: a rack if the ranks are in several, or else a node if they are on several, or else
//! a rank. The ranks are lined up domain by domain, and each one's partner stands about half-way round the line:
//!
//! ```text
//! domain    a a a b b c c
//! rank      0 1 2 3 4 5 6
//! partner   3 4 5 6 0 1 2        the shift is a multiple of the largest domain, so equal nodes pair off
//! ```
//!
//! Then every rank has one ward. Only if a domain has more than half of the ranks do the others have several.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use shoal::{Communicator, Rank};

use crate::error::Result;
use crate::image::checksum;

/// Labels of a rank's rack and of its node.
pub type Place = [u64; 2];

/// The same for all processes of one machine, until it starts again.
pub fn kernel_label() -> u64 {
    checksum(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default())
}

#[derive(Default)]
pub struct Partners {
    /// Each rank's domain, which is known by its lowest rank.
    domains: Vec<Rank>,
    partners: Vec<Rank>,
}

impl Partners {
    /// All ranks call it, and get the same.
    ///
    /// A process that was respawned or has joined is a node of its own, but is lost with its host, whatever that is called. So
    /// nodes are known by the first of these in which any differ: their kernel, their network namespace, their name.
    pub fn choose(comm: &Communicator, rack: Option<&str>) -> Result<Self> {
        let own = [
            checksum(rack.unwrap_or_default().as_bytes()),
            kernel_label(),
            fs::metadata("/proc/self/ns/net").map_or(0, |namespace| namespace.ino()),
            checksum(comm.node_name().as_bytes()),
        ];
        let mut labels = vec![[0; 4]; comm.size()];
        comm.allgather(&own, labels.as_flattened_mut())?;
        let layout = comm.layout();
        let of_node = |node| (node, labels[layout.rank_at(node, 0)]);
        Ok(Self::by_labels(&Vec::from_iter((0..layout.size()).map(|rank| of_node(layout.node_of(rank))))))
    }

    /// Takes each rank's node, and that node's labels. One that could not be read is 0, and tells nothing.
    fn by_labels(ranks: &[(usize, [u64; 4])]) -> Self {
        let kind = (1..4).find(|&kind| {
            let mut labels = ranks.iter().map(|(_, labels)| labels[kind]);
            labels.clone().all(|label| label != 0) && labels.any(|label| label != ranks[0].1[kind])
        });
        let places =
            ranks.iter().map(|&(node, labels)| [labels[0], kind.map_or(node as u64, |kind| labels[kind])]);
        Self::new(&Vec::from_iter(places))
    }

    fn new(places: &[Place]) -> Self {
        let size = places.len();
        let [racks, nodes] = [0, 1].map(|level| {
            let mut lowest = HashMap::new();
            Vec::from_iter((0..size).map(|rank| *lowest.entry(places[rank][level]).or_insert(rank)))
        });
        let has_several = |domains: &Vec<Rank>| domains.iter().any(|&domain| domain > 0);
        let domains =
            [racks, nodes.clone()].into_iter().find(has_several).unwrap_or_else(|| (0..size).collect());

        let mut members = vec![0; size];
        for &domain in &domains {
            members[domain] += 1;
        }
        let largest = (0..size).rev().max_by_key(|&domain| members[domain]).expect("there is a rank");
        let most = members[largest];
        let mut line: Vec<Rank> = (0..size).collect();
        line.sort_by_key(|&rank| (domains[rank] != largest, domains[rank], nodes[rank]));

        let shift = most * (size / 2 / most).max(1);
        let mut partners = vec![0; size];
        for (place, &rank) in line.iter().enumerate() {
            let place = if place < most { place % (size - most).max(1) } else { place };
            partners[rank] = line[(place + shift) % size];
        }
        Self { domains, partners }
    }

    /// In a job of one, it is the rank itself.
    pub fn of(&self, rank: Rank) -> Rank {
        self.partners[rank]
    }

    pub fn wards_of(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        (0..self.partners.len()).filter(move |&ward| ward != rank && self.of(ward) == rank)
    }

    /// Whether no one blow takes both.
    pub fn are_apart(&self, one: Rank, other: Rank) -> bool {
        self.domains[one] != self.domains[other]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_is_paired_off_its_own_host_whatever_its_name() {
        // Ranks 1 and 5 have joined the two hosts, under one name.
        let (nodes, names) = ([0, 2, 0, 0, 1, 3, 1, 1], [1, 3, 1, 1, 2, 3, 2, 2]);
        let ranks =
            Vec::from_iter((0..8).map(|rank| (nodes[rank], [0, 1 + rank as u64 / 4, 1, names[rank]])));
        let partners = Partners::by_labels(&ranks);
        assert!((0..8).all(|rank| partners.of(rank) / 4 != rank / 4));
    }

    #[test]
    fn on_every_layout_of_up_to_eight_ranks_a_partner_is_elsewhere_and_wards_are_spread_evenly() {
        for size in 2..=8 {
            for layout in 0..4u64.pow(size) {
                let labels = Vec::from_iter((0..size).map(|rank| layout >> (2 * rank) & 3));
                let most =
                    (0..4).map(|label| labels.iter().filter(|&&it| it == label).count()).max().unwrap();
                let rest = labels.len() - most;
                let as_nodes = labels.iter().map(|&node| [0, node]).collect();
                let as_racks = labels.iter().zip(0..).map(|(&rack, node)| [rack, node]).collect();
                for places in [as_nodes, as_racks] as [Vec<Place>; 2] {
                    let partners = Partners::new(&places);
                    for rank in 0..labels.len() {
                        assert_ne!(partners.of(rank), rank, "{places:?}");
                        assert!(rest == 0 || labels[partners.of(rank)] != labels[rank], "{places:?}");
                        let bound = if rest == 0 { 1 } else { most.div_ceil(rest) };
                        assert!(partners.wards_of(rank).count() <= bound, "{places:?}");
                    }
                }
            }
        }
    }
}
