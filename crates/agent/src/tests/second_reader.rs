//! Rebuilds, and nodes that have lost their links, in harder cases than those that first showed their bugs.

use std::time::Duration;

use shoal_plan::Node;

use crate::agreement::Message;
use crate::control::{Purpose, Report, decode, encode};
use crate::packet::{Body, Packet, Route};
use crate::tests::cluster::{Cluster, State};
use crate::tests::entering;

fn started(nodes: usize, spares: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, spares);
    cluster.run(1.0);
    cluster
}

/// Node 0 is all that is left of a communicator.
fn rebuilding(number: u64, missing: usize) -> Report {
    let mut report = entering(Purpose::Rebuild, 1);
    (report.entries[0].key.number, report.entries[0].participants.excluded) = (number, missing);
    report
}

fn spares_given(cluster: &Cluster, node: Node) -> Option<usize> {
    cluster.sites[node].view.decisions.first().map(|(_, decision)| decision.spares.len())
}

#[test]
fn spares_from_many_nodes_take_no_more_round_trips_than_from_one() {
    let mut cluster = started(201, 200);
    cluster.report(0, &rebuilding(0, 200));
    cluster.run(0.3);
    assert_eq!(spares_given(&cluster, 0), Some(200));
}

#[test]
fn nodes_of_spares_that_go_mute_just_after_they_were_hailed_share_a_deadline() {
    let mut cluster = started(6, 5);
    cluster.report(0, &rebuilding(0, 1));
    for (seconds, mute) in [(1.5, 1..2), (28.5, 1..5)] {
        cluster.run_with(seconds, |_, to, bytes| match decode(bytes) {
            Some(Packet { route: Route::To(_), .. }) => true,
            Some(Packet { body: Body::Agreement(_, Message::Reserve { .. } | Message::Hail), .. }) => {
                !mute.contains(&to)
            }
            _ => true,
        });
    }
    assert_eq!(spares_given(&cluster, 0), Some(1));
}

#[test]
fn a_request_for_spares_that_was_made_in_the_same_turn_as_its_release_holds_none() {
    let mut cluster = started(3, 1);
    let (key, mut wanted) = (rebuilding(7, 1).entries[0].key, vec![1, 0]);
    cluster.run_with(1.0, |from, to, bytes| {
        if let Some(wanted) = wanted.pop_if(|_| (from, to) == (1, 2)) {
            let body = Body::Agreement(key, Message::Reserve { wanted, sent_at: Duration::from_secs(1) });
            *bytes = encode(&Packet { route: Route::Direct, failure_log: None, body });
        }
        true
    });
    cluster.report(0, &rebuilding(0, 1));
    cluster.run(1.0);
    assert_eq!((wanted.len(), spares_given(&cluster, 0)), (0, Some(1)));
}

/// `passes` is asked only about packets from or to `lonely`, and not of its link to `hub`.
fn assert_stays(nodes: usize, [lonely, hub]: [Node; 2], passes: fn(bool) -> bool) {
    let mut cluster = started(nodes, 0);
    for _ in 0..24 {
        cluster.run_with(0.5, |from, to, _| {
            ![from, to].contains(&lonely) || [from, to].contains(&hub) || passes(from == lonely)
        });
        assert!(cluster.sites.iter().all(|site| site.view.silent.is_empty()), "by way of node {hub}");
    }
}

#[test]
fn one_of_1000_nodes_is_still_heard_with_one_link_left() {
    assert_stays(1000, [500, 497], |_| false);
}

#[test]
fn also_if_that_link_loses_one_packet() {
    let (mut cluster, [lonely, hub], mut is_first) = (started(1000, 0), [500, 497], true);
    for _ in 0..24 {
        cluster.run_with(0.5, |from, to, _| {
            let is_lost = [from, to] == [lonely, hub] && std::mem::take(&mut is_first);
            !is_lost && (![from, to].contains(&lonely) || [from, to].contains(&hub))
        });
        assert!(cluster.sites.iter().all(|site| site.view.silent.is_empty()), "taken for silent");
    }
}

#[test]
fn a_node_is_still_heard_if_only_one_of_its_links_works_both_ways() {
    for hub in [47, 53, 150] {
        assert_stays(200, [50, hub], |is_outward| is_outward);
        assert_stays(200, [50, hub], |is_outward| !is_outward);
    }
}

