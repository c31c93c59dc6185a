//! Which parts of the network to measure, and what the nodes of one host share.
//!
//! Nodes with the same address are on one *host*. They reach each other without the network, and all others by one port.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::limits::SURVEYED_HOSTS;

/// The nodes of each host. Hosts are in the order of their first nodes.
pub struct Hosts(Vec<Vec<usize>>);

impl Hosts {
    /// Takes the address of each node. If all are the same, the cluster is emulated, and each node stands for a host.
    pub fn new(addresses: impl Iterator<Item = IpAddr>) -> Self {
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for (node, address) in addresses.enumerate() {
            by_address.entry(address).or_default().push(node);
        }
        let mut hosts = Vec::from_iter(by_address.into_values());
        hosts.sort_unstable();
        match &hosts[..] {
            [only] => Self(only.iter().map(|&node| vec![node]).collect()),
            _ => Self(hosts),
        }
    }

    /// The nodes of process 0's host.
    pub fn first(&self) -> &[usize] {
        &self.0[0]
    }

    /// A few of the other hosts, evenly spread from the second to the last. Some are in another rack than the first, whether
    /// racks have runs of numbers or take turns.
    pub fn surveyed(&self) -> impl Iterator<Item = &[usize]> {
        let others = &self.0[1..];
        let count = others.len().min(SURVEYED_HOSTS);
        (0..count).map(move |index| &others[index * (others.len() - 1) / (count - 1).max(1)][..])
    }

    /// How many nodes in a row each host has, if that is the same for all. The last may have fewer. Otherwise 1.
    pub fn run_length(&self) -> usize {
        let nodes: Vec<_> = (0..self.0.iter().map(Vec::len).sum()).collect();
        if nodes.chunks(self.first().len()).eq(&self.0) { self.first().len() } else { 1 }
    }

    /// What each node gets of a port's `capacity` while all exchange with all. What stays on a host takes none of it.
    ///
    /// With 8 of 128 nodes on each host, a port carries 8 × 120 streams and a node has 127, which makes about an eighth.
    pub fn share_of(&self, capacity: usize) -> usize {
        let nodes: usize = self.0.iter().map(Vec::len).sum();
        let port_streams = self.0.iter().map(|host| host.len() * (nodes - host.len())).fold(1, usize::max);
        capacity * (nodes - 1) / port_streams
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// So many hosts of so many nodes each, whose addresses fall.
    fn hosts(count: u32, each: u32) -> Hosts {
        Hosts::new((0..count * each).map(|node| Ipv4Addr::from(count - node / each).into()))
    }

    fn surveyed(hosts: &Hosts) -> Vec<usize> {
        hosts.surveyed().map(|nodes| nodes[0]).collect()
    }

    #[test]
    fn the_survey_spans_the_job_and_leaves_out_the_first_host() {
        assert_eq!(surveyed(&hosts(1024, 1)), [1, 171, 341, 512, 682, 852, 1023]);
        assert_eq!(surveyed(&hosts(3, 8)), [8, 16]);
        assert_eq!(surveyed(&hosts(2, 8)), [8]);
        assert_eq!(surveyed(&hosts(1, 4)), [1, 2, 3]);
        assert!(surveyed(&hosts(1, 1)).is_empty());
    }

    #[test]
    fn nodes_count_as_cohosted_only_in_equal_runs() {
        let run_length =
            |hosts: &[u32]| Hosts::new(hosts.iter().map(|&host| Ipv4Addr::from(host).into())).run_length();
        let placements: [&[u32]; 5] =
            [&[7, 7, 3, 3], &[7, 7, 3, 3, 5], &[7, 7, 3, 5], &[7, 3, 7, 3], &[7, 7]];
        assert_eq!(placements.map(run_length), [2, 2, 1, 1, 1]);
    }

    #[test]
    fn only_nodes_that_leave_by_one_port_share_its_rate() {
        let shares =
            [(512, 1), (1, 8), (16, 8), (2, 4)].map(|(count, each)| hosts(count, each).share_of(1600));
        assert_eq!(shares, [1600, 1600, 211, 700]);
    }
}
