//! Whether a channel is making progress, and what to do if not. It sees only numbers, and reads no clock.
//!
//! The peer's acknowledgement is always progress. So, as a rule, is the receipt of its host, since a process that is
//! paused or busy is no broken link. But a host also takes bytes that its process then finds damaged, and the start of
//! one connection after another, so after a failure its receipts have to earn that trust again.

use std::time::Duration;

use super::calm::Explained;
use super::limits::{
    CROWDED_TIMEOUT, DEAR_STANDBY_DELAY, EVICTION_TIMEOUT, FIRST_RECONNECT_PAUSE, FLOW_MEMORY,
    HURRIED_STANDBY_DELAY, HURRY_AFTER, LAST_CHANCE, LAST_RECONNECT_PAUSE, LEAST_CALM, LINK_TIMEOUT,
    LONGEST_COUNTED_WAIT, LONGEST_DEEP_EXCUSE, LONGEST_EXCUSE, LONGEST_STALL, LONGEST_STANDBY_DELAY,
    LONGEST_TICK, MISSED_CONNECT_TIME, NODE_CONNECT_LIMIT_TIMEOUT, NOTABLE_ABSENCE, PROBATION,
    PROBE_INTERVAL, QUEUED_STALL, REPLACEMENTS_PER_FAILURE, REPORT_INTERVAL, SLOW_ROUND_TRIP,
    SMALL_PACKET_BYTES, STANDBY_DELAY, STRUGGLE_BYTES, TICK, TOLERATED_DAMAGE, TOLERATED_FAILURES,
    UNREAD_TIME,
};
use crate::link::{Connect, Receipt};

/// What is known of one connection.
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
    /// The count of resent packets, by the last receipt that showed a delivery.
    resent_packets: u32,
    /// What the last receipt showed to have arrived, and whether that was large packets while others were lost.
    pub fresh_bytes: u64,
    pub is_struggling: bool,
    /// Whether the connection had lost packets before that too. A link that passes only the start of each
    /// connection never allows that.
    pub has_recovered: bool,
    /// Like `resent_packets`, but kept when frames are acknowledged. And whether the last receipt showed
    /// more.
    known_losses: u32,
    pub has_new_losses: bool,
}

impl Flow {
    pub fn new() -> Self {
        let (age, silence, settled, resent_packets) = Default::default();
        Self {
            age,
            delivered_bytes: Some(0),
            silence,
            relay_heard_at: age,
            peer_heard_at: age,
            settled,
            has_zero_window: false,
            resent_packets,
            fresh_bytes: 0,
            is_struggling: false,
            has_recovered: false,
            known_losses: 0,
            has_new_losses: false,
        }
    }

    pub fn is_silent(&self) -> bool {
        !self.silence.is_zero()
    }

    /// Whether the connection has delivered more than a handshake and a few short frames.
    pub fn has_carried_bulk(&self) -> bool {
        self.delivered_bytes.is_some_and(|bytes| bytes >= STRUGGLE_BYTES as u64)
    }

    pub fn is_long_silent(&self) -> bool {
        self.silence >= HURRY_AFTER
    }

    pub fn needs_room(&self) -> bool {
        self.is_long_silent() && self.silence < LINK_TIMEOUT
    }

    /// For a connection whose handshake, of `written_bytes`, has just ended. It has yet to show that it carries frames.
    pub fn after_handshake(written_bytes: u64) -> Self {
        Self { delivered_bytes: Some(written_bytes), ..Self::new() }
    }

    /// Whether bytes wait, and a receipt shows no more delivered than the last.
    pub fn is_unmoved(&self, written_bytes: u64, receipt: Receipt) -> bool {
        let delivered_bytes = written_bytes.checked_sub(receipt.undelivered_bytes as u64);
        receipt.undelivered_bytes > 0 && delivered_bytes.is_some() && delivered_bytes == self.delivered_bytes
    }

    /// Takes a receipt, and returns whether it shows that the stream works.
    pub fn observe(&mut self, written_bytes: u64, receipt: Receipt) -> bool {
        let delivered_bytes = written_bytes.saturating_sub(receipt.undelivered_bytes as u64);
        let fresh_bytes = self.delivered_bytes.map_or(0, |earlier| delivered_bytes.saturating_sub(earlier));
        let has_advanced = fresh_bytes > 0;
        self.is_struggling = receipt.undelivered_bytes.min(2 * fresh_bytes as usize) >= STRUGGLE_BYTES
            && receipt.resent_packets > self.resent_packets;
        self.has_recovered = self.resent_packets > 0;
        self.fresh_bytes = fresh_bytes;
        self.has_new_losses = receipt.resent_packets > self.known_losses;
        if has_advanced {
            self.known_losses = self.known_losses.max(receipt.resent_packets);
            self.resent_packets = self.resent_packets.max(receipt.resent_packets);
        }
        self.delivered_bytes = self.delivered_bytes.max(Some(delivered_bytes));
        self.has_zero_window = receipt.zero_window_age.is_some();
        if has_advanced || receipt.undelivered_bytes == 0 {
            self.silence = Duration::ZERO;
        } else if let Some(age) = receipt.zero_window_age {
            self.silence = self.silence.min(age);
        }
        !self.is_silent()
    }

