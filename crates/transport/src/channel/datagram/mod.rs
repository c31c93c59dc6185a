//! A short cut for the frames of small collectives, halos and one-sided calls: a datagram beside the connection.
//!
//! The datagram holds the very record that the connection would have carried. The connection passes over that record,
//! and goes back for it if no acknowledgement has come when the [loss timer](super::loss_timer) runs out, or before it
//! writes a later frame. The receiver takes each number once, from whichever brings it first.
//!
//! ```text
//! sender                              receiver
//! datagram 5     -------------------> delivers 5
//! datagram 6     ---x
//! (loss timer)
//! connection: 6  -------------------> delivers 6
//!                <------------------- connection: MISSED
//! ```
//!
//! No peer is more than one call ahead in a collective, and a message goes this way only in answer to a frame from its
//! receiver. So these datagrams need no congestion control. A connection
//! whose datagrams are often missed goes without them for a while.

mod cipher;

use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::{Header, Process};

pub(super) use self::cipher::Cipher;
pub(crate) use self::cipher::job_tag;
use super::connection::Connection;
use super::flood::Writing;
use super::limits::{
    DATAGRAM_PAUSE, DATAGRAMS_PER_ACK, DATAGRAMS_PER_MISS, DIALOGUE_FRAMES, EARLY_DATAGRAMS,
    TOLERATED_MISSES, UNASKED_DATAGRAMS,
};
use super::path::Path;
use super::record::{ACK_NOW, DATAGRAM, Prefix, is_before};
use super::state::Channel;
use super::{Arrival, Channels, Context, Route};
use crate::directory::MacTag;
use crate::link::{Clock, DATAGRAM_BYTES, Link, ORDINARY_DATAGRAM_BYTES, Span};

/// What a connection knows of the datagrams beside it.
#[derive(Default)]
pub(super) struct Datagrams {
    /// The MAC of its hello, which no other connection has.
    connection: MacTag,
    /// How many of the latest frames it has passed over. Some may have been acknowledged since.
    pub skipped: u32,
    /// Frames that have overtaken earlier ones.
    early: Vec<(Prefix, Vec<u8>)>,
    /// Each miss adds [`DATAGRAMS_PER_MISS`], and each datagram takes one off.
    miss_debt: u32,
    /// It sends none before this running time.
    paused_until: Duration,
    /// The same for those that need jumbo packets. One failure is enough: the path may not carry them, or they may have
    /// filled the peer's socket.
    jumbos_paused_until: Duration,
    /// Whether it has sent any since the last tick.
    has_sent: bool,
    /// How much the connection had written at the last tick, if it had sent datagrams before that.
    awaited_bytes: Option<u64>,
    /// The peer's datagrams whose copies came first, less those that arrived and were of no use.
    pub absent: i32,
    /// How many were absent at the last tick.
    overdue: i32,
}

impl Datagrams {
    pub fn beside(connection: MacTag) -> Self {
        Self { connection, ..Self::default() }
    }

    /// The peer has needed the connection's copy of a datagram.
    #[cold]
    pub fn note_miss(&mut self, running: Duration) {
        self.jumbos_paused_until = running + DATAGRAM_PAUSE;
        self.miss_debt += DATAGRAMS_PER_MISS;
        if self.miss_debt > TOLERATED_MISSES * DATAGRAMS_PER_MISS {
            (self.miss_debt, self.paused_until) = (0, running + DATAGRAM_PAUSE);
        }
    }

    /// For each tick. A datagram may only be late or unread, so it is lost once it has been absent for a whole tick.
    fn take_losses(&mut self) -> u32 {
        let lost = self.absent.clamp(0, self.overdue);
        self.absent = (self.absent - lost).max(0);
        self.overdue = self.absent;
        lost as u32
    }

    #[inline]
    pub fn has_early(&self) -> bool {
        !self.early.is_empty()
    }
}

