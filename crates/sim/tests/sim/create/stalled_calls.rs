//! A muster that has stalled asks about all its members. That must find a rejection, and cost a correct program little.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{Error, ErrorKind};
use shoal_plan::Layout;
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(10);
/// What a node may send each second in a stalled collective among hundreds of nodes.
const STALLED_PACKETS: u32 = 510;

async fn until(caller: &Caller, seconds: u32) {
    caller.compute((seconds * SECOND).checked_sub(caller.now()).expect("the call ended in time")).await;
}

async fn create_from_group(caller: &Caller, parent: CommId, size: usize) -> Result<(), Error> {
    let group = caller.select(parent, 0..size);
    caller.run(|engine| engine.create_from_group(parent, group, 0)).await.map(drop)
}

/// Rank 0 comes after `late` seconds. Then all leave the parent, while the questions about them still stand.
fn a_late_member_causes_no_storm(nodes: usize, each: usize, late: u32, has_parent: bool) {
    let size = nodes * each;
    let program = async |caller: Caller| {
        let parent = if has_parent { caller.world().await } else { CommId::JOB };
        until(&caller, if caller.me() == 0 { late } else { 1 }).await;
        create_from_group(&caller, parent, size).await.unwrap();
        if has_parent {
            caller.with(|engine| engine.free(parent));
            until(&caller, late + 10).await;
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    let hardware = Hardware { tick: Duration::from_millis(100), ..Hardware::default() };
    let setup = Setup { hardware, ..Setup::new(&Layout::block(&vec![each; nodes]), 0) };
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step((late + 20) * SECOND) {}
    let (channels, rate) = (simulation.channels() / size, simulation.peak_control_rate());
    println!(
        "{nodes}x{each}, {late} s late: {channels} channels a rank, and {rate} control packets a second"
    );
    assert!(channels < 32 && rate <= if nodes > 100 { STALLED_PACKETS } else { 200 });
    simulation.run((late + 21) * SECOND);
}

#[test]
fn members_that_wait_long_do_not_all_speak_to_each_other() {
    a_late_member_causes_no_storm(16, 16, 45, false);
}

#[test]
fn nor_do_they_when_they_leave_the_parent() {
    a_late_member_causes_no_storm(16, 16, 8, true);
}

#[test]
fn nor_on_either_side_of_the_size_up_to_which_old_questions_are_answered() {
    a_late_member_causes_no_storm(32, 4, 8, true);
    a_late_member_causes_no_storm(512, 1, 12, true);
}

#[test]
#[ignore = "takes gigabytes"]
fn nor_at_full_size() {
    a_late_member_causes_no_storm(512, 64, 12, true);
}

const SIZE: usize = 12;
/// How many of those are on each node.
const SMALL: &[usize] = &[5, 1, 4, 2];

fn simulate(program: impl AsyncFn(&Caller)) {
    let program = async |caller: Caller| {
        program(&caller).await;
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::cyclic(SMALL), 0), program).run(200 * SECOND);
}

fn reject(caller: &Caller, [knows_members, knows_tag]: [bool; 2]) {
    let group = caller.select(CommId::JOB, 0..SIZE);
    caller.with(|engine| {
        engine.reject_create_from_group(knows_members.then_some(&*group), knows_tag.then_some(0))
    });
}

/// It succeeds only if the rejected call was known for certain. Otherwise it fails in time.
async fn retry(caller: &Caller, clues: [bool; 2]) {
    let entered = caller.now();
    match create_from_group(caller, CommId::JOB, SIZE).await {
        Ok(()) => assert_eq!(clues, [true; 2]),
        Err(error) => {
            assert!(clues != [true; 2] && error.kind == ErrorKind::InvalidArgument, "{error}");
            assert!(caller.now() < entered + PROMISED);
        }
    }
}

const CLUES: [[bool; 2]; 4] = [[false, false], [false, true], [true, false], [true, true]];

/// Ranks 0 and 1 are between rank 9 and most others. In each round the call is rejected twice, and then made, unless it is barred.
#[test]
fn a_rejection_reaches_members_behind_those_that_compute() {
    for (clues, culprit) in CLUES.into_iter().flat_map(|clues| [(clues, 9), (clues, 5)]) {
        simulate(async |caller| {
            for start in [1, 41] {
                until(caller, start + if caller.me() < 2 { 30 } else { 0 }).await;
                for _ in 0..2 {
                    if caller.me() == culprit {
                        reject(caller, clues);
                        continue;
                    }
                    let entered = caller.now();
                    let error = create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
                    assert!(error.kind == ErrorKind::InvalidArgument && error.culprit() == Some(culprit));
                    assert!(caller.now() < entered + PROMISED);
                }
                retry(caller, clues).await;
            }
        });
    }
}

/// Whichever ranks have rejected the first call, the second waits for whichever is late.
#[test]
fn it_fails_the_next_call_only_if_that_is_barred() {
    let all: Vec<_> = (0..SIZE).collect();
    for culprits in [&[9][..], &[0, 5], &[1, 9, 10, 11], &all] {
        for (clues, late) in CLUES.into_iter().flat_map(|clues| [0, 5, 9].map(|late| (clues, late))) {
            simulate(async |caller| {
                if culprits.contains(&caller.me()) {
                    reject(caller, clues);
                } else {
                    create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
                }
                for start in [20, 40] {
                    if caller.me() == late {
                        until(caller, start).await;
                    }
                    retry(caller, clues).await;
                }
            });
        }
    }
}

/// The rejection has had its use before anybody calls the roll.
#[test]
fn it_does_not_fail_one_with_another_tag() {
    simulate(async |caller| {
        if caller.me() == 9 {
            until(caller, 1).await;
            reject(caller, [false, true]);
            until(caller, 20).await;
        } else {
            create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
        }
        let group = caller.select(CommId::JOB, 0..SIZE);
        caller.run(|engine| engine.create_from_group(CommId::JOB, group, 1)).await.unwrap();
    });
}

/// The others have forgotten the first call, or rank 9 has, so they name the second differently. Rank 9 leaves or rejects it.
#[test]
fn a_member_is_found_though_hundreds_of_other_groups_have_been_made_since_the_last_such_call() {
    for [is_rejected, culprit_forgets] in CLUES {
        simulate(async |caller| {
            create_from_group(caller, CommId::JOB, SIZE).await.unwrap();
            for tag in (0..300).filter(|_| (caller.me() == 9) == culprit_forgets) {
                let group = caller.select(CommId::JOB, [caller.me()]);
                caller.run(|engine| engine.create_from_group(CommId::JOB, group, tag)).await.unwrap();
            }
            if caller.me() == 9 {
                if is_rejected {
                    reject(caller, [true; 2]);
                    until(caller, 40).await;
                }
                return;
            }
            until(caller, if caller.me() < 2 { 30 } else { 1 }).await;
            let entered = caller.now();
            assert_eq!(create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err().culprit(), Some(9));
            assert!(caller.now() < entered + PROMISED, "the error is late");
        });
    }
}

/// Rank 9 alone makes one call more, which its rejection by rank 1 fails. So it seems to have made the others' next.
#[test]
fn or_though_it_has_counted_a_failure_that_the_others_have_not() {
    simulate(async |caller| {
        match caller.me() {
            1 => reject(caller, [true; 2]),
            9 => return drop(create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err()),
            _ => {}
        }
        let group = caller.select(CommId::JOB, (0..SIZE).filter(|&rank| rank != 9));
        caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await.unwrap();
        until(caller, if caller.me() < 2 { 30 } else { 1 }).await;
        let entered = caller.now();
        create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
        assert!(caller.now() < entered + PROMISED, "the error is late");
    });
}

/// Its rejection is still owed to the others, though it has made a group since.
#[test]
fn or_though_it_has_gone_on_to_make_another_group() {
    simulate(async |caller| {
        if caller.me() == 9 {
            reject(caller, [true; 2]);
            let group = caller.select(CommId::JOB, [9]);
            caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await.unwrap();
            return until(caller, 40).await;
        }
        until(caller, if caller.me() < 2 { 30 } else { 1 }).await;
        let entered = caller.now();
        create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
        assert!(caller.now() < entered + PROMISED, "the error is late");
    });
}

/// Among over 32 nodes no question is too old, so rank 9 must see that this one is not about the first call.
#[test]
fn one_that_has_left_is_found_likewise_among_many_nodes() {
    let program = async |caller: Caller| {
        create_from_group(&caller, CommId::JOB, 33).await.unwrap();
        if caller.me() != 9 {
            for tag in 0..300 {
                let group = caller.select(CommId::JOB, [caller.me()]);
                caller.run(|engine| engine.create_from_group(CommId::JOB, group, tag)).await.unwrap();
            }
            until(&caller, if caller.me() < 2 { 30 } else { 1 }).await;
            let entered = caller.now();
            create_from_group(&caller, CommId::JOB, 33).await.unwrap_err();
            assert!(caller.now() < entered + PROMISED, "the error is late");
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1; 33]), 0), program).run(200 * SECOND);
}

