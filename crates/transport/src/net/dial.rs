//! The calling end of a handshake. A route is dialled for as long as it has something to send.

use std::io::{self, ErrorKind, IoSlice};
use std::time::Duration;

use zerocopy::IntoBytes;

use super::handshake::{self, Awaited, Challenge, Claim, Hello};
use super::limits::{CONNECT_PATIENCE, FIRST_REDIAL_PAUSE, GREETING_PATIENCE, LAST_REDIAL_PAUSE};
use super::poller::{Alarm, Interest, Poller, Token, Watched};
use super::turnstile::{Ticket, Turnstile};
use super::{Network, Route, endpoint};
use crate::directory::Secret;
use crate::emulation::limits::CUT_POLL;
use crate::emulation::now_ns;

pub(super) struct Dial {
    socket: Watched,
    ticket: Ticket,
    hello: Hello,
    has_greeted: bool,
    challenge: Awaited<Challenge>,
}

impl Dial {
    /// Goes as far as it can. `WouldBlock` means that it is waiting.
    fn advance(&mut self, route: Route, secret: &Secret, poller: &mut Poller) -> io::Result<()> {
        if !self.has_greeted {
            match say(&self.socket, self.hello.as_bytes()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return self.socket.watch(Token::Route(route), Interest::WRITE).and(Err(error));
                }
                outcome => outcome?,
            }
            self.has_greeted = true;
            self.socket.watch(Token::Route(route), Interest::READ)?;
            poller.set(Alarm::Dial(route), jittered(GREETING_PATIENCE));
        }
        let proof = self.challenge.read(&*self.socket)?.prove(secret, &self.hello);
        say(&self.socket, &proof.ok_or(ErrorKind::PermissionDenied)?)
    }
}

/// Writes a handshake message, for which a new socket always has room.
pub(super) fn say(socket: &Watched, message: &[u8]) -> io::Result<()> {
    let is_whole = endpoint::write(socket, &[IoSlice::new(message)])? == message.len();
    is_whole.then_some(()).ok_or(ErrorKind::WriteZero.into())
}

/// Up to half as long again, so that those who failed together do not come back together.
fn jittered(wait: Duration) -> Duration {
    wait + wait * (getrandom::u32().unwrap_or(0) % 128) / 256
}

impl Network {
    pub(super) fn dial(&mut self, route: Route) {
        if self.is_severed(route.peer) {
            return self.poller.set(Alarm::Dial(route), CUT_POLL);
        }
        let (nodes, now_ms) = (self.directory.nodes().len(), now_ns() / 1_000_000);
        let Some(ticket) = self.turnstile(route).enter(nodes, now_ms) else { return self.put_off(route) };
        match self.start_dial(route, ticket) {
            Ok(dial) => {
                self.dials.insert(route, Box::new(dial));
                self.poller.set(Alarm::Dial(route), jittered(CONNECT_PATIENCE));
                self.advance_dial(route);
            }
            Err(error) => {
                self.turnstile(route).leave(ticket);
                self.fail_dial(route, &error);
            }
        }
    }

    fn turnstile(&self, route: Route) -> Turnstile<'_> {
        Turnstile(self.directory.turnstile(route.peer))
    }

    fn start_dial(&mut self, route: Route, ticket: Ticket) -> io::Result<Dial> {
        self.serial += 1;
        let claim = Claim { from: self.me, to: route.peer, lane: route.lane, serial: self.serial };
        let socket = endpoint::connect(self.directory.address(route.peer), route.lane)?;
        Ok(Dial {
            socket: self.poller.adopt(socket, Token::Route(route)),
            ticket,
            hello: Hello::new(&self.secret, claim, handshake::nonce()?),
            has_greeted: false,
            challenge: Awaited::new(),
        })
    }

    pub(super) fn advance_dial(&mut self, route: Route) {
        let Some(dial) = self.dials.get_mut(&route) else { return };
        match dial.advance(route, &self.secret, &mut self.poller) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => self.fail_dial(route, &error),
            Ok(()) => {
                if let Some(dial) = self.end_dial(route) {
                    self.establish(route, dial.socket);
                }
            }
        }
    }

    /// Gives up a dial or the pause before one.
    pub(super) fn end_dial(&mut self, route: Route) -> Option<Box<Dial>> {
        self.poller.cancel(Alarm::Dial(route));
        self.dials.remove(&route).inspect(|dial| self.turnstile(route).leave(dial.ticket))
    }

    fn fail_dial(&mut self, route: Route, error: &io::Error) {
        self.end_dial(route);
        if error.kind() == ErrorKind::ConnectionRefused {
            self.confirm_death(route.peer);
        } else {
            self.put_off(route);
        }
        self.allot();
    }

    fn put_off(&mut self, route: Route) {
        let pause = self.rebuffs.entry(route).or_insert(FIRST_REDIAL_PAUSE);
        self.poller.set(Alarm::Dial(route), jittered(*pause));
        *pause = LAST_REDIAL_PAUSE.min(*pause * 2);
    }
}
