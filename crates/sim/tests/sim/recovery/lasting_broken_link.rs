//! The documented loop of recovery ends although a link with no way round stays broken, and goes on if it only breaks now and then.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use shoal_engine::{ErrorKind, Outcome};
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::{Caller, Setup, Simulation, faults};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);
const RANKS: usize = 3;
const BLOCK_BYTES: usize = 1 << 16;
const MOST_ROUNDS: usize = 6;

#[derive(Clone, Copy)]
struct Program {
    is_rebuilt: bool,
    /// How long it computes before each exchange.
    leg: Duration,
    /// The flags that stand for a leg that failed and one that worked. None if it never calls `agree`.
    votes: Option<[u32; 2]>,
}

const DOCUMENTED: Program = Program { is_rebuilt: false, leg: SECOND, votes: Some([0, 1]) };

fn recipe(is_rebuilt: bool, is_cut: impl Fn(u32) -> bool) -> Vec<(usize, Option<ErrorKind>)> {
    run(Program { is_rebuilt, ..DOCUMENTED }, 400, is_cut)
}

/// How many recoveries each rank made, and the error that ended them. The link 0-1 is cut in the seconds that `is_cut`.
fn run(program: Program, seconds: u32, is_cut: impl Fn(u32) -> bool) -> Vec<(usize, Option<ErrorKind>)> {
    let Program { is_rebuilt, leg, votes } = program;
    let endings = RefCell::new(Vec::new());
    let setup = Setup::new(&Layout::block(&[1; RANKS]), 1);
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let (mut comm, mut rounds, mut error) = (caller.world().await, 0, None);
        while rounds < MOST_ROUNDS && error.is_none() {
            caller.compute(leg).await;
            let call = Call::new(Collective::Alltoall, BLOCK_BYTES);
            let has_worked =
                caller.finish(caller.collective(comm, call, &[0; RANKS * BLOCK_BYTES])).await.is_ok();
            if !has_worked {
                caller.with(|engine| engine.revoke(comm));
            }
            if let Some(votes) = votes {
                let vote = caller.run(|engine| engine.agree(comm, votes[usize::from(has_worked)])).await;
                if matches!(vote, Ok(Outcome::Agreed { flags, .. }) if flags == votes[1]) {
                    continue;
                }
            } else if has_worked {
                continue;
            }
            match caller
                .run(|engine| if is_rebuilt { engine.rebuild(comm) } else { engine.shrink(comm) })
                .await
            {
                Ok(Outcome::Created(next)) => (comm, rounds) = (next, rounds + 1),
                other => error = Some(other.expect_err("a recovery gives a group").kind),
            }
        }
        endings.borrow_mut().push((rounds, error));
        caller.compute(20 * SECOND).await;
    });
    simulation.refuse_relays();
    for second in 1..seconds {
        while simulation.step(second * SECOND) {}
        if is_cut(second) != (second > 1 && is_cut(second - 1)) {
            simulation.set_cut(0, 1, is_cut(second));
        }
    }
    drop(simulation);
    endings.into_inner()
}

#[test]
fn the_fifth_recovery_on_a_broken_link_fails_everywhere() {
    for is_rebuilt in [false, true] {
        assert_eq!(recipe(is_rebuilt, |_| true), [(4, Some(ErrorKind::BrokenLink)); RANKS]);
    }
}

/// A known issue, by design: a shrink is never to be refused, but the loop must end. The test above holds the other side.
#[test]
#[should_panic(expected = "a shrink was refused")]
fn no_shrink_is_refused_though_the_link_stays_broken() {
    let endings = recipe(false, |_| true);
    assert_eq!(endings.len(), RANKS);
    assert!(endings.iter().all(|(_, error)| error.is_none()), "a shrink was refused: {endings:?}");
}

#[test]
fn an_outage_of_half_a_minute_does_not_use_up_the_rounds() {
    let endings = recipe(false, |second| second < 30 || second % 60 > 45);
    assert_eq!(endings, [(MOST_ROUNDS, None); RANKS]);
}

#[test]
fn work_between_the_breaks_starts_the_count_again() {
    assert_eq!(recipe(false, |second| second % 40 < 12), [(MOST_ROUNDS, None); RANKS]);
}

#[test]
fn separate_outages_do_not_add_up_in_a_program_that_never_agrees() {
    let endings = run(Program { votes: None, ..DOCUMENTED }, 800, |second| second % 120 < 12);
    assert_eq!(endings, [(MOST_ROUNDS, None); RANKS]);
}

#[test]
fn a_link_that_stays_broken_ends_the_loop_however_the_program_votes_and_however_long_its_legs() {
    for votes in [None, Some([0, 1]), Some([2, 3])] {
        for leg in [SECOND, 90 * SECOND] {
            let endings = run(Program { leg, votes, ..DOCUMENTED }, 1200, |_| true);
            assert_eq!(endings, [(4, Some(ErrorKind::BrokenLink)); RANKS], "{votes:?}, {leg:?}");
        }
    }
}

