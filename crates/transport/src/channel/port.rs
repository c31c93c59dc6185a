//! What a node's processes know together of the port of another, by which they tell a full link from a broken one.
//!
//! Hundreds of flows into one queue lose so many packets that some get nothing through for many seconds. Such a flow looks just
//! like one on a link that drops large packets. The difference is in the others, whose large packets arrive after all, and in the
//! queue. Whoever sees that notes it here, and it [explains](super::calm) every stall of the node towards that port so far.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::QUEUE_DELAY;

/// When the port was last seen to be busy, in milliseconds, above the shortest round trip to it, in microseconds. Zero is unknown.
/// The node's own port counts as busy whenever large frames pass it.
pub(super) struct Port<'a>(pub &'a AtomicU64);

const ROUND_TRIP_BITS: u32 = 24;
const ROUND_TRIP: u64 = (1 << ROUND_TRIP_BITS) - 1;

impl Port<'_> {
    pub fn note_busy(&self, now: Duration) {
        let time = (now.as_millis() as u64) << ROUND_TRIP_BITS;
        let _ = self.0.fetch_update(Relaxed, Relaxed, |old| Some(old.max(time | old & ROUND_TRIP)));
    }

    /// How long ago it was last seen to be busy.
    pub fn calm(&self, now: Duration) -> Duration {
        match self.0.load(Relaxed) >> ROUND_TRIP_BITS {
            0 => Duration::MAX,
            time => now.saturating_sub(Duration::from_millis(time)),
        }
    }

    /// Takes note of a round trip, in case it is the shortest. Returns whether it has been through a queue.
    pub fn time(&self, round_trip: Option<Duration>) -> bool {
        let Some(round_trip) = round_trip.filter(|time| !time.is_zero()) else { return false };
        let sample = (round_trip.as_micros() as u64).clamp(1, ROUND_TRIP);
        let shorten =
            |old| (!(1..=sample).contains(&(old & ROUND_TRIP))).then_some(old & !ROUND_TRIP | sample);
        let outcome = self.0.fetch_update(Relaxed, Relaxed, shorten);
        outcome.is_err_and(|word| round_trip > 2 * Duration::from_micros(word & ROUND_TRIP) + QUEUE_DELAY)
    }
}
