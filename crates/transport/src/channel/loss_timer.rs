//! Repairing a lost packet in a few round trips.
//!
//! A step's packet is the last on its connection, so no later packet shows that it is missing, and the kernel would wait
//! 200 ms. So a channel starts a timer with each frame. If that runs out first, the connection writes the frames that
//! went as [datagrams](super::datagram). If there are none, and the peer's host lacks some bytes, it writes a bare record: a
//! tail loss probe (RFC 8985), whose acknowledgement shows the kernel the gap.
//!
//! The timers wake nobody while the program computes. They are looked at when the process waits, as it soon does if its peer is stuck.
//!
//! In a [throng](THRONG_RANKS), a halo's acknowledgement is a step late, and a step outlasts the timer. So there only the few frames of
//! collectives go as datagrams, and no other has a timer until the process has lost a packet. See journal/crowded-steps.md.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Lane;
use shoal_wire::Process;
use shoal_wire::limits::THRONG_RANKS;

use super::limits::{
    BULK_LOSS_FACTOR, COUNTED_ABSENCE, LEAST_LOSS_TIMEOUT, LONG_ROUND_TRIP, LONGEST_LOSSLESS_TIMEOUT,
    LONGEST_PROBED_ROUND_TRIP, LOSS_BACKOFF, LOSS_PROBES, LOSS_ROUND_TRIPS, LOSS_TICKS, LOSSLESS_ROUND_TRIPS,
    LOSSY_RESEND_TIMEOUT, MOST_PATIENCE, POLL_GAP, RECENT_TIMEOUTS,
};
use super::state::Channel;
use super::{Channels, Context, Route};
use crate::link::{Clock, Link};

/// What a process's small lanes have lost on the way to other nodes. The bulk lane is left out, since it can fill a
/// queue and cause losses of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// How many packets.
    pub packets: u64,
    /// The node that the latest was for.
    pub node: usize,
}

/// Tells lost packets from late ones, by a count of those that seem lost, which falls again when one turns up.
#[derive(Default)]
pub(super) struct LossCount {
    /// That count at the last ticks.
    recent: [i64; LOSS_TICKS],
    counted: i64,
}

impl LossCount {
    /// For each tick. Returns how many more are lost. Only as many count as have been missing at every recent tick, and one that
    /// turns up after all is set against the next.
    pub fn settle(&mut self, missing: i64) -> u32 {
        self.recent.rotate_left(1);
        self.recent[LOSS_TICKS - 1] = missing;
        let more = (self.recent.into_iter().min().unwrap_or(0) - self.counted).max(0);
        self.counted += more;
        more as u32
    }

    /// Whether further ticks with so many `missing` would change nothing.
    pub fn is_settled(&self, missing: i64) -> bool {
        self.recent == [missing; LOSS_TICKS]
    }
}

impl<L, C> Context<L, C> {
    #[cold]
    pub(super) fn note_losses(&mut self, peer: Process, packets: u32) {
        self.loss_clock.has_lost = true;
        self.losses =
            Losses { packets: self.losses.packets + u64::from(packets), node: self.directory.node_of(peer) };
    }
}

/// The time by which a process's loss timers run, in nanoseconds.
///
/// An acknowledgement rides on the peer's next frame, which comes only after the peer has computed. A process that is away
/// is most likely computing too, so its absence counts for less than the time in which it polls.
#[derive(Default)]
pub(super) struct LossClock {
    now_ns: u64,
    /// The real time when it was last advanced.
    read_at_ns: u64,
    /// Whether the process has been asleep in a wait since then, which is no absence.
    is_waiting: bool,
    /// How many other ranks share the process's core. Each makes an acknowledgement later.
    rivals: u32,
    /// Whether any packet to or from this process has been lost.
    pub has_lost: bool,
    /// When to look at each channel. A timer that is put off keeps its place, and is moved when that comes up.
    agenda: BinaryHeap<Reverse<(u64, Route)>>,
    /// When to recall the [bundles](super::bundle) of the call that the process is in.
    recall_ns: Option<u64>,
}

impl LossClock {
    /// Whether the process shares its core with other ranks.
    pub fn is_crowded(&self) -> bool {
        self.rivals > 0
    }

    /// Whether it shares it with a [throng](THRONG_RANKS).
    #[inline]
    pub fn is_in_throng(&self) -> bool {
        self.rivals as usize >= THRONG_RANKS - 1
    }

