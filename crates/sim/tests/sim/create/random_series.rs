//! Random series of calls that make a group, of which some members reject some. No call may be taken for another.
//! Exactly those fail that are rejected, or that a member has barred by an earlier rejection.

use std::cell::Cell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Error, ErrorKind, Outcome, PartialPeerComm, PeerComm};
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{CommId, Tag};

const SIZE: usize = 12;
const CALLS: u8 = 6;
const SEEDS: u64 = 400;
const PROMISED: Duration = Duration::from_secs(10);

/// Whether a member that rejects a call knows its members, and its tag.
type Clues = [bool; 2];
const BOTH: Clues = [true, true];
const MEMBERS: Clues = [true, false];
const TAG: Clues = [false, true];
const NEITHER: Clues = [false, false];

/// What the calls of a series are drawn from.
struct Kind {
    clues: &'static [Clues],
    /// How many different lists of members, up to 4.
    comms: usize,
    tags: Tag,
}

/// What one member does in one call.
struct Part {
    rank: Rank,
    delay: Duration,
    rejection: Option<Clues>,
}

fn draw(kind: &Kind, dice: &mut fastrand::Rng, longest_delay_ms: u64) -> (Tag, Vec<Part>) {
    let ranks: Vec<_> = match dice.usize(..kind.comms) {
        0 => (0..SIZE).collect(),
        1 => (0..SIZE).rev().collect(),
        2 => (1..SIZE).collect(),
        _ => vec![0, 1, 9],
    };
    let (tag, culprits) = (dice.u64(..kind.tags), [0, 0, 1, 4][dice.usize(..4)]);
    let part = |&rank| Part {
        rank,
        delay: Duration::from_millis(if dice.usize(..6) == 0 { dice.u64(..longest_delay_ms) } else { 0 }),
        rejection: (dice.usize(..ranks.len()) < culprits).then(|| kind.clues[dice.usize(..kind.clues.len())]),
    };
    (tag, ranks.iter().map(part).collect())
}

fn is_rejected(parts: &[Part]) -> bool {
    parts.iter().any(|part| part.rejection.is_some())
}

fn ranks(parts: &[Part]) -> Vec<Rank> {
    parts.iter().map(|part| part.rank).collect()
}

async fn judge(caller: &Caller, made: Result<Outcome, Error>, must_fail: bool, (seed, number): (u64, u8)) {
    assert_eq!(made.is_err(), must_fail, "seed {seed}: call {number} was taken for another");
    if let Ok(Outcome::Created(comm)) = made {
        let gather = caller.collective(comm, Call::new(Collective::Allgather, 1), &[number]);
        let (_, numbers) = caller.finish(gather).await.unwrap();
        assert!(numbers.iter().all(|&it| it == number), "seed {seed}: call {number} was taken for another");
    }
}

fn check(kind: &Kind, seed: u64) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let calls: Vec<_> =
        (0..CALLS).map(|_| draw(kind, &mut dice, [1500, 12_000][seed as usize % 2])).collect();
    let is_barred = |number: u8| {
        let (tag, parts) = &calls[usize::from(number)];
        calls[..usize::from(number)].iter().any(|(old_tag, old_parts)| {
            let fits = |clues: Clues| {
                clues != BOTH
                    && (!clues[0] || ranks(old_parts) == ranks(parts))
                    && (!clues[1] || old_tag == tag)
            };
            old_parts.iter().any(|old| ranks(parts).contains(&old.rank) && old.rejection.is_some_and(fits))
        })
    };
    let rejected_at = vec![Cell::new(None); calls.len()];
    let program = async |caller: Caller| {
        for (number, (tag, parts)) in (0..CALLS).zip(&calls) {
            let Some(part) = parts.iter().find(|part| part.rank == caller.me()) else { continue };
            let group = caller.select(CommId::JOB, parts.iter().map(|part| part.rank));
            let rejected_at = &rejected_at[usize::from(number)];
            caller.compute(part.delay).await;
            if let Some([knows_members, knows_tag]) = part.rejection {
                let (group, tag) = (knows_members.then_some(&*group), knows_tag.then_some(*tag));
                caller.with(|engine| engine.reject_create_from_group(group, tag));
                rejected_at.set(rejected_at.get().or(Some(caller.now())));
                continue;
            }
            let entered = caller.now();
            let made = caller.run(|engine| engine.create_from_group(CommId::JOB, group, *tag)).await;
            let is_late = rejected_at.get().is_some_and(|at| caller.now() > entered.max(at) + PROMISED);
            assert!(!is_late, "seed {seed}: the error of call {number} is late");
            judge(&caller, made, is_rejected(parts) || is_barred(number), (seed, number)).await;
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), seed), program).run(Duration::from_secs(200));
}

