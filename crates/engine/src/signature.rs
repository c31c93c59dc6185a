//! What the members of a group must agree on about a call. It rides on every frame and counter.

use serde::{Deserialize, Serialize};
use shoal_plan::{Call, Collective, Flow, Rank};

const NAMES: &[&str] = &[
    "barrier",
    "broadcast",
    "reduce",
    "allreduce",
    "allgather",
    "all-to-all",
    "duplication",
    "alltoallv",
    "gatherv",
    "scatterv",
    "gather",
    "scatter",
    "reduce-scatter-block",
    "scan",
    "exscan",
    "allgatherv",
    "reduce-scatter",
];
const DUPLICATION: u64 = 6;
/// In place of a root, this sets the making of an annex apart from any other duplication.
const ANNEX: u64 = (1 << (u64::BITS - NUMBER_BITS)) - 1;
/// These have a digest of their counts in place of a byte count and a root.
const COUNTED: std::ops::RangeInclusive<u64> = 15..=16;

const NUMBER_BITS: u32 = 40;
const BYTES_BITS: u32 = 48;
const OPERATOR_BITS: u32 = 10;

/// The call's number in its group and its root; then its byte count, operator and collective. Only lists of counts
/// are hashed, to 64 bits. So no mismatch slips through, and an error can spell out both calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [u64; 2]);

impl Signature {
    /// `operator` is the code by which members compare theirs, or 0.
    #[inline]
    pub fn new(number: u64, call: &Call, operator: u16) -> Self {
        let name = match call.collective {
            Collective::Barrier => 0,
            Collective::Broadcast { .. } => 1,
            Collective::Reduce { .. } => 2,
            Collective::Allreduce(_) => 3,
            Collective::Allgather => 4,
            Collective::Alltoall => 5,
            Collective::Uneven(Flow::AllToAll) => 7,
            Collective::Uneven(Flow::To(_)) => 8,
            Collective::Uneven(Flow::From(_)) => 9,
            Collective::Gather { .. } => 10,
            Collective::Scatter { .. } => 11,
            Collective::ReduceScatter(_) if call.counts.blocks() == 0 => 12,
            Collective::Scan { is_exclusive, .. } => 13 + u64::from(is_exclusive),
            Collective::Allgatherv => 15,
            Collective::ReduceScatter(_) => 16,
        };
        if COUNTED.contains(&name) {
            let digest = call.counts.digest();
            return Self::pack(number, digest >> BYTES_BITS, low(digest, BYTES_BITS), operator, name);
        }
        Self::pack(
            number,
            call.collective.root().map_or(0, |root| root as u64 + 1),
            call.bytes as u64,
            operator,
            name,
        )
    }

    pub(crate) fn annexation(number: u64) -> Self {
        Self::pack(number, ANNEX, 0, 0, DUPLICATION)
    }

    /// That of duplicating the group.
    pub fn duplication(number: u64) -> Self {
        Self::pack(number, 0, 0, 0, DUPLICATION)
    }

    pub(crate) fn connection(number: u64, leader: Rank) -> Self {
        Self::pack(number, leader as u64 + 1, 0, 0, DUPLICATION)
    }

    /// For a call that stands for the collective called `name`, numbered 0.
    pub fn roll_call(name: &str, root: Option<Rank>, bytes: usize, operator: u16) -> Self {
        let name = NAMES.iter().position(|&known| known == name).expect("every collective has a name");
        Self::pack(0, root.map_or(0, |root| root as u64 + 1), bytes as u64, operator, name as u64)
    }

    /// The same call, which had the number 0.
    pub fn numbered(self, number: u64) -> Self {
        Self([self.0[0] | low(number, NUMBER_BITS), self.0[1]])
    }

    fn pack(number: u64, root: u64, bytes: u64, operator: u16, name: u64) -> Self {
        let what = name << OPERATOR_BITS | u64::from(operator);
        Self([root << NUMBER_BITS | low(number, NUMBER_BITS), what << BYTES_BITS | bytes])
    }

    /// Counts a group's collectives from 1, and wraps.
    pub fn number(self) -> u64 {
        low(self.0[0], NUMBER_BITS)
    }

    /// Whether this call comes after a group's first `calls`.
    pub fn is_beyond(self, calls: u64) -> bool {
        (1..1 << (NUMBER_BITS - 1)).contains(&low(self.number().wrapping_sub(calls), NUMBER_BITS))
    }

    /// Whether the two are different calls in the same position.
    pub fn contradicts(self, other: Self) -> bool {
        self != other && self.number() == other.number()
    }

    /// Such as `reduce`.
    pub fn name(self) -> &'static str {
        NAMES.get((self.0[1] >> (BYTES_BITS + OPERATOR_BITS)) as usize).unwrap_or(&"collective")
    }

    fn is_counted(self) -> bool {
        COUNTED.contains(&(self.0[1] >> (BYTES_BITS + OPERATOR_BITS)))
    }

    pub(crate) fn root(self) -> Option<Rank> {
        ((self.0[0] >> NUMBER_BITS) as Rank).checked_sub(1).filter(|_| !self.is_counted())
    }

    /// The size of the buffer or of one block, or 0 if the blocks differ.
    pub fn bytes(self) -> usize {
        if self.is_counted() { 0 } else { low(self.0[1], BYTES_BITS) as usize }
    }

    /// Such as `reduce #12 (8 bytes, sum of f64, root 0)`.
    pub fn describe(self, describe_operator: fn(u16) -> String) -> String {
        if self == Self::annexation(self.number()) {
            return format!("making a persistent collective #{}", self.number());
        }
        let (what, bytes) = (self.0[1] >> BYTES_BITS, low(self.0[1], BYTES_BITS));
        let mut details = Vec::new();
        let is_counted = self.is_counted();
        details.extend(is_counted.then(|| format!("counts that hash to {bytes:x}")));
        details.extend((bytes > 0 && !is_counted).then(|| format!("{bytes} bytes")));
        details
            .extend(Some(low(what, OPERATOR_BITS) as u16).filter(|&code| code != 0).map(describe_operator));
        details.extend(self.root().map(|root| format!("root {root}")));
        let details = if details.is_empty() { String::new() } else { format!(" ({})", details.join(", ")) };
        format!("{} #{}{details}", self.name(), self.number())
    }
}

fn low(word: u64, bits: u32) -> u64 {
    word & ((1 << bits) - 1)
}
