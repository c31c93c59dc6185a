//! The private memory that a transpose takes while it runs, and that the plans of uneven calls keep.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Call, Collective, Flow, Layout, Machine};
use shoal_sim::{Caller, Setup, Simulation, traffic};

const BUDGET_BYTES: usize = 4 << 20;

/// A transpose among eight nodes of one rank, at 100 Gbit/s. Nothing passes from node 7 to node 0 for a while.
fn assert_within_budget(hold_up: Duration) {
    const NODES: usize = 8;
    const BLOCK_BYTES: usize = 2 << 20;
    let (start, most_bytes) = (Duration::from_secs(1), Cell::new(0));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(start - caller.now()).await;
        let call = Call::new(Collective::Alltoall, BLOCK_BYTES);
        caller.finish(caller.collective(world, call, &vec![7; NODES * BLOCK_BYTES])).await.unwrap();
        // A buffer is made only when none of its size is idle, so all of these were in use at once.
        most_bytes.set(most_bytes.get().max(caller.with(|engine| engine.idle_bytes())));
        caller.compute(start).await;
    };
    let machine = Machine { link_bytes_per_ms: 12_500_000, ..Machine::default() };
    let layout = Layout::block(&[1; NODES]);
    let setup = Setup { machine, algorithm: Some("streamed".to_owned()), ..Setup::new(&layout, 1) };
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step(start + Duration::from_micros(500)) {}
    if !hold_up.is_zero() {
        simulation.open_black_hole(7, 0);
        while simulation.step(start + hold_up) {}
        simulation.close_black_hole(7, 0);
    }
    simulation.run(10 * start);
    assert!(most_bytes.get() <= BUDGET_BYTES, "over the budget: {} KiB", most_bytes.get() >> 10);
}

#[test]
fn a_transpose_stays_within_the_budget() {
    assert_within_budget(Duration::ZERO);
}

#[test]
fn it_does_so_though_one_link_is_held_up() {
    assert_within_budget(Duration::from_millis(200));
}

/// What the simulation holds for each rank, after 64 uneven all-to-alls on each of 16 groups, with so many sets of counts.
fn bytes_after_uneven_calls(sets: usize) -> usize {
    const RANKS: usize = 64;
    let (layout, finished) = (Layout::cyclic(&[8; RANKS / 8]), Cell::new(0));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        for _ in 0..16 {
            let copy = caller.run(|engine| engine.duplicate(world)).await;
            let Ok(Outcome::Created(comm)) = copy else { panic!("{copy:?}") };
            for set in (0..sets).cycle().take(64) {
                let bytes = |from, to| 1 + (from + to + set) % 64;
                let call = traffic::call(Flow::AllToAll, RANKS, caller.me(), bytes);
                let input = vec![7; call.input_bytes(caller.me(), RANKS)];
                caller.finish(caller.collective(comm, call, &input)).await.unwrap();
            }
        }
        finished.set(finished.get() + 1);
        caller.compute(Duration::from_secs(100)).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&layout, 1), program);
    let heap = allocation_counter::measure(|| {
        while finished.get() < RANKS && simulation.step(Duration::from_secs(60)) {}
    });
    assert_eq!(finished.get(), RANKS);
    heap.bytes_current as usize / RANKS
}

#[test]
fn uneven_calls_whose_counts_keep_changing_stay_within_it() {
    // What both runs hold includes the simulator's own memory.
    let bytes = bytes_after_uneven_calls(64).saturating_sub(bytes_after_uneven_calls(1));
    assert!(bytes <= BUDGET_BYTES, "over the budget: {} KiB", bytes >> 10);
}
