//! Groups that are made without the rest of their parent, and groups with two sides, while members fail.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{
    Error, ErrorKind, Form, Group, Guarding, IntercommColl, Operator, Outcome, PartialPeerComm, PeerComm,
    Request, Role,
};
use shoal_plan::{Call, Collective, Counts, Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::reference::Operator::Mix;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

const SIZE: usize = 13;
const PROMISED: Duration = Duration::from_secs(10);

fn setup(seed: u64) -> Setup {
    Setup::new(&Layout::cyclic(&[5, 1, 4, 3]), seed)
}

fn simulate(program: impl AsyncFn(Caller, CommId) + Sync) {
    (0..8).into_par_iter().for_each(|seed| {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            program(caller.clone(), world).await;
            caller.run(|engine| engine.finalize()).await.unwrap();
        };
        Simulation::new(&setup(seed), program).run(10 * PROMISED);
    });
}

/// Runs `program` until it fails, while one of `victims` dies or is stopped at some moment of the first `span`.
/// All other victims must have their error in time.
fn with_faults(
    victims: &[Rank],
    span: Duration,
    program: impl AsyncFn(&Caller, CommId) -> Result<(), Error> + Sync,
) {
    (0..200).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let (victim, moment) = (victims[rng.usize(..victims.len())], span.mul_f64(rng.f64()));
        let failed_at = RefCell::new([None; SIZE]);
        let program = async |caller: Caller| {
            if let Err(error) = program(&caller, caller.world().await).await {
                assert_eq!(error.kind, ErrorKind::ProcessFailed, "seed {seed}: {error}");
                failed_at.borrow_mut()[caller.me()] = Some(caller.now());
            }
            caller.compute(100 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&setup(seed), program);
        while simulation.step(moment) {}
        if rng.bool() {
            simulation.kill(victim)
        } else {
            simulation.set_paused(victim, true)
        }
        while simulation.step(moment + PROMISED) {}
        for &rank in victims.iter().filter(|&&rank| rank != victim) {
            assert!(failed_at.borrow()[rank].is_some(), "seed {seed}: rank {rank} has no error");
        }
    });
}

fn created(outcome: Outcome) -> CommId {
    let Outcome::Created(comm) = outcome else { panic!("{outcome:?} is no group") };
    comm
}

/// Holds that the members of a group are the processes that this one takes them for.
async fn call_the_roll(caller: &Caller, comm: CommId) -> Result<(), Error> {
    let pending = caller.collective(comm, Call::new(Collective::Allgather, 1), &[caller.me() as u8]);
    let (_, processes) = caller.finish(pending).await?;
    assert!(caller.with(|engine| engine.group(comm).processes().eq(processes.into_iter().map(Rank::from))));
    Ok(())
}

async fn create_from_group(caller: &Caller, parent: CommId, group: Arc<Group>) -> Result<CommId, Error> {
    caller.run(|engine| engine.create_from_group(parent, group, 0)).await.map(created)
}

/// Joins the multiples of 3 to the other ranks. Their leaders are 3 and 2.
async fn connect(caller: &Caller, world: CommId, own: CommId) -> Result<CommId, Error> {
    let peer_comm =
        [2, 3].contains(&caller.me()).then(|| PeerComm { comm: world, peer: 5 - caller.me(), tag: 7 });
    caller.run(|engine| engine.connect(own, 1, peer_comm)).await.map(created)
}

async fn own_side(caller: &Caller, world: CommId) -> Result<CommId, Error> {
    caller.split(world, u8::from(caller.me().is_multiple_of(3))).await
}

fn other_side(rank: Rank) -> Vec<Rank> {
    (0..SIZE).filter(|other| other.is_multiple_of(3) != rank.is_multiple_of(3)).collect()
}

fn data(rank: Rank, bytes: usize) -> Vec<u8> {
    let mut data = vec![0; bytes];
    Rng::with_seed(rank as u64).fill(&mut data);
    data
}

/// Takes the buffers back as soon as the call has ended.
async fn cross(
    caller: &Caller,
    joint: CommId,
    intercomm_coll: IntercommColl,
    bytes: [usize; 2],
) -> Result<Vec<u8>, Error> {
    let reduces = matches!(
        intercomm_coll,
        IntercommColl::Allreduce | IntercommColl::Reduce(Role::Facing(_) | Role::Root)
    );
    let operator = reduces.then(|| (Mix.reduction(), (Operator::Predefined(Mix), Mix as u16)));
    let memories = [Memory::from(data(caller.me(), bytes[0])), Memory::undefined(bytes[1])];
    let buffers = [0, 1].map(|index| Buffer { memory: memories[index].clone(), bytes: bytes[index] });
    let result =
        caller.run(|engine| engine.cross(joint, intercomm_coll, buffers, operator, Guarding::Off)).await;
    let [_, output] = memories.map(Memory::withdraw);
    result.map(|_| output)
}

