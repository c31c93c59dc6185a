//! The private memory that a transpose takes while it runs, that plans keep, and that a rank of the largest job holds.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Call, Collective, CountExchange, Counts, Flow, Layout, Machine, Reduction, choose};
use shoal_sim::fabric::Hardware;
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

/// What the simulation holds for each rank after so many long all-to-alls on a slow link, each with other counts.
fn bytes_after_long_uneven_calls(calls: usize) -> usize {
    const RANKS: usize = 6;
    let finished = Cell::new(0);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        for number in 0..calls {
            let call = traffic::call(Flow::AllToAll, RANKS, caller.me(), |_, _| (1 << 20) - number);
            let input = vec![7; call.input_bytes(caller.me(), RANKS)];
            caller.finish(caller.collective(world, call, &input)).await.unwrap();
        }
        finished.set(finished.get() + 1);
        caller.compute(Duration::from_secs(100)).await;
    };
    let machine = Machine { link_bytes_per_ms: 125_000, hop_ns: 20_000, ..Machine::default() };
    let mut simulation =
        Simulation::new(&Setup { machine, ..Setup::new(&Layout::block(&[2; 3]), 1) }, program);
    let heap = allocation_counter::measure(|| {
        while finished.get() < RANKS && simulation.step(Duration::from_secs(60)) {}
    });
    assert_eq!(finished.get(), RANKS);
    heap.bytes_current as usize / RANKS
}

#[test]
fn plans_with_tables_of_slabs_do_not_pile_up() {
    let bytes = bytes_after_long_uneven_calls(20).saturating_sub(bytes_after_long_uneven_calls(4));
    assert!(bytes <= 128 << 10, "16 more calls have left {} KiB", bytes >> 10);
}

/// Each step is a halo exchange and a barrier. After the error, the ranks shrink and meet again. Then each is weighed.
fn stepping_resumes_in_time(nodes: usize, each: usize) {
    const PROMISED: Duration = Duration::from_secs(10);
    const LIMIT: Duration = Duration::from_secs(15);
    const ENTRY_AT: Duration = Duration::from_secs(1);
    const FAULT_AT: Duration = Duration::from_millis(2250);
    const STEP: Duration = Duration::from_millis(1500);
    let (layout, victim) = (Layout::block(&vec![each; nodes]), nodes / 2);
    let [errors, resumptions] = [(); 2].map(|()| Cell::new(0));
    let count = |counter: &Cell<usize>, what: &str, now: Duration, limit: Duration| {
        assert!((FAULT_AT..=FAULT_AT + limit).contains(&now), "{what} at {now:.1?}");
        counter.set(counter.get() + 1);
        if counter.get() == layout.size() - each {
            println!("{nodes}x{each}, a paused node: the last {what} after {:.1?}", now - FAULT_AT);
        }
    };
    let program = async |caller: Caller| {
        caller.compute(ENTRY_AT).await;
        let world = caller.world().await;
        let meet = |comm| caller.finish(caller.collective(comm, Call::BARRIER, &[]));
        while caller.exchange_halos(each).await.is_ok() && meet(world).await.is_ok() {
            caller.compute(STEP).await;
        }
        count(&errors, "error", caller.now(), PROMISED);
        caller.with(|engine| engine.revoke(world));
        let Ok(Outcome::Created(rest)) = caller.run(|engine| engine.shrink(world)).await else {
            panic!("the shrink has failed")
        };
        assert_eq!(caller.place_in(rest).1, layout.size() - each);
        meet(rest).await.unwrap();
        count(&resumptions, "resumption", caller.now(), LIMIT);
        caller.compute(2 * LIMIT).await;
    };
    let hardware = Hardware { tick: Duration::from_millis(100), ..Hardware::default() };
    let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(&layout, 1) }, program);
    while simulation.step(FAULT_AT) {}
    layout.ranks_on(victim).for_each(|rank| simulation.set_paused(rank, true));
    while resumptions.get() < layout.size() - each {
        assert!(simulation.step(FAULT_AT + 2 * LIMIT), "stepping has not resumed");
    }
    let weigh = |process| -allocation_counter::measure(|| drop(process)).bytes_current as usize;
    let mut weights: Vec<_> = simulation.into_processes().map(weigh).collect();
    weights.sort_unstable();
    let (median_bytes, most_bytes) = (weights[weights.len() / 2], weights[weights.len() - 1]);
    println!("the median rank holds {} KiB, and the heaviest {}", median_bytes >> 10, most_bytes >> 10);
    assert!(0 < median_bytes && most_bytes <= BUDGET_BYTES);
}