    /// Returns whether the process has been polling since the last call.
    #[inline]
    pub fn advance(&mut self, now: Duration) -> bool {
        let now_ns = now.as_nanos() as u64;
        let gap_ns = now_ns.saturating_sub(std::mem::replace(&mut self.read_at_ns, now_ns));
        let [poll_ns, counted_ns] = [POLL_GAP.as_nanos() as u64, COUNTED_ABSENCE.as_nanos() as u64];
        let is_counted = std::mem::take(&mut self.is_waiting) || gap_ns >= counted_ns;
        self.now_ns += if is_counted { gap_ns } else { gap_ns.min(poll_ns) };
        gap_ns <= poll_ns
    }

    /// After how long a frame on a connection with this `round_trip` may be lost.
    fn timeout(&self, lane: Lane, round_trip: Duration) -> Duration {
        let usual = (LEAST_LOSS_TIMEOUT * (1 + self.rivals)).max(LOSS_ROUND_TRIPS * round_trip);
        match lane {
            Lane::Bulk => BULK_LOSS_FACTOR * usual,
            Lane::Small if self.has_lost || round_trip < LONG_ROUND_TRIP => usual,
            Lane::Small => usual.max(LONGEST_LOSSLESS_TIMEOUT.min(LOSSLESS_ROUND_TRIPS * round_trip)),
        }
    }

    #[inline]
    fn time_left_ns(&self) -> Option<u64> {
        let listed_ns = self.agenda.peek().map(|&Reverse((due_ns, _))| due_ns);
        listed_ns.into_iter().chain(self.recall_ns).min().map(|due_ns| due_ns.saturating_sub(self.now_ns))
    }

    pub fn plan_recall(&mut self, after: Duration) {
        self.recall_ns = Some(self.now_ns + after.as_nanos() as u64);
    }

    pub fn cancel_recall(&mut self) {
        self.recall_ns = None;
    }

    #[inline]
    pub fn is_due(&self) -> bool {
        self.time_left_ns() == Some(0)
    }
}

/// One connection's timer.
#[derive(Default)]
pub(super) struct LossTimer {
    /// `None` if the round trip is unknown, or so long that the kernel's own timer will do.
    timeout_ns: Option<u64>,
    /// The running time at which the round trip was last asked for.
    measured_at: Option<Duration>,
    /// The most of the stream's packets that have seemed lost.
    lost_packets: u32,
    losses: LossCount,
    /// When the last frame left, or the timer last ran out.
    started_ns: u64,
    /// How often it has run out since the last frame.
    expiries: u32,
    /// How often the first timeout is doubled. A halo is acknowledged by the next step's, so where steps wait for longer than the
    /// timeout, every datagram would be sent twice. That lengthens the steps further.
    patience: u32,
    /// Its place on the agenda.
    listed_ns: Option<u64>,
}

impl LossTimer {
    /// Whether the connection's last frame left only a few timeouts ago.
    #[inline]
    pub fn is_recent(&self, clock: &LossClock) -> bool {
        self.expiries <= 1
            && self
                .timeout_ns
                .is_some_and(|timeout_ns| clock.now_ns < self.started_ns + RECENT_TIMEOUTS * timeout_ns)
    }

    /// Asks the link about the stream, which is done once a tick.
    #[cold]
    fn measure<L: Link>(&mut self, cx: &mut Context<L, impl Clock>, route: Route, stream: &mut L::Stream) {
        let round_trip = cx.link.usual_round_trip(stream).filter(|&time| time < LONGEST_PROBED_ROUND_TRIP);
        let timeout = round_trip.map(|time| cx.loss_clock.timeout(route.lane, time));
        (self.timeout_ns, self.measured_at) = (timeout.map(|time| time.as_nanos() as u64), Some(cx.running));
        self.patience = self.patience.saturating_sub(1);
        if route.lane == Lane::Bulk {
            return;
        }
        let missing = cx.link.lost_packets(stream);
        if let packets @ 1.. = self.losses.settle(missing.into()) {
            cx.note_losses(route.peer, packets);
        }
        if missing > self.lost_packets && timeout.is_some_and(|timeout| timeout < LOSSY_RESEND_TIMEOUT) {
            cx.link.hasten_resending(stream, LOSSY_RESEND_TIMEOUT);
        }
        self.lost_packets = self.lost_packets.max(missing);
    }

    #[inline]
    fn due_ns(&self) -> Option<u64> {
        let timeout_ns = self.timeout_ns.filter(|_| self.expiries < LOSS_PROBES)?;
        let factor = if self.expiries == 0 { 1 << self.patience } else { LOSS_BACKOFF.pow(self.expiries) };
        Some(self.started_ns + timeout_ns * factor)
    }

