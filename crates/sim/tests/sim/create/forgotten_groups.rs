//! A member frees a group, and then so many others that it has no record of it. The rest are not done with it yet.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Engine, Error, ErrorKind, Outcome, Request, SendMode};
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::fabric::{Damage, Port};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(10);
/// By then all have made their groups.
const START: Duration = Duration::from_secs(2);

/// After so many frees a group has only a tombstone, and after so many not even that.
const BURIED: usize = 100;
const FORGOTTEN: usize = 4200;

async fn create(caller: &Caller, start: impl FnOnce(&mut Engine<Port>) -> Request) -> CommId {
    let Outcome::Created(comm) = caller.run(start).await.unwrap() else { panic!("there is no group") };
    comm
}

/// A duplicate of the world, and for the two processes of `pair` a group of their own.
async fn comms(caller: &Caller, pair: [Rank; 2]) -> (CommId, CommId) {
    let world = caller.world().await;
    let own = caller.split(world, u8::from(pair.contains(&caller.me()))).await.unwrap();
    let comm = create(caller, |engine| engine.duplicate(world)).await;
    caller.compute(START - caller.now()).await;
    (comm, own)
}

async fn churn(caller: &Caller, parent: CommId, count: usize) {
    for _ in 0..count {
        let comm = create(caller, |engine| engine.duplicate(parent)).await;
        caller.with(|engine| engine.free(comm));
    }
}

/// Processes 0 and 1 do this together.
async fn forget(caller: &Caller, (comm, pair): (CommId, CommId), frees: usize) {
    caller.with(|engine| engine.free(comm));
    churn(caller, pair, frees).await;
}

async fn call(caller: &Caller, comm: CommId, call: &Call) -> Result<Vec<u8>, Error> {
    let bytes = vec![caller.me() as u8; call.bytes * caller.place_in(comm).1];
    Ok(caller.finish(caller.collective(comm, call.clone(), &bytes)).await?.1)
}

/// Node 0's frames are held up for 5 s from half a second after the start. Its agent's packets are not.
fn run_with_a_delay(layout: &Layout, program: impl AsyncFn(&Caller)) {
    let program = async |caller: Caller| {
        program(&caller).await;
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 0), program);
    while simulation.step(START + SECOND / 2) {}
    simulation.open_black_hole(0, 1);
    while simulation.step(START + 5 * SECOND) {}
    simulation.close_black_hole(0, 1);
    simulation.run(3 * PROMISED);
}

#[test]
fn a_message_that_is_held_up_arrives_and_only_the_next_receive_fails() {
    run_with_a_delay(&Layout::block(&[2, 1]), async |caller| {
        let comms @ (comm, _) = comms(caller, [0, 1]).await;
        if caller.me() == 2 {
            assert_eq!(caller.finish(caller.receive(comm, Some(0), None, 1)).await.unwrap().1, [7]);
            let error = caller.finish(caller.receive(comm, Some(0), None, 1)).await.unwrap_err();
            return assert!(error.to_string().contains("rank 0 on node node0 finalized or freed"), "{error}");
        }
        caller.compute(SECOND).await;
        if caller.me() == 0 {
            caller.finish(caller.send(comm, 2, 0, vec![7], SendMode::Standard)).await.unwrap();
        }
        forget(caller, comms, FORGOTTEN).await;
    });
}

#[test]
fn a_collective_that_the_member_took_part_in_succeeds() {
    let calls = [
        Call::BARRIER,
        Call::new(Collective::Allgather, 3),
        Call::new(Collective::Broadcast { root: 0 }, 64),
    ];
    calls.into_par_iter().for_each(|each| {
        let finished_early = Cell::new(false);
        run_with_a_delay(&Layout::block(&[2, 3]), async |caller| {
            let comms @ (comm, _) = comms(caller, [0, 1]).await;
            if caller.me() < 2 {
                caller.compute(SECOND).await;
            }
            call(caller, comm, &each).await.unwrap();
            if caller.me() < 2 {
                forget(caller, comms, FORGOTTEN).await;
                finished_early.set(caller.now() < START + 2 * SECOND);
            }
        });
        assert!(finished_early.get(), "{each:?} did not leave the others behind");
    });
}

