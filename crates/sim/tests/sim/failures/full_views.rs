//! Notices that have made way in a full view. See journal/bugs/renewed-notices.md.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};

const NODES: usize = 8;
const PACKETS_PER_SECOND: u32 = 200;
const PAUSE_AT: Duration = Duration::from_secs(5);
/// The paused rank counts as silent by then.
const REVOKED_AT: Duration = Duration::from_secs(14);
/// The news has reached everybody else well before this second.
const SETTLED_S: u64 = 17;
/// A view shows 4,096. With 4,000 groups the budget holds.
const COMMS: usize = 4200;

/// Rank 0 revokes all the groups while the last rank is paused.
#[test]
fn more_revocations_than_a_view_shows_die_down_beside_a_pause() {
    let program = async |caller: Caller| {
        let (world, mut copies) = (caller.world().await, Vec::new());
        while copies.len() < COMMS {
            let made = caller.run(|engine| engine.duplicate(world)).await;
            let Ok(Outcome::Created(copy)) = made else { panic!("there is no group") };
            copies.push(copy);
        }
        caller.compute(REVOKED_AT - caller.now()).await;
        if caller.me() == 0 {
            caller.with(|engine| copies.iter().for_each(|&copy| engine.revoke(copy)));
        }
        caller.compute(Duration::from_secs(1000)).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
    while simulation.step(PAUSE_AT) {}
    simulation.set_paused(NODES - 1, true);
    while simulation.step(Duration::from_secs(SETTLED_S + 5)) {}
    let sent = simulation.control_packets()[0][0].windows().nth(SETTLED_S as usize).unwrap();
    assert!(sent <= 5 * PACKETS_PER_SECOND, "notices are renewed too often: {sent} packets in 5 s");
}

/// The last node's two ranks share its agent. One of them sleeps through every first turn in the view, and waits for nothing.
fn assert_a_sleeper_learns(comms: usize, paused_at: Duration, woken_s: u64) {
    let (woken_at, unknown) = (Duration::from_secs(woken_s), Cell::new(None));
    let program = async |caller: Caller| {
        let (world, mut copies) = (caller.world().await, Vec::new());
        while copies.len() < comms {
            let made = caller.run(|engine| engine.duplicate(world)).await;
            let Ok(Outcome::Created(copy)) = made else { panic!("there is no group") };
            copies.push(copy);
        }
        caller.compute(REVOKED_AT - caller.now()).await;
        if caller.me() == 0 {
            caller.with(|engine| copies.iter().for_each(|&copy| engine.revoke(copy)));
        } else if caller.me() == 2 {
            caller.compute(Duration::from_secs(9)).await;
            let is_unknown = |&&copy: &&_| !caller.with(|engine| engine.is_revoked(copy));
            unknown.set(Some(copies.iter().filter(is_unknown).count()));
        }
        caller.compute(Duration::from_secs(1000)).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 2]), 1), program);
    for (is_paused, time) in [(true, paused_at), (false, woken_at)] {
        while simulation.step(time) {}
        simulation.set_paused(2, is_paused);
    }
    while simulation.step(woken_at + Duration::from_secs(10)) {}
    assert_eq!(unknown.get(), Some(0), "woken after {woken_s} s");
}

#[test]
fn a_rank_that_wakes_learns_of_them_all() {
    for woken_s in [25, 50] {
        assert_a_sleeper_learns(COMMS, PAUSE_AT, woken_s);
    }
}

/// So many that some are out of the view, replays included, before anybody can know that the last rank is paused.
#[test]
fn so_it_does_of_more_than_two_views_show() {
    assert_a_sleeper_learns(9000, REVOKED_AT - Duration::from_secs(1), 60);
}
