//! Calls that make a group, while a member has left the call for an invalid argument, or a failure lies behind one that computes.

use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Error, ErrorKind, Outcome, PartialPeerComm, PeerComm, SendMode};
use shoal_plan::{Call, Layout, Rank};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SIZE: usize = 12;
const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(10);

/// `fault` strikes at 2 s, and again at 4 s. Its victims are killed at the end.
fn simulate(program: impl AsyncFn(&Caller, CommId) + Sync, fault: impl Fn(&mut Simulation, usize) + Sync) {
    (0..4).into_par_iter().for_each(|seed| {
        let program = async |caller: Caller| {
            program(&caller, caller.world().await).await;
            until(&caller, 100).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), seed), program);
        for (round, seconds) in [2, 4, 90].into_iter().enumerate() {
            while simulation.step(seconds * SECOND) {}
            fault(&mut simulation, round);
        }
        simulation.run(200 * SECOND);
    });
}

async fn until(caller: &Caller, seconds: u32) {
    caller.compute((seconds * SECOND).checked_sub(caller.now()).expect("the call ended in time")).await;
}

async fn prove(caller: &Caller, made: Result<Outcome, Error>) -> Result<(), Error> {
    let Outcome::Created(comm) = made? else { panic!("the call gives a group") };
    caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.map(drop)
}

async fn create_from_group(caller: &Caller, size: usize, tag: u64) -> Result<(), Error> {
    let group = caller.select(CommId::JOB, 0..size);
    prove(caller, caller.run(|engine| engine.create_from_group(CommId::JOB, group, tag)).await).await
}

fn reject_create_from_group(caller: &Caller, size: Option<usize>, tag: Option<u64>) {
    let group = size.map(|size| caller.select(CommId::JOB, 0..size));
    caller.with(|engine| engine.reject_create_from_group(group.as_deref(), tag));
}

/// Rank 1 rejects its part in [`connect`].
fn reject_connection(caller: &Caller, world: CommId) {
    let peer_comm = PartialPeerComm { comm: Some(world), peer: Some(0), tag: Some(7) };
    caller.with(|engine| engine.reject_connection(peer_comm));
}

/// Joins the even ranks to the odd.
async fn connect(caller: &Caller, own: CommId, world: CommId) -> Result<(), Error> {
    let peer_comm = (caller.me() < 2).then(|| PeerComm { comm: world, peer: 1 - caller.me(), tag: 7 });
    prove(caller, caller.run(|engine| engine.connect(own, 0, peer_comm)).await).await
}

async fn half(caller: &Caller, world: CommId) -> CommId {
    caller.split(world, caller.me() as u8 % 2).await.unwrap()
}

async fn shrunk(caller: &Caller, comm: CommId) -> CommId {
    let Ok(Outcome::Created(comm)) = caller.run(|engine| engine.shrink(comm)).await else { panic!() };
    comm
}

fn kill_first(simulation: &mut Simulation, round: usize, victim: Rank) {
    if round == 0 {
        simulation.kill(victim)
    }
}

fn assert_blames(error: Error, kind: ErrorKind, culprits: &[Rank]) {
    assert!(error.kind == kind && error.culprit().is_some_and(|it| culprits.contains(&it)), "{error}");
}

#[test]
fn a_muster_that_some_reject_fails_for_the_rest_and_the_next_succeeds_though_they_are_late() {
    let all: Vec<_> = (0..SIZE).collect();
    for culprits in [&[0][..], &[1], &[SIZE - 1], &[0, 1], &[2, SIZE - 1], &all] {
        for next_tag in [0, 1] {
            let program = async |caller: &Caller, _| {
                if culprits.contains(&caller.me()) {
                    until(caller, 3).await;
                    reject_create_from_group(caller, (next_tag == 0).then_some(SIZE), Some(0));
                } else {
                    assert_blames(
                        create_from_group(caller, SIZE, 0).await.unwrap_err(),
                        ErrorKind::InvalidArgument,
                        culprits,
                    );
                }
                until(caller, if caller.me() == culprits[0] { 30 } else { 13 }).await;
                create_from_group(caller, SIZE, next_tag).await.unwrap();
            };
            simulate(program, |_, _| {});
        }
    }
}

