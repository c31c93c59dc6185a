//! One stream of a channel: where it has come to in the outbox, and what it has yet to read.

use std::io::{ErrorKind, IoSlice};

use zerocopy::IntoBytes;

use super::deframer::{Deframer, End, Pool, Record};
use super::handshake::{Awaited, Hello};
use super::limits::{TURN_BYTES, UNWELCOMED_BYTES, WRITTEN_FRAMES};
use super::outbox::Outbox;
use super::record::{PREFIX_BYTES, Prefix, is_before};
use super::watchdog::Flow;
use crate::directory::{Seal, Secret};
use crate::link::{Ending, Link, Span};

pub(super) struct Connection<S> {
    pub stream: S,
    pub generation: u32,
    pub flow: Flow,
    /// The latest acknowledgement that it has taken.
    pub ack: u32,
    pub written_bytes: u64,
    /// Whether a record has come on it.
    pub has_heard: bool,
    /// Only on one that this end dialled, until the peer's process has answered.
    greeting: Option<(Hello, Awaited<Seal>)>,
    /// How far `written_bytes` may go.
    allowed_bytes: u64,
    /// What goes before the next frame: the handshake, or bare records.
    pending: Vec<u8>,
    /// The frame that is to be written next, and how much of its record has been.
    next: u32,
    offset: usize,
    deframer: Deframer,
}

impl<S> Connection<S> {
    /// It starts at the oldest frame of the outbox. The peer drops those that it has had.
    pub fn accepted(stream: S, generation: u32, welcome: &[u8], outbox: &Outbox, received: u32) -> Self {
        Self {
            stream,
            generation,
            flow: Flow::new(),
            ack: received,
            written_bytes: 0,
            has_heard: false,
            greeting: None,
            allowed_bytes: u64::MAX,
            pending: welcome.to_vec(),
            next: outbox.first,
            offset: 0,
            deframer: Deframer::default(),
        }
    }

    pub fn dialled(stream: S, generation: u32, hello: Hello, outbox: &Outbox, received: u32) -> Self {
        let connection = Self::accepted(stream, generation, hello.as_bytes(), outbox, received);
        Self { greeting: Some((hello, Awaited::new())), allowed_bytes: UNWELCOMED_BYTES, ..connection }
    }

    pub fn is_welcomed(&self) -> bool {
        self.greeting.is_none()
    }

    pub fn has_unwritten_frames(&self, outbox: &Outbox) -> bool {
        self.next != outbox.end()
    }

    pub fn wants_to_write(&self, outbox: &Outbox) -> bool {
        (self.has_unwritten_frames(outbox) || !self.pending.is_empty())
            && self.written_bytes < self.allowed_bytes
    }

    pub fn is_between_records(&self) -> bool {
        self.deframer.is_between_records()
    }

    /// Queues a record with no frame, unless that would fall inside another record.
    pub fn queue_bare(&mut self, ack: u32, flags: u32) -> bool {
        if self.offset == 0 {
            self.pending.extend(Prefix::bare(ack, flags).as_bytes());
            self.ack = ack;
        }
        self.offset == 0
    }

    /// Lets a little more through while the welcome is awaited, to test the stream.
    pub fn allow_probe(&mut self) {
        self.allowed_bytes = self.allowed_bytes.saturating_add(PREFIX_BYTES as u64);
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
        let outcome = if self.pending.is_empty() {
            link.write_frame(&mut self.stream, prefix.as_bytes(), payload)
        } else {
            link.write_frame(&mut self.stream, &[&self.pending, prefix.as_bytes()].concat(), payload)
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
        let mut room = (self.allowed_bytes - self.written_bytes).min(TURN_BYTES as u64) as usize;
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
        deliver: impl FnMut(Record),
    ) -> Result<usize, End> {
        if let Some((hello, welcome)) = &mut self.greeting {
            match welcome.read(link, &mut self.stream) {
                Ok(welcome) if hello.is_welcomed_by(secret, &welcome) => {}
                Ok(_) => return Err(End::Damaged),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
                Err(_) => return Err(End::Closed),
            }
            (self.greeting, self.allowed_bytes) = (None, u64::MAX);
        }
        self.deframer.read(|room| link.read(&mut self.stream, room), pool, deliver)
    }

    /// Closes it without losing what it has written.
    pub fn close(mut self, link: &mut impl Link<Stream = S>) {
        let is_delivered = link.receipt(&mut self.stream).undelivered_bytes == 0;
        link.close(self.stream, if is_delivered { Ending::Abort } else { Ending::Flush });
    }
}