async fn forget(caller: &Caller) {
    for tag in 0..300 {
        let group = caller.select(CommId::JOB, [caller.me()]);
        caller.run(|engine| engine.create_from_group(CommId::JOB, group, tag)).await.unwrap();
    }
}

async fn call_rejected_by(caller: &Caller, culprits: &[usize]) {
    if culprits.contains(&caller.me()) {
        return reject(caller, [true; 2]);
    }
    let entered = caller.now();
    let error = create_from_group(caller, CommId::JOB, SIZE).await.unwrap_err();
    assert!(caller.now() < entered + PROMISED, "the error is late at rank {}: {error}", caller.me());
}

/// Rank 9 has forgotten the call that succeeded, or the others have. Another rank may have rejected one since.
fn after_forgetting(program: impl AsyncFn(&Caller)) {
    for [has_failed, culprit_forgets] in CLUES {
        simulate(async |caller| {
            create_from_group(caller, CommId::JOB, SIZE).await.unwrap();
            if has_failed {
                call_rejected_by(caller, &[5]).await;
            }
            if (caller.me() == 9) == culprit_forgets {
                forget(caller).await;
            }
            program(caller).await;
        });
    }
}

#[test]
fn a_retry_waits_for_the_rejecter_though_hundreds_of_other_groups_have_been_made() {
    for culprits in [&[9][..], &[2, 9], &Vec::from_iter(0..SIZE)] {
        after_forgetting(async |caller| {
            call_rejected_by(caller, culprits).await;
            if caller.me() == 9 {
                until(caller, 30).await;
            }
            create_from_group(caller, CommId::JOB, SIZE).await.expect("a false alarm");
        });
    }
}

