//! New nodes that join a running job.

use std::cell::RefCell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_agent::Admission;
use shoal_engine::{Engine, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::faults::{self, FIRST_WITH_JOINS, Tally};
use shoal_sim::{Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn under_any_faults_each_newcomer_is_one_node_and_at_most_one_side_goes_on() {
    let run = |seed| faults::run(FIRST_WITH_JOINS + seed, false).unwrap_or_else(|it| panic!("{it}"));
    let tally = (0..100).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, outcasts, .. } = tally;
    assert!(
        errors.min(recoveries).min(recruits).min(outcasts) > seeds / 10,
        "the faults are too tame: {tally:?}"
    );
}

#[test]
fn only_the_majority_admits_a_newcomer_and_that_takes_the_rank_of_the_minority() {
    let (setup, groups) =
        (Setup::new(&Layout::block(&[1, 1, 1]), 0).with_vacancies(2, 2), RefCell::new(Vec::new()));
    let mut simulation = Simulation::new(&setup, async |caller| {
        let mut comm = caller.world().await;
        if caller.me() < 3 {
            caller.compute(15 * SECOND).await;
            let Ok(Outcome::Created(next)) = caller.run(|engine| engine.rebuild(comm)).await else { return };
            comm = next;
        }
        caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap();
        groups.borrow_mut().push(caller.with(|engine| Vec::from_iter(engine.group(comm).processes())));
        caller.run(Engine::finalize).await.unwrap();
    });
    while simulation.step(SECOND) {}
    (1..5).for_each(|other| simulation.set_cut(0, other, true));
    for second in 2..14 {
        while simulation.step(second * SECOND) {}
        assert_eq!(simulation.apply(0, 100, 1), Some(Admission::Pending));
        simulation.apply(2, 200, 1);
    }
    assert_eq!(simulation.apply(1, 200, 1), Some(Admission::Granted(3)));
    assert_eq!(simulation.apply(1, 300, 3), Some(Admission::NoRoom));
    assert_eq!(simulation.apply(4, 300, 1), None, "a vacancy answers");
    while simulation.step(60 * SECOND) {}
    assert_eq!(simulation.control_packets()[4].each_ref().map(|counts| counts.total()), [0, 0]);
    assert_eq!(*groups.borrow(), [[3, 1, 2]; 3]);
}
