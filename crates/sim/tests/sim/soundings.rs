//! A link that passes probes and damages data is found in time, although the rank that would send is still computing.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::fabric::{Damage, Hardware, Weather};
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
    failures_by(layout, fault.map(|(victim, at)| (victim, Damage::EveryFrame, at)), wait)
}

fn failures_by(
    layout: &Layout,
    fault: Option<(Rank, Damage, Duration)>,
    wait: impl AsyncFn(&Caller) -> bool,
) -> Vec<Option<Duration>> {
    failures_on(Hardware::default(), layout, fault, wait)
}

fn failures_on(
    hardware: Hardware,
    layout: &Layout,
    fault: Option<(Rank, Damage, Duration)>,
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
    let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(layout, 1) }, program);
    if let Some((victim, damage, at)) = fault {
        while simulation.step(at) {}
        simulation.damage(victim, damage);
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

/// See journal/bugs/late-entry-restarted-soundings.md.
#[test]
fn a_late_rank_that_enters_the_call_does_not_put_the_error_off() {
    for entry_ms in (2000..10_000).step_by(500) {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(if caller.me() == 0 { ENTRY_AT } else { Duration::from_millis(entry_ms) }).await;
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.ok();
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
            assert!(
                caller.now() <= ENTRY_AT + PROMISED,
                "{:?}, after an entry at {entry_ms} ms",
                caller.now()
            );
            caller.compute(PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 1), program);
        while simulation.step(ENTRY_AT / 2) {}
        simulation.damage(1, Damage::EveryFrame);
        simulation.run(LATENESS);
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
    const PACKETS_PER_SECOND: u64 = 230;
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

async fn receive_from_last(caller: &Caller) -> bool {
    let world = caller.world().await;
    caller.finish(caller.receive(world, Some(caller.place_in(world).1 - 1), None, 8)).await.is_ok()
}

#[test]
fn a_receive_finds_damage_in_time_though_127_nodes_wait_for_its_peer() {
    for (victim, at) in [(100, 2000), (126, 500), (3, 6000)] {
        let at = Duration::from_millis(at);
        let ends = failures(&Layout::block(&[1; 128]), Some((victim, at)), receive_from_last);
        assert!(ends[victim].is_some_and(|end| end <= at.max(ENTRY_AT) + PROMISED), "{:?}", ends[victim]);
    }
}

/// In a job of this size an inquiry is repeated only every 4 s, and the last nodes are the last to ask.
#[test]
fn one_receive_finds_damage_from_its_peer_among_160_nodes() {
    let ends = failures(&Layout::block(&[1; 160]), Some((159, Duration::from_millis(500))), async |caller| {
        caller.me() != 158 || receive_from_last(caller).await
    });
    assert!(ends[158].is_some_and(|end| end <= ENTRY_AT + PROMISED), "{:?}", ends[158]);
}

/// A node's last rank is awaited from 24 nodes, and the last of those is at fault.
#[test]
fn a_receive_finds_damage_in_time_whichever_rank_of_a_node_it_waits_for() {
    const AWAITED: Rank = 11;
    let sizes: Vec<_> = [AWAITED + 1].into_iter().chain([1; 25]).collect();
    let (victim, at) = (AWAITED + 24, Duration::from_secs(4));
    let ends = failures(&Layout::block(&sizes), Some((victim, at)), async |caller| {
        let world = caller.world().await;
        caller.me() <= AWAITED || caller.finish(caller.receive(world, Some(AWAITED), None, 8)).await.is_ok()
    });
    assert!(ends[victim].is_some_and(|end| end <= at + PROMISED), "{:?}", ends[victim]);
}

/// The two nodes are far apart on the ring, so no short call joins them, and the late rank stalls the call before their turn.
#[test]
fn a_stalled_transpose_finds_damage_on_a_link_whose_turn_has_not_come() {
    const NODES: usize = 100;
    let at = Duration::from_secs(4);
    let fault = Some((20, Damage::EveryFrameTo(65), at));
    let ends = failures_by(&Layout::block(&[1; NODES]), fault, async |caller| {
        let call = Call::new(Collective::Alltoall, 16 << 10);
        let data = vec![0; call.contribution_bytes(caller.me(), NODES)];
        caller.finish(caller.collective(caller.world().await, call, &data)).await.is_ok()
    });
    assert!(ends.iter().all(|end| end.is_some_and(|end| end <= at + PROMISED)), "{:?}", ends[0]);
}

#[track_caller]
fn assert_in_time(ends: &[Option<Duration>], fault_at: Duration) {
    let last = ends.iter().map(|end| end.unwrap_or(LATENESS)).max().unwrap();
    assert!(ends.iter().flatten().all(|&end| end > fault_at), "an error came before the fault");
    assert!(last <= fault_at.max(ENTRY_AT) + PROMISED, "the error is late: {last:?}");
}

/// One rank on each of `askers` nodes, and then a node of `ranks`.
fn crowd_and_node(askers: usize, ranks: usize) -> Layout {
    Layout::block(&[vec![1; askers], vec![ranks]].concat())
}

#[test]
fn all_receives_find_damage_in_time_when_it_begins_on_63_links_at_once() {
    for (ranks, at) in [(1, 500), (1, 4000), (32, 500), (32, 4700)] {
        let (layout, at) = (crowd_and_node(63, ranks), Duration::from_millis(at));
        let ends = failures(&layout, Some((layout.size() - 1, at)), receive_from_last);
        assert_in_time(&ends[..63], at);
    }
}

#[test]
fn a_receive_finds_damage_in_time_though_127_nodes_wait_for_the_last_rank_of_a_full_node() {
    for (victim, at) in [(126, 500), (60, 9000), (120, 9000)] {
        let at = Duration::from_millis(at);
        let ends = failures(&crowd_and_node(127, 64), Some((victim, at)), receive_from_last);
        assert_in_time(&ends[victim..=victim], at);
    }
}

async fn transpose(caller: &Caller, bytes: usize) -> bool {
    let world = caller.world().await;
    let data = vec![0; bytes * caller.place_in(world).1];
    caller.finish(caller.collective(world, Call::new(Collective::Alltoall, bytes), &data)).await.is_ok()
}

/// The link is between the last node and one far from it on the ring, and both compute while the others wait in a transpose.
fn both_ends_are_late(nodes: usize) {
    let (other, at) = (nodes / 2 - 3, Duration::from_secs(4));
    let fault = Some((other, Damage::EveryFrameTo(nodes - 1), at));
    let ends = failures_by(&Layout::block(&vec![1; nodes]), fault, async |caller| {
        if caller.me() == other {
            caller.compute(2 * LATENESS).await;
        }
        transpose(caller, 16 << 10).await
    });
    assert_in_time(&ends[..other], at);
}

#[test]
fn a_transpose_finds_damage_between_two_nodes_that_are_both_late() {
    both_ends_are_late(48);
}

/// Each rank waits for one on each of the next nodes, so the job has nothing to send.
fn only_wait_on_links_of_500_kbit(nodes: usize, each: usize, peers: usize) {
    let weather = Some(Weather { packets_per_second: 1e6, queue: Duration::from_millis(500), loss: 0.0 });
    let hardware = Hardware { link_bytes_per_second: 62_500.0, weather, ..Hardware::default() };
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&vec![each; nodes]), 1) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let world = caller.world().await;
        let source = |step| Some((caller.me() + step * each) % (nodes * each));
        let mut calls: Vec<_> =
            (1..=peers).map(|step| caller.receive(world, source(step), None, 8)).collect();
        let end = caller.finish(calls.remove(0)).await;
        panic!("a false alarm: {:?}", end.err());
    });
    while simulation.step(LATENESS) {}
}

