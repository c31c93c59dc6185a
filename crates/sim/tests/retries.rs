//! Random series of calls that make a group, of which some members reject some. No call may be taken for another.

use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Bridge, Error, GroupId, Outcome, PartialBridge, Tag};
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::{Caller, Setup, Simulation};

const SIZE: usize = 12;
const CALLS: u8 = 6;
const SEEDS: u64 = 400;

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
    groups: usize,
    tags: Tag,
}

/// What one member does in one call.
struct Part {
    rank: Rank,
    delay: Duration,
    rejection: Option<Clues>,
}

fn draw(kind: &Kind, dice: &mut fastrand::Rng, longest_delay_ms: u64) -> (Tag, Vec<Part>) {
    let ranks: Vec<_> = match dice.usize(..kind.groups) {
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

async fn judge(caller: &Caller, made: Result<Outcome, Error>, parts: &[Part], (seed, number): (u64, u8)) {
    let is_rejected = parts.iter().any(|part| part.rejection.is_some());
    assert_eq!(made.is_err(), is_rejected, "seed {seed}: call {number} was taken for another");
    if let Ok(Outcome::Created(group)) = made {
        let gather = caller.collective(group, Call::new(Collective::Allgather, 1), &[number]);
        let (_, numbers) = caller.finish(gather).await.unwrap();
        assert!(numbers.iter().all(|&it| it == number), "seed {seed}: call {number} was taken for another");
    }
}

fn check(kind: &Kind, seed: u64) {
    let mut dice = fastrand::Rng::with_seed(seed);
    let calls: Vec<_> =
        (0..CALLS).map(|_| draw(kind, &mut dice, [1500, 12_000][seed as usize % 2])).collect();
    let program = async |caller: Caller| {
        for (number, (tag, parts)) in (0..CALLS).zip(&calls) {
            let Some(part) = parts.iter().find(|part| part.rank == caller.me()) else { continue };
            let members = caller.select(GroupId::JOB, parts.iter().map(|part| part.rank));
            caller.compute(part.delay).await;
            if let Some([knows_members, knows_tag]) = part.rejection {
                let (members, tag) = (knows_members.then_some(&*members), knows_tag.then_some(*tag));
                caller.with(|engine| engine.reject_muster(members, tag));
                continue;
            }
            let made = caller.run(|engine| engine.muster(GroupId::JOB, members, *tag)).await;
            judge(&caller, made, parts, (seed, number)).await;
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
    check_all(&Kind { clues: &[BOTH], groups: 4, tags: 2 });
}

#[test]
fn so_do_calls_that_differ_only_in_what_is_valid() {
    check_all(&Kind { clues: &[BOTH, MEMBERS], groups: 4, tags: 1 });
    check_all(&Kind { clues: &[BOTH, TAG], groups: 1, tags: 2 });
    check_all(&Kind { clues: &[BOTH, TAG], groups: 4, tags: Tag::MAX });
}

#[test]
fn and_calls_that_are_all_alike() {
    check_all(&Kind { clues: &[BOTH, MEMBERS, TAG, NEITHER], groups: 1, tags: 1 });
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "was taken for another")]
fn calls_stay_apart_though_they_differ_only_in_a_tag_that_was_invalid() {
    (0..SEEDS).for_each(|seed| check(&Kind { clues: &[MEMBERS], groups: 1, tags: 2 }, seed));
}

/// The same. No process can know whom a call without members was meant for.
#[test]
#[should_panic(expected = "was taken for another")]
fn or_only_in_members_that_were() {
    (0..SEEDS).for_each(|seed| check(&Kind { clues: &[TAG], groups: 4, tags: 1 }, seed));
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
    let program = async |caller: Caller| {
        let world = caller.world().await;
        for (number, (tag, parts)) in (0..CALLS).zip(&calls) {
            let Some(side) = parts.iter().position(|part| part.rank == caller.me()) else { continue };
            let (peer, own) = (parts[1 - side].rank, caller.with(|engine| engine.alone()));
            caller.compute(parts[side].delay).await;
            if let Some([knows_all, _]) = parts[side].rejection {
                let knows = |bit: u8| knows_all || hidden & bit == 0;
                let (group, peer, tag) =
                    (knows(1).then_some(world), knows(2).then_some(peer), knows(4).then_some(*tag));
                caller.with(|engine| engine.reject_connection(PartialBridge { group, peer, tag }));
                continue;
            }
            let bridge = Some(Bridge { group: world, peer, tag: *tag });
            let made = caller.run(|engine| engine.connect(own, 0, bridge)).await;
            judge(&caller, made, parts, (seed, number)).await;
        }
        caller.run(|engine| engine.finalize()).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2, 1]), seed), program).run(Duration::from_secs(200));
}

#[test]
fn connections_stay_apart_likewise() {
    for (hidden, pairs, tags) in [(0, 3, 2), (1, 3, 2), (2, 1, 2), (2, 3, Tag::MAX), (4, 3, 1), (7, 1, 1)] {
        (0..SEEDS).into_par_iter().for_each(|seed| check_connections(seed, hidden, pairs, tags));
    }
}
