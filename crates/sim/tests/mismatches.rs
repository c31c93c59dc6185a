//! Members that disagree on the algorithm, or on the order of their calls.

use std::time::Duration;

use shoal_engine::{Engine, ErrorKind, GroupId};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};

fn simulate(program: impl AsyncFn(&Caller, GroupId) + Sync) {
    for seed in 0..4 {
        let program = async |caller: Caller| {
            program(&caller, caller.world().await).await;
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::cyclic(&[3, 1, 2]), seed), program).run(Duration::from_secs(30));
    }
}

#[test]
fn a_group_takes_another_algorithm_only_if_all_members_name_the_same() {
    simulate(async |caller, world| {
        let choose =
            async |name: &str| caller.run(|engine| engine.set_algorithm(world, Some(name.into()))).await;
        choose("tree").await.unwrap();
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
        let error = choose(if caller.me() == 4 { "exchange" } else { "tree" }).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Mismatch, "{error}");
    });
}

/// With no neighbours the exchange ends at once, and its member computes while the others are in the barrier.
#[test]
fn an_exchange_that_has_ended_still_contradicts_a_collective_in_its_place() {
    simulate(async |caller, world| {
        if caller.me() == 2 {
            caller.run(|engine| engine.exchange(world, 0, Vec::new(), Vec::new())).await.unwrap();
            return caller.compute(Duration::from_secs(20)).await;
        }
        let error = caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap_err();
        assert!(error.kind == ErrorKind::Mismatch && error.to_string().contains("neighbourhood"), "{error}");
    });
}
