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
//! The line is kept node by node, so its size does not grow with the ranks of a node.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use shoal::{Communicator, Operation, Rank};
use shoal_plan::{Layout, Node};

use crate::error::Result;
use crate::image::checksum;

/// Labels of a node's rack and of its host.
pub type Place = [u64; 2];

/// The same for all processes of one machine, until it starts again.
pub fn kernel_label() -> u64 {
    checksum(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default())
}

pub struct Partners {
    layout: Layout,
    /// Each node's domain, which is known by its first node. It is empty if each rank is a domain.
    domains: Vec<Node>,
    /// The nodes in the order of the line, and where each node begins in that.
    line: Vec<Node>,
    starts: Vec<usize>,
    /// The ranks of the largest domain, which comes first.
    most: usize,
}

impl Partners {
    /// All ranks call it, and get the same.
    ///
    /// A process that was respawned or has joined is a node of its own, but is lost with its host, whatever that is called. So
    /// nodes are known by the first of these in which any differ: their kernel, their network namespace, their name.
    pub fn choose(comm: &Communicator, rack: Option<&str>) -> Result<Self> {
        let (layout, rank) = (comm.layout(), comm.rank());
        let mut labels = vec![[0; 4]; layout.nodes()];
        if layout.local_of(rank) == 0 {
            labels[layout.node_of(rank)] = [
                checksum(rack.unwrap_or_default().as_bytes()),
                kernel_label(),
                fs::metadata("/proc/self/ns/net").map_or(0, |namespace| namespace.ino()),
                checksum(comm.node_name().as_bytes()),
            ];
        }
        crate::reduce_table(comm, labels.as_flattened_mut(), Operation::Max)?;
        Ok(Self::by_labels(layout, &labels))
    }

    /// Takes each node's labels. One that could not be read is 0, and tells nothing.
    fn by_labels(layout: &Layout, nodes: &[[u64; 4]]) -> Self {
        let kind = (1..4).find(|&kind| {
            let mut labels = nodes.iter().map(|labels| labels[kind]);
            labels.clone().all(|label| label != 0) && labels.any(|label| label != nodes[0][kind])
        });
        let places =
            (0..).zip(nodes).map(|(node, labels)| [labels[0], kind.map_or(node, |kind| labels[kind])]);
        Self::new(layout, &Vec::from_iter(places))
    }

    pub fn new(layout: &Layout, places: &[Place]) -> Self {
        let [racks, hosts] = [0, 1].map(|level| {
            let mut first = HashMap::new();
            Vec::from_iter((0..places.len()).map(|node| *first.entry(places[node][level]).or_insert(node)))
        });
        let has_several = |domains: &&Vec<Node>| domains.iter().any(|&domain| domain > 0);
        let domains = [&racks, &hosts].into_iter().find(has_several).cloned().unwrap_or_default();

        let (mut members, mut line) = (vec![0; places.len()], Vec::from_iter(0..places.len()));
        for (node, &domain) in domains.iter().enumerate() {
            members[domain] += layout.locals(node);
        }
        let largest =
            line.iter().copied().rev().max_by_key(|&domain| members[domain]).expect("there is a node");
        line.sort_by_key(|&node| domains.get(node).map(|&domain| (domain != largest, domain, hosts[node])));
        let (mut starts, mut end) = (vec![0; places.len()], 0);
        for &node in &line {
            starts[node] = end;
            end += layout.locals(node);
        }
        Self { layout: layout.clone(), domains, line, starts, most: members[largest].max(1) }
    }

    fn place_of(&self, rank: Rank) -> usize {
        self.starts[self.layout.node_of(rank)] + self.layout.local_of(rank)
    }

    fn rank_at(&self, place: usize) -> Rank {
        let node = self.line[self.line.partition_point(|&node| self.starts[node] <= place) - 1];
        self.layout.rank_at(node, place - self.starts[node])
    }

    fn shift(&self) -> usize {
        self.most * (self.layout.size() / 2 / self.most).max(1)
    }

    /// How many ranks are outside the largest domain. The places of that wrap round after so many.
    fn rest(&self) -> usize {
        (self.layout.size() - self.most).max(1)
    }

