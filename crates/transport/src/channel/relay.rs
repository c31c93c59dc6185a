//! Copying bytes between two processes whose own link does not work.
//!
//! A *tunnel* is two streams: one that a member of the job has opened with a [trial](super::trial), and one to the member
//! that it has named. The relay reads no record and confirms nothing. Numbers, acknowledgements and checksums stay with
//! the two ends, so closing a tunnel at any moment is only one more reset to them.
//!
//! A tunnel's streams are urgent, so the service thread copies while the program computes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use shoal_os::Region;
use shoal_wire::Process;

use super::handshake::{Claim, FILLER, Hello, NO_ROOM, TURNED_AWAY};
use super::limits::{
    DEAR_STANDBY_DELAY, HELLO_TIMEOUT, READ_AHEAD_BYTES, TICK, TUNNEL_ROUNDS, TUNNEL_TURN, TURN_BYTES,
};
use super::path::Path;
use super::trial::{Trial, write_all};
use super::watchdog::Flow;
use super::{Channels, Context, detour_tag};
use crate::link::{Clock, Ending, Interest, Link, Span};

/// The tunnels through this process, by the numbers in their streams' tags.
pub(super) struct Tunnels<S> {
    open: BTreeMap<u64, Tunnel<S>>,
    /// What all tunnels read into. It exists only while there are any.
    buffer: Option<Region>,
    /// For each node, when a tunnel that worked as far as there was last closed.
    served_at: BTreeMap<usize, Duration>,
}

impl<S> Tunnels<S> {
    pub fn new() -> Self {
        Self { open: BTreeMap::new(), buffer: None, served_at: BTreeMap::new() }
    }

    pub fn streams(&self) -> usize {
        2 * self.open.len()
    }
}

struct Tunnel<S> {
    /// The initiator's, and then the peer's.
    legs: [Leg<S>; 2],
    /// The trial of the second leg. Nothing is written to the first until it has passed.
    trial: Option<Trial>,
    /// How long it has copied nothing.
    idle: Duration,
    age: Duration,
    /// How often it has been served since its trial passed.
    rounds: u32,
}

struct Leg<S> {
    stream: S,
    process: Process,
    /// What has come from the other leg, which is not read again until this has left.
    unsent: Vec<u8>,
    written_bytes: u64,
    flow: Flow,
}

impl<S> Leg<S> {
    fn new(stream: S, process: Process, unsent: Vec<u8>) -> Self {
        Self { stream, process, unsent, written_bytes: 0, flow: Flow::starting_at(0) }
    }

    /// Copies up to one turn's worth from `source`. It fails once that has ended.
    fn copy_from(
        &mut self,
        source: &mut S,
        link: &mut impl Link<Stream = S>,
        buffer: &Region,
    ) -> io::Result<()> {
        let limit = self.written_bytes + TURN_BYTES as u64;
        while self.flush(link) && self.written_bytes < limit {
            match link.read(source, Span { region: buffer, offset: 0, bytes: buffer.len() }) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                bytes => self.unsent = buffer.to_vec(0, bytes?),
            }
        }
        Ok(())
    }

    /// Returns whether nothing is left. An error is left for the reading side to meet, after the bytes that did arrive.
    fn flush(&mut self, link: &mut impl Link<Stream = S>) -> bool {
        let before = self.unsent.len();
        if write_all(link, &mut self.stream, &mut self.unsent)
            .is_err_and(|it| it.kind() != ErrorKind::WouldBlock)
        {
            self.unsent.clear();
        }
        self.written_bytes += (before - self.unsent.len()) as u64;
        self.unsent.is_empty()
    }
}

impl<S> Tunnel<S> {
    /// Time alone does not tell, since a busy relay takes seconds to pass a handshake.
    fn has_had_its_turn(&self) -> bool {
        self.idle >= TUNNEL_TURN
            || self.rounds >= TUNNEL_ROUNDS && (!self.idle.is_zero() || self.age >= TUNNEL_TURN)
    }

