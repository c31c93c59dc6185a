//! The job's votes: only a majority of the job evicts, and it evicts nobody who can be reached.

use fastrand::Rng;
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::cluster::{Cluster, State};
use super::entering;
use crate::agreement::Message;
use crate::control::{Purpose, Report, decode};
use crate::packet::{Body, Packet};

/// Those of `members` that `enters` picks enter a shrink of their communicator, and leave any other.
fn shrink(cluster: &mut Cluster, members: &[Node], enters: impl Fn(Node) -> bool) {
    let mut entry = entering(Purpose::Shrink, 0).entries.remove(0);
    entry.participants.members = members.iter().copied().collect();
    entry.key.comm.first = members[0];
    entry.key.comm.id = entry.key.comm.id.successor(members.iter().sum::<usize>() as u64);
    for &node in members.iter().filter(|&&node| enters(node)) {
        cluster.report(node, &Report { entries: vec![entry.clone()], ..Report::default() });
    }
}

fn started(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, 0);
    cluster.run(1.0);
    cluster
}

/// Whom the node's decision does without, if it has one.
fn left_out(cluster: &Cluster, node: Node) -> Option<RangeSet> {
    cluster.sites[node].view.decisions.first().map(|(_, decision)| decision.failed.clone())
}

fn message(bytes: &[u8]) -> Option<Message> {
    let Packet { body: Body::Agreement(_, message), .. } = decode(bytes)? else { return None };
    Some(message)
}

fn assert_all_hold_evicted(cluster: &Cluster, evicted: &RangeSet) {
    for (node, site) in cluster.sites.iter().enumerate() {
        assert_eq!(site.view.failure_log.evicted(), *evicted, "at node {node}");
    }
}

#[test]
fn a_minority_of_the_job_evicts_nobody_though_it_is_most_of_a_communicator() {
    for is_deaf_only in [false, true] {
        let mut cluster = started(5);
        shrink(&mut cluster, &[0, 1, 2], |node| node < 2);
        cluster.run_with(15.0, |from, to, _| (from < 2) == (to < 2) || is_deaf_only && from < 2);
        assert!(cluster.sites[..2].iter().all(|site| site.view.without_quorum.len() == 1));
        cluster.run(3.0);
        assert_all_hold_evicted(&cluster, &RangeSet::EMPTY);
        assert_eq!(cluster.sites[2].view.failure_log.failed(), RangeSet::EMPTY);
    }
}

#[test]
fn neither_half_of_the_job_evicts_the_other() {
    let mut cluster = started(6);
    shrink(&mut cluster, &[0, 1, 3], |node| node < 3);
    shrink(&mut cluster, &[2, 4, 5], |node| node >= 3);
    cluster.run_with(15.0, |from, to, _| from / 3 == to / 3);
    cluster.run(3.0);
    assert_all_hold_evicted(&cluster, &RangeSet::EMPTY);
}

#[test]
fn half_of_a_pair_goes_on_where_most_of_the_job_is() {
    let mut cluster = started(5);
    cluster.sites[4].state = State::Frozen;
    shrink(&mut cluster, &[3, 4], |node| node == 3);
    cluster.run(8.0);
    assert_eq!(left_out(&cluster, 3), Some(RangeSet::of(4)));
    assert_eq!(cluster.sites[0].view.failure_log.failed(), RangeSet::of(4));
}

