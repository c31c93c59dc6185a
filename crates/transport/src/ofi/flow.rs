//! One stream to a known peer: a TCP connection, and as a rule messages beside it that carry the stream's bytes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use shoal_os::libfabric::Address;
use shoal_plan::Lane;
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes, TryFromBytes};

use super::Context;
use super::device::{Device, Direction, Message};
use super::limits::{
    ANSWER_TIME, LANES, LAST_WORDS_TIME, LINGER_TIME, SENDS, UNCACHED_BYTES, UNCONFIRMED_INJECTIONS,
};
use super::note::{Kind, NOTE_BYTES, Note};
use super::receipts::Receipts;
use crate::link::{Ending, HELLO_BYTES, Interest, Link, Receipt, Span, Token};
use crate::tcp::poller::{Events, Watched, monotonic_time};

/// The start of each message.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct MessageHeader {
    /// From the receiver's offer.
    pub key: u64,
    /// Where in the stream the message's bytes belong. A short message can complete before an earlier, long one.
    position: u64,
    /// How many bytes its sender has received.
    received: u64,
}

pub const HEADER_BYTES: usize = size_of::<MessageHeader>();

/// Where written bytes go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlet {
    /// The initiator's hello has yet to leave. An offer follows it, or else a refusal.
    Hello {
        may_offer: bool,
    },
    /// Nowhere, until the peer's first note has come.
    Undecided {
        has_offered: bool,
    },
    Tcp,
    Fabric {
        address: Address,
        key: u64,
    },
}

/// A message, and how far it has been read.
struct Arrived {
    position: u64,
    message: Message,
    read_bytes: usize,
}

pub struct Flow {
    pub socket: Watched,
    /// What the peer's messages begin with, and what the flow is filed under.
    key: u64,
    peer: Process,
    pub lane: Lane,
    pub outlet: Outlet,
    /// Whether the peer has declined, so that the connection holds the stream's bytes.
    pub reads_tcp: bool,
    /// What its owner watches it for.
    pub watch: Option<(u64, Interest)>,
    /// Whether its key is among those that a poll looks at.
    pub is_listed: bool,
    /// The part of a note that has come.
    note: Vec<u8>,
    receipts: Receipts,
    /// When the last query left.
    asked_at: Option<Duration>,
    /// In the order of their positions.
    arrived: VecDeque<Arrived>,
    /// The sends that have not completed, and their bytes.
    sends: usize,
    sending_bytes: usize,
    /// How many messages have been injected since the peer confirmed one, and where the first of them ends.
    injections: usize,
    first_injection_end: u64,
    /// Whether some of the last write was refused.
    is_refused: bool,
    /// Whether the provider has put the last write off. Nothing announces when it will take one.
    is_put_off: bool,
    /// How much the peer has written in all, if it has said so.
    final_bytes: u64,
    /// Once the connection has ended: when it did, or the last message came.
    ended_at: Option<Duration>,
}

impl Flow {
    pub fn new(socket: Watched, key: u64, (peer, lane): (Process, Lane), outlet: Outlet) -> Self {
        Self {
            socket,
            key,
            peer,
            lane,
            outlet,
            reads_tcp: false,
            watch: None,
            is_listed: false,
            note: Vec::new(),
            receipts: Receipts::default(),
            asked_at: None,
            arrived: VecDeque::new(),
            sends: 0,
            sending_bytes: 0,
            injections: 0,
            first_injection_end: 0,
            is_refused: false,
            is_put_off: false,
            final_bytes: 0,
            ended_at: None,
        }
    }

    /// Whether a write goes to the socket.
    pub fn writes_tcp(&self) -> bool {
        matches!(self.outlet, Outlet::Hello { .. } | Outlet::Tcp)
    }

