//! A job that is suspended as a whole blames nobody, though its nodes do not all resume at once.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use fastrand::Rng;

use crate::tests::cluster::{Cluster, Site, State};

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

/// Whole machines are suspended during a stalled collective. They stop within 2 s of each other,
/// and the last to do so have by then listed links to the first.
#[test]
fn nor_among_256_nodes() {
    const NODES: usize = 256;
    for (seed, length) in [(1, 60), (2, 80), (3, 120)] {
        let (mut cluster, mut rng) = (Cluster::new(NODES, 0), Rng::with_seed(seed));
        cluster.run(1.0);
        cluster.run(3.5 + rng.f64());
        let spans: Vec<_> = (0..NODES).map(|_| rng.usize(..20)..length + rng.usize(..=20)).collect();
        for tenth in 0..length + 70 {
            let is_stopped = |node: usize| spans[node].contains(&tenth);
            for (node, site) in cluster.sites.iter_mut().enumerate() {
                site.state = if is_stopped(node) { State::Frozen } else { State::Running };
            }
            cluster.run(0.1);
            for Site { view, .. } in &cluster.sites {
                assert!(view.silent.is_empty(), "a false alarm with seed {seed}");
            }
        }
    }
}

/// The last of eight nodes stops `skew_s` before the others. All resume within 0.1 s, and its second process 0.3 s later.
/// Returns whether anybody was taken for silent.
fn blames_a_late_riser(skew_s: f64, seed: u64) -> bool {
    const NODES: usize = 8;
    let (mut cluster, mut rng) = (Cluster::with_companion(NODES), Rng::with_seed(seed));
    cluster.run(1.0 + rng.f64());
    cluster.sites[NODES - 1].state = State::Frozen;
    cluster.sites[NODES - 1].companion_stopped_at = Some(cluster.now);
    cluster.run(skew_s);
    cluster.sites.iter_mut().for_each(|site| site.state = State::Frozen);
    cluster.now += Duration::from_millis(11_500);
    let delays = [(); NODES].map(|()| rng.usize(..=20));
    (0..400).any(|step| {
        for (site, _) in cluster.sites.iter_mut().zip(delays).filter(|&(_, delay)| delay == step) {
            site.state = State::Running;
        }
        cluster.sites[NODES - 1].companion_stopped_at.take_if(|_| step == 80);
        cluster.run(0.005);
        cluster.sites.iter().any(|site| !site.view.silent.is_empty())
    })
}

#[test]
fn nor_if_a_process_wakes_after_its_node() {
    for (seed, skew_s) in (0..30).zip([0.0, 0.3, 0.6].into_iter().cycle()) {
        assert!(!blames_a_late_riser(skew_s, seed), "seed {seed}");
    }
}

/// Its node's first heartbeat then seems older than the suspension, and nobody may count on from its status by that age.
#[test]
fn nor_if_that_node_was_also_the_first_to_stop() {
    for (seed, skew_s) in (0..40).zip([1.1, 1.3, 1.5, 2.0].into_iter().cycle()) {
        assert!(!blames_a_late_riser(skew_s, seed), "it is blamed with seed {seed}");
    }
}

/// A process stops, and then its node. Node 0 has heard both before it pauses for 2 s, just as the process is due.
#[test]
fn but_a_pause_does_not_put_off_what_was_heard_before_it() {
    for frozen_at in [35, 45, 60] {
        let mut cluster = Cluster::with_companion(3);
        cluster.run(2.0);
        cluster.sites[2].companion_stopped_at = Some(cluster.now);
        for tenth in 0..100 {
            cluster.sites[2].state = if tenth < frozen_at { State::Running } else { State::Frozen };
            cluster.sites[0].state = if (70..90).contains(&tenth) { State::Frozen } else { State::Running };
            cluster.run(0.1);
        }
        assert!(!cluster.sites[0].view.silent.is_empty(), "frozen at {frozen_at} tenths");
    }
}

/// When each of eight nodes is stopped, and then the last one's second process, in hundredths of a second.
type Suspension = [Range<usize>; 9];

/// Returns whether anybody was taken for silent.
fn blames_after_a_short_turn([first, second]: &[Suspension; 2], seed: u64) -> bool {
    const NODES: usize = 8;
    let mut cluster = Cluster::with_companion(NODES);
    cluster.run(1.0 + Rng::with_seed(seed).f64());
    (0..1800).any(|step| {
        let is_stopped = |process: usize| first[process].contains(&step) || second[process].contains(&step);
        for (node, site) in cluster.sites.iter_mut().enumerate() {
            site.state = if is_stopped(node) { State::Frozen } else { State::Running };
        }
        let stopped_at = &mut cluster.sites[NODES - 1].companion_stopped_at;
        *stopped_at = stopped_at.or(Some(cluster.now)).filter(|_| is_stopped(NODES - 1) || is_stopped(NODES));
        cluster.run(0.01);
        cluster.sites.iter().any(|site| !site.view.silent.is_empty())
    })
}

/// Between the two suspensions all of it runs for 0.1 s. Its processes stop and wake within 1 s of each other.
#[test]
fn a_job_may_be_suspended_again_just_after_it_has_resumed() {
    let suspensions = [
        [0..800, 21..800, 15..773, 100..800, 0..800, 29..742, 100..700, 100..700, 100..800],
        [810..1160, 910..1060, 810..1060, 840..1060, 810..1127, 910..1060, 910..1060, 810..1160, 810..1065],
    ];
    for seed in 0..40 {
        assert!(!blames_after_a_short_turn(&suspensions, seed), "a false alarm with seed {seed}");
    }
}