impl<S> Channel<S> {
    /// Sends a frame as a datagram if that suits it, and returns whether it did.
    #[inline]
    pub(super) fn try_datagram(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        flags: u32,
        header: &Header,
        payload: Span,
        writing: Writing,
    ) -> bool {
        let bytes = cipher::FRAMING_BYTES + payload.bytes;
        let is_jumbo = bytes > ORDINARY_DATAGRAM_BYTES;
        let suits = self.route.lane == Lane::Small
            && bytes <= DATAGRAM_BYTES
            && (header.is_collective()
                || header.may_be_in_dialogue()
                    && !is_jumbo
                    && writing == Writing::Now
                    && self.is_in_dialogue());
        let is_ready = |open: &&mut Connection<S>| {
            suits
                && !self.is_retiring
                && open.has_heard
                && open.path == Path::Direct
                && !cx.advice(self.route.peer).get().is_detour()
                && !open.wants_to_write(&self.outbox)
                && open.datagrams.paused_until <= cx.running
                && (!is_jumbo || open.datagrams.jumbos_paused_until <= cx.running)
                // After a lone frame no acknowledgement would come in time, and the copy would always follow.
                && open.loss_timer.is_recent(&cx.loss_clock)
        };
        let Some(open) = self.connection.as_mut().filter(is_ready) else { return false };
        let number = self.outbox.end();
        let skipped = open.datagrams.skipped.min(number.wrapping_sub(self.outbox.first)) + 1;
        let flags = flags | DATAGRAM | if skipped.is_multiple_of(DATAGRAMS_PER_ACK) { ACK_NOW } else { 0 };
        let prefix = Prefix::new(number, self.received, flags, *header);
        let datagram = cx.cipher.encrypt(&open.datagrams.connection, &prefix, payload, &mut cx.datagram_room);
        if !cx.link.send_datagram(&mut open.stream, self.route.peer, datagram) {
            open.datagrams.jumbos_paused_until = cx.running + DATAGRAM_PAUSE;
            return false;
        }
        self.outbox.push(&prefix, payload, cx.running, &mut cx.store);
        open.skip_to(self.outbox.end(), &self.outbox);
        (open.datagrams.skipped, open.datagrams.has_sent) = (skipped, true);
        open.datagrams.miss_debt = open.datagrams.miss_debt.saturating_sub(1);
        (open.ack, self.is_ack_due, self.ack_age) = (self.received, false, Duration::ZERO);
        cx.expects_datagram = true;
        true
    }

    /// Whether the peer's frames keep acknowledging this end's, as in a halo exchange. That bounds what is in flight.
    fn is_in_dialogue(&self) -> bool {
        let unacknowledged = self.outbox.end().wrapping_sub(self.outbox.first);
        let follows_datagram = self.connection.as_ref().is_some_and(|open| open.datagrams.skipped > 0);
        unacknowledged < DIALOGUE_FRAMES && (self.owes_ack() || follows_datagram)
    }

    /// Delivers a datagram's frame if it is the next. Whatever is dropped here comes by the connection.
    #[inline]
    fn take_datagram(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        prefix: Prefix,
        payload: &[u8],
    ) {
        let Some(open) = &mut self.connection else { return };
        if is_before(prefix.number, self.received) || is_before(self.outbox.end(), prefix.ack) {
            open.datagrams.absent -= 1;
            return;
        }
        if prefix.number != self.received || !open.admits_datagram() {
            if open.datagrams.early.len() < EARLY_DATAGRAMS {
                open.datagrams.early.push((prefix, payload.to_vec()));
            } else {
                open.datagrams.absent -= 1;
            }
            return;
        }
        let Some(record) = cx.pool.record_of(prefix, payload) else {
            open.datagrams.absent -= 1;
            return;
        };
        cx.inbox.push_back(Arrival::Frame(self.route, record));
        self.received = self.received.wrapping_add(1);
        self.is_ack_due |= prefix.flags & ACK_NOW != 0;
        self.mark_used(&mut cx.uses);
        self.take_ack(cx, prefix.ack, false);
    }

