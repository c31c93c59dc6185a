//! Notices that have made way in a full view. See journal/bugs/renewed-notices.md.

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
const GROUPS: usize = 4200;

/// A known issue. Rank 0 revokes all the groups while the last rank is paused. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "renewed too often")]
fn more_revocations_than_a_view_shows_die_down_beside_a_pause() {
    let program = async |caller: Caller| {
        let (world, mut copies) = (caller.world().await, Vec::new());
        while copies.len() < GROUPS {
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
