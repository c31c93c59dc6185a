//! The least share of bulk work.
//!
//! Pacing fits bulk work into what the steps leave, and that can be nothing: halos may fill the link, and the slowest rank never
//! waits. So bulk work is owed one part in [`SHARE_DIVISOR`] of a rank's time. It is paid in the time that it takes of the
//! rank's core, or of the rank's part of the link. Once enough is owed, it gets a *turn*, in which no limit of pacing holds.
//! Nothing is paid in advance, and a turn that finds no more to do cancels the rest.

use super::limits::{LONGEST_GAP_NS, MOST_OWED_NS, SHARE_DIVISOR};

#[derive(Default)]
pub(super) struct Share {
    /// The time for which bulk work has not had its share.
    owed_ns: u64,
    counted_at_ns: Option<u64>,
    /// What has been done since then: the bytes of work, and the time on the link.
    pub work_bytes: usize,
    pub link_ns: u64,
}

impl Share {
    /// Counts the time until now, in which bulk work has taken `used_ns`, or in a turn at least all of it.
    pub fn count(&mut self, now_ns: u64, used_ns: u64, is_in_turn: bool) {
        let passed_ns = now_ns.saturating_sub(self.counted_at_ns.replace(now_ns).unwrap_or(now_ns));
        let used_ns = if is_in_turn { used_ns.max(passed_ns) } else { used_ns };
        self.owed_ns = (self.owed_ns + passed_ns.min(MOST_OWED_NS)).saturating_sub(SHARE_DIVISOR * used_ns);
    }

    /// Whether a turn is due. It sends at least a frame, which takes `frame_ns` of the rank's part of the link.
    pub fn is_due(&self, frame_ns: u64) -> bool {
        self.owed_ns >= LONGEST_GAP_NS.max(SHARE_DIVISOR * frame_ns)
    }

    pub fn is_paid(&self) -> bool {
        self.owed_ns == 0
    }

    pub fn cancel(&mut self) {
        self.owed_ns = 0;
    }
}
