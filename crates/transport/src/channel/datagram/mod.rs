//! A short cut for the frames of small collectives, halos and one-sided calls: a datagram beside the connection.
//!
//! The datagram holds the very records that the connection would have carried. The connection passes over those records,
//! and goes back for them if no acknowledgement has come when the [loss timer](super::loss_timer) runs out, or before it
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
use zerocopy::FromBytes;

pub(super) use self::cipher::Cipher;
pub(crate) use self::cipher::job_tag;
use super::bundle::Bundles;
use super::connection::Connection;
use super::limits::{
    DATAGRAM_PAUSE, DATAGRAMS_PER_ACK, DATAGRAMS_PER_MISS, DIALOGUE_BYTES, DIALOGUE_DATAGRAMS,
    EARLY_DATAGRAMS, TICK, TOLERATED_MISSES, UNASKED_DATAGRAMS,
};
use super::loss_timer::LossCount;
use super::path::Path;
use super::record::{ACK_NOW, DATAGRAM, PREFIX_BYTES, Prefix, is_before};
use super::state::Channel;
use super::{Arrival, Channels, Context, Route};
use crate::directory::MacTag;
use crate::link::{Clock, DATAGRAM_BYTES, Link, ORDINARY_DATAGRAM_BYTES};

/// What some frames that leave together come to, as far as that decides whether they may be a datagram.
#[derive(Clone, Copy, Default)]
pub(super) struct Cargo {
    pub frames: u32,
    /// The size of their records.
    pub bytes: usize,
    /// Whether any is not a collective's, so that only a dialogue bounds how many are in flight.
    needs_dialogue: bool,
    pub needs_connection: bool,
}

impl Cargo {
    #[inline]
    pub fn of(header: &Header) -> Self {
        let mut cargo = Self::default();
        cargo.add(header);
        cargo
    }

    #[inline]
    pub fn add(&mut self, header: &Header) {
        self.frames += 1;
        self.bytes += PREFIX_BYTES + header.length();
        if !header.is_collective() {
            self.needs_dialogue = true;
            self.needs_connection |= !header.may_be_in_dialogue();
        }
    }
}

/// What a connection knows of the datagrams beside it.
#[derive(Default)]
pub(super) struct Datagrams {
    /// The MAC of its hello, which no other connection has.
    connection: MacTag,
    /// How many of the latest frames it has passed over. Some may have been acknowledged since.
    pub skipped: u32,
    /// The records of each datagram that has overtaken earlier frames, with the number of the first.
    early: Vec<(u32, Vec<u8>)>,
    /// Each miss adds [`DATAGRAMS_PER_MISS`], and each datagram takes one off.
    miss_debt: u32,
    /// It sends none before this running time.
    paused_until: Duration,
    /// The same for those that need jumbo packets. One failure is enough: the path may not carry them, or they may have
    /// filled the peer's socket.
    jumbos_paused_until: Duration,
    /// Until this running time, a miss is put down to a [bundle](super::bundle).
    bundled_until: Duration,
    /// Whether it has sent any since the last tick.
    has_sent: bool,
    /// How much the connection had written at the last tick, if it had sent datagrams before that.
    awaited_bytes: Option<u64>,
    /// The peer's datagrams whose copies came first, less those that arrived and were of no use.
    pub absent: i32,
    /// How many of those count as lost.
    losses: LossCount,
}

impl Datagrams {
    pub fn beside(connection: MacTag) -> Self {
        Self { connection, ..Self::default() }
    }

    /// The peer has needed the connection's copy of a datagram.
    #[cold]
    pub fn note_miss(&mut self, running: Duration, bundles: Option<&mut Bundles>) {
        match bundles.filter(|_| running < self.bundled_until) {
            Some(bundles) => bundles.note_miss(),
            None => self.jumbos_paused_until = running + DATAGRAM_PAUSE,
        }
        self.miss_debt += DATAGRAMS_PER_MISS;
        if self.miss_debt > TOLERATED_MISSES * DATAGRAMS_PER_MISS {
            (self.miss_debt, self.paused_until) = (0, running + DATAGRAM_PAUSE);
        }
    }

