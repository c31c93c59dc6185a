//! In a job of 1,000 nodes, none sends or is sent more than 200 packets a second, averaged over 5 s. While
//! calls are stalled, the stall queries that keep an error on time come on top. Each such test
//! holds them to their measured peak.

use shoal_wire::{CommId, RangeSet, Signature};

use crate::control::{
    Age, CommKey, FailureLog, OpenCall, Report, StallQuery, Topic, Waits, decode, encode, ring_neighbours,
};
use crate::limits::DATAGRAM_BYTES;
use crate::packet::{Body, Packet, Route};
use crate::tests::cluster::{Cluster, State};
use crate::tests::{COMM, waiting_for};
use crate::{Agent, AgentConfig, Newcomer};

const NODES: usize = 1000;
const VICTIM: usize = 617;

const PACKETS_PER_SECOND: usize = 200;
const WINDOW_SECONDS: usize = 5;

fn started() -> Cluster {
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(1.0);
    assert!(cluster.sites.iter().all(|site| site.view.has_heard_all_nodes));
    cluster
}

fn others() -> impl Iterator<Item = usize> {
    (0..NODES).filter(|&node| node != VICTIM)
}

fn assert_within_budget(cluster: &Cluster, for_victim: usize, for_others: usize) {
    for (node, site) in cluster.sites.iter().enumerate() {
        let per_second = if node == VICTIM { for_victim } else { for_others };
        for (verb, counts) in [("sent", &site.sent), ("was sent", &site.received)] {
            let sums = (0..counts.len()).map(|first| counts[first..].iter().take(WINDOW_SECONDS).sum());
            let most: usize = sums.max().expect("every node has traffic");
            assert!(
                most <= per_second * WINDOW_SECONDS,
                "node {node} {verb} over {per_second} a second: {counts:?}"
            );
        }
    }
}

/// For a known issue, in which the victim is sent up to `known` packets a second.
fn assert_no_worse_and_then_within_budget(cluster: &Cluster, known: usize) {
    assert_within_budget(cluster, known, PACKETS_PER_SECOND);
    assert_within_budget(cluster, PACKETS_PER_SECOND, PACKETS_PER_SECOND);
}

#[test]
fn when_a_node_says_that_it_has_died() {
    let mut cluster = started();
    cluster.sites[VICTIM].state = State::Ending;
    cluster.run(5.0);
    assert!(others().all(|node| cluster.sites[node].view.failure_log.dead == RangeSet::of(VICTIM)));
    assert_within_budget(&cluster, PACKETS_PER_SECOND, PACKETS_PER_SECOND);
}

#[test]
fn when_a_node_is_frozen_and_wakes() {
    let mut cluster = started();
    cluster.sites[VICTIM].state = State::Frozen;
    cluster.run(8.0);
    assert!(others().all(|node| cluster.sites[node].view.silent == RangeSet::of(VICTIM)));
    cluster.sites[VICTIM].state = State::Running;
    cluster.run(5.0);
    assert!(cluster.sites.iter().all(|site| site.view.silent.is_empty()));
    assert_within_budget(&cluster, PACKETS_PER_SECOND, PACKETS_PER_SECOND);
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "node 617 was sent over 200")]
fn when_all_wait_for_a_message_from_one_node() {
    let mut cluster = started();
    others().for_each(|node| cluster.report(node, &waiting_for(node, VICTIM)));
    cluster.run(6.0);
    assert!(!cluster.sites[VICTIM].view.stall_queries.is_empty());
    assert_no_worse_and_then_within_budget(&cluster, 440);
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "node 617 was sent over 200")]
fn when_the_node_that_all_wait_for_loses_power() {
    let mut cluster = started();
    others().for_each(|node| cluster.report(node, &waiting_for(node, VICTIM)));
    cluster.sites[VICTIM].state = State::Off;
    cluster.run(8.0);
    assert!(others().all(|node| cluster.sites[node].view.silent == RangeSet::of(VICTIM)));
    assert_no_worse_and_then_within_budget(&cluster, 330);
}

