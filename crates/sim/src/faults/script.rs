//! What the ranks do between two agreements. Each works it out alone, from a seed that they share.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxBuildHasher;
use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Flow, Rank};

use super::time_between;
use crate::cases::{call_of_about, may_be_in_place, partial, rooted_at, rootless};
use crate::fabric::pick;
use crate::reference::Operator;
use crate::traffic::Traffic;

/// The most ranks of a small job. So many can have a bit of their own in an agreement's flags.
pub const MOST_RANKS: usize = 24;

/// The most processes of a small job, with its spares.
const MOST_PROCESSES: usize = MOST_RANKS + 4;

/// What a transpose that is meant to fill a slow link moves in all.
const TRANSPOSE_BYTES: usize = 8 << 20;

/// What all processes know of the work.
#[derive(Clone, Copy)]
pub struct Script {
    pub seed: u64,
    pub has_every_call: bool,
    pub has_transposes: bool,
    pub has_exchanges: bool,
    /// Whether it has windows and users' operations, and rolls back as the resilient loop does.
    pub is_model: bool,
    /// Whether it makes only calls whose frames and buffers grow no faster than the group.
    pub is_sparse: bool,
    pub processes: usize,
}

impl Script {
    pub fn act(&self, rng: &mut Rng, size: usize) -> Act {
        if self.is_sparse {
            let is_linear = |call: &Call| {
                !matches!(call.collective, Collective::Allgather | Collective::Alltoall) && call.bytes < 1024
            };
            let fits = |act: &Act| match act {
                Act::Collectives(calls) | Act::Persistent(calls) => calls.iter().all(is_linear),
                Act::Shift(shift) => shift.bytes < 4096,
                _ => false,
            };
            return std::iter::repeat_with(|| act(rng, size)).find(fits).expect("the draws never end");
        }
        if self.is_model && size > 1 && rng.u8(..3) > 0 {
            return model_act(rng, size);
        }
        if self.has_exchanges && size > 1 && rng.u8(..4) > 0 {
            return exchange(rng, size);
        }
        if self.has_transposes && rng.u8(..8) == 0 {
            let elements = (TRANSPOSE_BYTES / Operator::ELEMENT_BYTES).div_ceil(size * size);
            return Act::Collectives(vec![Call::new(
                Collective::Alltoall,
                elements * Operator::ELEMENT_BYTES,
            )]);
        }
        if self.has_every_call { any_act(rng, size) } else { act(rng, size) }
    }

    /// How long a rank stays away at some point, if at all. As many do so in a large job as in a small one.
    pub fn computation(&self, rng: &mut Rng) -> Option<Duration> {
        if self.processes > MOST_PROCESSES && rng.usize(..self.processes) >= MOST_RANKS / 2 {
            return None;
        }
        match rng.u8(..200) {
            0 => Some(LONG_COMPUTATION),
            1..20 => Some(time_between(rng, Duration::from_micros(10), Duration::from_millis(500))),
            _ => None,
        }
    }
}

/// Longer than any failure takes to be noticed, so a rank that computes this long could be mistaken for one.
pub const LONG_COMPUTATION: Duration = Duration::from_secs(15);

/// One thing that all members of a group do together.
pub enum Act {
    /// They start these collectives, perhaps compute, and then wait for each.
    Collectives(Vec<Call>),
    /// The same, each in an annex of its own, twice over, and started in any order.
    Persistent(Vec<Call>),
    Shift(Shift),
    Swap(Swap),
    Flood(Flood),
    Crowd(Crowd),
    /// A blocking reduction whose operation is the program's own.
    UsersReduction(Call),
    Window(Vec<Epoch>),
}

/// The size of each rank's part of a window. Long accesses go to its start, and short ones after that.
pub const PART_BYTES: usize = LONG_ACCESS_BYTES + 2 * SHORT_ACCESS_BYTES;
const LONG_ACCESS_BYTES: usize = 100_000;
const SHORT_ACCESS_BYTES: usize = 200;

/// What each rank does to one other between two fences.
pub struct Epoch {
    pub accesses: Vec<Access>,
}

