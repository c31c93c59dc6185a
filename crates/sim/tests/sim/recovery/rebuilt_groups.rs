//! A rebuild that has succeeded needs its old members no longer.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// Processes 1 and 2 die. Process 0 rebuilds, and dies in the instant in which that returns. Spare 4 is paused for
/// `pause` from the instant in which the rebuild is decided. Returns how many spares joined, and when the rebuild returned.
fn joined_after_last_death(layout: &[usize], pause: Duration) -> (usize, Duration) {
    let (is_decided, rebuilt_at, joined) = (Cell::new(false), Cell::new(None), Cell::new(0));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            caller.compute(2 * SECOND).await;
            let request = caller.with(|engine| engine.rebuild(world));
            caller.wait(|engine| engine.is_welcoming().then_some(())).await;
            is_decided.set(true);
            assert!(matches!(caller.run(|_| request).await, Ok(Outcome::Created(_))));
            rebuilt_at.set(Some(caller.now()));
        }
        joined.set(joined.get() + usize::from(caller.me() > 2));
        caller.compute(60 * SECOND).await;
    };
    let mut simulation =
        Simulation::new(&Setup { spares: 2, ..Setup::new(&Layout::block(layout), 0) }, program);
    while simulation.step(SECOND) {}
    simulation.kill(1);
    simulation.kill(2);
    while !is_decided.get() {
        assert!(simulation.step(3 * SECOND));
    }
    simulation.set_paused(4, !pause.is_zero());
    while rebuilt_at.get().is_none() && simulation.step(2 * SECOND + pause) {}
    if rebuilt_at.get().is_none() {
        simulation.set_paused(4, false);
    }
    while rebuilt_at.get().is_none() {
        assert!(simulation.step(30 * SECOND));
    }
    simulation.kill(0);
    while simulation.step(50 * SECOND) {}
    (joined.get(), rebuilt_at.get().unwrap())
}

#[test]
fn spares_join_though_the_last_member_dies_as_its_rebuild_returns() {
    for layout in [&[5][..], &[4, 1], &[3, 1, 1]] {
        for pause in [Duration::ZERO, 3 * SECOND] {
            let (joined, rebuilt_at) = joined_after_last_death(layout, pause);
            assert_eq!(joined, 2, "{layout:?}, {pause:?}");
            assert!(rebuilt_at < 3 * SECOND + pause, "{rebuilt_at:?}");
        }
    }
}

#[test]
fn a_rebuild_does_not_wait_for_a_spare_that_stays_paused() {
    for layout in [&[5][..], &[4, 1], &[3, 1, 1]] {
        let (joined, rebuilt_at) = joined_after_last_death(layout, 40 * SECOND);
        assert!(joined == 1 && rebuilt_at < 10 * SECOND, "{layout:?}: {joined}, {rebuilt_at:?}");
    }
}

/// A late member stands in for the faults that can hold a decision up for 27 s: a silent member, and then a mute node of spares.
#[test]
fn the_wait_for_a_spare_does_not_take_a_slow_rebuild_past_30_seconds() {
    let (is_decided, rebuilt_at) = (Cell::new(false), Cell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() < 2 {
            caller.compute(if caller.me() == 0 { 2 * SECOND } else { 29 * SECOND }).await;
            let request = caller.with(|engine| engine.rebuild(world));
            caller.wait(|engine| engine.is_welcoming().then_some(())).await;
            is_decided.set(true);
            assert!(matches!(caller.run(|_| request).await, Ok(Outcome::Created(_))));
            rebuilt_at.set(rebuilt_at.get().or(Some(caller.now())));
        }
        caller.compute(60 * SECOND).await;
    };
    let mut simulation =
        Simulation::new(&Setup { spares: 1, ..Setup::new(&Layout::block(&[3, 1]), 0) }, program);
    while simulation.step(SECOND) {}
    simulation.kill(2);
    while !is_decided.get() {
        assert!(simulation.step(30 * SECOND));
    }
    simulation.set_paused(3, true);
    while simulation.step(50 * SECOND) {}
    assert!(rebuilt_at.get().is_some_and(|time| time <= 32 * SECOND), "{rebuilt_at:?}");
}

/// The same, but the rebuild spends its first 7 seconds in the queue behind an agreement.
#[test]
fn nor_one_that_has_waited_for_its_turn() {
    let (is_decided, rebuilt_at) = (Cell::new(false), Cell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() < 2 {
            caller.compute(if caller.me() == 0 { 2 * SECOND } else { 9 * SECOND }).await;
            let agreement = caller.with(|engine| engine.agree(world, 1));
            caller.compute(if caller.me() == 0 { Duration::ZERO } else { 20 * SECOND }).await;
            let request = caller.with(|engine| engine.rebuild(world));
            caller.run(|_| agreement).await.unwrap();
            caller.wait(|engine| engine.is_welcoming().then_some(())).await;
            is_decided.set(true);
            assert!(matches!(caller.run(|_| request).await, Ok(Outcome::Created(_))));
            rebuilt_at.set(rebuilt_at.get().or(Some(caller.now())));
        }
        caller.compute(60 * SECOND).await;
    };
    let mut simulation =
        Simulation::new(&Setup { spares: 1, ..Setup::new(&Layout::block(&[3, 1]), 0) }, program);
    while simulation.step(SECOND) {}
    simulation.kill(2);
    while !is_decided.get() {
        assert!(simulation.step(30 * SECOND));
    }
    simulation.set_paused(3, true);
    while simulation.step(50 * SECOND) {}
    assert!(rebuilt_at.get().is_some_and(|time| time <= 32 * SECOND), "{rebuilt_at:?}");
}

/// The wait is then at its shortest. The spare must have joined before any member returns.
#[test]
fn a_spare_that_pauses_for_two_seconds_still_joins_a_slow_rebuild() {
    for (seed, layout) in (0..60).zip([&[4][..], &[3, 1], &[1, 1, 1, 1]].into_iter().cycle()) {
        let (is_decided, is_rebuilt, has_joined) = (Cell::new(false), Cell::new(false), Cell::new(false));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() < 2 {
                let late = 29 * SECOND + Duration::from_millis(17 * seed);
                caller.compute(if caller.me() == 0 { 2 * SECOND } else { late }).await;
                let request = caller.with(|engine| engine.rebuild(world));
                caller.wait(|engine| engine.is_welcoming().then_some(())).await;
                is_decided.set(true);
                caller.run(|_| request).await.unwrap();
                is_rebuilt.set(true);
            }
            has_joined.set(has_joined.get() || caller.me() == 3);
            caller.compute(60 * SECOND).await;
        };
        let mut simulation =
            Simulation::new(&Setup { spares: 1, ..Setup::new(&Layout::block(layout), seed) }, program);
        while simulation.step(SECOND) {}
        simulation.kill(2);
        while !is_decided.get() {
            assert!(simulation.step(31 * SECOND));
        }
        simulation.set_paused(3, true);
        while simulation.step(31 * SECOND + Duration::from_millis(17 * seed)) {}
        simulation.set_paused(3, false);
        while !is_rebuilt.get() {
            assert!(simulation.step(40 * SECOND));
        }
        assert!(has_joined.get(), "{layout:?}, seed {seed}");
    }
}
