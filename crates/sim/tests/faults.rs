//! A short soak. `make soak` runs many more seeds, and replays any of these with a trace.

use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::Engine;
use shoal_plan::Layout;
use shoal_sim::fabric::Hardware;
use shoal_sim::faults::{self, Tally};
use shoal_sim::{Caller, Setup, Simulation};

const SEEDS: u64 = 3000;

#[test]
fn every_promise_holds_under_seeded_faults() {
    let run = |seed| faults::run(seed, false).unwrap_or_else(|failure| panic!("{failure}"));
    let tally = (0..SEEDS).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, outcasts, .. } = tally;
    let common = seeds / 10;
    assert!(
        errors.min(recoveries).min(recruits).min(outcasts) > common,
        "the faults are too tame: {tally:?}"
    );
}

#[test]
fn links_that_swallow_tcp_alone_break_no_promise() {
    let seeds = (0..SEEDS).into_par_iter().map(|seed| faults::FIRST_WITH_BLACK_HOLES + seed);
    let failures: Vec<_> = seeds.filter_map(|seed| faults::run(seed, false).err()).collect();
    // An open defect, in which no black hole has a part: see "What still fails" in journal/simulator.md.
    let is_known = |failure: &faults::Failure| {
        failure.seed == 1_000_000_273 && failure.reason.contains("the second after the job had ended")
    };
    assert!(matches!(&failures[..], [only] if is_known(only)), "{failures:#?}");
}

#[test]
fn every_promise_holds_while_collectives_lend_their_buffers() {
    (0..SEEDS / 2).into_par_iter().for_each(|seed| {
        faults::run(faults::FIRST_LENDING_SEED + seed, false).unwrap_or_else(|failure| panic!("{failure}"));
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(faults::run(seed, false).ok(), faults::run(seed, false).ok());
    }
}

#[test]
fn waking_from_a_suspension_of_the_whole_job_blames_nobody() {
    let (layout, second) = (Layout::block(&[2, 3, 1]), Duration::from_secs(1));
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        // Rank 0 keeps the others waiting, so that probes are on their way when everything stops.
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(if caller.me() == 0 { 40 * second } else { Duration::ZERO }).await;
            caller.run(|engine| engine.duplicate(world)).await.unwrap();
            caller.run(Engine::finalize).await.unwrap();
        };
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&layout, seed) };
        let (mut simulation, mut time) = (Simulation::new(&setup, program), Duration::ZERO);
        for (paused, delay) in [(true, second), (false, 30 * second)] {
            time += delay;
            for process in 0..layout.size() {
                time += Duration::from_millis(rng.u64(..200));
                while simulation.step(time) {}
                simulation.set_paused(process, paused);
            }
        }
        simulation.run(100 * second);
    }
}