/// Nodes 0 and 1 cannot hear each other's heartbeats for long enough, and the other three take turns with them. The cut
/// moves at a packet of a vote, and a node may die just then.
#[test]
fn a_cut_that_moves_in_the_middle_of_a_vote_leaves_one_history_of_evictions() {
    const NODES: usize = 5;
    let mut winners = RangeSet::EMPTY;
    for seed in 0..300 {
        let (mut cluster, mut rng) = (started(NODES), Rng::with_seed(seed));
        shrink(&mut cluster, &[0, 1], |node| node == 0);
        let (mut sides, mut packets_left) = ([0, 1, 0, 0, 0], rng.usize(1..14));
        let mut history = std::collections::BTreeMap::new();
        for tenth in 0..400 {
            cluster.run_with(0.1, |from, to, bytes| {
                if matches!(message(bytes), Some(Message::BallotPhase | Message::Vote(_))) {
                    packets_left -= 1;
                    if packets_left == 0 {
                        let side = 1 - sides[2];
                        sides[2..].iter_mut().for_each(|it| *it = if rng.u8(..8) > 0 { side } else { *it });
                        packets_left = rng.usize(1..14);
                    }
                }
                sides[from] == sides[to]
            });
            if tenth == 120 {
                shrink(&mut cluster, &[1, 0], |node| node == 1);
            }
            if tenth > 72 && rng.u8(..150) == 0 {
                cluster.sites[rng.usize(2..NODES)].state = State::Ending;
            }
            for eviction_state in cluster.sites.iter().map(|site| &site.view.failure_log.eviction_state) {
                let first = history.entry(eviction_state.term).or_insert(eviction_state.evicted.clone());
                assert_eq!(*first, eviction_state.evicted, "seed {seed}: a vote was carried in two ways");
            }
        }
        let goes_on_alone = |node: Node| left_out(&cluster, node) == Some(RangeSet::of(1 - node));
        assert!(!(goes_on_alone(0) && goes_on_alone(1)), "seed {seed}: each went on without the other");
        winners.add(&(0..2).filter(|&node| goes_on_alone(node)).collect());
    }
    assert_eq!(winners, (0..2).into(), "the cuts are too tame");
}

#[test]
fn a_chair_that_has_heartbeats_but_takes_no_petition_is_passed_over() {
    let mut cluster = started(5);
    cluster.sites[4].state = State::Off;
    shrink(&mut cluster, &[2, 3, 4], |node| node < 4);
    cluster.run_with(16.0, |_, to, bytes| to != 0 || message(bytes).is_none());
    assert_eq!(left_out(&cluster, 2), Some(RangeSet::of(4)));
}

/// Node 4's last heartbeat at the coordinator is a second older than the others'.
#[test]
fn a_chair_that_is_losing_all_heartbeats_does_not_evict_the_first_node_to_fall_silent() {
    let mut cluster = started(5);
    cluster.sites[4].state = State::Frozen;
    cluster.run(1.0);
    cluster.sites[4].state = State::Running;
    let run = |cluster: &mut Cluster, seconds| {
        cluster.run_with(seconds, |_, to, bytes| to != 0 || message(bytes).is_some());
    };
    run(&mut cluster, 6.4);
    assert_eq!(cluster.sites[0].view.silent, RangeSet::of(4));
    (0..5).for_each(|node| cluster.report(node, &entering(Purpose::Shrink, 5)));
    run(&mut cluster, 0.5);
    assert_all_hold_evicted(&cluster, &RangeSet::EMPTY);
}

#[test]
fn a_node_that_was_cut_off_for_long_stays_if_it_is_back_before_the_last_entry() {
    let (mut cluster, members) = (started(4), [0, 1, 2, 3]);
    shrink(&mut cluster, &members, |node| node < 2);
    cluster.run_with(25.0, |from, to, _| from != 3 && to != 3);
    cluster.run(3.0);
    shrink(&mut cluster, &members, |node| node >= 2);
    cluster.run(2.0);
    assert_eq!(members.map(|node| left_out(&cluster, node)), [const { Some(RangeSet::EMPTY) }; 4]);
}

/// Each of 64 columns has its own proposer, and has lost one member.
#[test]
fn many_communicators_share_the_votes_of_a_large_job() {
    const NODES: usize = 512;
    const COLUMNS: usize = 64;
    let (mut cluster, mut rng) = (started(NODES), Rng::with_seed(0));
    let lost = 0..COLUMNS;
    lost.clone().for_each(|node| cluster.sites[node].state = State::Off);
    for column in 0..COLUMNS {
        let members: Vec<_> = (column..NODES).step_by(COLUMNS).collect();
        shrink(&mut cluster, &members, |node| !lost.contains(&node));
    }
    cluster.run_with(12.0, |_, _, _| rng.u8(..10) > 0);
    for node in COLUMNS..NODES {
        assert_eq!(left_out(&cluster, node), Some(RangeSet::of(node % COLUMNS)), "at node {node}");
    }
    let eviction_state = &cluster.sites[COLUMNS].view.failure_log.eviction_state;
    assert!(eviction_state.term <= 8, "it took {} votes", eviction_state.term);
}

