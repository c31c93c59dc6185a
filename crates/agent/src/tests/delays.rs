//! Neither the size of the job nor other waits put an error or a rebuild off.

use shoal_plan::Node;
use shoal_wire::{RangeSet, Signature};

use crate::agreement::Message;
use crate::control::{Age, OpenCall, Purpose, Report, StallQuery, Topic, decode};
use crate::packet::{Body, Packet, Route};
use crate::tests::cluster::{Cluster, State};
use crate::tests::{COMM, entering, waiting_for};

fn started(nodes: usize, spares: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, spares);
    cluster.run(1.0);
    cluster
}

#[test]
fn idle_receives_do_not_hold_up_the_inquiry_of_a_collective() {
    let mut cluster = started(384, 0);
    let mut report = waiting_for(0, 1);
    report.waits.stall_queries[0].about = (1..384).into();
    cluster.report(0, &report);
    cluster.run(1.0);
    let topic = Topic::Collective(OpenCall { signature: Signature([1, 0]), rank: 0, age: Age::Stalled });
    let stall_query = StallQuery { comm: COMM, topic, askers: RangeSet::of(0), about: RangeSet::of(383) };
    report.waits.stall_queries.push(stall_query.clone());
    cluster.report(0, &report);
    cluster.run(1.5);
    assert!(cluster.sites[383].view.stall_queries.contains(&stall_query));
}

#[test]
fn the_peer_of_a_message_is_asked_in_time_though_a_packet_is_lost() {
    let mut cluster = started(600, 0);
    cluster.report(599, &waiting_for(599, 1));
    let mut has_lost = false;
    cluster.run_with(8.0, |_, _, bytes| {
        let is_stall_query = matches!(decode(bytes), Some(Packet { body: Body::StallQueries(_), .. }));
        !is_stall_query || std::mem::replace(&mut has_lost, true)
    });
    assert!(!cluster.sites[1].view.stall_queries.is_empty());
}

/// Nodes 0 to 2 and 3 to 5 are two communicators. Each has lost its last member, and the rest are spares.
fn with_spares(spares: usize) -> Cluster {
    let mut cluster = started(6 + spares, spares);
    (cluster.sites[2].state, cluster.sites[5].state) = (State::Ending, State::Ending);
    cluster.run(1.0);
    cluster
}

fn rebuild(cluster: &mut Cluster, first: Node, excluded: usize) {
    let mut report = entering(Purpose::Rebuild, 0);
    let entry = &mut report.entries[0];
    (entry.participants.members, entry.participants.excluded) = ((first..first + 3).into(), excluded);
    (entry.key.comm.first, entry.key.comm.id) = (first, COMM.id.successor(first as u64));
    (first..first + 2).for_each(|node| cluster.report(node, &report));
}

/// No packet about a communicator's agreement gets from `askers` to `mute`, by any route.
fn run_with_mute(cluster: &mut Cluster, seconds: f64, askers: &[Node], mute: &[Node]) {
    cluster.run_with(seconds, |from, to, bytes| match decode(bytes) {
        Some(Packet { route, body: Body::Agreement(key, _), .. })
            if key.comm.id != shoal_wire::CommId::JOB =>
        {
            let from = if let Route::From(author) = route { author } else { from };
            !(askers.contains(&from) && mute.contains(&to) && !matches!(route, Route::To(_)))
        }
        _ => true,
    });
}

fn spares_given(cluster: &Cluster, node: Node) -> Option<RangeSet> {
    cluster.sites[node].view.decisions.first().map(|(_, decision)| decision.spares.clone())
}

#[test]
fn the_deadlines_of_mute_nodes_of_spares_run_together() {
    let mut cluster = with_spares(4);
    rebuild(&mut cluster, 0, 0);
    run_with_mute(&mut cluster, 25.0, &[0, 1], &[6, 7, 8]);
    assert_eq!(spares_given(&cluster, 0), Some(RangeSet::of(9)));
}

