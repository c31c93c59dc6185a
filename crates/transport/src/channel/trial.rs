//! A *trial* shows that a new stream carries packets of full size both ways, before anything relies on it.
//!
//! ```text
//! initiator                          listener
//! hello { path }, padding   ---->
//!                           <----    welcome
//!                           <----    padding, once the initiator's has come
//!                           <----    proof, from a relay whose own trial with the peer has passed
//! ```
//!
//! A trial touches no channel, so one that fails, or was not needed, costs only its packets. After one that has
//! passed, the initiator may begin a channel's handshake on the stream.
//!
//! A listener that is paused or busy is no fault of the path. While its host takes what is written, the trial is *held*
//! open by filler, and a relay sends filler back until it can send its proof.

use std::io::{self, ErrorKind, IoSlice};
use std::time::Duration;

use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::Process;
use zerocopy::IntoBytes;

use super::Context;
use super::handshake::{Claim, FILLER, Hello, NO_ROOM, TURNED_AWAY};
use super::limits::{DEAR_STANDBY_DELAY, HURRY_AFTER, TRIAL_BYTES};
use super::path::Path;
use super::replay_window::SERIAL_BITS;
use crate::directory::Secret;
use crate::link::{Clock, Connect, Ends, Interest, Link, Span};

/// A hello gives the length of its padding in these units.
const PADDING_UNIT_BYTES: usize = 100;

const _: () = assert!(TRIAL_BYTES.end().div_ceil(PADDING_UNIT_BYTES) < 1 << (u32::BITS - SERIAL_BITS));

/// In a trial, the low bits of the generation are a [serial number](super::replay_window), and the rest the padding's length.
impl Claim {
    pub(super) fn serial(&self) -> u32 {
        self.generation % (1 << SERIAL_BITS)
    }

    pub(super) fn padding_bytes(&self) -> usize {
        ((self.generation >> SERIAL_BITS) as usize * PADDING_UNIT_BYTES).min(*TRIAL_BYTES.end())
    }
}

/// Every value of a byte occurs, so that damage to any shows.
fn padding(claim: &Claim) -> Vec<u8> {
    (0..claim.padding_bytes()).map(|index| index as u8).collect()
}

/// One end's part in a trial: bytes to write, bytes that must come, and bytes to write once they have.
pub(super) struct Exchange {
    unsent: Vec<u8>,
    expected: Vec<u8>,
    reply: Vec<u8>,
    received: Region,
    received_bytes: usize,
}

impl Exchange {
    fn new(unsent: Vec<u8>, expected: Vec<u8>, reply: Vec<u8>) -> Self {
        Self { unsent, received: Region::zeroed(expected.len()), expected, reply, received_bytes: 0 }
    }

    /// The listener's part. The welcome shows that its process is reading, even if no padding passes.
    pub fn answering(hello: &Hello, claim: &Claim, secret: &Secret) -> Self {
        Self::new(hello.welcome(secret).to_vec(), padding(claim), padding(claim))
    }

    /// Returns whether the exchange is over. If not, the stream is watched under `tag`.
    pub fn advance<L: Link>(&mut self, link: &mut L, stream: &mut L::Stream, tag: u64) -> io::Result<bool> {
        match self.finish(link, stream) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                link.watch(stream, tag, Interest::urgent(!self.unsent.is_empty())).map(|()| false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    fn received(&self) -> Vec<u8> {
        self.received.to_vec(0, self.received_bytes)
    }

    fn finish<L: Link>(&mut self, link: &mut L, stream: &mut L::Stream) -> io::Result<()> {
        write_all(link, stream, &mut self.unsent)?;
        while self.received_bytes < self.expected.len() {
            let (offset, bytes) = (self.received_bytes, self.expected.len() - self.received_bytes);
            match link.read(stream, Span { region: &self.received, offset, bytes })? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                bytes => self.received_bytes += bytes,
            }
        }
        if self.received() != self.expected {
            return Err(ErrorKind::InvalidData.into());
        }
        self.unsent.append(&mut self.reply);
        write_all(link, stream, &mut self.unsent)
    }
}

/// Takes from `bytes` what the stream accepts. `WouldBlock` means that some are left.
pub(super) fn write_all<L: Link>(
    link: &mut L,
    stream: &mut L::Stream,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    if !bytes.is_empty() {
        let taken = link.write(stream, &[IoSlice::new(bytes)])?;
        *bytes = bytes.split_off(taken);
    }
    if bytes.is_empty() { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
}

/// The initiator's part.
pub(super) struct Trial {
    /// Without a serial number, which is drawn only when the hello leaves.
    claim: Claim,
    /// `None` until the connect has opened.
    exchange: Option<Exchange>,
    /// The wait for a relay's proof, which follows `exchange`.
    sequel: Option<Exchange>,
    listener: Process,
    /// Whether the last tick found everything taken by the listener's host, and unanswered.
    was_unread: bool,
    /// Whether a relay has sent filler since this was last cleared.
    pub is_held_by_relay: bool,
}

impl Trial {
    /// Connects to `listener`, to try `path` to `peer` with so many `bytes` of padding.
    pub fn start<L: Link, C>(
        cx: &mut Context<L, C>,
        listener: Process,
        (peer, lane): (Process, Lane),
        (path, is_signed): (Path, bool),
        bytes: usize,
    ) -> io::Result<(Self, L::Stream)> {
        let is_to_relay = listener != peer;
        let connect = match path {
            _ if is_signed => Connect::Signed,
            Path::Direct => Connect::Plain,
            Path::Rail(rail) => Connect::OnRail(rail.into()),
            Path::Relay { rails, .. } => Connect::OnRail(rails[usize::from(!is_to_relay)].into()),
        };
        let (generation, trial) = ((bytes.div_ceil(PADDING_UNIT_BYTES) as u32) << SERIAL_BITS, Some(path));
        let claim = Claim { from: cx.me, to: peer, lane, generation, trial };
        let stream = cx.link.connect(listener, lane, connect)?;
        Ok((
            Self {
                claim,
                exchange: None,
                sequel: None,
                listener,
                was_unread: false,
                is_held_by_relay: false,
            },
            stream,
        ))
    }

    pub fn is_open(&self) -> bool {
        self.exchange.is_some()
    }

    /// Whether packets are missing on the way to or from a relay. One that is only slow has taken everything, and said nothing.
    pub fn misses_its_relay<L: Link>(&self, link: &mut L, stream: &mut L::Stream) -> bool {
        self.is_on_first_leg() && (!self.is_unanswered() || link.receipt(stream).undelivered_bytes > 0)
    }

    /// Whether a relay has hung up before it could try the peer, as one does that has too many callers.
    pub fn was_dropped_by_relay(&self, error: &io::Error) -> bool {
        let is_reset = matches!(
            error.kind(),
            ErrorKind::ConnectionReset | ErrorKind::BrokenPipe | ErrorKind::UnexpectedEof
        );
        is_reset && self.is_on_first_leg()
    }

    fn is_on_first_leg(&self) -> bool {
        self.listener != self.claim.to && (!self.is_open() || self.sequel.is_some())
    }

    /// Whether the trial has failed only because the relay is full.
    pub fn has_found_no_room(&self) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.received() == NO_ROOM)
    }