fn check_all(kind: &Kind) {
    (0..SEEDS).into_par_iter().for_each(|seed| check(kind, seed));
}

#[test]
fn any_calls_stay_apart_if_members_and_tag_are_valid() {
    check_all(&Kind { clues: &[BOTH], comms: 4, tags: 2 });
}

#[test]
fn so_do_calls_that_differ_only_in_what_is_valid() {
    check_all(&Kind { clues: &[BOTH, MEMBERS], comms: 4, tags: 1 });
    check_all(&Kind { clues: &[BOTH, TAG], comms: 1, tags: 2 });
    check_all(&Kind { clues: &[BOTH, TAG], comms: 4, tags: Tag::MAX });
}

#[test]
fn and_calls_that_are_all_alike() {
    check_all(&Kind { clues: &[BOTH, MEMBERS, TAG, NEITHER], comms: 1, tags: 1 });
}

#[test]
fn calls_stay_apart_though_they_differ_only_in_what_was_invalid() {
    check_all(&Kind { clues: &[MEMBERS], comms: 1, tags: 2 });
    check_all(&Kind { clues: &[TAG], comms: 4, tags: 1 });
    check_all(&Kind { clues: &[BOTH, BOTH, MEMBERS, TAG], comms: 4, tags: 3 });
}

/// Rank 0 rejects a call with rank 1, which computes, and does not know with whom. It then makes two alike with rank 2.
/// To ranks 0 and 2 that looks like a retry, in which the first call of the one would match the second of the other.
fn no_call_succeeds_out_of_step(is_create_from_group: bool) {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        match caller.me() {
            0 if is_create_from_group => caller.with(|engine| engine.reject_create_from_group(None, Some(0))),
            0 => {
                let peer_comm = PartialPeerComm { comm: Some(world), peer: None, tag: Some(0) };
                caller.with(|engine| engine.reject_connection(peer_comm));
            }
            1 => caller.compute(2 * PROMISED).await,
            _ => {}
        }
        for _ in 0..if caller.me() == 1 { 1 } else { 2 } {
            let peer = if caller.me() == 0 { 2 } else { 0 };
            let (own, peer_comm) = (
                caller.split(caller.with(|engine| engine.alone()), 0).await.unwrap(),
                PeerComm { comm: world, peer, tag: 0 },
            );
            let group = caller.select(CommId::JOB, [0, peer.max(caller.me())]);
            let entered = caller.now();
            let made = match is_create_from_group {
                true => caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await,
                false => caller.run(|engine| engine.connect(own, 0, Some(peer_comm))).await,
            };
            let error = made.expect_err("a call succeeded out of step");
            assert!(error.kind == ErrorKind::InvalidArgument && caller.now() < entered + PROMISED, "{error}");
        }
        caller.compute(3 * PROMISED).await;
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program).run(Duration::from_secs(200));
}

#[test]
fn a_muster_without_members_puts_no_later_one_out_of_step() {
    no_call_succeeds_out_of_step(true);
}

#[test]
fn nor_does_a_connection_without_a_peer() {
    no_call_succeeds_out_of_step(false);
}

