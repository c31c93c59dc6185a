//! An error reaches its communicator's nodes in time, whatever other errors there are and whichever links fail.

use std::ops::Range;

use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::cluster::{Cluster, State};
use super::{COMM, revoking, waiting_for};
use crate::control::{CommKey, ErrorBroadcast, Report};

fn started(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, 0);
    cluster.run(1.0);
    cluster
}

fn comm(number: usize) -> CommKey {
    CommKey { id: COMM.id.child([1, number as u64]), first: 0 }
}

/// `author` revokes the communicators with these numbers, which are all on `nodes`.
fn revoke(cluster: &mut Cluster, author: Node, numbers: Range<usize>, nodes: RangeSet) {
    let error_broadcast = ErrorBroadcast { nodes, ..revoking(author).errors.remove(0) };
    let errors =
        numbers.map(|number| ErrorBroadcast { comm: comm(number), ..error_broadcast.clone() }).collect();
    cluster.report(author, &Report { errors, ..Report::default() });
}

fn knows(cluster: &Cluster, node: Node, number: usize) -> bool {
    let comm = comm(number);
    cluster.sites[node].view.errors.iter().any(|error_broadcast| error_broadcast.comm == comm)
}

#[test]
fn the_errors_of_pairs_hold_up_no_other() {
    let mut cluster = started(32);
    for pair in 1..16 {
        revoke(&mut cluster, 2 * pair, 500 * pair..500 * (pair + 1), (2 * pair..2 * pair + 2).into());
    }
    cluster.run(1.0);
    revoke(&mut cluster, 0, 0..1, (0..32).into());
    cluster.run(1.0);
    assert!((0..32).all(|node| knows(&cluster, node, 0)));
    assert!((2..32).all(|node| cluster.sites[node].view.errors.len() == 501));
}

#[test]
fn more_errors_than_a_table_holds_all_reach_every_node_in_time() {
    const NODES: usize = 6;
    const EACH: usize = 1000;
    let mut cluster = started(NODES);
    (0..NODES).for_each(|node| revoke(&mut cluster, node, EACH * node..EACH * (node + 1), (0..NODES).into()));
    let mut unknown = vec![(0..NODES * EACH).map(comm).collect::<std::collections::BTreeSet<_>>(); NODES];
    for _ in 0..10 {
        cluster.run(0.5);
        (0..NODES).for_each(|node| cluster.report(node, &Report::default()));
        for (site, unknown) in cluster.sites.iter().zip(&mut unknown) {
            site.view.errors.iter().for_each(|error_broadcast| _ = unknown.remove(&error_broadcast.comm));
        }
    }
    assert_eq!(unknown.iter().map(|it| it.len()).collect::<Vec<_>>(), [0; NODES]);
}

/// A rank may have been paused during an error's first turn.
#[test]
fn errors_that_have_made_way_take_more_turns() {
    let mut cluster = started(2);
    revoke(&mut cluster, 0, 0..10_000, (0..2).into());
    cluster.run(0.1);
    cluster.report(0, &Report::default());
    cluster.run(10.0);
    let mut seen = std::collections::BTreeSet::new();
    for _ in 0..10 {
        cluster.run(0.5);
        seen.extend(cluster.sites[1].view.errors.iter().map(|error_broadcast| error_broadcast.comm));
    }
    assert_eq!(seen.len(), 10_000);
}

#[test]
fn the_error_of_a_pair_goes_round_its_broken_link() {
    let mut cluster = started(32);
    revoke(&mut cluster, 3, 0..1, [3, 14].into_iter().collect());
    cluster.run_with(1.5, |from, to, _| (from, to) != (3, 14));
    assert!(knows(&cluster, 14, 0));
}

#[test]
fn a_node_that_was_silent_is_told_when_it_is_back() {
    let mut cluster = started(32);
    cluster.sites[14].state = State::Frozen;
    cluster.run(8.0);
    revoke(&mut cluster, 3, 0..1, [3, 14].into_iter().collect());
    cluster.run(2.0);
    cluster.sites[14].state = State::Running;
    cluster.run(3.0);
    assert!(knows(&cluster, 14, 0));
}