#[test]
fn soundings_leave_room_on_a_slow_link() {
    only_wait_on_links_of_500_kbit(2, 64, 1);
    only_wait_on_links_of_500_kbit(6, 16, 4);
}

/// The first soundings leave before any ping has met a queue, and their repairs then keep the link full.
#[test]
fn the_soundings_of_384_links_leave_room_on_a_slow_link() {
    only_wait_on_links_of_500_kbit(8, 64, 6);
}

/// 63 nodes wait for the same rank, and the link of one of them fails.
fn one_of_a_crowd_fails(latency: Duration) {
    for victim in [10, 30, 50] {
        let (hardware, at) = (Hardware { latency, ..Hardware::default() }, Duration::from_secs(15));
        let fault = Some((victim, Damage::EveryFrame, at));
        let ends = failures_on(hardware, &Layout::block(&[1; 64]), fault, receive_from_last);
        assert_in_time(&ends[victim..=victim], at);
    }
}

#[test]
fn a_long_way_does_not_slow_soundings_down() {
    one_of_a_crowd_fails(Duration::from_millis(40));
}

/// Three nodes stream to a fourth, and so keep its queue full. Its rank at `place` of 64 waits for a late node.
fn beside_streams(place: usize, queue: Duration) {
    const STREAMS: usize = 3;
    const BYTES: usize = 1 << 20;
    let weather = Some(Weather { packets_per_second: 1e6, queue, loss: 0.0 });
    let hardware = Hardware { link_bytes_per_second: 2e6, weather, ..Hardware::default() };
    let layout = Layout::block(&[1, 1, 1, 64, 1]);
    let (late, at, end) = (layout.size() - 1, Duration::from_secs(6), RefCell::new(None));
    let mut simulation =
        Simulation::new(&Setup { hardware, ..Setup::new(&layout, 1) }, async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            if me == STREAMS + place {
                caller.finish(caller.receive(world, Some(late), None, 8)).await.unwrap_err();
                end.replace(Some(caller.now()));
            } else if me <= 2 * STREAMS && me != STREAMS {
                let next = || match me < STREAMS {
                    true => caller.send(world, me + STREAMS + 1, 0, vec![0; BYTES], SendMode::Standard),
                    false => caller.receive(world, Some(me - STREAMS - 1), None, BYTES),
                };
                while caller.finish(next()).await.is_ok() {}
            }
            caller.compute(10 * LATENESS).await;
        });
    while simulation.step(at) {}
    simulation.damage(late, Damage::EveryFrameTo(STREAMS));
    while end.borrow().is_none() && simulation.step(LATENESS) {}
    assert_in_time(&[end.take()], at);
}

