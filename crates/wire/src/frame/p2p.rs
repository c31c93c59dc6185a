//! The frames of point-to-point messages: eager ones, the rendezvous, credit and cancelling.

use super::Encoded;
use crate::{BufferGuard, ExposedBuffer, Tag, matched_part};

/// The frames that a message's sender sends. Messages are numbered from 0 for each communicator, sender and receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum FromSender {
    /// A whole message. Credit for messages in the other direction may ride on it.
    Eager { number: u64, tag: Tag, credit_bytes: usize },
    /// Ready to send: the envelope of a message whose data waits for a CTS. `asked` is the pattern that it answers.
    Rts { number: u64, tag: Tag, bytes: usize, asked: Option<Option<Tag>> },
    /// An RTS sent in order, whose head is the next frame.
    RtsWithHead { number: u64, tag: Tag, bytes: usize },
    /// The first `HEAD_BYTES` of the message of an RTS, which its fragments then leave out.
    Head { number: u64 },
    /// The data of the next RTS can be read by a single copy.
    ExposedBuffer(ExposedBuffer, Option<BufferGuard>),
    /// Whether messages are being held for lack of credit, and that all before `turn` are not.
    Backlog { holding: bool, turn: u64 },
    /// A part of a message that has had its CTS. If it `awaits_receipt`, the send ends only at a second CTS, for nothing more.
    Fragment { number: u64, offset: usize, guard: Option<BufferGuard>, awaits_receipt: bool },
    /// Credit beyond an allowance that has been lowered, or the rest of a loan.
    Refund { bytes: usize },
    /// Let no receive have the message of an RTS, unless it has been matched.
    Retract { number: u64 },
    /// The send of a retracted RTS has ended as cancelled, so later messages may pass it.
    Cancelled { number: u64 },
    /// The whole message of an RTS, in answer to a prefetch.
    Prefetched { number: u64 },
    /// An RTS sent in order, with the whole message. Only its sender waits for the CTS.
    RtsWithData { number: u64, tag: Tag, guard: Option<BufferGuard> },
}

/// The frames that a message's receiver sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum FromReceiver {
    /// `bytes` more may be sent eagerly, out of an allowance that is now `allowance_bytes`.
    Credit { bytes: usize, allowance_bytes: usize },
    /// Send an RTS for the first held message that matches, now or when there is one.
    Ask { tag: Option<Tag> },
    /// Clear to send: send the message of an RTS from `offset` up to `bytes`, and complete the send.
    Cts { number: u64, offset: usize, bytes: usize },
    /// A retracted RTS will never get a CTS.
    Retracted { number: u64 },
    /// A probe has matched a retracted RTS, which will get its CTS when the program receives it.
    Claimed { number: u64 },
    /// Send the message of an RTS although no receive has matched it, if its send has completed. Credit rides on it.
    Prefetch { number: u64, credit_bytes: usize },
    /// Send the next held messages with this tag eagerly, on `bytes` of credit that is only for them, and refund the rest.
    Loan { tag: Tag, bytes: usize },
}

/// The kind of an eager frame.
pub(super) const EAGER: u8 = 0;

/// A flag beside a fragment's guard, which has only 33 bits.
const AWAITS_RECEIPT: u64 = 1 << 63;

impl FromSender {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::Eager { number, tag, credit_bytes } => (EAGER, [number, tag, credit_bytes as u64]),
            Self::Rts { number, tag, bytes, asked: None } => (1, [number, tag, bytes as u64]),
            Self::Rts { number, tag, bytes, asked: Some(None) } => (2, [number, tag, bytes as u64]),
            Self::Rts { number, tag, bytes, asked: Some(Some(_)) } => (3, [number, tag, bytes as u64]),
            Self::RtsWithHead { number, tag, bytes } => (4, [number, tag, bytes as u64]),
            Self::Head { number } => (5, [number, 0, 0]),
            Self::ExposedBuffer([a, b], guard) => (6, [a, b, guard.map_or(0, BufferGuard::get)]),
            Self::Backlog { holding, turn } => (7, [holding.into(), turn, 0]),
            Self::Fragment { number, offset, guard, awaits_receipt } => {
                let flag = if awaits_receipt { AWAITS_RECEIPT } else { 0 };
                (8, [number, offset as u64, guard.map_or(0, BufferGuard::get) | flag])
            }
            Self::Refund { bytes } => (9, [bytes as u64, 0, 0]),
            Self::Retract { number } => (10, [number, 0, 0]),
            Self::Cancelled { number } => (11, [number, 0, 0]),
            Self::Prefetched { number } => (12, [number, 0, 0]),
            Self::RtsWithData { number, tag, guard } => {
                (13, [number, tag, guard.map_or(0, BufferGuard::get)])
            }
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, b, c]): Encoded) -> Option<Self> {
        let rts = |asked| Self::Rts { number: a, tag: b, bytes: c as usize, asked };
        Some(match kind {
            EAGER => Self::Eager { number: a, tag: b, credit_bytes: c as usize },
            1 => rts(None),
            2 => rts(Some(None)),
            3 => rts(Some(Some(matched_part(b)))),
            4 => Self::RtsWithHead { number: a, tag: b, bytes: c as usize },
            5 => Self::Head { number: a },
            6 => Self::ExposedBuffer([a, b], BufferGuard::new(c)),
            7 => Self::Backlog { holding: a != 0, turn: b },
            8 => Self::Fragment {
                number: a,
                offset: b as usize,
                guard: BufferGuard::new(c & !AWAITS_RECEIPT),
                awaits_receipt: c & AWAITS_RECEIPT != 0,
            },
            9 => Self::Refund { bytes: a as usize },
            10 => Self::Retract { number: a },
            11 => Self::Cancelled { number: a },
            12 => Self::Prefetched { number: a },
            13 => Self::RtsWithData { number: a, tag: b, guard: BufferGuard::new(c) },
            _ => return None,
        })
    }
}

impl FromReceiver {
    #[inline(always)]
    pub(super) fn encode(self) -> Encoded {
        match self {
            Self::Credit { bytes, allowance_bytes } => (0, [bytes as u64, allowance_bytes as u64, 0]),
            Self::Ask { tag } => (1, [tag.is_some().into(), tag.unwrap_or(0), 0]),
            Self::Cts { number, offset, bytes } => (2, [number, bytes as u64, offset as u64]),
            Self::Retracted { number } => (3, [number, 0, 0]),
            Self::Claimed { number } => (4, [number, 0, 0]),
            Self::Prefetch { number, credit_bytes } => (5, [number, credit_bytes as u64, 0]),
            Self::Loan { tag, bytes } => (6, [tag, bytes as u64, 0]),
        }
    }

    #[inline(always)]
    pub(super) fn decode((kind, [a, b, c]): Encoded) -> Option<Self> {
        Some(match kind {
            0 => Self::Credit { bytes: a as usize, allowance_bytes: b as usize },
            1 => Self::Ask { tag: (a != 0).then_some(b) },
            2 => Self::Cts { number: a, offset: c as usize, bytes: b as usize },
            3 => Self::Retracted { number: a },
            4 => Self::Claimed { number: a },
            5 => Self::Prefetch { number: a, credit_bytes: b as usize },
            6 => Self::Loan { tag: a, bytes: b as usize },
            _ => return None,
        })
    }
}
