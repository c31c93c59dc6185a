//! An all-to-all among ranks that queue for their cores, whatever start-up has read of the link. All times are virtual.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use shoal_plan::{Call, Collective, Flow, Layout, Machine};
use shoal_sim::cases::{Case, Placement};
use shoal_sim::traffic::{self, Traffic};
use shoal_sim::{Caller, Setup, Simulation, checker};

/// What start-up may read: a slow link, and loopback.
fn readings() -> [Machine; 2] {
    [12_500, 5_000_000].map(|link_bytes_per_ms| Machine {
        hop_ns: 20_000,
        link_bytes_per_ms,
        crowding: 64,
        ..Machine::default()
    })
}

#[test]
fn plans_are_exact() {
    for seed in 0..120 {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(rng.usize(2..40), rng);
        let block_bytes = rng.usize(1 << 10..2 << 10) << rng.usize(..8);
        // The fuller the job's nodes, the shorter this communicator's rings.
        let machine = Machine { node_ranks: 16 << rng.usize(..6), ..readings()[rng.usize(..2)] };
        let case = Case::new(layout.clone(), Collective::Alltoall, block_bytes).on(machine);
        for (name, plans) in case.candidates().filter(|(name, _)| name.starts_with("streamed")) {
            case.check(&plans).unwrap_or_else(|flaw| panic!("{name} fails for {case}\n{flaw}"));
        }
        let traffic = Traffic::random(layout.size(), layout.size() * block_bytes, rng);
        let calls = Vec::from_iter((0..layout.size()).map(|rank| traffic.call(rank)));
        let layout = Arc::new(layout);
        let plans = traffic::plans(&layout, &calls, &machine).unwrap();
        checker::check(&layout, &calls, &plans).unwrap_or_else(|flaw| panic!("{flaw}\n{layout:?}"));
    }
}

#[test]
fn two_full_nodes_trade_four_slabs_and_their_grants() {
    for machine in readings() {
        let case = Case::new(Layout::block(&[64; 4]), Collective::Alltoall, 384).on(machine);
        let (_, plans) = case.candidates().find(|(name, _)| name == "streamed:copies=2").unwrap();
        let messages = case.check(&plans).unwrap().messages;
        assert!(messages <= 4 * 3 * 2 * 4, "{messages} messages");
    }
}

/// The time of the second of two calls among three nodes of eight, over the least that their links allow. A link carries the
/// narrowest window in 6 ms, and `latency_ms` stands for the wait for a core.
fn slowdown(machine: Machine, latency_ms: u64, call: impl Fn(usize) -> Call) -> f64 {
    let mut setup = Setup { machine, ..Setup::new(&Layout::block(&[8; 3]), 1) };
    (setup.hardware.latency, setup.hardware.link_bytes_per_second) =
        (Duration::from_millis(latency_ms), 32e6);
    let longest = Cell::new(Duration::ZERO);
    let program = async |caller: Caller| {
        let (world, input) = (caller.world().await, vec![1; 24 * BLOCK_BYTES]);
        caller.finish(caller.collective(world, call(caller.me()), &input)).await.unwrap();
        let start = caller.now();
        caller.finish(caller.collective(world, call(caller.me()), &input)).await.unwrap();
        longest.set(longest.get().max(caller.now() - start));
        caller.run(shoal_engine::Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup, program).run(Duration::from_secs(600));
    longest.get().as_secs_f64() * 32e6 / (8 * 16 * BLOCK_BYTES) as f64
}

const BLOCK_BYTES: usize = 200_000;

#[test]
fn the_window_grows_until_the_link_is_full() {
    for machine in readings() {
        let times = slowdown(machine, 16, |_| Call::new(Collective::Alltoall, BLOCK_BYTES));
        assert!(times < 1.3, "{times:.2} times the link's time on {machine:?}");
    }
}

#[test]
fn the_window_of_an_alltoallv_s_stream_grows_too() {
    let traffic = Traffic::new(Flow::AllToAll, 24, |_, _| BLOCK_BYTES);
    // Its credit makes two hops, since its slabs are not each other's grants.
    let times = slowdown(readings()[0], 8, |rank| traffic.call(rank));
    assert!(times < 1.3, "{times:.2} times the link's time");
}