#[test]
fn a_muster_that_is_rejected_again_after_the_rest_have_given_up_leaves_no_letters_for_the_next() {
    for late in [1, 2, SIZE - 1] {
        let program = async |caller: &Caller, _| {
            if caller.me() == 3 || caller.me() == late {
                until(caller, if caller.me() == late { 20 } else { 1 }).await;
                reject_create_from_group(caller, Some(SIZE), Some(0));
            } else {
                assert_blames(
                    create_from_group(caller, SIZE, 0).await.unwrap_err(),
                    ErrorKind::InvalidArgument,
                    &[3, late],
                );
            }
            until(caller, 30).await;
            create_from_group(caller, SIZE, 0).await.unwrap();
        };
        simulate(program, |_, _| {});
    }
}

#[test]
fn a_connection_that_a_leader_rejects_fails_for_both_groups_and_the_next_succeeds() {
    let program = async |caller: &Caller, world| {
        let (own, next) = (half(caller, world).await, half(caller, world).await);
        until(caller, 1).await;
        if caller.me() == 1 {
            reject_connection(caller, world);
            caller.with(|engine| engine.reject(own));
        } else {
            assert_blames(connect(caller, own, world).await.unwrap_err(), ErrorKind::InvalidArgument, &[1]);
        }
        until(caller, 11).await;
        connect(caller, next, world).await.unwrap();
    };
    simulate(program, |_, _| {});
}

#[test]
fn a_muster_that_is_made_again_at_once_does_not_stand_in_for_the_rejected_one() {
    let all: Vec<_> = (0..SIZE).collect();
    for culprits in [&[0][..], &[1], &[SIZE - 1], &[0, 1], &[1, 9], &all] {
        for variant in 0..8 {
            let [knows_members, knows_tag, is_twice] = [1, 2, 4].map(|bit| variant & bit != 0);
            let program = async |caller: &Caller, _| {
                for _ in 0..1 + u8::from(is_twice) {
                    if culprits.contains(&caller.me()) {
                        reject_create_from_group(
                            caller,
                            knows_members.then_some(SIZE),
                            knows_tag.then_some(0),
                        );
                    } else {
                        let error = create_from_group(caller, SIZE, 0).await.unwrap_err();
                        assert_blames(error, ErrorKind::InvalidArgument, culprits);
                    }
                }
                let refusal = create_from_group(caller, SIZE, 0).await.err().map(|error| error.kind);
                assert_eq!(refusal, (!knows_members || !knows_tag).then_some(ErrorKind::InvalidArgument));
                assert!(caller.now() < PROMISED);
            };
            simulate(program, |_, _| {});
        }
    }
}

/// Rank 0 rejects a muster of all, knowing only its tag, and at once musters with rank 1. Then the other way round.
#[test]
fn a_rejected_muster_is_not_taken_for_one_of_other_members() {
    let program = async |caller: &Caller, _| {
        if caller.me() == 0 {
            reject_create_from_group(caller, None, Some(1));
        } else {
            assert_blames(
                create_from_group(caller, SIZE, 1).await.unwrap_err(),
                ErrorKind::InvalidArgument,
                &[0],
            );
        }
        if caller.me() < 2 {
            create_from_group(caller, 2, 0).await.unwrap();
        }
        until(caller, 10).await;
        match caller.me() {
            0 => reject_create_from_group(caller, None, Some(2)),
            1 => {
                until(caller, 15).await;
                assert_blames(
                    create_from_group(caller, 2, 2).await.unwrap_err(),
                    ErrorKind::InvalidArgument,
                    &[0],
                );
            }
            _ => until(caller, 20).await,
        }
        if caller.me() < 2 {
            create_from_group(caller, 2, 0).await.unwrap();
        }
        create_from_group(caller, SIZE, 0).await.unwrap();
    };
    simulate(program, |_, _| {});
}

