//! Outages in which no side has a majority.

use std::cell::Cell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Engine, Error, ErrorKind, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::fabric::OUTAGE_DEADLINE;
use shoal_sim::faults::{self, FIRST_WITH_OUTAGES, Tally};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn an_outage_that_heals_leaves_nobody_out() {
    let run = |seed| faults::run(FIRST_WITH_OUTAGES + seed, false).unwrap_or_else(|it| panic!("{it}"));
    let tally = (0..300).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, .. } = tally;
    assert!(errors.min(recoveries).min(recruits) > seeds / 10, "the faults are too tame: {tally:?}");
}

#[test]
fn nor_does_one_of_three_racks_in_which_a_rank_dies() {
    (0..300).into_par_iter().for_each(|seed| {
        faults::run(faults::FIRST_WITH_DEATHS_AMONG_THREE_RACKS + seed, false)
            .unwrap_or_else(|it| panic!("{it}"));
    });
}

/// All nodes lose the network at 1 s, and each is back at its own time. They meet in barriers, and shrink after the first
/// error. That must keep everybody, and give a communicator that works.
fn one_shrink_is_enough(nodes: usize, back_at: impl Fn(usize) -> Duration) {
    let program = async |caller: Caller| {
        let barrier = async |comm| caller.finish(caller.collective(comm, Call::BARRIER, &[])).await;
        let world = caller.world().await;
        while barrier(world).await.is_ok() {
            caller.compute(SECOND / 10).await;
        }
        caller.with(|engine| engine.revoke(world));
        let next = loop {
            match caller.run(|engine| engine.shrink(world)).await {
                Ok(Outcome::Created(next)) => break next,
                other => assert_eq!(other.unwrap_err().kind, ErrorKind::NoQuorum),
            }
        };
        assert_eq!(caller.place_in(next).1, nodes, "a node was left out");
        // The others then wait long enough to look for a silence.
        caller.compute(u32::from(caller.me() == 0) * SECOND / 2).await;
        barrier(next).await.unwrap();
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&vec![1; nodes]), 0), program);
    let mut links = Vec::from_iter((0..nodes).flat_map(|a| (0..a).map(move |b| (a, b))));
    let healed_at = |&(a, b): &(usize, usize)| back_at(a).max(back_at(b));
    links.sort_by_key(healed_at);
    for is_cut in [true, false] {
        for link in &links {
            while simulation.step(if is_cut { SECOND } else { healed_at(link) }) {}
            simulation.set_cut(link.0, link.1, is_cut);
        }
    }
    simulation.run(30 * SECOND);
}

#[test]
fn a_node_that_is_back_five_seconds_after_a_short_outage_is_kept() {
    one_shrink_is_enough(4, |node| if node == 3 { 10 * SECOND } else { 5 * SECOND });
}

#[test]
fn the_communicator_that_is_made_after_an_outage_does_not_fail_for_it() {
    (0..30).into_par_iter().for_each(|step| one_shrink_is_enough(24, |_| 10 * SECOND + step * SECOND / 27));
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
fn only_the_same_call_may_follow_a_shrink_that_is_still_open() {
    with_a_cut(0, 12 * SECOND, async |caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        assert_eq!(caller.run(|engine| engine.shrink(world)).await.unwrap_err().kind, ErrorKind::NoQuorum);
        assert_eq!(caller.run(|engine| engine.rebuild(world)).await.unwrap_err().kind, ErrorKind::Mismatch);
        caller.compute(20 * SECOND).await;
        let Ok(Outcome::Created(both)) = caller.run(|engine| engine.shrink(world)).await else { panic!() };
        assert_eq!(caller.place_in(both).1, 2);
        caller.run(Engine::finalize).await.unwrap();
    });
}

#[test]
fn a_rank_that_gives_up_a_shrink_is_in_no_new_group_and_stays_in_the_job() {
    for repeaters in [0, 1] {
        with_a_cut(0, 12 * SECOND, async |caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            let mut shrunk = caller.run(|engine| engine.shrink(world)).await;
            assert!(has_no_quorum(&shrunk));
            if caller.me() < repeaters {
                while has_no_quorum(&shrunk) {
                    shrunk = caller.run(|engine| engine.shrink(world)).await;
                }
                let Ok(Outcome::Created(alone)) = shrunk else { panic!("{shrunk:?}") };
                assert_eq!(caller.place_in(alone).1, 1);
            }
            caller.with(|engine| engine.free(world));
            caller.compute(10 * SECOND).await;
            assert_eq!(caller.with(|engine| (engine.is_excluded(), engine.failures())), (false, 0));
            caller.run(Engine::finalize).await.unwrap();
        });
    }
}

