//! A swap loses one peer while the other computes. The soak's oracle cannot see which half is over, so it does not time all of these.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Guarding, SendMode, Subtask};
use shoal_plan::Layout;
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::Buffer;

const FAULT_AT: Duration = Duration::from_secs(2);
const PROMISED: Duration = Duration::from_secs(10);
/// Too long to be sent before its receiver has entered.
const BYTES: usize = 1 << 20;

/// Rank 0 sends to rank 1 and receives from rank 2, and neither of those enters.
fn is_in_time(is_collective: bool, fault: impl Fn(&mut Simulation)) -> bool {
    let has_failed = Cell::new(false);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let [input, output] = [Memory::from(vec![1; BYTES]), Memory::undefined(BYTES)]
                .map(|memory| Buffer { memory, bytes: BYTES });
            let result = caller.run(|engine| {
                if is_collective {
                    let legs = |peer, buffer| vec![Subtask { peer, label: 0, buffer }];
                    return engine.exchange(world, 0, legs(1, input), legs(2, output), Guarding::Off);
                }
                let receive = engine.receive(world, Some(2), Some(0), output);
                let send = engine.send(world, 1, 0, input, SendMode::Standard);
                engine.pair(world, Some(send), Some(receive))
            });
            result.await.unwrap_err();
            assert!(caller.now() >= FAULT_AT, "an error with no fault");
            has_failed.set(true);
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 3]), 0), program);
    while simulation.step(FAULT_AT) {}
    fault(&mut simulation);
    while simulation.step(FAULT_AT + PROMISED) {}
    has_failed.get()
}

#[test]
fn the_loss_of_either_peer_is_an_error_in_time() {
    let mut late = Vec::new();
    for (is_collective, peer) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let in_time = [
            ("kill", is_in_time(is_collective, |simulation| simulation.kill(peer))),
            ("pause", is_in_time(is_collective, |simulation| simulation.set_paused(peer, true))),
            (
                "cut",
                is_in_time(is_collective, |it| {
                    [0, 3 - peer].into_iter().for_each(|node| it.set_cut(node, peer, true))
                }),
            ),
        ];
        assert!(!is_in_time(is_collective, |it| it.set_cut(0, peer, true)), "one link has failed it");
        late.extend(in_time.into_iter().filter(|it| !it.1).map(|it| (it.0, is_collective, peer)));
    }
    assert_eq!(late, []);
}