    /// Whether the trial has reached the peer, and has failed with `error` at this `age` only because that has no room.
    /// Such a listener resets its callers at once.
    pub fn was_turned_away(&self, error: &io::Error, age: Duration) -> bool {
        let is_reset = error.kind() != ErrorKind::InvalidData && age < HURRY_AFTER;
        self.exchange.as_ref().is_some_and(|it| {
            if self.listener == self.claim.to { is_reset } else { it.received() == TURNED_AWAY }
        })
    }

    /// Whether the connect has opened, and the listener's process has said nothing.
    pub fn is_unanswered(&self) -> bool {
        self.exchange
            .as_ref()
            .is_some_and(|exchange| exchange.received_bytes == 0 && exchange.unsent.is_empty())
    }

    /// Whether the listener's host had taken everything by the last tick, and its process still says nothing. If so, it writes
    /// more for a later look.
    pub fn hold<L: Link>(&mut self, link: &mut L, stream: &mut L::Stream) -> bool {
        if std::mem::take(&mut self.was_unread) {
            return self.is_unanswered() && write_all(link, stream, &mut [FILLER; 2].concat()).is_ok();
        }
        self.was_unread = self.is_unanswered() && link.receipt(stream).undelivered_bytes == 0;
        false
    }

    /// Returns whether the whole path has passed. If not, the stream is watched under `tag`.
    pub fn advance<L: Link, C: Clock>(
        &mut self,
        cx: &mut Context<L, C>,
        stream: &mut L::Stream,
        tag: u64,
    ) -> io::Result<bool> {
        if self.exchange.is_none() && cx.link.is_open(stream)? {
            if cx.link.round_trip(stream).is_some_and(|time| time >= DEAR_STANDBY_DELAY) {
                // TCP passes, but the padding would come too late.
                cx.reach().note_pass(self.listener, cx.clock.now());
            }
            let [initiator, listener] = cx.link.addresses(stream)?;
            let serial = cx.trial_serials.entry(self.listener).or_default();
            *serial = (*serial + 1) % (1 << SERIAL_BITS);
            let claim = Claim { generation: self.claim.generation | *serial, ..self.claim };
            let hello = Hello::new(&cx.secret, claim, Ends { initiator, listener });
            let answer = Exchange::answering(&hello, &claim, &cx.secret);
            // The hello leaves alone, so that it is not lost for the size of the padding.
            write_all(&mut cx.link, stream, &mut hello.as_bytes().to_vec())?;
            self.exchange =
                Some(Exchange::new(answer.expected, [answer.unsent, answer.reply].concat(), Vec::new()));
            let proof = hello.proof(&cx.secret).to_vec();
            self.sequel = (self.listener != claim.to).then(|| Exchange::new(Vec::new(), proof, Vec::new()));
        }
        let Some(exchange) = &mut self.exchange else {
            return cx.link.watch(stream, tag, Interest::urgent(true)).map(|()| false);
        };
        loop {
            match exchange.advance(&mut cx.link, stream, tag) {
                Err(error) if error.kind() == ErrorKind::InvalidData && exchange.received() == FILLER => {
                    (exchange.received_bytes, self.is_held_by_relay) = (0, true);
                    continue;
                }
                Ok(true) => {}
                outcome => return outcome,
            }
            cx.reach().note_answer(self.listener, cx.clock.now());
            let Some(sequel) = self.sequel.take() else { return Ok(true) };
            *exchange = sequel;
        }
    }
}
