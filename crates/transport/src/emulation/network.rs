//! The memory that the launcher and all processes of a machine share.
//!
//! It holds a preamble, a record for each node, and the faults of the way between each ordered pair of
//! nodes. Each word stands alone and publishes nothing else, so every access is relaxed.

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
use shoal_os::descriptor::Checked;

const MAGIC: u64 = u64::from_le_bytes(*b"shoalsw2");
const RECORD_BYTES: usize = 256;
const WAYS_PER_WORD: usize = 4;

/// The words of the preamble, as offsets.
#[derive(Clone, Copy)]
enum Preamble {
    Magic = 0,
    Nodes = 8,
    LatencyNs = 16,
    BitsPerSecond = 24,
    PacketsPerSecond = 32,
    LossPpm = 40,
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
    /// When the datagrams alone will have left, and come in. Those that find this too far ahead are dropped.
    DatagramEgressNs = 192,
    DatagramIngressNs = 200,
}

/// What can be wrong with the way from one node to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathFault {
    /// Nothing passes until it is healed.
    Cut,
    /// Datagrams pass, but no connection, old or new, until it is healed.
    BlackHole,
    /// Packets of full size are lost until it is healed, so a connection falls silent at its first long write.
    DropLarge,
    /// The connections that exist now are silent for ever. New ones pass.
    DeadFlows,
    /// The connections that exist now are reset.
    Reset,
}

/// The faults of one way, in 16 bits: three flags, and two counts that a connection compares with those at its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Way(u16);

impl Way {
    const CUT: u16 = 1;
    const BLACK_HOLE: u16 = 2;
    const DROP_LARGE: u16 = 4;
    const DEAD_FLOWS: u16 = 0x3f << 3;
    const RESETS: u16 = 0x7f << 9;

    pub fn passes_datagrams(self) -> bool {
        self.0 & Self::CUT == 0
    }

    pub fn passes_connections(self) -> bool {
        self.0 & (Self::CUT | Self::BLACK_HOLE) == 0
    }

    pub fn passes_full_packets(self) -> bool {
        self.0 & Self::DROP_LARGE == 0
    }

    pub fn has_killed_flows_since(self, earlier: Self) -> bool {
        (self.0 ^ earlier.0) & Self::DEAD_FLOWS != 0
    }

    pub fn has_reset_since(self, earlier: Self) -> bool {
        (self.0 ^ earlier.0) & Self::RESETS != 0
    }

    fn with(self, fault: PathFault) -> Self {
        let count = |mask: u16| self.0 & !mask | self.0.wrapping_add(1 << mask.trailing_zeros()) & mask;
        Self(match fault {
            PathFault::Cut => self.0 | Self::CUT,
            PathFault::BlackHole => self.0 | Self::BLACK_HOLE,
            PathFault::DropLarge => self.0 | Self::DROP_LARGE,
            PathFault::DeadFlows => count(Self::DEAD_FLOWS),
            PathFault::Reset => count(Self::RESETS),
        })
    }
}

/// How every node is joined to the emulated switch. The default is a perfect link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// From one node to another, one way.
    pub latency: Duration,
    /// The limit on a node's traffic, in each direction.
    pub bits_per_second: Option<NonZeroU64>,
    /// The limit on a node's packets, in each direction.
    pub packets_per_second: Option<NonZeroU64>,
    /// How many packets in a million are lost, at random.
    pub loss_ppm: u32,
}

/// The state of a machine's emulated links.
///
/// Processes find their nodes on it by name, and links to any other node are left as they are. Faults name a
/// node by its index among the names given to [`create`](Self::create), and `None` stands for every node.
#[derive(Clone, Debug)]
pub struct EmulatedNetwork {
    descriptor: Arc<Checked>,
    memory: Region,
    nodes: usize,
}

