//! One stream of a channel: where it has come to in the outbox, and what it has yet to read.

use std::io::IoSlice;
use std::time::Duration;

use shoal_os::Region;
use zerocopy::IntoBytes;

use super::PostedReceive;
use super::datagram::Datagrams;
use super::deframer::{Deframer, End, Pool, Record};
use super::handshake::{FILLER, Greeting};
use super::limits::{TURN_BYTES, WRITTEN_FRAMES};
use super::loss_timer::LossTimer;
use super::outbox::Outbox;
use super::path::Path;
use super::record::{PREFIX_BYTES, Prefix, is_before};
use super::watchdog::Flow;
use crate::directory::Secret;
use crate::link::{Ending, Link, Receipt, Span};

pub(super) struct Connection<S> {
    pub stream: S,
    pub generation: u32,
    pub flow: Flow,
    /// When the connection opened, by the process's running time.
    pub opened_at: Duration,
    pub path: Path,
    /// The version of the node's advice when the connection opened.
    pub advice_version: u8,
    /// On a detour: when the direct path was last tried.
    pub tried_at: Duration,
    /// Whether bytes of records have come since the last receipt.
    has_read: bool,
    /// The latest acknowledgement that it has taken.
    pub ack: u32,
    pub written_bytes: u64,
    /// What that was when part of a frame was last written.
    framed_bytes: u64,
    /// Whether a record has come on it.
    pub has_heard: bool,
    /// Whether the kernel [merges](super::merging) its writes.
    pub is_merging: bool,
    /// How much the peer's host had taken by the last receipt, if more was on its way.
    in_flight_from: Option<u64>,
    /// Whether the last two receipts have found the same bytes on their way.
    pub is_unanswered: bool,
    is_initiator: bool,
    /// Until the other end has proved itself. No frame is written meanwhile.
    greeting: Option<Greeting>,
    /// What goes before the next frame: the handshake, or bare records.
    pending: Vec<u8>,
    /// The frame that is to be written next, and how much of its record has been.
    next: u32,
    offset: usize,
    pub deframer: Deframer,
    pub datagrams: Datagrams,
    pub loss_timer: LossTimer,
}

impl<S> Connection<S> {
    /// A connection that starts at the oldest frame of the outbox. The peer drops those that it has had.
    pub fn new(
        stream: S,
        generation: u32,
        greeting: Greeting,
        secret: &Secret,
        outbox: &Outbox,
        received: u32,
        opened_at: Duration,
    ) -> Self {
        let hello = greeting.hello;
        let pending =
            if greeting.is_initiator { hello.as_bytes().to_vec() } else { hello.welcome(secret).to_vec() };
        Self {
            stream,
            generation,
            flow: Flow::starting_at(0),
            opened_at,
            path: Path::Direct,
            advice_version: 0,
            tried_at: opened_at,
            has_read: false,
            ack: received,
            written_bytes: 0,
            framed_bytes: 0,
            has_heard: false,
            is_merging: false,
            in_flight_from: None,
            is_unanswered: false,
            is_initiator: greeting.is_initiator,
            greeting: Some(greeting),
            pending,
            next: outbox.first,
            offset: 0,
            deframer: Deframer::default(),
            datagrams: Datagrams::beside(hello.mac()),
            loss_timer: LossTimer::default(),
        }
    }

    /// False for a connection that this end has opened, until the peer's process has answered.
    pub fn is_welcomed(&self) -> bool {
        !self.is_initiator || self.is_proved()
    }

    /// Whether the other end has shown that it is the peer.
    pub fn is_proved(&self) -> bool {
        self.greeting.is_none()
    }

    /// Takes a receipt, and returns whether it shows that the stream works.
    ///
    /// Once the peer's process has answered, the stream is silent until the rest of its handshake comes: an
    /// initiator's proof, or a listener's first record. Those are in larger packets, so their loss must not
    /// pass for a pause. If the peer has just been paused, it will leave the hello of the next connection
    /// unread.
    pub fn observe(&mut self, receipt: Receipt) -> bool {
        let from = (receipt.undelivered_bytes > 0 && receipt.zero_window_age.is_none())
            .then(|| self.written_bytes.saturating_sub(receipt.undelivered_bytes as u64));
        self.is_unanswered = std::mem::replace(&mut self.in_flight_from, from) == from && from.is_some();
        if self.path.is_relayed() {
            return self.flow.observe_relayed(
                self.written_bytes,
                receipt,
                std::mem::take(&mut self.has_read),
            );
        }
        let is_half_greeted =
            if self.is_initiator { self.is_proved() && !self.has_heard } else { !self.is_proved() };
        !is_half_greeted && self.flow.observe(self.written_bytes, receipt)
    }

