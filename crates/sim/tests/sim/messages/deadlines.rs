//! When a wait for a message fails for its deadline, and when it must not.

use std::cell::Cell;
use std::iter::once;
use std::time::Duration;

use shoal_engine::{Engine, Error, ErrorKind, Outcome, Request, SendMode};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId, Memory as _};

const SECOND: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(20);

fn setup(message_deadline: Option<Duration>) -> Setup {
    Setup { message_deadline, ..Setup::new(&Layout::block(&[1, 1]), 0) }
}

fn test(caller: &Caller, request: Request) -> Option<Result<Outcome, Error>> {
    caller.with(|engine| {
        engine.test(once(request));
        engine.take(request)
    })
}

#[test]
fn a_receive_from_a_finalized_rank_that_is_tested_fails_only_once_the_process_is_idle() {
    let program = async |caller: Caller| {
        let (world, deadline) = (caller.world().await, caller.with(|engine| engine.config().deadline));
        if caller.me() == 0 {
            let listener = caller.receive(world, Some(1), None, 0);
            let error = loop {
                if let Some(result) = test(&caller, listener.request) {
                    break result.unwrap_err();
                }
                if caller.now() < 2 * deadline {
                    caller.finish(caller.collective(CommId::ALONE, Call::BARRIER, &[])).await.unwrap();
                }
                caller.compute(SECOND).await;
            };
            assert!(error.to_string().contains("finalized"), "{error}");
            assert!(caller.now().abs_diff(3 * deadline) < 5 * SECOND, "{:?}", caller.now());
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup(None), program).run(12_000 * SECOND);
}

#[test]
fn a_loop_that_sleeps_between_probes_ends_if_its_peer_finalizes_or_stops() {
    for is_stopped in [false, true] {
        let ended_at = Cell::new(None);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            while caller.me() == 0 && caller.with(|engine| engine.probe(world, Some(1), None)).is_ok() {
                caller.compute(SECOND).await;
            }
            ended_at.set(Some(caller.now()).filter(|_| caller.me() == 0));
            assert_eq!(caller.run(Engine::finalize).await.is_err(), is_stopped);
        };
        let mut simulation = Simulation::new(&setup(None), program);
        simulation.set_paused(1, is_stopped);
        while simulation.step(if is_stopped { 10 * SECOND } else { 3620 * SECOND }) {}
        assert!(ended_at.get().is_some_and(|time| is_stopped || time > 3600 * SECOND), "{ended_at:?}");
    }
}

#[test]
fn the_deadline_for_messages_counts_from_the_wait_and_loses_nothing() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let early = caller.receive(world, Some(1), None, 1);
            caller.compute(2 * LIMIT).await;
            let error = caller.finish(early).await.unwrap_err();
            assert!(error.kind == ErrorKind::Late && error.culprit() == Some(1), "{error}");
            assert!(caller.now().abs_diff(3 * LIMIT) < SECOND, "{:?}", caller.now());
            assert_eq!(caller.finish(caller.receive(world, Some(1), None, 1)).await.unwrap().1, [7]);
        } else {
            caller.compute(3 * LIMIT + LIMIT / 2).await;
            caller.finish(caller.send(world, 0, 0, vec![7], SendMode::Synchronous)).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup(Some(LIMIT)), program).run(5 * LIMIT);
}

#[test]
fn a_receiver_that_comes_after_a_sends_deadline_gets_an_error() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let error = if caller.me() == 0 {
            caller.finish(caller.send(world, 1, 0, vec![7; 1 << 20], SendMode::Standard)).await
        } else {
            caller.compute(2 * LIMIT).await;
            caller.finish(caller.receive(world, Some(0), None, 1 << 20)).await
        };
        assert_eq!(error.unwrap_err().kind, ErrorKind::Late);
        let failure = caller.run(Engine::finalize).await.err().map(|error| error.kind);
        assert_eq!(failure, (caller.me() != 0).then_some(ErrorKind::Late));
    };
    Simulation::new(&setup(Some(LIMIT)), program).run(2 * LIMIT + 5 * SECOND);
}

#[test]
fn an_idle_spare_exits_at_the_deadline_for_messages() {
    let program = async |caller: Caller| {
        caller.world().await;
        for (pause, failed) in [(LIMIT - SECOND, 0), (3 * SECOND, 1)] {
            caller.compute(pause).await;
            assert_eq!(caller.with(|engine| engine.failed(CommId::JOB)).len(), failed);
        }
    };
    Simulation::new(&Setup { spares: 1, ..setup(Some(LIMIT)) }, program).run(2 * LIMIT);
}

/// A short send ends at once, and has no request.
#[test]
fn a_process_that_sends_is_not_idle_though_it_probes_for_a_finalized_rank() {
    let program = async |caller: Caller| {
        let (world, deadline) = (caller.world().await, caller.with(|engine| engine.config().deadline));
        for _ in 0..(deadline + LIMIT).as_secs() {
            if caller.me() == 1 {
                assert_eq!(caller.with(|engine| engine.probe(world, Some(0), None)), Ok(None));
                let data = Buffer { memory: caller.with(|engine| engine.fabric().allocate(0)), bytes: 0 };
                if !caller.with(|engine| engine.try_send(world, 2, 0, &data)) {
                    caller.finish(caller.send(world, 2, 0, vec![], SendMode::Standard)).await.unwrap();
                }
                caller.compute(SECOND).await;
            } else if caller.me() == 2 {
                caller.finish(caller.receive(world, Some(1), None, 0)).await.unwrap();
            }
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 2]), 0), program).run(4000 * SECOND);
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Any,
    All,
    Testing,
}

