//! Requests that are made of others: exchanges among neighbours, and pairs.

use std::time::Duration;

use shoal_engine::limits::{OVERDRAFTS, SEND_BUFFER_BYTES, UNEXPECTED_BYTES};
use shoal_engine::{Error, ErrorKind, Guarding, Outcome, PeerComm, SendMode, Subtask};
use shoal_plan::{Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId};

const SIZE: usize = 6;
const PROMISED: Duration = Duration::from_secs(10);

fn simulate(program: impl AsyncFn(Caller, CommId)) {
    for seed in 0..4 {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            program(caller.clone(), world).await;
            caller.run(|engine| engine.finalize()).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::cyclic(&[3, 1, 2]), seed), program).run(10 * PROMISED);
    }
}

/// Swaps `bytes` with both neighbours on a ring, and takes the buffers back.
async fn swap(caller: &Caller, comm: CommId, bytes: usize) -> Result<(), Error> {
    let me = caller.me();
    let [left, right] = [(me + SIZE - 1) % SIZE, (me + 1) % SIZE];
    let leg = |peer, label, fill: Rank| Subtask {
        peer,
        label,
        buffer: Buffer { memory: Memory::from(vec![fill as u8; bytes]), bytes },
    };
    let (sends, receives) =
        (vec![leg(left, 0, me), leg(right, 1, me)], vec![leg(left, 1, me), leg(right, 0, me)]);
    let result =
        caller.run(|engine| engine.exchange(comm, 0, sends.clone(), receives.clone(), Guarding::Off)).await;
    sends.into_iter().for_each(|leg| drop(leg.buffer.memory.withdraw()));
    for Subtask { peer, buffer, .. } in receives {
        assert!(buffer.memory.withdraw() == vec![peer as u8; bytes] || result.is_err());
    }
    result.map(drop)
}

/// Each beat wakes all compounds, which would hide from other tests that one was not woken by its part.
#[test]
fn no_compound_waits_for_a_beat() {
    const PROMPTLY: Duration = Duration::from_millis(50);
    const LONG_BYTES: usize = 100_000;
    simulate(async |caller, world| {
        let (me, start) = (caller.me(), caller.now());
        let [left, right] = [(me + SIZE - 1) % SIZE, (me + 1) % SIZE];
        let buffer = || Buffer { memory: Memory::from(vec![0; LONG_BYTES]), bytes: LONG_BYTES };
        let send = || caller.with(|engine| engine.send(world, right, 0, buffer(), SendMode::Standard));
        let receive = |tag| caller.with(|engine| engine.receive(world, Some(left), Some(tag), buffer()));
        swap(&caller, world, LONG_BYTES).await.unwrap();

        // The send is a part of three compounds.
        let (sending, receiving) = (send(), receive(0));
        let watches = [(); 2].map(|()| caller.with(|engine| engine.watch(0, vec![sending])));
        caller.run(|engine| engine.pair(world, Some(sending), Some(receiving))).await.unwrap();
        for watch in watches {
            caller.run(|_| watch).await.unwrap();
        }

        let (channel, ready) =
            caller.with(|engine| (engine.find_channel(world, right, 0), engine.start_grequest()));
        let sending = caller.with(|engine| engine.send_partitioned(world, channel, buffer(), ready));
        let receiving = receive(caller.with(|engine| engine.open_channel(world, left, 0)));
        caller.compute(Duration::from_millis(me as u64 % 2)).await;
        caller.with(|engine| engine.fulfil(ready));
        for request in [sending, receiving] {
            caller.run(|_| request).await.unwrap();
        }

        caller.run(|engine| engine.duplicate(world)).await.unwrap();
        let group = caller.select(world, (me % 2..SIZE).step_by(2));
        let Ok(Outcome::Created(half)) = caller.run(|engine| engine.create_from_group(world, group, 0)).await
        else {
            panic!("nothing has failed")
        };
        let peer_comm = (me < 2).then(|| PeerComm { comm: world, peer: 1 - me, tag: 0 });
        caller.run(|engine| engine.connect(half, 0, peer_comm)).await.unwrap();
        assert!(caller.now() - start < PROMPTLY, "{:?}", caller.now() - start);
    });
}

