//! Lasting damage, while the rank that would send is still computing.
//!
//! A node all of whose data is damaged is cut off in time. A damaging link is gone round once data waits for it. Damage to
//! only one of a node's processes has no way round, and is an error once data waits for it.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::fabric::{Damage, Hardware, Weather};
use shoal_sim::{Caller, Setup, Simulation};

use crate::links::detours::exact;

const PROMISED: Duration = Duration::from_secs(10);
const ENTRY_AT: Duration = Duration::from_secs(1);
const LATENESS: Duration = Duration::from_secs(40);

/// Before the others enter, and at several points between two checks.
const FAULTS_AT_MS: [u64; 4] = [500, 4000, 4400, 4800];

/// The last rank is late for `wait`, and at `fault_at` all that `victim` sends begins to be damaged. Returns when each
/// other rank's wait failed, if it did.
fn failures(
    layout: &Layout,
    fault: Option<(Rank, Duration)>,
    wait: impl AsyncFn(&Caller) -> bool,
) -> Vec<Option<Duration>> {
    failures_on(Hardware::default(), layout, fault.map(|(victim, at)| (victim, Damage::EveryFrame, at)), wait)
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

/// When the late ranks enter, in the tests in which they do.
const LATE_ENTRY_AT: Duration = Duration::from_secs(20);

/// The last rank and those in `also_late` are late for `wait`, and `fault` strikes meanwhile. Every wait must end in time
/// after they have entered. Returns whether each has succeeded.
fn outcomes(
    setup: &Setup,
    also_late: &[Rank],
    (at_ms, fault): (u64, impl FnOnce(&mut Simulation)),
    wait: impl AsyncFn(&Caller) -> bool,
) -> Vec<bool> {
    let ends = RefCell::new(vec![None; setup.nodes.len()]);
    let mut simulation = Simulation::new(setup, async |caller: Caller| {
        assert!(barrier(&caller).await);
        let is_late = caller.me() == setup.nodes.len() - 1 || also_late.contains(&caller.me());
        caller.compute(if is_late { LATE_ENTRY_AT - caller.now() } else { ENTRY_AT }).await;
        let has_succeeded = wait(&caller).await;
        ends.borrow_mut()[caller.me()] = Some(has_succeeded);
        caller.compute(10 * LATENESS).await;
    });
    while simulation.step(Duration::from_millis(at_ms)) {}
    fault(&mut simulation);
    while ends.borrow().contains(&None) {
        assert!(simulation.step(LATE_ENTRY_AT + PROMISED), "a wait is late");
    }
    ends.borrow().iter().flatten().copied().collect()
}

/// What rank `from` sends to node `to` is damaged.
fn a_transpose_goes_round(sizes: &[usize], also_late: &[Rank], from: Rank, to: usize) {
    let fault = (4000, |it: &mut Simulation| it.damage(from, Damage::EveryFrameTo(to)));
    let wait = async |caller: &Caller| transpose(caller, 16 << 10).await;
    assert!(!outcomes(&Setup::new(&Layout::block(sizes), 1), also_late, fault, wait).contains(&false));
}

/// The ranks in `askers` wait for a message from the last rank, all of whose data is damaged. That is not its node's only one.
fn all_receives_fail_once_it_sends(layout: &Layout, askers: std::ops::Range<Rank>, at_ms: u64) {
    let last = layout.size() - 1;
    let fault = (at_ms, |it: &mut Simulation| it.damage(last, Damage::EveryFrame));
    let outcomes = outcomes(&Setup::new(layout, 1), &[], fault, async |caller| {
        for asker in askers.clone().filter(|_| caller.me() == last) {
            let send = caller.send(caller.world().await, asker, 0, vec![0; 8], SendMode::Standard);
            caller.finish(send).await.ok();
        }
        !askers.contains(&caller.me()) || receive_from_last(caller).await
    });
    assert!(!outcomes[askers].contains(&true));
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

/// The last two nodes keep TCP only with each other. So no node is cut off, and heartbeats still pass.
fn a_parted_network_fails_in_time(
    layout: &Layout,
    waiters: std::ops::Range<Rank>,
    wait: impl AsyncFn(&Caller) -> bool,
) {
    let nodes = layout.nodes();
    for at in [500, 4000, 4300, 4600, 4900].map(Duration::from_millis) {
        let ends = RefCell::new(vec![None; layout.size()]);
        let mut simulation = Simulation::new(&Setup::new(layout, 1), async |caller: Caller| {
            assert!(barrier(&caller).await);
            caller.compute(ENTRY_AT).await;
            if waiters.contains(&caller.me()) && !wait(&caller).await {
                ends.borrow_mut()[caller.me()] = Some(caller.now());
            }
            caller.compute(10 * LATENESS).await;
        });
        while simulation.step(at) {}
        for (from, to) in (nodes - 2..nodes).flat_map(|from| (0..nodes - 2).map(move |to| (from, to))) {
            simulation.open_black_hole(from, to);
        }
        while simulation.step(at + 2 * PROMISED) {}
        assert_in_time(&ends.borrow()[waiters.clone()], at);
    }
}

#[test]
fn a_receive_finds_a_link_with_no_way_round_while_its_peer_computes() {
    a_parted_network_fails_in_time(&Layout::block(&[1; 4]), 0..1, receive_from_last);
    a_parted_network_fails_in_time(&Layout::block(&[8; 12]), 0..80, receive_from_last);
}

#[test]
fn a_collective_finds_a_link_with_no_way_round_though_both_its_ends_compute() {
    for (nodes, waiters) in [(4, 0..4), (4, 1..2), (40, 0..76), (40, 21..22)] {
        a_parted_network_fails_in_time(&Layout::block(&vec![2; nodes]), waiters, barrier);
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
    let fault = (4000, |it: &mut Simulation| it.damage(2, Damage::EveryFrame));
    let wait = async |caller: &Caller| barrier(caller).await && barrier(caller).await;
    assert_eq!(outcomes(&Setup::new(&Layout::block(&[2, 2]), 1), &[], fault, wait), [false; 4]);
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

/// Every rank waits for one on the next node, so each node keeps checking its reach. The agents' packets count too.
#[test]
fn a_full_node_checks_within_its_budget() {
    const NODES: usize = 4;
    const RANKS_A_NODE: usize = 64;
    const PACKETS_PER_SECOND: u64 = 50;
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
fn a_stalled_transpose_goes_round_damage_on_a_link_whose_turn_had_not_come() {
    a_transpose_goes_round(&[1; 100], &[], 20, 65);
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
    for at in [500, 4700] {
        all_receives_fail_once_it_sends(&crowd_and_node(63, 32), 0..63, at);
    }
    for at in [500, 4000] {
        let (layout, at) = (crowd_and_node(63, 1), Duration::from_millis(at));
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
    exact(caller, Collective::Alltoall, bytes).await.is_ok()
}

#[test]
fn a_transpose_goes_round_damage_between_two_nodes_that_are_both_late() {
    a_transpose_goes_round(&[1; 48], &[21], 21, 47);
}

/// Each rank waits for one on each of the next nodes, so the job has nothing to send.
fn only_wait_on_links_of_500_kbit(nodes: usize, each: usize, peers: usize) {
    let weather = Some(Weather { packets_per_second: 1e6, queue: Duration::from_millis(500), loss: 0.0 });
    let mut hardware = Hardware { link_bytes_per_second: 62_500.0, weather, ..Hardware::default() };
    // Unless another thread might yet send, this is a deadlock, and rightly fails.
    hardware.habits.has_other_callers = true;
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
fn checks_leave_room_on_a_slow_link() {
    only_wait_on_links_of_500_kbit(2, 64, 1);
    only_wait_on_links_of_500_kbit(6, 16, 4);
}

#[test]
fn waits_across_384_links_leave_room_on_a_slow_link() {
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
fn a_long_way_does_not_put_the_error_off() {
    one_of_a_crowd_fails(Duration::from_millis(40));
}

/// Three nodes stream to a fourth, and so keep its queue full. Its rank at `place` of 64 waits for a late node,
/// whose link to it damages data.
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
                assert_eq!(
                    caller.finish(caller.receive(world, Some(late), None, 8)).await.unwrap().1,
                    [7; 8]
                );
                end.replace(Some(caller.now()));
            } else if me == late {
                caller.compute(LATE_ENTRY_AT).await;
                caller
                    .finish(caller.send(world, STREAMS + place, 0, vec![7; 8], SendMode::Standard))
                    .await
                    .unwrap();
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
    assert_in_time(&[end.take()], LATE_ENTRY_AT);
}

#[test]
fn a_message_goes_round_damage_to_the_first_rank_behind_a_short_queue() {
    beside_streams(0, Duration::from_millis(100));
}

/// Each hop takes 0.6 or 0.7 s, as it would behind a queue.
#[test]
#[ignore = "large"]
fn a_cut_link_among_200_distant_nodes_fails_nobody() {
    for (nodes, hop_ms) in [(200, 600), (208, 700)] {
        let hardware = Hardware { latency: Duration::from_millis(hop_ms), ..Hardware::default() };
        let setup = Setup { hardware, ..Setup::new(&Layout::block(&vec![1; nodes]), 1) };
        assert!(
            !outcomes(&setup, &[], (10_000, |it: &mut Simulation| it.cut(3, 90)), barrier).contains(&false)
        );
    }
}

#[test]
fn a_transpose_goes_round_damage_between_two_late_nodes_among_130() {
    a_transpose_goes_round(&[1; 130], &[62], 62, 129);
}

#[test]
fn a_stalled_transpose_among_130_nodes_goes_round_damage_on_a_link_whose_turn_had_not_come() {
    a_transpose_goes_round(&[1; 130], &[], 20, 85);
}

/// A round trip takes half a second, as it would behind a long queue.
#[test]
fn nor_does_a_very_long_way_put_the_error_off() {
    one_of_a_crowd_fails(Duration::from_millis(250));
}

/// A known issue: the queues are 3 to 5 s deep, so the link can be reported before a trial has passed. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "no detour in time")]
fn a_transpose_that_is_moving_goes_round_damage_on_a_link_whose_turn_had_not_come() {
    (22..30).for_each(|to| a_moving_transpose_goes_round(None, to));
}

/// A known issue: full queues have a healthy link taken for broken, even with no damage. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "no detour in time")]
fn a_moving_transpose_goes_round_damage_behind_short_queues() {
    let weather = Weather { packets_per_second: 1e6, queue: Duration::from_millis(100), loss: 0.0 };
    a_moving_transpose_goes_round(Some(weather), 22);
}

/// Nobody is late, but the call lasts for 17 s, and the turn of the link from node 2 comes after half of that.
fn a_moving_transpose_goes_round(weather: Option<Weather>, to: usize) {
    const NODES: usize = 40;
    const BYTES: usize = 128 << 10;
    let hardware =
        Hardware { link_bytes_per_second: 3e5, network_frame_bytes: 8 << 10, weather, ..Hardware::default() };
    let (at, ends) = (Duration::from_secs(4), RefCell::new(vec![None; NODES]));
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&[1; NODES]), 1) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        assert!(transpose(&caller, BYTES).await, "no detour in time");
        ends.borrow_mut()[caller.me()] = Some(caller.now());
        caller.compute(10 * LATENESS).await;
    });
    while simulation.step(at) {}
    simulation.damage(2, Damage::EveryFrameTo(to));
    while simulation.step(Duration::from_secs(17) + PROMISED) {}
    assert!(!ends.borrow().contains(&None), "no detour in time");
}

#[test]
fn a_transpose_among_40_nodes_goes_round_damage_between_two_late_ranks_that_are_not_first() {
    a_transpose_goes_round(&[2; 40], &[35], 35, 39);
}

#[test]
fn so_it_does_to_the_last_rank_behind_a_short_queue() {
    beside_streams(63, Duration::from_millis(100));
}

#[test]
fn and_behind_a_deep_queue() {
    beside_streams(0, Duration::from_millis(600));
}

/// 49 nodes wait for the last rank of a node of 8, and two more for each of its other ranks.
fn beside_seven_awaited_ranks(hardware: Hardware, victim: Rank) {
    let (layout, at) = (crowd_and_node(63, 8), Duration::from_secs(15));
    let ends = failures_on(hardware, &layout, Some((victim, Damage::EveryFrame, at)), async |caller| {
        let peer = if caller.me() < 14 { 63 + caller.me() / 2 } else { 70 };
        caller.finish(caller.receive(caller.world().await, Some(peer), None, 8)).await.is_ok()
    });
    assert_in_time(&ends[victim..=victim], at);
}

#[test]
fn a_long_way_does_not_slow_down_a_node_on_which_many_are_awaited() {
    for victim in [20, 35, 50] {
        beside_seven_awaited_ranks(
            Hardware { latency: Duration::from_millis(40), ..Hardware::default() },
            victim,
        );
    }
}

#[test]
fn damage_on_49_links_at_once_is_found_once_data_waits() {
    all_receives_fail_once_it_sends(&crowd_and_node(63, 8), 14..63, 15_000);
}

/// All wait for the last node, whose TCP is out for 5 s.
fn five_seconds_without_tcp(nodes: usize, weather: Option<Weather>) {
    let last = nodes - 1;
    let outage = |it: &mut Simulation| {
        let ways = (0..last).flat_map(|other| [(last, other), (other, last)]);
        ways.clone().for_each(|(from, to)| it.open_black_hole(from, to));
        while it.step(Duration::from_secs(9)) {}
        ways.for_each(|(from, to)| it.close_black_hole(from, to));
    };
    let mut setup = Setup::new(&Layout::block(&vec![1; nodes]), 1);
    setup.hardware.weather = weather;
    assert!(!outcomes(&setup, &[], (4000, outage), barrier).contains(&false), "a false alarm");
}

#[test]
fn five_seconds_without_tcp_on_the_node_that_all_wait_for_raise_no_alarm() {
    five_seconds_without_tcp(64, None);
}

#[test]
#[ignore = "large"]
fn nor_do_they_among_1000_nodes_that_take_in_1500_packets_a_second() {
    let weather = Weather { packets_per_second: 1500.0, queue: Duration::from_millis(100), loss: 0.0 };
    five_seconds_without_tcp(1000, Some(weather));
}

fn a_short_pause_raises_no_alarm(latency: Duration) {
    let hardware = Hardware { latency, ..Hardware::default() };
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&[1; 3]), 1) };
    for at in (20_000..25_000).step_by(500).map(Duration::from_millis) {
        let mut simulation = Simulation::new(&setup, async |caller: Caller| {
            assert!(
                caller.me() == 2 || receive_from_last(&caller).await,
                "a false alarm at {:?}",
                caller.now()
            );
            caller.compute(10 * LATENESS).await;
        });
        for (time, is_paused) in [(at, true), (at + Duration::from_secs(2), false)] {
            while simulation.step(time) {}
            simulation.set_paused(1, is_paused);
        }
        while simulation.step(LATENESS) {}
    }
}

