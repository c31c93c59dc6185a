//! What the ranks do between two agreements. Each works it out alone, from a seed that they share.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxBuildHasher;
use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Rank};

use super::time_between;
use crate::cases::{may_be_in_place, rooted_at, rootless};
use crate::fabric::pick;
use crate::reference::Operator;

/// Each rank needs a bit of its own in an agreement's flags.
pub const MOST_RANKS: usize = 24;

/// Longer than any failure takes to be noticed, so a rank that computes this long could be mistaken for one.
pub const LONG_COMPUTATION: Duration = Duration::from_secs(15);

/// One thing that all members of a group do together.
pub enum Act {
    /// They start these collectives, perhaps compute, and then wait for each.
    Collectives(Vec<Call>),
    /// Each sends to the rank `distance` above it, and receives from the one that far below.
    Shift { distance: usize, bytes: usize, mode: SendMode },
}

/// A generator that depends on a seed and a purpose, and on nothing else.
pub fn rng_for(seed: u64, purpose: impl Hash) -> Rng {
    Rng::with_seed(FxBuildHasher.hash_one((purpose, seed))).fork()
}

/// Data that is different for every seed and purpose, so that stale bytes never pass for fresh ones.
pub fn data(seed: u64, purpose: impl Hash, bytes: usize) -> Vec<u8> {
    let mut data = vec![0; bytes];
    rng_for(seed, purpose).fill(&mut data);
    data
}

pub fn act(rng: &mut Rng, size: usize) -> Act {
    if size > 1 && rng.u8(..4) == 0 {
        let mode = if rng.bool() { SendMode::Standard } else { SendMode::Synchronous };
        return Act::Shift { distance: rng.usize(1..size), bytes: pick(rng, [0, 8, 3000, 100_000]), mode };
    }
    Act::Collectives((0..pick(rng, [1, 1, 2, 3])).map(|_| call(rng, size)).collect())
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
    match rng.u8(..3) {
        0 if right.collective != Collective::Barrier => Call { bytes: other.bytes, ..right.clone() },
        1 if other.collective != Collective::Barrier => {
            Call { collective: other.collective, ..right.clone() }
        }
        _ => other,
    }
}

/// How long a rank stays away at some point, if at all.
pub fn computation(rng: &mut Rng) -> Option<Duration> {
    match rng.u8(..200) {
        0 => Some(LONG_COMPUTATION),
        1..20 => Some(time_between(rng, Duration::from_micros(10), Duration::from_millis(500))),
        _ => None,
    }
}
