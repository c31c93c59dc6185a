//! A send that is taken back either ends as cancelled and never arrives, or arrives in its turn.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, Outcome, SendMode};
use shoal_plan::Layout;
use shoal_sim::fabric::{Hardware, Memory};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::Buffer;

const LIMIT: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

/// The send is of a size that is lent to a neighbour who is expected to send back, and copied if that stalls.
#[test]
fn a_send_that_is_cancelled_while_its_receiver_computes_is_not_also_completed() {
    const BYTES: usize = 32 << 10;
    let is_cancelled = Cell::new(false);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let send = |data| caller.send(world, 1, 0, data, SendMode::Standard);
        if caller.me() == 0 {
            caller.finish(send(Vec::new())).await.unwrap();
            caller.compute(SECOND).await;
            let (reply, first) = (caller.receive(world, Some(1), None, 0), send(vec![1; BYTES]));
            caller.with(|engine| engine.retract(first.request));
            is_cancelled.set(caller.finish(first).await.unwrap().0 == Outcome::Cancelled);
            caller.finish(send(vec![2; BYTES])).await.unwrap();
            caller.finish(reply).await.unwrap();
        } else {
            caller.finish(caller.receive(world, Some(0), None, 0)).await.unwrap();
            caller.compute(5 * SECOND).await;
            let data = caller.finish(caller.receive(world, Some(0), None, BYTES)).await.unwrap().1;
            assert_eq!(data[0], 1 + u8::from(is_cancelled.get()));
            caller.finish(caller.send(world, 0, 0, Vec::new(), SendMode::Standard)).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2]), 0), program).run(LIMIT);
}

#[test]
fn cancelling_a_send_that_a_probe_has_claimed_does_not_wait_for_its_receive() {
    for (sizes, bytes) in [(&[2][..], 8), (&[2], 1 << 20), (&[1, 1], 8), (&[1, 1], 1 << 20)] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                let send = caller.send(world, 1, 0, vec![7; bytes], SendMode::Synchronous);
                caller.compute(SECOND).await;
                caller.with(|engine| engine.retract(send.request));
                assert_eq!(caller.finish(send).await.unwrap().0, Outcome::Done);
                caller.finish(caller.send(world, 1, 1, Vec::new(), SendMode::Standard)).await.unwrap();
            } else {
                caller.wait(|engine| engine.probe(world, None, None).unwrap()).await;
                let claim = caller.with(|engine| engine.claim(world, None, None));
                caller.finish(caller.receive(world, None, Some(1), 0)).await.unwrap();
                let space = Buffer { memory: Memory::undefined(bytes), bytes };
                caller.run(|engine| engine.receive_claimed(world, claim, space.clone())).await.unwrap();
                assert!(space.memory.withdraw() == vec![7; bytes]);
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(LIMIT);
    }
}

/// The first of two messages is cancelled, and its sender revokes the group at some point of the handshake or after it.
#[test]
fn no_message_overtakes_one_whose_sender_was_not_told_that_it_was_cancelled() {
    const HOP: Duration = Duration::from_millis(100);
    let endings = RefCell::new(Vec::new());
    for half_hops in 0..12 {
        let (is_cancelled, has_second) = (Cell::new(false), Cell::new(false));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                let first = caller.send(world, 1, 0, vec![1], SendMode::Synchronous);
                caller.finish(caller.send(world, 1, 0, vec![2], SendMode::Standard)).await.unwrap();
                caller.compute(2 * SECOND - caller.now()).await;
                caller.with(|engine| engine.retract(first.request));
                caller.compute(HOP * half_hops / 2).await;
                caller.with(|engine| engine.revoke(world));
                is_cancelled.set(caller.finish(first).await.is_ok_and(|it| it.0 == Outcome::Cancelled));
            } else {
                // A receive for another tag keeps it in the library until the retraction has come.
                let idle = caller.receive(world, None, Some(1), 0);
                caller.compute(2 * SECOND + HOP * 5 / 4 - caller.now()).await;
                let received = caller.finish(caller.receive(world, Some(0), None, 1)).await;
                has_second.set(received.is_ok_and(|it| it.1 == [2]));
                caller.finish(idle).await.unwrap_err();
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        let mut setup = Setup::new(&Layout::block(&[1, 1]), 0);
        setup.hardware.latency = HOP;
        Simulation::new(&setup, program).run(LIMIT);
        endings.borrow_mut().push((is_cancelled.get(), has_second.get()));
    }
    let endings = endings.into_inner();
    assert!(!endings.contains(&(false, true)), "{endings:?}");
    assert!(endings.contains(&(false, false)) && endings.contains(&(true, true)), "{endings:?}");
}

