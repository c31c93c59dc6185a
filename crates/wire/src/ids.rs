//! The names of processes and of communicators.

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

/// A process's number in the job, spares included. It never changes and is never reused.
pub type Process = usize;

/// The context id of one incarnation of one communicator, which every frame carries. A rebuilt communicator has a new
/// one.
///
/// It is a hash of the communicator's ancestry, so members arrive at it without talking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommId(pub(crate) u64);

impl CommId {
    /// What a frame that belongs to no communicator carries.
    pub const NONE: Self = Self(0);
    /// The first communicator of all processes but the spares.
    pub const WORLD: Self = Self(1);
    /// A process by itself.
    pub const ALONE: Self = Self(2);
    /// Every process, spares included. It meets only to start and to finalize.
    pub const JOB: Self = Self(3);
    /// The id of the stall queries that go by the channels. No communicator has it.
    pub const STALL_QUERIES: Self = Self(4);
    /// The id of the frames in which a transport forwards other frames. The engine never sees one.
    pub const ENVELOPES: Self = Self(u64::MAX);

    /// The id as one word.
    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// The reverse of [`to_bits`](Self::to_bits).
    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    /// The id of a communicator that is made from this one. `lineage` tells it from the others.
    pub fn child(self, lineage: [u64; 2]) -> Self {
        Self(digest_words(self.0, lineage))
    }

    /// The communicator that the agreement with this number makes.
    pub fn successor(self, number: u64) -> Self {
        self.child([BY_AGREEMENT, number])
    }

    /// The communicator of the group of this intercommunicator that starts at rank `first`. Only whether that is 0
    /// matters.
    pub fn side(self, first: Rank) -> Self {
        Self(self.0.wrapping_add((1 + u64::from(first > 0)) << SERIAL_BITS))
    }

    /// An intercommunicator's id. Its two groups have no call in common to derive one from, so a leader has picked
    /// `name`.
    pub fn named(name: u64) -> Self {
        Self::JOB.child([BY_NAME, name])
    }
}

/// The communicators of [one call](crate::Origin::name) differ in so many low bits. The next two
/// tell an intercommunicator's groups apart.
pub(crate) const SERIAL_BITS: u32 = 38;

// In an id's ancestry, these take the place of a collective's number.
const BY_AGREEMENT: u64 = u64::MAX;
const BY_NAME: u64 = u64::MAX - 2;

/// A hash of `words` that is the same in every process.
pub fn digest_words(seed: u64, words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(seed, |hash, word| scramble(scramble(hash) ^ word))
}

/// The finaliser of SplitMix64.
fn scramble(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