    fn advance<L: Link<Stream = S>, C: Clock>(
        &mut self,
        cx: &mut Context<L, C>,
        buffer: &Region,
        tag: u64,
    ) -> io::Result<()> {
        let [first, second] = &mut self.legs;
        if let Some(trial) = &mut self.trial
            && !trial.advance(cx, &mut second.stream, tag)?
        {
            // The initiator says nothing before it has the proof, unless it has given up.
            return match cx.link.read(&mut first.stream, Span { region: buffer, offset: 0, bytes: 1 }) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    cx.link.watch(&mut first.stream, tag, Interest::urgent(false))
                }
                _ => Err(ErrorKind::ConnectionAborted.into()),
            };
        }
        (self.trial, self.idle, self.rounds) = (None, Duration::ZERO, self.rounds.saturating_add(1));
        first.copy_from(&mut second.stream, &mut cx.link, buffer)?;
        second.copy_from(&mut first.stream, &mut cx.link, buffer)?;
        let waits = [!first.unsent.is_empty(), !second.unsent.is_empty()];
        for (index, leg) in self.legs.iter_mut().enumerate() {
            let interest = Interest { is_full: waits[1 - index], ..Interest::urgent(waits[index]) };
            cx.link.watch(&mut leg.stream, tag, interest)?;
        }
        Ok(())
    }

    /// Lets `step` pass, and returns whether a leg has stopped working. The ends cannot always tell: to them, whatever
    /// comes through the tunnel shows that it works.
    fn is_stuck(&mut self, link: &mut impl Link<Stream = S>, step: Duration) -> bool {
        (self.idle, self.age) = (self.idle + step, self.age + step);
        if let Some(trial) = &mut self.trial {
            let [first, second] = &mut self.legs;
            if trial.hold(link, &mut second.stream) {
                self.idle = Duration::ZERO;
                return write_all(link, &mut first.stream, &mut FILLER.to_vec()).is_err();
            }
            return self.idle >= HELLO_TIMEOUT;
        }
        self.legs.iter_mut().any(|Leg { stream, written_bytes, flow, .. }| {
            flow.silence_after(step, *written_bytes, || link.receipt(stream)) >= DEAR_STANDBY_DELAY
        })
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Opens a tunnel for a stream whose trial has passed. If there is no room, the tunnel that has been idle longest makes
    /// way, or else the oldest that has had its turn.
    pub(super) fn open_tunnel(&mut self, stream: L::Stream, hello: &Hello, claim: Claim, path: Path) {
        if self.spare_files() < 2 && self.tunnels.streams() + 2 <= self.caps.tunnel_streams() {
            self.retire_up_to(2);
        }
        let is_full =
            |this: &Self| this.tunnels.streams() + 2 > this.caps.tunnel_streams() || this.spare_files() < 2;
        if is_full(self)
            && let over = self.tunnels.open.iter().filter(|(_, it)| it.has_had_its_turn())
            && let Some((&number, _)) = over.max_by_key(|(_, it)| (it.idle, it.age))
        {
            self.close_tunnel(number, Ending::Abort);
        }
        if is_full(self) {
            return self.refuse_tunnel(stream, claim.to);
        }
        let Claim { from, to, lane, .. } = claim;
        let Ok((trial, onward)) =
            Trial::start(&mut self.cx, to, (to, lane), (path, false), claim.padding_bytes())
        else {
            return self.cx.link.close(stream, Ending::Abort);
        };
        let proof = hello.proof(&self.cx.secret).to_vec();
        let legs = [Leg::new(stream, from, proof), Leg::new(onward, to, Vec::new())];
        let number = self.detours.next_number();
        self.tunnels.open.insert(
            number,
            Tunnel { legs, trial: Some(trial), idle: Duration::ZERO, age: Duration::ZERO, rounds: 0 },
        );
        self.advance_tunnel(number);
        self.expect_tick(true);
    }

    /// A lack of room is no fault of the path. But it excuses the initiator's stall only if the path is known to lead to `peer`'s node.
    fn refuse_tunnel(&mut self, mut stream: L::Stream, peer: Process) {
        let node_of = |process| self.cx.directory.node_of(process);
        let mut legs = self.tunnels.open.values().filter(|it| it.trial.is_none()).flat_map(|it| &it.legs);
        // When all turns have just ended, every tunnel is still on trial.
        let was_served =
            self.tunnels.served_at.get(&node_of(peer)).is_some_and(|&at| self.cx.running <= at + TICK);
        let is_excused = (was_served
            || legs.any(|leg| node_of(leg.process) == node_of(peer) && !leg.flow.is_silent()))
            && write_all(&mut self.cx.link, &mut stream, &mut NO_ROOM.to_vec()).is_ok();
        self.cx.link.close(stream, if is_excused { Ending::Flush } else { Ending::Abort });
    }

    pub(super) fn advance_tunnel(&mut self, number: u64) {
        let Some(tunnel) = self.tunnels.open.get_mut(&number) else { return };
        let buffer = self.tunnels.buffer.get_or_insert_with(|| Region::zeroed(READ_AHEAD_BYTES));
        if let Err(error) = tunnel.advance(&mut self.cx, buffer, detour_tag(number)) {
            // One end may have hung up after its last acknowledgement, which the other still needs.
            let has_last_words = tunnel.trial.as_ref().is_none_or(|trial| {
                trial.was_turned_away(&error, tunnel.age)
                    && write_all(&mut self.cx.link, &mut tunnel.legs[0].stream, &mut TURNED_AWAY.to_vec())
                        .is_ok()
            });
            self.close_tunnel(number, if has_last_words { Ending::Flush } else { Ending::Abort });
        }
    }

    pub(super) fn tick_tunnels(&mut self, step: Duration) {
        for number in self.tunnels.open.keys().copied().collect::<Vec<_>>() {
            if self.tunnels.open.get_mut(&number).is_some_and(|it| it.is_stuck(&mut self.cx.link, step)) {
                self.close_tunnel(number, Ending::Abort);
            }
        }
    }

    /// Closes the tunnels to and from the processes that `is_over` picks.
    pub(super) fn close_tunnels(&mut self, is_over: impl Fn(Process) -> bool) {
        let over = self.tunnels.open.iter().filter(|(_, it)| it.legs.iter().any(|leg| is_over(leg.process)));
        for number in over.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.close_tunnel(number, Ending::Flush);
        }
    }

    fn close_tunnel(&mut self, number: u64, ending: Ending) {
        let Some(Tunnel { legs, trial, .. }) = self.tunnels.open.remove(&number) else { return };
        for leg in legs {
            if trial.is_none() && !leg.flow.is_silent() {
                self.tunnels.served_at.insert(self.cx.directory.node_of(leg.process), self.cx.running);
            }
            self.cx.link.close(leg.stream, ending);
        }
        if self.tunnels.open.is_empty() {
            self.tunnels.buffer = None;
        }
    }
}
