//! Every algorithm, run by the production engine on real bytes, gives the serial reference.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, ErrorKind, Outcome};
use shoal_plan::{ALGORITHMS, Call, Collective, Layout, Machine};
use shoal_sim::cases::{
    Case, Placement, SINGLE_COPY_RANKS, call_of_about, narrow_machine, partial, rooted_at, rootless,
    with_single_copy,
};
use shoal_sim::fabric::Hardware;
use shoal_sim::reference::{self, Operator};
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(600);

/// One call, and what each rank brings to it.
struct Job {
    case: Case,
    inputs: Vec<Vec<u8>>,
}

impl Job {
    fn new(mut case: Case, rng: &mut Rng) -> Self {
        if case.calls[0].collective == Collective::Alltoall {
            case.calls.iter_mut().for_each(|call| call.in_place = rng.bool());
        }
        let (call, size) = (&case.calls[0], case.layout.size());
        let mut inputs: Vec<_> = (0..size).map(|rank| vec![0; call.contribution_bytes(rank, size)]).collect();
        inputs.iter_mut().for_each(|input| rng.fill(input));
        Self { case, inputs }
    }

    /// Starts all of `jobs`, and then checks each.
    async fn run_together(caller: &Caller, jobs: &[Self]) {
        let (world, rank) = (caller.world().await, caller.me());
        let start = |job: &Self| caller.collective(world, job.case.calls[rank].clone(), &job.inputs[rank]);
        for (pending, Self { case, inputs }) in
            jobs.iter().map(start).collect::<Vec<_>>().into_iter().zip(jobs)
        {
            let (_, output) = caller.finish(pending).await.unwrap_or_else(|error| panic!("{error}\n{case}"));
            assert!(
                output == reference::output(&case.calls[rank], inputs, rank),
                "rank {rank} is wrong in {case}"
            );
        }
    }
}

fn random_case(layout: &Layout, collective: Collective, machine: Machine, rng: &mut Rng) -> Case {
    let blocks =
        if matches!(collective, Collective::Allgather | Collective::Alltoall) { layout.size() } else { 1 };
    let elements = [0, 1, rng.usize(2..100), rng.usize(4_000..12_000) / blocks][rng.usize(..4)];
    let elements = if collective == Collective::Barrier {
        0
    } else {
        elements * Operator::ELEMENT_BYTES / collective.element_bytes()
    };
    Case::of(layout.clone(), call_of_about(collective, elements, layout.size(), rng))
        .on(machine)
        .in_place(|| rng.bool())
}

fn every_collective(root: usize) -> Vec<Collective> {
    rootless().into_iter().chain(rooted_at(root)).chain(partial(root)).collect()
}

fn random_machine(rng: &mut Rng) -> Machine {
    if rng.bool() { Machine::default() } else { narrow_machine(2048) }
}

/// Each rank leaves the short path after a few polls, so the executor takes calls over at every kind of step.
#[test]
fn calls_that_begin_on_the_short_path_give_the_reference_and_find_a_mismatch() {
    (0..24).into_par_iter().for_each(|seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(2 + seed as usize / 4, rng);
        let mut jobs = Vec::new();
        for collective in every_collective(rng.usize(..layout.size())) {
            let case = random_case(&layout, collective, Machine::default(), rng);
            jobs.extend([(); 3].map(|()| Job::new(case.clone(), rng)));
        }
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            let mut rng = Rng::with_seed(seed << 8 | rank as u64);
            for Job { case, inputs } in &jobs {
                let call = &case.calls[rank];
                let pending = caller.short_collective(world, call.clone(), &inputs[rank], rng.usize(..4));
                let (_, output) =
                    caller.finish(pending).await.unwrap_or_else(|error| panic!("{error}\n{case}"));
                assert!(output == reference::output(call, inputs, rank), "rank {rank} is wrong in {case}");
            }
            // A mismatch would also fail the calls that slower ranks are still in.
            caller.compute(Duration::from_secs(1)).await;
            let odd = Call::new(Collective::Allgather, if rank == 1 { 8 } else { 4 });
            let error = caller.finish(caller.short_collective(world, odd, &[0; 8], 3)).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Mismatch, "{error}");
            caller.run(Engine::finalize).await.unwrap();
        };
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&layout, seed) };
        Simulation::new(&setup, program).run(LIMIT);
    });
}

