//! Orders of events that take the soak many thousands of seeds to come upon.

use shoal_wire::RangeSet;
use shoal_wire::limits::SILENCE;

use super::cluster::{Cluster, State};
use super::entering;
use crate::agreement::Message;
use crate::control::{Excuse, Purpose, Report, decode};
use crate::packet::{Body, Packet, Route};

const NODES: usize = 5;

/// The node that a packet is meant for, if it holds an `Accept`.
fn asked_to_accept(to: usize, bytes: &[u8]) -> Option<usize> {
    match decode(bytes)? {
        Packet { route: Route::To(node), body: Body::Agreement(_, Message::Accept(..)), .. } => Some(node),
        Packet { body: Body::Agreement(_, Message::Accept(..)), .. } => Some(to),
        _ => None,
    }
}

/// All enter a shrink, and node 0 gets as far as proposing. Only the nodes that `hears` picks get its proposal.
fn proposing(hears: impl Fn(usize) -> bool) -> Cluster {
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(1.0);
    (0..NODES).for_each(|node| cluster.report(node, &entering(Purpose::Shrink, NODES)));
    let mut has_proposed = false;
    cluster.run_with(0.1, |_, to, bytes| {
        asked_to_accept(to, bytes).is_none_or(|node| {
            has_proposed = true;
            hears(node)
        })
    });
    assert!(has_proposed);
    cluster
}

#[test]
fn a_decision_that_only_its_proposer_knows_of_stands() {
    let mut cluster = proposing(|_| false);
    cluster.run_with(1.0, |_, _, bytes| {
        !matches!(decode(bytes), Some(Packet { body: Body::Agreement(_, Message::Decided(_)), .. }))
    });
    assert_eq!([0, 1].map(|node| cluster.sites[node].view.decisions.len()), [1, 0]);
    cluster.sites[0].state = State::Off;
    cluster.run(15.0);
    assert_eq!(cluster.sites[1].view.decisions, cluster.sites[0].view.decisions);
}

#[test]
fn a_proposer_that_is_cut_off_does_not_evict_the_slowest_on_the_strength_of_old_accepts() {
    let mut cluster = proposing(|node| node != 4);
    cluster.run_with(20.0, |from, to, _| from != 0 && to != 0);
    assert_eq!(cluster.sites[0].view.failure_log.evicted(), RangeSet::EMPTY);
    assert_eq!(cluster.sites[4].view.failure_log.evicted(), RangeSet::of(0));
}

#[test]
fn a_proposer_that_wakes_cannot_have_a_forgotten_agreement_decided_again() {
    let mut cluster = proposing(|_| false);
    cluster.sites[0].state = State::Frozen;
    cluster.run_with(10.0, |_, to, _| to != 0);
    for node in 1..NODES {
        assert_eq!(cluster.sites[node].view.decisions[0].1.failed, RangeSet::of(0));
        cluster.report(node, &Report::default());
    }
    cluster.run_with(5.0, |_, to, _| to != 0);

    // Gossip would tell it too, but may lose the race.
    cluster.sites[0].state = State::Running;
    cluster
        .run_with(1.0, |_, _, bytes| matches!(decode(bytes), Some(Packet { body: Body::Agreement(..), .. })));
    assert_eq!(cluster.sites[0].view.failure_log.evicted(), RangeSet::of(0));
}

#[test]
fn a_node_that_wakes_does_not_pass_on_old_heartbeats_as_fresh() {
    let [watcher, sleeper, victim] = [0, 1, 2];
    let mut cluster = Cluster::new(3, 0);
    cluster.run(1.0);
    // Only the sleeper has the victim's last heartbeats.
    cluster.run_with(0.5, |_, to, _| to != watcher);
    (cluster.sites[sleeper].state, cluster.sites[victim].state) = (State::Frozen, State::Off);
    cluster.run(5.0);
    cluster.sites[sleeper].state = State::Running;
    cluster.run(SILENCE.as_secs_f64() - 5.0 + 0.3);
    assert_eq!(cluster.sites[watcher].view.silent, RangeSet::of(victim));
}