#[test]
fn when_one_node_is_late_for_a_collective() {
    let mut cluster = started();
    for rank in others() {
        let topic = Topic::Collective(OpenCall { signature: Signature([1, 0]), rank, age: Age::Stalled });
        let nearby: RangeSet = ring_neighbours(rank, NODES).into_iter().collect();
        let waits = Waits {
            stall_queries: vec![StallQuery {
                comm: COMM,
                topic,
                askers: RangeSet::of(rank),
                about: nearby.clone(),
            }],
        };
        cluster.report(rank, &Report { waits, ..Report::default() });
    }
    cluster.run(6.0);
    assert!(!cluster.sites[VICTIM].view.stall_queries.is_empty());
    assert_within_budget(&cluster, PACKETS_PER_SECOND, PACKETS_PER_SECOND);
}

/// Calls are stalled in 16 scattered communicators, and in each the victim has 18 neighbours. It has none of the
/// communicators, and tells all the askers that it is shown.
/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "node 617 was sent over 200")]
fn when_one_node_lacks_many_scattered_communicators() {
    let (mut cluster, mut rng) = (started(), fastrand::Rng::with_seed(1));
    let mut askers: Vec<_> = others().collect();
    rng.shuffle(&mut askers);
    askers.truncate(16 * 18);
    let report_of = |stall_queries| Report { waits: Waits { stall_queries }, ..Report::default() };
    for (index, &rank) in askers.iter().enumerate() {
        let comm = CommKey { id: CommId::from_bits(100 + index as u64 / 18), first: 0 };
        let topic = Topic::Collective(OpenCall { signature: Signature([1, 0]), rank, age: Age::Stalled });
        let stall_query = StallQuery { comm, topic, askers: RangeSet::of(rank), about: RangeSet::of(VICTIM) };
        cluster.report(rank, &report_of(vec![stall_query]));
    }
    cluster.run(2.0);
    let shown = cluster.sites[VICTIM].view.stall_queries.clone();
    let reply_to = |stall_query: &StallQuery| StallQuery {
        comm: stall_query.comm,
        topic: Topic::NoSuchComm { expecting: true, failed_creates: Vec::new() },
        askers: RangeSet::of(VICTIM),
        about: stall_query.askers.clone(),
    };
    cluster.report(VICTIM, &report_of(shown.iter().map(reply_to).collect()));
    cluster.run(3.0);
    assert!(askers.iter().all(|&node| cluster.sites[node].view.stall_queries.len() == 1));
    cluster.run(3.0);
    assert_eq!(cluster.sites[VICTIM].view.stall_queries, shown);
    assert_no_worse_and_then_within_budget(&cluster, 330);
}

/// Each run of the agent saves what is known of every node, so needless ones cost more than the packets do.
#[test]
fn an_answer_takes_one_turn_and_an_inquiry_none_but_at_its_relay() {
    const NODES: u32 = 500;
    let config = AgentConfig::new(0, (0..NODES).collect());
    let (mut agent, mut cluster) = (Agent::new(&config), Cluster::new(NODES as usize, 0));
    let (mut parts, mut stall_queries) = (Vec::new(), Vec::new());
    cluster.run(1.0);
    cluster.report(1, &waiting_for(1, 2));
    cluster.run_with(4.5, |from, to, bytes| {
        match decode(bytes) {
            Some(Packet { body: Body::Pong(_), .. }) if to == 0 => parts.push(agent.receive(from, bytes)),
            Some(Packet { body: Body::StallQueries(_), route, .. }) => {
                stall_queries.push((matches!(route, Route::To(_)), agent.receive(from, bytes)));
            }
            _ => {}
        }
        true
    });
    assert_eq!(parts[..4], [false, true, false, true]);
    assert_eq!(stall_queries[..3], [(false, false), (true, true), (false, false)]);
}

/// A known issue: the failure log always travels whole, and has the port of each process that has joined.
#[test]
#[should_panic(expected = "it needs more packets")]
fn the_failure_log_fits_a_packet_after_ten_full_nodes_have_joined() {
    let newcomer = Newcomer { processes: 64, address: encode(&vec![40_000u16; 64]), ..Newcomer::default() };
    let mut failure_log = FailureLog::default();
    failure_log.eviction_state.admitted = vec![newcomer; 10];
    assert!(encode(&failure_log).len() <= DATAGRAM_BYTES, "it needs more packets");
}