#[test]
fn a_failure_behind_a_leader_that_computes_reaches_the_other_group() {
    for is_killed in [true, false] {
        let program = async |caller: &Caller, world| {
            let own = half(caller, world).await;
            until(caller, if caller.me() == 1 { 40 } else { 3 }).await;
            let entered = caller.now();
            assert_blames(connect(caller, own, world).await.unwrap_err(), ErrorKind::ProcessFailed, &[3]);
            assert!(caller.now() < entered + PROMISED);
        };
        simulate(program, |simulation, round| match round {
            0 if !is_killed => simulation.set_paused(3, true),
            1 => {}
            _ if is_killed == (round == 0) => simulation.kill(3),
            _ => {}
        });
    }
}

/// Rank 0 is its group's leader, and rank 4 is not. Only the odd ranks have had to make a new group.
#[test]
fn a_late_member_is_waited_for_after_the_other_group_has_recovered() {
    for late in [0, 4] {
        let program = async |caller: &Caller, world| {
            let mut own = half(caller, world).await;
            until(caller, 5).await;
            if caller.me() % 2 == 1 {
                own = shrunk(caller, own).await;
            }
            until(caller, if caller.me() == late { 40 } else { 10 }).await;
            connect(caller, own, world).await.unwrap();
        };
        simulate(program, |simulation, round| kill_first(simulation, round, 3));
    }
}

/// The late leader shares a group with the victim, and brings another.
#[test]
fn a_late_member_is_waited_for_though_a_third_group_has_failed() {
    for late in [0, 1, 4] {
        let program = async |caller: &Caller, world| {
            half(caller, world).await;
            let colour = if caller.me() == 3 { 2 } else { caller.me() as u8 % 2 };
            let own = caller.split(world, colour).await.unwrap();
            until(caller, if caller.me() == late { 40 } else { 3 }).await;
            connect(caller, own, world).await.unwrap();
        };
        simulate(program, |simulation, round| kill_first(simulation, round, 3));
    }
}