#[test]
fn no_wildcard_matches_an_exchange() {
    simulate(async |caller, world| {
        let stray = caller.receive(world, None, None, 1 << 20);
        for bytes in [0, 8, 5000, 300_000] {
            caller.compute(Duration::from_micros(100 * caller.me() as u64)).await;
            assert_eq!(caller.with(|engine| engine.probe(world, None, None)), Ok(None));
            swap(&caller, world, bytes).await.unwrap();
        }
        caller.with(|engine| engine.cancel(stray.request));
        assert_eq!(caller.finish(stray).await.unwrap().0, Outcome::Cancelled);
    });
}

#[test]
fn an_exchange_passes_messages_that_wait_for_credit() {
    const BYTES: usize = 4096;
    simulate(async |caller, world| {
        let (count, next) = (UNEXPECTED_BYTES / BYTES, (caller.me() + 1) % SIZE);
        let send = |tag| caller.send(world, next, tag as u64, vec![0; BYTES], SendMode::Standard);
        let sends: Vec<_> = (0..count).map(send).collect();
        swap(&caller, world, 64).await.unwrap();
        for tag in 0..count as u64 {
            let (outcome, _) = caller.finish(caller.receive(world, None, None, BYTES)).await.unwrap();
            assert!(matches!(outcome, Outcome::Received(envelope) if envelope.tag == tag));
        }
        for send in sends {
            caller.finish(send).await.unwrap();
        }
    });
}

#[test]
fn an_exchange_of_unequal_lengths_closes_the_group() {
    for odd_bytes in [100_000, 300_000] {
        simulate(async |caller, world| {
            let bytes = if caller.me() == 2 { odd_bytes } else { 200_000 };
            let first = swap(&caller, world, bytes).await;
            assert!(first.is_err() || !(1..=3).contains(&caller.me()));
            caller.compute(Duration::from_secs(1)).await;
            assert_eq!(swap(&caller, world, 8).await.unwrap_err().kind, ErrorKind::Mismatch);
        });
    }
}

#[test]
fn a_closed_group_gives_back_the_buffers_of_sends_that_nobody_will_receive() {
    simulate(async |caller, world| {
        if caller.me() % 2 == 0 {
            assert_eq!(swap(&caller, world, 200_000).await.unwrap_err().kind, ErrorKind::InvalidArgument);
            assert!(caller.now() < PROMISED);
        } else {
            caller.compute(Duration::from_secs(1)).await;
            caller.with(|engine| engine.reject(world));
            caller.compute(2 * PROMISED).await;
        }
    });
}

#[test]
fn an_exchange_does_not_outlast_a_neighbour_that_has_left() {
    simulate(async |caller, world| {
        if caller.me() != 4 {
            while swap(&caller, world, 8).await.is_ok() {}
            assert!(caller.now() < PROMISED);
        }
    });
}

#[test]
fn a_pair_does_not_outlast_a_sender_that_has_left() {
    simulate(async |caller, world| {
        if caller.me() == 0 {
            let send = caller.send(world, 1, 0, vec![0; 8], SendMode::Standard).request;
            let receive = caller.receive(world, Some(1), None, 8).request;
            let error = caller.run(|engine| engine.pair(world, Some(send), Some(receive))).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::ProcessFailed);
        }
    });
}

