//! A wait for any of several messages fails the one whose peer has finalized, if and only if the others can never come.
//! And a wait that is certain never to end fails.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Engine, Invocation, Outcome, SendMode};
use shoal_plan::{Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

const SECOND: Duration = Duration::from_secs(1);

/// Waits for a message from rank 0, which has finalized, or for one from `live`. Returns whether the former failed.
/// If not, it is cancelled. The latter is then waited for after `meanwhile`.
async fn listen(caller: &Caller, world: CommId, live: Option<Rank>, meanwhile: impl AsyncFnOnce()) -> bool {
    let (live, orphan) = (caller.receive(world, live, None, 1), caller.receive(world, Some(0), None, 0));
    let requests = [live.request, orphan.request];
    let any_has_ended = |engine: &mut Engine<_>| {
        engine.insist(requests);
        requests.iter().any(|&request| engine.is_complete(request)).then_some(())
    };
    caller.wait(any_has_ended).await;
    caller.with(|engine| engine.cancel(orphan.request));
    let culprit = caller.finish(orphan).await.err().map(|error| error.culprit());
    assert!(culprit.is_none_or(|culprit| culprit == Some(0)));
    meanwhile().await;
    caller.finish(live).await.unwrap();
    culprit.is_some()
}

async fn send(caller: &Caller, world: CommId, to: Rank, mode: SendMode) {
    caller.finish(caller.send(world, to, 0, vec![7], mode)).await.unwrap();
}

async fn receive(caller: &Caller, world: CommId, from: Option<Rank>) {
    caller.finish(caller.receive(world, from, None, 1)).await.unwrap();
}

/// Ranks 1 to `last` each wait for the next, or for any rank, and the last for rank 1. It comes to that after `delay`.
/// One more rank finalizes. Returns when rank 1 had its error.
fn break_ring(last: Rank, is_wild: bool, delay: Duration, seed: u64) -> Duration {
    let failed_at = Cell::new(None);
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        let (next, previous) = (Some(me % last + 1).filter(|_| !is_wild), if me > 1 { me - 1 } else { last });
        let pass_on = async || send(&caller, world, previous, SendMode::Standard).await;
        if me == 1 {
            let meanwhile = async || {
                failed_at.set(Some(caller.now()));
                pass_on().await;
            };
            assert!(listen(&caller, world, next, meanwhile).await);
        } else if (2..=last).contains(&me) {
            caller.compute(if me == last { delay } else { Duration::ZERO }).await;
            receive(&caller, world, next).await;
            pass_on().await;
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut nodes = vec![2; last / 2 + 1];
    nodes.extend((last % 2 == 1).then_some(1));
    Simulation::new(&Setup::new(&Layout::block(&nodes), seed), program).run(delay + 30 * SECOND);
    failed_at.get().expect("the job has ended")
}

#[test]
fn a_ring_of_waits_is_broken_at_the_request_whose_peer_has_finalized() {
    for (seed, last) in [(0, 2), (1, 3), (2, 7), (3, 20)] {
        for is_wild in [false, true] {
            let failed_at = break_ring(last, is_wild, Duration::ZERO, seed);
            assert!(failed_at < 10 * SECOND, "{failed_at:?} among {last}");
        }
    }
}

#[test]
fn it_is_broken_only_once_the_last_rank_has_joined_it() {
    for (is_wild, delay) in [(false, 20 * SECOND), (true, 20 * SECOND), (false, 500 * SECOND)] {
        let failed_at = break_ring(4, is_wild, delay, 0);
        assert!((delay..delay + 10 * SECOND).contains(&failed_at), "{failed_at:?}");
    }
}

#[test]
fn many_ranks_may_look_for_the_same_deadlock() {
    const LAST: Rank = 20;
    let errors = Cell::new(0);
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        if me > 0 {
            let previous = if me > 1 { me - 1 } else { LAST };
            let pass_on = async || send(&caller, world, previous, SendMode::Standard).await;
            let has_failed = listen(&caller, world, Some(me % LAST + 1), pass_on).await;
            errors.set(errors.get() + usize::from(has_failed));
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[3; 7]), 0), program).run(15 * SECOND);
    assert!(errors.get() > 0);
}

