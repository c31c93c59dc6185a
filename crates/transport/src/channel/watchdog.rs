//! Whether a channel is making progress, and what to do if not. It sees only numbers, and reads no clock.
//!
//! The peer's acknowledgement is always progress. So, as a rule, is the receipt of its host, since a process that is
//! paused or busy is no broken link. But a host also takes bytes that its process then finds damaged, and the start of
//! one connection after another, so after a failure its receipts have to earn that trust again.

use std::time::Duration;

use super::budget::Need;
use super::calm::Explained;
use super::limits::{
    BULK_BYTES, CROWDED_TIMEOUT, DEAR_STANDBY_DELAY, EVICTION_TIMEOUT, FIRST_RECONNECT_PAUSE,
    HURRIED_STANDBY_DELAY, HURRY_AFTER, LAST_CHANCE, LAST_RECONNECT_PAUSE, LEAST_CALM, LINK_TIMEOUT,
    LONGEST_COUNTED_WAIT, LONGEST_EXCUSE, LONGEST_ROUND_TRIP, LONGEST_STALL, LONGEST_STANDBY_DELAY,
    LONGEST_TICK, NODE_CONNECT_LIMIT_TIMEOUT, OWED_ROUND_TRIPS, PROBATION, PROBE_INTERVAL,
    REPLACEMENTS_PER_FAILURE, REPORT_INTERVAL, SLOW_ROUND_TRIP, STANDBY_DELAY, TICK, TOLERATED_DAMAGE,
    TOLERATED_FAILURES, UNREAD_TIME,
};
use super::record::is_before;
use crate::link::{Connect, Receipt};

/// What is known of one connection.
#[derive(Default)]
pub(super) struct Flow {
    pub age: Duration,
    /// What the last receipt showed as delivered. `None` if frames have been acknowledged since, and no
    /// receipt was asked for.
    delivered_bytes: Option<u64>,
    /// How long its peer's host has taken nothing of what waits.
    pub silence: Duration,
    /// Through a relay: its age when the relay's host last took bytes, and when the peer's last came.
    relay_heard_at: Duration,
    peer_heard_at: Duration,
    /// How long nothing has waited, although frames are unacknowledged.
    settled: Duration,
    has_zero_window: bool,
    /// What the last receipt showed to have arrived.
    pub fresh_bytes: u64,
}

impl Flow {
    pub fn is_silent(&self) -> bool {
        !self.silence.is_zero()
    }

    /// Whether the connection has delivered more than a handshake and a few short frames.
    pub fn has_carried_bulk(&self) -> bool {
        self.delivered_bytes.is_some_and(|bytes| bytes >= 2 * BULK_BYTES as u64)
    }

    /// For a stream that is new, or whose handshake has just ended after `written_bytes`. It has yet to show that it carries more.
    pub fn starting_at(written_bytes: u64) -> Self {
        Self { delivered_bytes: Some(written_bytes), ..Self::default() }
    }

    /// Takes a receipt, and returns whether it shows that the stream works.
    pub fn observe(&mut self, written_bytes: u64, receipt: Receipt) -> bool {
        let delivered_bytes = written_bytes.saturating_sub(receipt.undelivered_bytes as u64);
        self.fresh_bytes = self.delivered_bytes.map_or(0, |earlier| delivered_bytes.saturating_sub(earlier));
        self.delivered_bytes = self.delivered_bytes.max(Some(delivered_bytes));
        self.has_zero_window = receipt.zero_window_age.is_some();
        if self.fresh_bytes > 0 || receipt.undelivered_bytes == 0 {
            self.silence = Duration::ZERO;
        } else if let Some(age) = receipt.zero_window_age {
            self.silence = self.silence.min(age);
        }
        !self.is_silent()
    }

    /// Whether some of `written_bytes`, or the handshake's, have yet to be seen delivered.
    pub fn awaits_receipt(&self, written_bytes: u64) -> bool {
        self.delivered_bytes != Some(written_bytes) || self.age == self.silence
    }

    /// Lets `step` pass for a stream that no watchdog looks after, and returns how long its bytes have not moved.
    pub fn silence_after(
        &mut self,
        step: Duration,
        written_bytes: u64,
        receipt: impl FnOnce() -> Receipt,
    ) -> Duration {
        if self.awaits_receipt(written_bytes) {
            (self.age, self.silence) = (self.age + step, self.silence + step);
            self.observe(written_bytes, receipt());
        }
        self.silence
    }

