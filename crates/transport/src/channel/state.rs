//! One channel, and all that it does without regard to the others.

use std::io::ErrorKind;
use std::time::Duration;

use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::{At, CommId, Header, Process, Transfer};

use super::batch::BurstHistory;
use super::connect_limit::Ticket;
use super::connection::Connection;
use super::datagram::Cargo;
use super::deframer::{End, Record};
use super::handshake::{Claim, Greeting, Hello};
use super::limits::{
    ACK_DELAY, BULK_BYTES, CHEAP_FRAME_BYTES, CONNECTS, CROWDED_TIMEOUT, EVICTION_TIMEOUT, FLOW_MEMORY,
    HURRY_AFTER, LINK_TIMEOUT, LONGEST_ROUND_TRIP, MISSED_CONNECT_TIME, SIGNED_TIME, SLOW_ROUND_TRIP, TICK,
    TOLERATED_FAILURES, WINDOW_BYTES, YOUNG_ROUND_TRIPS,
};
use super::outbox::Outbox;
use super::path::Path;
use super::record::{
    ACK_NOW, BARE, DAMAGE, DATAGRAM, INFLOW, MERGING, MISSED, OVERFLOWING, Prefix, is_before,
};
use super::table::{ConnectionCounts, is_lack_of_files};
use super::watchdog::Watchdog;
use super::{Arrival, Context, Route};
use crate::link::{Clock, Connect, Ending, Ends, Interest, Link, Span};

/// All that has to be remembered of a channel with no stream and no frames: how many frames it has sent and
/// received, and the latest generations that this end and the other have opened.
pub(super) type Summary = [u32; 4];

/// What a channel that has frames and no stream is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    Nothing,
    /// Its place in the queue for the table.
    Room,
    /// The end of the pause after a failure.
    Pause,
    /// The end of a pause, after the connect limit of its peer, or of its peer's node, has turned it away.
    ConnectLimit,
    NodeConnectLimit,
    /// The acknowledgement of the frames before number `end`, which have been [forwarded](super::forwarding). If there are none, room to forward some.
    Forwarded {
        end: u32,
    },
}

/// When a frame that is being sent goes to the socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Writing {
    Now,
    /// Now, and the kernel may [merge](super::merging) those that follow.
    Merged,
    /// With those that follow it, when the channel is next flushed.
    Later,
}

pub(super) struct Channel<S> {
    pub route: Route,
    pub outbox: Outbox,
    pub connection: Option<Connection<S>>,
    /// Streams that are not open yet, oldest first. Beside a connection, they are standbys.
    pub connects: Vec<S>,
    pub watchdog: Watchdog,
    pub wait: Wait,
    pub bursts: BurstHistory,
    /// The place within the peer's connect limit. It is held from a first connect until the peer's process
    /// answers, or the attempt is given up.
    ticket: Option<Ticket>,
    /// The place within the connect limit of the peer's node. It is held only until the peer's host is seen
    /// to have taken what was written.
    node_ticket: Option<Ticket>,
    /// The connection is to be closed as soon as that loses nothing.
    pub is_retiring: bool,
    /// Whether an acknowledgement is to leave by the next `gather`, on a frame or else alone.
    pub is_ack_due: bool,
    /// Whether its frames are not to be forwarded, for as long as it stays in the table.
    pub must_connect: bool,
    /// Whether its next frame is likely to be an envelope that cannot wait while the program computes.
    pub expects_envelopes: bool,
    /// What the table last counted for this channel.
    pub counted: ConnectionCounts,
    /// The process's count of uses at this channel's last use, and how long the channel has moved nothing.
    pub last_use: u64,
    pub idle: Duration,
    /// How long ago the channel last left the queue for the table.
    pub time_in_table: Duration,
    /// Since when ticks have passed the channel over, by the running time.
    pub dormant_since: Option<Duration>,
    pub received: u32,
    own_generation: u32,
    peer_generation: u32,
    /// How long an acknowledgement has been owed.
    pub ack_age: Duration,
    /// What the next bare record is to say, besides its acknowledgement.
    due_flags: u32,
    /// The most that it has read at once since the last tick.
    inflow_bytes: usize,
    /// When the channel last made a signed connect, by the running time, unless it has retired a connection
    /// for that since.
    signed_at: Option<Duration>,
}

fn has_two(signs: [bool; 3]) -> bool {
    signs.into_iter().filter(|&sign| sign).count() >= 2
}

impl<S> Channel<S> {
    pub fn new(route: Route, [sent, received, own_generation, peer_generation]: Summary) -> Self {
        Self {
            route,
            outbox: Outbox::starting_at(sent),
            connection: None,
            connects: Vec::new(),
            watchdog: Watchdog::default(),
            wait: Wait::Nothing,
            bursts: BurstHistory::default(),
            ticket: None,
            node_ticket: None,
            is_retiring: false,
            is_ack_due: false,
            must_connect: false,
            expects_envelopes: false,
            counted: ConnectionCounts::default(),
            last_use: 0,
            idle: Duration::ZERO,
            time_in_table: Duration::ZERO,
            dormant_since: Some(Duration::ZERO),
            received,
            own_generation,
            peer_generation,
            ack_age: Duration::ZERO,
            due_flags: 0,
            inflow_bytes: 0,
            signed_at: None,
        }
    }

