//! However many nodes a node waits for, and on however many interfaces, it probes and asks them all in time.

use shoal_plan::Node;

use super::cluster::Cluster;
use super::{COMM, waiting_for};
use crate::agent::control::{Age, OpenCall, Report, StallQuery, Topic, Waits};
use crate::range_set::RangeSet;
use crate::wire::signature::Signature;

/// The promised ten, less what a rank takes to report a stall and to act on the view.
const SECONDS: f64 = 9.4;

fn started(nodes: usize, rails: usize) -> Cluster {
    let mut cluster = Cluster::on_rails(nodes, 0, rails);
    cluster.run(1.0);
    cluster
}

/// Node 0 waits, and the interfaces are cut just after its first probes.
fn broken_links(mut cluster: Cluster, waits: Waits, cut: &[(Node, usize)]) -> Vec<RangeSet> {
    cluster.report(0, &Report { waits, ..Report::default() });
    cluster.run(0.2);
    cluster.cut_interfaces.extend(cut);
    cluster.run(SECONDS);
    cluster.sites[0].view.broken_links.clone()
}

#[test]
fn every_cut_link_of_a_collective_on_four_rails_is_found_in_time() {
    let waits = Waits { collective_nodes: (0..512).into(), ..Waits::default() };
    let broken = broken_links(started(512, 4), waits, &[(1, 1), (256, 3)]);
    assert_eq!(broken, [RangeSet::EMPTY, RangeSet::of(1), RangeSet::EMPTY, RangeSet::of(256)]);
}

#[test]
fn cut_links_to_the_peers_of_receives_from_all_nodes_are_found_in_time() {
    let waits = Waits { awaited_nodes: (1..1000).into(), ..Waits::default() };
    let broken = broken_links(started(1000, 1), waits, &[(1, 0), (999, 0)]);
    assert_eq!(broken, [[1, 999].into_iter().collect()]);
}

#[test]
fn so_are_all_those_of_a_node_whose_own_interface_is_cut() {
    let waits = Waits { awaited_nodes: (1..300).into(), ..Waits::default() };
    assert_eq!(broken_links(started(300, 1), waits, &[(0, 0)]), [(1..300).into()]);
}

#[test]
fn all_peers_of_receives_from_256_nodes_are_asked_in_time() {
    let mut cluster = started(257, 1);
    let mut report = waiting_for(0, 1);
    report.waits.stall_queries[0].about = (1..257).into();
    cluster.report(0, &report);
    cluster.run(3.0);
    assert!((1..257).all(|node| !cluster.sites[node].view.stall_queries.is_empty()));
}

/// As when each rank of a full node waits for another peer, on two communicators.
#[test]
fn inquiries_that_fill_several_packets_all_arrive_in_time() {
    const COUNT: usize = 128;
    let mut cluster = started(200, 1);
    let stall_query = |number: usize| {
        let mut comm = COMM;
        comm.id = comm.id.successor(number as u64);
        let (askers, about) = (RangeSet::of(199), RangeSet::of(1));
        StallQuery { comm, topic: Topic::Messages { is_long: false }, askers, about }
    };
    let waits = Waits { stall_queries: (0..COUNT).map(stall_query).collect(), ..Waits::default() };
    cluster.report(199, &Report { waits, ..Report::default() });
    cluster.run(1.0);
    // The awaited rank sounds the asker for as long as it is asked, so there must be no gap either.
    for _ in 0..18 {
        assert_eq!(cluster.sites[1].view.stall_queries.len(), COUNT, "at {:?}", cluster.now);
        cluster.run(0.5);
    }
}

/// A process that never got the communicator answers the askers alone, and the first of them may be cut off by then.
#[test]
fn a_process_is_shown_every_node_that_asks_about_a_collective() {
    let mut cluster = started(3, 1);
    for rank in 0..2 {
        let topic = Topic::Collective(OpenCall { signature: Signature([1, 0]), rank, age: Age::Stalled });
        let stall_query =
            StallQuery { comm: COMM, topic, askers: RangeSet::of(rank), about: RangeSet::of(2) };
        let waits = Waits { stall_queries: vec![stall_query], ..Waits::default() };
        cluster.report(rank, &Report { waits, ..Report::default() });
        cluster.run(2.0);
    }
    let askers: Vec<_> = cluster.sites[2].view.stall_queries.iter().map(|it| it.askers.clone()).collect();
    assert_eq!(askers, [(0..2).into()]);
}