/// Its channels would find the link broken after 7.5 s. The others must then have its error, or find it silent.
#[test]
fn a_node_whose_packets_must_be_short_is_silent_unless_its_error_passes() {
    for (most_bytes, is_sender) in (20..400).step_by(10).flat_map(|bytes| [(bytes, true), (bytes, false)]) {
        let mut cluster = started(5);
        let passes = |from, to, bytes: &mut Vec<u8>| {
            bytes.len() <= most_bytes || if is_sender { from != 1 } else { to != 1 }
        };
        cluster.run_with(7.7, passes);
        revoke(&mut cluster, usize::from(is_sender), 0..12, (0..5).into());
        cluster.run_with(2.0, passes);
        for (node, site) in cluster.sites.iter().enumerate() {
            let is_told = site.view.errors.len() == 12;
            assert!(is_told || !site.view.silent.is_empty(), "node {node}, with {most_bytes} bytes");
        }
    }
}

#[test]
fn errors_reach_and_leave_a_node_whose_last_link_is_to_no_neighbour() {
    let [lonely, hub] = [10, 21];
    let passes = |from, to, _: &mut Vec<u8>| ![from, to].contains(&lonely) || [from, to].contains(&hub);
    let mut cluster = started(32);
    cluster.run_with(8.0, passes);
    revoke(&mut cluster, 3, 0..1, [3, lonely].into_iter().collect());
    revoke(&mut cluster, lonely, 1..2, (0..32).into());
    cluster.run_with(2.5, passes);
    assert!(cluster.sites.iter().all(|site| site.view.silent.is_empty()));
    assert!(knows(&cluster, lonely, 0) && (0..32).all(|node| knows(&cluster, node, 1)));
}

#[test]
fn an_error_crosses_the_last_link_between_two_halves() {
    let passes = |from: Node, to: Node, _: &mut Vec<u8>| from / 3 == to / 3 || from * to == 4;
    let mut cluster = started(6);
    cluster.run_with(8.0, passes);
    revoke(&mut cluster, 0, 0..1, (0..6).into());
    for _ in 0..10 {
        cluster.run_with(0.5, passes);
        assert!(cluster.sites.iter().all(|site| site.view.silent.is_empty()));
    }
    assert!((0..6).all(|node| knows(&cluster, node, 0)));
}

#[test]
fn an_error_that_a_rank_waits_for_is_shown_ahead_of_30000_others() {
    let mut cluster = started(2);
    revoke(&mut cluster, 0, 1..30_001, (0..1).into());
    cluster.run(0.1);
    let mut waiting = waiting_for(0, 1);
    waiting.waits.stall_queries[0].comm = comm(0);
    cluster.report(0, &waiting);
    revoke(&mut cluster, 1, 0..1, (0..2).into());
    cluster.run(0.5);
    assert!(knows(&cluster, 0, 0));
}

#[test]
fn so_is_one_that_comes_behind_more_than_a_node_can_hold() {
    let mut cluster = started(2);
    revoke(&mut cluster, 0, 1..65_537, (0..1).into());
    cluster.run(0.1);
    let mut waiting = waiting_for(0, 1);
    waiting.waits.stall_queries[0].comm = comm(0);
    cluster.report(0, &waiting);
    revoke(&mut cluster, 1, 0..1, (0..2).into());
    cluster.run(10.0);
    assert!(knows(&cluster, 0, 0), "the error is late");
}

/// A known issue: a node that is full takes errors only as fast as its view shows them. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn so_is_one_behind_30000_more_that_wait_for_room() {
    let mut cluster = started(2);
    revoke(&mut cluster, 0, 1..65_537, (0..1).into());
    revoke(&mut cluster, 1, 70_000..100_000, (0..2).into());
    cluster.run(0.1);
    let mut waiting = waiting_for(0, 1);
    waiting.waits.stall_queries[0].comm = comm(0);
    cluster.report(0, &waiting);
    revoke(&mut cluster, 1, 0..1, (0..2).into());
    cluster.run(10.0);
    assert!(knows(&cluster, 0, 0), "the error is late");
}

/// On full links a hop can take half a second, and such news has about one second left.
#[test]
fn news_of_a_broken_link_reaches_400_nodes_in_two_hops() {
    const NODES: usize = 400;
    const STEP_SECONDS: f64 = 0.005;
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(2.0);
    let (link, nodes) = (Some([7, 200]), (0..NODES).into());
    let error_broadcast = ErrorBroadcast { comm: comm(0), link, nodes, ..revoking(7).errors.remove(0) };
    cluster.report(7, &Report { errors: vec![error_broadcast], ..Report::default() });
    // One step to send it, and one for each hop.
    cluster.run(3.0 * STEP_SECONDS);
    assert_eq!((0..NODES).filter(|&node| knows(&cluster, node, 0)).count(), NODES);
}
