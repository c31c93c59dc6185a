//! Either lane may overtake the other by any time, and no message's fate depends on that.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Engine, Outcome, SendMode};
use shoal_plan::{Call, Layout, Machine};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(120);
const SECOND: Duration = Duration::from_secs(1);

/// Two nodes on a fast link, where a busy sender's fragments await a receipt, with each lane late in turn.
fn lagging_lanes() -> impl Iterator<Item = Setup> {
    let delays = [1, 100, 700].map(Duration::from_millis);
    delays.into_iter().flat_map(|it| [[it, Duration::ZERO], [Duration::ZERO, it]]).map(|lane_delays| Setup {
        machine: Machine { link_bytes_per_ms: 12_500_000, ..Machine::default() },
        hardware: Hardware { lane_delays, ..Hardware::default() },
        ..Setup::new(&Layout::block(&[1; 2]), 0)
    })
}

/// One rank comes late, so the other asks after it. Each leaves as soon as its own requests have ended.
#[test]
fn long_messages_that_are_received_end_as_sent_though_either_end_leaves_at_once() {
    for (setup, bytes) in lagging_lanes().flat_map(|it| [(it.clone(), 200_000), (it, 700_000)]) {
        for (late, retracts) in [(0, false), (1, false), (1, true)] {
            let received = Cell::new(0);
            let program = async |caller: Caller| {
                let world = caller.world().await;
                caller.compute(if caller.me() == late { 3 * SECOND } else { Duration::ZERO }).await;
                if caller.me() == 0 {
                    let send = |tag| caller.send(world, 1, tag, vec![7; bytes], SendMode::Standard);
                    let sends = [0, 1, 2, 3].map(send);
                    while retracts && received.get() < sends.len() {
                        caller.compute(SECOND / 100).await;
                    }
                    for send in sends {
                        caller.with(|engine| retracts.then(|| engine.retract(send.request)));
                        assert_eq!(caller.finish(send).await.unwrap().0, Outcome::Done);
                    }
                } else {
                    for receive in [0, 1, 2, 3].map(|tag| caller.receive(world, Some(0), Some(tag), bytes)) {
                        assert!(caller.finish(receive).await.unwrap().1 == vec![7; bytes]);
                        received.set(received.get() + 1);
                    }
                }
                caller.run(Engine::finalize).await.unwrap();
            };
            Simulation::new(&setup, program).run(LIMIT);
        }
    }
}

/// A program may size its buffer for one step, if it knows by the next that all has been received.
#[test]
fn a_buffered_send_has_left_once_it_has_been_received() {
    for setup in lagging_lanes() {
        let received = Cell::new(0);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            for (step, bytes) in [200_000, 200_000, 200_000, 200_000, 700_000].into_iter().enumerate() {
                if caller.me() == 0 {
                    let others = [(); 2].map(|()| caller.receive(world, Some(1), Some(1), 0));
                    let send = caller.send(world, 1, 0, vec![7; bytes], SendMode::Buffered);
                    while received.get() == step {
                        caller.compute(SECOND / 1000).await;
                    }
                    assert!(caller.with(|engine| engine.has_left(send.request)), "step {step}");
                    for pending in others.into_iter().chain([send]) {
                        caller.finish(pending).await.unwrap();
                    }
                } else {
                    caller.finish(caller.receive(world, Some(0), Some(0), bytes)).await.unwrap();
                    received.set(step + 1);
                    for _ in 0..2 {
                        caller
                            .finish(caller.send(world, 0, 1, Vec::new(), SendMode::Standard))
                            .await
                            .unwrap();
                    }
                }
                caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&setup, program).run(LIMIT);
    }
}
