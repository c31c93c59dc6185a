//! Members that disagree on the algorithm, or on the order of their calls.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use shoal_engine::{Engine, Error, ErrorKind, Guarding, Outcome, Subtask};
use shoal_plan::{Call, Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

fn simulate(program: impl AsyncFn(&Caller, CommId) + Sync) {
    for seed in 0..4 {
        let program = async |caller: Caller| {
            program(&caller, caller.world().await).await;
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::cyclic(&[3, 1, 2]), seed), program).run(Duration::from_secs(30));
    }
}

#[test]
fn a_group_takes_another_algorithm_only_if_all_members_name_the_same() {
    simulate(async |caller, world| {
        let choose =
            async |name: &str| caller.run(|engine| engine.set_algorithm(world, Some(name.into()))).await;
        choose("tree").await.unwrap();
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
        let error = choose(if caller.me() == 4 { "exchange" } else { "tree" }).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Mismatch, "{error}");
    });
}

/// With no neighbours the exchange ends at once, and its member computes while the others are in the barrier.
#[test]
fn an_exchange_that_has_ended_still_contradicts_a_collective_in_its_place() {
    simulate(async |caller, world| {
        if caller.me() == 2 {
            caller
                .run(|engine| engine.exchange(world, 0, Vec::new(), Vec::new(), Guarding::Off))
                .await
                .unwrap();
            return caller.compute(Duration::from_secs(20)).await;
        }
        let error = caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
        assert!(error.kind == ErrorKind::Mismatch && error.to_string().contains("neighbourhood"), "{error}");
    });
}