#[test]
fn but_hears_in_time_if_it_is_rejected_too() {
    after_forgetting(async |caller| {
        until(caller, if caller.me() < 2 { 40 } else { 10 }).await;
        for _ in 0..2 {
            call_rejected_by(caller, &[9]).await;
        }
        until(caller, 60).await;
    });
}

/// The two calls then have one name, and rank 1 answers what is left of the first one's question before anybody listens.
#[test]
fn a_rejection_is_heard_in_time_though_a_stalled_call_has_just_been_forgotten() {
    for late in [8, 14, 21] {
        simulate(async |caller| {
            until(caller, if caller.me() == 5 { late } else { 1 }).await;
            create_from_group(caller, CommId::JOB, SIZE).await.unwrap();
            forget(caller).await;
            if [0, 3, 9].contains(&caller.me()) {
                until(caller, 50).await;
            }
            call_rejected_by(caller, &[1]).await;
            create_from_group(caller, CommId::JOB, SIZE).await.expect("a false alarm");
        });
    }
}

/// A call succeeds for rank 4. But rank 1 is paused with the news, until those behind it, such as rank 9, have found that
/// rank 5 is silent. The program runs from second 20, when all are well again.
fn after_a_divided_call(program: impl AsyncFn(&Caller)) {
    around_a_divided_call(SMALL, async |_| {}, program);
}