/// Rank 0 rejects more calls than it can remember, before rank 1 has made the first.
#[test]
fn nor_does_a_rejection_that_has_been_forgotten() {
    const REJECTED: usize = 1025;
    let program = async |caller: Caller| {
        let group = caller.select(CommId::JOB, 0..2);
        for number in 0..=REJECTED {
            if caller.me() == 0 && number < REJECTED {
                caller.with(|engine| engine.reject_create_from_group(Some(&group), Some(0)));
            } else {
                let made = caller.run(|engine| engine.create_from_group(CommId::JOB, group.clone(), 0)).await;
                assert!(made.is_err(), "call {number} succeeded out of step");
            }
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2]), 0), program).run(Duration::from_secs(1000));
}

/// Rank 0 gives up on more calls than the late rank 2 can note, so that one cannot see all the letters that they leave.
#[test]
fn nor_does_a_letter_that_went_unnoticed() {
    let program = async |caller: Caller| {
        let group = caller.select(CommId::JOB, 0..3);
        let create_from_group =
            async |tag| caller.run(|engine| engine.create_from_group(CommId::JOB, group.clone(), tag)).await;
        caller.compute(if caller.me() == 2 { 6 * PROMISED } else { Duration::ZERO }).await;
        for tag in 0..70 {
            match caller.me() {
                0 => drop(create_from_group(tag).await.unwrap_err()),
                _ => caller.with(|engine| engine.reject_create_from_group(Some(&group), Some(tag))),
            }
        }
        for tag in [70, 0] {
            create_from_group(tag).await.unwrap();
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program).run(Duration::from_secs(200));
}

/// One rank gives another tag. Its neighbours cannot know who else has, and then all make calls with that tag.
#[test]
fn nor_do_calls_that_were_crossed() {
    for (odd, late) in [0, 1, 5, 9].into_iter().flat_map(|odd| [0, 1, 5, SIZE].map(|late| (odd, late))) {
        let program = async |caller: Caller| {
            let group = caller.select(CommId::JOB, 0..SIZE);
            let create_from_group = async |tag| {
                caller.run(|engine| engine.create_from_group(CommId::JOB, group.clone(), tag)).await
            };
            create_from_group(Tag::from(caller.me() == odd)).await.unwrap_err();
            caller.compute(if caller.me() == late { PROMISED } else { Duration::ZERO }).await;
            for number in 0..3 {
                let made = create_from_group(1).await;
                if made.is_ok() {
                    judge(&caller, made, false, (odd as u64, number)).await;
                }
            }
            caller.run(|engine| engine.finalize()).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 2]), 0), program)
            .run(Duration::from_secs(200));
    }
}

/// A known issue. Rank 0 waits for rank 1 in a call that rank 1 has skipped, as it might after a fault. So the next call
/// is crossed, and rank 2 is late for it. No argument is invalid. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the call is refused for good")]
fn a_call_that_was_crossed_succeeds_when_it_is_tried_again() {
    let program = async |caller: Caller| {
        let create_from_group = async |size| {
            let group = caller.select(CommId::JOB, 0..size);
            caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await
        };
        match caller.me() {
            0 => drop(create_from_group(2).await.unwrap_err()),
            1 => {}
            _ => caller.compute(PROMISED).await,
        }
        for _ in 0..10 {
            if create_from_group(3).await.is_ok() {
                return caller.compute(PROMISED).await;
            }
        }
        panic!("the call is refused for good");
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 0), program).run(Duration::from_secs(200));
}

#[test]
fn an_invalid_group_bars_no_other_tag() {
    let program = async |caller: Caller| {
        let group = caller.select(CommId::JOB, [0]);
        (0..256).for_each(|tag| caller.with(|engine| engine.reject_create_from_group(None, Some(tag))));
        for tag in 256..4096 {
            let made = caller.run(|engine| engine.create_from_group(CommId::JOB, group.clone(), tag)).await;
            let Ok(Outcome::Created(comm)) = made else { panic!("tag {tag} is refused too") };
            caller.with(|engine| engine.free(comm));
        }
    };
    Simulation::new(&Setup::new(&Layout::block(&[1]), 0), program).run(Duration::from_secs(200));
}