    /// Whether ticks have nothing left to find out.
    pub fn are_settled(&self) -> bool {
        !self.has_sent && self.awaited_bytes.is_none() && self.losses.is_settled(self.absent.into())
    }

    pub fn has_missed_lately(&self, running: Duration) -> bool {
        running < self.jumbos_paused_until
    }

    #[inline]
    pub fn has_early(&self) -> bool {
        !self.early.is_empty()
    }
}

impl<S> Channel<S> {
    /// Whether these frames should go as a datagram.
    #[inline]
    pub(super) fn suits_datagram(
        &self,
        cx: &Context<impl Link<Stream = S>, impl Clock>,
        cargo: Cargo,
    ) -> bool {
        let bytes = cipher::HEAD_BYTES + cargo.bytes;
        let is_ready = |open: &Connection<S>| {
            open.has_heard
                && open.path == Path::Direct
                && !cx.advice(self.route.peer).get().is_detour()
                && !open.wants_to_write(&self.outbox)
                && open.datagrams.paused_until <= cx.running
                && (bytes <= ORDINARY_DATAGRAM_BYTES || open.datagrams.jumbos_paused_until <= cx.running)
                // After a lone frame no acknowledgement would come in time, and the copy would always follow.
                && open.loss_timer.is_recent(&cx.loss_clock)
        };
        self.route.lane == Lane::Small
            && !(cargo.needs_dialogue && cx.loss_clock.is_in_throng())
            && bytes <= DATAGRAM_BYTES
            && !cargo.needs_connection
            && (!cargo.needs_dialogue || cargo.bytes <= DIALOGUE_BYTES && self.is_in_dialogue(cargo.frames))
            && !self.is_retiring
            && self.connection.as_ref().is_some_and(is_ready)
    }

    /// Sends records that [suit](Self::suits_datagram) a datagram. If the link refuses that, the connection takes them.
    #[inline]
    pub(super) fn send_datagram(
        &mut self,
        cx: &mut Context<impl Link<Stream = S>, impl Clock>,
        records: impl ExactSizeIterator<Item = Vec<u8>>,
    ) {
        let (first, frames) = (self.outbox.end(), records.len() as u32);
        let earlier = self.connection.as_ref().map_or(0, |open| open.datagrams.skipped);
        let skipped = earlier.min(first.wrapping_sub(self.outbox.first)) + frames;
        let should_ask = (skipped / frames).is_multiple_of(DATAGRAMS_PER_ACK);
        self.keep_records(cx, records, DATAGRAM | if should_ask { ACK_NOW } else { 0 });
        let open = self.connection.as_mut().expect("a datagram goes beside a connection");
        let datagram =
            cx.cipher.encrypt(&open.datagrams.connection, self.outbox.records(first), &mut cx.datagram_room);
        if cx.bundles.as_mut().is_some_and(|bundles| bundles.offer(self.route.peer, datagram)) {
            open.datagrams.bundled_until = cx.running + 2 * TICK;
        } else if cx.link.send_datagram(&mut open.stream, self.route.peer, datagram) {
            if let Some(bundles) = &mut cx.bundles {
                bundles.can_send = true;
            }
        } else {
            open.datagrams.jumbos_paused_until = cx.running + DATAGRAM_PAUSE;
            self.outbox.clear_flags(DATAGRAM);
            return self.write_records(cx);
        }
        open.skip_to(self.outbox.end(), &self.outbox);
        (open.datagrams.skipped, open.datagrams.has_sent) = (skipped, true);
        open.datagrams.miss_debt = open.datagrams.miss_debt.saturating_sub(1);
        (open.ack, self.is_ack_due, self.ack_age) = (self.received, false, Duration::ZERO);
        cx.expects_datagram = true;
        self.start_loss_timer(cx);
    }

    /// Whether the peer's frames keep acknowledging this end's, as in a halo exchange. That bounds what is in flight.
    fn is_in_dialogue(&self, frames: u32) -> bool {
        let unacknowledged = self.outbox.end().wrapping_sub(self.outbox.first);
        let follows_datagram = self.connection.as_ref().is_some_and(|open| open.datagrams.skipped > 0);
        unacknowledged < DIALOGUE_DATAGRAMS * frames && (self.owes_ack() || follows_datagram)
    }

