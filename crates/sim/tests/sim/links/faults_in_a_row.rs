//! A later fault does not start the ten seconds afresh. A link with a way round does not start them at all.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::{Caller, Damage, Setup, Simulation};
use shoal_wire::CommId;

const PROMISED: Duration = Duration::from_secs(10);
const FIRST_FAULT: Duration = Duration::from_secs(1);

type Fault<'a> = (u64, &'a dyn Fn(&mut Simulation));

/// All transpose until they get an error. Each fault comes so many milliseconds after the first.
/// Returns how long after that the error came to each rank, if it did within twice the promise.
fn errors(layout: &[usize], faults: &[Fault]) -> Vec<Option<Duration>> {
    let layout = Layout::block(layout);
    let ends = RefCell::new(vec![None; layout.size()]);
    let program = async |caller: Caller| {
        let (world, call) = (caller.world().await, Call::new(Collective::Alltoall, 1 << 15));
        let data = vec![0; call.contribution_bytes(caller.me(), layout.size())];
        caller.compute(FIRST_FAULT).await;
        while caller.finish(caller.collective(world, call.clone(), &data)).await.is_ok() {
            caller.compute(Duration::from_millis(500)).await;
        }
        ends.borrow_mut()[caller.me()] = Some(caller.now() - FIRST_FAULT);
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&layout, 1), program);
    for (after_ms, fault) in faults {
        while simulation.step(FIRST_FAULT + Duration::from_millis(*after_ms)) {}
        fault(&mut simulation);
    }
    while simulation.step(FIRST_FAULT + 2 * PROMISED) {}
    ends.take()
}

#[track_caller]
fn assert_in_time(errors: &[Option<Duration>], ranks: &[Rank], delay_ms: u64) {
    let is_in_time = |&rank: &Rank| errors[rank].is_some_and(|time| time <= PROMISED);
    assert!(ranks.iter().all(is_in_time), "{errors:?}, with the last fault after {delay_ms} ms");
}

/// For a fault at `fault_ms` that follows one which had a way round.
#[track_caller]
fn assert_all_fail_only_for(errors: &[Option<Duration>], fault_ms: u64) {
    let fault_at = Duration::from_millis(fault_ms);
    let is_in_time =
        |error: &Option<Duration>| error.is_some_and(|at| (fault_at..=fault_at + PROMISED).contains(&at));
    assert!(errors.iter().all(is_in_time), "{errors:?}, with the last fault after {fault_ms} ms");
}

fn isolate(simulation: &mut Simulation, nodes: &[usize]) {
    for (&a, b) in nodes.iter().flat_map(|a| (0..5).filter(|b| !nodes.contains(b)).map(move |b| (a, b))) {
        simulation.set_cut(a, b, true);
    }
}

#[test]
fn when_the_ends_of_a_broken_link_are_cut_off_before_they_say_so() {
    for delay_ms in (500..8000).step_by(250) {
        let errors =
            errors(&[1; 5], &[(0, &|it| it.set_cut(1, 2, true)), (delay_ms, &|it| isolate(it, &[1, 2]))]);
        assert_all_fail_only_for(&errors, delay_ms);
    }
}

#[test]
fn when_a_node_is_cut_off_while_a_link_elsewhere_is_broken() {
    for delay_ms in (500..8000).step_by(250) {
        let errors =
            errors(&[1; 5], &[(0, &|it| it.set_cut(1, 2, true)), (delay_ms, &|it| isolate(it, &[4]))]);
        assert_all_fail_only_for(&errors, delay_ms);
    }
}