    pub fn summary(&self) -> Summary {
        [self.outbox.end(), self.received, self.own_generation, self.peer_generation]
    }

    pub fn streams(&self) -> usize {
        usize::from(self.connection.is_some()) + self.connects.len()
    }

    pub fn is_welcomed(&self) -> bool {
        self.connection.as_ref().is_some_and(Connection::is_welcomed)
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(self.wait, Wait::Forwarded { .. })
    }

    /// The number after its last frame that is on its way in an envelope, if any is.
    #[inline]
    pub fn forwarded_end(&self) -> Option<u32> {
        match self.wait {
            Wait::Forwarded { end } if is_before(self.outbox.first, end) => Some(end),
            _ => None,
        }
    }

    /// Whether it has frames, and neither has a stream nor waits to open one.
    pub fn needs_a_way(&self) -> bool {
        self.streams() == 0 && !self.outbox.is_empty() && (self.wait == Wait::Nothing || self.is_forwarded())
    }

    #[inline]
    pub fn is_congested(&self) -> bool {
        let is_waiting = |open: &Connection<S>| open.has_unwritten_frames(&self.outbox);
        self.outbox.bytes >= WINDOW_BYTES
            || self.connection.as_ref().map_or(!self.outbox.is_empty(), is_waiting)
    }

    /// Whether anything is unacknowledged, either way.
    #[inline]
    pub fn is_busy(&self) -> bool {
        !self.outbox.is_empty() || self.owes_ack()
    }

    /// Whether the channel is dormant, and has been used since the last tick that it had.
    #[inline]
    pub fn is_waking(&self) -> bool {
        self.dormant_since.is_some() && (self.idle.is_zero() || self.is_busy())
    }

    /// Whether ticks will have nothing to do for the channel until it is next used.
    pub fn is_quiet<L, C>(&self, cx: &Context<L, C>) -> bool {
        let advice = cx.advice(self.route.peer).get();
        let is_settled = |open: &Connection<S>| {
            let may_return = advice.is_detour() || open.path != Path::Direct;
            !open.flow.awaits_receipt(open.written_bytes)
                && open.datagrams.are_settled()
                && !(may_return && self.idle < advice.return_delay())
        };
        !self.is_busy()
            && !self.idle.is_zero()
            && self.signed_at.is_none()
            && self.connection.as_ref().is_some_and(is_settled)
    }

    /// Whether the node has taken a detour since the connection opened. Each idle connection would otherwise find that out by a
    /// stall of its own, one after another.
    pub fn is_outdated<L, C>(&self, cx: &Context<L, C>) -> bool {
        let advice = cx.advice(self.route.peer).get();
        let is_behind =
            |open: &Connection<S>| advice.version != open.advice_version && advice.path != open.path;
        advice.is_detour() && self.connection.as_ref().is_some_and(is_behind)
    }

    /// Whether an acknowledgement is due, and waits for a frame to ride on. One behind a backlog leaves with that.
    #[inline]
    pub fn is_ack_deferred(&self) -> bool {
        self.is_ack_due
            && self.connection.as_ref().is_some_and(|open| !open.has_unwritten_frames(&self.outbox))
    }

    pub fn owes_ack(&self) -> bool {
        self.connection.as_ref().is_some_and(|open| open.ack != self.received)
    }

    /// Returns whether `source` is kept in place of a copy of the payload.
    #[inline]
    pub fn send(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        header: &Header,
        payload: Span,
        source: Option<(Transfer, At<Region>)>,
        writing: Writing,
    ) -> bool {
        let cargo = Cargo::of(header);
        if writing == Writing::Now && self.suits_datagram(cx, cargo) {
            let record = cx.store.record(&Prefix::unnumbered(*header), payload);
            self.send_datagram(cx, [record].into_iter());
            return false;
        }
        let should_ask = self.outbox.should_ask(header, source.is_some(), &cx.store) || self.is_retiring;
        let flags =
            if should_ask { ACK_NOW } else { 0 } | if writing == Writing::Merged { MERGING } else { 0 };
        self.note_sending(&mut cx.uses);
        cx.expects_datagram &= self.route.lane == Lane::Bulk;
        let prefix = Prefix::new(self.outbox.end(), self.received, flags, *header);
        if let Some(open) = &mut self.connection {
            open.queue_skipped(&self.outbox);
        }
        let Some(open) = self
            .connection
            .as_mut()
            .filter(|open| writing != Writing::Later && !open.has_unwritten_frames(&self.outbox))
        else {
            self.outbox.push(&prefix, payload, cx.running, &mut cx.store);
            return false;
        };
        // The copy comes second, so that it delays nothing.
        let is_written = open.is_proved() && open.write_directly(&mut cx.link, &prefix, payload);
        // Only behind a record that says so. A relay would acknowledge that when it pleased.
        if writing == Writing::Merged && is_written && !open.is_merging && !open.path.is_relayed() {
            cx.link.merge_writes(&mut open.stream, true);
            open.is_merging = true;
        }
        // RDMA's pool is often full, and takes the rest within microseconds.
        let may_stay = is_written || open.is_proved() && open.path == Path::Direct && cx.link.has_rdma();
        let source = source.filter(|(_, At(region, _))| may_stay && !region.is_scattered());
        if let Some((transfer, At(region, offset))) = source {
            let source = Span { region, offset, ..payload };
            self.outbox.push_in_place(&prefix, (transfer, source), cx.running, &mut cx.store);
        } else {
            self.outbox.push(&prefix, payload, cx.running, &mut cx.store);
        }
        if !open.is_proved() {
            open.flush(&mut cx.link, &mut self.outbox, self.received);
        } else if !open.has_unwritten_frames(&self.outbox) {
            (self.is_ack_due, self.ack_age) = (false, Duration::ZERO);
        }
        self.start_loss_timer(cx);
        self.watch(cx);
        source.is_some()
    }

