//! Patterns that would take a round trip for each message, if credit did not follow need.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Engine, SendMode};
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(60);

/// How long rank 0 takes to receive 1,200 messages of two tags from another node, in the order that `place` gives.
fn time_to_receive(mode: SendMode, bytes: usize, place: fn(usize) -> usize) -> Duration {
    const MESSAGES: usize = 1200;
    let (took, data) = (Cell::new(LIMIT), |index: usize| vec![index as u8; bytes]);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 1 {
            let send = |index| caller.send(world, 0, index as u64 % 2, data(index), mode);
            for send in Vec::from_iter((0..MESSAGES).map(send)) {
                caller.finish(send).await.unwrap();
            }
        } else {
            caller.compute(Duration::from_millis(100)).await;
            let start = caller.now();
            for index in (0..MESSAGES).map(place) {
                let receive = caller.receive(world, Some(1), Some(index as u64 % 2), bytes);
                assert_eq!(caller.finish(receive).await.unwrap().1, data(index));
            }
            took.set(caller.now() - start);
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program).run(LIMIT);
    took.get()
}

/// The simulated network's round trip is longer than this.
const ROUND_TRIP: Duration = Duration::from_micros(100);

#[test]
fn all_of_one_tag_can_be_received_first_in_few_round_trips() {
    let by_tag = time_to_receive(SendMode::Standard, 4000, |turn| turn % 600 * 2 + turn / 600);
    assert!(by_tag < 150 * ROUND_TRIP, "{by_tag:?}");
}

#[test]
fn short_synchronous_messages_are_received_without_a_round_trip_each() {
    let took = time_to_receive(SendMode::Synchronous, 32, |turn| turn);
    assert!(took < 300 * ROUND_TRIP, "{took:?}");
}