    /// Delivers the datagrams that were waiting for an earlier frame.
    #[cold]
    pub(super) fn take_early_datagrams(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        while let Some(open) = self.connection.as_mut().filter(|open| open.admits_datagram())
            && let early = &mut open.datagrams.early
            && let Some(index) = early.iter().position(|(prefix, _)| !is_before(self.received, prefix.number))
        {
            let (prefix, payload) = early.swap_remove(index);
            self.take_datagram(cx, prefix, &payload);
        }
    }

    /// At each tick, has a connection that datagrams have left idle carry something. If that has not arrived by the next,
    /// the frames go back to the connection, where the watchdog sees them stall. So a connection that is stuck is
    /// repaired or reported before a lost datagram needs it.
    pub(super) fn check_fallback(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let Some(open) = &mut self.connection else { return };
        if let lost @ 1.. = open.datagrams.take_losses() {
            cx.note_losses(self.route.peer, lost);
        }
        if let Some(bytes) = open.datagrams.awaited_bytes.take()
            && cx.link.receipt(&mut open.stream).undelivered_bytes as u64 > open.written_bytes - bytes
        {
            open.datagrams.paused_until = cx.running + DATAGRAM_PAUSE;
        }
        if std::mem::take(&mut open.datagrams.has_sent) {
            if !open.queue_skipped(&self.outbox) {
                open.queue_bare(self.received, 0);
            }
            open.flush(&mut cx.link, &mut self.outbox, self.received);
            open.datagrams.awaited_bytes = Some(open.written_bytes);
            self.watch(cx);
        }
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Like [`read_datagram`](Self::read_datagram), for a process that polls. One that keeps finding them so has no use
    /// for the link's announcements.
    #[inline]
    pub(super) fn read_unasked_datagram(&mut self) -> bool {
        let has_read = self.read_datagram();
        self.unasked_datagrams = self.unasked_datagrams.saturating_add(has_read.into());
        if !has_read && self.are_datagrams_announced && self.unasked_datagrams >= UNASKED_DATAGRAMS {
            self.are_datagrams_announced = self.cx.link.announce_datagrams(false);
        }
        has_read
    }

    /// See [`Transport::note_received`](shoal_wire::Transport::note_received). It spares datagrams that go only one way
    /// their acknowledgements.
    pub fn note_received(&mut self, peer: Process, picks: &dyn Fn(&Header) -> bool) {
        self.update(Route { peer, lane: Lane::Small }, |channel, cx| {
            if channel.connection.as_ref().is_some_and(|open| open.datagrams.skipped > 0)
                && let Some(index) = { channel.outbox.headers().rposition(|header| picks(&header)) }
            {
                channel.take_ack(cx, channel.outbox.first.wrapping_add(index as u32 + 1), false);
            }
        });
    }

    pub(super) fn announce_datagrams(&mut self) {
        self.unasked_datagrams = 0;
        if !self.are_datagrams_announced {
            self.are_datagrams_announced = self.cx.link.announce_datagrams(true);
        }
    }

    /// Takes in one datagram. False if there was none.
    #[inline]
    pub(super) fn read_datagram(&mut self) -> bool {
        let Some(bytes) = self.cx.link.read_datagram(&mut self.cx.datagram_room) else { return false };
        let mut room = std::mem::take(&mut self.cx.datagram_room);
        if let Some(peer) = Cipher::sender(&room[..bytes]) {
            self.update(Route { peer, lane: Lane::Small }, |channel, cx| {
                let Some(open) = &channel.connection else { return };
                let has_early = open.datagrams.has_early();
                if let Some((prefix, payload)) =
                    cx.cipher.decrypt(&open.datagrams.connection, &mut room[..bytes])
                {
                    channel.take_datagram(cx, prefix, payload);
                    cx.expects_datagram = true;
                }
                if has_early {
                    channel.take_early_datagrams(cx);
                }
            });
        }
        self.cx.datagram_room = room;
        true
    }
}