#[test]
fn the_first_rank_of_a_node_finds_damage_behind_a_short_queue() {
    beside_streams(0, Duration::from_millis(100));
}

/// Each hop takes 0.6 s, as it would behind a queue. See journal/bugs/news-took-six-hops.md.
#[test]
#[ignore = "large"]
fn all_of_200_distant_nodes_hear_in_time_of_a_cut_just_after_a_probe() {
    distant_nodes_hear_in_time::<200>(Duration::from_millis(600));
}

/// A known issue: here the news takes three hops. Once it is mended, expect no panic.
#[test]
#[ignore = "large"]
#[should_panic(expected = "is late")]
fn so_do_208_that_are_a_little_further_apart() {
    distant_nodes_hear_in_time::<208>(Duration::from_millis(700));
}

fn distant_nodes_hear_in_time<const NODES: usize>(latency: Duration) {
    const PROBE_TIMEOUT: Duration = Duration::from_millis(6500);
    let ends_after_cut = |at: Duration| {
        let hardware = Hardware { latency, ..Hardware::default() };
        let setup = Setup { hardware, ..Setup::new(&Layout::block(&[1; NODES]), 1) };
        let ends = RefCell::new(vec![None; NODES - 1]);
        let mut simulation = Simulation::new(&setup, async |caller: Caller| {
            if caller.me() < NODES - 1 && !barrier(&caller).await {
                ends.borrow_mut()[caller.me()] = Some(caller.now());
            }
            caller.compute(10 * LATENESS).await;
        });
        while simulation.step(at) {}
        simulation.cut(3, 90);
        while ends.borrow().contains(&None) && simulation.step(LATENESS) {}
        ends.borrow().clone()
    };
    // A first run shows when the link is probed.
    let found_at = ends_after_cut(PROMISED)[3].expect("the cut is found");
    let at = found_at - PROBE_TIMEOUT + Duration::from_millis(10);
    let ends = ends_after_cut(at);
    assert!(ends.iter().all(Option::is_some), "some never hear");
    assert_in_time(&ends, at);
}

