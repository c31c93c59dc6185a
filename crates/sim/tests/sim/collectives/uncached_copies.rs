//! The fences after copies that go round the cache. The simulated fabric panics if one is missing.

use std::time::Duration;

use shoal_plan::{Call, Collective, Layout};
use shoal_sim::{Caller, Setup, Simulation};

#[test]
fn the_blocks_of_a_round_share_a_fence() {
    const RANKS: usize = 16;
    const BLOCK_BYTES: usize = 512 << 10;
    let program = async |caller: Caller| {
        let (world, call) = (caller.world().await, Call::new(Collective::Alltoall, BLOCK_BYTES));
        caller.finish(caller.collective(world, call, &vec![7; RANKS * BLOCK_BYTES])).await.unwrap();
        let (copies, fences) =
            caller.with(|engine| (engine.fabric().fenced_copies, engine.fabric().store_fences));
        assert!(fences > 0 && 2 * fences <= copies, "{fences} fences for {copies} copies");
        // A rank that ended now would count as dead for those still in the call.
        caller.compute(Duration::from_secs(1)).await;
    };
    let layout = Layout::block(&[RANKS]);
    let setup = Setup { algorithm: Some("streamed:copies=2".to_owned()), ..Setup::new(&layout, 1) };
    Simulation::new(&setup, program).run(Duration::from_secs(60));
}