    /// Sends a [batch](super::batch), in one datagram or one write.
    pub fn send_records(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        records: impl ExactSizeIterator<Item = Vec<u8>>,
        cargo: Cargo,
    ) {
        if self.suits_datagram(cx, cargo) {
            return self.send_datagram(cx, records);
        }
        let was_waiting =
            self.connection.as_ref().is_some_and(|open| open.has_unwritten_frames(&self.outbox));
        self.keep_records(cx, records, if self.is_retiring { ACK_NOW } else { 0 });
        if !was_waiting {
            self.write_records(cx);
        }
    }

    /// Numbers records and puts them in the outbox. The last gets `flags`.
    #[inline]
    pub(super) fn keep_records(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        mut records: impl ExactSizeIterator<Item = Vec<u8>>,
        flags: u32,
    ) {
        self.note_sending(&mut cx.uses);
        while let Some(record) = records.next() {
            let flags = if records.len() == 0 { flags } else { 0 };
            self.outbox.push_record(record, (self.received, flags), cx.running, &mut cx.store);
        }
    }

    /// Writes the records that have just been kept, behind any that went as datagrams and may have been lost.
    pub(super) fn write_records(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let Some(open) = &mut self.connection else { return };
        open.queue_skipped(&self.outbox);
        cx.expects_datagram = false;
        self.flush(cx);
        self.start_loss_timer(cx);
        self.watch(cx);
    }

    #[inline]
    fn note_sending(&mut self, uses: &mut u64) {
        if self.outbox.is_empty() {
            self.watchdog = Watchdog::default();
        }
        self.mark_used(uses);
    }

    /// Gives the channel's streams their turn, and returns the bytes that they moved.
    #[inline]
    pub fn serve(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) -> usize {
        let read_bytes = self.receive(cx);
        self.inflow_bytes = self.inflow_bytes.max(read_bytes);
        if self.connection.as_ref().is_some_and(|open| open.datagrams.has_early()) {
            self.take_early_datagrams(cx);
        }
        if !self.connects.is_empty() {
            self.advance_connects(cx);
        }
        let wants_to_write = self.connection.as_ref().is_some_and(|open| open.wants_to_write(&self.outbox));
        // No frame carries the news of a missed datagram, so that cannot wait for one.
        let is_due = wants_to_write && !self.is_ack_deferred() || self.due_flags & MISSED != 0;
        let written_bytes = if is_due { self.flush(cx) } else { 0 };
        if written_bytes > 0 {
            self.start_loss_timer(cx);
        }
        if read_bytes + written_bytes > 0 {
            self.mark_used(&mut cx.uses);
        }
        self.watch(cx);
        read_bytes + written_bytes
    }

    pub fn mark_used(&mut self, uses: &mut u64) {
        *uses += 1;
        (self.last_use, self.idle) = (*uses, Duration::ZERO);
    }