/// Rank 0 gets nothing from rank 2, and rank 1 takes its long message only when it has been told of that.
#[test]
fn a_pair_whose_receive_has_failed_does_not_wait_for_its_send_which_still_arrives() {
    const BYTES: usize = 1 << 20;
    simulate(async |caller, world| match caller.me() {
        0 => {
            let memory = Memory::from(vec![7; BYTES]);
            let buffer = Buffer { memory: memory.clone(), bytes: BYTES };
            let send = caller.with(|engine| engine.send(world, 1, 0, buffer, SendMode::Standard));
            let receive = caller.receive(world, Some(2), None, 8).request;
            caller.run(|engine| engine.pair(world, Some(send), Some(receive))).await.unwrap_err();
            assert!(caller.now() < PROMISED);
            memory.withdraw();
            caller.finish(caller.send(world, 1, 1, Vec::new(), SendMode::Synchronous)).await.unwrap();
        }
        1 => {
            caller.finish(caller.receive(world, Some(0), Some(1), 0)).await.unwrap();
            let (_, data) = caller.finish(caller.receive(world, Some(0), Some(0), BYTES)).await.unwrap();
            assert!(data == [7; BYTES]);
        }
        _ => {}
    });
}

/// Rank 0 ignores its errors, and rank 1 is long in coming to receive. Once it has, there is room for as many again.
#[test]
fn pairs_that_keep_failing_copy_only_so_many_sends_and_lose_none() {
    const BYTES: usize = 1 << 20;
    const COPIES: usize = SEND_BUFFER_BYTES / BYTES + OVERDRAFTS;
    const ROUND: Duration = Duration::from_secs(20);
    simulate(async |caller, world| {
        for round in 1..=2 {
            let receiver_comes_at = round * ROUND;
            if caller.me() == 1 {
                caller.compute(receiver_comes_at - caller.now()).await;
            }
            for number in 0..=COPIES {
                if caller.me() == 0 {
                    let memory = Memory::from(vec![number as u8; BYTES]);
                    let buffer = Buffer { memory: memory.clone(), bytes: BYTES };
                    let send = caller.with(|engine| engine.send(world, 1, 0, buffer, SendMode::Standard));
                    let receive = caller.receive(world, Some(2), None, 8).request;
                    caller.run(|engine| engine.pair(world, Some(send), Some(receive))).await.unwrap_err();
                    assert_eq!(caller.now() < receiver_comes_at, number < COPIES, "message {number}");
                    memory.withdraw();
                } else if caller.me() == 1 {
                    let (_, data) = caller.finish(caller.receive(world, Some(0), None, BYTES)).await.unwrap();
                    assert!(data == [number as u8; BYTES]);
                }
            }
            if caller.me() == 0 {
                caller.compute(Duration::from_secs(1)).await;
            }
        }
    });
}

/// Rank 1 finalizes without the messages that fill the buffer. Rank 3 takes the next only when it has been told of the error.
fn assert_room_is_made(holds_a_send: bool) {
    const BYTES: usize = 1 << 20;
    const COPIES: usize = SEND_BUFFER_BYTES / BYTES + OVERDRAFTS;
    const LEAVES_AT: Duration = Duration::from_secs(20);
    simulate(async |caller, world| match caller.me() {
        0 => {
            let held = holds_a_send.then(|| caller.send(world, 1, 0, Vec::new(), SendMode::Synchronous));
            for to in [1; COPIES].into_iter().chain([3]) {
                let buffer = Buffer { memory: Memory::from(vec![7; BYTES]), bytes: BYTES };
                let send = caller.with(|engine| engine.send(world, to, 0, buffer, SendMode::Standard));
                let receive = caller.receive(world, Some(2), None, 8).request;
                caller.run(|engine| engine.pair(world, Some(send), Some(receive))).await.unwrap_err();
            }
            assert!((LEAVES_AT..LEAVES_AT + PROMISED).contains(&caller.now()));
            caller.finish(caller.send(world, 3, 1, Vec::new(), SendMode::Synchronous)).await.unwrap();
            if let Some(held) = held {
                assert!(!caller.with(|engine| engine.is_complete(held.request)));
                caller.with(|engine| engine.retract(held.request));
                assert_eq!(caller.finish(held).await.unwrap().0, Outcome::Cancelled);
            }
        }
        1 => caller.compute(LEAVES_AT).await,
        3 => {
            caller.finish(caller.receive(world, Some(0), Some(1), 0)).await.unwrap();
            let (_, data) = caller.finish(caller.receive(world, Some(0), Some(0), BYTES)).await.unwrap();
            assert!(data == [7; BYTES]);
        }
        _ => {}
    });
}