    /// Like [`observe`](Self::observe) for a connection through a relay, whose receipts speak only for the way to the relay.
    /// Something must `have_come` from the peer's process as well, and the older of the two signs counts.
    pub fn observe_relayed(&mut self, written_bytes: u64, receipt: Receipt, have_come: bool) -> bool {
        let silence = self.silence;
        self.observe(written_bytes, receipt);
        if self.silence < silence {
            self.relay_heard_at = self.age.saturating_sub(self.silence);
        }
        if have_come {
            self.peer_heard_at = self.age;
        }
        self.silence = silence.min(self.age - self.relay_heard_at.min(self.peer_heard_at));
        self.fresh_bytes = 0;
        !self.is_silent()
    }

    /// Whether it is time to write something, only to see that it still arrives.
    pub fn wants_probe(&mut self, step: Duration, receipt: Receipt) -> bool {
        self.settled = match receipt.undelivered_bytes {
            // The bytes may have arrived only just now.
            0 if self.settled.is_zero() => TICK,
            0 => self.settled + step,
            _ => Duration::ZERO,
        };
        let is_due = self.settled >= PROBE_INTERVAL;
        if is_due {
            self.settled = Duration::ZERO;
        }
        is_due
    }
}

/// What is known of a channel since its peer last acknowledged something. Times are the process's running time.
#[derive(Default)]
pub(super) struct Watchdog {
    /// How long its frames have made no progress, beyond what is `explained` or excused.
    pub stall: Duration,
    pub explained: Explained,
    /// How long the channel has waited for a place in the table, beyond what `stall` holds.
    queued: Duration,
    /// How long the channel has waited for a node's connect limit, if no connect has opened since.
    pub held_back: Duration,
    /// How much of `stall` is a wait for a place in the table.
    shared: Duration,
    /// The stall when a connection that could carry frames was replaced, until another can.
    pending: Duration,
    /// Whether a tick has seen this state. The first does not know how old it is, and counts no time.
    is_ticked: bool,
    pub since_connect: Duration,
    since_report: Option<Duration>,
    /// Connections and connects that have failed or been replaced, and those of them that ended in damage.
    pub failures: u32,
    damages: u32,
    /// Connections that were replaced because the link was full, or by the peer.
    replacements: u32,
    /// How much has been taken off `stall` because its path was not [calm](super::calm), since the last progress.
    pub excused: Duration,
    /// How long this process has waited for a core since then, and whether one wait was as long as a suspension.
    absence: Duration,
    was_suspended: bool,
    /// Whether the last connect to open had met a queue.
    pub was_queued: bool,
    /// Whether the peer has said, on the latest connection, that frames are streaming into its node.
    pub peer_has_inflow: bool,
    /// The first frame that the peer's host had not taken, when a trusted connection fell silent.
    pub taken_end: Option<u32>,
    /// The last pause before a connect.
    pause: Duration,
    pub was_refused: bool,
    /// Whether the last connect was signed.
    was_signed: bool,
    /// Whether a connect has failed, or the peer's host has left one, or bytes, unanswered from one tick to the next.
    pub has_lost_packets: bool,
    /// Whether the last tick found a connect under way, and none has opened since.
    pub was_connecting: bool,
    /// How many paths the channel's search has tried, and when it tried the last.
    pub searches: usize,
    pub searched_at: Duration,
    /// The version of the node's advice that the channel has tried.
    pub tried_advice: Option<u8>,
    /// The [gateway](super::path::Advice::gateway) that the search has taken into account.
    pub known_gateway: Option<u16>,
    /// The last of the relays [that the node has found](super::detours::sweeps) which the search has tried, and when.
    pub tried_relay: Option<(u16, Duration)>,
}

impl Watchdog {
    /// Whether an `ack` tells only what a receipt had told before the stall. The way there may have been cut since.
    pub fn is_old_news(&self, ack: u32) -> bool {
        !self.stall.is_zero() && self.taken_end.is_some_and(|end| !is_before(end, ack))
    }

    pub fn is_broken(&self) -> bool {
        self.time_left().is_zero()
    }

    /// How long the stall may go on before the link is reported.
    fn time_left(&self) -> Duration {
        let calm = self.stall + self.held_back;
        let in_all = LONGEST_STALL.saturating_sub(calm + self.explained.time);
        LINK_TIMEOUT.saturating_sub(calm).min(in_all.max(LEAST_CALM.saturating_sub(self.stall)))
    }