#[test]
fn a_node_finds_its_other_link_when_its_gateway_fails() {
    const LONELY: Node = 50;
    for hubs in [[53, 47], [47, 53], [150, 45]] {
        let mut cluster = started(200, 0);
        let passes = |from, to, hubs: &[Node]| {
            ![from, to].contains(&LONELY) || hubs.contains(&from) || hubs.contains(&to)
        };
        cluster.run_with(8.0, |from, to, _| passes(from, to, &hubs[..1]));
        cluster.sites[hubs[0]].state = State::Off;
        for _ in 0..20 {
            cluster.run_with(0.5, |from, to, _| passes(from, to, &hubs));
            assert!(!cluster.sites[0].view.silent.contains(LONELY), "with links to {hubs:?}");
        }
    }
}

/// Each cut is longer than the deadline for an answer, or too short to be a silence.
#[test]
fn no_row_of_cuts_that_have_healed_gets_a_node_left_out() {
    const NODES: usize = 5;
    for (victim, cut_s, heal_s) in
        [(3, 23.0, 1.0), (0, 23.0, 1.0), (3, 6.0, 0.5), (0, 6.0, 0.5), (1, 8.0, 0.5)]
    {
        let mut cluster = started(NODES, 0);
        let report = entering(Purpose::Shrink, NODES);
        // A rank that is in the call gives up if it is cut off for long.
        let unexpected = |&node: &Node| node != 4 && (node != victim || cut_s < 7.0);
        (0..NODES).filter(unexpected).for_each(|node| cluster.report(node, &report));
        for _ in 0..5 {
            cluster.run_with(cut_s, |from, to, _| ![from, to].contains(&victim));
            cluster.run(heal_s);
        }
        (0..NODES).for_each(|node| cluster.report(node, &report));
        cluster.run(5.0);
        for site in &cluster.sites {
            assert!(site.view.failure_log.failed().is_empty(), "node {victim}, cut for {cut_s} s");
            assert_eq!(site.view.decisions.len(), 1);
        }
    }
}

/// No coordinator takes an eviction request and two lose power, while a tenth of all packets is lost.
#[test]
fn a_shrink_passes_over_several_chairs_that_take_no_petition() {
    const NODES: usize = 9;
    for seed in 0..10 {
        let (mut cluster, mut rng) = (started(NODES, 0), fastrand::Rng::with_seed(seed));
        let mut report = entering(Purpose::Shrink, 0);
        report.entries[0].participants.members = (6..NODES).into();
        cluster.sites[8].state = State::Off;
        (6..8).for_each(|node| cluster.report(node, &report));
        for second in 0..25 {
            if [5, 10].contains(&second) {
                cluster.sites[second / 5 - 1].state = State::Off;
            }
            cluster.run_with(1.0, |_, _, bytes| {
                !matches!(
                    decode(bytes),
                    Some(Packet { body: Body::Agreement(_, Message::EvictionRequest(_)), .. })
                ) && rng.u8(..10) > 0
            });
        }
        assert_eq!(cluster.sites[7].view.failure_log.failed(), (8..9).into(), "seed {seed}");
        assert_eq!(cluster.sites[7].view.decisions.len(), 1, "seed {seed}");
    }
}

/// The launcher runs the agent at any time and for up to 2 s. Nothing else reaches the node, before or after it wakes.
#[test]
fn a_node_that_was_left_out_doubts_it_whenever_its_launcher_ran_its_agent() {
    let times = (1..18).flat_map(|half| [0.1, 2.0].map(|length| (f64::from(half) / 2.0, length)));
    for ((first_s, length_s), rest_s) in times.flat_map(|it| [0.0, 1.0, 8.0].map(|rest| (it, rest))) {
        let mut cluster = started(3, 0);
        let stopped_at = cluster.now;
        (0..2).for_each(|node| cluster.report(node, &entering(Purpose::Shrink, 3)));
        let last_s = f64::max(rest_s, 8.8 - first_s - length_s);
        for (state, seconds) in
            [(State::Frozen, first_s), (State::StoppedAt(stopped_at), length_s), (State::Frozen, last_s)]
        {
            cluster.sites[2].state = state;
            cluster.run_with(seconds, |_, to, _| to != 2 || state != State::Frozen);
        }
        assert!(cluster.sites[0].view.failure_log.evicted().contains(2));
        cluster.sites[2].state = State::Running;
        for tenth in 0..50 {
            cluster.run_with(0.1, |_, _, _| false);
            let view = &cluster.sites[2].view;
            let is_wary = view.is_in_doubt || view.failure_log.evicted().contains(2);
            assert!(is_wary, "{tenth} tenths after {first_s} s, {length_s} s and {last_s} s");
        }
    }
}