/// A token goes round among ranks 2 to 5, which wait for any rank. So all are blocked but for the one that has it, and
/// while it is on a slow link, all are. The last to have it tells rank 1.
#[test]
fn ranks_that_are_all_blocked_are_in_no_deadlock_while_a_message_is_on_its_way() {
    const LAPS: usize = 8;
    for seed in 0..60 {
        let mode = if seed % 2 == 0 { SendMode::Standard } else { SendMode::Synchronous };
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            if me == 1 {
                assert!(!listen(&caller, world, None, async || {}).await, "seed {seed}");
            }
            for lap in (0..LAPS).filter(|_| me > 1) {
                if (me, lap) != (2, 0) {
                    receive(&caller, world, None).await;
                }
                caller
                    .compute(Duration::from_millis(seed * 37 * (me + lap) as u64 % 1500 * (seed % 3)))
                    .await;
                let next = if me < 5 { me + 1 } else { 2 - usize::from(lap == LAPS - 1) };
                send(&caller, world, next, mode).await;
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        let mut setup = Setup::new(&Layout::block(&[1; 6]), seed);
        setup.hardware.latency = Duration::from_millis([1, 150, 400][seed as usize / 6 % 3]);
        Simulation::new(&setup, program).run(300 * SECOND);
    }
}

/// Rank 2 blocks in a probe for rank 1's message, or for any rank's, and rank 1 waits for rank 2.
#[test]
fn a_blocking_probe_is_part_of_a_deadlock() {
    for source in [Some(1), None] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 1 {
                let meanwhile = async || send(&caller, world, 2, SendMode::Standard).await;
                assert!(listen(&caller, world, Some(2), meanwhile).await);
            } else if caller.me() == 2 {
                caller.finish(caller.claim(world, source, None).await.unwrap()).await.unwrap();
                send(&caller, world, 1, SendMode::Standard).await;
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program).run(10 * SECOND);
    }
}

/// Ranks 2 to 4 only probe for a token, and leave it to be received at the end. So no request of theirs starts or ends
/// when it comes. The last to have it tells rank 1.
#[test]
fn a_probe_that_is_about_to_find_its_message_is_in_no_deadlock() {
    const LAPS: u32 = 8;
    for seed in 0..60 {
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            if me == 1 {
                assert!(!listen(&caller, world, None, async || {}).await, "seed {seed}");
            }
            for lap in (0..LAPS).filter(|_| me > 1) {
                let (from, tag) = ((seed % 2 == 0).then_some(if me > 2 { me - 1 } else { 4 }), lap.into());
                if (me, lap) != (2, 0) {
                    caller.wait(|engine| engine.probe_insisting(world, from, Some(tag)).unwrap()).await;
                }
                caller.compute(Duration::from_millis(seed * 37 * u64::from(lap) % 1500 * (seed % 3))).await;
                let next = if me < 4 { me + 1 } else { 2 - usize::from(lap == LAPS - 1) };
                let data = Buffer { memory: Memory::from(vec![7]), bytes: 1 };
                let tag = (lap + u32::from(me == 4)).into();
                if !caller.with(|engine| engine.try_send(world, next, tag, &data)) {
                    caller
                        .run(|engine| engine.send(world, next, tag, data, SendMode::Standard))
                        .await
                        .unwrap();
                }
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        let mut setup = Setup::new(&Layout::block(&[1; 5]), seed);
        setup.hardware.latency = Duration::from_millis([1, 150, 400][seed as usize / 6 % 3]);
        Simulation::new(&setup, program).run(300 * SECOND);
    }
}

/// Rank 1 serves 150 clients, which wait for it, and the last comes to that only after `DELAY`.
#[test]
fn a_receive_from_any_of_very_many_ranks_may_begin_a_survey() {
    const LAST: Rank = 151;
    const DELAY: Duration = Duration::from_secs(5);
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        if me == 1 {
            let meanwhile = async || {
                assert!((DELAY..DELAY + 10 * SECOND).contains(&caller.now()));
                for client in 2..=LAST {
                    send(&caller, world, client, SendMode::Standard).await;
                }
            };
            assert!(listen(&caller, world, None, meanwhile).await);
        } else if me > 1 {
            caller.compute(if me == LAST { DELAY } else { Duration::ZERO }).await;
            receive(&caller, world, Some(1)).await;
        }
        if me == LAST {
            send(&caller, world, 1, SendMode::Standard).await;
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[38; 4]), 0), program).run(30 * SECOND);
}