#[test]
fn a_request_for_spares_that_comes_after_its_release_holds_none() {
    const SPARE: usize = NODES - 1;
    let rebuilding = |number, missing| {
        let mut report = entering(Purpose::Rebuild, 1);
        (report.entries[0].key.number, report.entries[0].participants.excluded) = (number, missing);
        report
    };
    let mut cluster = Cluster::new(NODES, 1);
    cluster.run(1.0);
    cluster.report(0, &rebuilding(0, 2));
    // The last copy of the release gives way to a repeat of the request.
    let mut requests = Vec::new();
    cluster.run_with(0.5, |_, _, bytes| {
        if matches!(decode(bytes), Some(Packet { body: Body::Agreement(_, Message::Reserve { .. }), .. })) {
            requests.push(bytes.clone());
            if requests.len() == 4 {
                bytes.clone_from(&requests[0]);
            }
        }
        true
    });
    assert_eq!(requests.len(), 4);
    cluster.report(0, &rebuilding(1, 1));
    cluster.run(1.0);
    let spares = cluster.sites[0].view.decisions.first().map(|(_, decision)| &decision.spares);
    assert_eq!(spares, Some(&RangeSet::of(SPARE)));
}

/// Node 0 passes over the silent node 2 and gets the spare of node 3. Node 2 comes back, and gives its spare to node 1.
#[test]
fn a_rebuild_that_must_wait_at_a_lower_node_gives_up_the_spares_of_higher_ones() {
    let rebuilding = |node| {
        let mut report = entering(Purpose::Rebuild, 0);
        let entry = &mut report.entries[0];
        (entry.key.comm.first, entry.participants.members) = (node, RangeSet::of(node));
        entry.participants.excluded = 2;
        report
    };
    let run_without_requests = |cluster: &mut Cluster, seconds, (from, to): (usize, usize)| {
        cluster.run_with(seconds, |sender, receiver, bytes| match decode(bytes) {
            Some(Packet { route, body: Body::Agreement(key, Message::Reserve { .. }), .. }) => {
                key.comm.first != from || matches!(route, Route::To(_)) && sender == from || receiver != to
            }
            _ => true,
        });
    };
    let mut cluster = Cluster::new(NODES, 3);
    cluster.run(1.0);
    cluster.sites[2].state = State::Frozen;
    cluster.run(8.0);
    cluster.report(0, &rebuilding(0));
    run_without_requests(&mut cluster, 0.5, (0, 4));
    cluster.sites[2].state = State::Running;
    cluster.run_with(1.0, |_, _, bytes| {
        !matches!(decode(bytes), Some(Packet { body: Body::Agreement(..), .. }))
    });
    cluster.report(1, &rebuilding(1));
    run_without_requests(&mut cluster, 0.5, (0, 2));
    cluster.run(3.0);
    let spares = cluster.sites[1].view.decisions.first().map(|(_, decision)| &decision.spares);
    assert_eq!(spares, Some(&(2..4).into()));
}

fn message_in(bytes: &[u8]) -> Option<Message> {
    match decode(bytes)? {
        Packet { body: Body::Agreement(_, message), .. } => Some(message),
        _ => None,
    }
}