    #[inline]
    fn receive(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) -> usize {
        let Some(open) = &mut self.connection else { return 0 };
        let (mut ack, mut flags, mut has_heard) = (self.outbox.first, 0, false);
        let (was_welcomed, was_proved, age) = (open.is_welcomed(), open.is_proved(), open.flow.age);
        // A frame in the inbox may have the first claim to a posted receive.
        let posted = if cx.inbox.is_empty() { cx.posted.of(self.route) } else { &[] };
        let mut copies = 0;
        let outcome =
            open.read(&mut cx.link, &cx.secret, &mut cx.pool, (self.received, posted), |record: Record| {
                let Prefix { number, flags: its_flags, .. } = record.prefix;
                let is_frame = its_flags & BARE == 0;
                // A connection starts no later than the first frame that is missing, and leaves out none.
                let is_gap = is_frame && is_before(self.received, number);
                if is_gap || is_before(self.outbox.end(), record.prefix.ack) {
                    flags |= DAMAGE;
                }
                if flags & DAMAGE == 0 {
                    (flags, has_heard) = (flags | its_flags, true);
                    ack = if is_before(ack, record.prefix.ack) { record.prefix.ack } else { ack };
                    if is_frame && number == self.received {
                        self.received = self.received.wrapping_add(1);
                        self.expects_envelopes &= record.prefix.header.comm() == CommId::ENVELOPES;
                        cx.inbox.push_back(Arrival::Frame(self.route, record));
                        if its_flags & DATAGRAM != 0 {
                            self.due_flags |= MISSED;
                            copies += 1;
                        }
                    }
                }
            });
        open.datagrams.absent += copies;
        let is_first_record = has_heard && !open.has_heard;
        if is_first_record {
            (open.has_heard, self.watchdog.peer_has_inflow) = (true, flags & INFLOW != 0);
            // A port that was busy shortly before the stall is so for as long as frames stream in, even if no queue can be timed.
            let (port, now) = (cx.port(self.route.peer), cx.clock.now());
            let was_busy = self.watchdog.was_queued || port.calm(now) < self.watchdog.waited() + LINK_TIMEOUT;
            if was_busy && self.watchdog.peer_has_inflow {
                port.note_busy(now.saturating_sub(FLOW_MEMORY));
            }
            if flags & OVERFLOWING != 0 {
                cx.directory.note_overflowing(self.route.peer);
            }
        }
        // If no acknowledgement is owed, the answer is in the stream already. Behind a relay the peer has no other receipt.
        self.is_ack_due |= (flags & ACK_NOW != 0 || open.path.is_relayed()) && open.ack != self.received;
        // The peer may have had all of this end's frames, and then none will carry the first acknowledgement.
        self.is_ack_due |= !was_welcomed && open.is_welcomed();
        if !was_proved && open.is_proved() {
            self.watchdog.note_handshake(age);
            self.watchdog.resume_stall();
            // Only an acknowledgement shows that a repair has worked, and there may be no time to wait for one.
            if self.watchdog.has_failed() && !self.outbox.is_empty() {
                self.due_flags |= ACK_NOW;
            }
            self.watchdog.note_answer(cx.link.average_round_trip(&mut open.stream).unwrap_or_default());
            // Standbys would open before the first frame's receipt comes, and replace a connection that has
            // just answered.
            self.connects.drain(..).for_each(|stream| cx.link.close(stream, Ending::Abort));
        }
        if flags & MERGING != 0 {
            cx.link.acknowledge_now(&mut open.stream);
        }
        if flags & MISSED != 0 {
            open.datagrams.note_miss(cx.running, cx.bundles.as_deref_mut());
            open.loss_timer.note_miss();
            cx.loss_clock.has_lost = true;
        }
        self.take_ack(cx, ack, is_first_record);
        if self.ticket.is_some() && self.is_welcomed() {
            self.vouch(cx);
            self.leave_connect_limits(cx);
        }
        match outcome {
            _ if flags & DAMAGE != 0 => self.lose_connection(cx, End::Damaged),
            Ok(bytes) => return bytes,
            Err(end) => self.lose_connection(cx, end),
        }
        0
    }

    /// Lets go of the frames before number `ack`.
    #[inline]
    pub fn take_ack(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        ack: u32,
        is_first_record: bool,
    ) {
        if let Some(open) = self.connection.as_mut().filter(|_| is_before(self.outbox.first, ack)) {
            let kept_bytes = self.outbox.bytes;
            open.skip_to(ack, &self.outbox);
            self.outbox.release(ack, &mut cx.store);
            let (bytes, wait) = (kept_bytes - self.outbox.bytes, self.watchdog.waited());
            if self.watchdog.is_old_news(ack) && !self.outbox.is_empty() {
                return;
            }
            // A connection's first acknowledgement is for what an earlier one has carried.
            if !is_first_record {
                Self::note_delivery(cx, self.route, open, bytes, wait);
            }
            if self.watchdog.has_failed() && !wait.is_zero() {
                cx.budget(self.route.peer).refund();
            }
            self.watchdog = Watchdog::default();
            self.drop_connects(&mut cx.link);
        }
    }

    /// So many `bytes` have arrived after a stall of `wait`. Any two of three signs show a busy port: a queue, large packets, and
    /// a longer wait than a few losses or the round trip allow.
    #[inline]
    fn note_delivery(
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        route: Route,
        open: &mut Connection<S>,
        bytes: usize,
        wait: Duration,
    ) {
        if wait <= TICK || open.path != Path::Direct {
            return;
        }
        let (round_trip, now) = (cx.link.average_round_trip(&mut open.stream), cx.clock.now());
        let is_long = wait >= HURRY_AFTER || round_trip > Some(SLOW_ROUND_TRIP);
        if has_two([cx.port(route.peer).time(round_trip), bytes >= BULK_BYTES, is_long]) {
            [cx.me, route.peer].into_iter().for_each(|end| cx.port(end).note_busy(now));
            // TCP passes, but the answer to a test or a check may come too late.
            cx.reach().note_pass(route.peer, now);
        }
    }

    /// Writes what waits, with an acknowledgement if one is due, and returns how many bytes that was.
    pub fn flush(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) -> usize {
        let Some(open) = &mut self.connection else { return 0 };
        let mut bytes = 0;
        if open.has_writable_frames(&self.outbox) {
            bytes += open.flush(&mut cx.link, &mut self.outbox, self.received);
            if open.has_unwritten_frames(&self.outbox) {
                return bytes;
            }
            self.is_ack_due &= open.ack != self.received;
        }
        if self.is_ack_due || self.due_flags != 0 {
            let has_inflow = !open.has_heard && cx.has_busy_port(cx.me);
            let flags = self.due_flags | cx.overflow_flag() | if has_inflow { INFLOW } else { 0 };
            open.queue_bare(self.received, flags);
            (self.is_ack_due, self.due_flags) = (false, 0);
        }
        if open.ack == self.received {
            self.ack_age = Duration::ZERO;
        }
        bytes + open.flush(&mut cx.link, &mut self.outbox, self.received)
    }