/// Calls recur, so that they find their plans. Ranks differ in how they make each, and in how long they compute before it.
#[test]
fn calls_of_any_kind_and_size_can_follow_each_other() {
    (0..48).into_par_iter().for_each(|seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(2 + seed as usize / 4, rng);
        let draw = |collective| Job::new(random_case(&layout, collective, Machine::default(), rng), rng);
        let jobs: Vec<_> =
            [every_collective(0), every_collective(1)].concat().into_iter().map(draw).collect();
        let order: Vec<_> = (0..120).map(|_| &jobs[rng.usize(..jobs.len())]).collect();
        let program = async |caller: Caller| {
            let (world, rank) = (caller.world().await, caller.me());
            let mut rng = Rng::with_seed(seed << 8 | rank as u64);
            for Job { case, inputs } in order.iter().copied() {
                let call = &case.calls[rank];
                caller.compute(Duration::from_micros(rng.u64(..4).pow(5))).await;
                let pending = match rng.usize(..4) {
                    0 => caller.guarding(true, world, call.clone(), &inputs[rank]),
                    polls => caller.short_collective(world, call.clone(), &inputs[rank], polls),
                };
                let (_, output) =
                    caller.finish(pending).await.unwrap_or_else(|error| panic!("{error}\n{case}"));
                assert!(output == reference::output(call, inputs, rank), "rank {rank} is wrong in {case}");
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        let mut hardware = Hardware::random(rng);
        hardware.habits.has_other_callers = rng.bool();
        Simulation::new(&Setup { hardware, ..Setup::new(&layout, seed) }, program).run(LIMIT);
    });
}

#[test]
fn every_algorithm_gives_the_reference_through_the_engine() {
    let run = |seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(1 + seed as usize / 4 % 24, rng);
        let mut algorithms = Vec::new();
        for collective in every_collective(rng.usize(..layout.size())) {
            let case = random_case(&layout, collective, random_machine(rng), rng);
            // Three calls, since the third reuses the shared space of the first.
            let jobs = [(); 3].map(|()| Job::new(case.clone(), rng));
            for (name, _) in case.candidates() {
                let (hardware, algorithm) = (Hardware::random(rng), Some(name.clone()));
                let setup = Setup { hardware, algorithm, machine: case.machine, ..Setup::new(&layout, seed) };
                let program = async |caller: Caller| {
                    Job::run_together(&caller, &jobs).await;
                    caller.run(Engine::finalize).await.unwrap();
                };
                Simulation::new(&setup, program).run(LIMIT);
                algorithms.extend(name.split(':').next().map(str::to_owned));
            }
        }
        algorithms
    };
    let algorithms: BTreeSet<_> = (0..192u64).into_par_iter().flat_map_iter(run).collect();
    assert_eq!(algorithms, ALGORITHMS.iter().map(|algorithm| algorithm.name().to_owned()).collect());
}

#[test]
fn reading_lent_buffers_gives_the_reference() {
    read_exposed_buffers(false);
}

#[test]
fn so_it_does_when_the_system_refuses_every_read() {
    read_exposed_buffers(true);
}

fn read_exposed_buffers(refuses_reads: bool) {
    (0..200u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (size, machine) = (rng.usize(2..10), with_single_copy(random_machine(rng)));
        let (collective, exposer, layout) = match seed % 3 {
            0 => (Collective::Alltoall, SINGLE_COPY_RANKS[0], Placement::Random.layout(size, rng)),
            1 => (Collective::Allgather, SINGLE_COPY_RANKS[0], Placement::Random.layout(size, rng)),
            _ => (
                Collective::Broadcast { root: rng.usize(..size) },
                SINGLE_COPY_RANKS[1],
                Layout::block(&[size]),
            ),
        };
        // The largest is read in several pieces.
        let bytes = if seed < 12 { 600_001 } else { rng.usize(1..5000) };
        let case = Case::new(layout.clone(), collective, bytes).on(machine).in_place(|| rng.bool());
        assert_eq!(case.candidates().any(|(name, _)| name == exposer), layout.most_locals() > 1);
        let jobs = [(); 3].map(|()| Job::new(case.clone(), rng));
        let hardware = Hardware { single_copy: true, refuses_reads, ..Hardware::random(rng) };
        let setup =
            Setup { hardware, algorithm: Some(exposer.to_owned()), machine, ..Setup::new(&layout, seed) };
        let program = async |caller: Caller| {
            Job::run_together(&caller, &jobs).await;
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&setup, program).run(LIMIT);
    });
}

#[test]
fn calls_of_all_kinds_overlap_and_progress_while_ranks_compute() {
    (0..300u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (layout, machine) =
            (Placement::ALL[seed as usize % 4].layout(rng.usize(2..16), rng), random_machine(rng));
        let mut collectives = every_collective(rng.usize(..layout.size()));
        collectives.extend_from_within(..);
        rng.shuffle(&mut collectives);
        let jobs: Vec<_> = collectives
            .into_iter()
            .map(|each| Job::new(random_case(&layout, each, machine, rng), rng))
            .collect();
        let setup = Setup { hardware: Hardware::random(rng), machine, ..Setup::new(&layout, seed) };
        let program = async |caller: Caller| {
            let mut whim = Rng::with_seed(seed + caller.me() as u64);
            for batch in jobs.chunks(4) {
                caller.compute(Duration::from_micros(whim.u64(..2000))).await;
                Job::run_together(&caller, batch).await;
            }
            let world = caller.world().await;
            let duplicate = caller.with(|engine| engine.duplicate(world));
            caller.compute(Duration::from_secs(5)).await;
            let outcome = caller.with(|engine| engine.take(duplicate));
            assert!(matches!(outcome, Some(Ok(Outcome::Created(_)))), "seed {seed}: {outcome:?}");
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&setup, program).run(LIMIT);
    });
}

