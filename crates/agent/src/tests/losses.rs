//! Among 1,000 nodes that lose a tenth of their packets, an agreement waits for the unluckiest of them.

use fastrand::Rng;

use crate::control::Purpose;
use crate::tests::cluster::Cluster;
use crate::tests::entering;

const NODES: usize = 1000;

/// Half of what is promised, which leaves room for a fault.
const SECONDS: usize = 15;

/// The nodes that `is_late` picks enter half a minute after the others.
fn agree(is_late: impl Fn(usize) -> bool) {
    let (mut cluster, mut rng) = (Cluster::new(NODES, 0), Rng::with_seed(0));
    let mut run = |cluster: &mut Cluster, seconds| cluster.run_with(seconds, |_, _, _| rng.u8(..10) > 0);
    let enter = |cluster: &mut Cluster, node| cluster.report(node, &entering(Purpose::Agree, NODES));
    run(&mut cluster, 1.0);
    let (late, unexpected): (Vec<_>, Vec<_>) = (0..NODES).partition(|&node| is_late(node));
    unexpected.iter().for_each(|&node| enter(&mut cluster, node));
    run(&mut cluster, if late.is_empty() { 0.0 } else { 30.0 });
    late.iter().for_each(|&node| enter(&mut cluster, node));
    let is_over = (0..SECONDS).any(|_| {
        run(&mut cluster, 1.0);
        cluster.sites.iter().all(|site| !site.view.decisions.is_empty())
    });
    for site in &cluster.sites {
        assert_eq!(site.view.failure_log, Default::default(), "nobody is left out or gives up");
    }
    assert!(is_over, "it goes on after {SECONDS} s");
}

#[test]
fn when_all_enter_at_once() {
    agree(|_| false);
}

#[test]
fn when_one_is_late() {
    agree(|node| node == 617);
}

#[test]
fn when_all_but_the_proposer_are_late() {
    agree(|node| node > 0);
}

/// Reservations that had to be renewed at the rate of polls lapsed faster than new ones were made.
#[test]
fn a_rebuild_takes_its_spares_from_hundreds_of_nodes() {
    const SPARES: usize = 400;
    const WORKERS: usize = NODES - SPARES;
    let (mut cluster, mut rng) = (Cluster::new(NODES, SPARES), Rng::with_seed(0));
    let mut run = |cluster: &mut Cluster, seconds| cluster.run_with(seconds, |_, _, _| rng.u8(..10) > 0);
    run(&mut cluster, 1.0);
    let mut report = entering(Purpose::Rebuild, WORKERS);
    report.entries[0].participants.excluded = SPARES;
    (0..WORKERS).for_each(|node| cluster.report(node, &report));
    let is_over = (0..2 * SECONDS).any(|_| {
        run(&mut cluster, 1.0);
        cluster.sites[..WORKERS].iter().all(|site| !site.view.decisions.is_empty())
    });
    assert!(is_over, "it goes on after {} s", 2 * SECONDS);
    assert_eq!(cluster.sites[0].view.decisions[0].1.spares.len(), SPARES);
}
