//! Outages in which no side has a majority.

use std::cell::Cell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Engine, ErrorKind, Outcome};
use shoal_plan::Layout;
use shoal_sim::fabric::OUTAGE_DEADLINE;
use shoal_sim::faults::{self, FIRST_WITH_OUTAGES, Tally};
use shoal_sim::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn an_outage_that_heals_leaves_nobody_out() {
    let run = |seed| faults::run(FIRST_WITH_OUTAGES + seed, false).unwrap_or_else(|it| panic!("{it}"));
    let tally = (0..300).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, .. } = tally;
    assert!(errors.min(recoveries).min(recruits) > seeds / 10, "the faults are too tame: {tally:?}");
}

/// Runs `program` on two nodes, whose link is cut from the first second until `healed_at`.
fn with_a_cut(spares: usize, healed_at: Duration, program: impl AsyncFn(Caller)) -> Vec<String> {
    let setup = Setup { spares, ..Setup::new(&Layout::block(&[1, 1]), 0) };
    let mut simulation = Simulation::new(&setup, |caller| program(caller));
    for (until, is_cut) in [(SECOND, true), (healed_at, false)] {
        while simulation.step(until) {}
        simulation.set_cut(0, 1, is_cut);
    }
    while simulation.step(healed_at + 60 * SECOND) {}
    let warnings = simulation.warnings().into_iter().map(str::to_owned).collect();
    simulation.run(healed_at + 61 * SECOND);
    warnings
}

#[test]
fn a_rank_that_keeps_calling_fails_for_good_at_the_deadline() {
    with_a_cut(0, 3 * OUTAGE_DEADLINE, async |caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        let shrink = async || caller.run(|engine| engine.shrink(world)).await.unwrap_err().kind;
        assert_eq!(shrink().await, ErrorKind::NoQuorum);
        assert!(caller.now() < 11 * SECOND);
        while shrink().await == ErrorKind::NoQuorum {}
        assert!((OUTAGE_DEADLINE..OUTAGE_DEADLINE + 11 * SECOND).contains(&caller.now()));
        assert_eq!(shrink().await, ErrorKind::NoMajority);
    });
}

#[test]
fn a_shrink_that_begins_after_the_error_waits_out_a_cut_of_eleven_seconds() {
    with_a_cut(0, 12 * SECOND, async |caller| {
        let world = caller.world().await;
        caller.compute(Duration::from_millis(8300) - caller.now()).await;
        let Outcome::Created(both) = caller.run(|engine| engine.shrink(world)).await.unwrap() else {
            panic!()
        };
        assert_eq!(caller.place_in(both).1, 2);
        caller.run(Engine::finalize).await.unwrap();
    });
}

#[test]
fn only_the_same_call_gets_a_shrink_that_was_decided_meanwhile() {
    with_a_cut(0, 12 * SECOND, async |caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        assert_eq!(caller.run(|engine| engine.shrink(world)).await.unwrap_err().kind, ErrorKind::NoQuorum);
        caller.compute(20 * SECOND).await;
        assert_eq!(caller.run(|engine| engine.rebuild(world)).await.unwrap_err().kind, ErrorKind::Mismatch);
        let Ok(Outcome::Created(both)) = caller.run(|engine| engine.shrink(world)).await else { panic!() };
        assert_eq!(caller.place_in(both).1, 2);
        caller.run(Engine::finalize).await.unwrap();
    });
}

#[test]
fn a_rank_that_does_not_take_the_new_group_leaves_the_job() {
    with_a_cut(0, 12 * SECOND, async |caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        assert_eq!(caller.run(|engine| engine.shrink(world)).await.unwrap_err().kind, ErrorKind::NoQuorum);
        if caller.me() == 0 {
            caller.run(|engine| engine.shrink(world)).await.unwrap();
        }
        caller.with(|engine| engine.free(world));
        caller.compute(10 * SECOND).await;
        let state = caller.with(|engine| (engine.is_excluded(), engine.failures()));
        assert_eq!(state, if caller.me() == 0 { (false, 1) } else { (true, 0) });
    });
}

#[test]
fn spares_that_are_cut_off_stay_until_the_deadline_and_both_sides_say_so() {
    for (healed_at, last_words) in
        [(OUTAGE_DEADLINE, "answer again"), (3 * OUTAGE_DEADLINE, "spare process 1 exits")]
    {
        let has_ended = Cell::new(false);
        let warnings = with_a_cut(1, healed_at, async |caller| {
            caller.world().await;
            caller.compute(healed_at + 5 * SECOND).await;
            has_ended.set(caller.run(Engine::finalize).await.is_ok());
        });
        let [lost, last] = &warnings[..] else { panic!("{warnings:?}") };
        assert!(lost.ends_with("do not answer; the job can now replace 0 ranks"), "{lost}");
        assert!(last.contains(last_words) && has_ended.get(), "{last}");
    }
}