    fn is_short_of_time(&self) -> bool {
        self.time_left() <= LAST_CHANCE
    }

    /// Whether it is time for any repair: the report is near, or no queue is so deep that waiting will help.
    fn is_pressed(&self) -> bool {
        self.is_short_of_time() || self.excused >= LONGEST_ROUND_TRIP
    }

    /// Takes the `silence` of the peer's node, after a tick of `step`. It explains neither damage nor a refusal.
    pub fn note_silence(&mut self, step: Duration, silence: Option<Duration>) {
        let silence = silence.filter(|_| !self.is_damaged() && !self.was_refused);
        self.explained.take_from(&mut self.stall, step, silence);
    }

    /// The peer's host answers, so the stall begins afresh, from at most `rest`.
    pub fn restart(&mut self, rest: Duration) {
        self.stall = self.stall.min(rest);
        (self.held_back, self.explained, self.excused) = Default::default();
    }

    /// How long the frames have not moved, whether or not a full link explains that.
    pub fn waited(&self) -> Duration {
        self.stall + self.excused + self.explained.time
    }

    /// A relay that reaches the peer's node is full. The channel goes on searching, but its link is not broken.
    pub fn await_turn(&mut self) {
        self.stall = self.stall.min(HURRY_AFTER);
        (self.explained, self.held_back, self.pending) = Default::default();
    }

    /// Whether anything speaks against the path. If its host answers every packet, the peer is only slow.
    pub fn doubts_path(&self) -> bool {
        self.has_lost_packets || self.is_damaged() || self.failures >= TOLERATED_FAILURES
    }

    /// Whether to try one more path. A search begins after `delay`, and slows down when it is too late.
    pub fn should_search(&self, delay: Duration, running: Duration) -> bool {
        // A node that has woken, or a port that has room again, has answered a standby by now. No queue explains damage.
        let silence = self.explained.time * (self.stall >= DEAR_STANDBY_DELAY).into();
        let excused = self.excused * (self.stall >= STANDBY_DELAY + TICK || self.is_damaged()).into();
        (self.stall + silence + excused + self.held_back >= delay || self.is_pressed())
            && (!self.is_broken() || running >= self.searched_at + STANDBY_DELAY)
    }

    /// Notes a wait for a node's connect limit. The connects ahead are being answered, so the wait is no
    /// stall. Blocked ports may have slowed them, though. So unless the link is full, the wait counts after
    /// all if the channel's own port never answers.
    pub fn wait_at_node(&mut self, has_queue: bool) {
        let wait = self.held_back + std::mem::take(&mut self.stall);
        self.explained.time = Duration::ZERO;
        self.held_back = if has_queue { Duration::ZERO } else { wait.min(LONGEST_COUNTED_WAIT) };
    }

    /// Whether the channel may go on waiting for a node's connect limit, and still have the time to try its
    /// own port.
    pub fn can_wait_at_node(&self, has_patchy_ports: bool) -> bool {
        let is_pressed = has_patchy_ports && self.stall + self.held_back >= LONGEST_COUNTED_WAIT;
        !is_pressed && self.stall < NODE_CONNECT_LIMIT_TIMEOUT && !self.is_short_of_time()
    }

    /// Whether seconds of the channel's stall were spent on its own link, and not in the queue for the table.
    pub fn has_been_tried(&self) -> bool {
        self.stall.saturating_sub(self.shared) >= HURRY_AFTER
    }

    /// Whether the channel is on its way to being reported, and needs its place in a table that may be `is_crammed` with such.
    pub fn keeps_place(&self, is_crammed: bool) -> bool {
        self.has_been_tried() && !self.is_broken() && (!is_crammed || self.is_short_of_time())
    }

    /// Lets a tick's time pass in the queue for the table. By itself that says nothing of the link.
    pub fn wait_for_room(&mut self, step: Duration) {
        if std::mem::replace(&mut self.is_ticked, true) {
            self.queued += step;
            self.since_report = self.since_report.map(|time| time + step);
        }
    }

