//! Rights that one process at a time holds on a node, and loses by not renewing them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_os::Region;
use shoal_wire::Process;

use crate::diagnose::recorder::now;

#[derive(Clone, Copy)]
pub enum Right {
    /// The right to ask for the floor on this node's behalf.
    Reporter,
    /// The right to report for the job, as far as this node is its arbiter. It is held by a node, not a
    /// process.
    Floor,
    /// Held by the arbiter that has said that another node has the floor.
    Refused,
    /// Held by whoever has reported. The job's size stands for any process of another node.
    Said,
    /// The right to report for evicted processes. It is separate because the job goes on, and may yet need a
    /// report of its own.
    Outcast,
    /// The right to say at which line this process has left the job.
    LastLine,
}

/// A word of a node's shared memory for each right: its holder plus one, and above that when it was last renewed.
/// They publish nothing else.
#[derive(Clone)]
pub struct Leases(Region);

impl Leases {
    pub const BYTES: usize = 6 * size_of::<u64>();

    pub fn new(memory: Region) -> Self {
        Self(memory)
    }

    /// Takes or renews a right, unless another has done so within `term`. Returns whether `claimant` holds it.
    pub(super) fn take(&self, right: Right, claimant: Process, term: Duration) -> bool {
        let renew = |word| {
            let is_free = holder(word, term).is_none_or(|holder| holder == claimant);
            is_free.then(|| u64::from(now_ms()) << u32::BITS | (claimant as u64 + 1))
        };
        self.word(right).fetch_update(Relaxed, Relaxed, renew).is_ok()
    }

    pub(super) fn is_held(&self, right: Right, term: Duration) -> bool {
        holder(self.word(right).load(Relaxed), term).is_some()
    }

    fn word(&self, right: Right) -> &AtomicU64 {
        self.0.word(right as usize * size_of::<u64>())
    }
}

fn holder(word: u64, term: Duration) -> Option<Process> {
    let age_ms = now_ms().wrapping_sub((word >> u32::BITS) as u32);
    (word as u32 as Process).checked_sub(1).filter(|_| u128::from(age_ms) < term.as_millis())
}

fn now_ms() -> u32 {
    now().as_millis() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_passes_on_only_when_its_term_is_over() {
        let (leases, long) = (Leases::new(Region::zeroed(Leases::BYTES)), Duration::from_secs(3600));
        assert!(leases.take(Right::Floor, 0, long) && leases.take(Right::Floor, 0, long));
        assert!(!leases.take(Right::Floor, 1, long) && !leases.is_held(Right::Said, long));
        assert!(leases.take(Right::Floor, 1, Duration::ZERO) && !leases.take(Right::Floor, 0, long));
    }
}
