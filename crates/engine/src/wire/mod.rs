//! Frames, which are the same in shared memory and on a socket.

pub(crate) mod signature;

use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use self::signature::Signature;
use crate::p2p::{BufferGuard, matched_part};
use crate::{CommId, ExposedBuffer, Tag};

/// The size of a [`Header`].
pub const HEADER_BYTES: usize = size_of::<Header>();

/// What precedes every payload. Fabrics need only its [`length`](Self::length).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// The one incarnation of one group that the frame belongs to.
    pub comm: u64,
    /// Their meaning depends on `kind`.
    pub(crate) words: [u64; 3],
    /// The frame's number among those of this group, sender, receiver and lane.
    pub(crate) sequence: u32,
    /// The kind in the top byte, and the payload's length below it.
    pub(crate) kind_and_length: u32,
    /// The [`checksum`] of a payload that leaves the node and is not empty.
    pub payload_checksum: u32,
    /// Covers the fields above, so that a damaged length is never believed.
    pub(crate) header_checksum: u32,
}

impl Header {
    #[inline(always)]
    pub(crate) fn new(comm: CommId, frame: Frame, length: usize, sequence: u32) -> Self {
        let (kind, words) = frame.encode();
        let kind_and_length = u32::from(kind) << 24 | length as u32;
        Self { comm: comm.0, words, sequence, kind_and_length, ..Self::default() }
    }

    /// A sealed header of no group, for testing a fabric.
    pub fn bare(length: usize, word: u64) -> Self {
        Self { kind_and_length: length as u32, words: [word; 3], ..Self::default() }.with_checksum()
    }

    /// The same for a payload and a group, with the checksum that a channel wants.
    pub fn bare_for(payload: &[u8], comm: u64, word: u64) -> Self {
        Self { comm, payload_checksum: checksum(payload), ..Self::bare(payload.len(), word) }.with_checksum()
    }

    /// The group that the frame belongs to.
    pub fn comm(&self) -> CommId {
        CommId(self.comm)
    }

    /// Reads a header that has crossed the network. `None` means damage, and the rest of the stream is lost.
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let header: Self = zerocopy::transmute!(*bytes);
        (header == header.with_checksum() && header.length() <= MESSAGE_BYTES).then_some(header)
    }

    /// The size of the payload.
    pub fn length(&self) -> usize {
        (self.kind_and_length & 0xff_ffff) as usize
    }

    pub(crate) fn with_checksum(self) -> Self {
        Self { header_checksum: checksum(&self.as_bytes()[..HEADER_BYTES - size_of::<u32>()]), ..self }
    }
}

/// What a frame says, apart from its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    /// An [answer](crate::fault::Answer) to an inquiry. It belongs to no group.
    Answer,
    /// Padding that [tests a link](crate::fault::Soundings). It belongs to no group either.
    Sounding,
    /// The same in reply. Its sender says whether it needs the link too, and whether it will sound it from now on.
    Echo { is_needed: bool, takes_over: bool },
    /// An [inquiry](crate::fault::Overflow) for which the agents have no room, or the news that it holds no longer.
    StallQuery { holds: bool },
    /// Where the group's shared memory is, from its first rank on the node.
    SharedSegment { key: u64 },
    /// The payload of a plan's `Send`.
    Collective { signature: Signature, tag: u8 },
    /// Asks for the start of these bytes of a [loan](crate::coll::single_copy) that could not be read. It goes on its call's lane.
    Fetch { fallback: u64, offset: usize, bytes: usize },
    /// Brings them.
    Fetched { fallback: u64 },
    /// Point to point: from a message's sender.
    Sender(FromSender),
    /// Point to point: from its receiver.
    Receiver(FromReceiver),
}