#[test]
fn a_late_leader_is_waited_for_if_it_has_begun_to_recover() {
    let program = async |caller: &Caller, world| {
        let mut own = half(caller, world).await;
        until(caller, 3).await;
        if caller.me() % 2 == 1 {
            caller.with(|engine| engine.revoke(own));
            until(caller, 20).await;
            own = shrunk(caller, own).await;
        }
        connect(caller, own, world).await.unwrap();
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

#[test]
fn a_late_leader_is_waited_for_if_the_failure_is_of_a_group_that_it_has_replaced() {
    let program = async |caller: &Caller, world| {
        let old = half(caller, world).await;
        until(caller, 5).await;
        let own = shrunk(caller, old).await;
        until(caller, if caller.me() == 1 { 60 } else { 30 }).await;
        connect(caller, own, world).await.unwrap();
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// Nobody has entered a connection on the group that has failed, so nothing says that its leader will bring that one.
#[test]
fn a_late_leader_is_waited_for_though_it_has_yet_to_notice_a_failure() {
    for comes_alone in [false, true] {
        let program = async |caller: &Caller, world| {
            let mut own = half(caller, world).await;
            if caller.me() % 2 == 1 {
                if comes_alone && caller.me() != 1 {
                    return;
                }
                until(caller, 30).await;
                own = if comes_alone {
                    caller.with(|engine| engine.alone())
                } else {
                    shrunk(caller, own).await
                };
            }
            connect(caller, own, world).await.unwrap();
        };
        simulate(program, |simulation, round| kill_first(simulation, round, 3));
    }
}

#[test]
fn a_failure_reaches_the_other_group_though_the_late_leader_has_a_healthy_one_too() {
    let program = async |caller: &Caller, world| {
        let own = half(caller, world).await;
        caller.split(world, caller.me() as u8 % 4).await.unwrap();
        until(caller, if caller.me() == 1 { 40 } else { 3 }).await;
        let entered = caller.now();
        assert_blames(connect(caller, own, world).await.unwrap_err(), ErrorKind::ProcessFailed, &[3]);
        assert!(caller.now() < entered + PROMISED);
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// The odd ranks have the trouble. Rank 2 is above others in any tree of the even ranks, whose group must carry on.
#[test]
fn trouble_in_the_other_group_does_not_wait_for_a_member_of_this_one_that_computes() {
    for (culprit, late) in [(3, &[2][..]), (3, &[1, 2, 10]), (1, &[2])] {
        let program = async |caller: &Caller, world| {
            let (own, next) = (half(caller, world).await, half(caller, world).await);
            until(caller, if late.contains(&caller.me()) { 40 } else { 3 }).await;
            let entered = caller.now();
            if caller.me() == 1 && culprit == 1 {
                reject_connection(caller, world);
                caller.with(|engine| engine.reject(own));
            } else {
                let error = connect(caller, own, world).await.unwrap_err();
                assert!(error.culprit() == Some(culprit) && caller.now() < entered + PROMISED, "{error}");
            }
            let own = if caller.me().is_multiple_of(2) { own } else { shrunk(caller, next).await };
            connect(caller, own, world).await.unwrap();
        };
        simulate(program, |simulation, round| {
            if culprit == 3 {
                kill_first(simulation, round, 3)
            }
        });
    }
}

/// Process 5 is rank 2 of the odd ranks. Rank 2 computes, so the even ranks hear of the death from each other's engines.
/// If rank 1 computes too, they hear of it by a forecast, over a bridge that process 5 is not in.
#[test]
fn all_of_a_group_name_the_culprit_by_its_rank_in_the_other() {
    for late in [&[2][..], &[1], &[1, 2]] {
        let program = async |caller: &Caller, world| {
            let own = half(caller, world).await;
            let leaders = caller.split(world, u8::from(caller.me() < 2)).await.unwrap();
            until(caller, if late.contains(&caller.me()) { 40 } else { 3 }).await;
            let error = connect(caller, own, leaders).await.unwrap_err();
            assert!(error.to_string().contains("rank 2 (process 5) on node"), "{error}");
        };
        simulate(program, |simulation, round| kill_first(simulation, round, 5));
    }
}

/// An outsider's death has closed the job's group, so nothing else can. Rank 1 is above rank 9 in the tree.
#[test]
fn a_pause_behind_a_member_that_computes_reaches_the_rest_of_a_muster() {
    let program = async |caller: &Caller, _| {
        until(caller, if caller.me() == 1 { 40 } else { 5 }).await;
        let entered = caller.now();
        assert_blames(
            create_from_group(caller, SIZE - 1, 0).await.unwrap_err(),
            ErrorKind::ProcessFailed,
            &[9],
        );
        assert!(caller.now() < entered + PROMISED);
    };
    simulate(program, |simulation, round| match round {
        0 => simulation.kill(SIZE - 1),
        1 => simulation.set_paused(9, true),
        _ => simulation.kill(9),
    });
}

/// Rank 0 is the root of the tree, rank 1 has members above and below it, and the last is a leaf.
#[test]
fn a_muster_in_which_one_gives_another_tag_fails_for_all_and_the_next_succeeds() {
    for (odd_one, late) in [(0, 0), (1, 1), (1, 0), (SIZE - 1, 0), (SIZE - 1, 1)] {
        let program = async |caller: &Caller, _| {
            until(caller, if caller.me() == late { 3 } else { 1 }).await;
            create_from_group(caller, SIZE, u64::from(caller.me() == odd_one)).await.unwrap_err();
            assert!(caller.now() < 3 * SECOND + PROMISED);
            create_from_group(caller, SIZE, 0).await.unwrap();
        };
        simulate(program, |_, _| {});
    }
}

#[test]
fn so_does_one_that_has_a_parent() {
    let program = async |caller: &Caller, world| {
        let (group, tag) = (caller.select(world, 0..SIZE), u64::from(caller.me() == 9));
        let error = caller.run(|engine| engine.create_from_group(world, group, tag)).await.unwrap_err();
        assert!(error.kind == ErrorKind::Mismatch && caller.now() < PROMISED, "{error}");
    };
    simulate(program, |_, _| {});
}

#[test]
fn a_muster_that_meets_a_split_of_its_parent_fails_both() {
    for (odd_one, late, is_split_odd) in
        [(0, 0, false), (9, 1, false), (SIZE - 1, 0, false), (1, 1, true), (9, 0, true)]
    {
        let program = async |caller: &Caller, world| {
            until(caller, if caller.me() == late { 3 } else { 1 }).await;
            let group = caller.select(world, 0..SIZE);
            let error = match (caller.me() == odd_one) == is_split_odd {
                true => caller.split(world, 0).await.unwrap_err(),
                false => caller.run(|engine| engine.create_from_group(world, group, 0)).await.unwrap_err(),
            };
            assert!(error.kind == ErrorKind::Mismatch && caller.now() < 3 * SECOND + PROMISED, "{error}");
        };
        simulate(program, |_, _| {});
    }
}

/// The last rank is late for a duplicate that the first waits for, or that it only starts before it computes.
#[test]
fn a_muster_may_wait_for_a_member_that_is_making_a_duplicate() {
    for is_waited_for in [false, true] {
        let program = async |caller: &Caller, world| {
            let (me, group) = (caller.me(), caller.select(world, 0..2));
            let start = || caller.with(|engine| engine.duplicate(world));
            until(caller, if me == SIZE - 1 { 30 } else { 1 }).await;
            let early = (me != 1 || is_waited_for).then(start);
            if me == 0 && is_waited_for {
                caller.wait(|engine| engine.is_complete(early.unwrap()).then_some(())).await;
            } else if me == 0 {
                until(caller, 20).await;
            }
            if me < 2 {
                prove(caller, caller.run(|engine| engine.create_from_group(world, group, 0)).await)
                    .await
                    .unwrap();
            }
            let duplicate = early.unwrap_or_else(start);
            prove(caller, caller.run(|_| duplicate).await).await.unwrap();
        };
        simulate(program, |_, _| {});
    }
}

#[test]
fn a_muster_that_meets_a_duplication_of_its_parent_fails_both() {
    let endings = std::cell::Cell::new(0);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let group = caller.select(world, 0..2);
        let call = |engine: &mut shoal_engine::Engine<_>| match caller.me() {
            0 => engine.duplicate(world),
            _ => engine.create_from_group(world, group, 0),
        };
        caller.run(call).await.unwrap_err();
        endings.set(endings.get() + 1);
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program);
    while simulation.step(2 * PROMISED) {}
    assert!(endings.get() == 2, "they still wait");
}

#[test]
fn so_does_one_that_meets_any_blocking_collective() {
    let program = async |caller: &Caller, world| {
        until(caller, 1).await;
        let group = caller.select(world, 0..SIZE);
        let error = match caller.me() {
            9 => caller.run(|engine| engine.create_from_group(world, group, 0)).await.unwrap_err(),
            _ => caller.finish(caller.collective(world, shoal_plan::Call::BARRIER, &[])).await.unwrap_err(),
        };
        assert!(error.kind == ErrorKind::Mismatch && caller.now() < SECOND + PROMISED, "{error}");
    };
    simulate(program, |_, _| {});
}

#[test]
fn so_does_one_that_meets_a_wait_for_a_nonblocking_collective() {
    let endings = std::cell::Cell::new(0);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let group = caller.select(world, 0..2);
        let request = caller.with(|engine| match caller.me() {
            0 => engine.duplicate(world),
            _ => engine.create_from_group(world, group, 0),
        });
        let look = |engine: &mut shoal_engine::Engine<_>| {
            engine.insist([request]);
            engine.take(request)
        };
        caller.wait(look).await.unwrap_err();
        endings.set(endings.get() + 1);
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program);
    while simulation.step(2 * PROMISED) {}
    assert!(endings.get() == 2, "they still wait");
}

/// Rank 0 waits for a duplicate, which rank 1 starts only after its muster, and for a message that comes at 20 s.
#[test]
fn a_wait_for_several_requests_is_crossed_with_a_muster_only_if_it_needs_them_all() {
    for (needs_all, has_time_limit) in [(false, false), (true, true), (true, false)] {
        let program = async |caller: &Caller, world| {
            let (me, group) = (caller.me(), caller.select(world, 0..2));
            let start = || caller.with(|engine| engine.duplicate(world));
            let early = (me != 1).then(start);
            if me == 2 {
                until(caller, 20).await;
                caller.finish(caller.send(world, 0, 0, vec![1], SendMode::Standard)).await.unwrap();
            } else if me == 0 {
                let requests = [early.unwrap(), caller.receive(world, Some(2), Some(0), 1).request];
                let look = |engine: &mut shoal_engine::Engine<_>| {
                    if has_time_limit {
                        engine.drop_deadlock_probes();
                    }
                    if needs_all {
                        engine.insist_on_all(requests.into_iter())
                    } else {
                        engine.insist(requests)
                    }
                    requests.into_iter().any(|it| engine.is_complete(it)).then_some(())
                };
                caller.wait(look).await;
            }
            let is_crossed = needs_all && !has_time_limit;
            if me < 2 {
                let made = caller.run(|engine| engine.create_from_group(world, group, 0)).await;
                assert_eq!((made.is_err(), caller.now() < PROMISED), (is_crossed, is_crossed));
            }
            let duplicate = early.unwrap_or_else(start);
            assert_eq!(caller.run(|_| duplicate).await.is_err(), is_crossed);
        };
        simulate(program, |_, _| {});
    }
}

/// Rank 0 waits in an exchange for rank 1, which is in its muster, or else for rank 2, which is only late.
#[test]
fn an_exchange_is_crossed_with_a_muster_only_if_it_needs_the_rank_that_is_in_that() {
    for source in [1, 2] {
        let program = async |caller: &Caller, world| {
            let (me, is_crossed) = (caller.me(), source == 1);
            let muster = async || {
                let group = caller.select(world, 0..2);
                let made = caller.run(|engine| engine.create_from_group(world, group, 0)).await;
                assert_eq!((made.is_err(), caller.now() < PROMISED), (is_crossed, is_crossed));
            };
            match me {
                1 => muster().await,
                2 => until(caller, 20).await,
                _ => {}
            }
            let peers = [&[0][..usize::from(me == source)], &[source][..usize::from(me == 0)]];
            let received = crate::collectives::mismatches::exchange(caller, world, 0, 7, peers).await;
            if me == 0 {
                assert_eq!(received.ok(), (!is_crossed).then(|| vec![7]));
                muster().await;
            }
        };
        simulate(program, |_, _| {});
    }
}

#[test]
fn leaders_that_give_different_tags_fail_both_groups_and_the_next_connection_succeeds() {
    for (odd_one, late) in [(0, 0), (0, 1), (1, 2)] {
        let program = async |caller: &Caller, world| {
            let own = half(caller, world).await;
            until(caller, if caller.me() == late { 3 + 20 * u32::from(late == 2) } else { 1 }).await;
            let (entered, tag) = (caller.now(), 7 + u64::from(caller.me() == odd_one));
            let peer_comm = (caller.me() < 2).then(|| PeerComm { comm: world, peer: 1 - caller.me(), tag });
            let error = caller.run(|engine| engine.connect(own, 0, peer_comm)).await.unwrap_err();
            assert!(error.kind == ErrorKind::Mismatch && caller.now() < entered + PROMISED, "{error}");
            connect(caller, own, world).await.unwrap();
        };
        simulate(program, |_, _| {});
    }
}

/// Rank 1 is held up in a first muster by the last rank, while rank 0 waits for it in a second.
#[test]
fn musters_that_wait_for_each_other_in_a_chain_are_no_deadlock() {
    let program = async |caller: &Caller, _| {
        until(caller, if caller.me() == SIZE - 1 { 30 } else { 1 }).await;
        if caller.me() > 0 {
            let group = caller.select(CommId::JOB, 1..SIZE);
            prove(caller, caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await)
                .await
                .unwrap();
        }
        create_from_group(caller, SIZE, 0).await.unwrap();
    };
    simulate(program, |_, _| {});
}

/// Rank 1 is above rank 9 in the tree, and rank 0 above rank 1. The deserter finalizes, or only frees the parent.
#[test]
fn a_member_that_has_left_fails_a_muster_though_those_next_to_it_compute() {
    for (deserter, late) in [(9, &[1][..]), (2, &[0, 1]), (10, &[0, 1, 9])] {
        for (has_parent, only_frees) in [(false, false), (true, false), (true, true)] {
            let program = async |caller: Caller| {
                let duplicate = caller.split(caller.world().await, 0).await.unwrap();
                let parent = if has_parent { duplicate } else { CommId::JOB };
                if caller.me() != deserter {
                    until(&caller, if late.contains(&caller.me()) { 20 } else { 1 }).await;
                    let (entered, group) = (caller.now(), caller.select(parent, 0..SIZE));
                    let error =
                        caller.run(|engine| engine.create_from_group(parent, group, 0)).await.unwrap_err();
                    assert_blames(error, ErrorKind::ProcessFailed, &[deserter]);
                    assert!(caller.now() < entered + PROMISED);
                } else if only_frees {
                    caller.with(|engine| engine.free(duplicate));
                    until(&caller, 30).await;
                }
                caller.run(|engine| engine.finalize()).await.unwrap();
            };
            Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), 0), program).run(60 * SECOND);
        }
    }
}

/// The last rank leaves while the others wait, and all that have members below them compute.
#[test]
fn so_it_does_on_many_nodes() {
    const NODES: usize = 200;
    let failed = std::cell::Cell::new(0);
    let program = async |caller: Caller| {
        if caller.me() == NODES - 1 {
            until(&caller, 5).await;
            caller.run(|engine| engine.finalize()).await.unwrap();
        } else if caller.me() >= NODES / 8 {
            assert_blames(
                create_from_group(&caller, NODES, 0).await.unwrap_err(),
                ErrorKind::ProcessFailed,
                &[NODES - 1],
            );
            failed.set(failed.get() + 1);
        }
        until(&caller, 100).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 0), program);
    while failed.get() < NODES - NODES / 8 - 1 {
        assert!(simulation.step(5 * SECOND + PROMISED), "only {} have failed", failed.get());
    }
}