#[test]
fn after_an_outage_spares_have_as_long_to_be_heard_as_other_nodes() {
    for (lag, spares) in [(3.0, RangeSet::of(6)), (20.0, RangeSet::EMPTY)] {
        let mut cluster = with_spares(1);
        cluster.run_with(12.0, |_, _, _| false);
        rebuild(&mut cluster, 0, 0);
        cluster.run_with(lag, |from, to, _| from != 6 && to != 6);
        cluster.run(3.0);
        assert_eq!(spares_given(&cluster, 0), Some(spares));
    }
}

#[test]
fn a_rebuild_keeps_its_spare_while_it_waits_for_another() {
    let mut cluster = with_spares(5);
    rebuild(&mut cluster, 0, 1);
    run_with_mute(&mut cluster, 17.0, &[0, 1], &[7]);
    rebuild(&mut cluster, 3, 0);
    run_with_mute(&mut cluster, 8.0, &[0, 1], &[7]);
    assert_eq!(spares_given(&cluster, 0), Some([6, 8].into_iter().collect()));
    // There are no ranks here to join, so the rival is kept waiting.
    assert_eq!(spares_given(&cluster, 3), None);
}

#[test]
fn a_rebuild_is_in_time_though_nodes_of_spares_go_mute_in_turn() {
    let mut cluster = with_spares(3);
    rebuild(&mut cluster, 0, 0);
    run_with_mute(&mut cluster, 5.0, &[0, 1], &[6]);
    run_with_mute(&mut cluster, 25.0, &[0, 1], &[6, 7]);
    let in_time = spares_given(&cluster, 0).is_some();
    run_with_mute(&mut cluster, 15.0, &[0, 1], &[6, 7]);
    assert_eq!(spares_given(&cluster, 0), Some(RangeSet::of(8)));
    assert!(in_time, "the rebuild is late");
}

/// The holder has the only spares, and fails before its proposal is accepted.
#[test]
fn a_rebuild_gets_in_time_the_spares_that_a_failed_one_holds() {
    for state in [State::Frozen, State::Ending, State::Off] {
        let mut cluster = with_spares(1);
        rebuild(&mut cluster, 0, 0);
        cluster.run_with(6.0, |_, _, bytes| {
            !matches!(decode(bytes), Some(Packet { body: Body::Agreement(_, Message::Accept(..)), .. }))
        });
        (cluster.sites[0].state, cluster.sites[1].state) = (state, state);
        rebuild(&mut cluster, 3, 0);
        cluster.run(1.0);
        assert_eq!(spares_given(&cluster, 3), None);
        cluster.run(15.0);
        assert_eq!(spares_given(&cluster, 3), Some(RangeSet::of(6)));
    }
}

/// The holder waits for a node that answers nobody, which its rival needs next.
#[test]
fn the_waits_of_two_rebuilds_for_one_mute_node_do_not_add_up() {
    let mut cluster = with_spares(4);
    rebuild(&mut cluster, 0, 1);
    run_with_mute(&mut cluster, 0.1, &[0, 1, 3, 4], &[7]);
    rebuild(&mut cluster, 3, 0);
    run_with_mute(&mut cluster, 22.0, &[0, 1, 3, 4], &[7]);
    assert_eq!(spares_given(&cluster, 0), Some([6, 8].into_iter().collect()));
    for spare in [6, 8] {
        cluster.report(spare, &Report { is_recruited: true, ..Report::default() });
    }
    run_with_mute(&mut cluster, 1.0, &[0, 1, 3, 4], &[7]);
    assert_eq!(spares_given(&cluster, 3), Some(RangeSet::of(9)));
}

/// A standby's welcome is a stall query, and until it has that, the new communicator's agreements wait for
/// it.
#[test]
fn an_inquiry_reaches_a_node_with_one_link_left() {
    let [lonely, hub] = [50, 21];
    let passes = |from, to, _: &mut Vec<u8>| ![from, to].contains(&lonely) || [from, to].contains(&hub);
    let mut cluster = started(100, 0);
    cluster.run_with(8.0, passes);
    cluster.report(0, &waiting_for(0, lonely));
    cluster.report(lonely, &waiting_for(lonely, 1));
    cluster.run_with(5.0, passes);
    assert_eq!([lonely, 1].map(|node| cluster.sites[node].view.stall_queries.len()), [1, 1]);
}