#[test]
fn copies_for_a_rank_that_has_left_make_room_for_others() {
    assert_room_is_made(false);
}

#[test]
fn they_do_so_beside_a_send_to_it_that_is_yet_to_be_cancelled() {
    assert_room_is_made(true);
}

/// A known issue: bounded memory comes before the 10 s here.
#[test]
#[should_panic(expected = "an error took")]
fn a_pair_has_its_error_in_time_however_many_failed_before() {
    const BYTES: usize = 1 << 20;
    const CALLS: usize = SEND_BUFFER_BYTES / BYTES + OVERDRAFTS + 1;
    simulate(async |caller, world| {
        if caller.me() == 1 {
            caller.compute(Duration::from_secs(20)).await;
        }
        for _ in 0..CALLS {
            if caller.me() == 0 {
                let start = caller.now();
                let buffer = Buffer { memory: Memory::from(vec![0; BYTES]), bytes: BYTES };
                let send = caller.with(|engine| engine.send(world, 1, 0, buffer, SendMode::Standard));
                let receive = caller.receive(world, Some(2), None, 8).request;
                caller.run(|engine| engine.pair(world, Some(send), Some(receive))).await.unwrap_err();
                let time = caller.now() - start;
                assert!(time <= Duration::from_secs(10), "an error took {time:?}");
            } else if caller.me() == 1 {
                caller.finish(caller.receive(world, Some(0), None, BYTES)).await.unwrap();
            }
        }
    });
}

#[test]
fn a_partitioned_send_to_a_rank_that_has_left_names_its_node() {
    simulate(async |caller, world| {
        if caller.me() == 0 {
            let send = |engine: &mut shoal_engine::Engine<_>| {
                let (channel, ready) = (engine.find_channel(world, 1, 0), engine.start_grequest());
                let data = Buffer { memory: Memory::from(vec![0; 8]), bytes: 8 };
                let send = engine.send_partitioned(world, channel, data, ready);
                engine.fulfil(ready);
                send
            };
            let error = caller.run(send).await.unwrap_err();
            assert!(error.to_string().contains("rank 1 on node node1"), "{error}");
        }
    });
}

/// Ranks 1 and 2 are both below rank 0 in the muster's tree.
#[test]
fn a_muster_fails_in_time_for_a_member_that_has_left_behind_a_late_one() {
    simulate(async |caller, world| {
        if caller.me() < 2 {
            caller.compute(if caller.me() == 0 { 2 * PROMISED } else { Duration::ZERO }).await;
            let group = caller.select(world, 0..3);
            caller.run(|engine| engine.create_from_group(world, group, 0)).await.unwrap_err();
            assert!(caller.me() == 0 || caller.now() < PROMISED, "it waited for the rank between");
        }
    });
}

/// The time is real. It takes a few seconds, and would take many minutes if each looked for its send among all.
#[test]
fn very_many_exchanges_fail_when_a_neighbour_finalizes() {
    let start = std::time::Instant::now();
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let legs = || {
            vec![Subtask { peer: 1, label: 0, buffer: Buffer { memory: Memory::from(Vec::new()), bytes: 0 } }]
        };
        let count = if caller.me() == 0 { 200_000 } else { 0 };
        let exchanges: Vec<_> = caller.with(|engine| {
            (0..count).map(|_| engine.exchange(world, 0, legs(), legs(), Guarding::Off)).collect()
        });
        for exchange in exchanges {
            caller.run(|_| exchange).await.unwrap_err();
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program).run(6 * PROMISED);
    assert!(start.elapsed() < Duration::from_secs(120), "it took {:?}", start.elapsed());
}