impl EmulatedNetwork {
    /// An emulated network for the nodes of this machine.
    pub fn create(names: &[String], link: Conditions) -> io::Result<Self> {
        let (nodes, bytes) = (names.len(), size_bytes(names.len()));
        let descriptor = fs::memfd_create("shoal-switchboard", MemfdFlags::CLOEXEC)?;
        fs::ftruncate(&descriptor, bytes as u64)?;
        let network = Self {
            memory: Region::map(&descriptor, 0, bytes)?,
            descriptor: Arc::new(Checked::seldom_used(descriptor)),
            nodes,
        };
        network.preamble(Preamble::Magic).store(MAGIC, Relaxed);
        network.preamble(Preamble::Nodes).store(nodes as u64, Relaxed);
        network.preamble(Preamble::LatencyNs).store(link.latency.as_nanos() as u64, Relaxed);
        network.preamble(Preamble::BitsPerSecond).store(link.bits_per_second.map_or(0, u64::from), Relaxed);
        network
            .preamble(Preamble::PacketsPerSecond)
            .store(link.packets_per_second.map_or(0, u64::from), Relaxed);
        network.preamble(Preamble::LossPpm).store(link.loss_ppm.into(), Relaxed);
        for (node, name) in names.iter().enumerate() {
            network.field(node, Field::Name).store(fingerprint(name), Relaxed);
            link.bits_per_second.inspect(|&rate| network.limit(node, rate));
        }
        Ok(network)
    }

    /// Maps the emulated network that the launcher passed down.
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
        Ok(Self { descriptor: Arc::new(Checked::seldom_used(descriptor)), memory, nodes })
    }

    /// The link that it emulates.
    pub fn link(&self) -> Conditions {
        Conditions {
            latency: Duration::from_nanos(self.preamble(Preamble::LatencyNs).load(Relaxed)),
            bits_per_second: NonZeroU64::new(self.preamble(Preamble::BitsPerSecond).load(Relaxed)),
            packets_per_second: NonZeroU64::new(self.preamble(Preamble::PacketsPerSecond).load(Relaxed)),
            loss_ppm: self.preamble(Preamble::LossPpm).load(Relaxed) as u32,
        }
    }

    /// Holds connections and drops datagrams, in one direction.
    pub fn cut(&self, from: Option<usize>, to: Option<usize>) {
        self.impair(from, to, PathFault::Cut);
    }

    /// Applies a fault in one direction. A connection needs both.
    pub fn impair(&self, from: Option<usize>, to: Option<usize>, fault: PathFault) {
        self.change_ways(from, to, |way| way.with(fault));
    }

    /// Undoes the faults that last, in one direction. What was held goes on.
    pub fn heal(&self, from: Option<usize>, to: Option<usize>) {
        self.change_ways(from, to, |way| Way(way.0 & !(Way::CUT | Way::BLACK_HOLE | Way::DROP_LARGE)));
    }

    /// Flips a bit in each of the next writes of a node's connections, in payload and header by turns.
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

    pub(super) fn way(&self, from: usize, to: usize) -> Way {
        let (word, shift) = self.way_place(from, to);
        Way((word.load(Relaxed) >> shift) as u16)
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

    /// Only the launcher writes these words, so nothing comes between the load and the change.
    fn change_ways(&self, from: Option<usize>, to: Option<usize>, change: impl Fn(Way) -> Way) {
        for (from, to) in self.span(from).flat_map(|from| self.span(to).map(move |to| (from, to))) {
            let ((word, shift), old) = (self.way_place(from, to), self.way(from, to));
            word.fetch_xor(u64::from(old.0 ^ change(old).0) << shift, Relaxed);
        }
    }

    fn span(&self, node: Option<usize>) -> Range<usize> {
        node.map_or(0..self.nodes, |node| node..node + 1)
    }

    fn way_place(&self, from: usize, to: usize) -> (&AtomicU64, usize) {
        assert!(from.max(to) < self.nodes, "no such node on the switchboard");
        let pair = from * self.nodes + to;
        (self.memory.word(record_offset(self.nodes) + pair / WAYS_PER_WORD * 8), pair % WAYS_PER_WORD * 16)
    }
}

/// The descriptor to pass down. It is closed on exec unless the launcher says otherwise.
impl AsFd for EmulatedNetwork {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.unchecked()
    }
}

fn record_offset(node: usize) -> usize {
    (1 + node) * RECORD_BYTES
}

fn size_bytes(nodes: usize) -> usize {
    record_offset(nodes) + (nodes * nodes).div_ceil(WAYS_PER_WORD) * 8
}

fn fingerprint(name: &str) -> u64 {
    let digest = Sha256::digest(name);
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
