//! An established connection, from its first frame to its goodbye.
//!
//! Either end may say goodbye, after all that it has queued. The other answers in kind, and the connection
//! is over for each once it has both said and heard it. Frames sent meanwhile wait for the next connection,
//! which neither end starts until this one is over. So retiring a connection loses and reorders nothing.

use std::io;
use std::net::Shutdown;

use rustix::event::epoll::EventFlags;
use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_engine::{At, Event, Process};
use shoal_os::Region;
use shoal_plan::Lane;
use zerocopy::IntoBytes;

use super::deframer::{Deframer, End, STAMP_BYTES};
use super::poller::{Interest, Token, Watched};
use super::{Network, Route};
use crate::emulation::now_ns;

pub(super) struct Connection {
    pub socket: Watched,
    /// The network's count of uses, at this one's last.
    pub last_use: u64,
    /// Our goodbye is in the backlog, or has left.
    pub is_retiring: bool,
    has_heard_goodbye: bool,
    deframer: Deframer,
}

impl Connection {
    fn watch(&mut self, route: Route, has_backlog: bool) -> io::Result<()> {
        let mut events = EventFlags::empty();
        events.set(EventFlags::IN, !self.has_heard_goodbye);
        events.set(EventFlags::OUT, has_backlog);
        // Frames can wait for the caller, but someone is waiting for a retirement to finish.
        let control = if self.is_retiring { events } else { EventFlags::RDHUP };
        self.socket.watch(Token::Route(route), Interest { any: events, control })
    }
}

impl Network {
    /// Sends a frame, after all earlier ones on the lane. What cannot leave at once is copied.
    pub fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Region>) {
        let (route, bytes) = (Route { peer: to, lane }, header.length());
        let Some(port) = self.port.as_ref().filter(|port| port.leads_to(to)) else {
            return self.transmit(route, header.as_bytes(), payload, bytes);
        };
        let stamp_ns = port.depart(lane, HEADER_BYTES + bytes, now_ns()) + port.detour_ns(to);
        let mut prefix = [0; STAMP_BYTES + HEADER_BYTES];
        prefix[..STAMP_BYTES].copy_from_slice(stamp_ns.as_bytes());
        prefix[STAMP_BYTES..].copy_from_slice(header.as_bytes());
        if let Some(index) = port.byte_to_corrupt(bytes) {
            let mut frame = [&prefix[..], &payload.0.to_vec(payload.1, bytes)].concat();
            frame[STAMP_BYTES + index] ^= 1;
            return self.transmit(route, &frame, payload, 0);
        }
        self.transmit(route, &prefix, payload, bytes);
    }

    fn transmit(&mut self, route: Route, prefix: &[u8], payload: At<Region>, bytes: usize) {
        let Some(connection) = self.connections.get_mut(&route).filter(|open| !open.is_retiring) else {
            let is_first = !self.unconnected.contains(route);
            self.unconnected.append(route, prefix, payload, bytes, 0);
            if is_first {
                self.reconsider(route);
            }
            return;
        };
        self.uses += 1;
        connection.last_use = self.uses;
        if self.unsent.contains(route) {
            return self.unsent.append(route, prefix, payload, bytes, 0);
        }
        // An error is left for the reading side to meet, after the frames that did arrive.
        let sent_bytes = payload.0.send(&*connection.socket, prefix, payload.1, bytes).unwrap_or(0);
        self.unsent.append(route, prefix, payload, bytes, sent_bytes);
        if self.unsent.contains(route) && connection.watch(route, true).is_err() {
            self.break_off(route);
        }
    }

    /// Takes over a socket whose handshake is done.
    pub(super) fn establish(&mut self, route: Route, socket: Watched) {
        let deframer = Deframer::new(self.port.as_ref().is_some_and(|port| port.leads_to(route.peer)));
        let connection = Connection {
            socket,
            last_use: self.uses,
            is_retiring: false,
            has_heard_goodbye: false,
            deframer,
        };
        self.connections.insert(route, Box::new(connection));
        self.rebuffs.remove(&route);
        self.unconnected.transfer(route, &mut self.unsent);
        self.push_on(route);
        self.allot();
    }

    /// Reads and writes a connection once, and returns the bytes moved.
    pub(super) fn exchange(&mut self, route: Route) -> usize {
        let Some(connection) = self.connections.get_mut(&route) else { return 0 };
        self.uses += 1;
        connection.last_use = self.uses;
        let deliver = |frame| self.inbox.push_frame(route, frame);
        let outcome = match connection.has_heard_goodbye {
            false => connection.deframer.read(&mut &*connection.socket, &mut self.pool, deliver),
            true => Ok(0),
        };
        match outcome {
            Ok(bytes) => bytes + self.push_on(route),
            Err(End::Goodbye) => {
                connection.has_heard_goodbye = true;
                self.retire(route)
            }
            Err(End::Broken) => {
                self.break_off(route);
                0
            }
        }
    }

    /// Says goodbye, unless that is done already, and returns the bytes written.
    pub(super) fn retire(&mut self, route: Route) -> usize {
        if let Some(connection) = self.connections.get_mut(&route).filter(|open| !open.is_retiring) {
            connection.is_retiring = true;
            self.unsent.append(route, connection.deframer.goodbye(), At(&Region::default(), 0), 0, 0);
        }
        self.push_on(route)
    }

    /// Writes some backlog, decides what the connection waits for next, and returns the bytes written.
    fn push_on(&mut self, route: Route) -> usize {
        let Some(connection) = self.connections.get_mut(&route) else { return 0 };
        let flushed = self.unsent.flush(route, &connection.socket);
        let has_backlog = self.unsent.contains(route);
        let has_said_goodbye = connection.is_retiring && !has_backlog;
        if has_said_goodbye && matches!(flushed, Ok(1..)) {
            // This is what wakes the peer's service thread.
            let _ = connection.socket.shutdown(Shutdown::Write);
        }
        if connection.has_heard_goodbye && has_said_goodbye {
            self.connections.remove(&route);
            self.reconsider(route);
        } else if connection.has_heard_goodbye && flushed.is_err()
            || connection.watch(route, has_backlog).is_err()
        {
            self.break_off(route);
        }
        flushed.unwrap_or(0)
    }

    fn break_off(&mut self, route: Route) {
        self.connections.remove(&route);
        self.unsent.discard(route);
        self.inbox.push_news(self.port.as_ref(), route.peer, Event::Broken(route.peer));
        self.suspect(route.peer);
        self.reconsider(route);
    }
}
