//! Neither the size of the job nor other waits put an error or a rebuild off.

use shoal_plan::Node;

use super::cluster::{Cluster, State};
use super::{COMM, entering, waiting_for};
use crate::Signature;
use crate::agent::agreement::Message;
use crate::agent::control::{Age, OpenCall, Purpose, Report, StallQuery, Topic, Waits, decode};
use crate::agent::packet::{Body, Packet, Route};
use crate::range_set::RangeSet;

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

/// Node 0 waits, and the cut comes at four points in the round of its probes.
fn assert_cuts_are_found(nodes: usize, waits: Waits, peers: [Node; 4]) {
    let mut cluster = started(nodes, 0);
    cluster.report(0, &Report { waits, ..Report::default() });
    cluster.run(0.2);
    for peer in peers {
        cluster.cut_interfaces.push((peer, 0));
        cluster.run(0.7);
    }
    cluster.run(9.3 - 4.0 * 0.7);
    for peer in peers {
        assert!(cluster.sites[0].view.broken_links.iter().any(|it| it.contains(peer)), "to node {peer}");
        cluster.run(0.7);
    }
}

#[test]
fn a_cut_link_to_the_peer_of_a_message_is_found_in_time() {
    assert_cuts_are_found(512, Waits { awaited_nodes: (1..5).into(), ..Waits::default() }, [1, 2, 3, 4]);
}

#[test]
fn a_cut_link_among_the_nodes_of_a_collective_is_found_in_time() {
    let waits = Waits { collective_nodes: (0..1000).into(), ..Waits::default() };
    assert_cuts_are_found(1000, waits, [1, 500, 100, 300]);
}

/// Node 0 is stalled in a collective of all, and has probed each link.
fn stalled(nodes: usize) -> Cluster {
    let mut cluster = started(nodes, 0);
    let waits = Waits { collective_nodes: (0..nodes).into(), ..Waits::default() };
    cluster.report(0, &Report { waits, ..Report::default() });
    cluster.run(3.0);
    cluster
}

