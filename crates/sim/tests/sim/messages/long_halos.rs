//! Guarded messages between nodes that are too long to be eager. The shorter ones leave from the program's buffer, with no copy.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{ErrorKind, Guarding, Outcome, SendMode};
use shoal_plan::{Call, Layout, Machine};
use shoal_sim::fabric::{Damage, Hardware, Memory};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{At, Buffer, Memory as _};

const LIMIT: Duration = Duration::from_secs(600);

/// Trades two messages in each round, for ever. In one round of `spoiled_period` the second is changed once it
/// has been started, and its receiver must get the original or an error.
async fn exchange(caller: Caller, sizes: &[usize], spoiled_period: usize, rounds: &Cell<usize>) {
    let (world, other) = (caller.world().await, 1 - caller.me());
    for round in 1.. {
        let messages = [0, 1].map(|it| vec![(round + it) as u8; sizes[(round + it) % sizes.len()]]);
        let post = || messages.each_ref().map(|it| caller.receive(world, Some(other), Some(0), it.len()));
        let early = (round % 5 != caller.me()).then(post);
        let is_spoiled = round.is_multiple_of(spoiled_period);
        let sends = [false, is_spoiled].into_iter().zip(messages.clone()).map(|(is_spoiled, message)| {
            let data = Buffer { bytes: message.len(), memory: Memory::from(message) };
            caller.with(|engine| {
                let send =
                    engine.send_with(world, (other, 0, SendMode::Synchronous), data.clone(), Guarding::On);
                if is_spoiled {
                    engine.fabric().spoil(At(&data.memory, data.bytes - 1), &[round as u8]);
                }
                send
            })
        });
        let sends = Vec::from_iter(sends);
        if early.is_none() {
            caller.compute(Duration::from_millis(5)).await;
        }
        for (index, receive) in early.unwrap_or_else(post).into_iter().enumerate() {
            match caller.finish(receive).await {
                Ok((_, data)) => assert!(data == messages[index], "round {round} has wrong data"),
                Err(error) => {
                    assert!(is_spoiled && index == 1 && error.kind == ErrorKind::Damaged, "{error}")
                }
            }
        }
        for send in sends {
            caller.run(|_| send).await.unwrap();
        }
        rounds.set(round);
    }
}

fn on_a_fast_link(seed: u64) -> Setup {
    let machine = Machine { link_bytes_per_ms: 12_500_000, ..Machine::default() };
    Setup { machine, ..Setup::new(&Layout::block(&[1; 2]), seed) }
}

fn run_to(simulation: &mut Simulation, rounds: &Cell<usize>, goal: usize) {
    while rounds.get() < goal {
        assert!(simulation.step(LIMIT), "stuck in round {}", rounds.get());
    }
}

#[test]
fn they_arrive_as_they_were_or_fail_through_resets_damage_and_changes() {
    for seed in 0..12 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Cell::new(0));
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&Layout::block(&[1; 2]), seed) };
        let sizes = [140_000, 32, 256 << 10, 200_000, 300_000, 4096, 200_000];
        let mut simulation = Simulation::new(&setup, |caller| exchange(caller, &sizes, 3, &rounds));
        for goal in (2..30).step_by(2) {
            run_to(&mut simulation, &rounds, goal);
            (0..rng.usize(..20)).for_each(|_| _ = simulation.step(LIMIT));
            if rng.bool() { simulation.reset(0, 1) } else { simulation.damage(1, Damage::OneFrame) }
        }
    }
}

/// On a fast link, with the two receives and the other send pending.
#[test]
fn fragments_that_await_a_receipt_arrive_as_they_were_or_fail_through_resets_damage_and_changes() {
    for seed in 0..8 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Cell::new(0));
        let setup = Setup { hardware: Hardware::random(rng), ..on_a_fast_link(seed) };
        let mut simulation = Simulation::new(&setup, |caller| {
            exchange(caller, &[300_000, 32, 700_001, 640 << 10], 3, &rounds)
        });
        for goal in (2..16).step_by(2) {
            run_to(&mut simulation, &rounds, goal);
            (0..rng.usize(..60)).for_each(|_| _ = simulation.step(LIMIT));
            if rng.bool() { simulation.reset(0, 1) } else { simulation.damage(1, Damage::OneFrame) }
        }
    }
}

/// The receiver has room for all of it, or for a part.
#[test]
fn a_busy_senders_long_message_ends_only_once_it_has_arrived() {
    const BYTES: usize = 700_000;
    for room_bytes in [BYTES, 400_000] {
        let space = Buffer { bytes: room_bytes, memory: Memory::from(vec![0; room_bytes]) };
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 1 {
                caller.run(|engine| engine.receive(world, Some(0), Some(0), space.clone())).await.unwrap();
                for _ in 0..2 {
                    caller.finish(caller.send(world, 0, 1, vec![1], SendMode::Standard)).await.unwrap();
                }
            } else {
                let others = [(); 2].map(|()| caller.receive(world, Some(1), Some(1), 1));
                caller.finish(caller.send(world, 1, 0, vec![7; BYTES], SendMode::Standard)).await.unwrap();
                let mut last = [0];
                caller.with(|engine| engine.fabric().read(At(&space.memory, room_bytes - 1), &mut last));
                assert_eq!(last, [7]);
                for receive in others {
                    caller.finish(receive).await.unwrap();
                }
            }
            caller.run(shoal_engine::Engine::finalize).await.unwrap();
        };
        Simulation::new(&on_a_fast_link(0), program).run(LIMIT);
    }
}

