//! Who must be woken, so that no wake-up is lost and none is paid for while nobody sleeps.
//!
//! ```text
//! sleeper                                   waker
//!   set own flag, and bits at those awaited   publish a frame, ring space or a counter
//!   fence                                     fence
//!   look for work; if none, sleep             look at the flag or the bits; if set, ring
//! ```
//! One of the two fences comes first, so either the sleeper sees the work or the waker sees the sleeper. The same holds for the
//! sleeper's [`Thresholds`], which it writes before its flag. See journal/needless-wake-ups.md.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use shoal_wire::{Counter, Thresholds};

use super::bitmap::{self, ones};
// From the parent, so that tests/interleavings.rs can put its model checker's in its place.
use super::fence;
use super::node_memory::{Field, Local, NodeMemory};

/// The words of [`Field::Asleep`] after the flag: the thresholds' signature, and their marks in pairs.
const SIGNATURE: usize = 1;
const MARKS: usize = 3;

/// Says which signals of a large call are to end the sleeps that are announced from now on.
pub fn set_thresholds(node_memory: &NodeMemory, me: Local, thresholds: &Thresholds) {
    let pairs = thresholds
        .marks
        .chunks(2)
        .map(|pair| pair.iter().rfold(0, |word, &mark| word << 32 | u64::from(mark)));
    for (index, word) in (SIGNATURE..).zip(thresholds.signature.into_iter().chain(pairs)) {
        node_memory.word(me, Field::Asleep, index).store(word, Relaxed);
    }
}

/// Whether `sleeper` sleeps, and has no use for the counter of `strand` yet.
pub fn sleeps_through(node_memory: &NodeMemory, sleeper: Local, strand: usize, counter: Counter) -> bool {
    let word = |index| node_memory.word(sleeper, Field::Asleep, index).load(Relaxed);
    let mut thresholds =
        Thresholds { signature: [word(SIGNATURE), word(SIGNATURE + 1)], ..Thresholds::default() };
    thresholds.marks[strand] = (word(MARKS + strand / 2) >> (strand % 2 * 32)) as u32;
    word(0) != 0 && !thresholds.admit(strand, counter)
}

/// Asks to be woken by any frame, by room in a ring that the caller finds full, and by the next signal of one of
/// `awaited`. The caller must then look for work once more before it sleeps.
pub fn announce_sleep(node_memory: &NodeMemory, me: Local, awaited: impl Iterator<Item = Local>) {
    // Release: pairs with the acquire in `claim`, so whoever takes the flag sees whether this sleep is a
    // short one.
    node_memory.word(me, Field::Asleep, 0).store(1, Release);
    let (word, bit) = bitmap::locate(me);
    for other in awaited {
        // Release: pairs with the acquire in `watchers`, so whoever takes the bit sees the flag.
        node_memory.word(other, Field::Watchers, word).fetch_or(bit, Release);
    }
    fence(SeqCst);
}

/// Saves others the trouble of ringing. Bits left in their control blocks do no harm without the flag.
pub fn withdraw_sleep(node_memory: &NodeMemory, me: Local) {
    node_memory.word(me, Field::Asleep, 0).store(0, Relaxed);
}

/// To be called after publishing frames or ring space for `receivers`.
#[inline]
pub fn receivers(node_memory: &NodeMemory, receivers: impl IntoIterator<Item = Local>, ring: impl Fn(Local)) {
    fence(SeqCst);
    receivers.into_iter().filter(|&receiver| claim(node_memory, receiver)).for_each(ring);
}

/// To be called after publishing a counter. Hands the watchers to `wake`, a word of a bitmap at a time. Those that it
/// `spares` go on watching.
#[inline]
pub fn watchers(
    node_memory: &NodeMemory,
    me: Local,
    spares: impl Fn(Local) -> bool,
    wake: impl Fn(usize, u64),
) {
    fence(SeqCst);
    for index in 0..bitmap::words(node_memory.locals()) {
        let word = node_memory.word(me, Field::Watchers, index);
        let watching = ones(index, word.load(Relaxed));
        let bits = watching
            .filter(|&watcher| !spares(watcher))
            .fold(0, |bits, watcher| bits | bitmap::locate(watcher).1);
        if bits != 0 {
            // Acquire: pairs with the release in `announce_sleep`.
            word.fetch_and(!bits, Acquire);
            wake(index, bits);
        }
    }
}

/// The processes in one word of a bitmap that still sleep, and that the caller must now wake.
pub fn sleepers(node_memory: &NodeMemory, index: usize, bits: u64) -> impl Iterator<Item = Local> {
    ones(index, bits).filter(|&sleeper| claim(node_memory, sleeper))
}

/// Whether it falls to the caller to wake `sleeper`. Only one waker pays for each sleep. Without a fence
/// before it, this misses one that is just falling asleep.
#[inline]
pub fn claim(node_memory: &NodeMemory, sleeper: Local) -> bool {
    let flag = node_memory.word(sleeper, Field::Asleep, 0);
    // Acquire: pairs with the release in `announce_sleep`.
    flag.load(Relaxed) != 0 && flag.swap(0, Acquire) != 0
}