/// Node 0 is in no communicator here. It has heartbeats, but no packet of an agreement or a vote reaches it.
fn run_with_a_deaf_coordinator(cluster: &mut Cluster, seconds: f64) {
    cluster.run_with(seconds, |_, to, bytes| to != 0 || message(bytes).is_none());
}

#[test]
fn a_rebuild_passes_over_a_chair_that_takes_no_petition() {
    let mut cluster = Cluster::new(6, 1);
    cluster.run(1.0);
    cluster.sites[4].state = State::Ending;
    let mut report = entering(Purpose::Rebuild, 0);
    report.entries[0].participants.members = (2..5).into();
    (2..4).for_each(|node| cluster.report(node, &report));
    run_with_a_deaf_coordinator(&mut cluster, 30.0);
    assert_eq!(left_out(&cluster, 2), Some(RangeSet::of(4)));
}

#[test]
fn many_communicators_pass_over_a_chair_that_takes_no_petition() {
    let mut cluster = started(25);
    for first in (1..25).step_by(3) {
        cluster.sites[first + 2].state = State::Off;
        shrink(&mut cluster, &[first, first + 1, first + 2], |node| node < first + 2);
    }
    run_with_a_deaf_coordinator(&mut cluster, 30.0);
    for first in (1..25).step_by(3) {
        assert_eq!(left_out(&cluster, first), Some(RangeSet::of(first + 2)), "at node {first}");
    }
}

/// The coordinators, none of which is a member, lose power one after another.
#[test]
fn chairs_that_fail_in_turn_cost_no_healthy_rank() {
    for gap in [3.0, 5.0, 6.0, 6.5, 7.0] {
        let mut cluster = started(12);
        cluster.sites[11].state = State::Off;
        shrink(&mut cluster, &[9, 10, 11], |node| node < 11);
        for coordinator in 0..4 {
            cluster.run(gap);
            cluster.sites[coordinator].state = State::Off;
        }
        cluster.run(10.0);
        assert_eq!(left_out(&cluster, 9), Some(RangeSet::of(11)), "{gap} s apart");
    }
}

/// The launcher runs the agent of a stopped node for a moment, as it does when one of its processes is killed.
#[test]
fn a_stopped_node_wakes_in_doubt_though_its_launcher_has_lately_run_its_agent() {
    let mut cluster = started(3);
    let stopped_at = cluster.now;
    shrink(&mut cluster, &[0, 1, 2], |node| node < 2);
    for (state, seconds) in [(State::Frozen, 5.8), (State::StoppedAt(stopped_at), 0.3), (State::Frozen, 2.2)]
    {
        cluster.sites[2].state = state;
        cluster.run(seconds);
    }
    assert_eq!(left_out(&cluster, 0), Some(RangeSet::of(2)));
    cluster.sites[2].state = State::Running;
    cluster.run_with(0.1, |_, _, _| false);
    let view = &cluster.sites[2].view;
    assert!(view.is_in_doubt || view.failure_log.evicted().contains(2));
}

#[test]
fn after_a_short_outage_a_late_node_has_a_whole_timeout_and_no_more() {
    for (outage_s, is_lost) in [2.0, 4.0, 4.9].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = started(4);
        cluster.run_with(outage_s, |_, _, _| false);
        shrink(&mut cluster, &[0, 1, 2, 3], |_| true);
        cluster.run_with(6.8, |from, to, _| from != 3 && to != 3);
        cluster.run_with(1.5, |from, to, _| !is_lost || from != 3 && to != 3);
        assert_eq!(left_out(&cluster, 0), Some(is_lost.then_some(3).into_iter().collect()), "{outage_s} s");
    }
}

#[test]
fn no_rank_sees_the_decision_that_ends_an_outage_beside_the_silence_of_that_outage() {
    let members: Vec<_> = (0..24).collect();
    for tenths in 0..10 {
        let mut cluster = started(members.len());
        cluster.run_with(8.0, |_, _, _| false);
        shrink(&mut cluster, &members, |_| true);
        cluster.run_with(1.0 + 0.1 * f64::from(tenths), |_, _, _| false);
        for _ in 0..800 {
            cluster.run(0.005);
            assert!(cluster.sites.iter().all(|it| it.view.decisions.is_empty() || it.view.silent.is_empty()));
        }
        assert!(members.iter().all(|&node| left_out(&cluster, node) == Some(RangeSet::EMPTY)));
    }
}