    /// Tells the link what the connection waits for. Frames can wait for the caller, but a handshake cannot, nor the
    /// first frame after it, which may be a repair that is running out of time.
    #[inline]
    pub fn watch(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let is_deferred = self.is_ack_deferred();
        let Some(open) = &mut self.connection else { return };
        let write = open.wants_to_write(&self.outbox) && !is_deferred;
        let is_urgent = !open.has_heard || self.is_retiring || self.expects_envelopes;
        let interest = Interest { write, is_urgent, is_full: false };
        if cx.link.watch(&mut open.stream, self.route.tag(), interest).is_err() {
            self.lose_connection(cx, End::Closed);
        }
    }

    /// Asks the peer for an acknowledgement, behind the frames that wait.
    pub fn probe(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        if let Some(open) = &mut self.connection {
            open.queue_skipped(&self.outbox);
            self.due_flags |= ACK_NOW;
            self.flush(cx);
            self.watch(cx);
        }
    }

    #[cold]
    fn lose_connection(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, end: End) {
        let Some(mut open) = self.connection.take() else { return };
        // The peer cannot otherwise tell damage from a reset. If this is lost, only its error's words suffer.
        if end == End::Damaged && open.queue_bare(self.received, DAMAGE) {
            open.flush(&mut cx.link, &mut self.outbox, self.received);
        }
        // A turn at a full relay may end before a tick has seen it.
        if end != End::Damaged && self.inflow_bytes > 0 && open.path.is_relayed() {
            cx.reach().note_relayed(self.route.peer, cx.clock.now());
        }
        self.watchdog.note_failure(end == End::Damaged);
        // One failure calls for no pause.
        if self.connects.is_empty() && !(open.is_welcomed() && self.watchdog.failures == 1) {
            self.wait = Wait::Pause;
        }
        cx.link.close(open.stream, Ending::Abort);
        (self.is_ack_due, self.is_retiring) = (false, false);
    }

    /// Starts one more connect.
    pub fn connect(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let connect = self.watchdog.next_connect();
        if connect == Connect::Signed {
            self.signed_at = Some(cx.running);
        }
        if self.connects.len() == CONNECTS {
            cx.link.close(self.connects.remove(1), Ending::Abort);
        }
        match cx.link.connect(self.route.peer, self.route.lane, connect) {
            Ok(mut stream) => match cx.link.watch(&mut stream, self.route.tag(), Interest::urgent(true)) {
                Ok(()) => self.connects.push(stream),
                Err(error) => {
                    cx.link.close(stream, Ending::Abort);
                    self.fail_connect(error.kind());
                }
            },
            Err(error) => {
                cx.lacks_files |= is_lack_of_files(&error);
                self.fail_connect(error.kind());
            }
        }
    }

    fn fail_connect(&mut self, error: ErrorKind) {
        self.watchdog.was_refused = error == ErrorKind::ConnectionRefused;
        self.watchdog.has_lost_packets = true;
        if self.streams() == 0 {
            self.wait = Wait::Pause;
        }
    }

    /// The first connect to open becomes the connection, unless there is one that has come back to life.
    ///
    /// Where the link is merely full, the standby's SYN has queued behind the connection's data, whose
    /// receipt therefore comes first. So frames are sent again only once a new flow has been seen to overtake
    /// the old.
    #[cold]
    fn advance_connects(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let mut index = 0;
        loop {
            match self.connects.get_mut(index).map(|stream| cx.link.is_open(stream)) {
                None => return,
                Some(Ok(true)) => break,
                Some(Ok(false)) => index += 1,
                Some(Err(error)) => {
                    cx.link.close(self.connects.remove(index), Ending::Abort);
                    self.fail_connect(error.kind());
                }
            }
        }
        let mut stream = self.connects.remove(index);
        self.drop_connects(&mut cx.link);
        let ends = match cx.link.addresses(&mut stream) {
            Ok([initiator, listener]) => Ends { initiator, listener },
            Err(error) => {
                cx.link.close(stream, Ending::Abort);
                return self.fail_connect(error.kind());
            }
        };
        (self.watchdog.held_back, self.watchdog.was_connecting) = Default::default();
        let round_trip = self.time_connect(cx, &mut stream, index > 0);
        if let Some(open) = &mut self.connection {
            let receipt = cx.link.receipt(&mut open.stream);
            if open.observe(receipt) {
                self.watchdog.credit(&open.flow, open.is_proved());
                return cx.link.close(stream, Ending::Abort);
            }
            // A successor would begin the first round trips again, or fill a busy port further with the same frames.
            let is_busy = self.watchdog.was_queued || cx.has_busy_port(self.route.peer);
            if cx.running < open.opened_at + round_trip * YOUNG_ROUND_TRIPS
                || is_busy && open.flow.silence.max(self.watchdog.stall) < CROWDED_TIMEOUT
            {
                return cx.link.close(stream, Ending::Abort);
            }
            self.watchdog.note_replacement(self.watchdog.peer_has_inflow);
        }
        let mut path = Path::Direct;
        // Only a trial may end a fallback to TCP. A handshake would wait behind all that the provider has yet to deliver.
        if cx.link.has_rdma() && matches!(cx.advice(self.route.peer).get().path, Path::Rail(_)) {
            cx.link.decline_rdma(&mut stream);
            path = Path::Rail(cx.directory.rail(self.route.peer) as u8);
        }
        self.greet(cx, stream, ends, path);
    }

