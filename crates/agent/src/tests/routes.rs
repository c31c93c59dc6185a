//! An agreement leaves out no node that can be reached, though polls use up the budget or only one link is left.

use fastrand::Rng;

use crate::control::{Purpose, Report};
use crate::tests::cluster::Cluster;
use crate::tests::entering;

/// An entry into an agreement on each of so many communicators, which have different proposers.
fn entering_many(count: usize, nodes: usize) -> Report {
    let entry = |number| {
        let mut entry = entering(Purpose::Agree, nodes).entries.remove(0);
        entry.key.comm.id = entry.key.comm.id.successor(number);
        entry
    };
    Report { entries: (0..count as u64).map(entry).collect(), ..Report::default() }
}

fn assert_all_decide(cluster: &Cluster, count: usize, case: &str) {
    for site in &cluster.sites {
        assert_eq!(site.view.failure_log, Default::default(), "{case}: somebody is left out or gives up");
    }
    assert!(cluster.sites.iter().all(|site| site.view.decisions.len() == count), "{case}: it goes on");
}

#[test]
fn many_agreements_wait_for_a_late_node_while_a_tenth_of_all_packets_is_lost() {
    const NODES: usize = 8;
    const COUNT: usize = 500;
    let (mut cluster, mut rng) = (Cluster::new(NODES, 0), Rng::with_seed(0));
    let mut run = |cluster: &mut Cluster, seconds| cluster.run_with(seconds, |_, _, _| rng.u8(..10) > 0);
    run(&mut cluster, 1.0);
    (1..NODES).for_each(|node| cluster.report(node, &entering_many(COUNT, NODES)));
    run(&mut cluster, 30.0);
    cluster.report(0, &entering_many(COUNT, NODES));
    run(&mut cluster, 15.0);
    assert_all_decide(&cluster, COUNT, "node 0 is late");
}

/// Their first tries swamp the links, and the repeats then have to wait for the budget.
#[test]
fn many_agreements_begin_on_links_that_take_few_packets() {
    const NODES: usize = 9;
    const COUNT: usize = 500;
    const PACKETS_PER_TENTH_SECOND: usize = 100;
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(1.0);
    (0..NODES).for_each(|node| cluster.report(node, &entering_many(COUNT, NODES)));
    for _ in 0..300 {
        let mut taken = [0; NODES];
        cluster.run_with(0.1, |_, to, _| {
            taken[to] += 1;
            taken[to] <= PACKETS_PER_TENTH_SECOND
        });
    }
    assert_all_decide(&cluster, COUNT, "1,000 packets a second");
}

/// Too many to try each as a relay. The node may be the proposer, and may enter last, when it has sent nothing yet.
#[test]
fn one_of_a_hundred_nodes_stays_with_one_link_left() {
    const NODES: usize = 100;
    for (lonely, hub, entry_s) in [(3, 17, 0.0), (3, 30, 25.0), (3, 45, 0.0), (60, 7, 25.0), (0, 77, 0.0)] {
        let mut cluster = Cluster::new(NODES, 0);
        let run = |cluster: &mut Cluster, seconds| {
            cluster
                .run_with(seconds, |from, to, _| ![from, to].contains(&lonely) || [from, to].contains(&hub))
        };
        let report = entering(Purpose::Shrink, NODES);
        cluster.run(1.0);
        (0..NODES).filter(|&node| node != lonely).for_each(|node| cluster.report(node, &report));
        run(&mut cluster, entry_s);
        cluster.report(lonely, &report);
        run(&mut cluster, 25.0);
        assert_all_decide(&cluster, 1, &format!("node {lonely} by way of node {hub}"));
    }
}

#[test]
fn a_node_with_one_link_left_stays_wherever_that_leads() {
    const NODES: usize = 16;
    const LONELY: usize = 3;
    for (hub, count) in (0..NODES).filter(|&hub| hub != LONELY).flat_map(|hub| [(hub, 1), (hub, 30)]) {
        let mut cluster = Cluster::new(NODES, 0);
        cluster.run(1.0);
        (0..NODES).for_each(|node| cluster.report(node, &entering_many(count, NODES)));
        cluster.run_with(25.0, |from, to, _| ![from, to].contains(&LONELY) || [from, to].contains(&hub));
        assert_all_decide(&cluster, count, &format!("{count} agreements, by way of node {hub}"));
    }
}