/// What each of three ranks' calls has ended in, if that is an error, and when the first has.
fn endings(
    seed: u64,
    call: impl AsyncFn(&Caller, [CommId; 2]) -> Result<(), shoal_engine::Error>,
) -> (Vec<String>, Duration) {
    let (errors, first_at) = (std::cell::RefCell::new(Vec::new()), Cell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let Ok(Outcome::Created(other)) = caller.run(|engine| engine.duplicate(world)).await else {
            panic!("no duplicate")
        };
        if let Err(error) = call(&caller, [world, other]).await {
            errors.borrow_mut().push(error.to_string());
            first_at.set(first_at.get().or(Some(caller.now())));
            caller.with(|engine| engine.revoke_all());
        }
        let _ = caller.run(Engine::finalize).await;
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), seed), program).run(200 * SECOND);
    (errors.into_inner(), first_at.get().unwrap_or_default())
}

async fn take(caller: &Caller, comm: CommId, from: Rank) -> Result<(), shoal_engine::Error> {
    caller.finish(caller.receive(comm, Some(from), None, 1)).await.map(drop)
}

async fn give(caller: &Caller, comm: CommId, to: Rank) -> Result<(), shoal_engine::Error> {
    caller.finish(caller.send(comm, to, 0, vec![7], SendMode::Synchronous)).await.map(drop)
}

async fn meet(caller: &Caller, comm: CommId) -> Result<(), shoal_engine::Error> {
    let barrier = Invocation { call: shoal_plan::Call::BARRIER, input: None, output: None, operator: None };
    caller.run(|engine| engine.collective(comm, barrier)).await.map(drop)
}

#[test]
fn a_certain_deadlock_is_an_error_within_30_s() {
    for seed in 0..10 {
        let all = [
            endings(seed, async |caller, [world, _]| take(caller, world, (caller.me() + 1) % 3).await),
            endings(seed, async |caller, [world, _]| give(caller, world, (caller.me() + 1) % 3).await),
            endings(seed, async |caller, [world, _]| match caller.me() {
                2 => take(caller, world, 0).await,
                _ => meet(caller, world).await,
            }),
            endings(seed, async |caller, comms| meet(caller, comms[caller.me() % 2]).await),
        ];
        for (errors, first_at) in all {
            let is_in_time = (20 * SECOND..30 * SECOND).contains(&first_at);
            assert!(is_in_time && errors[0].contains("deadlock"), "{errors:?} at {first_at:?}");
        }
    }
}

#[test]
fn waits_that_a_computing_rank_ends_are_no_deadlock_however_long() {
    for seed in 0..40 {
        let late = (seed % 3) as Rank;
        let (errors, _) = endings(seed, async |caller, [world, other]| {
            let (turn, [next, previous]) =
                ((caller.me() + 3 - late) % 3, [1, 2].map(|it| (caller.me() + it) % 3));
            let delay = if turn == 0 { Duration::from_millis(19_000 + 700 * seed) } else { Duration::ZERO };
            // A chain of messages, and then one rank that keeps a collective waiting for a message.
            caller.compute(delay).await;
            if turn > 0 {
                take(caller, world, previous).await?;
            }
            if turn < 2 {
                give(caller, world, next).await?;
            }
            caller.compute(delay).await;
            match turn {
                0 => give(caller, world, next).await?,
                1 => take(caller, world, previous).await?,
                _ => {}
            }
            meet(caller, other).await
        });
        assert!(errors.is_empty(), "{errors:?}");
    }
}

#[test]
fn in_a_program_that_may_revoke_a_deadlock_needs_every_rank_to_be_stuck_or_finalizing() {
    let (errors, _) = endings(0, async |caller, [world, _]| {
        caller.with(|engine| engine.expect_revocations(true));
        if caller.me() == 2 {
            caller.compute(60 * SECOND).await;
            caller.with(|engine| engine.revoke(world));
            return Ok(());
        }
        take(caller, world, 1 - caller.me()).await
    });
    assert!(errors.len() == 2 && errors.iter().all(|it| it.contains("revoke")), "{errors:?}");
    for way in 0..4 {
        let (errors, first_at) = endings(0, async |caller, comms @ [world, _]| {
            caller.with(|engine| engine.expect_revocations(true));
            match (way, caller.me()) {
                (0, me) => take(caller, world, (me + 1) % 3).await,
                (1, 2) => Ok(()),
                (2, 2) => meet(caller, world).await,
                (3, me) => meet(caller, comms[me % 2]).await,
                (_, me) => take(caller, world, 1 - me).await,
            }
        });
        assert!(
            first_at < 30 * SECOND && errors[0].contains("deadlock"),
            "{way}: {errors:?} at {first_at:?}"
        );
    }
}
