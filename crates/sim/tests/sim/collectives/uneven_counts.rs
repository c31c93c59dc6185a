//! Alltoallv, gatherv and scatterv: their plans under the checker, and the engine that makes and runs them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, ErrorKind};
use shoal_plan::{Call, Collective, Flow, Layout, Machine, Plan};
use shoal_sim::cases::{Placement, narrow_machine, with_single_copy};
use shoal_sim::checker::{self, Proof};
use shoal_sim::fabric::Hardware;
use shoal_sim::traffic::{self, Traffic};
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(600);

fn prove(layout: Layout, traffic: &Traffic, machine: &Machine) -> Proof {
    let (calls, layout): (Vec<_>, _) =
        ((0..layout.size()).map(|rank| traffic.call(rank)).collect(), Arc::new(layout));
    let plans = traffic::plans(&layout, &calls, machine).unwrap();
    checker::check(&layout, &calls, &plans).unwrap_or_else(|flaw| panic!("{flaw}\n{layout:?}\n{machine:?}"))
}

fn random_machine(rng: &mut Rng) -> Machine {
    let machine = [Machine::default(), narrow_machine(2048), narrow_machine(100)][rng.usize(..3)];
    Machine { crowding: rng.usize(1..4), ..machine }
}

fn random_inputs(traffic: &Traffic, rng: &mut Rng) -> Vec<Vec<u8>> {
    let mut inputs: Vec<_> = traffic.bytes.iter().map(|row| vec![0; row.iter().sum()]).collect();
    inputs.iter_mut().for_each(|input| rng.fill(input));
    inputs
}

#[test]
fn plans_are_right_for_any_counts_on_any_layout() {
    (0..3000u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (layout, machine) =
            (Placement::ALL[seed as usize % 4].layout(1 + seed as usize / 4 % 40, rng), random_machine(rng));
        // Enough to go round every ring several times.
        let traffic = Traffic::random(layout.size(), 4 * machine.link_bytes_per_ms, rng);
        prove(layout, &traffic, &machine);
    });
}

#[test]
fn plans_that_lend_are_right_too() {
    let exposes = |seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let (layout, machine) = (
            Placement::ALL[seed as usize % 4].layout(rng.usize(3..20), rng),
            with_single_copy(Machine::default()),
        );
        let traffic = Traffic::random(layout.size(), 2 << 20, rng);
        prove(layout.clone(), &traffic, &machine) != prove(layout, &traffic, &Machine::default())
    };
    assert!((0..600u64).into_par_iter().filter(|&seed| exposes(seed)).count() > 50);
}

/// A few nodes or many, whose ranks each send up to three blocks: anywhere, on their own node, or to themselves.
fn sparse_case(rng: &mut Rng) -> (Layout, Traffic) {
    let sizes: Vec<_> = (0..rng.usize(3..40)).map(|_| rng.usize(1..=3)).collect();
    let layout = if rng.bool() { Layout::block(&sizes) } else { Layout::cyclic(&sizes) };
    let mut traffic = Traffic::new(Flow::AllToAll, layout.size(), |_, _| 0);
    let (most_blocks, most_bytes) = (rng.usize(1..=3), [100, 50_000, 500_000][rng.usize(..3)]);
    for (from, row) in traffic.bytes.iter_mut().enumerate() {
        for _ in 0..rng.usize(..=most_blocks) {
            let near = layout.rank_at(layout.node_of(from), 0);
            row[if rng.u8(..4) == 0 { near } else { rng.usize(..layout.size()) }] = rng.usize(..most_bytes);
        }
    }
    (layout, traffic)
}

#[test]
fn listing_a_few_blocks_gives_the_same_plan_as_adding_up_all() {
    let steps = |plan: &Plan| {
        let mut strands = vec![Vec::new(); plan.strands.len()];
        for (strand, steps) in plan.strands.iter().zip(&mut strands) {
            (0..strand.rounds()).for_each(|round| strand.write_round(round, steps));
        }
        (strands, plan.scratch_bytes, plan.shared_bytes, plan.staging_bytes)
    };
    let compare = |seed| {
        let rng = &mut Rng::with_seed(seed);
        let ((layout, traffic), machine) = (sparse_case(rng), with_single_copy(narrow_machine(8192)));
        let calls: Vec<_> = (0..layout.size()).map(|rank| traffic.call(rank)).collect();
        let layout = Arc::new(layout);
        let added = traffic::plans(&layout, &calls, &machine).unwrap();
        let calls = if rng.bool() { calls.iter().map(traffic::listed).collect() } else { calls };
        let listed = traffic::plans_from_listings(&layout, &calls, &machine);
        let pairs = added.iter().zip(&listed).filter_map(|(added, listed)| Some((added, listed.as_ref()?)));
        pairs.map(|(added, listed)| assert!(steps(added) == steps(listed), "seed {seed}")).count()
    };
    assert!((0..300u64).into_par_iter().map(compare).sum::<usize>() > 3000);
}