// The rest are known issues. Once one is mended, expect no panic.

#[test]
#[should_panic(expected = "is late")]
fn a_transpose_finds_damage_between_two_late_nodes_among_130() {
    both_ends_are_late(130);
}

#[test]
#[should_panic(expected = "is late")]
fn a_stalled_transpose_among_130_nodes_finds_damage_on_a_link_whose_turn_has_not_come() {
    let at = Duration::from_secs(4);
    let fault = Some((20, Damage::EveryFrameTo(85), at));
    let ends =
        failures_by(&Layout::block(&[1; 130]), fault, async |caller| transpose(caller, 16 << 10).await);
    assert_in_time(&ends, at);
}

/// An echo takes half a second, as it would behind a long queue.
#[test]
#[should_panic(expected = "is late")]
fn very_slow_echoes_do_not_slow_soundings_down() {
    one_of_a_crowd_fails(Duration::from_millis(250));
}

/// Nobody is late, but the call lasts for 17 s, and the link's turn comes after half of that.
#[test]
#[should_panic(expected = "is late")]
fn a_transpose_that_is_moving_finds_damage_on_a_link_whose_turn_has_not_come() {
    const NODES: usize = 40;
    const BYTES: usize = 128 << 10;
    let hardware =
        Hardware { link_bytes_per_second: 3e5, network_frame_bytes: 8 << 10, ..Hardware::default() };
    let (at, ends) = (Duration::from_secs(4), RefCell::new(vec![None; NODES]));
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&[1; NODES]), 1) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        if !transpose(&caller, BYTES).await {
            ends.borrow_mut()[caller.me()] = Some(caller.now());
        }
        caller.compute(10 * LATENESS).await;
    });
    while simulation.step(at) {}
    simulation.damage(2, Damage::EveryFrameTo(22));
    while simulation.step(LATENESS) {}
    assert_in_time(&ends.borrow(), at);
}

/// As [`both_ends_are_late`], but with two ranks on each node, of which the second is the late one.
#[test]
#[should_panic(expected = "is late")]
fn a_transpose_among_40_nodes_finds_damage_between_two_late_ranks_that_are_not_first() {
    let (other, at) = (2 * 17 + 1, Duration::from_secs(4));
    let fault = Some((other, Damage::EveryFrameTo(39), at));
    let ends = failures_by(&Layout::block(&[2; 40]), fault, async |caller| {
        if caller.me() == other {
            caller.compute(2 * LATENESS).await;
        }
        transpose(caller, 16 << 10).await
    });
    assert_in_time(&ends[..other], at);
}

#[test]
#[should_panic(expected = "is late")]
fn the_last_rank_of_a_node_finds_damage_behind_a_short_queue() {
    beside_streams(63, Duration::from_millis(100));
}

#[test]
#[should_panic(expected = "is late")]
fn the_first_rank_of_a_node_finds_damage_behind_a_deep_queue() {
    beside_streams(0, Duration::from_millis(600));
}

/// 49 nodes wait for the last rank of a node of 8, and two more for each of its other ranks.
fn beside_seven_sounders(hardware: Hardware, victim: Rank) {
    let (layout, at) = (crowd_and_node(63, 8), Duration::from_secs(15));
    let ends = failures_on(hardware, &layout, Some((victim, Damage::EveryFrame, at)), async |caller| {
        let peer = if caller.me() < 14 { 63 + caller.me() / 2 } else { 70 };
        caller.finish(caller.receive(caller.world().await, Some(peer), None, 8)).await.is_ok()
    });
    assert_in_time(if victim < 63 { &ends[victim..=victim] } else { &ends[14..63] }, at);
}

#[test]
#[should_panic(expected = "is late")]
fn a_long_way_does_not_slow_down_a_node_on_which_many_sound() {
    for victim in [20, 35, 50] {
        beside_seven_sounders(Hardware { latency: Duration::from_millis(40), ..Hardware::default() }, victim);
    }
}

#[test]
#[should_panic(expected = "is late")]
fn damage_on_49_links_at_once_is_found_by_a_node_on_which_many_sound() {
    beside_seven_sounders(Hardware::default(), 70);
}
