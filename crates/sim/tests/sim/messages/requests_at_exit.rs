//! A process that has abandoned its requests never reads their buffers again.

use std::time::Duration;

use shoal_engine::Engine;
use shoal_plan::Layout;
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::Buffer;

#[test]
fn a_partitioned_send_is_abandoned_though_its_receive_has_yet_to_be_made() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let data = Buffer { memory: Memory::from(vec![7]), bytes: 1 };
            caller.with(|engine| {
                let (channel, ready) = (engine.find_channel(world, 1, 0), engine.start_grequest());
                engine.send_partitioned(world, channel, data.clone(), ready);
                engine.fulfil(ready);
                engine.close_unfinished_comms();
                engine.abandon_requests();
            });
            data.memory.withdraw();
        } else {
            caller.compute(Duration::from_secs(1)).await;
            let channel = caller.with(|engine| engine.open_channel(world, 0, 0));
            caller.finish(caller.receive(world, Some(0), Some(channel), 1)).await.unwrap_err();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2]), 0), program).run(Duration::from_secs(60));
}
