//! A process keeps its lease while all is well, and loses it before anybody goes on without it.

use std::time::Duration;

use shoal_plan::Node;

use super::cluster::{Cluster, State};
use super::entering;
use crate::control::Purpose;
use crate::{Grant, LEASE_TERM, LONGEST_LEASE};

fn started(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes, 0);
    cluster.run(3.0);
    cluster
}

fn lease_end(cluster: &Cluster, node: Node) -> Duration {
    match cluster.sites[node].agent.leases().next().expect("the node has a process") {
        Grant::Until(end) => end,
        Grant::Evicted => Duration::ZERO,
    }
}

fn shrink(cluster: &mut Cluster, entrants: &[Node]) {
    for &node in entrants {
        cluster.report(node, &entering(Purpose::Shrink, cluster.sites.len()));
    }
}

#[test]
fn a_healthy_node_always_has_over_half_of_a_term_left() {
    let mut cluster = started(200);
    let mut least = LEASE_TERM;
    for _ in 0..30 {
        cluster.run(0.1);
        least = (0..200).map(|node| lease_end(&cluster, node) - cluster.now).fold(least, Duration::min);
    }
    assert!(least > LEASE_TERM / 2, "{least:?}");
}

/// Node 2 may thus have voted to evict node 3, and never learn the result. The two hear half of the electors that they know of.
#[test]
fn a_voter_that_changes_sides_in_the_middle_of_an_eviction_gives_no_lease_and_keeps_none() {
    let mut both_evicted = 0;
    for votes in 1..20 {
        let (mut cluster, mut ends, mut evicted_at) = (started(4), [Duration::ZERO; 4], [None; 4]);
        shrink(&mut cluster, &[0, 1, 2]);
        let mut packets_left = votes;
        for _ in 0..400 {
            let is_voting = cluster.now >= Duration::from_millis(10_100);
            cluster.run_with(0.1, |from, to, _| {
                packets_left -= usize::from(is_voting && packets_left > 0 && from == 2);
                let side = |node| node == 3 || node == 2 && packets_left == 0;
                side(from) == side(to)
            });
            for node in 2..4 {
                ends[node] = ends[node].max(lease_end(&cluster, node));
                if cluster.sites[0].view.failure_log.evicted().contains(node) {
                    let known_at = *evicted_at[node].get_or_insert(cluster.now);
                    assert!(ends[node] <= known_at + LONGEST_LEASE, "node {node}, after {votes} packets");
                    // Its calls, which change MPI's files, go by its view.
                    let view = &cluster.sites[node].view;
                    let is_wary = view.is_in_doubt || view.failure_log.evicted().contains(node);
                    assert!(
                        is_wary || cluster.now <= known_at + LONGEST_LEASE,
                        "node {node} is sure, after {votes} packets"
                    );
                }
            }
        }
        both_evicted += usize::from(evicted_at[2].is_some());
    }
    assert!(both_evicted > 0);
}

#[test]
fn a_decision_can_wait_for_the_lease_of_the_silent_and_never_does_for_the_dead() {
    for (state, wait) in [(State::Frozen, LONGEST_LEASE), (State::Ending, Duration::ZERO)] {
        let [prompt, patient] = [false, true].map(|awaits_leases| {
            let mut cluster = started(3);
            cluster.sites.iter_mut().for_each(|site| site.agent.set_awaits_leases(awaits_leases));
            cluster.sites[2].state = state;
            shrink(&mut cluster, &[0, 1]);
            while cluster.sites[..2].iter().any(|site| site.view.decisions.is_empty()) {
                assert!(cluster.now < Duration::from_secs(30), "there is no decision");
                cluster.run(0.01);
            }
            cluster.now
        });
        assert!(
            (patient - prompt).abs_diff(wait) <= Duration::from_millis(100),
            "{prompt:?} and {patient:?}"
        );
    }
}