    /// The first frame that a receipt does not show to be with the peer's host.
    pub fn first_untaken(&self, outbox: &Outbox, receipt: Receipt) -> u32 {
        let later_bytes = (self.written_bytes - self.framed_bytes) as usize + self.offset;
        let mut missing_bytes = receipt.undelivered_bytes.saturating_sub(later_bytes);
        let written = outbox.lengths().take(self.next.wrapping_sub(outbox.first) as usize).rev();
        let is_missing = |&bytes: &usize| {
            let rest = missing_bytes.saturating_sub(bytes);
            std::mem::replace(&mut missing_bytes, rest) > 0
        };
        self.next.wrapping_sub(written.take_while(is_missing).count() as u32)
    }

    pub fn has_unwritten_frames(&self, outbox: &Outbox) -> bool {
        self.next != outbox.end()
    }

    pub fn has_writable_frames(&self, outbox: &Outbox) -> bool {
        self.has_unwritten_frames(outbox) && self.is_proved()
    }

    pub fn wants_to_write(&self, outbox: &Outbox) -> bool {
        self.has_writable_frames(outbox) || !self.pending.is_empty()
    }

    pub fn is_between_records(&self) -> bool {
        self.deframer.is_between_records()
    }

    /// False while a record is arriving, since that may be the datagram's copy, on its way into a posted buffer.
    pub fn admits_datagram(&self) -> bool {
        self.is_proved() && self.is_between_records()
    }

    /// Queues the records that went as datagrams and are not acknowledged. Returns whether there are any.
    #[inline]
    pub fn queue_skipped(&mut self, outbox: &Outbox) -> bool {
        let count = std::mem::take(&mut self.datagrams.skipped).min(self.next.wrapping_sub(outbox.first));
        for record in outbox.records(self.next.wrapping_sub(count)).take(count as usize) {
            self.pending.extend(record);
        }
        count > 0
    }

    /// Queues a record with no frame, unless that would fall inside another record. Before the welcome it is only filler.
    pub fn queue_bare(&mut self, ack: u32, flags: u32) -> bool {
        if !self.is_welcomed() {
            self.pending.extend(FILLER);
        } else if self.offset == 0 {
            self.pending.extend(Prefix::bare(ack, flags).as_bytes());
            self.ack = ack;
        }
        self.offset == 0
    }

    /// Writes the next frame from where its sender has it, just before it is added to the outbox. Nothing else may
    /// be waiting. An error is left for the reading side to meet, after the records that did arrive.
    /// Returns whether all of it has left.
    #[inline]
    pub fn write_directly(
        &mut self,
        link: &mut impl Link<Stream = S>,
        prefix: &Prefix,
        payload: Span,
    ) -> bool {
        let outcome = if !self.pending.is_empty() {
            link.write_frame(&mut self.stream, &[&self.pending, prefix.as_bytes()].concat(), payload)
        } else if prefix.header.is_zero_copy() {
            link.write_zero_copy(&mut self.stream, prefix.as_bytes(), payload)
        } else {
            link.write_frame(&mut self.stream, prefix.as_bytes(), payload)
        };
        self.advance(outcome.unwrap_or(0), [PREFIX_BYTES + payload.bytes].into_iter(), prefix.ack);
        self.next != prefix.number
    }