    /// Makes a stream that this end has opened the connection.
    fn greet(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        stream: S,
        ends: Ends,
        path: Path,
    ) {
        // A path that has passed its trial wins against the standbys that the peer has opened meanwhile.
        // A return also wins against the detour that the peer takes again, if the reset of the old one reaches it first.
        let lead =
            if ends == Ends::AFTER_TRIAL { TOLERATED_FAILURES + u32::from(path == Path::Direct) } else { 1 };
        self.own_generation = self.own_generation.max(self.peer_generation) + lead;
        let (Route { peer, lane }, generation) = (self.route, self.own_generation);
        let hello =
            Hello::new(&cx.secret, Claim { from: cx.me, to: peer, lane, generation, trial: None }, ends);
        self.adopt(cx, (stream, path), self.own_generation, Greeting::new(hello, true));
    }

    /// Makes a stream whose trial has passed the connection.
    pub fn move_to(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, stream: S, path: Path) {
        self.drop_connects(&mut cx.link);
        self.leave_connect_limits(cx);
        self.watchdog.note_replacement(true);
        self.greet(cx, stream, Ends::AFTER_TRIAL, path);
        self.flush(cx);
        self.watch(cx);
    }

    /// Returns the round trip of a connect that has just opened. Any two of three signs show a busy port: a queue, a slow answer, and
    /// load: earlier signs, large frames at either end, or a lost connect that this one `has_overtaken`.
    fn time_connect(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        connect: &mut S,
        has_overtaken: bool,
    ) -> Duration {
        let earlier = self.connection.as_mut().and_then(|open| cx.link.round_trip(&mut open.stream));
        let latest = cx.link.round_trip(connect).or_else(|| cx.link.average_round_trip(connect));
        let (port, round_trip) = (cx.port(self.route.peer), latest.unwrap_or_default());
        port.time(earlier);
        self.watchdog.was_queued = port.time(latest);
        let was_busy = port.calm(cx.clock.now()) < LINK_TIMEOUT;
        let is_loaded = was_busy || has_overtaken || self.watchdog.peer_has_inflow || cx.has_busy_port(cx.me);
        if has_two([self.watchdog.was_queued, round_trip > SLOW_ROUND_TRIP, is_loaded]) {
            port.note_busy(cx.clock.now());
        }
        self.watchdog.note_answer(round_trip);
        round_trip
    }

    /// Takes a stream whose hello is the job's, or hangs up on it.
    pub fn accept(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        (mut stream, path): (S, Path),
        hello: &Hello,
        generation: u32,
    ) -> bool {
        let is_superseded = self.supersedes(cx.me, generation);
        self.peer_generation = self.peer_generation.max(generation);
        if is_superseded {
            cx.link.close(stream, Ending::Abort);
            return false;
        }
        self.watchdog.note_answer(cx.link.average_round_trip(&mut stream).unwrap_or_default());
        // Two connects that have crossed say nothing against the link.
        if let Some(open) = self.connection.as_ref().filter(|open| open.generation != generation) {
            self.watchdog.note_replacement(open.flow.has_carried_bulk());
        }
        self.drop_connects(&mut cx.link);
        self.leave_connect_limits(cx);
        // A tunnel's other end is the relay, as its trial has told the link.
        if !path.is_relayed() {
            stream = cx.link.identify(stream, self.route.peer, self.route.lane);
        }
        let round_trip = cx.link.round_trip(&mut stream).filter(|_| path == Path::Direct);
        cx.port(self.route.peer).time(round_trip);
        self.adopt(cx, (stream, path), generation, Greeting::new(*hello, false));
        // The welcome leaves alone. It is shorter than the hello, so a link that passed that does not lose it for its size.
        self.flush(cx);
        self.is_ack_due = true;
        self.flush(cx);
        self.watch(cx);
        true
    }

    /// Whether the channel has something better than the peer's connection of this `generation`.
    pub fn supersedes(&self, me: Process, generation: u32) -> bool {
        // Both ends rank two connections alike: the later generation wins, and of two that crossed, the lower process's.
        let wins = |open: &Connection<S>| (generation, me) > (open.generation, self.route.peer);
        generation <= self.peer_generation || !self.connection.as_ref().is_none_or(wins)
    }