    /// In a job of one, it is the rank itself.
    pub fn of(&self, rank: Rank) -> Rank {
        let place = self.place_of(rank);
        let place = if place < self.most { place % self.rest() } else { place };
        self.rank_at((place + self.shift()) % self.layout.size())
    }

    pub fn wards_of(&self, rank: Rank) -> impl Iterator<Item = Rank> {
        let size = self.layout.size();
        let first = (self.place_of(rank) + size - self.shift()) % size;
        let places = (first..self.most.max(first + 1)).step_by(self.rest());
        places.map(|place| self.rank_at(place)).filter(move |&ward| ward != rank && self.of(ward) == rank)
    }

    /// Whether no one blow takes both.
    pub fn are_apart(&self, one: Rank, other: Rank) -> bool {
        let domain = |rank| self.domains.get(self.layout.node_of(rank)).copied().unwrap_or(rank);
        domain(one) != domain(other)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shoal_plan::{Call, Collective, Machine, Reduction, choose};

    use super::*;
    use crate::limits::REDUCED_BYTES;

    /// A restore chooses partners, and then takes an inventory with two sets of ranks at a time. Each lane keeps its plans and its scratch.
    #[test]
    fn a_restore_takes_little_beyond_the_images_among_196_608_ranks() {
        let layout = Arc::new(Layout::block(&[192; 1024]));
        let fast = Machine { hop_ns: 50_000, link_bytes_per_ms: 25_000_000, ..Machine::default() };
        let reduction = Collective::Allreduce(Reduction { element_bytes: 8, ordered: false });
        for (machine, rank) in [(fast, 0), (fast, 100), (fast, 196_607), (Machine::default(), 0)] {
            let plan = |bytes| choose(&layout, &Call::new(reduction, bytes), &machine, None).plan(rank);
            let heap = allocation_counter::measure(|| {
                let labels = Vec::from_iter((1..=1024).map(|node| [node / 32, node, 1, node]));
                let of_labels = plan(size_of_val(&labels[..]).min(REDUCED_BYTES));
                let mut scratch = vec![0u8; of_labels.scratch_bytes];
                let partners = Partners::by_labels(&layout, &labels);
                drop(labels);
                let sets = [(); 2].map(|()| vec![0u8; layout.size() / 8]);
                let of_sets = plan(sets[0].len().min(REDUCED_BYTES));
                scratch.resize(scratch.len().max(of_sets.scratch_bytes), 0);
                std::hint::black_box((partners, sets, scratch, of_labels, of_sets));
            });
            println!("rank {rank}: {} KiB", heap.bytes_max >> 10);
            assert!(heap.bytes_max < 256 << 10);
        }
    }

    #[test]
    fn a_newcomer_is_paired_off_its_own_host_whatever_its_name() {
        // Ranks 1 and 5 have joined the two hosts, under one name.
        let layout = Layout::new([0, 1, 0, 0, 2, 3, 2, 2]);
        let partners =
            Partners::by_labels(&layout, &[[0, 1, 1, 1], [0, 1, 1, 3], [0, 2, 1, 2], [0, 2, 1, 3]]);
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
                let (shared, apart) =
                    (Layout::new(labels.iter().map(|&it| it as usize)), Layout::new(0..labels.len()));
                let as_nodes = (0..shared.nodes() as u64).map(|node| [0, node]).collect();
                let as_hosts = labels.iter().map(|&host| [0, host]).collect();
                let as_racks = labels.iter().zip(0..).map(|(&rack, node)| [rack, node]).collect();
                for (layout, places) in
                    [(&shared, as_nodes), (&apart, as_hosts), (&apart, as_racks)] as [(_, Vec<Place>); 3]
                {
                    let partners = Partners::new(layout, &places);
                    for rank in 0..labels.len() {
                        assert_ne!(partners.of(rank), rank, "{places:?}");
                        assert!(rest == 0 || labels[partners.of(rank)] != labels[rank], "{places:?}");
                        assert!(partners.wards_of(partners.of(rank)).any(|ward| ward == rank), "{places:?}");
                        let bound = if rest == 0 { 1 } else { most.div_ceil(rest) };
                        assert!(partners.wards_of(rank).count() <= bound, "{places:?}");
                    }
                }
            }
        }
    }
}
