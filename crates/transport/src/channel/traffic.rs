//! What a node's processes know together of the way to another node, by which they tell a full link from a broken one.
//!
//! Hundreds of flows into one short queue lose so many packets that some get nothing through for many seconds. Such a flow
//! looks just like one on a link that drops large packets. The difference is in the others, whose large packets do arrive,
//! and in the queue, which handshakes time. A link that merely loses packets has none. The others also slow down when
//! asked, since they may leave no room even for a SYN.
//!
//! Those others may be on other nodes. Then all that is known here is that handshakes meet a long queue, and that the
//! peer's node says that frames are streaming in. But a link can be full and broken at once. So a stalled channel asks
//! the peer's node to slow down all that comes in, and is judged once there is room.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{DEEP_QUEUE_DELAY, FLOW_MEMORY, LONG_QUEUE_DELAY, QUEUE_DELAY, YIELD_TIME};

/// Each word has a time, in milliseconds, above a number of 24 bits. Zero is unknown.
pub(super) struct Traffic<'a> {
    /// When a flow last struggled, or for the node itself, when frames last streamed in. And the shortest round trip, in
    /// microseconds.
    pub flows: &'a AtomicU64,
    /// Until when flows make way for a stalled one. And a score, which rises with each connect that meets a
    /// queue, and falls with each that does not.
    pub queue: &'a AtomicU64,
}

const NUMBER_BITS: u32 = 24;
const NUMBER: u64 = (1 << NUMBER_BITS) - 1;

/// The highest score, and the lowest that means a queue. One slow handshake may be chance.
const TOP_SCORE: u64 = 5;
const QUEUE_SCORE: u64 = 2;

/// The score of a queue that is seconds deep, until a connect or a struggling flow meets a shorter one.
const DEEP_SCORE: u64 = TOP_SCORE + 1;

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

    /// Whether such a flow has been [noted](Self::note_flow) just now.
    pub fn has_flow(&self, now: Duration) -> bool {
        !time(self.flows).is_zero() && now < time(self.flows) + FLOW_MEMORY
    }

    /// Whether most connects meet a queue.
    pub fn has_queue(&self) -> bool {
        number(self.queue) >= QUEUE_SCORE
    }

    /// How long ago a flow last struggled.
    pub fn since_struggle(&self, now: Duration) -> Duration {
        if time(self.flows).is_zero() { Duration::MAX } else { now.saturating_sub(time(self.flows)) }
    }

    /// Asks the flows to slow down for a moment, if the link seems to be full.
    pub fn ask_to_yield(&self, now: Duration) {
        if self.has_flow(now) && self.has_queue() {
            self.yield_until(now + YIELD_TIME);
        }
    }

    /// Has the flows make way until `end`. For the node itself, that means the flows that come in.
    pub fn yield_until(&self, end: Duration) {
        set_time(self.queue, end.max(time(self.queue)));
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

    fn shortest_round_trip(&self) -> Option<Duration> {
        Some(Duration::from_micros(number(self.flows))).filter(|time| !time.is_zero())
    }

    /// By how much a round trip exceeds twice the shortest.
    fn delay_of(&self, round_trip: Option<Duration>) -> Option<Duration> {
        Some(round_trip?.saturating_sub(2 * self.shortest_round_trip()?))
    }

    /// Whether a round trip has been through a long queue.
    pub fn is_queued(&self, round_trip: Option<Duration>) -> bool {
        self.delay_of(round_trip) > Some(LONG_QUEUE_DELAY)
    }

    /// Takes note of the average round trip of a flow that has been answered after seconds of silence.
    /// Connects cannot time such a queue, since they are given up before they have passed it.
    pub fn note_late_answer(&self, round_trip: Option<Duration>, now: Duration) {
        if self.delay_of(round_trip) > Some(DEEP_QUEUE_DELAY) {
            self.note_flow(now);
            change_number(self.queue, |_| DEEP_SCORE);
        }
    }

    /// Takes note of a flow that struggles, and of its average round trip. If that is short, a deep queue has drained.
    pub fn note_struggle(&self, round_trip: Option<Duration>, now: Duration) {
        if self.delay_of(round_trip).is_some_and(|delay| delay <= DEEP_QUEUE_DELAY) {
            change_number(self.queue, |score| score.min(TOP_SCORE));
        }
        self.note_flow(now);
    }

    /// Whether answers are coming just now, through a queue that is seconds deep.
    pub fn is_deep(&self, now: Duration) -> bool {
        number(self.queue) == DEEP_SCORE && self.has_flow(now)
    }

    /// Takes note of a connect's round trip, and returns how long it has queued, if that is known.
    pub fn note_connect(&self, round_trip: Option<Duration>) -> Option<Duration> {
        self.note_round_trip(round_trip);
        let delay = self.delay_of(round_trip)?;
        change_number(self.queue, |score| match score {
            DEEP_SCORE if delay > DEEP_QUEUE_DELAY => score,
            _ if delay > QUEUE_DELAY => TOP_SCORE.min(score + 1),
            _ => score.saturating_sub(1),
        });
        Some(delay)
    }
}
