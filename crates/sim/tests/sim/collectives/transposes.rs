//! The routes of an all-to-all on fast links: their plans, their repair, and who talks to whom.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{Engine, ErrorKind};
use shoal_plan::{Call, Collective, Flow, Layout, Machine, Rank};
use shoal_sim::cases::{Case, Placement, narrow_machine, with_single_copy};
use shoal_sim::traffic::{self, Traffic};
use shoal_sim::{Caller, Damage, Setup, Simulation, checker};

const LIMIT: Duration = Duration::from_secs(600);

fn fast_machine() -> Machine {
    with_single_copy(Machine { link_bytes_per_ms: 1_250_000, ..Machine::default() })
}

fn messages_of(layout: Layout, traffic: &Traffic) -> usize {
    let (calls, layout): (Vec<_>, _) =
        ((0..layout.size()).map(|rank| traffic.call(rank)).collect(), Arc::new(layout));
    let plans = traffic::plans(&layout, &calls, &fast_machine()).unwrap();
    checker::check(&layout, &calls, &plans).unwrap_or_else(|flaw| panic!("{flaw}\n{layout:?}")).messages
}

#[test]
fn plans_for_a_fast_link_are_exact() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(rng.usize(2..20), rng);
        let block_bytes = rng.usize(1 << 10..2 << 10) << rng.usize(..10);
        for collective in [Collective::Alltoall, Collective::Allgather] {
            let case = Case::new(layout.clone(), collective, block_bytes).on(Machine {
                crowding: rng.usize(1..3),
                node_ranks: rng.usize(..100),
                ..fast_machine()
            });
            for (name, plans) in case.candidates() {
                case.check(&plans).unwrap_or_else(|flaw| panic!("{name} fails for {case}\n{flaw}"));
            }
        }
        messages_of(layout.clone(), &Traffic::random(layout.size(), layout.size() * block_bytes, rng));
    }
}

/// Makes a call again and again with fresh data, while connections are reset and frames damaged.
fn assert_repaired(setup: Setup, traffic: &Traffic, call: impl Fn(Rank) -> Call) {
    const CALLS: u64 = 4;
    let (size, finished, saved_bytes) = (traffic.bytes.len(), Cell::new(0), Cell::new(0));
    let has_land = setup.hardware.habits.compresses;
    let inputs_of = |seed| {
        let (mut rng, mut inputs) =
            (Rng::with_seed(seed), Vec::from_iter(traffic.bytes.iter().map(|row| vec![0; row.iter().sum()])));
        inputs.iter_mut().for_each(|input| rng.fill(input));
        // Some frames shrink and some do not, so a posted receive meets both kinds in turn.
        // On a fast link, only a frame that is mostly land repays its coding.
        let regions = inputs.iter_mut().flat_map(|input| input.chunks_mut(250_000)).filter(|_| has_land);
        for stretch in regions.step_by(2).flat_map(|region| region.chunks_mut(9000)) {
            let coast = rng.usize(..=stretch.len() / 8);
            stretch[coast..].fill(0);
        }
        inputs
    };
    let inputs: Vec<_> = (0..CALLS).map(inputs_of).collect();
    let program = async |caller: Caller| {
        let (world, rank) = (caller.world().await, caller.me());
        for inputs in &inputs {
            let (_, output) =
                caller.finish(caller.collective(world, call(rank), &inputs[rank])).await.unwrap();
            assert!(output == traffic.output(inputs, rank), "rank {rank} is wrong");
        }
        saved_bytes.set(saved_bytes.get() + caller.with(|engine| engine.fabric().saved_bytes));
        finished.set(finished.get() + 1);
        caller.compute(LIMIT).await;
    };
    let (mut simulation, mut rng, mut faults) = (Simulation::new(&setup, program), Rng::with_seed(1), 0);
    while finished.get() < size && simulation.step(LIMIT) {
        let (a, b) = (rng.usize(..size), rng.usize(..size));
        // Ever more rarely, so that the calls can end.
        if rng.usize(..10 + faults) == 0 && a / 2 != b / 2 {
            faults += 1;
            if rng.bool() { simulation.reset(a, b) } else { simulation.damage(a, Damage::OneFrame) }
        }
    }
    assert!(finished.get() == size && faults >= 20, "{} ranks finished, in {faults} faults", finished.get());
    assert_eq!(saved_bytes.get() > 0, has_land);
}