    /// The peer has needed a datagram's copy.
    #[cold]
    pub fn note_miss(&mut self) {
        self.patience = 0;
    }

    #[inline]
    fn list(&mut self, route: Route, clock: &mut LossClock) {
        if self.listed_ns.is_none() {
            self.listed_ns = self.due_ns();
            clock.agenda.extend(self.listed_ns.map(|due_ns| Reverse((due_ns, route))));
        }
    }
}

impl<S> Channel<S> {
    /// Starts the timer afresh, for a frame that has just left.
    #[inline]
    pub(super) fn start_loss_timer(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let Some(open) = &mut self.connection else { return };
        let timer = &mut open.loss_timer;
        if timer.measured_at != Some(cx.running) {
            timer.measure(cx, self.route, &mut open.stream);
        }
        cx.loss_clock.advance(cx.clock.now());
        (timer.started_ns, timer.expiries) = (cx.loss_clock.now_ns, 0);
        if !cx.loss_clock.is_in_throng() || cx.loss_clock.has_lost || open.datagrams.skipped > 0 {
            timer.list(self.route, &mut cx.loss_clock);
        }
    }

    /// The channel's place on the agenda has come up.
    fn check_loss_timer(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, listed_ns: u64) {
        let Some(open) = &mut self.connection else { return };
        // The place may be that of an earlier connection.
        if open.loss_timer.listed_ns.take_if(|place| *place == listed_ns).is_none() || self.outbox.is_empty()
        {
            return;
        }
        let has_expired = open.loss_timer.due_ns().is_some_and(|due_ns| due_ns <= cx.loss_clock.now_ns);
        if has_expired {
            open.loss_timer.expiries += 1;
            open.loss_timer.started_ns = cx.loss_clock.now_ns;
        }
        open.loss_timer.list(self.route, &mut cx.loss_clock);
        if !has_expired || !open.is_proved() || open.wants_to_write(&self.outbox) {
            return;
        }
        if !open.queue_skipped(&self.outbox) {
            let receipt = cx.link.receipt(&mut open.stream);
            if receipt.undelivered_bytes == 0 {
                open.loss_timer.expiries = LOSS_PROBES;
                return;
            } else if receipt.zero_window_age.is_some() {
                // Nothing is in flight yet, so nothing can have been lost.
                return;
            }
            self.is_ack_due = true;
        } else if !open.datagrams.has_missed_lately(cx.running) {
            open.loss_timer.patience = MOST_PATIENCE.min(open.loss_timer.patience + 1);
        }
        self.flush(cx);
        self.watch(cx);
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    #[cold]
    pub(super) fn check_loss_timers(&mut self) {
        let LossClock { recall_ns, now_ns, .. } = &mut self.cx.loss_clock;
        if recall_ns.take_if(|due_ns| due_ns <= now_ns).is_some() {
            self.recall_bundles();
        }
        while self.cx.loss_clock.is_due()
            && let Some(Reverse((listed_ns, route))) = self.cx.loss_clock.agenda.pop()
        {
            self.update(route, |channel, cx| channel.check_loss_timer(cx, listed_ns));
        }
    }

    /// Says how many ranks there are to a core.
    pub fn set_crowding(&mut self, crowding: usize) {
        self.cx.loss_clock.rivals = crowding.saturating_sub(1) as u32;
    }

    /// What has been lost so far.
    pub fn losses(&self) -> Losses {
        self.cx.losses
    }

    /// Whether a process that waits should [`gather`](Self::gather) now and then, whatever it waits for.
    #[inline]
    pub fn has_loss_timers(&self) -> bool {
        self.cx.loss_clock.time_left_ns().is_some()
    }

    /// Says that the process is about to sleep in a wait. Returns how soon a loss timer needs a `gather`.
    pub fn begin_sleep(&mut self) -> Option<Duration> {
        self.announce_datagrams();
        self.cx.loss_clock.advance(self.cx.clock.now());
        self.cx.loss_clock.is_waiting = true;
        self.cx.loss_clock.time_left_ns().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_path_that_has_lost_nothing_is_given_more_time() {
        let timeouts_us = |has_lost| {
            let clock = LossClock { has_lost, ..LossClock::default() };
            [120, 1000, 10_000, 40_000]
                .map(|us| clock.timeout(Lane::Small, Duration::from_micros(us)).as_micros())
        };
        assert_eq!(timeouts_us(false), [480, 32_000, 100_000, 160_000]);
        assert_eq!(timeouts_us(true), [480, 4000, 40_000, 160_000]);
    }
}