/// One node's frames to another are held up. The rest finish and forget, though the slower node may have heard them
/// in the very step in which it still waits.
#[test]
fn a_collective_succeeds_that_has_what_it_needs_of_the_member_and_waits_for_another() {
    (1..6).into_par_iter().for_each(|from| {
        let program = async |caller: Caller| {
            let own = caller.split(caller.world().await, caller.me() as u8 / 2).await.unwrap();
            let (comm, _) = comms(&caller, [0, 1]).await;
            call(&caller, comm, &Call::BARRIER).await.unwrap();
            forget(&caller, (comm, own), FORGOTTEN).await;
            caller.run(Engine::finalize).await.unwrap();
        };
        let setup =
            Setup { algorithm: Some("exchange".to_owned()), ..Setup::new(&Layout::block(&[2; 6]), 0) };
        let mut simulation = Simulation::new(&setup, program);
        while simulation.step(START - SECOND / 2) {}
        simulation.open_black_hole(from, 0);
        while simulation.step(START + 4 * SECOND) {}
        simulation.close_black_hole(from, 0);
        simulation.run(3 * PROMISED);
    });
}

/// `pair` forget the group. All others but `late` call a collective, which must fail in time and name one of the pair.
fn desert(layout: &Layout, pair: [Rank; 2], late: Option<Rank>, each: Call) {
    let errors = Cell::new(0);
    let program = async |caller: Caller| {
        let comms @ (comm, own) = comms(&caller, pair).await;
        if pair.contains(&caller.me()) {
            forget(&caller, comms, FORGOTTEN).await;
            // A process that is making one group must still answer for another.
            if caller.me() == pair[0] {
                caller.run(|engine| engine.duplicate(own)).await.unwrap_err();
            }
        } else if Some(caller.me()) != late {
            caller.compute(SECOND).await;
            let error = call(&caller, comm, &each).await.unwrap_err();
            assert!(error.culprit().is_some_and(|culprit| pair.contains(&culprit)), "{error}");
            errors.set(errors.get() + 1);
        }
        caller.compute(3 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 0), program);
    while simulation.step(START + SECOND + PROMISED) {}
    assert_eq!(errors.get(), layout.size() - 2 - late.iter().len(), "{pair:?}, {late:?}, {each:?}");
}

#[test]
fn a_collective_that_the_member_never_entered_fails_in_time() {
    let calls = [Call::BARRIER, Call::new(Collective::Broadcast { root: 5 }, 300_000)];
    let pairs = [[0, 1], [1, 0], [4, 5], [8, 7]];
    pairs.into_par_iter().for_each(|pair| {
        for (late, each) in [None, Some(2), Some(3), Some(6)].into_iter().zip(calls.iter().cloned().cycle()) {
            desert(&Layout::block(&[3, 3, 1, 2]), pair, late, each);
        }
    });
}

#[test]
fn a_collective_that_the_member_never_entered_fails_in_time_on_512_nodes() {
    let locals: Vec<_> = (0..512).map(|node| 1 + usize::from(node == 300)).collect();
    desert(&Layout::block(&locals), [300, 301], None, Call::BARRIER);
}

