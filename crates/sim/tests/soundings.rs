//! A link that passes probes and damages data is found in time, although the rank that would send is still computing.

use std::cell::RefCell;
use std::time::Duration;

use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::fabric::{Damage, Weather};
use shoal_sim::{Caller, Setup, Simulation};

const PROMISED: Duration = Duration::from_secs(10);
const ENTRY_AT: Duration = Duration::from_secs(1);
const LATENESS: Duration = Duration::from_secs(40);

/// Before the others enter, and at several points between two soundings.
const FAULTS_AT_MS: [u64; 4] = [500, 4000, 4400, 4800];

/// The last rank is late for `wait`, and at `fault_at` all that `victim` sends begins to be damaged. Returns when each
/// other rank's wait failed, if it did.
fn failures(
    layout: &Layout,
    fault: Option<(Rank, Duration)>,
    wait: impl AsyncFn(&Caller) -> bool,
) -> Vec<Option<Duration>> {
    let late = layout.size() - 1;
    let ends = RefCell::new(vec![None; late]);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
        caller.compute(if caller.me() == late { 2 * LATENESS } else { ENTRY_AT }).await;
        if caller.me() != late && !wait(&caller).await {
            ends.borrow_mut()[caller.me()] = Some(caller.now());
        }
        caller.compute(10 * LATENESS).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 1), program);
    if let Some((victim, at)) = fault {
        while simulation.step(at) {}
        simulation.damage(victim, Damage::EveryFrame);
    }
    while simulation.step(LATENESS) {}
    ends.borrow().clone()
}

fn all_fail_in_time(layout: &Layout, victim: Rank, wait: impl AsyncFn(&Caller) -> bool + Copy) {
    for at in FAULTS_AT_MS.map(Duration::from_millis) {
        let ends = failures(layout, Some((victim, at)), wait);
        let is_in_time = |end: &Option<Duration>| end.is_some_and(|end| end <= at.max(ENTRY_AT) + PROMISED);
        assert!(ends.iter().all(is_in_time), "rank {victim} at {at:?}: {ends:?}");
    }
}

async fn barrier(caller: &Caller) -> bool {
    let world = caller.world().await;
    caller.finish(caller.collective(world, Call::BARRIER, &[])).await.is_ok()
}

#[test]
fn a_short_collective_finds_damage_from_a_late_node() {
    for nodes in [2, 9, 64] {
        all_fail_in_time(&Layout::block(&vec![1; nodes]), nodes - 1, barrier);
    }
}

#[test]
fn a_short_collective_finds_damage_from_a_leader_that_waits_for_its_node() {
    all_fail_in_time(&Layout::block(&[2, 2]), 2, barrier);
}

#[test]
fn a_long_collective_finds_damage_from_a_late_root() {
    all_fail_in_time(&Layout::block(&[1; 12]), 11, async |caller| {
        let call = Call::new(Collective::Broadcast { root: 11 }, 1 << 20);
        caller.finish(caller.collective(caller.world().await, call, &[])).await.is_ok()
    });
}

#[test]
fn a_receive_finds_damage_either_way() {
    for victim in [0, 1] {
        all_fail_in_time(&Layout::block(&[1, 1]), victim, async |caller| {
            caller.finish(caller.receive(caller.world().await, Some(1), None, 8)).await.is_ok()
        });
    }
}

#[test]
fn lateness_alone_fails_nobody() {
    assert!(failures(&Layout::block(&[4; 9]), None, barrier).iter().all(Option::is_none));
}

/// Every rank waits for one on the next node, so each sounds as often as it may. The agents' packets count too.
#[test]
fn a_full_node_sounds_within_its_budget() {
    const NODES: usize = 4;
    const RANKS_A_NODE: usize = 64;
    const PACKETS_PER_SECOND: u64 = 285;
    const SECONDS: u64 = 10;
    let mut setup = Setup::new(&Layout::block(&[RANKS_A_NODE; NODES]), 1);
    // Packets are counted only in weather.
    setup.hardware.weather =
        Some(Weather { packets_per_second: 1e6, queue: Duration::from_millis(13), loss: 0.0 });
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let peer = (caller.me() + RANKS_A_NODE) % (NODES * RANKS_A_NODE);
        let end = caller.finish(caller.receive(caller.world().await, Some(peer), None, 8)).await;
        panic!("nothing was sent, and the receive ended with {:?}", end.err());
    });
    let [before, after] = [SECONDS, 2 * SECONDS].map(|seconds| {
        while simulation.step(Duration::from_secs(seconds)) {}
        simulation.packets().sent
    });
    let each_second = (after - before) / SECONDS / NODES as u64;
    assert!(each_second <= PACKETS_PER_SECOND, "{each_second} packets a second");
}

/// A known issue: one process sounds only ten others a second. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "is late")]
fn a_receive_finds_damage_in_time_though_127_nodes_wait_for_its_peer() {
    let (victim, at) = (100, Duration::from_secs(2));
    let ends = failures(&Layout::block(&[1; 128]), Some((victim, at)), async |caller| {
        caller.finish(caller.receive(caller.world().await, Some(127), None, 8)).await.is_ok()
    });
    let end = ends[victim].expect("it is found in the end");
    assert!(end <= at + PROMISED, "the error is late: {end:?}");
}
