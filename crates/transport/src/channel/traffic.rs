//! What a node's processes know together of the way to another node, by which they tell a full link from a broken one.
//!
//! Hundreds of flows into one short queue lose so many packets that some get nothing through for many seconds. Such a flow
//! looks just like one on a link that drops large packets. The difference is in the others, whose large packets do arrive.
//! They also slow down when asked, since they may leave no room even for a SYN.
//!
//! Those others may be on other nodes. Then all that is known here is that handshakes meet a queue, and that the peer's
//! node says that frames are streaming in.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{FLOW_MEMORY, LEAST_QUEUE_DELAY, YIELD_TIME};

pub(super) struct Traffic<'a> {
    /// Its upper 40 bits say when a flow last struggled, in milliseconds, or for the node itself, when frames last streamed
    /// in. The rest hold the shortest round trip, in microseconds. Zero is unknown.
    pub word: &'a AtomicU64,
    /// Until when flows make way for a stalled one, in milliseconds.
    pub yield_until: &'a AtomicU64,
}

const ROUND_TRIP_BITS: u32 = 24;
const ROUND_TRIP: u64 = (1 << ROUND_TRIP_BITS) - 1;

impl Traffic<'_> {
    /// Says that a flow has delivered large packets although it is losing some. For the node itself, that one has come in.
    pub fn note_flow(&self, now: Duration) {
        let time = (now.as_millis() as u64) << ROUND_TRIP_BITS;
        let _ = self.word.fetch_update(Relaxed, Relaxed, |word| Some(time | word & ROUND_TRIP));
    }

    /// How long ago that was.
    pub fn since_flow(&self, now: Duration) -> Option<Duration> {
        let time = self.word.load(Relaxed) >> ROUND_TRIP_BITS;
        (time > 0).then(|| now.saturating_sub(Duration::from_millis(time)))
    }

    /// Asks the flows to slow down for a moment, if the link seems to be full.
    pub fn ask_to_yield(&self, now: Duration) {
        if self.since_flow(now).is_some_and(|time| time < FLOW_MEMORY) {
            self.yield_until.store((now + YIELD_TIME).as_millis() as u64, Relaxed);
        }
    }

    pub fn should_yield(&self, now: Duration) -> bool {
        now < Duration::from_millis(self.yield_until.load(Relaxed))
    }

    /// Takes note of a round trip, and returns whether it has met a long queue.
    pub fn note_round_trip(&self, round_trip: Option<Duration>) -> bool {
        let Some(round_trip) = round_trip else { return false };
        let sample = (round_trip.as_micros() as u64).clamp(1, ROUND_TRIP);
        let shorten =
            |word: u64| (!(1..=sample).contains(&(word & ROUND_TRIP))).then_some(word & !ROUND_TRIP | sample);
        let longer = self.word.fetch_update(Relaxed, Relaxed, shorten);
        longer
            .is_err_and(|word| round_trip > 2 * Duration::from_micros(word & ROUND_TRIP) + LEAST_QUEUE_DELAY)
    }
}