#[test]
fn nor_does_an_invalid_tag_bar_other_members() {
    const RANKS: usize = 40;
    let program = async |caller: Caller| {
        let others = 1..RANKS;
        let pairs = others.clone().flat_map(|a| others.clone().filter(move |&b| b != a).map(move |b| [a, b]));
        for (index, [a, b]) in
            pairs.enumerate().filter(|(_, pair)| caller.me() == 0 || pair.contains(&caller.me()))
        {
            let group = caller.select(CommId::JOB, [0, a, b]);
            if index < 512 {
                caller.with(|engine| engine.reject_create_from_group(Some(&group), None));
                continue;
            }
            let made = caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await;
            let Ok(Outcome::Created(comm)) = made else { panic!("ranks {a} and {b} are refused too") };
            caller.with(|engine| engine.free(comm));
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[RANKS]), 0), program).run(Duration::from_secs(200));
}

/// Pairs of 3 ranks join each other. A leader that rejects a call knows all of its bridge, or all but the bit `hidden`.
fn check_connections(seed: u64, hidden: u8, pairs: usize, tags: Tag) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let mut part = |rank| Part {
        rank,
        delay: Duration::from_millis(if dice.usize(..3) == 0 { dice.u64(..12_000) >> (seed % 4) } else { 0 }),
        rejection: (dice.usize(..4) == 0).then(|| [dice.bool(); 2]),
    };
    let mut choice = fastrand::Rng::with_seed(!seed);
    let draw = |_| (choice.u64(..tags), [[0, 1], [1, 2], [0, 2]][choice.usize(..pairs)].map(&mut part));
    let calls: Vec<_> = (0..CALLS).map(draw).collect();
    let is_barred = |number: u8| {
        let (tag, parts) = &calls[usize::from(number)];
        calls[..usize::from(number)].iter().any(|(old_tag, old_parts)| {
            let fits =
                (hidden & 2 != 0 || ranks(old_parts) == ranks(parts)) && (hidden & 4 != 0 || old_tag == tag);
            let bars = |old: &Part| old.rejection == Some([false; 2]) && ranks(parts).contains(&old.rank);
            hidden != 0 && fits && old_parts.iter().any(bars)
        })
    };
    let program = async |caller: Caller| {
        let world = caller.world().await;
        for (number, (tag, parts)) in (0..CALLS).zip(&calls) {
            let Some(side) = parts.iter().position(|part| part.rank == caller.me()) else { continue };
            let peer = parts[1 - side].rank;
            let own = caller.split(caller.with(|engine| engine.alone()), 0).await.unwrap();
            caller.compute(parts[side].delay).await;
            if let Some([knows_all, _]) = parts[side].rejection {
                let knows = |bit: u8| knows_all || hidden & bit == 0;
                let (comm, peer, tag) =
                    (knows(1).then_some(world), knows(2).then_some(peer), knows(4).then_some(*tag));
                caller.with(|engine| engine.reject_connection(PartialPeerComm { comm, peer, tag }));
                continue;
            }
            let peer_comm = Some(PeerComm { comm: world, peer, tag: *tag });
            let made = caller.run(|engine| engine.connect(own, 0, peer_comm)).await;
            judge(&caller, made, is_rejected(parts) || is_barred(number), (seed, number)).await;
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), seed), program).run(Duration::from_secs(200));
}

#[test]
fn connections_stay_apart_likewise() {
    for (hidden, pairs, tags) in
        [(0, 3, 2), (1, 3, 2), (2, 1, 2), (2, 3, Tag::MAX), (4, 3, 1), (7, 1, 1), (2, 3, 2), (4, 3, 2)]
    {
        (0..SEEDS).into_par_iter().for_each(|seed| check_connections(seed, hidden, pairs, tags));
    }
}