/// Each rank starts three long sends and their receives. After every so many steps of that, something else happens.
#[test]
fn sends_that_await_a_receipt_end_whenever_a_cancel_a_revoke_or_a_fault_comes() {
    const BYTES: usize = 400_000;
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Upset {
        Cancel,
        Revoke,
        Kill,
        Pause,
    }
    let upsets = [Upset::Cancel, Upset::Revoke, Upset::Kill, Upset::Pause];
    for (steps, upset) in (0..60).step_by(2).flat_map(|steps| upsets.map(|upset| (steps, upset))) {
        let (started, is_due, ended) = (Cell::new(0), Cell::new(false), Cell::new(0));
        let program = async |caller: Caller| {
            let (world, other) = (caller.world().await, 1 - caller.me());
            let receives = [0, 1, 2].map(|tag| caller.receive(world, Some(other), Some(tag), BYTES));
            // Both have posted their receives, so no send can be cancelled.
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            let sends =
                [0, 1, 2].map(|tag| caller.send(world, other, tag, vec![7; BYTES], SendMode::Standard));
            started.set(started.get() + 1);
            caller.wait(|engine| (is_due.get() || engine.is_complete(sends[2].request)).then_some(())).await;
            caller.with(|engine| match upset {
                Upset::Cancel => sends.iter().for_each(|send| engine.retract(send.request)),
                Upset::Revoke if other == 0 => engine.revoke(world),
                _ => {}
            });
            for pending in sends.into_iter().chain(receives) {
                match caller.finish(pending).await {
                    Ok((Outcome::Received(_), data)) => assert!(data == [7; BYTES]),
                    Ok((outcome, _)) => assert_eq!(outcome, Outcome::Done),
                    Err(error) => assert!(upset != Upset::Cancel, "{error}"),
                }
            }
            ended.set(ended.get() | 1 << caller.me());
            caller.compute(LIMIT).await;
        };
        let mut simulation = Simulation::new(&on_a_fast_link(0), program);
        run_to(&mut simulation, &started, 2);
        (0..steps).take_while(|_| ended.get() == 0).for_each(|_| _ = simulation.step(LIMIT));
        is_due.set(true);
        match upset {
            Upset::Kill => simulation.kill(1),
            Upset::Pause => simulation.set_paused(1, true),
            Upset::Cancel | Upset::Revoke => {}
        }
        let survivors = if matches!(upset, Upset::Kill | Upset::Pause) { 0b01 } else { 0b11 };
        while ended.get() & survivors != survivors {
            assert!(simulation.step(Duration::from_secs(11)), "{upset:?} after {steps} steps");
        }
    }
}

#[test]
fn one_of_256_kib_leaves_whole_as_it_is_started_and_is_not_copied() {
    const BYTES: usize = 256 << 10;
    let program = async |caller: Caller| {
        let (world, other) = (caller.world().await, 1 - caller.me());
        for round in 0..10 {
            let receive = caller.receive(world, Some(other), Some(0), BYTES);
            let send = caller.send(world, other, 0, vec![round; BYTES], SendMode::Standard);
            assert!(round < 3 || send.has_exposed_its_input(&caller), "round {round}");
            assert!(caller.finish(receive).await.unwrap().1 == [round; BYTES]);
            caller.finish(send).await.unwrap();
        }
        caller.run(shoal_engine::Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1; 2]), 0), program).run(LIMIT);
}

/// The simulator excuses what the program has [spoiled](shoal_sim::fabric::Port::spoil), and no other change.
#[test]
#[should_panic(expected = "a payload has changed before its release")]
fn the_simulator_notices_any_other_change_of_a_guarded_one() {
    const BYTES: usize = 200_000;
    let program = async |caller: Caller| {
        let (world, other) = (caller.world().await, 1 - caller.me());
        for round in 0..10 {
            let receive = caller.receive(world, Some(other), Some(0), BYTES);
            let data = Buffer { bytes: BYTES, memory: Memory::from(vec![round; BYTES]) };
            let send = caller.with(|engine| {
                let send =
                    engine.send_with(world, (other, 0, SendMode::Standard), data.clone(), Guarding::On);
                engine.fabric().spoil(At(&data.memory, 0), &[100]);
                engine.fabric().write(At(&data.memory, 1), &[100]);
                send
            });
            _ = caller.finish(receive).await;
            _ = caller.run(|_| send).await;
        }
        caller.run(shoal_engine::Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1; 2]), 0), program).run(LIMIT);
}
