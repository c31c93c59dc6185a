//! A call's signature: what the members of a communicator must agree on. It rides on every frame and counter.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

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
    "alltoallw",
    "neighbourhood collective",
    "MPI_Comm_split",
    "MPI_Comm_split_type",
    "MPI_Comm_create",
    "MPI_Intercomm_merge",
    "MPI_Cart_create",
    "MPI_Cart_sub",
    "MPI_Graph_create",
    "MPI_Dist_graph_create",
    "MPI_Dist_graph_create_adjacent",
    "window creation",
    "MPI_Win_free",
    "MPI_File_open",
    "MPI_Comm_disconnect",
    "set_algorithm",
    "MPIX_Exact_sum",
    "unsupported collective",
];
const DUPLICATION: u64 = 6;
const EXCHANGE: u64 = 18;
const FIRST_PURPOSE: u64 = 19;
/// In place of a root, this sets the making of a shadow communicator apart from any other duplication.
const SHADOW: u64 = (1 << (u64::BITS - NUMBER_BITS)) - 1;
/// The collectives with these codes have a digest of their counts in place of a byte count and a root.
const COUNTED: std::ops::RangeInclusive<u64> = 15..=16;

const NUMBER_BITS: u32 = 40;
const BYTES_BITS: u32 = 48;
const OPERATOR_BITS: u32 = 10;

/// A call of the program's that the library carries out by collectives of its own. They bear its name, so that they
/// match neither the program's collectives nor those of another such call.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each is the call of that name")]
pub enum Purpose {
    Split,
    SplitType,
    Create,
    Merge,
    Grid,
    GridSection,
    Graph,
    DistributedGraph,
    AdjacentGraph,
    Window,
    FreeWindow,
    File,
    Disconnect,
    SetAlgorithm,
    ExactSum,
    /// Any collective that the library does not implement.
    Unsupported,
}

impl Purpose {
    /// The signature, numbered 0, of a call with no arguments that all members must give alike.
    pub fn signature(self) -> Signature {
        Signature::hashed(0, 0, 0, FIRST_PURPOSE + self as u64)
    }

    /// The signature, numbered 0, of a call in which all members must give the same `arguments`.
    pub fn with(self, arguments: impl Hash) -> Signature {
        Signature::hashed(0, hash(arguments), 0, FIRST_PURPOSE + self as u64)
    }
}

/// A hash that is equal in every process of a job, since they all run one build.
pub fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Identifies a collective call in two words: the call's number in its communicator and its root; then its byte count,
/// operator and collective. Only what would not fit is hashed, to 64 bits. So no mismatch slips through, and an error
/// can spell out both calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [u64; 2]);

