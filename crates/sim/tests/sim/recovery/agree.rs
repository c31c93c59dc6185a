//! A fault in any instant of an agree leaves one outcome.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Engine, ErrorKind, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_vote_with_no_fault_is_exact_and_takes_a_millisecond() {
    votes_take_a_millisecond(&[&[12], &[3; 8], &[1; 256], &[16; 64]]);
}

#[test]
#[ignore = "large"]
fn so_it_does_among_1024_nodes() {
    votes_take_a_millisecond(&[&[1; 1024], &[8; 1024]]);
}

fn votes_take_a_millisecond(layouts: &[&[usize]]) {
    for sizes in layouts {
        let time = Cell::new(Duration::ZERO);
        let program = async |caller: Caller| {
            let (world, start) = (caller.world().await, caller.now());
            for vote in 0..20 {
                let agreed = caller.run(|engine| engine.agree(world, !(1 << (vote + caller.me() % 2)))).await;
                assert_eq!(agreed, Ok(Outcome::Agreed { flags: !(3 << vote), unacknowledged: None }));
            }
            time.set(time.get().max((caller.now() - start) / 20));
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(60 * SECOND);
        let (nodes, time) = (sizes.len() as u32, time.get());
        println!("a vote among {nodes} nodes takes {time:?}");
        assert!(time < Duration::from_micros(1100), "a vote among {nodes} nodes takes {time:?}");
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CutOff,
    /// No node reaches any other for 15 s.
    Outage,
}

const SIZES: [usize; 4] = [2, 2, 1, 2];
const PROCESSES: usize = 7;

/// Strikes `victim` so many turns into a vote. Returns the one outcome, unless all had it by then.
fn outcome(fault: Fault, victim: usize, turns: usize, frees: bool) -> Option<(u32, bool)> {
    let (outcomes, has_begun) = (RefCell::new(BTreeMap::new()), Cell::new(false));
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        caller.run(|engine| engine.agree(world, 0)).await.unwrap();
        caller.compute(SECOND - caller.now()).await;
        has_begun.set(true);
        loop {
            match caller.run(|engine| engine.agree(world, !(1 << me))).await {
                Err(error) if error.kind == ErrorKind::NoQuorum => continue,
                Ok(Outcome::Agreed { flags, unacknowledged }) => {
                    outcomes.borrow_mut().insert(me, (flags, unacknowledged.is_some()));
                }
                _ => {}
            }
            break;
        }
        if frees {
            caller.with(|engine| engine.free(world));
        }
        caller.compute(60 * SECOND).await;
    };
    let layout = Layout::block(&SIZES);
    let (mut simulation, node) = (Simulation::new(&Setup::new(&layout, 0), program), layout.node_of(victim));
    while !has_begun.get() && simulation.step(2 * SECOND) {}
    for _ in 0..turns {
        simulation.step(2 * SECOND);
    }
    if outcomes.borrow().len() == PROCESSES {
        return None;
    }
    for (begins, until) in [(true, 16), (false, 30)] {
        let links = (0..SIZES.len()).flat_map(|a| (0..a).map(move |b| (a, b)));
        match fault {
            Fault::Kill if begins => simulation.kill(victim),
            Fault::Kill => {}
            Fault::Pause => simulation.set_paused(victim, begins),
            Fault::CutOff | Fault::Outage => links
                .filter(|&(a, b)| matches!(fault, Fault::Outage) || a == node || b == node)
                .for_each(|(a, b)| simulation.set_cut(a, b, begins)),
        }
        while simulation.step(until * SECOND) {}
    }
    let outcomes = outcomes.borrow();
    let is_spared = |&process: &usize| match fault {
        Fault::Kill | Fault::Pause => process != victim,
        Fault::CutOff => layout.node_of(process) != node,
        Fault::Outage => true,
    };
    let is_whole = (0..PROCESSES).filter(is_spared).all(|process| outcomes.contains_key(&process));
    let is_uniform = outcomes.values().min() == outcomes.values().max();
    let is_exact = outcomes.iter().all(|(process, &(flags, has_failure))| {
        flags & 1 << process == 0 && (has_failure || flags == u32::MAX << PROCESSES)
    });
    assert!(is_whole && is_uniform && is_exact, "{fault:?} of {victim} after {turns} turns: {outcomes:x?}");
    outcomes.values().next().copied()
}

#[test]
fn a_fault_after_any_turn_of_a_vote_leaves_one_outcome() {
    let faults = [Fault::Kill, Fault::Pause, Fault::CutOff]
        .into_iter()
        .flat_map(|it| [0, 2, 3].map(|victim| (it, victim)));
    let cases: Vec<_> =
        faults.chain([(Fault::Outage, 0)]).flat_map(|case| [(case, false), (case, true)]).collect();
    let sweep = |((fault, victim), frees)| (0..).map_while(move |turns| outcome(fault, victim, turns, frees));
    let outcomes: Vec<_> = cases.into_par_iter().flat_map_iter(sweep).collect();
    let kinds: BTreeSet<_> = outcomes.iter().map(|&(_, has_failure)| has_failure).collect();
    println!("{} instants", outcomes.len());
    assert_eq!(kinds.len(), 2, "the faults are too tame");
}

/// Pauses `victim` so many turns into three agrees in a row. Returns false if all had ended by then.
fn pause_among_agrees(victim: usize, turns: usize, pause: Duration) -> bool {
    let (finished, has_begun) = (Cell::new(0), Cell::new(false));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.run(|engine| engine.agree(world, 0)).await.unwrap();
        caller.compute(SECOND - caller.now()).await;
        has_begun.set(true);
        for vote in 0..3 {
            let agreed = caller.run(|engine| engine.agree(world, !(1 << (4 * vote + caller.me())))).await;
            assert_eq!(agreed, Ok(Outcome::Agreed { flags: !(15 << (4 * vote)), unacknowledged: None }));
        }
        finished.set(finished.get() + 1);
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 2]), 0), program);
    while !has_begun.get() && simulation.step(2 * SECOND) {}
    for _ in 0..turns {
        simulation.step(2 * SECOND);
    }
    if finished.get() == 4 {
        return false;
    }
    simulation.set_paused(victim, true);
    while simulation.step(SECOND + pause) {}
    simulation.set_paused(victim, false);
    while simulation.step(30 * SECOND) {}
    assert_eq!(finished.get(), 4, "a pause of {victim} after {turns} turns");
    true
}