/// The news needs two hops, and on full links each takes 0.6 s. All links are cut, so one has only just been probed.
#[test]
fn that_leaves_time_to_tell_1000_nodes() {
    let mut cluster = stalled(1000);
    cluster.cut_interfaces.push((0, 0));
    cluster.run(8.2);
    assert_eq!(cluster.sites[0].view.broken_links, [(1..501).into()]);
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
        Some(Packet { route, body: Body::Agreement(key, _), .. }) if key.comm.id != crate::CommId::JOB => {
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

#[test]
fn a_cut_link_among_hundreds_of_nodes_is_found_in_time_though_its_prober_then_loses_power() {
    let mut cluster = started(256, 0);
    let waits = Waits { collective_nodes: (0..256).into(), ..Waits::default() };
    cluster.report(0, &Report { waits, ..Report::default() });
    cluster.run(3.0);
    cluster.cut_interfaces.push((100, 0));
    cluster.run(4.0);
    cluster.sites[0].state = State::Off;
    cluster.run(5.9);
    let view = &cluster.sites[1].view;
    assert!(!view.abandoned_links.is_empty() || !view.silent.is_empty(), "the error is late");
}

/// Node 0's link to node 100 is cut, `phase` tenths of a second into a round of its probes. After `delay` more, `lost` is cut off from
/// all others. Returns after how many tenths `observer` knows of a fault.
fn time_of_two_faults(phase: usize, delay: usize, lost: Node, observer: Node) -> usize {
    let mut cluster = stalled(256);
    cluster.run(phase as f64 / 10.0);
    cluster.cut_interfaces.push((100, 0));
    let knows = |&tenth: &usize| {
        cluster.cut_interfaces.extend((tenth == delay + 1).then_some((lost, 0)));
        cluster.run_with(0.1, |from, to, _| tenth <= delay || ![from, to].contains(&lost));
        let view = &cluster.sites[observer].view;
        !(view.abandoned_links.is_empty() && view.silent.is_empty() && view.broken_links.is_empty())
    };
    (1..).find(knows).expect("silence is found at last")
}

/// The cut comes just after a probe, and the second fault soon after the link is listed.
#[test]
fn also_by_a_node_that_is_cut_off_before_the_prober_says_so() {
    let tenths = time_of_two_faults(12, 38, 171, 171);
    assert!(tenths < 100, "the error is late: {tenths} tenths of a second");
}

/// Its probes must not slow down for the suspect, since they began to fail well before it fell silent.
#[test]
fn and_by_its_prober_though_the_other_end_is_then_cut_off() {
    let tenths = time_of_two_faults(12, 34, 100, 0);
    assert!(tenths < 100, "the error is late: {tenths} tenths of a second");
}

/// The outage has the link listed, and other nodes count on from a listing while its author is silent.
#[test]
fn but_a_link_that_has_healed_is_not_blamed_when_its_prober_pauses() {
    let mut cluster = stalled(256);
    cluster.cut_interfaces.extend([20, 50, 80, 110].map(|node| (node, 0)));
    cluster.run(2.0);
    cluster.cut_interfaces.clear();
    cluster.run(1.0);
    cluster.sites[0].state = State::Frozen;
    for tenth in 0..60 {
        cluster.run(0.1);
        let view = &cluster.sites[200].view;
        assert!(view.abandoned_links.is_empty() && view.silent.is_empty(), "an alarm after {tenth} tenths");
    }
}

/// A known issue: the prober stops before it can take its listing back. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "a false alarm")]
fn nor_is_it_if_the_pause_begins_as_it_heals() {
    let mut cluster = stalled(256);
    cluster.run(0.4);
    cluster.cut_interfaces.extend([20, 50, 80, 110].map(|node| (node, 0)));
    cluster.run(2.0);
    cluster.cut_interfaces.clear();
    for tenth in 0..70 {
        cluster.sites[0].state = if tenth < 55 { State::Frozen } else { State::Running };
        cluster.run(0.1);
        let is_calm = cluster.sites.iter().all(|site| site.view.abandoned_links.is_empty());
        assert!(is_calm, "a false alarm after {tenth} tenths");
    }
}

/// A known issue: that end's silence explains probes that began to fail under `PROBE_LEAD` before it. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn even_if_that_is_a_little_sooner() {
    let tenths = time_of_two_faults(12, 30, 100, 0);
    assert!(tenths < 100, "the error is late: {tenths} tenths of a second");
}

/// A known issue: a prober that is cut off is itself late, though all others are in time. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn or_if_the_prober_itself_is_cut_off() {
    let tenths = time_of_two_faults(12, 40, 0, 0);
    assert!(tenths < 100, "the error is late: {tenths} tenths of a second");
}

/// A known issue: among so many unanswered links none is repeated quickly. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn and_so_are_many_cut_links_whose_prober_then_loses_power() {
    let mut cluster = stalled(512);
    cluster.cut_interfaces.extend((1..=256).map(|node| (node, 0)));
    cluster.run(3.2);
    cluster.sites[0].state = State::Off;
    cluster.run(6.7);
    let view = &cluster.sites[300].view;
    assert!(!view.abandoned_links.is_empty() || !view.silent.is_empty(), "the error is late");
}

/// Node 0's link to node 1 is cut, and node 0 loses power just before it would say so. Node 2 is paused from `pause.start`
/// to `pause.end`, in tenths of a second. Returns whether node 2 knows of a fault within 10 s.
fn is_in_time_beside(pause: std::ops::Range<usize>) -> bool {
    let mut cluster = started(3, 0);
    let waits = Waits { collective_nodes: (0..3).into(), ..Waits::default() };
    cluster.report(0, &Report { waits, ..Report::default() });
    cluster.run(3.0);
    cluster.cut_interfaces.push((1, 0));
    (0..100).any(|tenth| {
        cluster.sites[0].state = if tenth < 76 { State::Running } else { State::Off };
        cluster.sites[2].state = if pause.contains(&tenth) { State::Frozen } else { State::Running };
        cluster.run(0.1);
        let view = &cluster.sites[2].view;
        !view.abandoned_links.is_empty() || !view.silent.is_empty()
    })
}

#[test]
fn so_is_one_among_few_nodes_by_a_node_that_has_just_been_paused() {
    assert!(is_in_time_beside(0..0));
    assert!(is_in_time_beside(74..94), "the error is late");
    assert!(is_in_time_beside(76..96), "the error is late if its last answer has waited for it");
}

/// A known issue: after a pause of over `SHORT_PAUSE` it counts on from no listing for 2 s. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn even_if_that_pause_was_a_little_longer() {
    assert!(is_in_time_beside(62..85), "the error is late");
}