/// The letter from rank 1 to rank 9 is held up, while others make the group and finalize.
#[test]
fn one_that_has_left_after_taking_part_does_not() {
    let program = async |caller: Caller| {
        until(&caller, if caller.me() == 2 { 3 } else { 1 }).await;
        let group = caller.select(CommId::JOB, 0..SIZE);
        caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await.unwrap();
        assert_eq!(caller.now() > 6 * SECOND, caller.me() == 9);
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; SIZE]), 0), program);
    while simulation.step(2 * SECOND) {}
    simulation.refuse_relays();
    simulation.open_black_hole(1, 9);
    while simulation.step(7 * SECOND) {}
    simulation.close_black_hole(1, 9);
    simulation.run(60 * SECOND);
}

/// With these frames, an introduction is as long as that of thousands of ranks would be. It waits behind the program's data.
#[test]
fn leaders_are_not_crossed_while_their_letters_are_on_the_way() {
    const BYTES: usize = 1 << 20;
    for busy in [0, 1] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let (own, both) = (half(&caller, world).await, [world, caller.split(world, 0).await.unwrap()]);
            let mut data = Vec::new();
            if let Some(peer) = 1_usize.checked_sub(caller.me()) {
                data.push(caller.receive(both[busy], Some(peer), Some(0), BYTES));
                data.push(caller.send(both[busy], peer, 0, vec![0; BYTES], SendMode::Standard));
            }
            caller.compute(SECOND).await;
            connect(&caller, own, both[1 - busy]).await.unwrap();
            for pending in data {
                caller.finish(pending).await.unwrap();
            }
            caller.run(|engine| engine.finalize()).await.unwrap();
        };
        let hardware = Hardware {
            link_bytes_per_second: 1e5,
            network_frame_bytes: 256,
            connection_bytes: 1 << 10,
            ..Hardware::default()
        };
        let setup = Setup { hardware, ..Setup::new(&Layout::cyclic(&[160, 160]), 0) };
        Simulation::new(&setup, program).run(60 * SECOND);
    }
}