/// The same on any nodes, whose further ranks only compute.
fn around_a_divided_call(nodes: &[usize], before: impl AsyncFn(&Caller), after: impl AsyncFn(&Caller)) {
    let ended = Cell::new(0);
    let program = async |caller: Caller| {
        if caller.me() < SIZE {
            before(&caller).await;
            until(&caller, if caller.me() == 0 { 7 } else { 1 }).await;
            let is_made = create_from_group(&caller, CommId::JOB, SIZE).await.is_ok();
            assert!(caller.me() != if is_made { 9 } else { 4 }, "the call was not divided");
            until(&caller, 20).await;
            after(&caller).await;
            ended.set(ended.get() + 1);
        }
        until(&caller, 100).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::cyclic(nodes), 0), program);
    for (second, process, is_paused) in [(2, 5, true), (6, 1, true), (10, 5, false), (10, 1, false)] {
        while simulation.step(second * SECOND) {}
        simulation.set_paused(process, is_paused);
    }
    while simulation.step(99 * SECOND) {}
    assert_eq!(ended.get(), SIZE);
}

#[test]
fn a_rejection_is_heard_in_time_after_a_call_that_failed_for_only_some() {
    for culprit in [4, 9] {
        after_a_divided_call(async |caller| {
            until(caller, if caller.me() < 2 { 50 } else { 21 }).await;
            call_rejected_by(caller, &[culprit]).await;
        });
    }
}

async fn retry_with_a_late_rejecter(caller: &Caller, culprit: usize) {
    call_rejected_by(caller, &[culprit]).await;
    if caller.me() == culprit {
        until(caller, 50).await;
    }
    create_from_group(caller, CommId::JOB, SIZE).await.expect("a false alarm");
}

fn retry_after_a_divided_call(culprit: usize) {
    after_a_divided_call(async |caller| retry_with_a_late_rejecter(caller, culprit).await);
}

#[test]
fn and_the_retry_waits_for_the_rejecter() {
    retry_after_a_divided_call(4);
}

#[test]
fn even_if_that_call_failed_for_the_rejecter() {
    retry_after_a_divided_call(9);
}

/// Six calls in a row, with random members rejecting, late or forgetful, while one process after another is paused for a moment.
fn calls_among_pauses(seed: u64) {
    let program = async |caller: Caller| {
        let mut rng = Rng::with_seed(seed);
        for _ in 0..6 {
            let culprits: Vec<_> = (0..[0, 0, 1, 1, 2][rng.usize(..5)]).map(|_| rng.usize(..SIZE)).collect();
            let forgetful = [0, 0, u32::MAX, rng.u32(..)][rng.usize(..4)];
            let late = [0, rng.u32(..) & rng.u32(..), 1 << rng.usize(..SIZE)][rng.usize(..3)];
            let delay = Duration::from_millis(rng.u64(500..16000));
            if forgetful >> caller.me() & 1 == 1 {
                forget(&caller).await;
            }
            if late >> caller.me() & 1 == 1 {
                caller.compute(delay).await;
            }
            if culprits.contains(&caller.me()) {
                reject(&caller, [true; 2]);
            } else if culprits.is_empty() {
                create_from_group(&caller, CommId::JOB, SIZE).await.expect("a false alarm");
            } else {
                create_from_group(&caller, CommId::JOB, SIZE).await.unwrap_err();
            }
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), 0), program);
    let (mut rng, mut at) = (Rng::with_seed(seed + 7777), Duration::ZERO);
    while at < 60 * SECOND {
        let process = rng.usize(..SIZE);
        for (is_paused, after_ms) in [(true, rng.u64(500..4000)), (false, rng.u64(200..2000))] {
            at += Duration::from_millis(after_ms);
            while simulation.step(at) {}
            simulation.set_paused(process, is_paused);
        }
    }
    simulation.run(300 * SECOND);
}