/// Rank 0 sends more than its credit, and takes some back while rank 1 posts and cancels receives of all kinds.
fn cancel_at_random(seed: u64) {
    const MESSAGES: u8 = 100;
    let rng = &mut Rng::with_seed(seed);
    let layout = Layout::block([&[2][..], &[1, 1]][rng.usize(..2)]);
    let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&layout, seed) };
    let tag_of = |index: u8| u64::from(index % 3);
    // The messages that were not cancelled, once all sends have ended, and those received, with the tag that was asked for.
    let (sent, received) = (RefCell::new(None::<Vec<u8>>), RefCell::new(Vec::<(u8, Option<u64>)>::new()));
    let program = async |caller: Caller| {
        let (world, mut rng) = (caller.world().await, Rng::with_seed(2 * seed + caller.me() as u64));
        let pause =
            |rng: &mut Rng| caller.compute(Duration::from_micros(rng.u64(..3).pow(3) * rng.u64(..2000)));
        if caller.me() == 0 {
            let (mut sends, mut kept) = (Vec::new(), Vec::new());
            let reply = caller.receive(world, Some(1), None, 0);
            for index in 0..MESSAGES {
                let data = vec![index; [1, 32 << 10, 64 << 10, 200_000][rng.usize(..4)]];
                let mode = [SendMode::Standard, SendMode::Synchronous][rng.usize(..2)];
                sends.push(caller.send(world, 1, tag_of(index), data, mode));
                if rng.bool() {
                    caller.with(|engine| engine.retract(sends[rng.usize(..sends.len())].request));
                }
                if rng.u8(..8) == 0 {
                    pause(&mut rng).await;
                }
            }
            for (index, send) in (0..).zip(sends) {
                kept.extend((caller.finish(send).await.unwrap().0 != Outcome::Cancelled).then_some(index));
            }
            sent.replace(Some(kept));
            caller.finish(reply).await.unwrap();
        } else {
            while sent.borrow().as_ref().is_none_or(|sent| received.borrow().len() < sent.len()) {
                let tags = [(); 3].map(|()| rng.bool().then(|| rng.u64(..3)));
                let receives = tags.map(|tag| caller.receive(world, None, tag, 200_000));
                pause(&mut rng).await;
                receives.iter().for_each(|receive| caller.with(|engine| engine.cancel(receive.request)));
                for (receive, tag) in receives.into_iter().zip(tags) {
                    if let (Outcome::Received(envelope), data) = caller.finish(receive).await.unwrap() {
                        assert!(data[..envelope.bytes].iter().all(|&byte| byte == data[0]), "seed {seed}");
                        received.borrow_mut().push((data[0], tag));
                    }
                }
            }
            caller.finish(caller.send(world, 0, 0, Vec::new(), SendMode::Standard)).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&setup, program).run(LIMIT);
    let mut owed = sent.into_inner().unwrap();
    for (index, tag) in received.into_inner() {
        let first = owed.iter().position(|&owed| tag.is_none_or(|tag| tag == tag_of(owed)));
        assert_eq!(first.map(|first| owed.remove(first)), Some(index), "seed {seed}");
    }
}

#[test]
fn whatever_is_not_cancelled_arrives_in_order() {
    (0..300).into_par_iter().for_each(cancel_at_random);
}

/// Rank 1 finalizes without either message. It may leave a receive of its own behind, which matches neither.
#[test]
fn a_send_to_a_rank_that_has_left_can_be_cancelled_after_another_has_failed() {
    const BYTES: usize = 1 << 20;
    for (sizes, is_listening) in [(&[2][..], false), (&[1, 1], false), (&[2], true), (&[1, 1], true)] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                let send = || caller.send(world, 1, 0, vec![7; BYTES], SendMode::Standard);
                let (cancelled, awaited, paired) = (send(), send(), send());
                let receive = caller.receive(world, Some(1), None, 0).request;
                let pair = |engine: &mut Engine<_>| engine.pair(world, Some(paired.request), Some(receive));
                caller.run(pair).await.unwrap_err();
                caller.finish(send()).await.unwrap_err();
                caller.with(|engine| engine.retract(cancelled.request));
                assert_eq!(caller.finish(cancelled).await.map(|ended| ended.0), Ok(Outcome::Cancelled));
                caller.finish(awaited).await.unwrap_err();
            } else if is_listening {
                drop(caller.receive(world, Some(0), Some(1), 0));
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(LIMIT);
    }
}
