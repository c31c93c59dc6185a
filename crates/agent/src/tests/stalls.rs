//! A stall of six seconds is no failure, though gossip takes over a second to cross the job.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

use crate::control::{Report, Stall};
use crate::tests::cluster::{Cluster, State};

const NODES: usize = 512;
const ONE: Range<usize> = 5..6;
const RACK: Range<usize> = 256..320;
const ALL: Range<usize> = 0..NODES;

/// A network on which each packet waits so long, and a tenth of them are lost.
const LATENCY: Duration = Duration::from_millis(20);

struct Network {
    cluster: Cluster,
    rng: Rng,
    in_flight: VecDeque<(Duration, usize, usize, Vec<u8>)>,
}

impl Network {
    fn new() -> Self {
        let cluster = Cluster::with_companion(NODES);
        let mut network = Self { cluster, rng: Rng::with_seed(1), in_flight: VecDeque::new() };
        network.run(2.5, 0..0);
        network
    }

    /// Goes on while the `cut_off` nodes send and get nothing. Returns how many nodes have taken somebody for silent meanwhile.
    fn run(&mut self, seconds: f64, cut_off: Range<usize>) -> usize {
        let (Self { cluster, rng, in_flight }, mut blames) = (self, [false; NODES]);
        for _ in 0..(100.0 * seconds) as usize {
            let now = cluster.now;
            while let Some((_, from, to, bytes)) = in_flight.pop_front_if(|it| it.0 <= now) {
                if !cut_off.contains(&from) && !cut_off.contains(&to) && rng.u8(..10) > 0 {
                    cluster.deliver(from, to, bytes);
                }
            }
            cluster.run_with(0.01, |from, to, bytes| {
                in_flight.push_back((now + LATENCY, from, to, std::mem::take(bytes)));
                false
            });
            blames.iter_mut().zip(&cluster.sites).for_each(|(it, site)| *it |= !site.view.silent.is_empty());
        }
        blames.into_iter().filter(|&it| it).count()
    }
}

fn outlives_a_stall(nodes: Range<usize>, meanwhile: State) {
    let mut network = Network::new();
    network.cluster.sites[nodes.clone()].iter_mut().for_each(|site| site.state = meanwhile);
    let early = network.run(6.0, nodes.clone());
    network.cluster.sites[nodes].iter_mut().for_each(|site| site.state = State::Running);
    assert_eq!([early, network.run(2.5, 0..0)], [0, 0], "so many nodes blame, before and after its end");
}

#[test]
fn of_one_node() {
    outlives_a_stall(ONE, State::Frozen);
}

#[test]
fn of_a_rack() {
    outlives_a_stall(RACK, State::Frozen);
}

#[test]
fn nor_is_a_cut_of_a_rack() {
    outlives_a_stall(RACK, State::Running);
}

#[test]
fn nor_one_of_all_links() {
    outlives_a_stall(ALL, State::Running);
}

#[test]
fn nor_a_pause_of_one_process() {
    let mut network = Network::new();
    // Its last beat was nearly due.
    network.cluster.sites[NODES - 1].companion_stopped_at =
        Some(network.cluster.now - Duration::from_millis(200));
    let early = network.run(6.0, 0..0);
    network.cluster.sites[NODES - 1].companion_stopped_at = None;
    assert_eq!([early, network.run(2.5, 0..0)], [0, 0]);
}

#[test]
fn but_a_cut_that_lasts_is_found_by_both_sides_as_soon_as_ever() {
    let mut network = Network::new();
    network.run(7.5, RACK);
    for (node, site) in network.cluster.sites.iter().enumerate() {
        let others = if RACK.contains(&node) { NODES } else { RACK.len() };
        assert_eq!(site.view.silent.len(), others, "node {node}");
    }
}

/// A rank of node 1 finds no path to node 2 for 5 s, and then its machine stalls. Returns whether it is blamed within 5 s more.
fn is_blamed_early(age_of_pass: Option<Duration>) -> bool {
    let mut cluster = Cluster::new(3, 0);
    cluster.run(2.0);
    for tenth in 0..50 {
        let stall = Stall { node: 2, time: Duration::from_millis(100 * tenth), is_damaged: false };
        cluster.report(1, &Report { stall: Some(stall), ..Report::default() });
        cluster.sites[1].agent.note_passes(|_| age_of_pass);
        cluster.run(0.1);
    }
    cluster.sites[1].state = State::Frozen;
    cluster.run(5.0);
    !cluster.sites[0].view.silent.is_empty()
}

#[test]
fn a_ranks_wait_is_added_to_a_stall_only_if_nothing_else_crosses_its_link() {
    assert_eq!([None, Some(Duration::from_secs(1))].map(is_blamed_early), [true, false]);
}