/// The link between nodes 1 and 2 has no way round, so the ten seconds run from when `spoil` breaks it.
fn a_link_breaks_for_good_and_a_side_is_cut_off(spoil: fn(&mut Simulation)) {
    let run = |(delay_ms, side): (u64, &[usize])| {
        let faults: [Fault; 3] =
            [(0, &|it| it.refuse_relays()), (0, &spoil), (delay_ms, &|it| isolate(it, side))];
        let errors = errors(&[1; 5], &faults);
        let limit = Duration::from_millis(delay_ms) + PROMISED;
        assert!(errors.iter().all(|it| it.is_some_and(|at| at <= limit)), "late even for the second fault");
        (errors, delay_ms)
    };
    let delays = (500..8000).step_by(250);
    let runs = Vec::from_iter(delays.flat_map(|it| [(it, &[4][..]), (it, &[1]), (it, &[1, 2])]).map(run));
    for (errors, delay_ms) in runs {
        assert_in_time(&errors, &[0, 1, 2, 3, 4], delay_ms);
    }
}

#[test]
fn when_a_cut_link_has_no_way_round_and_any_side_is_cut_off() {
    a_link_breaks_for_good_and_a_side_is_cut_off(|it| it.set_cut(1, 2, true));
}

#[test]
fn when_a_damaging_link_has_no_way_round_and_any_side_is_cut_off() {
    a_link_breaks_for_good_and_a_side_is_cut_off(|it| it.damage(1, Damage::EveryFrameTo(2)));
}

#[test]
fn when_a_node_that_damages_its_data_is_cut_off_before_anybody_says_so() {
    let errors =
        errors(&[1; 5], &[(0, &|it| it.damage(1, Damage::EveryFrame)), (6000, &|it| isolate(it, &[4]))]);
    assert_in_time(&errors, &[0, 1, 2, 3, 4], 6000);
}

/// The control.
#[test]
fn a_short_cut_and_then_a_short_pause_of_one_end_give_no_error() {
    let faults: [Fault; 4] = [
        (0, &|it| it.set_cut(1, 2, true)),
        (2800, &|it| it.set_paused(1, true)),
        (2800, &|it| it.set_cut(1, 2, false)),
        (5600, &|it| it.set_paused(1, false)),
    ];
    assert_eq!(errors(&[1; 5], &faults), [None; 5]);
}

/// TCP does not pass between two racks for 5 s. As that heals, some processes pause for 5 s.
fn a_stall_heals_and_then_comes_a_pause_of(processes: &[usize]) {
    let set_holes = |it: &mut Simulation, are_open| {
        for (a, b) in [(0, 2), (0, 3), (1, 2), (1, 3)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            if are_open { it.open_black_hole(a, b) } else { it.close_black_hole(a, b) }
        }
    };
    let set_paused =
        |it: &mut Simulation, is_paused| processes.iter().for_each(|&each| it.set_paused(each, is_paused));
    let faults: [Fault; 4] = [
        (0, &|it| set_holes(it, true)),
        (5000, &|it| set_paused(it, true)),
        (5000, &|it| set_holes(it, false)),
        (10_000, &|it| set_paused(it, false)),
    ];
    assert_eq!(errors(&[2; 4], &faults), [None; 8], "the stall and the pause were added up");
}

#[test]
fn a_stall_that_has_healed_is_not_added_to_a_pause_of_a_rank() {
    (0..8).for_each(|process| a_stall_heals_and_then_comes_a_pause_of(&[process]));
}

#[test]
fn nor_to_one_of_its_whole_node() {
    a_stall_heals_and_then_comes_a_pause_of(&[2, 3]);
}

#[test]
fn a_node_that_wakes_to_slow_round_trips_gives_no_error() {
    for (stall_ms, latency_ms) in [(4000, 600), (4700, 350), (6000, 200)] {
        let faults: [Fault; 4] = [
            (0, &|it| it.set_stalled(1, true)),
            (stall_ms, &|it| it.set_latency(Duration::from_millis(latency_ms))),
            (stall_ms, &|it| it.set_stalled(1, false)),
            (15_000, &|it| it.set_latency(Duration::from_millis(1))),
        ];
        assert_eq!(errors(&[1; 4], &faults), [None; 4], "after a stall of {stall_ms} ms");
    }
}

