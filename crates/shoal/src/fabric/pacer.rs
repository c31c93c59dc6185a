//! Keeps a node's bulk data just under the rate of a shaped link, while small calls go on beside it.
//!
//! A shaper sends at once while it has tokens. When they run out, the large packet at its head holds up everything
//! behind it, whatever its priority. So a node's processes share one word: the time at which the link will have carried
//! all that they have sent. Bulk data waits until then. See journal/fast-links.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use shoal_plan::Machine;

/// What a frame costs the link beyond its payload: its headers, and TCP's acknowledgement. The measured rate is of
/// payload alone, so this also leaves the shaper a little to refill with.
const FRAMING_BYTES: u64 = 200;

/// How long pacing lasts after a small call, in case another follows.
const TERM_NS: u64 = 2 * NS_PER_MS;

const NS_PER_MS: u64 = 1_000_000;

/// The default paces nothing. Times are on the monotonic clock.
#[derive(Default)]
pub struct Pacer {
    bytes_per_ms: u64,
    /// How far the node may fall behind and still catch up, which must fit in the shaper's burst. 0 without a shaper.
    slack_ns: u64,
    ends_at_ns: Option<u64>,
    /// When a frame that was held in this pass may go.
    due_at_ns: Option<u64>,
}

pub fn now_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

impl Pacer {
    pub fn new(machine: &Machine) -> Self {
        let bytes_per_ms = machine.shaper_bytes_per_ms as u64;
        let slack_ns = (machine.burst_bytes as u64 / 2 * NS_PER_MS).checked_div(bytes_per_ms).unwrap_or(0);
        Self { bytes_per_ms, slack_ns, ..Self::default() }
    }

    /// A small call is waiting beside bulk data.
    pub fn renew(&mut self, now_ns: impl FnOnce() -> u64) {
        self.ends_at_ns = (self.slack_ns > 0).then(|| now_ns() + TERM_NS);
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.ends_at_ns.is_some()
    }

    #[inline]
    pub fn start_pass(&mut self) {
        self.due_at_ns = None;
    }

    /// Whether a frame of bulk data must wait, because the link is still busy with what has been sent.
    pub fn holds(&mut self, free_at_ns: &AtomicU64, now_ns: u64) -> bool {
        let due_at_ns = free_at_ns.load(Relaxed).min(self.ends_at_ns.unwrap_or(0));
        if due_at_ns > now_ns {
            self.due_at_ns = Some(due_at_ns);
        }
        due_at_ns > now_ns
    }

    /// Books the link for a frame.
    pub fn charge(&mut self, free_at_ns: &AtomicU64, now_ns: u64, bytes: usize) {
        self.ends_at_ns.take_if(|end| *end <= now_ns);
        free_at_ns.fetch_max(now_ns.saturating_sub(self.slack_ns), Relaxed);
        free_at_ns.fetch_add((bytes as u64 + FRAMING_BYTES) * NS_PER_MS / self.bytes_per_ms, Relaxed);
    }

    /// How long a thread may sleep, if a frame has been held in this pass.
    pub fn next_due(&self) -> Option<Duration> {
        self.due_at_ns.map(|due| Duration::from_nanos(due.saturating_sub(now_ns())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_NS: u64 = 1000 * NS_PER_MS;
    const FRAME_BYTES: usize = 20_000;

    /// What two processes send in a millisecond from `start_ns`, if they try every microsecond.
    fn sent_bytes(shaper_bytes_per_ms: usize, start_ns: u64) -> usize {
        let machine = Machine { shaper_bytes_per_ms, burst_bytes: 2 * FRAME_BYTES, ..Machine::default() };
        let (mut pacers, free_at_ns, mut bytes) =
            ([(); 2].map(|()| Pacer::new(&machine)), AtomicU64::new(0), 0);
        pacers.iter_mut().for_each(|pacer| pacer.renew(|| START_NS));
        for now_ns in (start_ns..start_ns + NS_PER_MS).step_by(1000) {
            for pacer in &mut pacers {
                if !pacer.holds(&free_at_ns, now_ns) {
                    bytes += FRAME_BYTES;
                    if pacer.is_on() {
                        pacer.charge(&free_at_ns, now_ns, FRAME_BYTES);
                    }
                }
            }
        }
        bytes
    }

    #[test]
    fn processes_together_keep_to_the_rate_of_the_shaper_and_its_burst() {
        assert!((400_000..=440_000).contains(&sent_bytes(400_000, START_NS)));
    }

    #[test]
    fn nothing_is_held_without_a_shaper_or_long_after_the_last_small_call() {
        assert_eq!(
            [sent_bytes(0, START_NS), sent_bytes(400_000, START_NS + TERM_NS)],
            [2000 * FRAME_BYTES; 2]
        );
    }
}