#[test]
fn stepping_resumes_on_a_few_dozen_nodes() {
    stepping_resumes_in_time(40, 4);
}

#[test]
#[ignore = "takes 50 GB"]
fn stepping_resumes_among_196_608_ranks_at_full_size() {
    stepping_resumes_in_time(1024, 192);
}

/// A rank holds its plan, and one round of each strand.
#[test]
fn the_plans_of_a_step_and_a_transpose_are_small_among_196_608_ranks() {
    let layout = Arc::new(Layout::block(&[192; 1024]));
    let machine = Machine { hop_ns: 50_000, link_bytes_per_ms: 25_000_000, ..Machine::default() };
    let sum = Collective::Allreduce(Reduction { element_bytes: 8, ordered: true });
    for call in [Call::new(sum, 8), Call::new(Collective::Alltoall, 256)] {
        let candidate = choose(&layout, &call, &machine, None);
        let hold = |rank| {
            let plan = candidate.plan(rank);
            let mut rounds = vec![Vec::new(); plan.strands.len()];
            for (strand, steps) in plan.strands.iter().zip(&mut rounds) {
                (0..strand.rounds()).for_each(|round| strand.write_round(round, steps));
            }
        };
        let kib = [0, 100, 196_607].map(|rank| allocation_counter::measure(|| hold(rank)).bytes_max >> 10);
        println!("{:?}: {kib:?} KiB", call.collective);
        assert!(kib.iter().all(|&kib| kib < 256));
    }
}

/// Every rank sends an image to its partner. The listings that it sends and gets count, and so does the plan of that.
#[test]
fn a_checkpoints_copy_takes_little_beyond_the_images_among_196_608_ranks() {
    const LOCALS: usize = 192;
    let layout = Arc::new(Layout::block(&[LOCALS; 1024]));
    let machine = Machine { hop_ns: 50_000, link_bytes_per_ms: 25_000_000, ..Machine::default() };
    let size = layout.size();
    let exchange = |rank: usize| {
        let partner = (rank + size / 2) % size;
        let counts = Counts::listed(2 * size, &[(partner, 48 << 20), (size + partner, 48 << 20)].into());
        CountExchange::new(&layout, &Call::vector_coll(Flow::AllToAll, counts), rank, &machine)
    };
    let listing = |rank| exchange(rank).listing(2, true).expect("two blocks are few");
    let for_first = |rank| listing(rank).chunks(listing(0).len() / LOCALS).next().unwrap().to_vec();
    let listings: Vec<_> = (0..LOCALS).flat_map(for_first).collect();
    let heap = allocation_counter::measure(|| {
        let call = Call::new(Collective::Alltoall, size_of_val(&listings[..]) / LOCALS);
        let prelude = choose(&Arc::new(Layout::block(&[LOCALS])), &call, &machine, None).plan(0);
        let _buffers = (listing(0), listings.clone(), listings.clone(), vec![0u8; prelude.scratch_bytes]);
        let plans = [prelude, exchange(0).plan_from_listings(&listings).unwrap()];
        let mut rounds = Vec::new();
        for strand in plans.iter().flat_map(|plan| &plan.strands) {
            let mut steps = Vec::new();
            for round in 0..strand.rounds() {
                steps.clear();
                strand.write_round(round, &mut steps);
            }
            rounds.push(steps);
        }
    });
    println!("{} KiB", heap.bytes_max >> 10);
    assert!(heap.bytes_max < 256 << 10);
}