/// Runs `program` on two nodes that are 4 ms apart, and whose link is cut from the first second to the sixteenth.
fn with_a_cut_on_a_slow_link(program: impl AsyncFn(Caller)) {
    let mut setup = Setup::new(&Layout::block(&[1, 1]), 0);
    setup.hardware.latency = Duration::from_millis(4);
    let mut simulation = Simulation::new(&setup, |caller| program(caller));
    for (at, is_cut) in [(1, true), (16, false)] {
        while simulation.step(at * SECOND) {}
        simulation.set_cut(0, 1, is_cut);
    }
    while simulation.step(90 * SECOND) {}
}

/// The cut comes in each millisecond of a shrink, so that in some runs only one rank has the new group.
#[test]
fn a_rank_that_misses_a_decided_shrink_gets_it_by_the_same_call_or_leaves_the_job() {
    for repeats in [false, true] {
        let misses = Cell::new(0);
        for lead_ms in 0..40 {
            let taken = Cell::new(None);
            let program = async |caller: Caller| {
                let world = caller.world().await;
                caller.compute(SECOND - Duration::from_millis(lead_ms) - caller.now()).await;
                let shrunk = caller.run(|engine| engine.shrink(world)).await;
                if let Ok(Outcome::Created(comm)) = shrunk {
                    taken.set(Some(comm));
                }
                caller.compute(30 * SECOND - caller.now()).await;
                if let Some(comm) = taken.get().filter(|_| has_no_quorum(&shrunk)) {
                    misses.set(misses.get() + 1);
                    let rebuilt = caller.run(|engine| engine.rebuild(world)).await;
                    assert_eq!(rebuilt.unwrap_err().kind, ErrorKind::Mismatch);
                    if repeats {
                        assert_eq!(
                            caller.run(|engine| engine.shrink(world)).await,
                            Ok(Outcome::Created(comm))
                        );
                    }
                    caller.with(|engine| engine.free(world));
                    caller.compute(SECOND).await;
                    assert_eq!(caller.with(|engine| engine.is_excluded()), !repeats, "{lead_ms} ms");
                    taken.set(None);
                } else if shrunk.is_ok() {
                    caller.compute(10 * SECOND).await;
                    let has_other_left = taken.get().is_none() && !repeats;
                    assert_eq!(caller.with(|engine| engine.failures()), usize::from(has_other_left));
                }
                _ = caller.run(Engine::finalize).await;
            };
            with_a_cut_on_a_slow_link(program);
        }
        assert!(misses.get() > 0, "no cut came between the ranks' results");
    }
}

/// How many ranks fail for good, in runs whose outage begins in each millisecond of an agree. Both then recover by a shrink.
fn ranks_lost_to_an_agree_that_is_cut(repeats: bool) -> usize {
    let (lost, splits) = (Cell::new(0), Cell::new(0));
    for lead_ms in 0..40 {
        let takers = Cell::new(0);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let agree = async || !has_no_quorum(&caller.run(|engine| engine.agree(world, 1)).await);
            caller.compute(SECOND - Duration::from_millis(lead_ms) - caller.now()).await;
            let is_taken = agree().await;
            takers.set(takers.get() + usize::from(is_taken));
            while !is_taken && repeats && !agree().await {}
            caller.compute(SECOND).await;
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            lost.set(lost.get() + usize::from(caller.with(|engine| engine.is_excluded())));
            _ = caller.run(Engine::finalize).await;
        };
        with_a_cut_on_a_slow_link(program);
        splits.set(splits.get() + usize::from(takers.get() == 1));
    }
    assert!(splits.get() > 0, "no cut came between the ranks' results");
    lost.get()
}

#[test]
fn an_outage_inside_an_agree_loses_no_rank_that_repeats_it() {
    assert_eq!(ranks_lost_to_an_agree_that_is_cut(true), 0);
}

/// A known issue: see journal/bugs/agree-split-by-an-outage.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "healthy ranks have failed")]
fn nor_one_that_goes_straight_on_to_a_shrink() {
    let lost = ranks_lost_to_an_agree_that_is_cut(false);
    assert!(lost == 0, "{lost} healthy ranks have failed");
}

fn has_no_quorum(result: &Result<Outcome, Error>) -> bool {
    result.as_ref().is_err_and(|error| error.kind == ErrorKind::NoQuorum)
}

/// The second agree is made while the first waits, or after it has failed unnoticed.
#[test]
fn an_agree_never_gets_the_result_of_another_that_had_no_quorum() {
    for delay in [0, 10] {
        with_a_cut(0, 16 * SECOND, async |caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            caller.with(|engine| engine.agree(world, 1));
            caller.compute(delay * SECOND).await;
            let mut second = caller.run(|engine| engine.agree(world, 0)).await;
            while has_no_quorum(&second) {
                second = caller.run(|engine| engine.agree(world, 0)).await;
            }
            assert_eq!(second.unwrap_err().kind, ErrorKind::Mismatch);
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            caller.run(Engine::finalize).await.unwrap();
        });
    }
}