#[test]
fn when_a_node_loses_large_packets_and_is_away_for_some_of_that_time() {
    type Absence = fn(&mut Simulation, bool);
    let absences: [Absence; 3] = [
        |it, is_away| it.set_paused(0, is_away),
        |it, is_away| it.set_stalled(0, is_away),
        |it, is_away| (1..3).for_each(|node| it.set_cut(0, node, is_away)),
    ];
    for (set_away, away_ms) in absences.into_iter().flat_map(|it| (1..=6).map(move |s| (it, 1000 * s))) {
        let spoil = |it: &mut Simulation| {
            [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().for_each(|(from, to)| it.limit_size(from, to))
        };
        let faults: [Fault; 3] =
            [(0, &spoil), (0, &|it| set_away(it, true)), (away_ms, &|it| set_away(it, false))];
        assert_in_time(&errors(&[1; 3], &faults), &[1, 2], away_ms);
    }
}

/// A known issue: see journal/stalled-machines.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "with the last fault after")]
fn also_if_it_wakes_to_slow_round_trips() {
    let faults: [Fault; 4] = [
        (0, &|it| {
            (1..3).for_each(|node| [(0, node), (node, 0)].into_iter().for_each(|(a, b)| it.limit_size(a, b)))
        }),
        (0, &|it| it.set_paused(0, true)),
        (0, &|it| it.set_latency(Duration::from_millis(300))),
        (6000, &|it| it.set_paused(0, false)),
    ];
    assert_in_time(&errors(&[1; 3], &faults), &[1, 2], 6000);
}

#[test]
fn when_a_link_has_no_way_round_and_one_end_stalls_for_a_while() {
    for (start_ms, end_ms) in [(0, 3000), (0, 6000), (1000, 7000), (3000, 5000), (3000, 9000), (6000, 9000)] {
        let faults: [Fault; 4] = [
            (0, &|it| it.refuse_relays()),
            (0, &|it| it.set_cut(1, 2, true)),
            (start_ms, &|it| it.set_stalled(2, true)),
            (end_ms, &|it| it.set_stalled(2, false)),
        ];
        assert_in_time(&errors(&[1; 5], &faults), &[0, 1, 3, 4], end_ms);
    }
}

#[test]
fn a_link_is_gone_round_though_one_end_stalls_for_a_while() {
    for (start_ms, end_ms) in [(0, 3000), (0, 6000), (1000, 5000), (1000, 7000), (2000, 6000)] {
        let faults: [Fault; 3] = [
            (0, &|it| it.set_cut(1, 2, true)),
            (start_ms, &|it| it.set_stalled(2, true)),
            (end_ms, &|it| it.set_stalled(2, false)),
        ];
        assert_eq!(errors(&[1; 5], &faults), [None; 5], "from {start_ms} to {end_ms} ms");
    }
}

fn set_observers_paused(simulation: &mut Simulation, is_paused: bool) {
    (0..2).for_each(|process| simulation.set_paused(process, is_paused));
}

#[test]
fn when_a_rank_stops_and_then_its_node_and_then_the_observers_pause() {
    for (delay_ms, pause_ms) in (200..2400).step_by(200).flat_map(|it| [(it, 3000), (it, 3500)]) {
        let faults: [Fault; 4] = [
            (0, &|it| it.set_paused(3, true)),
            (delay_ms, &|it| it.set_paused(2, true)),
            (2500, &|it| set_observers_paused(it, true)),
            (2500 + pause_ms, &|it| set_observers_paused(it, false)),
        ];
        assert_in_time(&errors(&[2, 2], &faults), &[0, 1], delay_ms);
    }
}

#[test]
fn when_a_rank_stops_and_then_its_node_and_then_the_observers_agent() {
    let delays = [1000, 1100, 1200, 1800, 1900, 2000].into_iter();
    for (delay_ms, last_ms) in delays.flat_map(|it| (7000..7400).step_by(50).map(move |more| (it, it + more)))
    {
        let faults: [Fault; 3] = [
            (0, &|it| it.set_paused(3, true)),
            (delay_ms, &|it| it.set_paused(2, true)),
            (last_ms, &|it| it.set_paused(0, true)),
        ];
        assert_in_time(&errors(&[2, 2], &faults), &[1], delay_ms);
    }
}

/// Five ranks make a communicator from `parent` across a cut link between nodes 0 and 2. Node 1, which needs that link only at
/// second hand, is then cut off. A sixth process has died, if there is one.
fn a_creation_meets_both(sizes: &[usize], parent: CommId) {
    for delay_ms in (500..8000).step_by(250) {
        let program = async |caller: Caller| {
            caller.world().await;
            let group = caller.select(parent, 0..5);
            caller.compute(FIRST_FAULT).await;
            let outcome = caller.run(|engine| engine.create_from_group(parent, group, 0)).await;
            let limit =
                if outcome.is_ok() { PROMISED / 2 } else { Duration::from_millis(delay_ms) + PROMISED };
            assert!(caller.now() <= FIRST_FAULT + limit, "with the last fault after {delay_ms} ms");
            assert!(outcome.is_ok() || delay_ms < 3500, "the detour should have come first");
            assert!(outcome.is_err() || caller.me() != 1 || delay_ms > 2000, "it cannot have heard from all");
            caller.compute(2 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), 1), program);
        while simulation.step(FIRST_FAULT / 2) {}
        (5..sizes.iter().sum()).for_each(|outsider| simulation.kill(outsider));
        while simulation.step(FIRST_FAULT - Duration::from_millis(1)) {}
        simulation.set_cut(0, 2, true);
        while simulation.step(FIRST_FAULT + Duration::from_millis(delay_ms)) {}
        isolate(&mut simulation, &[1]);
        simulation.run(5 * PROMISED);
    }
}

