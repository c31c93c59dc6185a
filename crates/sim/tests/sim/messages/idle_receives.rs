//! No number of idle receives keeps a wait from ending.

use std::time::Duration;

use shoal_engine::{Engine, Outcome};
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};

const PROMISED: Duration = Duration::from_secs(10);
const ASKED_AT: Duration = Duration::from_secs(3);
const COMMS: usize = 16;

/// Rank 0 finalizes, and the last receives from it. The others ask rank 0's node more than its view has room for.
#[test]
fn a_receive_from_a_finalized_rank_fails_however_much_else_its_node_is_asked() {
    for sizes in [&[68, 1][..], &[140, 1], &[69]] {
        let layout = Layout::block(sizes);
        let last = layout.size() - 1;
        let program = async |caller: Caller| {
            let (world, me, mut comms) = (caller.world().await, caller.me(), Vec::new());
            for _ in 0..COMMS {
                let Ok(Outcome::Created(comm)) = caller.run(|it| it.duplicate(world)).await else { panic!() };
                comms.push(comm);
            }
            if me == 0 {
                caller.run(Engine::finalize).await.unwrap();
            } else if me == last {
                caller.compute(ASKED_AT).await;
                caller.finish(caller.receive(world, Some(0), None, 1)).await.unwrap_err();
                assert!(caller.now() < ASKED_AT + PROMISED, "on {sizes:?}");
                caller.with(|engine| engine.abort(0, false));
            } else {
                let post = |&comm| caller.receive(comm, Some(me % (last - 1) + 1), None, 1);
                let _idle: Vec<_> = comms.iter().map(post).collect();
                caller.compute(ASKED_AT + 2 * PROMISED).await;
            }
        };
        Simulation::new(&Setup::new(&layout, 0), program).run(6 * PROMISED);
    }
}