#[test]
fn nor_does_a_short_pause_if_round_trips_take_a_second() {
    a_short_pause_raises_no_alarm(Duration::from_millis(500));
}

#[test]
fn nor_if_they_take_two() {
    a_short_pause_raises_no_alarm(Duration::from_secs(1));
}

/// Four streams fill node 1's port of 1 Mbit/s, which drops what would wait longer than `queue`.
/// Of nodes 0 to 2, `waiter` is alone in a barrier, and `paused` stops for 2 s.
fn pause_beside_a_queue(
    hardware: Hardware,
    queue: Duration,
    waiter: Rank,
    (paused, pause_at): (Rank, Duration),
) {
    const STREAMS: std::ops::Range<Rank> = 3..7;
    const BYTES: usize = 1 << 20;
    const START: Duration = Duration::from_secs(2);
    let hardware = Hardware {
        link_bytes_per_second: 125e3,
        weather: Some(Weather { packets_per_second: 1e6, queue, loss: 0.0 }),
        ..hardware
    };
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&[1; STREAMS.end]), 1) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        assert!(barrier(&caller).await);
        caller.compute(START).await;
        let mut calls = Vec::new();
        if me == 1 {
            calls.extend(STREAMS.map(|from| caller.receive(world, Some(from), None, BYTES)));
        } else if STREAMS.contains(&me) {
            calls.push(caller.send(world, 1, 0, vec![0; BYTES], SendMode::Standard));
        }
        if me == waiter {
            calls.push(caller.collective(world, Call::BARRIER, &[]));
        }
        for call in calls {
            caller.finish(call).await.expect("a false alarm");
        }
        caller.compute(10 * LATENESS).await;
    });
    for (time, is_paused) in [(pause_at, true), (pause_at + Duration::from_secs(2), false)] {
        while simulation.step(START + time) {}
        simulation.set_paused(paused, is_paused);
    }
    while simulation.step(START + 2 * PROMISED) {}
}

