//! When a wait for a message fails for its deadline, and when it must not.

use std::cell::Cell;
use std::iter::once;
use std::time::Duration;

use shoal_engine::{Buffer, Engine, Error, ErrorKind, Fabric, GroupId, Outcome, Request, SendMode};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};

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
        let (world, deadline) = (caller.world().await, caller.with(|engine| engine.job().deadline));
        if caller.me() == 0 {
            let listener = caller.receive(world, Some(1), None, 0);
            let error = loop {
                if let Some(result) = test(&caller, listener.request) {
                    break result.unwrap_err();
                }
                if caller.now() < 2 * deadline {
                    caller.finish(caller.collective(GroupId::ALONE, Call::BARRIER, &[])).await.unwrap();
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
            caller.run(Engine::finalize).await.unwrap();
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
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup(Some(LIMIT)), program).run(2 * LIMIT + 5 * SECOND);
}

#[test]
fn an_idle_spare_exits_at_the_deadline_for_messages() {
    let program = async |caller: Caller| {
        caller.world().await;
        for (pause, failed) in [(LIMIT - SECOND, 0), (3 * SECOND, 1)] {
            caller.compute(pause).await;
            assert_eq!(caller.with(|engine| engine.failed(GroupId::JOB)).len(), failed);
        }
    };
    Simulation::new(&Setup { spares: 1, ..setup(Some(LIMIT)) }, program).run(2 * LIMIT);
}

/// A short send ends at once, and has no request.
#[test]
fn a_process_that_sends_is_not_idle_though_it_probes_for_a_finalized_rank() {
    let program = async |caller: Caller| {
        let (world, deadline) = (caller.world().await, caller.with(|engine| engine.job().deadline));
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