#[test]
fn when_a_member_of_a_muster_is_cut_off_while_a_link_elsewhere_is_broken() {
    a_creation_meets_both(&[1; 5], CommId::WORLD);
}

/// The same for a muster of the job, whose group an outsider's death has already closed.
#[test]
fn also_if_the_muster_has_no_parent() {
    a_creation_meets_both(&[1, 1, 1, 1, 2], CommId::JOB);
}

/// Rank 4 waits for rank 0 over a broken link, and is then cut off. The others wait for rank 3, which is late.
#[test]
fn but_a_link_to_an_outsider_is_none_of_its_concern() {
    for delay_ms in (500..8000).step_by(500) {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(FIRST_FAULT + u32::from(caller.me() == 3) * 2 * PROMISED).await;
            if caller.me() == 4 {
                caller.finish(caller.receive(world, Some(0), None, 0)).await.unwrap_err();
            } else {
                let group = caller.select(CommId::JOB, 0..4);
                caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await.unwrap();
            }
            caller.compute(PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 5]), 1), program);
        while simulation.step(FIRST_FAULT - Duration::from_millis(1)) {}
        simulation.set_cut(0, 4, true);
        while simulation.step(FIRST_FAULT + Duration::from_millis(delay_ms)) {}
        isolate(&mut simulation, &[4]);
        simulation.run(5 * PROMISED);
    }
}

#[test]
fn when_a_link_damages_data_and_any_side_is_cut_off_before_anybody_says_so() {
    for (delay_ms, side) in
        (500..8000).step_by(250).flat_map(|it| [(it, &[4][..]), (it, &[1]), (it, &[1, 2])])
    {
        let faults: [Fault; 2] =
            [(0, &|it| it.damage(1, Damage::EveryFrameTo(2))), (delay_ms, &|it| isolate(it, side))];
        assert_all_fail_only_for(&errors(&[1; 5], &faults), delay_ms);
    }
}

#[test]
fn when_a_node_whose_data_is_damaged_stops_before_it_says_so() {
    for delay_ms in (500..8000).step_by(250) {
        let faults: [Fault; 2] =
            [(0, &|it| it.damage(1, Damage::EveryFrame)), (delay_ms, &|it| it.set_paused(1, true))];
        assert_in_time(&errors(&[1, 1, 2], &faults), &[0, 2, 3], delay_ms);
    }
}