/// Messages are numbered from 0 for each group, sender and receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FromSender {
    /// A whole message.
    Eager { number: u64, tag: Tag },
    /// The envelope of a message whose data stays until it is pulled. `asked` is the pattern that it answers.
    Rts { number: u64, tag: Tag, bytes: usize, asked: Option<Option<Tag>> },
    /// An offer in its turn, whose head is the next frame.
    RtsWithHead { number: u64, tag: Tag, bytes: usize },
    /// The first [`HEAD_BYTES`](crate::limits::HEAD_BYTES) of an offered message, which a pull then leaves out.
    Head { number: u64 },
    /// The next offer's data can be read directly.
    ExposedBuffer(ExposedBuffer, Option<BufferGuard>),
    /// Whether messages are being held for lack of credit, and that all before `turn` are not.
    Backlog { holding: bool, turn: u64 },
    /// A piece of a pulled message.
    Fragment { number: u64, offset: usize, guard: Option<BufferGuard> },
    /// Credit beyond an allowance that has been lowered.
    Refund { bytes: usize },
    /// Let no receive have an offer, unless it has been matched.
    Retract { number: u64 },
    /// The send of a retracted offer has ended as cancelled, so later messages may pass it.
    Cancelled { number: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FromReceiver {
    /// So much more may be sent early, out of an allowance that is now so large.
    Credit { bytes: usize, allowance_bytes: usize },
    /// Offer the first held message that matches, now or when there is one.
    Ask { tag: Option<Tag> },
    /// Send so much of an offered message, and be done with it.
    Cts { number: u64, bytes: usize },
    /// A retracted offer will never be pulled.
    Retracted { number: u64 },
    /// A probe has matched a retracted offer, which will be pulled when the program receives it.
    Claimed { number: u64 },
}

impl Frame {
    #[inline(always)]
    pub fn is_point_to_point(self) -> bool {
        matches!(self, Self::Sender(_) | Self::Receiver(_))
    }

    #[inline(always)]
    pub fn encode(self) -> (u8, [u64; 3]) {
        match self {
            Self::Answer => (14, [0; 3]),
            Self::Sounding => (60, [0; 3]),
            Self::Echo { is_needed, takes_over } => (61, [is_needed.into(), takes_over.into(), 0]),
            Self::StallQuery { holds } => (66, [holds.into(), 0, 0]),
            Self::SharedSegment { key } => (1, [key, 0, 0]),
            Self::Collective { signature: Signature([a, b]), tag } => (2, [a, b, tag.into()]),
            Self::Fetch { fallback, offset, bytes } => (40, [fallback, offset as u64, bytes as u64]),
            Self::Fetched { fallback } => (41, [fallback, 0, 0]),
            Self::Sender(FromSender::Eager { number, tag }) => (3, [number, tag, 0]),
            Self::Sender(FromSender::Rts { number, tag, bytes, asked }) => {
                let kind = asked.map_or(4, |pattern| 5 + u8::from(pattern.is_some()));
                (kind, [number, tag, bytes as u64])
            }
            Self::Sender(FromSender::RtsWithHead { number, tag, bytes }) => (15, [number, tag, bytes as u64]),
            Self::Sender(FromSender::Head { number }) => (16, [number, 0, 0]),
            Self::Sender(FromSender::ExposedBuffer([a, b], guard)) => {
                (7, [a, b, guard.map_or(0, BufferGuard::get)])
            }
            Self::Sender(FromSender::Backlog { holding, turn }) => (8, [holding.into(), turn, 0]),
            Self::Sender(FromSender::Fragment { number, offset, guard }) => {
                (9, [number, offset as u64, guard.map_or(0, BufferGuard::get)])
            }
            Self::Receiver(FromReceiver::Credit { bytes, allowance_bytes }) => {
                (10, [bytes as u64, allowance_bytes as u64, 0])
            }
            Self::Receiver(FromReceiver::Ask { tag }) => (11, [tag.is_some().into(), tag.unwrap_or(0), 0]),
            Self::Receiver(FromReceiver::Cts { number, bytes }) => (12, [number, bytes as u64, 0]),
            Self::Sender(FromSender::Refund { bytes }) => (13, [bytes as u64, 0, 0]),
            Self::Sender(FromSender::Retract { number }) => (17, [number, 0, 0]),
            Self::Receiver(FromReceiver::Retracted { number }) => (18, [number, 0, 0]),
            Self::Sender(FromSender::Cancelled { number }) => (30, [number, 0, 0]),
            Self::Receiver(FromReceiver::Claimed { number }) => (31, [number, 0, 0]),
        }
    }

    #[inline(always)]
    pub fn decode(header: &Header) -> Option<Self> {
        let [a, b, c] = header.words;
        let (tag, bytes) = (b, b as usize);
        let rts = |asked| Self::Sender(FromSender::Rts { number: a, tag, bytes: c as usize, asked });
        Some(match header.kind_and_length >> 24 {
            1 => Self::SharedSegment { key: a },
            2 => Self::Collective { signature: Signature([a, b]), tag: c as u8 },
            40 => Self::Fetch { fallback: a, offset: b as usize, bytes: c as usize },
            41 => Self::Fetched { fallback: a },
            3 => Self::Sender(FromSender::Eager { number: a, tag }),
            4 => rts(None),
            5 => rts(Some(None)),
            6 => rts(Some(Some(matched_part(tag)))),
            7 => Self::Sender(FromSender::ExposedBuffer([a, b], BufferGuard::new(c))),
            8 => Self::Sender(FromSender::Backlog { holding: a != 0, turn: b }),
            9 => Self::Sender(FromSender::Fragment { number: a, offset: bytes, guard: BufferGuard::new(c) }),
            10 => Self::Receiver(FromReceiver::Credit { bytes: a as usize, allowance_bytes: bytes }),
            11 => Self::Receiver(FromReceiver::Ask { tag: (a != 0).then_some(tag) }),
            12 => Self::Receiver(FromReceiver::Cts { number: a, bytes }),
            13 => Self::Sender(FromSender::Refund { bytes: a as usize }),
            14 => Self::Answer,
            60 => Self::Sounding,
            61 => Self::Echo { is_needed: a != 0, takes_over: tag != 0 },
            66 => Self::StallQuery { holds: a != 0 },
            15 => Self::Sender(FromSender::RtsWithHead { number: a, tag, bytes: c as usize }),
            16 => Self::Sender(FromSender::Head { number: a }),
            17 => Self::Sender(FromSender::Retract { number: a }),
            18 => Self::Receiver(FromReceiver::Retracted { number: a }),
            30 => Self::Sender(FromSender::Cancelled { number: a }),
            31 => Self::Receiver(FromReceiver::Claimed { number: a }),
            _ => return None,
        })
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The same of what has the checksum `sum`, followed by `bytes`.
pub(crate) fn extend_checksum(sum: u32, bytes: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new_with_init_state(crc_fast::CrcAlgorithm::Crc32Iscsi, (!sum).into());
    digest.update(bytes);
    digest.finalize() as u32
}
