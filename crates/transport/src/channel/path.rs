//! The paths to another node, and what a node's processes have learnt about which one works.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{RETURN_DELAY, RETURN_DOUBLINGS};

/// How a connection reaches its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// To the interface on which the peer normally listens. Every other path is a *detour*.
    Direct,
    /// Between the two nodes' interfaces on this rail.
    Rail(u8),
    /// Through a process of a third node.
    Relay {
        /// The third node.
        node: u16,
        /// The rail to the third node, and the rail from it.
        rails: [u8; 2],
    },
}

impl Path {
    /// How many bits [`pack`](Self::pack) fills.
    const BITS: u32 = 26;

    /// A number that is never zero.
    pub(super) fn pack(self) -> u32 {
        match self {
            Self::Direct => 1,
            Self::Rail(rail) => 2 | pack_rails([rail, 0]) << 2,
            Self::Relay { node, rails } => 3 | pack_rails(rails) << 2 | u32::from(node) << 10,
        }
    }

    pub(super) fn unpack(bits: u32) -> Option<Self> {
        let rails = unpack_rails(bits >> 2);
        match bits & 3 {
            0 => None,
            1 => Some(Self::Direct),
            2 => Some(Self::Rail(rails[0])),
            _ => Some(Self::Relay { node: (bits >> 10) as u16, rails }),
        }
    }

    pub(super) fn is_relayed(self) -> bool {
        matches!(self, Self::Relay { .. })
    }

    /// The same path, as its other end sees it.
    pub(super) fn reversed(self) -> Self {
        match self {
            Self::Relay { node, rails: [first, second] } => Self::Relay { node, rails: [second, first] },
            other => other,
        }
    }
}

fn pack_rails([first, second]: [u8; 2]) -> u32 {
    u32::from(first | second << 4)
}

fn unpack_rails(bits: u32) -> [u8; 2] {
    [bits as u8 & 15, bits as u8 >> 4]
}

/// The path that new connections to a node should try first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Advice {
    pub path: Path,
    /// Rises whenever the path changes.
    pub version: u8,
    /// The rails of the two processes that needed the detour. Only such a pair can tell that the fault is over.
    rails: [u8; 2],
    /// How often the direct path has come back.
    returns: u8,
    /// The last node that the agents have named as the way to this one. It may be the only way.
    pub gateway: Option<u16>,
}

impl Advice {
    pub fn is_detour(self) -> bool {
        self.path != Path::Direct
    }

    /// How long a channel stays on a detour before it tries the direct path again. A link that passes its trials and then
    /// fails costs a stall each time, so it is tried less and less often.
    pub fn return_delay(self) -> Duration {
        RETURN_DELAY * (1 << self.returns)
    }

    fn unpack(word: u64) -> Self {
        Self {
            path: Path::unpack(word as u32).unwrap_or(Path::Direct),
            rails: unpack_rails((word >> Path::BITS) as u32),
            returns: (word >> 36) as u8 & 15,
            version: (word >> 40) as u8,
            gateway: ((word >> 48) as u16).checked_sub(1),
        }
    }

    fn pack(self) -> u64 {
        let Self { path, version, rails, returns, gateway } = self;
        let gateway = gateway.map_or(0, |node| node.wrapping_add(1));
        let counts = u64::from(returns) << 36 | u64::from(version) << 40 | u64::from(gateway) << 48;
        u64::from(path.pack()) | u64::from(pack_rails(rails)) << Path::BITS | counts
    }
}

/// The word in which a node's processes share their [`Advice`] for one other node.
pub(super) struct SharedAdvice<'a>(pub &'a AtomicU64);

impl SharedAdvice<'_> {
    pub fn get(&self) -> Advice {
        Advice::unpack(self.0.load(Relaxed))
    }

    pub fn note_gateway(&self, node: usize) {
        let change = |word| Some(Advice { gateway: Some(node as u16), ..Advice::unpack(word) }.pack());
        let _ = self.0.fetch_update(Relaxed, Relaxed, change);
    }

    /// Notes that `path` has passed a trial between processes on these `rails`. Returns whether that begins or ends a detour.
    pub fn note_pass(&self, path: Path, rails: [u8; 2]) -> bool {
        let is_return = path == Path::Direct;
        let change = |word| {
            let old = Advice::unpack(word);
            let returns = RETURN_DOUBLINGS.min(old.returns + u8::from(is_return));
            let rails_in_need = if old.is_detour() { old.rails } else { rails };
            let new =
                Advice { path, version: old.version.wrapping_add(1), rails: rails_in_need, returns, ..old };
            (path != old.path && (!is_return || rails == old.rails)).then(|| new.pack())
        };
        let old = self.0.fetch_update(Relaxed, Relaxed, change);
        old.is_ok_and(|old| is_return || !Advice::unpack(old).is_detour())
    }
}

/// Every number below `count` once, from `start` on. The steps are long, so that a search does not stay in one rack.
pub(super) fn scattered(start: usize, count: usize) -> impl Iterator<Item = usize> + Clone {
    let is_coprime =
        |step: &usize| (2..=*step).all(|it| !(step.is_multiple_of(it) && count.is_multiple_of(it)));
    let step = ((count * 5 / 8).max(1)..).find(is_coprime).expect("one more than `count` is");
    (0..count).map(move |index| (start + index * step) % count)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: Path = Path::Relay { node: u16::MAX, rails: [15, 1] };

    #[test]
    fn only_a_pair_on_the_rails_that_needed_a_detour_ends_it() {
        let word = AtomicU64::new(0);
        let advice = SharedAdvice(&word);
        assert!(advice.note_pass(Path::Rail(3), [1, 15]));
        assert!(!advice.note_pass(RELAY, [0, 0]));
        assert!(!advice.note_pass(Path::Direct, [0, 0]));
        assert_eq!((advice.get().path, advice.get().version), (RELAY, 2));
        assert!(advice.note_pass(Path::Direct, [1, 15]));
        assert_eq!((advice.get().path, advice.get().return_delay()), (Path::Direct, 2 * RETURN_DELAY));
    }

    #[test]
    fn a_search_leaves_no_node_out() {
        for count in 1..200 {
            let mut nodes: Vec<_> = scattered(7, count).collect();
            nodes.sort_unstable();
            assert!(nodes.into_iter().eq(0..count));
        }
    }
}