/// Some nodes list and others add up, as their own ranks' blocks allow.
#[test]
fn the_engine_gives_the_reference_for_a_few_blocks_and_finds_a_wrong_count() {
    (0..100u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (layout, traffic) = sparse_case(rng);
        let (inputs, mut wrong) = (random_inputs(&traffic, rng), traffic.clone());
        let victim = rng.usize(..layout.size());
        wrong.bytes[rng.usize(..layout.size())][victim] += 1;
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            for call in [traffic.call(rank), traffic::listed(&traffic.call(rank))] {
                let (_, output) = caller.finish(caller.collective(world, call, &inputs[rank])).await.unwrap();
                assert!(output == traffic.output(&inputs, rank), "seed {seed}: rank {rank} is wrong");
            }
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            caller.compute(Duration::from_millis(100)).await;
            let call = traffic::listed(&if rank == victim { &wrong } else { &traffic }.call(rank));
            let input = vec![0; call.input_bytes(rank, layout.size())];
            let is_self = rank == victim && input.len() != inputs[rank].len();
            let result = caller.finish(caller.collective(world, call, &input)).await;
            assert!(rank != victim || is_self || result.is_err(), "seed {seed}");
        };
        let hardware = Hardware { single_copy: true, ..Hardware::default() };
        let machine = with_single_copy(Machine::default());
        Simulation::new(&Setup { hardware, machine, ..Setup::new(&layout, seed) }, program).run(LIMIT);
    });
}

#[test]
fn a_small_call_is_one_message_for_each_pair_of_nodes() {
    let traffic = Traffic::new(Flow::AllToAll, 1024, |from, to| (from + to) % 3);
    assert_eq!(prove(Layout::cyclic(&[32; 32]), &traffic, &Machine::default()).messages, 32 * 31);
}

#[test]
fn the_engine_gives_the_reference_as_counts_change_and_recur() {
    (0..400u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (size, machine) = (1 + seed as usize / 4 % 16, with_single_copy(random_machine(rng)));
        let layout = Placement::ALL[seed as usize % 4].layout(size, rng);
        // Some runs have more kinds of call than there are kept plans.
        let (kinds, rank_bytes) = if seed % 16 == 0 { (70, 100) } else { (3, machine.link_bytes_per_ms / 2) };
        let mut traffics: Vec<_> = (0..kinds).map(|_| Traffic::random(size, rank_bytes, rng)).collect();
        // Only two ranks can tell this from the first.
        traffics.push(traffics[0].clone());
        let (from, to) =
            (rng.usize(traffics[0].flow.senders(size)), rng.usize(traffics[0].flow.receivers(size)));
        traffics[kinds].bytes[from][to] += 1;
        let jobs: Vec<_> = (0..3 * kinds)
            .map(|_| &traffics[rng.usize(..=kinds)])
            .map(|it| (it, random_inputs(it, &mut Rng::with_seed(seed))))
            .collect();
        let hardware = Hardware { single_copy: true, ..Hardware::random(rng) };
        let program = async |caller: Caller| {
            let (world, rank, mut whim) =
                (caller.world().await, caller.me(), Rng::with_seed(seed + caller.me() as u64));
            for batch in jobs.chunks(3) {
                caller.compute(Duration::from_micros(whim.u64(..500))).await;
                let start = |(traffic, inputs): &(&Traffic, Vec<Vec<u8>>)| {
                    caller.collective(world, traffic.call(rank), &inputs[rank])
                };
                let pending: Vec<_> = batch.iter().map(start).collect();
                let other = caller.collective(
                    world,
                    Call::new(Collective::Broadcast { root: 0 }, 40_000),
                    &[7; 40_000],
                );
                for (pending, (traffic, inputs)) in pending.into_iter().zip(batch) {
                    let (_, output) = caller.finish(pending).await.unwrap();
                    assert!(output == traffic.output(inputs, rank), "seed {seed}: rank {rank} is wrong");
                }
                assert_eq!(caller.finish(other).await.unwrap().1, [7; 40_000]);
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup { hardware, machine, ..Setup::new(&layout, seed) }, program).run(LIMIT);
    });
}