impl Signature {
    /// The operator's code for a user's operation whose elements have no code of their own size. The call's bytes, root
    /// and element size are then hashed together.
    pub const LARGE_ELEMENTS: u16 = (1 << OPERATOR_BITS) - 2;
    /// The code for a user's operation on elements of any size.
    pub const ANY_ELEMENTS: u16 = (1 << OPERATOR_BITS) - 1;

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
            Collective::VectorColl(Flow::AllToAll) if call.has_types => 17,
            Collective::VectorColl(Flow::AllToAll) => 7,
            Collective::VectorColl(Flow::To(_)) => 8,
            Collective::VectorColl(Flow::From(_)) => 9,
            Collective::Gather { .. } => 10,
            Collective::Scatter { .. } => 11,
            Collective::ReduceScatter(_) if call.counts.blocks() == 0 => 12,
            Collective::Scan { is_exclusive, .. } => 13 + u64::from(is_exclusive),
            Collective::Allgatherv => 15,
            Collective::ReduceScatter(_) => 16,
        };
        if operator == Self::LARGE_ELEMENTS {
            return Self::hashed(number, hash((call.collective, call.bytes, &call.counts)), operator, name);
        }
        if COUNTED.contains(&name) {
            return Self::hashed(number, call.counts.digest(), operator, name);
        }
        Self::pack(
            number,
            call.collective.root().map_or(0, |root| root as u64 + 1),
            call.bytes as u64,
            operator,
            name,
        )
    }

    /// The signature of making a shadow of the communicator.
    pub fn shadowing(number: u64) -> Self {
        Self::pack(number, SHADOW, 0, 0, DUPLICATION)
    }

    /// The signature of duplicating the communicator.
    pub fn duplication(number: u64) -> Self {
        Self::pack(number, 0, 0, 0, DUPLICATION)
    }

    /// The signature of a neighbourhood collective.
    pub fn exchange(number: u64) -> Self {
        Self::pack(number, 0, 0, 0, EXCHANGE)
    }

    /// The signature of connecting to another group, by way of `leader`.
    pub fn connection(number: u64, leader: Rank) -> Self {
        Self::pack(number, leader as u64 + 1, 0, 0, DUPLICATION)
    }

    /// The signature of a call that stands for the collective called `name`, numbered 0.
    pub fn roll_call(name: &str, root: Option<Rank>, bytes: usize, operator: u16) -> Self {
        Self::pack(0, root.map_or(0, |root| root as u64 + 1), bytes as u64, operator, code_of(name))
    }

    /// Like [`roll_call`](Self::roll_call), for a collective with a list of counts.
    pub fn roll_call_of_counts(name: &str, digest: u64) -> Self {
        Self::hashed(0, digest, 0, code_of(name))
    }

    /// Gives `number` to a signature that was numbered 0.
    pub fn numbered(self, number: u64) -> Self {
        Self([self.0[0] | low(number, NUMBER_BITS), self.0[1]])
    }

    /// Whether it is of the call with this number, of which it keeps only the low bits.
    pub fn has_number(self, number: u64) -> bool {
        self.number() == low(number, NUMBER_BITS)
    }

    fn hashed(number: u64, digest: u64, operator: u16, name: u64) -> Self {
        Self::pack(number, digest >> BYTES_BITS, low(digest, BYTES_BITS), operator, name)
    }

    fn pack(number: u64, root: u64, bytes: u64, operator: u16, name: u64) -> Self {
        let what = name << OPERATOR_BITS | u64::from(operator);
        Self([root << NUMBER_BITS | low(number, NUMBER_BITS), what << BYTES_BITS | bytes])
    }

    /// Counts a communicator's collectives from 1, and wraps.
    pub fn number(self) -> u64 {
        low(self.0[0], NUMBER_BITS)
    }

    /// Whether this call comes after a communicator's first `calls`.
    pub fn is_beyond(self, calls: u64) -> bool {
        (1..1 << (NUMBER_BITS - 1)).contains(&low(self.number().wrapping_sub(calls), NUMBER_BITS))
    }

    /// Whether the two are different calls with the same number.
    pub fn contradicts(self, other: Self) -> bool {
        self != other && self.number() == other.number()
    }

    /// The call's name, such as `reduce`.
    pub fn name(self) -> &'static str {
        NAMES.get(self.name_code() as usize).unwrap_or(&"collective")
    }

    /// Whether it is a collective that the program asked for, and not a step in some other call.
    pub fn is_plain(self) -> bool {
        self.name_code() != DUPLICATION && self.name_code() < EXCHANGE
    }

    /// Whether it is an all-to-all, an alltoallv or an alltoallw.
    pub fn is_all_to_all(self) -> bool {
        matches!(self.name_code(), 5 | 7 | 17)
    }

    fn name_code(self) -> u64 {
        self.0[1] >> (BYTES_BITS + OPERATOR_BITS)
    }

    fn operator(self) -> u16 {
        low(self.0[1] >> BYTES_BITS, OPERATOR_BITS) as u16
    }

    fn is_hashed(self) -> bool {
        COUNTED.contains(&self.name_code())
            || self.name_code() >= FIRST_PURPOSE
            || self.operator() == Self::LARGE_ELEMENTS
    }

    /// The call's root, if it has one and that has not been hashed.
    pub fn root(self) -> Option<Rank> {
        ((self.0[0] >> NUMBER_BITS) as Rank).checked_sub(1).filter(|_| !self.is_hashed())
    }

    /// The size of the buffer or of one block, or 0 if the blocks differ.
    pub fn bytes(self) -> usize {
        if self.is_hashed() { 0 } else { low(self.0[1], BYTES_BITS) as usize }
    }

    /// The call in words, such as `reduce #12 (8 bytes, sum of f64, root 0)`.
    pub fn describe(self, describe_operator: fn(u16) -> String) -> String {
        if self == Self::shadowing(self.number()) {
            return format!("making a persistent collective #{}", self.number());
        }
        let mut details = Vec::new();
        match low(self.0[1], BYTES_BITS) {
            0 => {}
            digest if COUNTED.contains(&self.name_code()) => {
                details.push(format!("counts that hash to {digest:x}"))
            }
            digest if self.is_hashed() => details.push(format!("arguments that hash to {digest:x}")),
            bytes => details.push(format!("{bytes} bytes")),
        }
        details.extend(Some(self.operator()).filter(|&code| code != 0).map(describe_operator));
        details.extend(self.root().map(|root| format!("root {root}")));
        let details = if details.is_empty() { String::new() } else { format!(" ({})", details.join(", ")) };
        format!("{} #{}{details}", self.name(), self.number())
    }
}

fn code_of(name: &str) -> u64 {
    NAMES.iter().position(|&known| known == name).expect("every collective has a name") as u64
}

fn low(word: u64, bits: u32) -> u64 {
    word & ((1 << bits) - 1)
}
