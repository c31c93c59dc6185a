//! Short messages that two ranks exchange again and again, which go as datagrams.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::SendMode;
use shoal_plan::Layout;
use shoal_sim::fabric::{Damage, Hardware};
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(60);

/// Exchanges two checked messages in each round, for ever. Every `long_period` rounds, the second fits no datagram.
async fn exchange(caller: Caller, long_period: usize, rounds: &Cell<usize>) {
    let (world, other) = (caller.world().await, 1 - caller.me());
    for round in 1.. {
        let bytes = if round % long_period == 0 { 3000 } else { 500 };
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