#[test]
fn nor_does_a_short_pause_beside_a_deep_queue() {
    // The four windows take 4.2 s to drain, and the port has room for them.
    let windows =
        Hardware { connection_bytes: 128 << 10, network_frame_bytes: 8 << 10, ..Hardware::default() };
    for (waiter, paused) in (0..3).flat_map(|waiter| (0..3).map(move |paused| (waiter, paused))) {
        for at in (100..10_000).step_by(300).map(Duration::from_millis) {
            pause_beside_a_queue(windows.clone(), PROMISED, waiter, (paused, at));
        }
    }
}

#[test]
fn nor_if_that_queue_overflows() {
    pause_beside_a_queue(
        Hardware::default(),
        Duration::from_millis(4300),
        0,
        (0, Duration::from_millis(100)),
    );
}

#[test]
fn a_cut_link_among_200_nodes_does_not_put_off_the_error_for_one_of_its_ends() {
    let (at, ends) = (Duration::from_secs(6), RefCell::new(vec![None; 199]));
    let mut simulation =
        Simulation::new(&Setup::new(&Layout::block(&[1; 200]), 1), async |caller: Caller| {
            if caller.me() < 199 && !barrier(&caller).await {
                ends.borrow_mut()[caller.me()] = Some(caller.now());
            }
            caller.compute(LATENESS).await;
        });
    while simulation.step(at / 2) {}
    simulation.set_cut(20, 107, true);
    while simulation.step(at) {}
    (0..200).filter(|&node| node != 20).for_each(|node| simulation.set_cut(20, node, true));
    while simulation.step(at + PROMISED) {}
    assert_in_time(&ends.borrow(), at);
}
