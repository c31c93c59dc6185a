//! Frames, which are the same in shared memory and on a socket. The header is here, and each protocol has a file of its frames.

mod coll;
mod fault;
mod p2p;
mod rma;

use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub use self::coll::CollFrame;
pub use self::fault::FaultFrame;
pub use self::p2p::{FromReceiver, FromSender};
pub use self::rma::RmaFrame;
use crate::{CommId, Tag, checksum};

/// The size of a [`Header`].
pub const HEADER_BYTES: usize = size_of::<Header>();

/// The top bit of a frame's kind. With it, the frame [decodes](Frame::decode) only once it has been expanded.
const COMPRESSED: u32 = 1 << 31;

/// What precedes every payload. Fabrics need only its [`length`](Self::length).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// The one incarnation of one communicator that the frame belongs to.
    pub comm: u64,
    /// The frame's fields, whose meaning depends on its kind.
    pub(crate) words: [u64; 3],
    /// The frame's number among those of this communicator, sender, receiver and lane.
    pub sequence: u32,
    /// The kind in the top byte, and the payload's length below it.
    pub(crate) kind_and_length: u32,
    /// The [`checksum`] of a payload that leaves the node and is not empty.
    pub payload_checksum: u32,
    /// Covers the fields above, so that a damaged length is never believed. Within a node it is the [origin](Self::origin).
    pub(crate) header_checksum: u32,
}

impl Header {
    /// A header without checksums.
    #[inline(always)]
    pub fn new(comm: CommId, frame: Frame, length: usize, sequence: u32) -> Self {
        let (kind, words) = frame.encode();
        let kind_and_length = u32::from(kind) << 24 | length as u32;
        Self { comm: comm.0, words, sequence, kind_and_length, ..Self::default() }
    }

    /// A checksummed header of no communicator, for testing a fabric.
    pub fn bare(length: usize, word: u64) -> Self {
        Self { kind_and_length: length as u32, words: [word; 3], ..Self::default() }.with_checksum()
    }

    /// Like [`bare`](Self::bare), for a payload and a communicator, with the checksum that a channel wants.
    pub fn bare_for(payload: &[u8], comm: u64, word: u64) -> Self {
        Self { comm, payload_checksum: checksum(payload), ..Self::bare(payload.len(), word) }.with_checksum()
    }

    /// Like [`bare_for`](Self::bare_for), but the frame [is eager](Self::is_eager).
    pub fn eager_for(payload: &[u8]) -> Self {
        let frame = Frame::Sender(FromSender::Eager { number: 0, tag: 0, credit_bytes: 0 });
        Self { payload_checksum: checksum(payload), ..Self::new(CommId(0), frame, payload.len(), 0) }
            .with_checksum()
    }

    /// The header as it lies in a ring. The halves are swapped, so that the compiler does not load two fields as one word,
    /// which would wait for every earlier store.
    #[inline(always)]
    pub fn to_words(&self) -> [u64; 6] {
        let join = |high: u32, low: u32| u64::from(high) << u32::BITS | u64::from(low);
        let [a, b, c] = self.words;
        [
            self.comm,
            a,
            b,
            c,
            join(self.sequence, self.kind_and_length),
            join(self.payload_checksum, self.header_checksum),
        ]
    }

    /// The reverse of [`to_words`](Self::to_words).
    #[inline(always)]
    pub fn from_words([comm, a, b, c, numbers, checksums]: [u64; 6]) -> Self {
        let split = |word: u64| ((word >> u32::BITS) as u32, word as u32);
        let ((sequence, kind_and_length), (payload_checksum, header_checksum)) =
            (split(numbers), split(checksums));
        Self { comm, words: [a, b, c], sequence, kind_and_length, payload_checksum, header_checksum }
    }

    /// The communicator that the frame belongs to.
    pub fn comm(&self) -> CommId {
        CommId(self.comm)
    }

