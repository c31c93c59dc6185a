//! Short messages and small collectives that ranks exchange again and again, which go as datagrams.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::fabric::{Damage, Hardware, Weather};
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(60);

/// Exchanges two checked messages in each round, for ever. Every `long_period` rounds, the second fits no datagram.
async fn exchange(caller: Caller, long_period: usize, rounds: &Cell<usize>) {
    let (world, other) = (caller.world().await, 1 - caller.me());
    for round in 1.. {
        let bytes = if round % long_period == 0 { 7000 } else { 500 };
        let messages = [round.to_le_bytes().to_vec(), vec![round as u8; bytes]];
        let receives = [(); 2].map(|()| caller.receive(world, Some(other), Some(0), bytes));
        for message in messages.clone() {
            caller.finish(caller.send(world, other, 0, message, SendMode::Standard)).await.unwrap();
        }
        for (receive, message) in receives.into_iter().zip(messages) {
            assert_eq!(caller.finish(receive).await.unwrap().1[..message.len()], message);
        }
        rounds.set(round);
    }
}

#[test]
fn a_dialogue_of_short_messages_does_not_wait_for_its_connection() {
    let (setup, rounds) = (Setup::new(&Layout::block(&[1; 2]), 1), Cell::new(0));
    let mut simulation = Simulation::new(&setup, |caller| exchange(caller, usize::MAX, &rounds));
    while simulation.step(Duration::from_millis(20)) {}
    let before = rounds.get();
    simulation.open_black_hole(0, 1);
    while simulation.step(Duration::from_millis(40)) {}
    assert!(rounds.get() > before + 100, "{before} rounds, and then {}", rounds.get());
}

#[test]
fn a_dialogue_keeps_its_order_through_loss_resets_and_damage() {
    for seed in 0..20 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Cell::new(0));
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&Layout::block(&[1; 2]), seed) };
        let mut simulation = Simulation::new(&setup, |caller| exchange(caller, 7, &rounds));
        for goal in (10..200).step_by(10) {
            while rounds.get() < goal {
                assert!(simulation.step(LIMIT), "seed {seed}: stuck in round {}", rounds.get());
            }
            if rng.bool() { simulation.reset(0, 1) } else { simulation.damage(1, Damage::OneFrame) }
        }
    }
}

/// Exchanges a checked message for each of the round's `fields`, for ever, and computes before some of its waits.
async fn exchange_fields(caller: Caller, fields: fn(usize) -> usize, bytes: usize, rounds: &Cell<usize>) {
    let (world, other) = (caller.world().await, 1 - caller.me());
    for round in 1.. {
        let (tags, message) = (0..fields(round) as u64, |tag| vec![round as u8 ^ tag as u8; bytes]);
        let receives =
            Vec::from_iter(tags.clone().map(|tag| caller.receive(world, Some(other), Some(tag), bytes)));
        let send = |tag| caller.send(world, other, tag, message(tag), SendMode::Standard);
        let sends = Vec::from_iter(tags.clone().map(send));
        if round % 4 == 0 {
            caller.compute(Duration::from_micros(100)).await;
        }
        for (tag, (receive, send)) in tags.zip(receives.into_iter().zip(sends)) {
            assert_eq!(caller.finish(receive).await.unwrap().1, message(tag));
            caller.finish(send).await.unwrap();
        }
        rounds.set(round);
    }
}

#[test]
fn a_halo_of_eight_fields_takes_one_packet_each_way() {
    let (mut setup, rounds) = (Setup::new(&Layout::block(&[1; 2]), 1), Cell::new(0));
    setup.hardware.weather = Some(Weather { packets_per_second: 1e6, queue: LIMIT, loss: 0.0 });
    let mut simulation = Simulation::new(&setup, |caller| exchange_fields(caller, |_| 8, 512, &rounds));
    run_to(&mut simulation, &rounds, 20);
    let before = simulation.packets().sent;
    run_to(&mut simulation, &rounds, 1020);
    let packets = simulation.packets().sent - before;
    assert!(packets < 2 * 1000 + 100, "1,000 exchanges took {packets} packets");
}

#[test]
fn a_halo_is_not_sent_twice_because_its_answer_takes_a_long_step() {
    let (mut setup, rounds) = (Setup::new(&Layout::block(&[1; 2]), 1), &Cell::new(0));
    setup.hardware.weather = Some(Weather { packets_per_second: 1e6, queue: LIMIT, loss: 0.0 });
    let mut simulation = Simulation::new(&setup, |caller| async move {
        let (world, other) = (caller.world().await, 1 - caller.me());
        for round in 1.. {
            // The first rank waits for the second for longer than the least loss timeout.
            caller.compute(Duration::from_micros(800 * caller.me() as u64)).await;
            let receive = caller.receive(world, Some(other), Some(0), 4096);
            caller.finish(caller.send(world, other, 0, vec![1; 4096], SendMode::Standard)).await.unwrap();
            caller.finish(receive).await.unwrap();
            rounds.set(round);
        }
    });
    run_to(&mut simulation, rounds, 20);
    let before = simulation.packets().sent;
    run_to(&mut simulation, rounds, 1020);
    let packets = simulation.packets().sent - before;
    assert!(packets < 2 * 1000 + 200, "1,000 exchanges took {packets} packets");
}