/// Node 1 misses the decision, and the others forget it. When node 0 calls the roll again, a copy of node 1's first promise arrives.
#[test]
fn a_promise_from_before_a_decision_does_not_have_it_made_afresh() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run(1.0);
    let report = entering(Purpose::Agree, 3);
    (0..3).for_each(|node| cluster.report(node, &report));
    let mut old_promise = None;
    cluster.run_with(0.1, |from, _, bytes| match message_in(bytes) {
        Some(Message::Promise { .. }) if from == 1 => old_promise.replace(bytes.clone()).is_none(),
        message => !matches!(message, Some(Message::Decided(_))),
    });
    let decisions = cluster.sites[0].view.decisions.clone();
    assert_eq!([decisions.len(), cluster.sites[1].view.decisions.len()], [1, 0]);
    cluster.sites[1].state = State::Frozen;
    let forgotten = Report { excuses: vec![(report.entries[0].key, Excuse::Departed)], ..Report::default() };
    for node in [0, 2] {
        cluster.report(node, &forgotten);
    }
    cluster.run_with(10.0, |_, to, _| to != 1);
    cluster.sites[1].state = State::Running;
    cluster.run_with(5.0, |from, _, bytes| {
        if from == 1 && matches!(message_in(bytes), Some(Message::Promise { .. })) {
            *bytes = old_promise.take().unwrap_or(bytes.clone());
        }
        true
    });
    assert_eq!((old_promise, &cluster.sites[1].view.decisions), (None, &decisions));
}

/// Node 0 is granted the spare of node 3, and gives it up for node 1. When it asks again, a copy of the old grant arrives.
#[test]
fn a_grant_of_spares_that_have_since_been_released_is_not_believed() {
    let rebuilding = |node| {
        let mut report = entering(Purpose::Rebuild, 0);
        let entry = &mut report.entries[0];
        (entry.key.comm.first, entry.participants.members) = (node, RangeSet::of(node));
        entry.participants.excluded = 2;
        report
    };
    let is_grant = |bytes: &[u8]| matches!(message_in(bytes), Some(Message::Reserved { wanted: 1, .. }));
    let recruited = Report { is_recruited: true, ..Report::default() };
    let mut cluster = Cluster::new(6, 4);
    cluster.run(1.0);
    cluster.report(1, &rebuilding(1));
    cluster.run_with(0.01, |_, to, _| to != 3);
    cluster.report(0, &rebuilding(0));
    let mut old_grant = None;
    cluster.run_with(0.7, |from, to, bytes| {
        if (from, to) == (3, 0) && is_grant(bytes) {
            old_grant.get_or_insert(bytes.clone());
        }
        true
    });
    assert!(old_grant.is_some());
    cluster.report(2, &recruited);
    cluster.run_with(1.0, |from, to, bytes| {
        if (from, to) == (3, 0) && is_grant(bytes) {
            *bytes = old_grant.take().unwrap_or(bytes.clone());
        }
        true
    });
    cluster.report(3, &recruited);
    cluster.run(1.0);
    let spares = [0, 1].map(|node| cluster.sites[node].view.decisions[0].1.spares.clone());
    assert_eq!((old_grant, spares), (None, [(4..6).into(), (2..4).into()]));
}

/// Node 1 has missed a decision that the others have forgotten. It dies just as that comes out, while node 2 is paused.
#[test]
fn nobody_is_evicted_for_an_old_decision_that_nobody_needs_any_more() {
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(1.0);
    let report = entering(Purpose::Agree, NODES);
    (0..NODES).for_each(|node| cluster.report(node, &report));
    cluster.run_with(0.1, |_, to, bytes| to != 1 || !matches!(message_in(bytes), Some(Message::Decided(_))));
    let forgotten = Report { excuses: vec![(report.entries[0].key, Excuse::Departed)], ..Report::default() };
    for node in [0, 2, 3, 4] {
        cluster.report(node, &forgotten);
    }
    cluster.sites[1].state = State::Frozen;
    cluster.run_with(10.0, |_, to, _| to != 1);
    (cluster.sites[1].state, cluster.sites[2].state) = (State::Running, State::Frozen);
    let mut has_promised = false;
    while !has_promised {
        cluster.run_with(0.005, |from, _, bytes| {
            has_promised |= from == 1 && matches!(message_in(bytes), Some(Message::Promise { .. }));
            true
        });
    }
    cluster.sites[1].state = State::Ending;
    cluster.run(15.0);
    assert_eq!(cluster.sites[0].view.failure_log.failed(), RangeSet::of(1));
}
