//! However many nodes a node waits for, it asks them all in time.

use shoal_wire::{RangeSet, Signature};

use crate::control::{Age, OpenCall, Report, StallQuery, Topic, Waits};
use crate::tests::cluster::Cluster;
use crate::tests::{COMM, waiting_for};

fn started(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, 0);
    cluster.run(1.0);
    cluster
}

#[test]
fn all_peers_of_receives_from_256_nodes_are_asked_in_time() {
    let mut cluster = started(257);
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
    let mut cluster = started(200);
    let stall_query = |number: usize| {
        let mut comm = COMM;
        comm.id = comm.id.successor(number as u64);
        let (askers, about) = (RangeSet::of(199), RangeSet::of(1));
        StallQuery { comm, topic: Topic::Messages { is_long: false }, askers, about }
    };
    let waits = Waits { stall_queries: (0..COUNT).map(stall_query).collect() };
    cluster.report(199, &Report { waits, ..Report::default() });
    cluster.run(1.0);
    // The awaited rank checks its node for as long as it is asked, so there must be no gap either.
    for _ in 0..18 {
        assert_eq!(cluster.sites[1].view.stall_queries.len(), COUNT, "at {:?}", cluster.now);
        cluster.run(0.5);
    }
}

/// A process that never got the communicator answers the askers alone, and the first of them may be cut off by then.
#[test]
fn a_process_is_shown_every_node_that_asks_about_a_collective() {
    let mut cluster = started(3);
    for rank in 0..2 {
        let topic = Topic::Collective(OpenCall { signature: Signature([1, 0]), rank, age: Age::Stalled });
        let stall_query =
            StallQuery { comm: COMM, topic, askers: RangeSet::of(rank), about: RangeSet::of(2) };
        let waits = Waits { stall_queries: vec![stall_query] };
        cluster.report(rank, &Report { waits, ..Report::default() });
        cluster.run(2.0);
    }
    let askers: Vec<_> = cluster.sites[2].view.stall_queries.iter().map(|it| it.askers.clone()).collect();
    assert_eq!(askers, [(0..2).into()]);
}