    /// Whether a poll has to look at the flow even if nothing new has come for it.
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.arrived.is_empty()
            || self.ended_at.is_some()
            || !self.writes_tcp()
                && self.watch.is_some_and(|(_, interest)| interest.write || interest.is_urgent)
    }

    /// Whether it waits for something that no descriptor announces.
    pub fn needs_polling(&self) -> bool {
        self.is_put_off || self.ended_at.is_some()
    }

    /// Its owner's token, if there is anything to do for it other than on the socket.
    #[inline]
    pub fn token(&self, device: Option<&Device>, now: Duration) -> Option<Token> {
        let (tag, interest) = self.watch?;
        let can_write = |device| self.has_room(device, LANES[self.lane as usize].message_bytes);
        let is_writable =
            interest.write && matches!(self.outlet, Outlet::Fabric { .. }) && device.is_some_and(can_write);
        (is_writable && self.ended_at.is_none() || self.has_bytes() || self.is_over(now))
            .then_some(Token::Stream(tag))
    }

    #[inline]
    pub fn has_bytes(&self) -> bool {
        self.arrived.front().is_some_and(|first| first.position < self.receipts.counts.received)
    }

    fn is_over(&self, now: Duration) -> bool {
        let wait =
            if self.receipts.counts.received < self.final_bytes { LINGER_TIME } else { LAST_WORDS_TIME };
        self.ended_at.is_some_and(|time| now >= time + wait)
    }

    /// One peer that is paused must leave room for the others.
    #[inline]
    fn is_within_share(&self, bytes: usize) -> bool {
        self.sends < SENDS / 2 && self.sending_bytes + bytes <= LANES[self.lane as usize].send_bytes / 2
    }

    #[inline]
    fn has_room(&self, device: &Device, bytes: usize) -> bool {
        self.is_within_share(bytes) && device.has_room(self.lane, bytes)
    }

    /// Has the reader find the stream's end, after what has come.
    #[cold]
    pub fn end(&mut self) {
        self.ended_at.get_or_insert_with(monotonic_time);
        let _ = self.socket.watch(Token::Listener, Events::NONE);
    }

    /// Tells the poller what the socket waits for. Notes cannot wait while the program computes.
    pub fn watch_socket(&mut self, cx: &mut Context) -> io::Result<()> {
        let Some((_, interest)) = self.watch.filter(|_| self.ended_at.is_none()) else { return Ok(()) };
        let interest =
            if self.reads_tcp { interest } else { Interest::urgent(interest.write && self.writes_tcp()) };
        cx.tcp.watch(&mut self.socket, self.key << 1 | 1, interest)
    }

    /// Notes are few, so a connection that does not take one whole has failed.
    fn write_note(&mut self, cx: &mut Context, before: &[u8], note: Note) {
        let written = cx.tcp.write(&mut self.socket, &[before, note.as_bytes()].map(IoSlice::new));
        if written.ok() != Some(before.len() + NOTE_BYTES) {
            self.end();
        }
    }

    /// A write that only waits for its turn in a pool that is moving says nothing against this flow's path.
    fn judge_refusal(&mut self, cx: &mut Context) {
        let longest_bytes = LANES[self.lane as usize].message_bytes;
        let is_pool_full =
            cx.device.as_ref().is_some_and(|device| !device.has_room(self.lane, longest_bytes));
        self.receipts.is_blocked =
            self.is_refused && (!is_pool_full || cx.note_wait(self.lane, Direction::Out));
    }

    fn report(&mut self, cx: &mut Context, kind: Kind) {
        self.judge_refusal(cx);
        self.write_note(cx, &[], Note::new(kind, self.receipts.report()));
    }

    fn offer(&self, cx: &Context) -> Option<Note> {
        Some(Note::offer(&cx.secret, [cx.me, self.peer], self.key, cx.device.as_ref()?.name()))
    }

    /// Takes in the notes that have come.
    pub fn read_notes(&mut self, cx: &mut Context) {
        while !self.reads_tcp && self.ended_at.is_none() && !matches!(self.outlet, Outlet::Hello { .. }) {
            let mut room = [0; NOTE_BYTES];
            let room = &mut room[self.note.len()..];
            match self.socket.socket().map(|socket| recv(socket, &mut *room, RecvFlags::empty())) {
                Ok(Ok((bytes @ 1.., _))) => self.note.extend(&room[..bytes]),
                Ok(Err(Errno::AGAIN)) => return,
                _ => return self.end(),
            }
            if self.note.len() == NOTE_BYTES {
                match Note::try_read_from_bytes(&std::mem::take(&mut self.note)) {
                    Ok(note) => self.take_note(cx, &note),
                    Err(_) => self.end(),
                }
            }
        }
    }

    fn take_note(&mut self, cx: &mut Context, note: &Note) {
        match (note.kind, self.outlet) {
            (Kind::Offer, Outlet::Undecided { has_offered })
                if note.is_genuine(&cx.secret, [self.peer, cx.me]) =>
            {
                let is_admitted = cx.admits(self.peer);
                let address = match cx.device.as_mut().filter(|_| is_admitted).map(|it| it.address(note.name))
                {
                    Some(Ok(address)) => address,
                    Some(Err(error)) => {
                        cx.warn_of_tcp(format_args!("cannot add a peer to libfabric ({error})"));
                        return self.decline(cx);
                    }
                    None => return self.decline(cx),
                };
                self.outlet = Outlet::Fabric { address, key: note.key };
                if !has_offered && let Some(offer) = self.offer(cx) {
                    self.write_note(cx, &[], offer);
                }
            }
            (Kind::Decline, _) if self.receipts.counts.written == 0 => {
                self.reads_tcp = true;
                cx.tcp_flows += 1;
                self.decline(cx);
            }
            // The peer wrote it before it heard that this end had declined.
            (_, Outlet::Tcp) => {}
            (Kind::Query, Outlet::Fabric { .. }) => {
                if self.receipts.is_starved() {
                    cx.note_wait(self.lane, Direction::In);
                }
                self.receipts.note_query(note.counts);
                self.report(cx, Kind::Answer);
            }
            (Kind::Answer, Outlet::Fabric { .. }) => self.receipts.note_answer(note.counts),
            (Kind::Finish, Outlet::Fabric { .. }) => self.final_bytes = note.counts.written,
            _ => self.end(),
        }
    }

    fn decline(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.outlet, Outlet::Tcp) != Outlet::Tcp {
            self.report(cx, Kind::Decline);
        }
        if self.watch_socket(cx).is_err() {
            self.end();
        }
    }

    /// Takes the start of `parts`, which is the hello.
    #[cold]
    pub fn write_hello(&mut self, cx: &mut Context, parts: &[IoSlice], may_offer: bool) -> io::Result<usize> {
        let hello: Vec<u8> = parts.iter().flat_map(|part| part.iter().copied()).take(HELLO_BYTES).collect();
        if hello.len() < HELLO_BYTES {
            return Err(ErrorKind::InvalidInput.into());
        }
        let offer = self.offer(cx).filter(|_| may_offer);
        self.outlet = if offer.is_some() { Outlet::Undecided { has_offered: true } } else { Outlet::Tcp };
        self.write_note(cx, &hello, offer.unwrap_or(Note::new(Kind::Decline, self.receipts.counts)));
        self.watch_socket(cx).map(|()| HELLO_BYTES)
    }

    /// Sends as much as it can of `parts` and then `payload`, and returns how many bytes that was.
    #[inline]
    pub fn write(&mut self, cx: &mut Context, parts: &[IoSlice], payload: Option<Span>) -> io::Result<usize> {
        let total_bytes =
            parts.iter().map(|part| part.len()).sum::<usize>() + payload.map_or(0, |it| it.bytes);
        let (quick_bytes, pieces) = cx.device.as_ref().map_or((0, 0), Device::quick_pieces);
        let piece_bytes = match quick_bytes.saturating_sub(HEADER_BYTES) {
            room if total_bytes > room && total_bytes <= pieces * room => {
                total_bytes.div_ceil(total_bytes.div_ceil(room))
            }
            _ => LANES[self.lane as usize].message_bytes - HEADER_BYTES,
        };
        let (mut sent_bytes, is_read_here) = (0, cx.device.as_ref().is_some_and(Device::is_in_kernel));
        while sent_bytes < total_bytes {
            let bytes = (total_bytes - sent_bytes).min(piece_bytes);
            if !self.send(cx, bytes, |room| gather(parts, payload, sent_bytes, room, is_read_here)) {
                break;
            }
            sent_bytes += bytes;
        }
        self.is_refused = sent_bytes < total_bytes;
        match sent_bytes {
            0 if self.ended_at.is_some() => Err(ErrorKind::BrokenPipe.into()),
            0 if total_bytes > 0 => Err(ErrorKind::WouldBlock.into()),
            _ => Ok(sent_bytes),
        }
    }

    /// Sends one message with the stream's next `bytes`, and returns whether it has left.
    #[inline]
    fn send(&mut self, cx: &mut Context, bytes: usize, fill: impl FnOnce(Span)) -> bool {
        let (Outlet::Fabric { address, key }, Some(device), None) =
            (self.outlet, &mut cx.device, self.ended_at)
        else {
            return false;
        };
        let message_bytes = HEADER_BYTES + bytes;
        if self.receipts.is_confirmed(self.first_injection_end) {
            self.injections = 0;
        }
        let is_injected = device.can_inject(message_bytes) && self.injections < UNCONFIRMED_INJECTIONS;
        if !is_injected && !self.is_within_share(message_bytes) {
            return false;
        } else if !is_injected && !device.has_room(self.lane, message_bytes) {
            cx.note_wait(self.lane, Direction::Out);
            return false;
        }
        let (counts, route) = (&mut self.receipts.counts, (self.lane, address));
        let header = MessageHeader { key, position: counts.written, received: counts.received };
        let fill = |room: Span| {
            room.region.write(room.offset, header.as_bytes());
            fill(Span { offset: room.offset + HEADER_BYTES, bytes, ..room });
        };
        let outcome = if is_injected {
            device.inject(route, message_bytes, fill)
        } else {
            device.send(route, self.key, message_bytes, fill)
        };
        self.is_put_off = outcome.is_err();
        match outcome {
            Ok(()) => {
                counts.written += bytes as u64;
                (cx.sent_bytes, cx.has_worked) = (cx.sent_bytes + bytes as u64, true);
                if !is_injected {
                    (self.sends, self.sending_bytes) = (self.sends + 1, self.sending_bytes + message_bytes);
                    cx.sends[self.lane as usize] += 1;
                } else if self.injections == 0 {
                    (self.injections, self.first_injection_end) = (1, counts.written);
                } else {
                    self.injections += 1;
                }
            }
            Err(error) if error.is_transient() => {}
            Err(_) => self.end(),
        }
        outcome.is_ok()
    }

    #[inline]
    pub fn note_sent(&mut self, bytes: usize, has_failed: bool) {
        (self.sends, self.sending_bytes) = (self.sends - 1, self.sending_bytes - bytes);
        if has_failed {
            self.end();
        }
    }

    /// After damage, a provider can complete a receive whose buffer still holds an old message. That may be the intact start
    /// of a long record, and the reader would wait for its rest while every receipt shows progress.
    #[inline]
    pub fn has_had(&self, header: &MessageHeader) -> bool {
        header.position < self.receipts.counts.received
    }

    /// Keeps a message until it has been read.
    #[inline]
    pub fn take_message(&mut self, header: MessageHeader, message: Message) {
        let MessageHeader { position, received, .. } = header;
        self.receipts.confirm(received);
        let index = self.arrived.partition_point(|earlier| earlier.position <= position);
        self.arrived.insert(index, Arrived { position, message, read_bytes: HEADER_BYTES });
        let received = &mut self.receipts.counts.received;
        for next in self.arrived.range(index..) {
            if next.position == *received {
                *received += (next.message.bytes - HEADER_BYTES) as u64;
            }
        }
        if let Some(time) = &mut self.ended_at {
            *time = monotonic_time();
        }
    }

    /// Like [`Link::read`], or with a `sum` like [`Link::read_and_sum`]. Only this copy writes to the caller's memory, so no transfer can outlast the call.
    #[inline]
    pub fn read(&mut self, cx: &mut Context, room: Span, mut sum: Option<&mut u32>) -> io::Result<usize> {
        let mut filled = 0;
        while filled < room.bytes
            && self.has_bytes()
            && let (Some(first), Some(device)) = (self.arrived.front_mut(), &mut cx.device)
        {
            let Span { region, offset, bytes } = device.contents(&first.message);
            let taken = (bytes - first.read_bytes).min(room.bytes - filled);
            let (from, to) = (offset + first.read_bytes, room.offset + filled);
            match &mut sum {
                Some(sum) => **sum = region.copy_and_checksum(**sum, from, (room.region, to), taken, false),
                None => region.copy_to(from, room.region, to, taken),
            }
            (first.read_bytes, filled) = (first.read_bytes + taken, filled + taken);
            if first.read_bytes == bytes {
                device.give_back(self.arrived.pop_front().expect("it has just been read").message);
            }
        }
        let is_over = || self.ended_at.is_some() && self.is_over(cx.drained_at);
        if filled > 0 || is_over() { Ok(filled) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    pub fn receipt(&mut self, cx: &mut Context) -> Receipt {
        let (mut tcp, now) = (cx.tcp.receipt(&mut self.socket), monotonic_time());
        // A host delays its acknowledgement. A caller that always looks just after a query would never find that taken.
        let is_clear = tcp.undelivered_bytes == 0;
        if !self.writes_tcp() && self.asked_at.is_some_and(|time| now < time + ANSWER_TIME) {
            tcp.undelivered_bytes = tcp.undelivered_bytes.saturating_sub(NOTE_BYTES);
        }
        let (receipt, should_ask) = match self.outlet {
            Outlet::Hello { .. } | Outlet::Tcp => return tcp,
            // The query stands in for the probe that the channel cannot write yet.
            Outlet::Undecided { has_offered } => {
                // Only the peer's process can make room for more, as with a shut window.
                let is_shut = self.is_refused && tcp.undelivered_bytes == 0;
                let zero_window_age = tcp.zero_window_age.or(is_shut.then_some(Duration::ZERO));
                (Receipt { zero_window_age, ..tcp }, has_offered && self.is_refused)
            }
            Outlet::Fabric { .. } => {
                self.judge_refusal(cx);
                let receipt = self.receipts.receipt(tcp, now);
                if self.receipts.is_starved() {
                    cx.note_wait(self.lane, Direction::In);
                }
                (receipt, receipt.undelivered_bytes > 0)
            }
        };
        if should_ask && is_clear {
            self.asked_at = Some(now);
            self.report(cx, Kind::Query);
        }
        receipt
    }

    fn drop_unread(&mut self, cx: &mut Context) {
        if let Some(device) = &mut cx.device {
            self.arrived.drain(..).for_each(|unread| device.give_back(unread.message));
        }
    }

    /// Ends the flow if it uses the device, which is about to be closed.
    pub fn leave_device(&mut self, cx: &mut Context) {
        if !self.writes_tcp() {
            self.drop_unread(cx);
            self.final_bytes = 0;
            self.end();
        }
    }

    pub fn close(mut self, cx: &mut Context, ending: Ending) {
        if ending == Ending::Flush && matches!(self.outlet, Outlet::Fabric { .. }) {
            self.is_refused = false;
            self.report(cx, Kind::Finish);
        }
        self.drop_unread(cx);
        cx.sends[self.lane as usize] -= self.sends;
        cx.tcp_flows -= usize::from(self.reads_tcp);
        cx.tcp.close(self.socket, ending);
    }
}

/// Fills `room` with what follows the first `skipped` bytes of `parts` and then `payload`.
#[inline]
fn gather(parts: &[IoSlice], payload: Option<Span>, mut skipped: usize, room: Span, is_read_here: bool) {
    let mut filled = 0;
    for part in parts {
        let rest = part.get(skipped..).unwrap_or_default();
        let taken = rest.len().min(room.bytes - filled);
        room.region.write(room.offset + filled, &rest[..taken]);
        (skipped, filled) = (skipped.saturating_sub(part.len()), filled + taken);
    }
    if let Some(Span { region, offset, .. }) = payload {
        let (from, to, bytes) = (offset + skipped, room.offset + filled, room.bytes - filled);
        if is_read_here || bytes < UNCACHED_BYTES {
            region.copy_to(from, room.region, to, bytes);
        } else {
            region.stream_to(from, room.region, to, bytes);
            shoal_os::store_fence();
        }
    }
}