async fn cross_every_way(caller: &Caller, joint: CommId, bytes: usize) -> Result<(), Error> {
    let theirs: Vec<_> = other_side(caller.me()).into_iter().map(|rank| data(rank, bytes)).collect();
    assert!(cross(caller, joint, IntercommColl::Allreduce, [bytes; 2]).await? == Mix.fold(&theirs));
    let counts: Counts = theirs.iter().map(Vec::len).collect();
    let sizes = [bytes, counts.total_bytes()];
    assert!(
        cross(caller, joint, IntercommColl::Allgather(Form::Listed, counts), sizes).await? == theirs.concat()
    );
    // The root is rank 6.
    let (role, sizes) = match caller.me() {
        6 => (Role::Root, [bytes, 0]),
        me if me.is_multiple_of(3) => (Role::Bystander, [0, 0]),
        _ => (Role::Facing(2), [0, bytes]),
    };
    assert!(cross(caller, joint, IntercommColl::Broadcast(role), sizes).await? == data(6, sizes[1]));
    let sum = cross(caller, joint, IntercommColl::Reduce(role), [sizes[1], sizes[0]]).await?;
    assert!(role != Role::Root || sum == Mix.fold(&theirs));
    Ok(())
}

#[test]
fn overlapping_groups_that_are_mustered_together_stay_apart() {
    simulate(async |caller, world| {
        let other_parent = created(caller.run(|engine| engine.duplicate(world)).await.unwrap());
        let mut rng = Rng::with_seed(caller.me() as u64);
        for round in 0..5 {
            let mut creates_from_group = Vec::new();
            for (parent, tag, stride) in
                [(world, 1, 1), (world, 2, 2), (other_parent, 1, 3), (other_parent, 2, 1)]
            {
                let group = caller.select(world, (round..SIZE).step_by(stride).rev());
                creates_from_group.extend(group.rank_of(caller.me()).map(|_| (parent, group, tag)));
            }
            // As threads would, members start them in different orders and at different times.
            rng.shuffle(&mut creates_from_group);
            let mut requests = Vec::new();
            for (parent, group, tag) in creates_from_group {
                caller.compute(Duration::from_micros(rng.u64(..2000))).await;
                requests.push((
                    (parent, tag),
                    caller.with(|engine| engine.create_from_group(parent, group, tag)),
                ));
            }
            requests.sort_by_key(|request| request.0);
            for (_, request) in requests {
                let comm = created(caller.run(|_| request).await.unwrap());
                call_the_roll(&caller, comm).await.unwrap();
                caller.with(|engine| engine.free(comm));
            }
        }
    });
}

#[test]
fn members_that_muster_different_groups_get_no_group_that_works() {
    simulate(async |caller, world| {
        let ranks = if caller.me() == 2 { [0, 2, 1] } else { [0, 1, 2] };
        if ranks.contains(&caller.me())
            && let Ok(comm) = create_from_group(&caller, world, caller.select(world, ranks)).await
        {
            assert!(caller.me() != 2);
            call_the_roll(&caller, comm).await.unwrap_err();
        }
    });
}

/// The odd one is the root of the tree, a leaf, or in between. It swaps the last two members, which changes no edge.
#[test]
fn nor_does_the_call_succeed_for_any_of_them() {
    for odd in [0, 1, 5, 9] {
        simulate(async |caller, world| {
            let mut ranks = Vec::from_iter(0..SIZE);
            if caller.me() == odd {
                ranks.swap(SIZE - 2, SIZE - 1);
            }
            let made = create_from_group(&caller, world, caller.select(world, ranks)).await;
            assert_eq!(made.map_err(|it| it.kind), Err(ErrorKind::Mismatch), "rank {odd} is the odd one");
        });
    }
}

/// Joins rank 0 to rank 1, with the tag that [`create_from_group`] gives.
fn connect_pair(caller: &Caller, world: CommId) -> Request {
    let peer_comm = PeerComm { comm: world, peer: 1 - caller.me(), tag: 0 };
    caller.with(|engine| engine.connect(CommId::ALONE, 0, Some(peer_comm)))
}

