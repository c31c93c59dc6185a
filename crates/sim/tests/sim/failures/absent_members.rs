//! Calls that only some members make, while one of those never comes or a bystander fails.

use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{
    Engine, Error, ErrorKind, Guarding, Outcome, PartialPeerComm, PeerComm, SendMode, Subtask,
};
use shoal_plan::{Call, Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

const SIZE: usize = 12;
const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(10);

fn setup(seed: u64) -> Setup {
    Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), seed)
}

fn simulate(program: impl AsyncFn(&Caller, CommId) + Sync) {
    (0..4).into_par_iter().for_each(|seed| {
        let program = async |caller: Caller| {
            program(&caller, caller.world().await).await;
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&setup(seed), program).run(4000 * SECOND);
    });
}

/// Makes a group, and shows that it works.
async fn create_from_group(
    caller: &Caller,
    parent: CommId,
    ranks: impl IntoIterator<Item = Rank>,
) -> Result<(), Error> {
    let group = caller.select(parent, ranks);
    let Outcome::Created(comm) = caller.run(|engine| engine.create_from_group(parent, group, 0)).await?
    else {
        panic!("a muster gives a group");
    };
    barrier(caller, comm).await
}

async fn barrier(caller: &Caller, comm: CommId) -> Result<(), Error> {
    caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.map(drop)
}

/// `absentee` lives but stays away. All others must fail at the deadline, and name it.
async fn expect_deadline(caller: &Caller, absentee: Rank, call: impl Future<Output = Error>) {
    let deadline = caller.with(|engine| engine.config().deadline);
    if caller.me() == absentee {
        return caller.compute(deadline + 3 * PROMISED).await;
    }
    let error = call.await;
    assert!(
        error.kind == ErrorKind::Late && error.to_string().contains(&format!("rank {absentee} ")),
        "{error}"
    );
    assert!((deadline..deadline + PROMISED).contains(&caller.now()), "{:?}", caller.now());
}

#[test]
fn a_muster_fails_at_the_deadline_and_names_who_never_came() {
    for parent in [None, Some(CommId::JOB)] {
        simulate(async |caller, world| {
            let call =
                async { create_from_group(caller, parent.unwrap_or(world), 0..SIZE).await.unwrap_err() };
            expect_deadline(caller, SIZE - 1, call).await;
        });
    }
}

#[test]
fn a_neighbourhood_collective_fails_at_the_deadline_and_names_who_never_came() {
    simulate(async |caller, world| {
        let leg = |distance: usize| {
            let buffer = Buffer { memory: Memory::from(vec![0; 8]), bytes: 8 };
            vec![Subtask { peer: (caller.me() + distance) % SIZE, label: 0, buffer }]
        };
        let call = async {
            loop {
                if let Err(error) =
                    caller.run(|engine| engine.exchange(world, 0, leg(1), leg(SIZE - 1), Guarding::Off)).await
                {
                    break error;
                }
            }
        };
        expect_deadline(caller, 5, call).await;
    });
}

/// Joins the even ranks to the odd. If rank 1 `errs`, that stands for its call, which has invalid arguments.
async fn connect(caller: &Caller, world: CommId, errs: impl FnOnce(CommId)) -> ErrorKind {
    let own = caller.split(world, caller.me() as u8 % 2).await.unwrap();
    caller.compute(SECOND).await;
    if caller.me() == 1 {
        errs(own);
        return ErrorKind::InvalidArgument;
    }
    let peer_comm = (caller.me() == 0).then_some(PeerComm { comm: world, peer: 1, tag: 7 });
    caller.run(|engine| engine.connect(own, 0, peer_comm)).await.unwrap_err().kind
}

#[test]
fn a_leader_with_invalid_arguments_fails_the_other_group_at_once() {
    simulate(async |caller, world| {
        let errs = |own| {
            caller.with(|engine| engine.reject_connection(PartialPeerComm::default()));
            caller.with(|engine| engine.reject(own));
        };
        assert_eq!(connect(caller, world, errs).await, ErrorKind::InvalidArgument);
        assert!(caller.now() < PROMISED);
        caller.compute(2 * PROMISED).await;
    });
}

/// The leader closes the bridge, and leaves no rejection to be played.
#[test]
fn a_leader_that_knows_only_the_bridge_fails_the_other_group_at_once() {
    simulate(async |caller, world| {
        let errs = |own| caller.with(|engine| [own, world].into_iter().for_each(|comm| engine.reject(comm)));
        assert_eq!(connect(caller, world, errs).await, ErrorKind::InvalidArgument);
        assert!(caller.now() < PROMISED);
        caller.compute(2 * PROMISED).await;
    });
}

/// It closes only its own group. The others' calls fail there, and its engine foretells that while it computes.
#[test]
fn a_leader_that_knows_no_bridge_fails_the_other_group_in_time() {
    simulate(async |caller, world| {
        let kind = connect(caller, world, |own| caller.with(|engine| engine.reject(own))).await;
        assert!(kind == ErrorKind::InvalidArgument && caller.now() < PROMISED);
        caller.compute(2 * PROMISED).await;
    });
}