/// Node 1 is paused for 1.1 s of the 3 s that follow the first suspension.
#[test]
fn also_if_its_nodes_are_further_out_of_step() {
    let suspensions = [
        [200..772, 200..900, 200..750, 142..750, 84..750, 50..900, 200..788, 200..750, 79..880],
        [
            910..1310,
            1049..1160,
            1060..1160,
            910..1160,
            910..1160,
            910..1254,
            1060..1270,
            910..1160,
            1060..1286,
        ],
    ];
    for seed in 0..200 {
        assert!(!blames_after_a_short_turn(&suspensions, seed), "a false alarm with seed {seed}");
    }
}

/// A process stops at `stop_s`, the job has these pauses, and the process's node may lose power, in tenths of a second from then.
/// Returns whether another node has found the process silent after 10 s.
fn is_on_time(stop_s: f64, pauses: &[Range<usize>], off_at: Option<usize>) -> bool {
    let mut cluster = Cluster::with_companion(3);
    cluster.run(stop_s);
    cluster.sites[2].companion_stopped_at = Some(cluster.now);
    for tenth in 0..100 {
        let is_paused = pauses.iter().any(|pause| pause.contains(&tenth));
        for site in &mut cluster.sites {
            site.state = if is_paused { State::Frozen } else { State::Running };
        }
        if off_at.is_some_and(|off_at| tenth >= off_at) {
            cluster.sites[2].state = State::Off;
        }
        cluster.run(0.1);
    }
    cluster.sites[0].view.silent.contains(3)
}

/// The node loses power just after the first pause, and the second comes as the process is due.
#[test]
fn but_two_pauses_do_not_put_off_an_error() {
    assert!(is_on_time(2.0, &[16..32, 70..88], Some(38)));
}

/// The clock leaves out 0.5 s of each pause, and the grace must not come on top of that.
#[test]
fn nor_do_two_pauses_of_two_seconds() {
    assert!(is_on_time(2.0, &[24..44, 68..88], Some(56)), "a late error");
}

/// The node never runs for the 2 s on end in which the process may wake.
#[test]
fn nor_do_four_if_the_node_lives() {
    assert!(is_on_time(2.05, &[0..20, 25..45, 50..70, 75..95], None), "a late error");
}

/// A known issue: the node hardly runs between the process's stop and its own loss. So it looks like one whose job is paused in turns.
#[test]
#[should_panic(expected = "a late error")]
fn nor_do_four_if_the_node_is_lost_just_after_the_first() {
    assert!(is_on_time(2.0, &[1..15, 29..49, 53..73, 76..96], Some(17)), "a late error");
}

/// A known issue: node 0 pauses for 9 s just as node 2 loses power. To node 0, the whole job may have been suspended.
#[test]
#[should_panic(expected = "a late error")]
fn nor_does_a_long_pause_of_the_node_that_waits() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run(2.0);
    (cluster.sites[0].state, cluster.sites[2].state) = (State::Frozen, State::Off);
    cluster.run(9.0);
    cluster.sites[0].state = State::Running;
    cluster.run(1.0);
    let is_on_time = cluster.sites[0].view.silent.contains(2);
    cluster.run(5.0);
    assert!(cluster.sites[0].view.silent.contains(2), "no error once it has listened");
    assert!(is_on_time, "a late error");
}

/// Half of the nodes are paused for so many hundredths of a second, then the other half, and so on. An agent
/// that wakes may run once or twice before it has read all that queued for it, and before its second process
/// beats. Returns whether anybody was taken for silent.
fn blames_the_other_half(nodes: usize, length: RangeInclusive<usize>, seed: u64) -> bool {
    let (mut cluster, mut rng) = (Cluster::with_companion(nodes), Rng::with_seed(seed));
    let mut held = Vec::new();
    cluster.run(1.0 + rng.f64());
    (0..12).any(|tick| {
        let is_paused = |node: usize| node % 2 == tick % 2;
        for (node, site) in cluster.sites.iter_mut().enumerate() {
            site.state = if is_paused(node) { State::Frozen } else { State::Running };
        }
        if is_paused(nodes - 1) {
            cluster.sites[nodes - 1].companion_stopped_at = Some(cluster.now);
        }
        let (steps, mut queued) = (rng.usize(length.clone()), std::mem::take(&mut held));
        let mut read_at_once = rng.usize(..=queued.len()) * rng.usize(..2);
        let (reads_at, beats_at) = (rng.usize(..3), rng.usize(..3));
        (0..steps).any(|step| {
            let count = if step >= reads_at { queued.len() } else { std::mem::take(&mut read_at_once) };
            for (from, to, bytes) in queued.drain(..count) {
                cluster.deliver(from, to, bytes);
            }
            let last = &mut cluster.sites[nodes - 1];
            last.companion_stopped_at.take_if(|_| !is_paused(nodes - 1) && step == beats_at);
            cluster.run_with(0.01, |from, to, bytes| {
                held.extend(is_paused(to).then(|| (from, to, bytes.clone())));
                !is_paused(to)
            });
            cluster.sites.iter().any(|site| !site.view.silent.is_empty())
        })
    })
}

#[test]
fn the_halves_of_a_job_may_take_turns() {
    for seed in 0..1000 {
        assert!(!blames_the_other_half(6, 100..=180, seed), "a false alarm with seed {seed}");
    }
}

#[test]
fn also_turns_of_two_seconds() {
    for seed in 0..2000 {
        assert!(!blames_the_other_half(2, 140..=200, seed), "a false alarm with seed {seed}");
    }
}

/// A known issue, in 1 run of 600. It needs the agent to run between waking and reading the queue.
#[test]
#[should_panic(expected = "a false alarm")]
fn also_among_twenty_nodes() {
    for seed in 0..2000 {
        assert!(!blames_the_other_half(20, 140..=200, seed), "a false alarm with seed {seed}");
    }
}