#[test]
fn a_muster_does_not_take_the_letter_of_a_connection_that_it_follows() {
    for rejecter in [0, 1] {
        simulate(async |caller, world| {
            if caller.me() == rejecter {
                let peer_comm = PartialPeerComm { comm: Some(world), peer: Some(1 - rejecter), tag: Some(0) };
                caller.with(|engine| engine.reject_connection(peer_comm));
            } else if caller.me() < 2 {
                let connection = connect_pair(&caller, world);
                assert_eq!(caller.run(|_| connection).await.unwrap_err().kind, ErrorKind::InvalidArgument);
            }
            let comm = create_from_group(&caller, world, caller.select(world, 0..SIZE)).await.unwrap();
            call_the_roll(&caller, comm).await.unwrap();
        });
    }
}

/// As two threads would. Only musters of one parent need different tags.
#[test]
fn nor_of_one_that_is_under_way_beside_it() {
    simulate(async |caller, world| {
        let early = (caller.me() == 0).then(|| connect_pair(&caller, world));
        let group = caller.select(world, 0..SIZE);
        let mustering = caller.with(|engine| engine.create_from_group(world, group, 0));
        caller.compute(Duration::from_millis(10)).await;
        let late = (caller.me() == 1).then(|| connect_pair(&caller, world));
        for request in [Some(mustering), early, late].into_iter().flatten() {
            call_the_roll(&caller, created(caller.run(|_| request).await.unwrap())).await.unwrap();
        }
    });
}

#[test]
fn a_muster_that_meets_a_connection_fails_with_it_in_time() {
    for connecter in [0, 1] {
        simulate(async |caller, world| {
            let request = match caller.me() {
                me if me == connecter => connect_pair(&caller, world),
                0 | 1 => {
                    let group = caller.select(world, 0..2);
                    caller.with(|engine| engine.create_from_group(world, group, 0))
                }
                _ => return,
            };
            assert_eq!(caller.run(|_| request).await.map_err(|it| it.kind), Err(ErrorKind::Mismatch));
            assert!(caller.now() < PROMISED);
        });
    }
}

#[test]
fn a_fault_while_groups_are_mustered_reaches_every_member() {
    let ranks: Vec<_> = (1..SIZE).rev().collect();
    with_faults(&ranks, Duration::from_millis(5), async |caller, world| {
        while caller.me() != 0 {
            let comm = create_from_group(caller, world, caller.select(world, ranks.clone())).await?;
            call_the_roll(caller, comm).await?;
            caller.with(|engine| engine.free(comm));
        }
        Ok(())
    });
}

#[test]
fn a_muster_fails_in_time_though_a_member_is_still_computing() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        // Rank 1 is the only one that would wait for rank 9.
        if caller.me() != 1 {
            create_from_group(&caller, world, caller.select(world, 0..SIZE)).await.unwrap_err();
            assert!(caller.now() < PROMISED);
        }
        caller.compute(2 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&setup(0), program);
    simulation.set_paused(9, true);
    while simulation.step(10 * PROMISED) {}
}

#[test]
fn each_side_gets_exactly_what_the_other_brought() {
    simulate(async |caller, world| {
        let own = own_side(&caller, world).await.unwrap();
        let joint = connect(&caller, world, own).await.unwrap();
        let copy = created(caller.run(|engine| engine.duplicate(joint)).await.unwrap());
        for (comm, bytes) in [(joint, 0), (copy, 8), (joint, 4000), (copy, 200_000)] {
            cross_every_way(&caller, comm, bytes).await.unwrap();
        }
    });
}

#[test]
fn a_later_stage_keeps_its_place_before_calls_that_are_started_meanwhile() {
    const BYTES: usize = 50_000;
    simulate(async |caller, world| {
        let (me, own) = (caller.me(), own_side(&caller, world).await.unwrap());
        let joint = connect(&caller, world, own).await.unwrap();
        caller.compute(Duration::from_micros(700 * me as u64)).await;
        let memories = [Memory::from(data(me, BYTES)), Memory::undefined(BYTES)];
        let buffers = memories.clone().map(|memory| Buffer { memory, bytes: BYTES });
        let operator = (Mix.reduction(), (Operator::Predefined(Mix), Mix as u16));
        let first = caller.with(|engine| {
            engine.cross(joint, IntercommColl::Allreduce, buffers, Some(operator), Guarding::Off)
        });
        // Some go on before the first stage has ended, and some after the last.
        caller.compute(Duration::from_millis(50 * (me % 2) as u64)).await;
        cross_every_way(&caller, joint, BYTES).await.unwrap();
        caller.run(|_| first).await.unwrap();
        let theirs: Vec<_> = other_side(me).into_iter().map(|rank| data(rank, BYTES)).collect();
        assert!(memories.map(Memory::withdraw)[1] == Mix.fold(&theirs));
    });
}