/// Runs `program` with every variant of every algorithm, those that lend included, on two like calls.
fn with_every_algorithm(program: impl AsyncFn(Caller, &[Job; 2], Rng) + Sync) {
    (0..64u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let layout = Placement::ALL[seed as usize % 4].layout(1 + seed as usize / 4 % 8, rng);
        for collective in every_collective(rng.usize(..layout.size())) {
            let case = random_case(&layout, collective, with_single_copy(random_machine(rng)), rng);
            let jobs = [(); 2].map(|()| Job::new(case.clone(), rng));
            for (name, _) in case.candidates() {
                let hardware =
                    Hardware { single_copy: true, refuses_reads: rng.bool(), ..Hardware::random(rng) };
                let setup = Setup {
                    hardware,
                    algorithm: Some(name),
                    machine: case.machine,
                    ..Setup::new(&layout, seed)
                };
                let whim = rng.fork();
                Simulation::new(&setup, async |caller| program(caller, &jobs, whim.clone()).await).run(LIMIT);
            }
        }
    });
}

/// The root of a scatter in place also works on the block that stays with it.
#[test]
fn every_algorithm_gives_the_reference_whichever_ranks_seal_their_data() {
    with_every_algorithm(async |caller, jobs, mut whim| {
        let world = caller.world().await;
        let (rank, size) = caller.place_in(world);
        let at_risk = whim.u64(..) >> rank & 3 > 0;
        let start =
            |job: &Job| caller.guarding(at_risk, world, job.case.calls[rank].clone(), &job.inputs[rank]);
        let (calls, Job { case, .. }) = (jobs.each_ref().map(start), &jobs[1]);
        let call = &case.calls[rank];
        if call.in_place && call.collective == (Collective::Scatter { root: rank }) {
            calls[1].overwrite(call, (rank, size), rank * call.bytes, &vec![7; call.bytes]);
        }
        for (pending, Job { case, inputs }) in calls.into_iter().zip(jobs) {
            let (_, output) = caller.finish(pending).await.unwrap_or_else(|error| panic!("{error}\n{case}"));
            assert!(
                output == reference::output(&case.calls[rank], inputs, rank),
                "rank {rank} is wrong in {case}"
            );
        }
        caller.run(Engine::finalize).await.unwrap();
    });
}

/// The byte changes while its call waits behind the first.
#[test]
fn no_algorithm_passes_on_a_byte_that_has_changed_under_its_seal() {
    with_every_algorithm(async |caller, jobs, mut whim| {
        let world = caller.world().await;
        let (rank, size) = caller.place_in(world);
        let (culprit, Job { case, inputs }) = (whim.usize(..size), &jobs[1]);
        let start = |job: &Job| caller.guarding(true, world, job.case.calls[rank].clone(), &job.inputs[rank]);
        if rank != culprit {
            caller.compute(Duration::from_millis(100)).await;
        }
        let [first, second] = jobs.each_ref().map(start);
        if rank == culprit && !inputs[rank].is_empty() {
            let offset = whim.usize(..inputs[rank].len());
            second.overwrite(&case.calls[rank], (rank, size), offset, &[!inputs[rank][offset]]);
        }
        caller.finish(first).await.ok();
        match caller.finish(second).await {
            Ok((_, output)) => assert!(
                rank == culprit || output == reference::output(&case.calls[rank], inputs, rank),
                "rank {rank} is wrong in {case}"
            ),
            Err(error) => assert_eq!(error.kind, ErrorKind::Damaged, "{error}\n{case}"),
        }
        caller.run(Engine::finalize).await.ok();
    });
}

/// Copies would be kept until they were acknowledged, which is megabytes on a busy link.
#[test]
fn a_sealed_transpose_has_no_copies_kept_of_what_it_sends() {
    let (layout, block_bytes) = (Layout::block(&[1, 1]), 1 << 20);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let pending = caller.guarding(
            true,
            world,
            Call::new(Collective::Alltoall, block_bytes),
            &vec![7; 2 * block_bytes],
        );
        while !pending.has_exposed_its_input(&caller) {
            assert!(!caller.with(|engine| engine.is_complete(pending.request)), "it has kept only copies");
            caller.compute(Duration::from_micros(20)).await;
        }
        caller.finish(pending).await.unwrap();
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup { algorithm: Some("flat".to_owned()), ..Setup::new(&layout, 0) }, program)
        .run(LIMIT);
}