/// As `MPI_Intercomm_create` rejects it: the leader knows any of its bridge's three parts, or none, and then computes.
#[test]
fn whatever_a_leader_knows_of_its_bridge_its_rejection_fails_both_groups_in_time() {
    for known in 0..8 {
        simulate(async |caller, world| {
            let [comm, peer, tag] = [1, 2, 4].map(|bit| known & bit != 0);
            let peer_comm = PartialPeerComm {
                comm: comm.then_some(world),
                peer: peer.then_some(0),
                tag: tag.then_some(7),
            };
            let errs = |own| {
                caller.with(|engine| engine.decline_connection(own, Some(0)));
                caller.with(|engine| engine.reject_connection(peer_comm));
            };
            assert_eq!(connect(caller, world, errs).await, ErrorKind::InvalidArgument);
            assert!(caller.now() < PROMISED);
            caller.compute(2 * PROMISED).await;
            barrier(caller, world).await.expect("the bridge is still open");
        });
    }
}

#[test]
fn a_leader_that_never_comes_fails_the_other_group_at_the_deadline() {
    simulate(async |caller, world| {
        let own = caller.split(world, caller.me() as u8 % 2).await.unwrap();
        if caller.me() % 2 == 1 {
            return caller.compute(caller.with(|engine| engine.config().deadline) + 3 * PROMISED).await;
        }
        let peer_comm = (caller.me() == 0).then_some(PeerComm { comm: world, peer: 1, tag: 7 });
        let call = async { caller.run(|engine| engine.connect(own, 0, peer_comm)).await.unwrap_err() };
        expect_deadline(caller, 1, call).await;
    });
}

#[test]
fn a_group_without_a_parent_does_not_wait_for_a_member_that_has_finalized() {
    for absentee in [0, 1, SIZE - 1] {
        simulate(async |caller, _| {
            if caller.me() != absentee {
                let error = create_from_group(caller, CommId::JOB, 0..SIZE).await.unwrap_err();
                assert!(error.to_string().contains("finalized") && caller.now() < PROMISED, "{error}");
                create_from_group(caller, CommId::JOB, (0..SIZE).filter(|&rank| rank != absentee))
                    .await
                    .unwrap();
            }
        });
    }
}

#[test]
fn groups_without_a_parent_are_made_after_failures_and_fail_only_for_their_own() {
    (0..200).into_par_iter().for_each(|seed| {
        let victims = [seed % SIZE, (seed + 1 + seed / SIZE % (SIZE - 1)) % SIZE];
        let all_but = |count: usize| (0..SIZE).filter(move |rank| !victims[..count].contains(rank));
        let program = async |caller: Caller| {
            for count in 1..=2 {
                let start = 2 * PROMISED * count as u32;
                caller.compute(start - caller.now()).await;
                let error = create_from_group(&caller, CommId::JOB, all_but(count - 1)).await.unwrap_err();
                assert!(error.kind == ErrorKind::ProcessFailed && caller.now() < start + PROMISED, "{error}");
                create_from_group(&caller, CommId::JOB, all_but(count)).await.unwrap();
            }
            caller.compute(PROMISED).await;
        };
        let mut simulation = Simulation::new(&setup(seed as u64), program);
        while simulation.step(PROMISED) {}
        if seed % 5 < 2 {
            simulation.set_paused(victims[0], true)
        } else {
            simulation.kill(victims[0])
        }
        while simulation.step(7 * PROMISED / 2) {}
        simulation.kill(victims[1]);
        while simulation.step(7 * PROMISED) {}
        simulation.kill(victims[0]);
        simulation.run(10 * PROMISED);
    });
}

#[test]
fn once_a_group_is_revoked_calls_say_so_and_still_name_the_first_cause() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 3 {
            return;
        }
        assert_eq!(barrier(&caller, world).await.unwrap_err().kind, ErrorKind::ProcessFailed);
        let pending = caller.receive(world, Some(0), None, 0);
        caller.compute(PROMISED).await;
        caller.with(|engine| engine.revoke(world));
        let send = caller.send(world, 0, 0, Vec::new(), SendMode::Standard);
        let results = [caller.finish(pending).await.map(drop), caller.finish(send).await.map(drop)];
        for error in results.into_iter().chain([barrier(&caller, world).await]).map(Result::unwrap_err) {
            assert!(error.kind == ErrorKind::Revoked && error.to_string().contains("rank 3 "), "{error}");
        }
        let Ok(Outcome::Agreed { unacknowledged, .. }) = caller.run(|engine| engine.agree(world, 0)).await
        else {
            panic!("an agreement is never refused");
        };
        assert_eq!(unacknowledged.unwrap().kind, ErrorKind::ProcessFailed);
        assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(3));
    };
    Simulation::new(&setup(0), program).run(10 * PROMISED);
}

/// Node 0 finalizes at once, and so coordinates the job's end. Node 3 is the last at work, and only node 0 cannot reach it.
#[test]
fn a_broken_link_to_one_that_has_finalized_evicts_nobody_who_is_still_at_work() {
    (0..48).into_par_iter().for_each(|seed| {
        let layout = Layout::block(&[1 + seed as usize / 24, 3, 3, 4]);
        let program = async |caller: Caller| {
            let (world, node) = (caller.world().await, layout.node_of(caller.me()));
            let own = caller.split(world, node as u8).await.unwrap();
            caller.compute([2, 3, 3, 60][node] * SECOND + (seed as u32 / 3 % 8) * SECOND * node as u32).await;
            barrier(&caller, own).await.unwrap();
            caller.run(Engine::finalize).await.unwrap();
            assert!(caller.now() > 60 * SECOND, "process {} did not wait for the last", caller.me());
        };
        let mut simulation = Simulation::new(&Setup::new(&layout, seed), program);
        while simulation.step(SECOND) {}
        match seed % 3 {
            0 => simulation.set_cut(0, 3, true),
            1 => simulation.cut(0, 3),
            _ => simulation.cut(3, 0),
        }
        simulation.run(100 * SECOND);
    });
}