#[test]
fn a_fault_on_either_side_reaches_both_while_they_join_and_cross() {
    let everybody: Vec<_> = (0..SIZE).collect();
    with_faults(&everybody, Duration::from_millis(20), async |caller, world| {
        let own = own_side(caller, world).await?;
        loop {
            // One that fails in the old group does not turn up for the new, so it must tell those who wait there.
            let leave =
                |_: &Error| caller.with(|engine| [own, world].into_iter().for_each(|comm| engine.free(comm)));
            let joint = connect(caller, world, own).await.inspect_err(leave)?;
            cross_every_way(caller, joint, 3000).await.inspect_err(leave)?;
            caller.with(|engine| engine.free(joint));
        }
    });
}

#[test]
fn a_group_whose_partner_has_lost_a_member_is_told_and_carries_on() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let own = own_side(&caller, world).await.unwrap();
        caller.compute(Duration::from_secs(1)).await;
        if caller.me() != 9 {
            let error = connect(&caller, world, own).await.unwrap_err();
            assert!(error.to_string().contains("(process 9)") && caller.now() < PROMISED, "{error}");
            assert_eq!(call_the_roll(&caller, own).await.is_ok(), !caller.me().is_multiple_of(3));
            caller.compute(PROMISED).await;
        }
    };
    Simulation::new(&setup(0), program).run(10 * PROMISED);
}

#[test]
fn sides_that_make_different_calls_all_fail() {
    type Choose = fn(Rank) -> (IntercommColl, [usize; 2]);
    let other_call: Choose = |rank| match rank {
        4 => (
            IntercommColl::Alltoall(Form::Even, [0, 0].map(|bytes| [bytes; 5].into_iter().collect())),
            [0, 0],
        ),
        _ => (IntercommColl::Allreduce, [8, 8]),
    };
    let other_size: Choose =
        |rank| (IntercommColl::Allreduce, [if rank.is_multiple_of(3) { 8 } else { 16 }; 2]);
    let other_root: Choose = |rank| match rank {
        0 => (IntercommColl::Broadcast(Role::Root), [8, 0]),
        _ if rank.is_multiple_of(3) => (IntercommColl::Broadcast(Role::Bystander), [0, 0]),
        _ => (IntercommColl::Broadcast(Role::Facing(usize::from(rank == 7))), [0, 8]),
    };
    for choose in [other_call, other_size, other_root] {
        simulate(async |caller, world| {
            let joint = connect(&caller, world, own_side(&caller, world).await.unwrap()).await.unwrap();
            let (intercomm_coll, sizes) = choose(caller.me());
            assert_eq!(
                cross(&caller, joint, intercomm_coll, sizes).await.unwrap_err().kind,
                ErrorKind::Mismatch
            );
        });
    }
}

#[test]
fn survivors_keep_their_sides_and_agree_on_the_other_sides_flags() {
    let program = async |caller: Caller| {
        let (me, world) = (caller.me(), caller.world().await);
        let joint = connect(&caller, world, own_side(&caller, world).await.unwrap()).await.unwrap();
        caller.compute(Duration::from_secs(1)).await;
        if [1, 3].contains(&me) {
            return;
        }
        cross_every_way(&caller, joint, 8).await.unwrap_err();
        let smaller = created(caller.run(|engine| engine.shrink(joint)).await.unwrap());
        let theirs: Vec<_> = other_side(me).into_iter().filter(|rank| ![1, 3].contains(rank)).collect();
        let sum = cross(&caller, smaller, IntercommColl::Allreduce, [8; 2]).await.unwrap();
        assert_eq!(sum, Mix.fold(&theirs.iter().map(|&rank| data(rank, 8)).collect::<Vec<_>>()));
        let flags = theirs.iter().fold(u32::MAX, |flags, rank| flags & !(1 << rank));
        let agreed = caller.run(|engine| engine.agree(smaller, !(1 << me))).await;
        assert_eq!(agreed, Ok(Outcome::Agreed { flags, unacknowledged: None }));
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&setup(0), program).run(10 * PROMISED);
}