    /// Delivers those of a datagram's frames that are the next. Whatever is dropped here comes by the connection.
    #[inline]
    fn take_datagram(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, records: &[u8]) {
        let Some(open) = &mut self.connection else { return };
        let Ok((Prefix { number, ack, .. }, _)) = Prefix::read_from_prefix(records) else { return };
        if is_before(self.outbox.end(), ack) {
            open.datagrams.absent -= 1;
            return;
        }
        if is_before(self.received, number) || number == self.received && !open.admits_datagram() {
            if open.datagrams.early.len() < EARLY_DATAGRAMS {
                open.datagrams.early.push((number, records.to_vec()));
            } else {
                open.datagrams.absent -= 1;
            }
            return;
        }
        let mut flags = 0;
        if open.admits_datagram() {
            cx.pool.split_datagram(records, |record| {
                if record.prefix.number == self.received {
                    (self.received, flags) = (self.received.wrapping_add(1), flags | record.prefix.flags);
                    cx.inbox.push_back(Arrival::Frame(self.route, record));
                }
            });
        }
        self.is_ack_due |= flags & ACK_NOW != 0;
        if flags & DATAGRAM == 0 {
            open.datagrams.absent -= 1;
            return;
        }
        self.mark_used(&mut cx.uses);
        self.take_ack(cx, ack, false);
    }

    /// Delivers the datagrams that were waiting for an earlier frame.
    #[cold]
    pub(super) fn take_early_datagrams(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        while let Some(open) = self.connection.as_mut().filter(|open| open.admits_datagram())
            && let early = &mut open.datagrams.early
            && let Some(index) = early.iter().position(|&(number, _)| !is_before(self.received, number))
        {
            let (_, records) = early.swap_remove(index);
            self.take_datagram(cx, &records);
        }
    }

    /// At each tick, has a connection that datagrams have left idle carry something. If that has not arrived by the next,
    /// the frames go back to the connection, where the watchdog sees them stall. So a connection that is stuck is
    /// repaired or reported before a lost datagram needs it.
    pub(super) fn check_fallback(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>) {
        let Some(open) = &mut self.connection else { return };
        if let lost @ 1.. = open.datagrams.losses.settle(open.datagrams.absent.into()) {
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
    /// their acknowledgements, and bulk frames that were sent in place their copies.
    pub fn note_received(&mut self, peer: Process, lane: Lane, picks: &dyn Fn(&Header) -> bool) {
        self.update(Route { peer, lane }, |channel, cx| {
            if channel
                .connection
                .as_ref()
                .is_some_and(|open| lane == Lane::Bulk || open.datagrams.skipped > 0)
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

    /// Takes in one datagram or one bundle. False if there was none.
    #[inline]
    pub(super) fn read_datagram(&mut self) -> bool {
        let Context { bundles, link, datagram_room, .. } = &mut self.cx;
        let mail = bundles.as_ref().and_then(|bundles| bundles.take_mail(datagram_room));
        let Some(bytes) = mail.or_else(|| link.read_datagram(datagram_room)) else { return false };
        let mut room = std::mem::take(datagram_room);
        match Cipher::in_bundle(&room[..bytes]) {
            Some(bundle) => self.hand_out(bundle),
            None => self.open_datagram(&mut room[..bytes]),
        }
        self.cx.datagram_room = room;
        true
    }

    #[inline]
    pub(super) fn open_datagram(&mut self, datagram: &mut [u8]) {
        let Some(peer) = Cipher::sender(datagram) else { return };
        self.update(Route { peer, lane: Lane::Small }, |channel, cx| {
            let Some(open) = &channel.connection else { return };
            let has_early = open.datagrams.has_early();
            if let Some(records) = cx.cipher.decrypt(&open.datagrams.connection, datagram) {
                channel.take_datagram(cx, records);
                cx.expects_datagram = true;
            }
            if has_early {
                channel.take_early_datagrams(cx);
            }
        });
    }
}