#[test]
fn an_outage_of_three_quarters_of_a_minute_gives_no_error() {
    for (is_rebuilt, from) in [(false, 0), (false, 5), (true, 5)] {
        assert_eq!(recipe(is_rebuilt, |second| (from..from + 45).contains(&second)), []);
    }
}

/// The rounds are spaced out for the link's sake, but one that leaves somebody out is not futile.
#[test]
fn a_death_ends_the_wait_for_a_broken_link() {
    let (rounds, shrunk_at) = (Cell::new(0), Cell::new(None));
    let setup = Setup::new(&Layout::block(&[1; 4]), 1);
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let mut comm = caller.world().await;
        while caller.place_in(comm).1 == 4 {
            let call = Call::new(Collective::Alltoall, BLOCK_BYTES);
            let _ = caller.finish(caller.collective(comm, call, &[0; 4 * BLOCK_BYTES])).await;
            let shrunk = caller.run(|engine| engine.shrink(comm)).await;
            let Ok(Outcome::Created(next)) = shrunk else { panic!("{shrunk:?}") };
            comm = next;
            rounds.set(rounds.get() + usize::from(caller.me() == 0));
        }
        shrunk_at.set(Some(caller.now()));
        caller.compute(20 * SECOND).await;
    });
    simulation.refuse_relays();
    simulation.set_cut(0, 1, true);
    while simulation.step(27 * SECOND) {}
    assert_eq!(rounds.get(), 2);
    simulation.kill(3);
    while simulation.step(60 * SECOND) {}
    assert!(shrunk_at.get().is_some_and(|at| at < 36 * SECOND), "{shrunk_at:?}");
}

async fn exchange(caller: &Caller, comm: CommId) {
    let call = Call::new(Collective::Alltoall, BLOCK_BYTES);
    let _ = caller.finish(caller.collective(comm, call, &[0; 4 * BLOCK_BYTES])).await;
}

/// In the documented loop it is the agreement before the shrink that first does without the dead.
#[test]
fn so_does_one_that_an_agreement_has_already_counted() {
    let longest = Cell::new(None);
    let setup = Setup::new(&Layout::block(&[1; 4]), 1);
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let (mut comm, mut rounds, mut entered_at) = (caller.world().await, 0, Duration::ZERO);
        while caller.place_in(comm).1 == 4 {
            exchange(&caller, comm).await;
            if (caller.me(), rounds) == (3, 2) {
                return caller.compute(8 * SECOND).await;
            }
            caller.run(|engine| engine.agree(comm, 0)).await.unwrap();
            entered_at = caller.now();
            let shrunk = caller.run(|engine| engine.shrink(comm)).await;
            let Ok(Outcome::Created(next)) = shrunk else { panic!("{shrunk:?}") };
            (comm, rounds) = (next, rounds + 1);
        }
        longest.set(longest.get().max(Some(caller.now() - entered_at)));
        caller.compute(20 * SECOND).await;
    });
    simulation.refuse_relays();
    simulation.set_cut(0, 1, true);
    while simulation.step(60 * SECOND) {}
    assert!(longest.get().is_some_and(|time| time < 2 * SECOND), "{longest:?}");
}

/// The world is rebuilt twice, since its first successor fails. The second gets spare 5, which has seen none of that.
#[test]
fn a_spare_gets_the_error_from_the_same_shrink_as_the_others() {
    let endings = RefCell::new(Vec::new());
    let setup = Setup { spares: 2, ..Setup::new(&Layout::block(&[1; 6]), 1) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        let world = caller.world().await;
        let mut comm = world;
        for _ in (0..2).filter(|_| caller.me() < 3) {
            let rebuilt = caller.run(|engine| engine.rebuild(world)).await;
            let Ok(Outcome::Created(next)) = rebuilt else { panic!("{rebuilt:?}") };
            comm = next;
            exchange(&caller, comm).await;
        }
        match caller.me() {
            3 => return,
            4 => exchange(&caller, comm).await,
            _ => {
                let mut rounds = 0;
                exchange(&caller, comm).await;
                while rounds < MOST_ROUNDS
                    && let Ok(Outcome::Created(next)) = caller.run(|engine| engine.shrink(comm)).await
                {
                    (comm, rounds) = (next, rounds + 1);
                    exchange(&caller, comm).await;
                }
                endings.borrow_mut().push(rounds);
            }
        }
        caller.compute(200 * SECOND).await;
    });
    simulation.refuse_relays();
    simulation.set_cut(0, 1, true);
    while simulation.step(150 * SECOND) {}
    assert_eq!(*endings.borrow(), [4; 4]);
}

/// One member sees the link close its groups, and another's frames stay stuck. See journal/bugs/hasty-rounds.md.
#[test]
fn the_rounds_are_spaced_out_though_no_member_sees_both_signs_of_the_outage() {
    faults::run(faults::FIRST_WITH_EXCHANGES + 990_037_520, false).expect("the seed passes");
}