/// With this seed, a valid call used to fail for the rejection of three calls before.
#[test]
fn an_old_rejection_fails_no_later_call() {
    calls_among_pauses(193);
}

/// A pause holds up the news of a success, while a member that has had it forgets the call and rejects the next.
#[test]
fn nor_does_a_new_one_fail_an_earlier_call() {
    for seed in [1329, 1469] {
        calls_among_pauses(seed);
    }
}

/// Rank 1 is paused with the news of a success, for too short a time to count as silent. Rank 4 has had it, and rejects the next call.
/// It may make hundreds of other groups before the first call, and after it.
fn news_is_held_up(seconds: u32, [forgets_before, forgets_after]: [bool; 2]) {
    let program = async |caller: Caller| {
        if caller.me() == 4 && forgets_before {
            forget(&caller).await;
        }
        until(&caller, if caller.me() == 0 { 5 } else { 1 }).await;
        create_from_group(&caller, CommId::JOB, SIZE).await.expect("a false alarm");
        if caller.me() == 4 && forgets_after {
            forget(&caller).await;
        }
        call_rejected_by(&caller, &[4]).await;
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::cyclic(SMALL), 0), program);
    let start = 5 * SECOND - SECOND / 10;
    for (at, is_paused) in [(start, true), (start + seconds * SECOND, false)] {
        while simulation.step(at) {}
        simulation.set_paused(1, is_paused);
    }
    simulation.run(100 * SECOND);
}

#[test]
fn not_if_the_news_comes_within_five_seconds_or_the_rejecter_remembers() {
    for forgets_before in [false, true] {
        news_is_held_up(4, [forgets_before, true]);
        news_is_held_up(6, [forgets_before, false]);
    }
}

/// A known issue. Rank 4 cannot tell those behind rank 1 from members that wait in the call that it has rejected, and who are
/// owed an error within 10 s. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "a false alarm")]
fn nor_however_long_the_news_is_held_up() {
    news_is_held_up(6, [false, true]);
}

/// Whoever has made hundreds of other groups, before the divided call or after it, counts in another era than the rest.
#[test]
fn and_whoever_has_forgotten_what() {
    for (culprit, [culprit_forgets, is_before]) in
        [4, 9].into_iter().flat_map(|it| CLUES.map(|how| (it, how)))
    {
        let forget_if = async |caller: &Caller, is_now: bool| {
            if is_now && (caller.me() == culprit) == culprit_forgets {
                forget(caller).await;
            }
        };
        around_a_divided_call(
            SMALL,
            async |caller| forget_if(caller, is_before).await,
            async |caller| {
                forget_if(caller, !is_before).await;
                retry_with_a_late_rejecter(caller, culprit).await;
            },
        );
    }
}

/// It leaves, while ranks 0 and 1 compute.
#[test]
fn one_that_has_left_after_a_divided_call_is_found_among_many_nodes() {
    for deserter in [4, 9] {
        around_a_divided_call(
            &[1; 33],
            async |_| {},
            async |caller| {
                if caller.me() == deserter {
                    caller.with(|engine| engine.finalize());
                    return;
                }
                until(caller, if caller.me() < 2 { 50 } else { 21 }).await;
                call_rejected_by(caller, &[]).await;
            },
        );
    }
}

/// A known issue. Rank 9 cannot compare its count with that of rank 10, for which the divided call failed too. For all that
/// it knows, that call succeeded there, and rank 10 waits in the retry. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn a_rejection_is_heard_in_time_after_both_a_fault_and_hundreds_of_other_groups() {
    let before = async |caller: &Caller| {
        if caller.me() != 9 {
            forget(caller).await;
        }
    };
    around_a_divided_call(SMALL, before, async |caller| {
        until(caller, if caller.me() < 2 { 50 } else { 21 }).await;
        call_rejected_by(caller, &[9]).await;
    });
}