#[derive(Debug)]
pub struct Access {
    pub verb: Verb,
    pub offset: usize,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verb {
    Accumulate,
    GetAccumulate,
    LongPut,
    LongGet,
}

impl Verb {
    pub const ALL: [Self; 4] = [Self::Accumulate, Self::GetAccumulate, Self::LongPut, Self::LongGet];
}

/// Like a shift, by requests that are made of others.
#[derive(Clone, Copy)]
pub struct Swap {
    pub means: Means,
    pub distance: usize,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Means {
    Neighbourhood { kind: u8 },
    Pair,
    Partitioned,
}

/// The most messages that a rank sends in one flood.
pub const MOST_LETTERS: usize = 64;

#[derive(Debug)]
pub struct Flood {
    /// The distance and the bytes of each message.
    pub letters: Vec<(usize, usize)>,
    pub is_shuffled: bool,
    pub posted_at_once: usize,
}

/// A copy of the group for each call.
pub struct Crowd {
    pub calls: Vec<Call>,
    pub is_mustered: bool,
    /// What follows in each copy.
    pub shift: Option<Shift>,
}

/// Each sends to the rank `distance` above it, and receives from the one that far below.
#[derive(Clone, Copy)]
pub struct Shift {
    pub distance: usize,
    pub bytes: usize,
    pub mode: SendMode,
    /// The message is found by a matched probe.
    pub is_claimed: bool,
    /// Another is sent before it, and cancelled.
    pub has_decoy: bool,
}

/// Stands for any uneven collective. Its flow and counts come from [`traffic`].
pub const UNEVEN: Call = Call::new(Collective::VectorColl(Flow::AllToAll), 0);

/// A generator that depends on a seed and a purpose, and on nothing else.
pub fn rng_for(seed: u64, purpose: impl Hash) -> Rng {
    Rng::with_seed(FxBuildHasher.hash_one((purpose, seed))).fork()
}

/// Data that is different for every seed and purpose, so that stale bytes never pass for fresh ones. One seed in three has
/// land in it: runs of zeroes, which can be compressed.
pub fn data(seed: u64, purpose: impl Hash, bytes: usize) -> Vec<u8> {
    let (mut data, mut rng) = (vec![0; bytes], rng_for(seed, purpose));
    rng.fill(&mut data);
    if seed.is_multiple_of(3) {
        for stretch in data.chunks_mut(1000).skip(1) {
            let coast = rng.usize(..stretch.len());
            stretch[coast..].fill(0);
        }
    }
    data
}

fn act(rng: &mut Rng, size: usize) -> Act {
    if size > 1 && rng.u8(..4) == 0 {
        let mode = if rng.bool() { SendMode::Standard } else { SendMode::Synchronous };
        let (distance, bytes) = (rng.usize(1..size), pick(rng, [0, 8, 3000, 100_000]));
        return Act::Shift(Shift { distance, bytes, mode, is_claimed: false, has_decoy: false });
    }
    Act::Collectives((0..pick(rng, [1, 1, 2, 3])).map(|_| call(rng, size)).collect())
}

/// Like [`act`], with every kind of call.
fn any_act(rng: &mut Rng, size: usize) -> Act {
    match act(rng, size) {
        Act::Shift(shift) => Act::Shift(Shift { is_claimed: rng.bool(), has_decoy: rng.bool(), ..shift }),
        Act::Collectives(calls) | Act::Persistent(calls) => {
            let replace = |call| match rng.u8(..6) {
                0 => call,
                1..3 => UNEVEN,
                _ => partial_call(rng, size),
            };
            let calls = calls.into_iter().map(replace).collect();
            if rng.u8(..4) == 0 { Act::Persistent(calls) } else { Act::Collectives(calls) }
        }
        other => other,
    }
}

fn model_act(rng: &mut Rng, size: usize) -> Act {
    if rng.bool() {
        return Act::Window((0..rng.usize(1..=3)).map(|_| epoch(rng)).collect());
    }
    let mut calls =
        std::iter::repeat_with(|| if rng.bool() { call(rng, size) } else { partial_call(rng, size) });
    Act::UsersReduction(
        calls.find(|call| call.collective.reduction().is_some()).expect("the draws never end"),
    )
}

/// It has at most one long access, since nothing orders those.
fn epoch(rng: &mut Rng) -> Epoch {
    let short = |rng: &mut Rng| Access {
        verb: pick(rng, [Verb::Accumulate, Verb::Accumulate, Verb::GetAccumulate]),
        offset: LONG_ACCESS_BYTES + rng.usize(..SHORT_ACCESS_BYTES),
        bytes: pick(rng, [8, SHORT_ACCESS_BYTES]),
    };
    let mut accesses: Vec<_> = (0..pick(rng, [0, 1, 3, 40])).map(|_| short(rng)).collect();
    let (verb, bytes) = (pick(rng, [Verb::LongPut, Verb::LongGet]), pick(rng, [8, 3000, LONG_ACCESS_BYTES]));
    accesses.extend(rng.bool().then_some(Access { verb, offset: 0, bytes }));
    rng.shuffle(&mut accesses);
    Epoch { accesses }
}

fn exchange(rng: &mut Rng, size: usize) -> Act {
    let (distance, bytes) = (rng.usize(1..size), pick(rng, [0, 8, 3000, 100_000]));
    match rng.u8(..4) {
        0 => {
            let letter = |rng: &mut Rng| {
                let any = rng.usize(1..size);
                (pick(rng, [distance, any]), pick(rng, [0, 8, 8, 16, 64, 300, 3000, bytes]))
            };
            let letters = (0..rng.usize(1..=MOST_LETTERS)).map(|_| letter(rng)).collect();
            Act::Flood(Flood {
                letters,
                is_shuffled: rng.bool(),
                posted_at_once: pick(rng, [1, 4, MOST_LETTERS]),
            })
        }
        1 => {
            let mode = if rng.bool() { SendMode::Standard } else { SendMode::Synchronous };
            let shift = Shift { distance, bytes, mode, is_claimed: rng.bool(), has_decoy: rng.bool() };
            let calls = (0..rng.usize(1..=8)).map(|_| call(rng, size)).collect();
            Act::Crowd(Crowd { calls, is_mustered: rng.bool(), shift: rng.bool().then_some(shift) })
        }
        _ => {
            let neighbourhood = Means::Neighbourhood { kind: rng.u8(..8) };
            let means = pick(rng, [neighbourhood, neighbourhood, Means::Pair, Means::Partitioned]);
            Act::Swap(Swap { means, distance, bytes })
        }
    }
}

fn partial_call(rng: &mut Rng, size: usize) -> Call {
    let all = partial(rng.usize(..size));
    call_of_about(all[rng.usize(..all.len())], pick(rng, [0, 1, 40, 40, 5000]), size, rng)
}

/// What is exchanged in `call`, if it is uneven.
pub fn traffic(call: &Call, size: usize, rng: &mut Rng) -> Option<Traffic> {
    (*call == UNEVEN).then(|| Traffic::random(size, pick(rng, [8, 300, 40_000]), rng))
}

fn call(rng: &mut Rng, size: usize) -> Call {
    let all: Vec<_> = rootless().into_iter().chain(rooted_at(rng.usize(..size))).collect();
    let collective = all[rng.usize(..all.len())];
    let elements = pick(rng, [0, 1, 1, 1, 40, 40, 5000]);
    let elements = match collective {
        Collective::Barrier => 0,
        Collective::Allgather | Collective::Alltoall => usize::div_ceil(elements, size),
        _ => elements,
    };
    Call::new(collective, elements * Operator::ELEMENT_BYTES)
}

/// One rank's way of making a call.
pub fn personalise(call: Call, rank: Rank, rng: &mut Rng) -> Call {
    let may = may_be_in_place(call.collective, rank) || call.collective == Collective::Alltoall;
    call.in_place(may && rng.bool())
}

/// Another call, which often differs from `right` in just one respect.
pub fn variation(right: &Call, size: usize, rng: &mut Rng) -> Call {
    let other = call(rng, size);
    if *right == UNEVEN || partial(right.collective.root().unwrap_or(0)).contains(&right.collective) {
        return if rng.bool() { other } else { partial_call(rng, size) };
    }
    match rng.u8(..3) {
        0 if right.collective != Collective::Barrier => Call { bytes: other.bytes, ..right.clone() },
        1 if other.collective != Collective::Barrier => {
            Call { collective: other.collective, ..right.clone() }
        }
        _ => other,
    }
}