    /// Reads a header that has crossed the network. `None` means damage, and the rest of the stream is lost.
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let header: Self = zerocopy::transmute!(*bytes);
        (header == header.with_checksum() && header.length() <= MESSAGE_BYTES).then_some(header)
    }

    /// Whether the frame is a whole point-to-point message.
    #[inline(always)]
    pub fn is_eager(&self) -> bool {
        self.kind_and_length >> 24 == u32::from(SENDER + p2p::EAGER)
    }

    /// The number and the tag of an [eager](Self::is_eager) frame, and the credit that rides on it.
    #[inline(always)]
    pub fn as_eager(&self) -> Option<(u64, Tag, usize)> {
        let [number, tag, credit_bytes] = self.words;
        self.is_eager().then_some((number, tag, credit_bytes as usize))
    }

    /// Whether the frame is from the sender or the receiver of a point-to-point message.
    #[inline]
    pub fn is_point_to_point(&self) -> bool {
        matches!(Frame::decode(self), Some(Frame::Sender(_) | Frame::Receiver(_)))
    }

    /// Whether the frame is a whole message, or a batch of one-sided commands that will be answered.
    #[inline]
    pub fn may_be_in_dialogue(&self) -> bool {
        self.is_eager() || Frame::decode(self) == Some(Frame::Rma(RmaFrame::BatchForReply))
    }

    /// The size of the payload.
    #[inline(always)]
    pub fn length(&self) -> usize {
        (self.kind_and_length & 0xff_ffff) as usize
    }

    /// For a frame with part of a collective's message: how much of that message comes after it.
    #[inline]
    pub fn following_bytes(&self) -> Option<usize> {
        match Frame::decode(self)? {
            Frame::Coll(CollFrame::Data { left_bytes, .. }) => left_bytes.checked_sub(self.length()),
            _ => None,
        }
    }

    /// Whether `frame` differs from this header at most in its number and checksums, and in having only the start of the message.
    /// A fragment's guard counts as a checksum. A collective's frame may be compressed, and is expanded from the posted buffer.
    pub fn admits(&self, frame: &Self) -> bool {
        if frame.is_compressed() {
            return self.is_collective() && self.admits(&frame.expanded(frame.length(), 0));
        }
        let is_fragment = || matches!(Frame::decode(self), Some(Frame::Sender(FromSender::Fragment { .. })));
        let flag = if frame.is_zero_copy() { coll::ZERO_COPY } else { 0 };
        (self.comm, &self.words[..2]) == (frame.comm, &frame.words[..2])
            && (self.words[2] == frame.words[2] ^ flag || is_fragment())
            && self.kind_and_length as usize
                == frame.kind_and_length as usize + frame.following_bytes().unwrap_or(0)
    }

    /// Whether the payload is the [compressed](crate::Memory::compress) form of another.
    #[inline(always)]
    pub fn is_compressed(&self) -> bool {
        self.kind_and_length & COMPRESSED != 0
    }

    /// The header, without checksums, for the payload's compressed form.
    pub fn compressed(self, length: usize) -> Self {
        let kind_and_length = (self.kind_and_length - self.length() as u32) | COMPRESSED | length as u32;
        Self { kind_and_length, payload_checksum: 0, ..self }
    }

    /// The reverse of [`compressed`](Self::compressed), given the length and the checksum of the original.
    pub fn expanded(self, length: usize, payload_checksum: u32) -> Self {
        let kind_and_length = (self.kind_and_length - self.length() as u32) & !COMPRESSED | length as u32;
        Self { kind_and_length, payload_checksum, ..self }
    }

    /// Whether the frame is a message of a collective's plan.
    #[inline]
    pub fn is_collective(&self) -> bool {
        matches!(Frame::decode(self), Some(Frame::Coll(CollFrame::Data { .. })))
    }

    /// Marks a frame that stays within its node, and so needs no checksum, with where it is from.
    #[inline(always)]
    pub fn with_origin(self, origin: u32) -> Self {
        Self { header_checksum: origin, ..self }
    }

    /// What [`with_origin`](Self::with_origin) was given.
    #[inline(always)]
    pub fn origin(&self) -> u32 {
        self.header_checksum
    }

    /// Whether the payload is the program's own memory, which nobody has checked against the checksum. Its call does not end
    /// before the frame has arrived, so the network may read it in place. Any copy of it must be [checked](Self::checked_against).
    #[inline]
    pub fn is_zero_copy(&self) -> bool {
        self.words[2] & coll::ZERO_COPY != 0 && self.is_collective()
    }

    /// The header for a copy of a zero-copy payload. If the program has changed that, the frame could never arrive. It then
    /// becomes one that says so, and fails only its own communicator.
    pub fn checked_against(self, copy: &[u8]) -> Self {
        let payload_checksum = checksum(copy);
        if payload_checksum == self.payload_checksum {
            return self;
        }
        let changed = Self::new(self.comm(), Frame::Coll(CollFrame::Changed), self.length(), self.sequence);
        Self { payload_checksum, ..changed }.with_checksum()
    }

    /// Whether the payload is sent from the program's buffer, under a [guard](crate::BufferGuard). Its receiver then finds out if the program
    /// has changed the data, so a later copy of it only needs a [checksum of its own](Self::summed_afresh).
    pub fn is_guarded(&self) -> bool {
        matches!(
            Frame::decode(self),
            Some(Frame::Sender(
                FromSender::RtsWithData { guard: Some(_), .. }
                    | FromSender::Fragment { guard: Some(_), awaits_receipt: true, .. }
            ))
        )
    }

    /// The header for a copy of the payload, whatever that now holds.
    pub fn summed_afresh(self, copy: &[u8]) -> Self {
        Self { payload_checksum: checksum(copy), ..self }.with_checksum()
    }

    /// The header as it leaves the node.
    pub fn with_checksum(self) -> Self {
        Self { header_checksum: checksum(&self.as_bytes()[..HEADER_BYTES - size_of::<u32>()]), ..self }
    }
}