    fn adopt(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        (stream, path): (S, Path),
        generation: u32,
        greeting: Greeting,
    ) {
        let mut connection = Connection::new(
            stream,
            generation,
            greeting,
            &cx.secret,
            &self.outbox,
            self.received,
            cx.running,
        );
        (connection.path, connection.advice_version) = (path, cx.advice(self.route.peer).get().version);
        if path != Path::Direct {
            // This calls off a standby that is already planned.
            self.watchdog.since_connect = Duration::ZERO;
        }
        // The new connection starts at the oldest frame, and writes from the outbox alone.
        self.outbox.copy_payloads(&mut cx.store);
        if let Some(old) = self.connection.replace(connection) {
            if old.is_proved() {
                self.watchdog.put_stall_aside();
            }
            cx.link.close(old.stream, Ending::Abort);
        }
        (self.wait, self.is_ack_due, self.is_retiring) = (Wait::Nothing, false, false);
        (self.watchdog.was_refused, self.watchdog.held_back) = Default::default();
        self.mark_used(&mut cx.uses);
    }

    #[inline]
    fn drop_connects(&mut self, link: &mut impl Link<Stream = S>) {
        while let Some(stream) = self.connects.pop() {
            link.close(stream, Ending::Abort);
        }
    }

    /// Asks the connect limits for leave to connect, and returns what the channel has to wait for.
    pub fn enter_connect_limits(&mut self, cx: &Context<impl Link, impl Clock>) -> Wait {
        if cx.is_local(self.route.peer) {
            return Wait::Nothing;
        }
        let (nodes, now) = (cx.directory.nodes().len(), cx.clock.now());
        self.ticket = cx.connect_limit(self.route).enter(nodes, now);
        if self.ticket.is_none() {
            return Wait::ConnectLimit;
        }
        self.node_ticket = cx.node_connect_limit(self.route).enter(nodes, now);
        if self.node_ticket.is_none() && self.watchdog.can_wait_at_node(cx.has_patchy_ports(self.route)) {
            self.leave_connect_limits(cx);
            return Wait::NodeConnectLimit;
        }
        Wait::Nothing
    }

    /// Tells those who wait that the peer's host answers, and lets the next of them try its node.
    fn vouch(&mut self, cx: &Context<impl Link, impl Clock>) {
        let now = cx.clock.now();
        cx.connect_limit(self.route).vouch(now);
        if let Some(ticket) = self.node_ticket.take() {
            cx.node_connect_limit(self.route).vouch(now);
            cx.node_connect_limit(self.route).leave(ticket);
        }
    }

    pub fn leave_connect_limits(&mut self, cx: &Context<impl Link, impl Clock>) {
        if let Some(ticket) = self.ticket.take() {
            cx.connect_limit(self.route).leave(ticket);
        }
        if let Some(ticket) = self.node_ticket.take() {
            cx.node_connect_limit(self.route).leave(ticket);
        }
    }

    /// Whether closing the connection would make neither end send anything again.
    pub fn is_at_rest(&self) -> bool {
        self.outbox.is_empty()
            && self.connection.as_ref().is_some_and(|open| open.has_heard && open.is_between_records())
    }

    /// Closes every stream, after a last acknowledgement if one is owed. The frames stay.
    pub fn hang_up(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        self.is_ack_due |= self.owes_ack();
        self.flush(cx);
        if let Some(open) = self.connection.take() {
            open.close(&mut cx.link);
        }
        self.abort(cx);
    }

    /// Closes every stream at once. The frames stay.
    pub fn abort(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        if let Some(open) = self.connection.take() {
            if open.flow.is_silent() {
                self.watchdog.note_failure(false);
            }
            cx.link.close(open.stream, Ending::Abort);
        }
        self.drop_connects(&mut cx.link);
        (self.is_ack_due, self.is_retiring) = (false, false);
    }

    /// Whether the peer's host has taken all that it will, so that only its process can be waited for. Before the
    /// handshake it has no frame at all, so the process is given as long as a link would be.
    pub fn is_up_to_peer(&mut self, link: &mut impl Link<Stream = S>) -> bool {
        let has_waited = self.idle >= LINK_TIMEOUT;
        self.connection.as_mut().filter(|open| open.is_proved() || has_waited).is_some_and(|open| {
            let receipt = link.receipt(&mut open.stream);
            receipt.undelivered_bytes == 0 && !open.wants_to_write(&self.outbox)
                || receipt.zero_window_age.is_some()
        })
    }

