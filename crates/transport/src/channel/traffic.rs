//! What a node's processes know together of the way to another node, by which they tell a full link from a broken one.
//!
//! Hundreds of flows into one short queue lose so many packets that some get nothing through for many seconds. Such a flow
//! looks just like one on a link that drops large packets. The difference is in the others, whose large packets do arrive,
//! and in the queue, which handshakes time. A link that merely loses packets has none. The others also slow down when
//! asked, since they may leave no room even for a SYN.
//!
//! Those others may be on other nodes. Then all that is known here is that handshakes meet a long queue, and that the
//! peer's node says that frames are streaming in.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{FLOW_MEMORY, QUEUE_DELAY, YIELD_TIME};

/// Each word has a time, in milliseconds, above a number of 24 bits. Zero is unknown.
pub(super) struct Traffic<'a> {
    /// When a flow last struggled, or for the node itself, when frames last streamed in. And the shortest round trip, in
    /// microseconds.
    pub flows: &'a AtomicU64,
    /// Until when flows make way for a stalled one. And a score, which rises with each dial that meets a queue, and falls
    /// with each that does not.
    pub queue: &'a AtomicU64,
}

const NUMBER_BITS: u32 = 24;
const NUMBER: u64 = (1 << NUMBER_BITS) - 1;

/// The highest score, and the lowest that means a queue. One slow handshake may be chance.
const TOP_SCORE: u64 = 5;
const QUEUE_SCORE: u64 = 2;

fn time(word: &AtomicU64) -> Duration {
    Duration::from_millis(word.load(Relaxed) >> NUMBER_BITS)
}

fn set_time(word: &AtomicU64, time: Duration) {
    let _ = word
        .fetch_update(Relaxed, Relaxed, |old| Some((time.as_millis() as u64) << NUMBER_BITS | old & NUMBER));
}

fn number(word: &AtomicU64) -> u64 {
    word.load(Relaxed) & NUMBER
}

fn change_number(word: &AtomicU64, change: impl Fn(u64) -> u64) {
    let _ = word.fetch_update(Relaxed, Relaxed, |old| Some(old & !NUMBER | change(old & NUMBER)));
}

impl Traffic<'_> {
    /// Says that a flow has delivered large packets although it is losing some. For the node itself, that one has come in.
    pub fn note_flow(&self, now: Duration) {
        set_time(self.flows, now);
    }

    /// Whether one has, just now.
    pub fn has_flow(&self, now: Duration) -> bool {
        !time(self.flows).is_zero() && now < time(self.flows) + FLOW_MEMORY
    }

    /// Whether most dials meet a queue.
    pub fn has_queue(&self) -> bool {
        number(self.queue) >= QUEUE_SCORE
    }

    /// How long ago a flow last struggled.
    pub fn since_struggle(&self, now: Duration) -> Option<Duration> {
        (!time(self.flows).is_zero()).then(|| now.saturating_sub(time(self.flows)))
    }

    /// Asks the flows to slow down for a moment, if the link seems to be full.
    pub fn ask_to_yield(&self, now: Duration) {
        if self.has_flow(now) && self.has_queue() {
            set_time(self.queue, now + YIELD_TIME);
        }
    }

    pub fn should_yield(&self, now: Duration) -> bool {
        now < time(self.queue)
    }

    /// Takes note of any round trip, in case it is the shortest.
    pub fn note_round_trip(&self, round_trip: Option<Duration>) {
        if let Some(sample) = round_trip.map(|time| (time.as_micros() as u64).clamp(1, NUMBER)) {
            change_number(self.flows, |shortest| if shortest == 0 { sample } else { shortest.min(sample) });
        }
    }

    /// Takes note of a dial's round trip, and returns by how much that exceeds twice the shortest.
    pub fn note_dial(&self, round_trip: Option<Duration>) -> Duration {
        self.note_round_trip(round_trip);
        let Some(round_trip) = round_trip else { return Duration::ZERO };
        let delay = round_trip.saturating_sub(2 * Duration::from_micros(number(self.flows)));
        change_number(self.queue, |score| {
            if delay > QUEUE_DELAY { TOP_SCORE.min(score + 1) } else { score.saturating_sub(1) }
        });
        delay
    }
}