#[test]
fn nor_among_dozens_of_ranks_to_a_core_whose_steps_last_a_third_of_a_tick() {
    let (mut setup, rounds) = (Setup::new(&Layout::block(&[1; 2]), 1), &Cell::new(0));
    setup.hardware.weather = Some(Weather { packets_per_second: 1e6, queue: LIMIT, loss: 0.0 });
    setup.hardware.crowding = 64;
    let mut simulation = Simulation::new(&setup, |caller| async move {
        let (world, other) = (caller.world().await, 1 - caller.me());
        for round in 1.. {
            caller.compute(Duration::from_millis(70 * caller.me() as u64)).await;
            let receive = caller.receive(world, Some(other), Some(0), 4096);
            caller.finish(caller.send(world, other, 0, vec![1; 4096], SendMode::Standard)).await.unwrap();
            caller.finish(receive).await.unwrap();
            rounds.set(round);
        }
    });
    run_to(&mut simulation, rounds, 20);
    let before = simulation.packets().bytes;
    run_to(&mut simulation, rounds, 220);
    let bytes = (simulation.packets().bytes - before) / (2 * 200);
    assert!(bytes < 4096 * 9 / 8, "a halo of 4,096 bytes took {bytes}");
}

#[test]
fn batches_of_any_length_keep_their_order_through_loss_resets_and_damage() {
    for seed in 0..30 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Cell::new(0));
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&Layout::block(&[1; 2]), seed) };
        let (fields, bytes) =
            (|round| [8, 8, 3, 8, 8, 8, 1, 8, 8, 8, 20][round % 11], [8, 500, 3000][seed as usize % 3]);
        let mut simulation =
            Simulation::new(&setup, |caller| exchange_fields(caller, fields, bytes, &rounds));
        for goal in (10..200).step_by(10) {
            run_to(&mut simulation, &rounds, goal);
            if rng.bool() { simulation.reset(0, 1) } else { simulation.damage(1, Damage::OneFrame) }
        }
    }
}

/// Makes checked allgathers of `bytes` a rank, for ever.
async fn gather(caller: Caller, bytes: usize, rounds: &Cell<usize>) {
    let (world, call) = (caller.world().await, Call::new(Collective::Allgather, bytes));
    let (rank, size) = caller.place_in(world);
    for round in 1.. {
        let block = |rank: usize| vec![(round + rank) as u8; bytes];
        let (_, all) = caller.finish(caller.collective(world, call.clone(), &block(rank))).await.unwrap();
        assert_eq!(all, (0..size).flat_map(block).collect::<Vec<_>>());
        rounds.set(round);
    }
}

/// Two nodes, on each of which one rank only sends and the other only receives.
fn with_free_receivers(seed: u64) -> Setup {
    let mut setup = Setup::new(&Layout::block(&[2; 2]), seed);
    setup.machine.hop_ns = setup.machine.message_ns;
    Setup { algorithm: Some("exchange:radix=2,leaders=2".to_owned()), ..setup }
}

fn run_to(simulation: &mut Simulation, rounds: &Cell<usize>, goal: usize) {
    while rounds.get() < goal {
        assert!(simulation.step(LIMIT), "stuck in round {}", rounds.get());
    }
}

#[test]
fn datagrams_that_go_one_way_need_no_segments_even_if_they_are_jumbo() {
    for bytes in [8, 4000] {
        let (mut setup, rounds) = (with_free_receivers(1), Cell::new(0));
        setup.hardware.weather = Some(Weather { packets_per_second: 1e6, queue: LIMIT, loss: 0.0 });
        let mut simulation = Simulation::new(&setup, |caller| gather(caller, bytes, &rounds));
        run_to(&mut simulation, &rounds, 20);
        let before = simulation.packets().sent;
        run_to(&mut simulation, &rounds, 1020);
        let packets = simulation.packets().sent - before;
        assert!(packets < 2 * 1000 + 50, "1,000 calls of {bytes} bytes took {packets} packets");
    }
}

#[test]
fn datagrams_that_go_one_way_are_repaired_after_loss_resets_and_damage() {
    for seed in 0..20 {
        let (rng, rounds) = (&mut Rng::with_seed(seed), Cell::new(0));
        let setup = Setup { hardware: Hardware::random(rng), ..with_free_receivers(seed) };
        let bytes = [8, 4000][seed as usize % 2];
        let mut simulation = Simulation::new(&setup, |caller| gather(caller, bytes, &rounds));
        for goal in (30..400).step_by(30) {
            run_to(&mut simulation, &rounds, goal);
            if rng.bool() { simulation.reset(1, 2) } else { simulation.damage(2, Damage::OneFrame) }
        }
    }
}