/// What a frame says, apart from its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame {
    /// Of a collective.
    Coll(CollFrame),
    /// Point to point: from a message's sender.
    Sender(FromSender),
    /// Point to point: from its receiver.
    Receiver(FromReceiver),
    /// Of failure handling.
    Fault(FaultFrame),
    /// Of a one-sided call.
    Rma(RmaFrame),
}

/// A frame's kind within its protocol, and the header's words.
type Encoded = (u8, [u64; 3]);

/// How many kinds of frame a protocol may have. A new protocol takes the next range, and a file of its own.
const KINDS: u8 = 16;
const COLL: u8 = KINDS;
const SENDER: u8 = 2 * KINDS;
const RECEIVER: u8 = 3 * KINDS;
const FAULT: u8 = 4 * KINDS;
const RMA: u8 = 5 * KINDS;

impl Frame {
    /// Whether it is from either end of a message.
    #[inline(always)]
    pub fn is_point_to_point(self) -> bool {
        matches!(self, Self::Sender(_) | Self::Receiver(_))
    }

    /// Whether it may take the bulk lane, where the small lane's later frames can pass it. Whoever waits for such a frame
    /// takes no farewell on the small lane for the end of it.
    pub fn may_be_overtaken(self) -> bool {
        matches!(self, Self::Coll(_) | Self::Sender(FromSender::Fragment { .. }))
    }

    /// The frame's kind, and the header's words.
    #[inline(always)]
    pub fn encode(self) -> Encoded {
        let (first, (kind, words)) = match self {
            Self::Coll(frame) => (COLL, frame.encode()),
            Self::Sender(frame) => (SENDER, frame.encode()),
            Self::Receiver(frame) => (RECEIVER, frame.encode()),
            Self::Fault(frame) => (FAULT, frame.encode()),
            Self::Rma(frame) => (RMA, frame.encode()),
        };
        debug_assert!(kind < KINDS);
        (first + kind, words)
    }

    /// `None` for a kind that does not exist.
    #[inline(always)]
    pub fn decode(header: &Header) -> Option<Self> {
        let kind = (header.kind_and_length >> 24) as u8;
        let encoded = (kind % KINDS, header.words);
        match kind - kind % KINDS {
            COLL => CollFrame::decode(encoded).map(Self::Coll),
            SENDER => FromSender::decode(encoded).map(Self::Sender),
            RECEIVER => FromReceiver::decode(encoded).map(Self::Receiver),
            FAULT => FaultFrame::decode(encoded).map(Self::Fault),
            RMA => RmaFrame::decode(encoded).map(Self::Rma),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_that_decodes_is_encoded_as_itself_and_keeps_its_fields() {
        let mut known = 0;
        for kind in 0..=u8::MAX {
            let header =
                Header { kind_and_length: u32::from(kind) << 24, words: [3, 5, 7], ..Header::default() };
            let Some(frame) = Frame::decode(&header) else { continue };
            assert_eq!(frame.encode().0, kind, "{frame:?}");
            assert_eq!(Frame::decode(&Header::new(CommId::NONE, frame, 0, 0)), Some(frame));
            known += 1;
        }
        assert_eq!(known, 33);
    }
}