    /// Lets `step` of running time pass, and says whether a standby connection should be opened.
    pub fn tick(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, step: Duration) -> bool {
        self.check_fallback(cx);
        if cx.is_local(self.route.peer) {
            // Envelopes from this node say nothing of its links.
            self.inflow_bytes = 0;
        }
        (self.idle, self.time_in_table) = (self.idle + step, self.time_in_table + step);
        if let Some(open) = &self.connection {
            if self.inflow_bytes > 0 && !open.is_between_records() {
                // Behind a relay, the peer hears only in this way that a long frame is getting through.
                self.is_ack_due |= open.path.is_relayed();
                cx.reach().note_pass(self.route.peer, cx.clock.now());
            }
            if self.inflow_bytes > 0 && open.path.is_relayed() {
                cx.reach().note_relayed(self.route.peer, cx.clock.now());
            }
            if self.is_outdated(cx) && self.outbox.is_empty() && self.inflow_bytes == 0 {
                self.hang_up(cx);
            }
        }
        if std::mem::take(&mut self.inflow_bytes) >= BULK_BYTES {
            cx.port(cx.me).note_busy(cx.clock.now());
        }
        self.ack_age = if self.owes_ack() { self.ack_age + step } else { Duration::ZERO };
        if self.ack_age >= ACK_DELAY {
            self.is_ack_due = true;
        }
        if self.signed_at.take_if(|&mut time| cx.running >= time + SIGNED_TIME).is_some() {
            self.is_retiring = self.connection.is_some();
        }
        if (self.watchdog.has_failed() || !self.connects.is_empty()) && !self.outbox.is_empty() {
            // An answer that this process has had no time to read must pass neither for a loss nor for a paused peer.
            self.serve(cx);
        }
        if self.outbox.is_empty() {
            // The host would go on trying to deliver acknowledgements for a quarter of an hour.
            if let Some(open) = &mut self.connection
                && open.flow.silence_after(step, open.written_bytes, || cx.link.receipt(&mut open.stream))
                    >= LINK_TIMEOUT + LONGEST_ROUND_TRIP
            {
                self.abort(cx);
            }
            return false;
        }
        if self.wait == Wait::Room {
            self.watchdog.wait_for_room(step);
            return false;
        }
        if !self.watchdog.elapse(step, self.connection.as_mut().map(|open| &mut open.flow)) {
            return false;
        }
        self.watchdog.note_silence(step, cx.reach().silence(self.route.peer));
        let now = cx.clock.now();
        if let Some(open) = &mut self.connection {
            let receipt = cx.link.receipt(&mut open.stream);
            let (works, wait) =
                (open.observe(receipt), self.watchdog.waited() - step.min(self.watchdog.waited()));
            if !works && !self.watchdog.has_failed() {
                self.watchdog.taken_end = Some(open.first_untaken(&self.outbox, receipt));
            }
            let wants_probe = open.flow.wants_probe(step, receipt);
            if self.watchdog.credit(&open.flow, open.is_proved()) {
                Self::note_delivery(cx, self.route, open, open.flow.fresh_bytes as usize, wait);
                if self.ticket.is_some() {
                    self.vouch(cx);
                }
            }
            if works {
                self.drop_connects(&mut cx.link);
            }
            if wants_probe {
                self.probe(cx);
            }
        } else if self.wait == Wait::ConnectLimit && cx.connect_limit(self.route).is_vouched(now) {
            self.watchdog.restart(Duration::ZERO);
        } else if self.wait == Wait::NodeConnectLimit {
            if cx.node_connect_limit(self.route).is_vouched(now) && !cx.has_patchy_ports(self.route) {
                self.watchdog.wait_at_node(cx.has_busy_port(self.route.peer));
            }
        } else if self.watchdog.since_connect >= MISSED_CONNECT_TIME
            && !self.connects.is_empty()
            && !cx.is_local(self.route.peer)
        {
            cx.node_connect_limit(self.route).note_miss();
        }
        let is_connecting = !self.connects.is_empty();
        self.watchdog.has_lost_packets |= std::mem::replace(&mut self.watchdog.was_connecting, is_connecting)
            && is_connecting
            || self.connection.as_ref().is_some_and(|open| open.is_unanswered);
        self.watchdog.note_calm(cx.port(self.route.peer).calm(now));
        self.report_if_due(cx);
        let is_dear = self.outbox.lengths().take(2).any(|bytes| bytes > CHEAP_FRAME_BYTES);
        let flow = self.connection.as_ref().map(|open| &open.flow);
        // A link that drops only large packets would open the standby, which would end the detour.
        let keeps_detour = cx.advice(self.route.peer).get().is_detour()
            && !self.is_crowded(cx)
            && self.watchdog.since_connect.min(flow.map_or(Duration::MAX, |it| it.silence)) < HURRY_AFTER;
        self.streams() > 0
            && !keeps_detour
            && self.watchdog.wants_standby(flow, is_dear, !self.connects.is_empty())
    }

    pub fn report_if_due(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        if self.watchdog.should_report() && !self.has_only_envelopes() {
            let comms = self.outbox.comms_sent_by(cx.running.saturating_sub(LINK_TIMEOUT));
            let (peer, is_damaged) = (self.route.peer, self.watchdog.is_damaged());
            cx.inbox.push_back(Arrival::Broken { peer, comms, is_damaged });
        }
    }

    /// Whether the channel has had its turn in the table, and has got nowhere. A stuck one is not idle, since
    /// it keeps reconnecting.
    pub fn has_wasted_its_turn(&self, running: Duration) -> bool {
        let is_stuck = !self.outbox.is_empty() && self.watchdog.has_failed();
        self.idle + (running - self.dormant_since.unwrap_or(running)) >= EVICTION_TIMEOUT
            || is_stuck && self.time_in_table.min(self.watchdog.stall) >= EVICTION_TIMEOUT
    }

    /// Drops the frames, and every stream.
    pub fn abandon(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        self.abort(cx);
        self.outbox.release(self.outbox.end(), &mut cx.store);
    }
}
