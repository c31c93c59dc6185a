//! Recoveries in which a member has missed something: a group, a welcome or a revocation.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Engine, ErrorKind, Outcome, PeerComm};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(30);

fn created(outcome: Outcome) -> CommId {
    let Outcome::Created(comm) = outcome else { panic!("there is no group") };
    comm
}

/// Process 2 never gets a group in which the others agree. It waits for them meanwhile, in a call that makes another.
#[test]
fn an_agreement_does_not_wait_for_a_member_that_is_making_another_group() {
    (0..4).into_par_iter().for_each(|kind| {
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            let own = caller.split(world, u8::from(me == 2)).await.unwrap();
            let (expected, group) =
                (caller.with(|engine| engine.expect_comm(world)), caller.select(world, 0..3));
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            if me == 2 {
                caller.with(|engine| engine.forgo_comm(expected, None));
            } else {
                let comm = caller.with(|engine| engine.create_comm(expected, 0, group.clone()));
                let agreed = caller.run(|engine| engine.agree(comm, 1)).await;
                assert!(matches!(agreed, Ok(Outcome::Agreed { unacknowledged: Some(_), .. })), "{agreed:?}");
            }
            let peer_comm = (me != 1).then(|| PeerComm { comm: world, peer: 2 - me, tag: 7 });
            match kind {
                0 => caller.run(|engine| engine.duplicate(world)).await.map(drop),
                1 => caller.split(world, 3).await.map(drop),
                2 => caller.run(|engine| engine.create_from_group(world, group, 0)).await.map(drop),
                _ => caller.run(|engine| engine.connect(own, 0, peer_comm)).await.map(drop),
            }
            .unwrap();
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(&[1; 3]), 0), program).run(PROMISED);
    });
}

/// Five workers and some spares. Each process has a node to itself.
fn with_spares(spares: usize) -> Setup {
    Setup { spares, ..Setup::new(&Layout::block(&vec![1; 5 + spares]), 0) }
}

#[test]
fn a_spare_that_missed_its_welcome_gets_it_from_one_that_did_not() {
    let (is_rebuilt, recovered) = (Cell::new(false), Cell::new(0));
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        match me {
            0..3 => {
                caller.compute(2 * SECOND).await;
                caller.with(|engine| engine.rebuild(world));
                caller.wait(|engine| engine.is_welcoming().then_some(())).await;
                is_rebuilt.set(true);
                return caller.compute(SECOND).await;
            }
            3 | 4 => return caller.compute(SECOND).await,
            5 | 6 => {
                caller.compute(2 * SECOND).await;
                let comm = created(caller.run(|engine| engine.rebuild(world)).await.unwrap());
                caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap();
            }
            _ => drop(caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap()),
        }
        recovered.set(recovered.get() + 1);
        caller.compute(2 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&with_spares(5), program);
    while !is_rebuilt.get() {
        assert!(simulation.step(PROMISED));
    }
    for (is_cut, until) in [(true, 6 * SECOND), (false, 6 * SECOND + PROMISED)] {
        (0..10).filter(|&node| node != 6).for_each(|node| simulation.set_cut(6, node, is_cut));
        while simulation.step(until) {}
    }
    assert_eq!(recovered.get(), 5);
}

#[test]
fn finalizing_does_not_wait_for_a_spare_that_fell_silent_as_it_was_taken() {
    let (is_rebuilt, finalized) = (Cell::new(false), Cell::new(0));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(SECOND).await;
        if caller.me() < 4 {
            let request = caller.with(|engine| engine.rebuild(world));
            caller.wait(|engine| engine.is_welcoming().then_some(())).await;
            is_rebuilt.set(true);
            caller.run(|_| request).await.unwrap();
            assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(5));
            finalized.set(finalized.get() + 1);
        }
    };
    let mut simulation = Simulation::new(&with_spares(1), program);
    while !is_rebuilt.get() {
        assert!(simulation.step(PROMISED));
    }
    simulation.set_paused(5, true);
    while simulation.step(12 * SECOND) {}
    assert_eq!(finalized.get(), 4);
}

fn a_member_leaves_is_acknowledged_and_dies(is_acknowledged_again: bool) {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 3 {
            caller.with(|engine| engine.free(world));
            return caller.compute(10 * SECOND).await;
        }
        let agree = async || match caller.run(|engine| engine.agree(world, 1)).await.unwrap() {
            Outcome::Agreed { unacknowledged, .. } => unacknowledged.map(|error| error.kind),
            other => panic!("an agreement ended in {other:?}"),
        };
        assert_eq!(agree().await, Some(ErrorKind::ProcessFailed));
        assert_eq!(caller.with(|engine| engine.acknowledge(world, 4)), 1);
        assert_eq!(agree().await, None);
        caller.compute(20 * SECOND).await;
        assert_eq!(caller.with(|engine| engine.failed(world)), [3]);
        if is_acknowledged_again {
            assert_eq!(caller.with(|engine| engine.acknowledge(world, 4)), 1);
        }
        let blamed = caller.run(Engine::finalize).await.err().map(|error| (error.kind, error.culprit()));
        assert_eq!(blamed, (!is_acknowledged_again).then_some((ErrorKind::ProcessFailed, Some(3))));
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 2]), 0), program).run(PROMISED);
}

#[test]
fn a_member_that_has_left_can_be_acknowledged_and_counts_once_if_it_then_dies() {
    a_member_leaves_is_acknowledged_and_dies(true);
}

#[test]
fn its_death_fails_finalizing_if_it_was_acknowledged_only_while_it_lived() {
    a_member_leaves_is_acknowledged_and_dies(false);
}