/// Rank 0's agree is unclaimed when the network is back, so it fails for all. Rank 1 comes late, with two at once.
#[test]
fn a_repeated_agree_never_meets_the_next_of_another_member() {
    with_a_cut(0, 12 * SECOND, async |caller| {
        let world = caller.world().await;
        caller.compute([2, 18][caller.me()] * SECOND).await;
        let first = caller.with(|engine| engine.agree(world, 1));
        let next = (caller.me() == 1).then(|| caller.with(|engine| engine.agree(world, 0)));
        assert!(has_no_quorum(&caller.run(|_| first).await));
        caller.compute(25 * SECOND - caller.now()).await;
        let second = caller.run(|engine| next.unwrap_or_else(|| engine.agree(world, 1))).await;
        assert!(!matches!(second, Ok(Outcome::Agreed { unacknowledged: None, .. })), "{second:?}");
        caller.run(Engine::finalize).await.unwrap();
    });
}

/// The rank that comes last does so just after the cut, so its node may already have proposed a result.
#[test]
fn a_shrink_of_the_parent_puts_a_rank_out_only_if_another_took_the_agree_that_it_gave_up() {
    let takings = Cell::new(0);
    for (last, repeaters) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let is_taken = Cell::new(false);
        with_a_cut(0, 16 * SECOND, async |caller| {
            let world = caller.world().await;
            let team = caller.split(world, 0).await.unwrap();
            caller.compute(if caller.me() == last { 11 } else { 5 } * SECOND / 10).await;
            let mut agreed = caller.run(|engine| engine.agree(team, 1)).await;
            assert!(has_no_quorum(&agreed));
            while caller.me() < repeaters && has_no_quorum(&agreed) && caller.now() < 16 * SECOND {
                agreed = caller.run(|engine| engine.agree(team, 1)).await;
                is_taken.set(agreed.is_ok());
            }
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            caller.compute(10 * SECOND).await;
            caller.with(|engine| engine.free(team));
            assert_eq!(caller.with(|engine| engine.is_excluded()), is_taken.get() && caller.me() == 1);
        });
        takings.set(takings.get() + usize::from(is_taken.get()));
    }
    assert!(takings.get() > 0, "no agree had a result");
}

#[test]
fn a_rank_that_goes_back_from_a_shrink_to_the_agree_clears_nobody_of_missing_it() {
    let takings = Cell::new(0);
    for last in [0, 1] {
        let is_taken = Cell::new(false);
        with_a_cut(0, 24 * SECOND, async |caller| {
            let world = caller.world().await;
            let team = caller.split(world, 0).await.unwrap();
            caller.compute(if caller.me() == last { 11 } else { 5 } * SECOND / 10).await;
            let mut agreed = caller.run(|engine| engine.agree(team, 1)).await;
            assert!(
                has_no_quorum(&agreed) && has_no_quorum(&caller.run(|engine| engine.shrink(world)).await)
            );
            while caller.me() == 0 && has_no_quorum(&agreed) && caller.now() < 24 * SECOND {
                agreed = caller.run(|engine| engine.agree(team, 1)).await;
                is_taken.set(agreed.is_ok());
            }
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            caller.compute(10 * SECOND).await;
            caller.with(|engine| engine.free(team));
            assert_eq!(caller.with(|engine| engine.is_excluded()), is_taken.get() && caller.me() == 1);
        });
        takings.set(takings.get() + usize::from(is_taken.get()));
    }
    assert!(takings.get() > 0, "no agree had a result");
}

#[test]
fn an_agree_after_a_shrink_has_cleared_the_last_one_is_new() {
    for last in [0, 1] {
        with_a_cut(0, 16 * SECOND, async |caller| {
            let world = caller.world().await;
            let team = caller.split(world, 0).await.unwrap();
            caller.compute(if caller.me() == last { 11 } else { 5 } * SECOND / 10).await;
            assert!(has_no_quorum(&caller.run(|engine| engine.agree(team, 1)).await));
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            caller.compute(10 * SECOND).await;
            let agreed = caller.run(|engine| engine.agree(team, 2)).await;
            assert!(matches!(agreed, Ok(Outcome::Agreed { flags: 2, .. })), "{agreed:?}");
        });
    }
}