/// Rank 0 finalizes, and leaves a barrier undone if it `deserts`. Rank 1 has a receive from rank 2, which is 20 s late, and
/// a send to rank 0 or a receive from it. Returns whether the latter failed. If not, it is cancelled.
fn fails_beside_a_live_rank(way: Way, is_send: bool, deserts: bool) -> bool {
    let has_failed = Cell::new(false);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let Ok(Outcome::Created(mail)) = caller.run(|engine| engine.duplicate(world)).await else {
            panic!("there is no duplicate")
        };
        if caller.me() > 0 && deserts {
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
        }
        if caller.me() == 0 {
            caller.with(|engine| engine.free(mail));
        } else if caller.me() == 2 {
            caller.compute(LIMIT).await;
            caller.finish(caller.send(mail, 1, 0, vec![7], SendMode::Synchronous)).await.unwrap();
        } else {
            let live = caller.receive(mail, Some(2), None, 1);
            let orphan = match is_send {
                true => caller.send(mail, 0, 0, vec![], SendMode::Synchronous),
                false => caller.receive(mail, Some(0), None, 0),
            };
            let requests = [live.request, orphan.request];
            let any_has_ended = |engine: &mut Engine<_>| {
                match way {
                    Way::Any => engine.insist(requests),
                    Way::All => engine.insist_on_all(requests.into_iter()),
                    Way::Testing => engine.test(requests.into_iter()),
                }
                requests.iter().any(|&request| engine.is_complete(request)).then_some(())
            };
            caller.wait(any_has_ended).await;
            has_failed.set(caller.with(|engine| engine.is_complete(orphan.request)));
            if has_failed.get() {
                assert_eq!(caller.finish(orphan).await.unwrap_err().culprit(), Some(0));
                assert!(caller.now() < 10 * SECOND, "{:?}", caller.now());
            } else {
                caller.with(|engine| engine.cancel(orphan.request));
                caller.with(|engine| engine.retract(orphan.request));
                caller.finish(orphan).await.unwrap();
            }
            assert_eq!(caller.finish(live).await.unwrap().1, [7]);
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 1, 1]), 0), program).run(2 * LIMIT);
    has_failed.get()
}

#[test]
fn a_request_to_a_deserter_fails_though_another_waits_for_a_live_rank() {
    for is_send in [false, true] {
        assert!(fails_beside_a_live_rank(Way::Any, is_send, true));
        assert!(fails_beside_a_live_rank(Way::Testing, is_send, true));
    }
}

#[test]
fn a_wait_for_all_fails_a_request_to_a_finalized_rank_though_another_waits_for_a_live_one() {
    for is_send in [false, true] {
        assert!(fails_beside_a_live_rank(Way::All, is_send, false));
    }
}

#[test]
fn a_request_to_a_rank_that_finalized_in_good_order_can_be_cancelled_after_a_wait_for_any() {
    for is_send in [false, true] {
        assert!(!fails_beside_a_live_rank(Way::Any, is_send, false));
        assert!(!fails_beside_a_live_rank(Way::Testing, is_send, false));
    }
}

#[test]
fn a_deserter_that_has_joined_a_new_group_is_one_no_longer() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let duplicate = async || match caller.run(|engine| engine.duplicate(world)).await {
            Ok(Outcome::Created(comm)) => comm,
            other => panic!("{other:?}"),
        };
        let deserted = duplicate().await;
        if caller.me() == 0 {
            caller.with(|engine| engine.free(deserted));
        } else {
            caller.finish(caller.collective(deserted, Call::BARRIER, &[])).await.unwrap_err();
        }
        let fresh = duplicate().await;
        if caller.me() == 0 {
            caller.with(|engine| engine.free(fresh));
        } else {
            let listener = caller.receive(fresh, Some(0), None, 0);
            while caller.now() < LIMIT {
                assert!(test(&caller, listener.request).is_none());
                caller.compute(SECOND).await;
            }
            caller.with(|engine| engine.cancel(listener.request));
            caller.finish(listener).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup(None), program).run(2 * LIMIT);
}

/// Two threads block on one source. One gets a message in each second, and the other never does.
#[test]
fn probes_for_different_tags_have_their_own_deadlines() {
    let program = async |caller: Caller| {
        let (world, mut failed_at) = (caller.world().await, None);
        if caller.me() == 1 {
            caller.finish(caller.send(world, 0, 1, Vec::new(), SendMode::Standard)).await.unwrap();
            return caller.compute(3 * LIMIT).await;
        }
        while failed_at.is_none() && caller.now() < 2 * LIMIT {
            let probe = |tag| caller.with(|engine| engine.probe_insisting(world, Some(1), Some(tag)));
            probe(1).unwrap();
            failed_at = probe(2).err().map(|_| caller.now());
            caller.compute(SECOND).await;
        }
        assert!(failed_at.is_some_and(|at| at.abs_diff(LIMIT) < 2 * SECOND), "{failed_at:?}");
    };
    Simulation::new(&setup(Some(LIMIT)), program).run(4 * LIMIT);
}