#[test]
fn when_the_ends_of_a_link_with_no_way_round_are_cut_off_before_they_say_so() {
    let cut = |it: &mut Simulation| {
        it.refuse_relays();
        it.set_cut(1, 2, true);
    };
    for delay_ms in (500..8000).step_by(250) {
        let errors = errors(&[1; 5], &[(0, &cut), (delay_ms, &|it| isolate(it, &[1, 2]))]);
        assert_in_time(&errors, &[0, 1, 2, 3, 4], delay_ms);
    }
}

/// Only that rank knows, since its node passes its checks.
#[test]
fn when_the_only_rank_whose_data_is_damaged_stops_before_it_says_so() {
    for delay_ms in (500..8000).step_by(250) {
        let faults: [Fault; 2] =
            [(0, &|it| it.damage(1, Damage::EveryFrame)), (delay_ms, &|it| it.set_paused(1, true))];
        assert_in_time(&errors(&[2, 2], &faults), &[0, 2, 3], delay_ms);
    }
}

/// The control.
#[test]
fn a_short_spell_of_damage_and_then_a_short_pause_give_no_error() {
    for paused in [&[1][..], &[0, 1], &[0, 1, 2, 3]] {
        let set_paused = |it: &mut Simulation, is_paused| {
            paused.iter().for_each(|&process| it.set_paused(process, is_paused))
        };
        let faults: [Fault; 4] = [
            (0, &|it| it.damage(1, Damage::EveryFrame)),
            (5000, &|it| set_paused(it, true)),
            (5000, &|it| it.end_damage(1)),
            (if paused.len() == 4 { 12_000 } else { 7000 }, &|it| set_paused(it, false)),
        ];
        assert_eq!(errors(&[2, 2], &faults), [None; 4], "{paused:?}");
    }
}

#[test]
fn when_a_rank_has_just_revoked_25000_other_groups() {
    let (fault_at, error_at) = (Cell::new(Duration::ZERO), Cell::new(Duration::MAX));
    let program = async |caller: Caller| {
        let (world, mut copies) = (caller.world().await, Vec::new());
        for _ in 0..25_000 {
            let Ok(Outcome::Created(copy)) = caller.run(|engine| engine.duplicate(world)).await else {
                panic!("there is no copy")
            };
            copies.push(copy);
        }
        if caller.me() == 0 {
            fault_at.set(caller.now());
            caller.with(|engine| copies.iter().for_each(|&copy| engine.revoke(copy)));
            caller.with(|engine| engine.reject(world));
        } else {
            caller
                .finish(caller.collective(world, Call::new(Collective::Barrier, 0), &[]))
                .await
                .unwrap_err();
            error_at.set(caller.now());
        }
        caller.compute(2 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 1), program);
    while error_at.get() == Duration::MAX && simulation.step(2 * PROMISED) {}
    assert!(error_at.get() <= fault_at.get() + PROMISED, "{error_at:?}");
}

/// Rank 1 is late, so no data has crossed its damaging link when another node is cut off.
#[test]
fn when_a_link_that_carries_no_data_yet_damages_it_and_a_node_is_cut_off() {
    for (nodes, damage_ms) in
        [5, 32].into_iter().flat_map(|it| (3000..4600).step_by(100).map(move |ms| (it, ms)))
    {
        let cut_at = Duration::from_millis(damage_ms) + PROMISED / 2;
        let program = async |caller: Caller| {
            let (world, call) = (caller.world().await, Call::new(Collective::Alltoall, 1 << 15));
            caller.compute(u32::from(caller.me() == 1) * 2 * PROMISED).await;
            caller.finish(caller.collective(world, call, &vec![0; nodes << 15])).await.unwrap_err();
            let is_in_time = (cut_at..=cut_at + PROMISED).contains(&caller.now());
            assert!(caller.me() == 1 || is_in_time, "an error at {:?}", caller.now());
            caller.compute(PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&vec![1; nodes]), 1), program);
        while simulation.step(Duration::from_millis(damage_ms)) {}
        simulation.damage(1, Damage::EveryFrameTo(2));
        while simulation.step(cut_at) {}
        (0..nodes).filter(|&node| node != 4).for_each(|node| simulation.set_cut(4, node, true));
        simulation.run(5 * PROMISED);
    }
}
