//! The listening end of a handshake.
//!
//! An accepted socket is a *visitor* until it has said a fresh hello, then a *guest* until its proof comes.
//! Visitors are few and short-lived, and the oldest makes way for the newest. A peer's hello is normally
//! there by the time that it is accepted, so it never waits among them.

use std::io::{self, ErrorKind};

use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SocketFlags};
use zerocopy::IntoBytes;

use super::dial::say;
use super::handshake::{self, Awaited, Challenge, Hello};
use super::limits::{BATCH, GREETING_PATIENCE};
use super::poller::{Alarm, Interest, Token, Watched};
use super::{Network, Route, endpoint};
use crate::directory::Seal;

pub(super) struct Visitor {
    socket: Watched,
    hello: Awaited<Hello>,
}

/// It has no deadline, since the dialler may already have sent frames behind its proof.
pub(super) struct Guest {
    pub socket: Watched,
    challenge: Challenge,
    proof: Awaited<Seal>,
}

impl Network {
    pub(super) fn accept(&mut self) {
        if !self.has_room() {
            return self.stop_accepting();
        }
        for _ in 0..BATCH {
            match net::accept_with(&*self.listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK) {
                Ok(socket) => {
                    self.visits += 1;
                    let socket = self.poller.adopt(socket.into(), Token::Visitor(self.visits));
                    self.interview(self.visits, Visitor { socket, hello: Awaited::new() });
                }
                Err(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM) => {
                    return self.stop_accepting();
                }
                Err(_) => return,
            }
            if !self.has_room() {
                return;
            }
        }
    }

    pub(super) fn advance_visitor(&mut self, number: usize) {
        if let Some(visitor) = self.visitors.remove(&number) {
            self.interview(number, visitor);
        }
    }

    fn interview(&mut self, number: usize, mut visitor: Visitor) {
        match visitor.hello.read(&*visitor.socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.seat(number, visitor),
            outcome => {
                self.poller.cancel(Alarm::Visitor(number));
                // Whatever goes wrong, hanging up is the answer. A peer will dial again.
                let _ = outcome.and_then(|hello| self.admit(visitor.socket, &hello));
            }
        }
    }

    fn seat(&mut self, number: usize, mut visitor: Visitor) {
        if !visitor.socket.is_watched() {
            if visitor.socket.watch(Token::Visitor(number), Interest::READ).is_err() {
                return;
            }
            self.poller.set(Alarm::Visitor(number), GREETING_PATIENCE);
        }
        self.visitors.insert(number, visitor);
        if self.visitors.len() > self.caps.visitors
            && let Some((oldest, _)) = self.visitors.pop_first()
        {
            self.poller.cancel(Alarm::Visitor(oldest));
        }
    }

    fn admit(&mut self, mut socket: Watched, hello: &Hello) -> io::Result<()> {
        let route = self.recognise(hello).ok_or(ErrorKind::PermissionDenied)?;
        let is_abandoned = net::recv(&*socket, &mut [0u8], RecvFlags::PEEK) != Err(Errno::AGAIN);
        if is_abandoned || !self.gives_way(route) {
            return Ok(());
        }
        let challenge = Challenge::new(&self.secret, hello, handshake::nonce()?);
        endpoint::prioritise(&socket, route.lane);
        socket.watch(Token::Route(route), Interest::READ)?;
        say(&socket, challenge.as_bytes())?;
        self.end_dial(route);
        self.guests.insert(route, Box::new(Guest { socket, challenge, proof: Awaited::new() }));
        Ok(())
    }

    /// The route that a hello asks for, unless it is forged, misdirected or replayed.
    fn recognise(&mut self, hello: &Hello) -> Option<Route> {
        let claim = hello.open(&self.secret)?;
        if claim.to != self.me || claim.from >= self.directory.size() {
            return None;
        }
        let route = Route { peer: claim.from, lane: claim.lane };
        let latest = self.serials[route.lane as usize].entry(route.peer);
        (claim.serial > *latest).then(|| {
            *latest = claim.serial;
            route
        })
    }

    /// Whether the peer's dial may have the route. Of two that cross, the lower process's wins.
    fn gives_way(&self, route: Route) -> bool {
        if let Some(socket) = self.committed_socket(route) {
            // The peer has finished with it. Either its end is on the way, or a reset was lost.
            endpoint::probe(socket);
            return false;
        }
        route.peer < self.me || !self.dials.contains_key(&route)
    }

    pub(super) fn advance_guest(&mut self, route: Route) {
        let Some(mut guest) = self.guests.remove(&route) else { return };
        match guest.proof.read(&*guest.socket) {
            Ok(proof) if guest.challenge.is_met_by(&self.secret, &proof) => {
                self.establish(route, guest.socket)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => drop(self.guests.insert(route, guest)),
            _ => self.reconsider(route),
        }
    }
}
