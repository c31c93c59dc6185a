//! An agreement whose proposer crashes goes on under another, without waiting to be sure by silence.

use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::Outcome;
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::{Caller, Setup, Simulation};

const ENTRY: Duration = Duration::from_secs(1);
const CRASH: Duration = Duration::from_millis(1450);

#[test]
fn a_crash_of_the_coordinators_node_delays_an_agreement_by_well_under_a_second() {
    for (locals, seed) in [1, 4].into_iter().flat_map(|locals| (0..10).map(move |seed| (locals, seed))) {
        let size = 3 * locals;
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let alltoall = caller.collective(world, Call::new(Collective::Alltoall, 8), &vec![0; 8 * size]);
            caller.finish(alltoall).await.unwrap();
            // The last keeps the agreement open until the crash.
            caller.compute(if caller.me() == size - 1 { CRASH } else { ENTRY } - caller.now()).await;
            caller.run(|engine| engine.agree(world, 1)).await.unwrap();
            let delay = caller.now() - CRASH;
            assert!(delay < Duration::from_millis(700), "{delay:?} with {locals} a node, seed {seed}");
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[locals; 3]), seed), program);
        while simulation.step(CRASH - Duration::from_millis(1)) {}
        (0..locals).for_each(|process| simulation.kill(process));
        simulation.run(Duration::from_secs(100));
    }
}

#[test]
fn wherever_a_loop_of_agreements_loses_its_coordinator_another_soon_takes_over() {
    (0..500).into_par_iter().for_each(|seed| {
        let mut rng = Rng::with_seed(seed);
        let setup = Setup::new(&Layout::block(&[4; 3]), seed);
        let crash = Duration::from_micros(rng.u64(10_000..100_000));
        let mut simulation = Simulation::new(&setup, async |caller: Caller| {
            let world = caller.world().await;
            let agree = async || caller.run(|engine| engine.agree(world, 1)).await.unwrap();
            while let Outcome::Agreed { unacknowledged: None, .. } = agree().await {}
            assert!(caller.now() - crash < Duration::from_millis(1350), "{:?}, seed {seed}", caller.now());
            assert_eq!(caller.run(|engine| engine.finalize()).await.unwrap_err().culprit(), Some(0));
        });
        while simulation.step(crash) {}
        simulation.kill(0);
        simulation.run(Duration::from_secs(100));
    });
}
