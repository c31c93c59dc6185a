//! The memory that the launcher and all processes of a machine share.
//!
//! It holds a preamble, a record for each node, and a bit for each ordered pair of nodes that says whether
//! the way is cut. Each word stands alone and publishes nothing else, so every access is relaxed.

use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::fs::{self, MemfdFlags};
use sha2::{Digest, Sha256};
use shoal_os::Region;

const MAGIC: u64 = u64::from_le_bytes(*b"shoalsw1");
const RECORD_BYTES: usize = 256;

/// The words of the preamble, as offsets.
#[derive(Clone, Copy)]
enum Preamble {
    Magic = 0,
    Nodes = 8,
    LatencyNs = 16,
    BitsPerSecond = 24,
}

/// The words of a node's record, as offsets. Those that senders and receivers write lie apart.
#[derive(Clone, Copy)]
pub(super) enum Field {
    Name = 0,
    FramesToCorrupt = 8,
    /// Zero if there is no limit.
    BitsPerSecond = 16,
    /// What its link adds to the latency, each way.
    DetourNs = 24,
    /// When the last small frame will have left.
    SmallEgressNs = 64,
    /// When everything will have left.
    BulkEgressNs = 72,
    /// When everything that has reached the switch will have come in.
    IngressNs = 128,
}

/// How every node is joined to the emulated switch. The default is a perfect link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    /// From one node to another, one way.
    pub latency: Duration,
    /// The limit on a node's traffic, in each direction.
    pub bits_per_second: Option<NonZeroU64>,
}

/// The state of a machine's emulated links.
///
/// Processes find their nodes on it by name, and links to any other node are left as they are. Faults name a
/// node by its index among the names given to [`create`](Self::create), and `None` stands for every node.
#[derive(Clone, Debug)]
pub struct Switchboard {
    descriptor: Arc<OwnedFd>,
    memory: Region,
    nodes: usize,
}

impl Switchboard {
    /// A switchboard for the nodes of this machine.
    pub fn create(names: &[String], link: Link) -> io::Result<Self> {
        let (nodes, bytes) = (names.len(), size_bytes(names.len()));
        let descriptor = fs::memfd_create("shoal-switchboard", MemfdFlags::CLOEXEC)?;
        fs::ftruncate(&descriptor, bytes as u64)?;
        let board = Self { memory: Region::map(&descriptor, 0, bytes)?, descriptor: Arc::new(descriptor), nodes };
        board.preamble(Preamble::Magic).store(MAGIC, Relaxed);
        board.preamble(Preamble::Nodes).store(nodes as u64, Relaxed);
        board.preamble(Preamble::LatencyNs).store(link.latency.as_nanos() as u64, Relaxed);
        board.preamble(Preamble::BitsPerSecond).store(link.bits_per_second.map_or(0, u64::from), Relaxed);
        for (node, name) in names.iter().enumerate() {
            board.field(node, Field::Name).store(fingerprint(name), Relaxed);
            link.bits_per_second.inspect(|&rate| board.limit(node, rate));
        }
        Ok(board)
    }

    /// Maps the switchboard that the launcher passed down.
    pub fn open(descriptor: OwnedFd) -> io::Result<Self> {
        let invalid = || io::Error::new(io::ErrorKind::InvalidData, "not this version's switchboard");
        let bytes = fs::fstat(&descriptor)?.st_size as usize;
        if bytes < RECORD_BYTES {
            return Err(invalid());
        }
        let memory = Region::map(&descriptor, 0, bytes)?;
        let read = |word: Preamble| memory.word(word as usize).load(Relaxed);
        let nodes = read(Preamble::Nodes) as usize;
        if read(Preamble::Magic) != MAGIC || bytes != size_bytes(nodes) {
            return Err(invalid());
        }
        Ok(Self { descriptor: Arc::new(descriptor), memory, nodes })
    }

    /// The link that it emulates.
    pub fn link(&self) -> Link {
        Link {
            latency: Duration::from_nanos(self.preamble(Preamble::LatencyNs).load(Relaxed)),
            bits_per_second: NonZeroU64::new(self.preamble(Preamble::BitsPerSecond).load(Relaxed)),
        }
    }

    /// Holds frames, dials and knocks, and drops datagrams, in one direction.
    pub fn cut(&self, from: Option<usize>, to: Option<usize>) {
        for (word, bit) in self.cut_bits(from, to) {
            word.fetch_or(bit, Relaxed);
        }
    }

    /// Undoes cuts in one direction. What was held goes on.
    pub fn heal(&self, from: Option<usize>, to: Option<usize>) {
        for (word, bit) in self.cut_bits(from, to) {
            word.fetch_and(!bit, Relaxed);
        }
    }

    /// Flips a bit in each of the next frames that a node sends, in payload and header by turns.
    pub fn corrupt(&self, node: usize, frames: u64) {
        self.field(node, Field::FramesToCorrupt).fetch_add(frames, Relaxed);
    }

    /// Gives one node's link a rate of its own.
    pub fn limit(&self, node: usize, bits_per_second: NonZeroU64) {
        self.field(node, Field::BitsPerSecond).store(bits_per_second.get(), Relaxed);
    }

    /// Adds to the latency of one node's link. Taking it off again would let frames overtake each other.
    pub fn lengthen(&self, node: usize, by: Duration) {
        self.field(node, Field::DetourNs).fetch_add(by.as_nanos() as u64, Relaxed);
    }

    pub(super) fn is_cut(&self, from: usize, to: usize) -> bool {
        let (word, bit) = self.cut_bit(from, to);
        word.load(Relaxed) & bit != 0
    }

    /// The index of each of `names`, if it is here.
    pub(super) fn find<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<Option<usize>> {
        let known: rustc_hash::FxHashMap<u64, usize> =
            (0..self.nodes).map(|node| (self.field(node, Field::Name).load(Relaxed), node)).collect();
        names.map(|name| known.get(&fingerprint(name)).copied()).collect()
    }

    pub(super) fn field(&self, node: usize, field: Field) -> &AtomicU64 {
        assert!(node < self.nodes, "no such node on the switchboard");
        self.memory.word(record_offset(node) + field as usize)
    }

    fn preamble(&self, word: Preamble) -> &AtomicU64 {
        self.memory.word(word as usize)
    }

    fn cut_bits(&self, from: Option<usize>, to: Option<usize>) -> impl Iterator<Item = (&AtomicU64, u64)> {
        self.span(from).flat_map(move |from| self.span(to).map(move |to| self.cut_bit(from, to)))
    }

    fn span(&self, node: Option<usize>) -> Range<usize> {
        node.map_or(0..self.nodes, |node| node..node + 1)
    }

    fn cut_bit(&self, from: usize, to: usize) -> (&AtomicU64, u64) {
        assert!(from.max(to) < self.nodes, "no such node on the switchboard");
        let pair = from * self.nodes + to;
        (self.memory.word(record_offset(self.nodes) + pair / 64 * 8), 1 << (pair % 64))
    }
}

/// The descriptor to pass down. It is closed on exec unless the launcher says otherwise.
impl AsFd for Switchboard {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

fn record_offset(node: usize) -> usize {
    (1 + node) * RECORD_BYTES
}

fn size_bytes(nodes: usize) -> usize {
    record_offset(nodes) + (nodes * nodes).div_ceil(64) * 8
}

fn fingerprint(name: &str) -> u64 {
    let digest = Sha256::digest(name);
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