fn pairs_of_ranks(machine: Machine, algorithm: Option<&str>) -> Setup {
    Setup { machine, algorithm: algorithm.map(str::to_owned), ..Setup::new(&Layout::block(&[2; 3]), 1) }
}

fn assert_alltoall_repaired(machine: Machine, algorithm: &str, block_bytes: usize) {
    let traffic = Traffic::new(Flow::AllToAll, 6, |_, _| block_bytes);
    assert_repaired(pairs_of_ranks(machine, Some(algorithm)), &traffic, |_| {
        Call::new(Collective::Alltoall, block_bytes)
    });
}

#[test]
fn compressed_frames_are_repaired_on_every_route() {
    for (machine, algorithm, block_bytes) in [
        (narrow_machine(40_000), "streamed", 200_000),
        (narrow_machine(40_000), "flat", 200_001),
        (fast_machine(), "streamed", 400_000),
        (fast_machine(), "flat", 800_000),
    ] {
        let mut setup = pairs_of_ranks(machine, Some(algorithm));
        (setup.hardware.habits.compresses, setup.hardware.habits.takes_zero_copy) = (true, true);
        let traffic = Traffic::new(Flow::AllToAll, 6, |_, _| block_bytes);
        assert_repaired(setup, &traffic, |_| Call::new(Collective::Alltoall, block_bytes));
    }
}

#[test]
fn packed_slabs_are_sent_again_from_their_slots() {
    assert_alltoall_repaired(narrow_machine(1000), "streamed", 50_001);
}

#[test]
fn slabs_that_their_senders_carry_are_repaired() {
    assert_alltoall_repaired(fast_machine(), "streamed", 400_001);
}

const BANDED: &str = "streamed:copies=2,banded=1";

#[test]
fn bands_are_exact_with_any_number_of_peers_left_over() {
    for seed in 0..40 {
        let rng = &mut Rng::with_seed(seed);
        let (nodes, most) = (5 + seed as usize / 2, [2, 5, 9, 14][seed as usize % 4]);
        let sizes =
            Vec::from_iter((0..nodes).map(|_| if seed % 3 == 0 { rng.usize(1..=most) } else { most }));
        let layout = if seed % 5 == 0 { Layout::cyclic(&sizes) } else { Layout::block(&sizes) };
        // Narrow windows make slabs each other's credit.
        let machine = narrow_machine(64 << rng.usize(..4));
        let case = Case::new(layout, Collective::Alltoall, rng.usize(1..100)).on(machine);
        let (_, plans) = case.candidates().find(|(name, _)| name == BANDED).unwrap();
        case.check(&plans).unwrap_or_else(|flaw| panic!("{case}\n{flaw}"));
    }
}

#[test]
fn bands_with_three_leaders_for_each_peer_are_exact() {
    for sizes in [vec![6; 8], vec![20; 15], vec![20, 6, 1, 20, 13, 19, 20, 7, 20, 20, 3, 20, 20, 20]] {
        let case = Case::new(Layout::block(&sizes), Collective::Alltoall, 24).on(narrow_machine(256));
        let (_, plans) = case.candidates().find(|(name, _)| name == BANDED).unwrap();
        case.check(&plans).unwrap_or_else(|flaw| panic!("{case}\n{flaw}"));
    }
}

#[test]
fn bands_are_repaired() {
    let (machine, traffic) = (narrow_machine(1000), Traffic::new(Flow::AllToAll, 16, |_, _| 10_001));
    let setup =
        Setup { machine, algorithm: Some(BANDED.to_owned()), ..Setup::new(&Layout::block(&[2; 8]), 1) };
    assert_repaired(setup, &traffic, |_| Call::new(Collective::Alltoall, 10_001));
}

/// Dozens of ranks to a core, on nodes so full that a communicator of a few has short rings.
fn crowded(machine: Machine, node_ranks: usize) -> Machine {
    Machine { crowding: 64, node_ranks, ..machine }
}

#[test]
fn slabs_of_ranks_that_queue_for_their_cores_are_repaired() {
    // With grants and without, and then unpacked.
    assert_alltoall_repaired(crowded(Machine::default(), 64), "streamed", 200_001);
    assert_alltoall_repaired(crowded(Machine::default(), 2), "streamed", 400_001);
    assert_alltoall_repaired(crowded(fast_machine(), 64), "streamed", 400_001);
}

#[test]
fn direct_pieces_of_several_frames_are_repaired() {
    assert_alltoall_repaired(Machine { link_bytes_per_ms: 12_500_000, ..fast_machine() }, "flat", 1_100_001);
}