/// The first call's letter is still untaken while the second waits.
#[test]
fn each_connection_that_has_failed_behind_a_leader_that_computes_fails_in_time() {
    let program = async |caller: &Caller, world| {
        let (own, next) = (half(caller, world).await, half(caller, world).await);
        until(caller, if caller.me() == 1 { 40 } else { 3 }).await;
        for _ in 0..3 {
            let entered = caller.now();
            assert_blames(connect(caller, own, world).await.unwrap_err(), ErrorKind::ProcessFailed, &[3]);
            assert!(caller.now() < entered + PROMISED);
        }
        let own = if caller.me().is_multiple_of(2) { own } else { shrunk(caller, next).await };
        connect(caller, own, world).await.unwrap();
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// Rank 1 leads the odd ranks, whose call has failed. But first it joins rank 0, with rank 2, which is late.
#[test]
fn a_leader_that_is_in_the_call_foretells_nothing_of_another() {
    let program = async |caller: &Caller, world| {
        let own = half(caller, world).await;
        let first = caller.split(world, [0, 1, 1, 2][caller.me().min(3)]).await.unwrap();
        until(caller, if caller.me() == 2 { 20 } else { 3 }).await;
        if caller.me() < 3 {
            connect(caller, first, world).await.unwrap();
        }
        connect(caller, own, world).await.unwrap_err();
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// Rank 1 is late. It is to join rank 2 alone, and then to lead the odd ranks. They all name rank 0 as the other leader.
#[test]
fn a_late_leader_foretells_a_failure_only_to_the_leader_that_its_members_name() {
    let program = async |caller: &Caller, world| {
        let me = caller.me();
        let own = caller.split(world, if me == 2 { 2 } else { me as u8 % 2 }).await.unwrap();
        let connect_to = async |own, peer| {
            let peer_comm = Some(PeerComm { comm: world, peer, tag: 7 });
            prove(caller, caller.run(|engine| engine.connect(own, 0, peer_comm)).await).await
        };
        until(caller, if me == 1 { 40 } else { 3 }).await;
        if me == 1 || me == 2 {
            connect_to(caller.with(|engine| engine.alone()), 3 - me).await.unwrap();
        }
        if me != 2 {
            let entered = caller.now();
            assert_blames(connect_to(own, 1 - me % 2).await.unwrap_err(), ErrorKind::ProcessFailed, &[3]);
            assert!(caller.now() < entered + PROMISED);
        }
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// A known issue. The same, where the odd ranks name nobody. To wait instead would be late if rank 1 brought them first.
#[test]
#[should_panic(expected = "has died")]
fn nor_to_anybody_else_if_they_name_none() {
    let program = async |caller: &Caller, world| {
        let (me, own) = (caller.me(), half(caller, world).await);
        until(caller, if me == 1 { 40 } else { 3 }).await;
        if me < 2 {
            connect(caller, caller.with(|engine| engine.alone()), world).await.unwrap();
        }
        connect(caller, own, world).await.unwrap_err();
    };
    simulate(program, |simulation, round| kill_first(simulation, round, 3));
}

/// What has been said after 70 s, if each of 3 ranks makes a group with the one that `partner` gives, or else computes.
fn warnings(is_create_from_group: bool, partner: impl Fn(Rank) -> Option<Rank>) -> Vec<String> {
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        let Some(peer) = partner(me) else { return until(&caller, 100).await };
        let (own, group) = (caller.with(|engine| engine.alone()), caller.select(world, [me, peer]));
        let call = caller.run(|engine| match is_create_from_group {
            true => engine.create_from_group(CommId::JOB, group, 0),
            false => engine.connect(own, 0, Some(PeerComm { comm: world, peer, tag: 0 })),
        });
        panic!("{:?}", call.await);
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 3]), 0), program);
    while simulation.step(70 * SECOND) {}
    simulation.warnings().into_iter().map(|text| text[.."rank 0".len()].to_owned()).collect()
}

#[test]
fn three_that_wait_for_each_other_in_a_ring_are_named_after_a_minute() {
    for is_create_from_group in [false, true] {
        assert_eq!(warnings(is_create_from_group, |me| Some((me + 1) % 3)), ["rank 0", "rank 1", "rank 2"]);
        assert_eq!(warnings(is_create_from_group, |me| (me == 0).then_some(1)), ["rank 1"]);
    }
}

/// Rank 0 has heard from the others below it, and waits for rank 1, which waits for the last.
#[test]
fn but_those_who_wait_in_the_same_muster_are_not() {
    let program = async |caller: Caller| {
        until(&caller, if caller.me() == SIZE - 1 { 100 } else { 1 }).await;
        create_from_group(&caller, SIZE, 0).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[4; 3]), 0), program);
    while simulation.step(70 * SECOND) {}
    assert_eq!(simulation.warnings(), ["rank 11 on node node2 has kept making a group waiting for 60 s"]);
}