#[test]
fn a_send_is_cancelled_however_its_receiver_has_left() {
    let cases = [(BURIED, false), (FORGOTTEN, false), (BURIED, true)];
    cases.into_par_iter().for_each(|(frees, finalizes)| {
        let program = async |caller: Caller| {
            let comms @ (comm, _) = comms(&caller, [0, 1]).await;
            if caller.me() == 2 {
                let send = caller.send(comm, 0, 0, vec![7], SendMode::Synchronous);
                caller.compute(SECOND / 5).await;
                caller.with(|engine| engine.retract(send.request));
                // As a loop of tests does, which never insists.
                let outcome = caller.wait(|engine| engine.take(send.request)).await;
                assert_eq!(outcome, Ok(Outcome::Cancelled));
            } else {
                forget(&caller, comms, frees).await;
                caller.compute(if finalizes { Duration::ZERO } else { 2 * PROMISED }).await;
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program).run(3 * PROMISED);
    });
}

#[test]
fn a_send_on_a_group_that_both_have_freed_can_still_be_cancelled_much_later() {
    let program = async |caller: Caller| {
        let (comm, _) = comms(&caller, [0, 1]).await;
        let send = (caller.me() == 1).then(|| caller.send(comm, 0, 0, vec![7], SendMode::Synchronous));
        caller.with(|engine| engine.free(comm));
        caller.compute(PROMISED).await;
        if let Some(send) = send {
            caller.with(|engine| engine.retract(send.request));
            assert_eq!(caller.finish(send).await.unwrap().0, Outcome::Cancelled);
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program).run(3 * PROMISED);
}

/// Damage passes the agents' probes, so only the sender's channel can see it.
#[test]
fn a_wait_fails_in_time_if_the_forgotten_groups_frames_or_the_answer_are_stuck() {
    let cases =
        [(BURIED, Some(0), true), (FORGOTTEN, None, true), (0, Some(0), false), (FORGOTTEN, Some(0), false)];
    cases.into_par_iter().for_each(|(frees, source, sends)| {
        let program = async |caller: Caller| {
            let comms @ (comm, _) = comms(&caller, [0, 1]).await;
            caller.compute(SECOND).await;
            if caller.me() == 2 {
                let error = caller.finish(caller.receive(comm, source, None, 1)).await.unwrap_err();
                assert!(
                    error.kind == ErrorKind::Damaged && caller.now() < START + SECOND + PROMISED,
                    "{error}"
                );
            } else {
                if caller.me() == 0 && sends {
                    caller.finish(caller.send(comm, 2, 0, vec![7], SendMode::Standard)).await.unwrap();
                }
                forget(&caller, comms, frees).await;
            }
            let has_given_up = caller.me() == 2 || caller.me() == 0 && sends;
            assert_eq!(
                caller.run(Engine::finalize).await.is_err(),
                has_given_up,
                "{frees} frees, rank {}",
                caller.me()
            );
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program);
        while simulation.step(START) {}
        simulation.damage(0, Damage::EveryFrame);
        simulation.run(3 * PROMISED);
    });
}

/// The proposer stops as it announces. Processes 1 and 2 have the decision, and process 3 does not.
/// Returns who has failed in the end.
fn miss_the_decision(frees: usize) -> Vec<Rank> {
    let mut moments = (0..1000).map(|step| START + step * Duration::from_micros(10));
    moments.find_map(|cut_at| try_to_miss(frees, cut_at)).expect("no cut falls just before the announcement")
}

fn try_to_miss(frees: usize, cut_at: Duration) -> Option<Vec<Rank>> {
    let (decided, failed) = (RefCell::new(Vec::new()), RefCell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let rest = caller.split(world, u8::from(caller.me() > 0)).await.unwrap();
        let (_, pair) = comms(&caller, [1, 2]).await;
        let agreed = caller.run(|engine| engine.agree(world, 5)).await;
        assert_eq!(agreed, Ok(Outcome::Agreed { flags: 5, unacknowledged: None }));
        decided.borrow_mut().push(caller.me());
        caller.compute(SECOND).await;
        match caller.me() {
            0 => return caller.compute(10 * PROMISED).await,
            3 => {}
            _ => forget(&caller, (world, pair), frees).await,
        }
        create(&caller, |engine| engine.duplicate(rest)).await;
        *failed.borrow_mut() = Some(caller.with(|engine| engine.failed(CommId::JOB)));
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 2, 1]), 0), program);
    while simulation.step(cut_at) {}
    simulation.cut(0, 2);
    while decided.borrow().len() < 3 && simulation.step(START + SECOND) {}
    simulation.set_paused(0, true);
    while simulation.step(START + SECOND / 2) {}
    if decided.borrow().len() != 3 || decided.borrow().contains(&3) {
        return None;
    }
    while simulation.step(START + 3 * PROMISED) {}
    Some(failed.take().expect("the agreement hangs"))
}

#[test]
fn a_member_that_missed_a_decision_gets_it_though_the_others_have_forgotten_the_group() {
    assert_eq!(miss_the_decision(FORGOTTEN), Vec::<usize>::new());
}

#[test]
fn a_tombstone_saves_running_an_agreement_again_and_so_evicts_nobody() {
    assert_eq!(miss_the_decision(BURIED), Vec::<usize>::new());
}