#[test]
fn a_receiver_that_expects_another_count_gets_an_error_even_if_totals_agree() {
    (0..600u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (size, machine) = (rng.usize(2..12), random_machine(rng));
        let layout = Placement::ALL[seed as usize % 4].layout(size, rng);
        let sent = Traffic::random(size, machine.link_bytes_per_ms / 8, rng);
        let (inputs, mut expected) = (random_inputs(&sent, rng), sent.clone());
        let (senders, victim) = (sent.flow.senders(size), rng.usize(sent.flow.receivers(size)));
        let (from, other) = (rng.usize(senders.clone()), rng.usize(senders));
        // What it wrongly expects of one sender, it may leave out of another's.
        let bytes = if from == other { 0 } else { std::mem::take(&mut expected.bytes[other][victim]) };
        expected.bytes[from][victim] += if bytes > 0 { bytes } else { 1 << rng.usize(..17) };
        let sends_to_itself = sent.flow.senders(size).contains(&victim);
        let mut sizes: Vec<_> =
            expected.call(victim).counts.offsets().windows(2).map(|ends| ends[1] - ends[0]).collect();
        if sends_to_itself {
            sizes[victim - sent.flow.receivers(size).start] = sent.bytes[victim][victim];
        }
        let wrong = Call { counts: sizes.into_iter().collect(), ..sent.call(victim) };
        let errors = RefCell::new(Vec::new());
        let program = async |caller: Caller, finalizes: bool| {
            let (world, rank) = (caller.world().await, caller.me());
            // The right counts come first, so that the others have a plan for them.
            for call in [sent.call(rank), if rank == victim { wrong.clone() } else { sent.call(rank) }] {
                let is_right = call == sent.call(rank);
                if let Ok((_, output)) = caller.finish(caller.collective(world, call, &inputs[rank])).await {
                    assert!(is_right && output == sent.output(&inputs, rank), "seed {seed}: rank {rank}");
                }
            }
            let error = caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
            errors.borrow_mut().push(error.kind);
            if finalizes {
                caller.run(Engine::finalize).await.unwrap();
            }
        };
        let setup = Setup { hardware: Hardware::random(rng), machine, ..Setup::new(&layout, seed) };
        Simulation::new(&setup, |caller| program(caller, true)).run(LIMIT);
        assert_eq!(errors.take(), vec![ErrorKind::Mismatch; size], "seed {seed}");
        // A process that simply ends is a second fault, which others may hear of first.
        Simulation::new(&setup, |caller| program(caller, false)).run(LIMIT);
        let errors = errors.take();
        assert!(errors.len() == size && errors[0] == ErrorKind::Mismatch, "seed {seed}: {errors:?}");
        assert!(errors.iter().all(|kind| matches!(kind, ErrorKind::Mismatch | ErrorKind::ProcessFailed)));
    });
}

#[test]
fn a_rank_that_makes_another_call_fails_it_everywhere() {
    (0..200u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let size = rng.usize(2..10);
        let (layout, odd) = (Placement::ALL[seed as usize % 4].layout(size, rng), rng.usize(..size));
        let flows = [Flow::AllToAll, Flow::To(0), Flow::To(1), Flow::From(0)];
        let mut calls = Vec::from(flows.map(|flow| Ok(Traffic::new(flow, size, |_, _| 8))));
        calls.extend([8, 40_000].map(|bytes| Err(Call::new(Collective::Allgather, bytes))));
        rng.shuffle(&mut calls);
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            let call = calls[usize::from(rank == odd)].as_ref().map_or_else(Call::clone, |it| it.call(rank));
            let error = caller.finish(caller.collective(world, call, &[0; 40_000])).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Mismatch, "seed {seed}: {error}");
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&layout, seed), program).run(LIMIT);
    });
}

#[test]
fn after_a_fault_every_survivor_gets_exact_results_and_then_an_error_in_time() {
    (0..300u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (size, machine) = (rng.usize(2..10), with_single_copy(random_machine(rng)));
        let layout = Placement::ALL[seed as usize % 4].layout(size, rng);
        let traffics = [(); 4].map(|()| Traffic::random(size, machine.link_bytes_per_ms, rng));
        let jobs = traffics.map(|traffic| (random_inputs(&traffic, rng), traffic));
        let (victim, fault_at) = (rng.usize(..size), Duration::from_micros(rng.u64(..8000)));
        let failed = RefCell::new(BTreeSet::new());
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            let mut jobs = jobs.iter().cycle();
            let error = loop {
                let (inputs, traffic) = jobs.next().unwrap();
                match caller.finish(caller.collective(world, traffic.call(rank), &inputs[rank])).await {
                    Ok((_, output)) => assert!(output == traffic.output(inputs, rank), "seed {seed}"),
                    Err(error) => break error,
                }
            };
            assert_eq!(error.kind, ErrorKind::ProcessFailed, "seed {seed}");
            failed.borrow_mut().insert(rank);
            // It stays, so that nobody learns of the fault from its exit.
            caller.compute(LIMIT).await;
        };
        let hardware = Hardware { single_copy: true, ..Hardware::random(rng) };
        let mut simulation =
            Simulation::new(&Setup { hardware, machine, ..Setup::new(&layout, seed) }, program);
        while simulation.step(fault_at) {}
        let (node, mut survivors) = (layout.node_of(victim), BTreeSet::from_iter(0..size));
        match seed / 4 % 3 {
            0 if layout.nodes() > 1 => (0..layout.nodes())
                .filter(|&other| other != node)
                .for_each(|other| simulation.set_cut(node, other, true)),
            fault => {
                survivors.remove(&victim);
                if fault == 1 { simulation.set_paused(victim, true) } else { simulation.kill(victim) }
            }
        }
        while simulation.step(fault_at + Duration::from_secs(10)) {}
        assert_eq!(*failed.borrow(), survivors, "seed {seed}");
    });
}