/// Processes 0 and 1 wait only for each other, and those who know of the revocation have forgotten the group.
#[test]
fn a_revocation_reaches_members_that_were_cut_off_or_paused_for_minutes() {
    (0..32).into_par_iter().for_each(|trial| {
        let (is_cut, back_at) = (trial % 2 == 0, 30 * SECOND + trial * SECOND * 5 / 2);
        let revoked = Cell::new(0);
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            caller.compute(2 * SECOND).await;
            if me < 2 {
                caller.compute(back_at.saturating_sub(caller.now()) + SECOND).await;
                let error = caller.finish(caller.receive(world, Some(1 - me), None, 0)).await.unwrap_err();
                revoked.set(revoked.get() + usize::from(error.kind == ErrorKind::Revoked));
            } else {
                if me == 5 {
                    caller.with(|engine| engine.revoke(world));
                }
                caller.compute(SECOND).await;
                caller.with(|engine| engine.free(world));
                for _ in 0..100 {
                    let own = created(caller.run(|engine| engine.duplicate(CommId::ALONE)).await.unwrap());
                    caller.with(|engine| engine.free(own));
                }
            }
            caller.compute(1000 * SECOND).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2; 3]), 0), program);
        for (until, is_away) in [(SECOND, true), (back_at, false)] {
            while simulation.step(until) {}
            for each in [0, 1] {
                if is_cut {
                    simulation.set_cut(0, each + 1, is_away)
                } else {
                    simulation.set_paused(each, is_away)
                }
            }
        }
        while simulation.step(back_at + 10 * SECOND) {}
        assert_eq!(revoked.get(), 2, "trial {trial}");
    });
}

/// Rank 2 is stuck for two deadlines. It gets the same two errors later, and all then go on together.
#[test]
fn agreements_fail_at_the_deadline_and_leave_nobody_out() {
    let program = async |caller: Caller| {
        let (world, deadline) = (caller.world().await, caller.with(|engine| engine.config().deadline));
        if caller.me() == 2 {
            caller.compute(2 * deadline + PROMISED).await;
        }
        for turn in 1..=2 {
            let start = |engine: &mut Engine<_>| {
                if turn == 1 { engine.agree(world, 1) } else { engine.shrink(world) }
            };
            let error = caller.run(start).await.unwrap_err();
            assert!(error.kind == ErrorKind::Late && error.culprit() == Some(2), "{error}");
            let due = turn * deadline;
            assert!(
                caller.me() == 2 || (due..due + 10 * SECOND).contains(&caller.now()),
                "{:?}",
                caller.now()
            );
        }
        let comm = created(caller.run(|engine| engine.shrink(world)).await.unwrap());
        assert_eq!(caller.place_in(comm).1, 4);
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 2, 1]), 0), program).run(8000 * SECOND);
}

/// Process 3 is the only one in an agreement when it dies. The others call theirs just before, as or after it is overdue.
#[test]
fn an_agreement_whose_only_caller_has_died_fails_for_all_or_for_none() {
    (0..22).into_par_iter().for_each(|tenths| {
        let sizes = RefCell::new(Vec::new());
        let program = async |caller: Caller| {
            let (world, deadline) = (caller.world().await, caller.with(|engine| engine.config().deadline));
            if caller.me() == 3 {
                caller.with(|engine| engine.agree(world, 1));
                return caller.compute(5 * SECOND).await;
            }
            caller.compute(deadline + tenths * SECOND / 10 + 5 * SECOND * caller.me() as u32).await;
            let shrunk = caller.run(|engine| engine.shrink(world)).await;
            sizes.borrow_mut().push(shrunk.ok().map(|outcome| caller.place_in(created(outcome)).1));
            caller.run(|engine| engine.shrink(world)).await.unwrap();
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(&[1, 1, 2]), 0), program).run(4000 * SECOND);
        let sizes = sizes.into_inner();
        assert!(sizes == [Some(3); 3] || tenths < 11 && sizes == [None; 3], "{tenths}: {sizes:?}");
    });
}

#[test]
fn thousands_of_revocations_beside_a_silent_member_reach_it_and_put_off_no_other_error() {
    let told = Cell::new(0);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let mut comms = Vec::new();
        for _ in 0..3000 {
            comms.push(created(caller.run(|engine| engine.duplicate(world)).await.unwrap()));
        }
        let last = caller.split(world, u8::from(caller.me() == 3)).await.unwrap();
        caller.compute(10 * SECOND - caller.now()).await;
        if caller.me() == 0 {
            comms.iter().for_each(|&comm| caller.with(|engine| engine.revoke(comm)));
        }
        caller.compute(60 * SECOND).await;
        match caller.me() {
            0 => caller.with(|engine| engine.free(last)),
            3 => {
                caller.compute(100 * SECOND).await;
                told.set(comms.iter().filter(|&&comm| caller.with(|engine| engine.is_revoked(comm))).count());
            }
            _ => {
                caller.finish(caller.collective(last, Call::BARRIER, &[])).await.unwrap_err();
                assert!(caller.now() < 80 * SECOND, "{:?}", caller.now());
            }
        }
        caller.compute(190 * SECOND - caller.now()).await;
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 4]), 0), program);
    while simulation.step(9 * SECOND) {}
    for (is_cut, until) in [(true, 100 * SECOND), (false, 200 * SECOND)] {
        (0..3).for_each(|node| simulation.set_cut(3, node, is_cut));
        while simulation.step(until) {}
    }
    assert_eq!(told.get(), 3000);
}