    /// For a connection that has written only acknowledgements lately: whether it has been unable to deliver them for
    /// so long that it is of no more use. Its host would go on trying for a quarter of an hour. The peer may still be
    /// sending on it through a deep queue, so it outlasts a round trip of that.
    pub fn is_defunct(
        &mut self,
        step: Duration,
        written_bytes: u64,
        receipt: impl FnOnce() -> Receipt,
    ) -> bool {
        self.silence_after(step, written_bytes, receipt) >= LINK_TIMEOUT + LONGEST_EXCUSE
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
        self.is_struggling = false;
        !self.is_silent()
    }

    /// Whether it is time to write something, only to see that it still arrives.
    pub fn wants_probe(&mut self, step: Duration, receipt: Receipt) -> bool {
        self.settled = if receipt.undelivered_bytes == 0 { self.settled + step } else { Duration::ZERO };
        let is_due = self.settled >= PROBE_INTERVAL;
        if is_due {
            self.settled = Duration::ZERO;
        }
        is_due
    }
}

/// How much a channel wants a standby connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    None,
    /// It wants one if the process's budget allows.
    Early,
    Overdue,
}

/// What is known of a channel since its peer last acknowledged something. Times are the process's running time.
#[derive(Default)]
pub(super) struct Watchdog {
    /// How long its frames have made no progress, beyond what is `explained` or excused.
    pub stall: Duration,
    pub explained: Explained,
    /// How long the channel has waited for a place in the table, beyond what `stall` holds.
    queued: Duration,
    /// How long the channel has waited for a node's connect limit, or was stalled before a late
    /// acknowledgement, if no connect has opened since.
    pub held_back: Duration,
    /// The stall before acknowledgements that showed no new progress. It counts towards a search for a detour.
    earlier_wait: Duration,
    /// How much of `stall` is a wait for a place in the table.
    shared: Duration,
    /// The stall when a connection that could carry frames was replaced, until another can.
    pending: Duration,
    /// Whether a tick has seen this state. The first does not know how old it is, and counts no time.
    is_ticked: bool,
    pub since_connect: Duration,
    since_report: Option<Duration>,
    /// Connections and connects that have failed or been replaced, and those of them that ended in damage.
    failures: u32,
    damages: u32,
    /// Connections that were replaced because the link was full, or by the peer.
    replacements: u32,
    /// How much has been taken off `stall` because the link was full, since the last progress.
    excused: Duration,
    /// How much has been taken off `stall` because the link's queue was seconds deep, or a slow detour has passed its trial.
    excused_by_depth: Duration,
    /// How much of `stall` this process has spent waiting for a core, and not on tries.
    absence: Duration,
    /// Whether one such wait has been as long as a suspension.
    was_suspended: bool,
    /// Whether the last standby to open had met a long queue.
    was_queued: bool,
    /// Whether any standby has since the last progress, while no flow of this node struggled. Then other
    /// nodes fill the link.
    is_crowded_out: bool,
    /// Whether the peer has said, on the latest connection, that frames are streaming into its node.
    pub peer_has_inflow: bool,
    /// The last pause before a connect.
    pause: Duration,
    pub was_refused: bool,
    /// Whether the last connect was signed.
    was_signed: bool,
    /// Whether a connect has failed, or the peer's host has left one, or bytes, unanswered from one tick to the next.
    pub has_lost_packets: bool,
    /// Whether the last tick found a connect under way, and none has opened since.
    pub was_connecting: bool,
    /// Whether the last tick found a connect open, and the channel has had no turn since.
    pub had_opened: bool,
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
    /// The peer has acknowledged frames. If that `is_old_news`, the way there may have been cut since they
    /// arrived. So the stall so far counts after all, unless a connect opens or more bytes are delivered.
    ///
    /// A connection's `is_first` acknowledgement is for what an earlier one has carried, so it does not put a search off either.
    pub fn note_ack(&mut self, is_old_news: bool, is_first: bool) {
        let earlier_wait =
            if is_old_news || is_first { self.earlier_wait + self.stall } else { Duration::ZERO };
        let held_back = if is_old_news { self.held_back + self.stall } else { Duration::ZERO };
        // No acknowledgement waits for longer, and a slow link needs the rest of the time for a connect.
        *self = Self { held_back: held_back.min(PROBE_INTERVAL), earlier_wait, ..Self::default() };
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

    /// Takes the `silence` of the peer's node, after a tick of `step`. It explains neither damage nor a refusal.
    pub fn note_silence(&mut self, step: Duration, silence: Option<Duration>) {
        let silence = silence.filter(|_| !self.is_damaged() && !self.was_refused);
        self.explained.take_from(&mut self.stall, step, silence);
    }

    /// The peer's host answers, so the stall begins afresh.
    pub fn restart(&mut self) {
        (self.stall, self.held_back, self.explained) = Default::default();
    }

    /// How long the frames have not moved, whether or not a full link explains that.
    pub fn waited(&self) -> Duration {
        self.stall + self.excused + self.explained.time
    }

    /// A relay has found the peer's host, and the peer's process is not reading.
    pub fn note_busy_peer(&mut self) {
        self.stall = self.stall.min(TICK);
        (self.excused, self.explained, self.held_back, self.earlier_wait) = Default::default();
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
        // A node that has woken has answered a standby by now, unless the link was broken all along.
        let silence = if self.stall >= DEAR_STANDBY_DELAY { self.explained.time } else { Duration::ZERO };
        (self.stall + silence + self.held_back.max(self.earlier_wait) >= delay || self.is_short_of_time())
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

    /// Whether time is running short, and only a full link may be to blame.
    pub fn needs_room(&self) -> bool {
        self.stall >= HURRY_AFTER && !self.is_broken() && !self.was_refused
    }

    /// Whether the flows of other nodes should make way too. The channel goes on asking when the queue has
    /// gone, or that would come back.
    pub fn wants_room(&self) -> bool {
        self.is_crowded_out && self.needs_room()
    }

    /// Whether new connections have not helped, for as long as a turn in the table lasts.
    pub fn is_stuck(&self) -> bool {
        self.stall >= EVICTION_TIMEOUT && self.failures > 0
    }

    /// Whether seconds of the channel's stall were spent on its own link, and not in the queue for the table.
    pub fn has_been_tried(&self) -> bool {
        self.stall.saturating_sub(self.shared) >= HURRY_AFTER
    }

    /// Whether the channel is on its way to being reported.
    pub fn is_suspect(&self) -> bool {
        self.has_been_tried() && !self.is_broken()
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

    /// A connection is being replaced, and may have done nothing wrong. Were each a failure, the probation would soon be
    /// longer than any connection lasts on a full link.
    pub fn note_replacement(&mut self) {
        self.replacements = self.replacements.wrapping_add(1);
        if self.failures == 0 || self.replacements.is_multiple_of(REPLACEMENTS_PER_FAILURE) {
            self.note_failure(false);
        }
    }

    /// Whether a full link has explained some of this stall.
    pub fn is_excused(&self) -> bool {
        !(self.excused + self.excused_by_depth).is_zero()
    }

    /// Whether the link is known to be there, and full: standbys open, but behind a long queue or beside flows that struggle.
    pub fn is_starved(&self) -> bool {
        (self.is_crowded_out || self.is_excused()) && !self.is_damaged()
    }

    /// Whether just one connection has failed since the last acknowledgement. That calls for no pause.
    pub fn is_first_failure(&self) -> bool {
        self.failures == 1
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
            Some(flow) => {
                *flow = Flow { delivered_bytes: None, known_losses: flow.known_losses, ..Flow::new() }
            }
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
                (self.excused, self.excused_by_depth, self.queued, self.shared) = Default::default();
                (self.is_crowded_out, self.explained, self.held_back, self.earlier_wait) = Default::default();
            }
        }
        is_progress && !flow.is_silent()
    }

    /// Part of a handshake has come, so the link is not cut. Whether it passes frames takes several more round trips to find
    /// out. If those are slow, a process that is short of a core gets back the time in which it could begin none.
    ///
    /// A handshake says nothing for frames that need larger packets, nor for ones that have been damaged. But waits of a whole
    /// second leave so few tries that they are excused whatever the frames' size.
    pub fn excuse_absence(&mut self, round_trip: Option<Duration>, waiting_bytes: usize) {
        let is_short_of_a_core = self.absence >= NOTABLE_ABSENCE;
        let is_held_up = is_short_of_a_core && round_trip > Some(SLOW_ROUND_TRIP) || self.is_excused();
        if (is_short_of_a_core && self.was_suspended || is_held_up && waiting_bytes <= SMALL_PACKET_BYTES)
            && !self.is_damaged()
        {
            let excuse = std::mem::take(&mut self.absence).min(self.stall).min(LONGEST_EXCUSE - self.excused);
            (self.stall, self.excused) = (self.stall - excuse, self.excused + excuse);
        }
    }

    /// Whether a standby that has just opened has the time for a handshake and a frame, and the next one
    /// would not.
    pub fn is_last_chance(&self, round_trip: Duration) -> bool {
        (2 * round_trip..3 * round_trip + STANDBY_DELAY).contains(&self.time_left())
    }

    /// A connect has opened, so the peer's port can be reached. Takes off the stall what a full link
    /// explains, and returns whether the silent `flow` beside it should be left to recover.
    pub fn excuse(&mut self, flow: Option<&Flow>, since_struggle: Duration, is_queued: bool) -> bool {
        // A node that wakes to a full port needs as long as any other.
        if is_queued {
            self.explained.time = Duration::ZERO;
        }
        // A full link does not end connections.
        if flow.is_none() && self.failures > 0 {
            return false;
        }
        self.is_crowded_out |= is_queued && since_struggle >= FLOW_MEMORY;
        let by_struggle = self.stall.saturating_sub(since_struggle);
        // One slow handshake may be chance.
        let has_queue =
            std::mem::replace(&mut self.was_queued, is_queued) && is_queued && self.peer_has_inflow;
        let by_queue = if has_queue { self.stall.saturating_sub(QUEUED_STALL) } else { Duration::ZERO };
        let excuse = by_struggle.max(by_queue).min(LONGEST_EXCUSE - self.excused);
        (self.stall, self.excused) = (self.stall - excuse, self.excused + excuse);
        let is_full = is_queued || self.stall < STANDBY_DELAY && !excuse.is_zero();
        is_full && flow.is_some_and(|flow| flow.silence.max(self.stall) < CROWDED_TIMEOUT)
    }

    /// Excuses a stall behind a deep queue. Other channels' answers take seconds, so this one's answers and
    /// connects may be in the same queue. But the others may have been slow because of losses, so a channel
    /// that `has_stream` is excused only once a connect of its own is slow too. Returns whether to wait for
    /// that connect.
    pub fn excuse_by_depth(&mut self, has_stream: bool, has_connect: bool) -> bool {
        if self.was_refused || self.is_damaged() || self.excused_by_depth == LONGEST_DEEP_EXCUSE {
            return false;
        }
        if has_stream && !(has_connect && self.since_connect >= MISSED_CONNECT_TIME) {
            return has_connect;
        }
        self.excuse_slow_path();
        has_connect
    }

    /// Gives the channel time for another try on a path that is known to work, however slowly.
    pub fn excuse_slow_path(&mut self) {
        let excuse = self.stall.saturating_sub(HURRY_AFTER).min(LONGEST_DEEP_EXCUSE - self.excused_by_depth);
        (self.stall, self.excused_by_depth) = (self.stall - excuse, self.excused_by_depth + excuse);
    }

    /// How long a connection must work before its receipts count as progress. That grows without bound in the
    /// end, so that no round of connections that each work for a while goes on for ever.
    fn probation(&self) -> Duration {
        PROBATION * self.failures.min(1).max(self.failures.saturating_sub(TOLERATED_FAILURES))
    }

    /// How much the channel wants a standby connection. `is_dear` says that much would have to be sent again.
    pub fn need(&self, flow: Option<&Flow>, is_dear: bool) -> Need {
        let silence = flow.map_or(Duration::MAX, |flow| flow.silence);
        if self.explained.is_silent {
            // In case only its heartbeats are lost, in a job that has no timeouts.
            return if silence.min(self.since_connect) >= LINK_TIMEOUT { Need::Early } else { Need::None };
        }
        let is_hurried = self.stall >= STANDBY_DELAY && self.stall + self.held_back >= HURRY_AFTER
            || self.is_short_of_time();
        let timeout = match flow {
            Some(flow) if flow.has_zero_window => LONGEST_STANDBY_DELAY,
            Some(_) if is_dear && !is_hurried => DEAR_STANDBY_DELAY,
            Some(flow) if is_hurried && flow.age == flow.silence => HURRIED_STANDBY_DELAY,
            _ => STANDBY_DELAY,
        };
        let gap = if is_hurried { HURRIED_STANDBY_DELAY } else { STANDBY_DELAY };
        // All channels to a node that has just woken are overdue at once, and the other end's connect would do as well.
        let has_just_woken = !self.explained.time.is_zero() && self.stall < STANDBY_DELAY;
        if silence.min(self.since_connect) >= LONGEST_STANDBY_DELAY && !has_just_woken {
            Need::Overdue
        } else if !self.is_broken() && silence >= timeout && self.since_connect >= gap {
            Need::Early
        } else {
            Need::None
        }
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