#[test]
fn a_short_pause_after_any_turn_of_votes_in_a_row_changes_no_result() {
    (0..4).into_par_iter().for_each(|victim| {
        for pause_ms in [1600, 4000] {
            let sweep =
                (0..).take_while(|&turns| pause_among_agrees(victim, turns, Duration::from_millis(pause_ms)));
            assert!(sweep.count() > 10);
        }
    });
}

/// Rank 0 has only a few calls open at a time at first, and the others all of theirs.
#[test]
fn each_of_a_queue_of_agrees_gets_its_own_flags_and_a_shrink_among_them_works() {
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        let (mut agrees, mut shrinks) = (Vec::new(), Vec::new());
        for vote in 0..200 {
            agrees.push(
                caller.with(|engine| engine.agree(world, if vote % 5 == me as u32 { vote } else { !0 })),
            );
            shrinks.extend((vote % 70 == 69).then(|| caller.with(|engine| engine.shrink(world))));
            if me == 0 && vote < 100 && vote % 7 == 0 {
                caller.compute(SECOND / 100).await;
            }
        }
        for (flags, agree) in (0..).zip(agrees) {
            assert_eq!(caller.run(|_| agree).await, Ok(Outcome::Agreed { flags, unacknowledged: None }));
        }
        for shrink in shrinks {
            let Ok(Outcome::Created(comm)) = caller.run(|_| shrink).await else { panic!() };
            caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1, 2]), 0), program).run(30 * SECOND);
}

/// The second and third are decided together, and only the third says to commit.
#[test]
fn ranks_that_go_on_after_an_outage_have_all_had_a_queued_agree_or_none_has() {
    let splits = (0..60).into_par_iter().filter(|&delay_ms| {
        let commits = RefCell::new(BTreeMap::new());
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(SECOND).await;
            let [.., last] = [0, 0, 1].map(|flags| caller.with(|engine| engine.agree(world, flags)));
            let has_committed = caller.run(|_| last).await.is_ok();
            while caller
                .run(|engine| engine.shrink(world))
                .await
                .is_err_and(|it| it.kind == ErrorKind::NoQuorum)
            {}
            *commits.borrow_mut().entry(has_committed).or_default() |=
                !caller.with(|engine| engine.is_excluded());
            _ = caller.run(Engine::finalize).await;
        };
        let mut setup = Setup::new(&Layout::block(&[1, 1]), 0);
        setup.hardware.latency = Duration::from_millis(4);
        let mut simulation = Simulation::new(&setup, program);
        while simulation.step(SECOND + Duration::from_millis(delay_ms)) {}
        for (is_cut, until) in [(true, 16), (false, 60)] {
            simulation.set_cut(0, 1, is_cut);
            while simulation.step(until * SECOND) {}
        }
        let go_on: Vec<bool> = commits.borrow().values().copied().collect();
        assert_eq!(go_on.iter().filter(|&&it| it).count(), 1, "a cut after {delay_ms} ms");
        go_on.len() == 2
    });
    assert!(splits.count() > 0, "no cut came between the ranks' results");
}
