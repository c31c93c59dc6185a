//! A job that is suspended as a whole blames nobody, though its nodes do not all resume at once.

use std::time::Duration;

use fastrand::Rng;

use super::cluster::{Cluster, State};

/// Node 0 resumes after `length_s`, and each other so many tenths of a second later. A tenth of all packets is lost.
/// Returns whether anybody was taken for silent.
fn blames(nodes: usize, length_s: f64, mut delay: impl FnMut(&mut Rng) -> usize) -> bool {
    let (mut cluster, mut rng) = (Cluster::new(nodes, 0), Rng::with_seed(1));
    cluster.run(2.0);
    cluster.sites.iter_mut().for_each(|site| site.state = State::Frozen);
    cluster.now += Duration::from_secs_f64(length_s);
    let delays: Vec<_> = (0..nodes).map(|node| if node == 0 { 0 } else { delay(&mut rng) }).collect();
    (0..70).any(|tenth| {
        for (site, _) in cluster.sites.iter_mut().zip(&delays).filter(|(_, delay)| **delay == tenth) {
            site.state = State::Running;
        }
        cluster.run_with(0.1, |_, _, _| rng.u8(..10) > 0);
        cluster.sites.iter().any(|site| !site.view.silent.is_empty())
    })
}

#[test]
fn if_they_resume_within_two_seconds() {
    for length_s in [3.0, 5.0, 7.0, 7.3, 60.0] {
        for nodes in [2, 9, 100] {
            assert!(!blames(nodes, length_s, |_| 20), "{nodes} nodes, together after {length_s} s");
            assert!(!blames(nodes, length_s, |rng| rng.usize(..=20)), "{nodes} nodes, after {length_s} s");
        }
    }
}

#[test]
fn also_among_512_nodes() {
    assert!(!blames(512, 7.0, |rng| rng.usize(..=20)));
}