/// An agree has no quorum, and rank 0 may repeat it. Each rank then runs `rest` on that communicator and the world.
/// A rank whose peer has the result must be out afterwards. If `spares_all`, no other may be.
fn give_up_an_agree(spares_all: bool, rest: impl AsyncFn(&Caller, CommId, CommId)) {
    let takings = Cell::new(0);
    for (last, repeaters) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let is_taken = Cell::new(false);
        with_a_cut(0, 16 * SECOND, async |caller| {
            let world = caller.world().await;
            let team = caller.split(world, 0).await.unwrap();
            caller.compute(if caller.me() == last { 11 } else { 5 } * SECOND / 10).await;
            let mut agreed = caller.run(|engine| engine.agree(team, 1)).await;
            assert!(has_no_quorum(&agreed));
            while caller.me() < repeaters && has_no_quorum(&agreed) && caller.now() < 16 * SECOND {
                agreed = caller.run(|engine| engine.agree(team, 1)).await;
                is_taken.set(matches!(agreed, Ok(Outcome::Agreed { unacknowledged: None, .. })));
            }
            rest(&caller, team, world).await;
            let must_be_out = is_taken.get() && caller.me() == 1;
            if spares_all || must_be_out {
                assert_eq!(
                    caller.with(|engine| engine.is_excluded()),
                    must_be_out,
                    "it must be out: {must_be_out}"
                );
            }
        });
        takings.set(takings.get() + usize::from(is_taken.get()));
    }
    assert!(takings.get() > 0, "no agree had a result");
}

/// The later free comes after the result.
/// A known issue: see journal/bugs/freeing_after_an_agree_without_quorum_fails_all.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "it must be out: false")]
fn so_it_does_if_the_agrees_communicator_is_freed_first() {
    for delay in [0, 20] {
        give_up_an_agree(true, async |caller, team, world| {
            caller.compute(delay * SECOND).await;
            caller.with(|engine| engine.free(team));
            while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
            caller.compute(10 * SECOND).await;
        });
    }
}

/// A known issue: see journal/bugs/freeing_after_an_agree_without_quorum_fails_all.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "it must be out: false")]
fn or_if_its_own_shrink_has_had_no_quorum_either() {
    give_up_an_agree(true, async |caller, team, world| {
        if caller.now() < 16 * SECOND {
            assert!(has_no_quorum(&caller.run(|engine| engine.shrink(team)).await));
        }
        while has_no_quorum(&caller.run(|engine| engine.shrink(world)).await) {}
        caller.with(|engine| engine.free(team));
        caller.compute(10 * SECOND).await;
    });
}

#[test]
fn without_a_shrink_a_rank_that_frees_what_another_has_agreed_on_is_out_soon_or_as_it_finalizes() {
    for finalizes in [false, true] {
        give_up_an_agree(false, async |caller, team, _| {
            caller.compute(30 * SECOND - caller.now()).await;
            caller.with(|engine| engine.free(team));
            if finalizes {
                _ = caller.run(Engine::finalize).await;
            } else {
                caller.compute(10 * SECOND).await;
            }
        });
    }
}

#[test]
fn it_is_out_before_another_agree_can_end() {
    give_up_an_agree(false, async |caller, team, world| {
        caller.compute(30 * SECOND - caller.now()).await;
        caller.with(|engine| engine.free(team));
        let agreed = caller.run(|engine| engine.agree(world, 1)).await;
        if caller.with(|engine| engine.is_excluded()) {
            assert!(agreed.is_err());
            assert!(caller.finish(caller.collective(world, Call::BARRIER, &[])).await.is_err());
        }
    });
}

#[test]
fn a_rank_that_ends_leaves_the_job_only_while_it_lacks_a_quorum() {
    for delay in [0, 15] {
        with_a_cut(0, 12 * SECOND, async |caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            assert!(has_no_quorum(&caller.run(|engine| engine.agree(world, 1)).await));
            caller.compute(delay * SECOND).await;
            caller.with(Engine::stop_waiting_for_quorum);
            assert_eq!(caller.with(|engine| engine.is_excluded()), delay == 0);
        });
    }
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

#[test]
fn a_window_outlives_a_silence_that_ends_just_after_the_first_call() {
    for heals in [true, false] {
        let is_intact = Cell::new(None);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.with(|engine| engine.open_window(world, None, Default::default()));
            caller.compute(15 * SECOND).await;
            for _ in 0..10 {
                caller.with(|engine| {
                    engine.progress(shoal_wire::Sources::All);
                    engine.watch_window(world, shoal_engine::WindowUse::Sync);
                });
                caller.compute(SECOND / 2).await;
            }
            is_intact.set(Some(caller.with(|engine| engine.check_window(world, "a lock")).is_ok()));
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program);
        for (at, is_cut) in [(3 * SECOND, true), (15 * SECOND + SECOND / 10, !heals)] {
            while simulation.step(at) {}
            simulation.set_cut(0, 1, is_cut);
        }
        while simulation.step(25 * SECOND) {}
        assert_eq!(is_intact.get(), Some(heals));
    }
}