    /// Writes up to one turn's worth, and returns how much that was.
    pub fn flush(&mut self, link: &mut impl Link<Stream = S>, outbox: &mut Outbox, received: u32) -> usize {
        if !self.wants_to_write(outbox) {
            return 0;
        }
        outbox.restamp(self.next.wrapping_add(u32::from(self.offset > 0)), received);
        if let Some((prefix, payload)) = outbox.in_place(self.next) {
            return self.continue_in_place(link, prefix, payload, received);
        }
        let mut room = if self.is_proved() { TURN_BYTES } else { self.pending.len() };
        let mut offset = self.offset;
        let records = outbox.records(self.next).map(|record| &record[std::mem::take(&mut offset)..]);
        let mut parts = Vec::new();
        for part in [&self.pending[..]].into_iter().chain(records).take(WRITTEN_FRAMES) {
            let part = &part[..part.len().min(room)];
            parts.push(IoSlice::new(part));
            room -= part.len();
            if room == 0 {
                break;
            }
        }
        let bytes = link.write(&mut self.stream, &parts).unwrap_or(0);
        self.advance(bytes, outbox.records(self.next).map(<[u8]>::len), received);
        bytes
    }

    /// Writes more of the next frame, whose payload is still where its sender has it.
    fn continue_in_place(
        &mut self,
        link: &mut impl Link<Stream = S>,
        prefix: &[u8],
        payload: &Region,
        received: u32,
    ) -> usize {
        let head = [&self.pending, prefix.get(self.offset..).unwrap_or_default()].concat();
        let offset = self.offset.saturating_sub(PREFIX_BYTES);
        let rest = Span { region: payload, offset, bytes: payload.len() - offset };
        let bytes = link.write_frame(&mut self.stream, &head, rest).unwrap_or(0);
        self.advance(bytes, [PREFIX_BYTES + payload.len()].into_iter(), received);
        bytes
    }

    /// Accounts for a write of what was pending, and then of records of these lengths. The first of them to be begun
    /// has carried `ack`.
    #[inline]
    fn advance(&mut self, mut bytes: usize, lengths: impl Iterator<Item = usize>, ack: u32) {
        self.written_bytes += bytes as u64;
        if !self.pending.is_empty() {
            let taken = bytes.min(self.pending.len());
            self.pending = self.pending.split_off(taken);
            bytes -= taken;
        }
        for length in lengths {
            if bytes == 0 {
                break;
            }
            if self.offset == 0 {
                self.ack = ack;
            }
            let taken = bytes.min(length - self.offset);
            self.framed_bytes = self.written_bytes;
            (bytes, self.offset) = (bytes - taken, self.offset + taken);
            if self.offset == length {
                (self.next, self.offset) = (self.next.wrapping_add(1), 0);
            }
        }
    }

    /// Passes over frames that the peer has had from an earlier connection, before they leave the outbox.
    #[inline]
    pub fn skip_to(&mut self, ack: u32, outbox: &Outbox) {
        if is_before(self.next, ack) {
            if self.offset > 0 {
                self.pending.extend(&outbox.records(self.next).next().expect("it is kept")[self.offset..]);
            }
            (self.next, self.offset) = (ack, 0);
        }
    }

    /// Reads once, and returns how many bytes of records came.
    #[inline]
    pub fn read(
        &mut self,
        link: &mut impl Link<Stream = S>,
        secret: &Secret,
        pool: &mut Pool,
        posted: (u32, &[PostedReceive]),
        deliver: impl FnMut(Record),
    ) -> Result<usize, End> {
        if let Some(greeting) = &mut self.greeting {
            if !greeting.read(link, &mut self.stream, secret)? {
                return Ok(0);
            }
            if greeting.is_initiator {
                self.pending.extend(greeting.hello.proof(secret));
            }
            self.greeting = None;
            self.flow = Flow::starting_at(self.written_bytes);
        }
        let source = |room: Span, sum: Option<&mut u32>| match sum {
            Some(sum) => link.read_and_sum(&mut self.stream, room, sum),
            None => link.read(&mut self.stream, room),
        };
        let bytes = self.deframer.read(source, pool, posted, deliver)?;
        self.has_read |= bytes > 0;
        Ok(bytes)
    }

    /// Closes the connection without losing what it has written.
    pub fn close(mut self, link: &mut impl Link<Stream = S>) {
        let is_delivered = link.receipt(&mut self.stream).undelivered_bytes == 0;
        link.close(self.stream, if is_delivered { Ending::Abort } else { Ending::Flush });
    }
}