#[test]
fn direct_blocks_that_a_barrier_has_granted_are_repaired() {
    assert_alltoall_repaired(Machine { crowding: 8, ..fast_machine() }, "flat", 300_001);
}

#[test]
fn an_alltoallv_that_takes_both_routes_is_repaired() {
    let traffic =
        Traffic::new(Flow::AllToAll, 6, |from, to| [0, 20_001, 600_001][(from + 2 * to + from * to) % 3]);
    assert_repaired(pairs_of_ranks(fast_machine(), None), &traffic, |rank| traffic.call(rank));
}

/// On three nodes of four: the first has a hot rank, the second gets short blocks, and the third a few longer ones.
fn hot_rank() -> Traffic {
    Traffic::new(Flow::AllToAll, 12, |from, to| match to {
        2 => 150_001,
        0..8 => 101,
        _ => 20_001 * usize::from(from % 4 == to % 4),
    })
}

fn nodes_of_four() -> Setup {
    Setup { machine: fast_machine(), ..Setup::new(&Layout::block(&[4; 3]), 1) }
}

#[test]
fn an_alltoallv_with_a_hot_rank_is_repaired() {
    let traffic = hot_rank();
    messages_of(Layout::block(&[4; 3]), &traffic);
    assert_repaired(nodes_of_four(), &traffic, |rank| traffic.call(rank));
}

#[test]
fn a_few_short_blocks_go_directly_and_need_no_grants() {
    let traffic =
        Traffic::new(Flow::AllToAll, 48, |from, to| if to == (from + 16) % 48 { 10_000 } else { 0 });
    assert_eq!(messages_of(Layout::block(&[16; 3]), &traffic), 48 + 3 * 2);
}

#[test]
fn nodes_that_choose_different_routes_for_their_counts_fail_the_call() {
    for (from, to, bytes) in [(5, 2, 8), (5, 0, 900_000), (1, 6, 900_000), (1, 9, 0), (1, 10, 900_000)] {
        for knower in [from, to] {
            let (usual, mut odd, errors) = (hot_rank(), hot_rank(), Cell::new(0));
            odd.bytes[from][to] = bytes;
            let program = async |caller: Caller| {
                let (world, rank) = (caller.world().await, caller.me());
                let call = if rank == knower { &odd } else { &usual }.call(rank);
                let input = vec![0; call.input_bytes(rank, 12)];
                let outcome = caller.finish(caller.collective(world, call, &input)).await;
                assert!(outcome.is_err() || rank != to);
                let error = caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
                errors.set(errors.get() + usize::from(error.kind == ErrorKind::Mismatch));
                caller.run(Engine::finalize).await.unwrap();
            };
            Simulation::new(&nodes_of_four(), program).run(Duration::from_secs(600));
            assert_eq!(errors.get(), 12);
        }
    }
}

fn ring(size: usize) -> Traffic {
    Traffic::new(Flow::AllToAll, size, |from, to| if to == (from + 1) % size { 100 } else { 0 })
}

#[test]
fn an_alltoallv_with_few_neighbours_talks_only_to_those_beside_its_barrier() {
    // The barrier among 64 nodes is two rounds with seven others.
    assert_eq!(messages_of(Layout::block(&[2; 64]), &ring(128)), 64 * (1 + 2 * 7));
}

#[test]
fn a_block_between_nodes_that_only_one_end_knows_of_fails_the_call_everywhere_and_is_named() {
    let layout = Layout::block(&[2; 10]);
    for (bytes, knower) in [(8, 5), (8, 14), (500_000, 5), (500_000, 14)] {
        let (mut odd, errors) = (ring(20), RefCell::new(Vec::new()));
        odd.bytes[5][14] = bytes;
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            let call = if rank == knower { odd.call(rank) } else { ring(20).call(rank) };
            let input = vec![0; call.input_bytes(rank, 20)];
            let error = caller.finish(caller.collective(world, call, &input)).await.unwrap_err();
            errors.borrow_mut().push(error);
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup { machine: fast_machine(), ..Setup::new(&layout, 1) }, program).run(LIMIT);
        assert_eq!(errors.borrow().len(), 20);
        for error in errors.take() {
            assert_eq!(error.kind, ErrorKind::Mismatch);
            assert!(
                error.to_string().contains("from node node2 are not those expected on node node7"),
                "{error}"
            );
        }
    }
}