/// Rank 0 finds a mismatch, and leaves. Its agent is muted for 2 s from then on, so rank 1, which `waits` on another node,
/// hears of the departure first. After 100 `frees` rank 0 has only a tombstone of the communicator.
fn assert_no_departure_is_blamed(
    frees: Option<usize>,
    finds: impl AsyncFn(&Caller, CommId) -> Error,
    waits: impl AsyncFn(&Caller, CommId) -> Error,
) {
    let (found_at, error) = (Cell::new(None), Cell::new(None));
    let duplicate = async |caller: &Caller, parent| match caller.run(|engine| engine.duplicate(parent)).await
    {
        Ok(Outcome::Created(comm)) => comm,
        other => panic!("{other:?}"),
    };
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let (own, comm) =
            (caller.split(world, caller.me() as u8).await.unwrap(), duplicate(&caller, world).await);
        if caller.me() == 1 {
            error.set(Some(waits(&caller, comm).await));
        } else {
            assert_eq!(finds(&caller, comm).await.kind, ErrorKind::Mismatch);
            found_at.set(Some(caller.now()));
            if let Some(frees) = frees {
                caller.with(|engine| engine.free(comm));
                for _ in 0..frees {
                    let other = duplicate(&caller, own).await;
                    caller.with(|engine| engine.free(other));
                }
                caller.compute(Duration::from_secs(5)).await;
            }
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    let (mut simulation, limit) =
        (Simulation::new(&Setup::new(&Layout::block(&[1; 2]), 0), program), Duration::from_secs(30));
    while found_at.get().is_none() {
        assert!(simulation.step(limit), "rank 0 never finds the mismatch");
    }
    simulation.mute_agent(Some(0));
    while simulation.step(found_at.get().unwrap() + Duration::from_secs(2)) {}
    simulation.mute_agent(None);
    simulation.run(limit);
    let error = error.take().unwrap();
    assert_eq!(error.kind, ErrorKind::Mismatch, "after {frees:?} frees: {error}");
}

/// Rank 0 finalizes, or frees the communicator and then so many others.
const WAYS_TO_LEAVE: [Option<usize>; 3] = [None, Some(0), Some(100)];

#[test]
fn a_departure_never_overtakes_the_mismatch_of_a_group_and_a_collective() {
    let barrier = async |caller: &Caller, comm| {
        caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap_err()
    };
    let make_group = async |caller: &Caller, comm| {
        let group = caller.select(comm, 0..2);
        caller.run(|engine| engine.create_from_group(comm, group, 0)).await.unwrap_err()
    };
    for frees in WAYS_TO_LEAVE {
        assert_no_departure_is_blamed(frees, barrier, make_group);
    }
}

/// The edge goes one way, so only rank 0 sees the other kind. Rank 1 then waits for it in the next exchange.
#[test]
fn a_departure_never_overtakes_the_mismatch_of_two_exchanges() {
    let receive = async |caller: &Caller, comm| exchange(caller, comm, 0, 0, [&[], &[1]]).await.unwrap_err();
    let send_and_go_on = async |caller: &Caller, comm| {
        exchange(caller, comm, 1, 0, [&[0], &[]]).await.unwrap();
        exchange(caller, comm, 1, 0, [&[], &[0]]).await.unwrap_err()
    };
    for frees in WAYS_TO_LEAVE {
        assert_no_departure_is_blamed(frees, receive, send_and_go_on);
    }
}

/// Trades a byte with each neighbour, and returns those that came.
pub async fn exchange(
    caller: &Caller,
    world: CommId,
    kind: u8,
    byte: u8,
    [destinations, sources]: [&[Rank]; 2],
) -> Result<Vec<u8>, Error> {
    let leg = |&peer: &Rank| Subtask {
        peer,
        label: 0,
        buffer: Buffer { memory: Memory::from(vec![byte]), bytes: 1 },
    };
    let [sends, receives] = [destinations, sources].map(|peers| Vec::from_iter(peers.iter().map(leg)));
    caller.run(|engine| engine.exchange(world, kind, sends, receives.clone(), Guarding::Off)).await?;
    Ok(receives.into_iter().flat_map(|leg| leg.buffer.memory.withdraw()).collect())
}

/// Rank 0 starts barriers in the place of some exchanges, and does not wait for them. Its next exchange is the first that
/// it sends anything in. The others compute, so no barrier gets far enough to be compared.
#[test]
fn an_exchange_never_takes_the_data_of_a_later_one() {
    for skipped in [1, 31, 32, 64, 256, 1024] {
        for odd in [0, 1, 4] {
            simulate(async |caller, world| {
                if caller.me() == 5 {
                    let received = exchange(caller, world, 0, 0, [&[], &[odd]]).await;
                    assert_eq!(received.map_err(|it| it.kind), Err(ErrorKind::Mismatch), "{skipped} skipped");
                } else if caller.me() == odd {
                    let barriers = (0..skipped).map(|_| caller.collective(world, Call::BARRIER, &[]));
                    let barriers = Vec::from_iter(barriers);
                    _ = exchange(caller, world, 0, 1, [&[5], &[]]).await;
                    for barrier in barriers {
                        caller.finish(barrier).await.unwrap_err();
                    }
                } else {
                    caller.compute(Duration::from_secs(5)).await;
                }
            });
        }
    }
}

/// Rank 0 makes another kind of exchange than the rest of a ring, whose edges may go one way only. Whoever succeeds has
/// the exact data of that call, and all fail in the end. Returns how many calls have succeeded.
/// Unless the ring `is_connected` beforehand, the news of the mismatch can overtake its handshakes.
fn successes_in_a_mismatched_ring(is_one_way: bool, is_connected: bool) -> usize {
    let successes = AtomicUsize::new(0);
    simulate(async |caller, world| {
        let around = [(caller.me() + 1) % 6, (caller.me() + 5) % 6];
        let peers = if is_one_way { [&around[..1], &around[1..]] } else { [&around[..]; 2] };
        if is_connected {
            exchange(caller, world, 0, 0, peers).await.unwrap();
            caller.compute(Duration::from_secs(1) - caller.now()).await;
        }
        for number in 0..6 {
            let (kind, byte) = (u8::from(caller.me() == 0 && number == 0), |rank| 6 * number + rank as u8);
            match exchange(caller, world, kind, byte(caller.me()), peers).await {
                Ok(received) => assert!(received.into_iter().eq(peers[1].iter().copied().map(byte))),
                Err(error) => return assert_eq!(error.kind, ErrorKind::Mismatch, "{error}"),
            }
            successes.fetch_add(1, Ordering::Relaxed);
        }
        panic!("rank {} never hears of the mismatch", caller.me());
    });
    successes.into_inner()
}

#[test]
fn an_exchange_that_succeeds_beside_a_mismatch_is_exact() {
    for is_one_way in [false, true] {
        for is_connected in [false, true] {
            successes_in_a_mismatched_ring(is_one_way, is_connected);
        }
    }
}

/// A known issue. Only a rank that waited for all others could know, and an exchange waits for its neighbours' data alone.
#[test]
#[should_panic(expected = "calls have succeeded")]
fn a_mismatched_exchange_fails_on_every_rank() {
    let successes = successes_in_a_mismatched_ring(false, true);
    assert!(successes == 0, "{successes} calls have succeeded");
}
