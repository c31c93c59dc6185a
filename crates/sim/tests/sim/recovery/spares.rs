//! Groups that rebuild at the same time share out the spares.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{ErrorKind, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::Process;

const SECOND: Duration = Duration::from_secs(1);
const WORKERS: usize = 12;
const REBUILD_AT: Duration = Duration::from_secs(2);

/// The members of a rebuilt group.
type Rebuilt = Result<Vec<Process>, ErrorKind>;

/// The workers are dealt into `teams`. Each loses its last `losses` members and rebuilds, and the new group computes
/// for long before it meets.
#[derive(Clone, Copy, Debug)]
struct Trial {
    teams: usize,
    losses: usize,
    spares: usize,
    /// How much later each team is than the one before.
    stagger: Duration,
    seed: u64,
}

impl Trial {
    fn new(teams: usize, losses: usize, spares: usize, seed: u64) -> Self {
        Self { teams, losses, spares, stagger: Duration::ZERO, seed }
    }

    /// What each team's survivors got. It must be the same for all of them.
    fn run(self, fault: impl FnOnce(&mut Simulation)) -> Vec<Option<Rebuilt>> {
        self.run_with_joins(fault).0
    }

    /// The same, and the teams that spares have joined.
    fn run_with_joins(self, fault: impl FnOnce(&mut Simulation)) -> (Vec<Option<Rebuilt>>, Vec<usize>) {
        let (results, joins) = (RefCell::new(vec![None; self.teams]), RefCell::new(Vec::new()));
        let program = async |caller: Caller| {
            let (mut comm, me) = (caller.world().await, caller.me());
            if me < WORKERS {
                let team = caller.split(comm, (me % self.teams) as u8).await.unwrap();
                if me >= WORKERS - self.teams * self.losses {
                    return caller.compute(SECOND).await;
                }
                caller.compute(REBUILD_AT + self.stagger * (me % self.teams) as u32 - caller.now()).await;
                let rebuilt = caller.run(|engine| engine.rebuild(team)).await.map_err(|error| error.kind);
                let rebuilt = rebuilt.map(|outcome| {
                    let Outcome::Created(child) = outcome else { panic!("a rebuild ended in {outcome:?}") };
                    comm = child;
                    caller.with(|engine| engine.group(child).processes().collect())
                });
                let first = results.borrow_mut()[me % self.teams].get_or_insert(rebuilt.clone()).clone();
                assert_eq!(first, rebuilt, "{self:?}");
            } else {
                joins.borrow_mut().push(caller.with(|engine| engine.group(comm).process(0)) % self.teams);
            }
            caller.compute(20 * SECOND).await;
            drop(caller.finish(caller.collective(comm, Call::BARRIER, &[])).await);
            caller.compute(100 * SECOND).await;
        };
        let nodes = (0..WORKERS + self.spares).map(|process| process as u32 % 5);
        let hardware = Hardware::random(&mut Rng::with_seed(self.seed));
        let plain = Setup::new(&Layout::block(&[1]), self.seed);
        let setup = Setup { nodes: nodes.collect(), spares: self.spares, hardware, ..plain };
        let mut simulation = Simulation::new(&setup, program);
        fault(&mut simulation);
        while simulation.step(40 * SECOND) {}
        drop(simulation);
        (results.into_inner(), joins.into_inner())
    }

    /// How many teams succeeded. No two have a member in common, and the others were told why they failed.
    fn successes(self, results: &[Option<Rebuilt>]) -> usize {
        let (mut members, mut successes) = (BTreeSet::new(), 0);
        for result in results {
            match result.as_ref().unwrap_or_else(|| panic!("{self:?} hangs")) {
                Ok(processes) => {
                    assert!(processes.iter().all(|&each| members.insert(each)), "{self:?}: {results:?}");
                    successes += 1;
                }
                Err(kind) => assert_eq!(*kind, ErrorKind::TooFewSpares, "{self:?}"),
            }
        }
        successes
    }
}

#[test]
fn as_many_rebuilds_succeed_as_there_are_spares_for() {
    for (teams, losses) in [(2, 1), (2, 2), (2, 3), (3, 2), (6, 1)] {
        for spares in 1..=teams * losses + 1 {
            (0..20).into_par_iter().for_each(|seed| {
                let trial = Trial::new(teams, losses, spares, seed);
                assert_eq!(trial.successes(&trial.run(|_| {})), teams.min(spares / losses), "{trial:?}");
            });
        }
    }
}

/// Lets the first team's rebuild make some steps, and then does `harm`.
fn interrupt(steps: usize, harm: impl FnOnce(&mut Simulation)) -> impl FnOnce(&mut Simulation) {
    move |simulation| {
        while simulation.step(REBUILD_AT) {}
        (0..steps).for_each(|_| _ = simulation.step(REBUILD_AT + SECOND / 2));
        harm(simulation);
    }
}

#[test]
fn a_coordinators_death_neither_loses_a_spare_nor_gives_it_twice() {
    (0..600).into_par_iter().for_each(|steps| {
        let trial =
            Trial { stagger: 8 * SECOND * (steps as u32 % 2), ..Trial::new(2, 1, 3, steps as u64 % 7) };
        let results = trial.run(interrupt(steps, |simulation| simulation.kill(0)));
        assert_eq!(trial.successes(&results), 2, "{trial:?}, after {steps} steps");
    });
}

#[test]
fn a_spare_that_was_promised_to_a_group_that_dies_goes_to_another() {
    let outcomes = (0..300).into_par_iter().map(|steps| {
        let trial = Trial { stagger: SECOND, ..Trial::new(2, 1, 1, 0) };
        let kill_all =
            |simulation: &mut Simulation| (0..10).step_by(2).for_each(|each| simulation.kill(each));
        let (results, joins) = trial.run_with_joins(interrupt(steps, kill_all));
        let is_taken = joins == [0];
        assert!(is_taken || (results[0].is_none() && joins == [1]), "after {steps} steps: {joins:?}");
        assert!(is_taken || trial.successes(&results[1..]) == 1, "after {steps} steps");
        is_taken
    });
    assert_eq!(outcomes.collect::<BTreeSet<_>>().len(), 2, "the deaths do not span the rebuild");
}

/// Nobody evicts the idle spare of the lost node, so that node's last heartbeat would go on saying that it works.
#[test]
fn idle_spares_leave_with_a_job_that_has_lost_a_worker_beside_a_spare() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(REBUILD_AT).await;
        caller.run(|engine| engine.shrink(world)).await.unwrap();
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    let setup = Setup { nodes: vec![0, 1, 2, 2, 3], spares: 2, ..Setup::new(&Layout::block(&[1]), 1) };
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step(SECOND) {}
    for node in [0, 1, 3] {
        simulation.set_cut(2, node, true);
    }
    simulation.kill(2);
    simulation.kill(3);
    simulation.run(15 * SECOND);
}