    /// Half of the channels in this one's way have been stalled for `jam`, so that much of its wait counts as
    /// a stall. But its own link is tried for a whole turn, or until a connection fails, before it is
    /// reported. And nothing counts until one has wasted its turn: they may merely be slow.
    pub fn share_jam(&mut self, jam: Duration, has_evictions: bool) {
        let tried = self.stall.saturating_sub(self.shared);
        let has_failed = self.failures > 0 && tried >= STANDBY_DELAY - TICK;
        let untried =
            if has_failed { Duration::ZERO } else { (EVICTION_TIMEOUT - TICK).saturating_sub(tried) };
        if has_evictions || untried.is_zero() || !self.shared.is_zero() {
            let share = self.queued.min(jam.min(LINK_TIMEOUT - untried).saturating_sub(self.stall));
            (self.stall, self.queued, self.shared) =
                (self.stall + share, self.queued - share, self.shared + share);
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.damages > 0
    }

    /// Says how to connect now. Once time is short every other connect is signed, in case a stranger fills
    /// the peer's queue.
    pub fn next_connect(&mut self) -> Connect {
        self.since_connect = Duration::ZERO;
        self.was_signed = !self.was_signed && !self.was_refused && self.stall >= HURRY_AFTER;
        if self.was_signed { Connect::Signed } else { Connect::Plain }
    }

    /// A step of a handshake has taken `time`. For a first connection that is no stall, or a long link would have to make
    /// three round trips in time. It is no progress either, since it passes where frames may not.
    pub fn note_handshake(&mut self, time: Duration) {
        if self.failures == 0 {
            self.stall = self.stall.saturating_sub(time);
        }
    }

    /// A hello that lies unread passes for progress, since the peer may be paused. But it may also be waiting for room, again
    /// and again, so the stall is put aside until the peer answers.
    pub fn put_stall_aside(&mut self) {
        self.pending = self.stall.min(LINK_TIMEOUT - STANDBY_DELAY);
    }

    pub fn resume_stall(&mut self) {
        self.stall = self.stall.max(std::mem::take(&mut self.pending));
    }

    pub fn note_failure(&mut self, is_damage: bool) {
        self.failures = self.failures.saturating_add(1);
        self.damages = self.damages.saturating_add(is_damage.into());
    }

    /// A connection is being replaced. It may have done nothing wrong, if it `is_blameless` or the stall is excused. Were each such
    /// a failure, the probation would soon be longer than any connection lasts on a full link.
    pub fn note_replacement(&mut self, is_blameless: bool) {
        self.replacements = self.replacements.wrapping_add(1);
        let is_forgiven = (is_blameless || self.is_excused()) && self.has_failed();
        if !is_forgiven || self.replacements.is_multiple_of(REPLACEMENTS_PER_FAILURE) {
            self.note_failure(false);
        }
    }

    /// Whether a full or slow link, or a wait for a core, has explained some of this stall.
    pub fn is_excused(&self) -> bool {
        !self.excused.is_zero()
    }

    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    /// The pause before the next connect.
    pub fn back_off(&mut self) -> Duration {
        let longest = if self.is_broken() { LONGEST_STANDBY_DELAY } else { LAST_RECONNECT_PAUSE };
        self.pause = (2 * self.pause).clamp(FIRST_RECONNECT_PAUSE, longest);
        self.pause
    }

    /// Lets a tick's time pass. False if there was progress in it, so that nothing more needs to be found
    /// out.
    pub fn elapse(&mut self, step: Duration, flow: Option<&mut Flow>) -> bool {
        let was_ticked = std::mem::replace(&mut self.is_ticked, true);
        if was_ticked {
            self.stall += step;
            self.absence += step.saturating_sub(TICK);
            self.was_suspended |= step >= LONGEST_TICK;
            self.since_connect += step;
            self.since_report = self.since_report.map(|time| time + step);
        }
        match flow {
            Some(flow) if was_ticked => (flow.age, flow.silence) = (flow.age + step, flow.silence + step),
            Some(flow) => *flow = Flow::default(),
            None => {}
        }
        was_ticked
    }

    /// Counts what a flow has just observed as progress, if it can be trusted. Returns whether it was.
    ///
    /// Until its connection `is_proved` it has carried only a hello, which passes where frames may not.
    pub fn credit(&mut self, flow: &Flow, is_proved: bool) -> bool {
        // How old the connection was when it was last seen to work. Zero if it never was.
        let working_age = flow.age - flow.silence;
        let is_doubtful = self.damages >= TOLERATED_DAMAGE || !is_proved && self.failures > 0;
        let is_trusted = (!is_doubtful || flow.settled >= UNREAD_TIME) && working_age >= self.probation();
        let is_progress = is_trusted && !working_age.is_zero() && flow.silence <= self.stall;
        if is_progress {
            (self.stall, self.absence) = (flow.silence, self.absence.min(flow.silence));
            if !flow.is_silent() {
                (self.excused, self.queued, self.shared) = Default::default();
                (self.explained, self.held_back) = Default::default();
            }
        }
        is_progress && !flow.is_silent()
    }

    /// Brings the stall down to `rest`, unless more than `allowance` would then have been excused in all.
    pub fn excuse(&mut self, rest: Duration, allowance: Duration) {
        let part =
            self.stall.saturating_sub(rest).min(allowance.min(LONGEST_EXCUSE).saturating_sub(self.excused));
        (self.stall, self.excused) = (self.stall - part, self.excused + part);
    }

    /// The peer's port was last seen to be busy `calm` ago, so no more than that counts. A full link neither damages nor refuses.
    pub fn note_calm(&mut self, calm: Duration) {
        if calm < self.stall && !self.is_damaged() && !self.was_refused && self.excused < LONGEST_EXCUSE {
            self.excuse(calm, LONGEST_EXCUSE);
            // A node that wakes to a full port needs as long as any other.
            (self.held_back, self.explained.time) = Default::default();
        }
    }

    /// Part of a handshake has come after a `round_trip`, so the link is not cut. Whether it passes frames takes some tries to find
    /// out. The channel gets the time for them, if answers are slow or its process has been kept from its core.
    pub fn note_answer(&mut self, round_trip: Duration) {
        let tries = if round_trip > SLOW_ROUND_TRIP { round_trip * OWED_ROUND_TRIPS } else { Duration::ZERO };
        let is_absent = self.was_suspended && self.absence >= LONGEST_TICK && !self.is_damaged();
        self.excuse(Duration::ZERO, tries + self.absence * is_absent.into());
    }

    /// How long a connection must work before its receipts count as progress. That grows without bound in the
    /// end, so that no round of connections that each work for a while goes on for ever.
    fn probation(&self) -> Duration {
        PROBATION * self.failures.min(1).max(self.failures.saturating_sub(TOLERATED_FAILURES))
    }

    /// How much the channel wants any repair that it asks for.
    pub fn urgency(&self) -> Need {
        match () {
            () if self.is_short_of_time() && !self.is_broken() => Need::LastChance,
            () if self.stall + self.held_back >= HURRY_AFTER => Need::Overdue,
            () => Need::Early,
        }
    }

    /// Whether the channel wants a standby connection. `is_dear` says that much would have to be sent again.
    pub fn wants_standby(&self, flow: Option<&Flow>, is_dear: bool, has_connect: bool) -> bool {
        let silence = flow.map_or(Duration::MAX, |flow| flow.silence);
        let quiet = silence.min(self.since_connect);
        if self.explained.is_silent {
            // In case only its heartbeats are lost, in a job that has no timeouts.
            return quiet >= LINK_TIMEOUT;
        }
        let is_hurried =
            self.stall >= STANDBY_DELAY && self.stall + self.held_back >= HURRY_AFTER || self.is_pressed();
        if self.is_excused() && self.stall < STANDBY_DELAY && !self.is_pressed() {
            // Until the path is calm there is one try at a time, which the kernel repeats ever more slowly.
            return !has_connect && quiet >= CROWDED_TIMEOUT;
        }
        let timeout = match flow {
            Some(flow) if flow.has_zero_window => LONGEST_STANDBY_DELAY,
            Some(_) if is_dear && !is_hurried => DEAR_STANDBY_DELAY,
            Some(flow) if is_hurried && self.has_failed() && flow.age == flow.silence => {
                HURRIED_STANDBY_DELAY
            }
            _ => STANDBY_DELAY,
        };
        let gap = if is_hurried { HURRIED_STANDBY_DELAY } else { STANDBY_DELAY };
        quiet >= LONGEST_STANDBY_DELAY || !self.is_broken() && silence >= timeout && self.since_connect >= gap
    }

    /// Whether it is time to say, or say again, that the link is broken.
    pub fn should_report(&mut self) -> bool {
        let is_due = self.is_broken() && self.since_report.is_none_or(|time| time >= REPORT_INTERVAL);
        if is_due {
            self.since_report = Some(Duration::ZERO);
        }
        is_due
    }
}
