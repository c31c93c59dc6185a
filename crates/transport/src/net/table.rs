//! Keeping connections under their cap.
//!
//! When the table is full, dials queue here and the peers' dials queue in the kernel, while the connections
//! that were used least recently are retired. Dials take only half of the table, so there is always
//! something to retire, and a retirement needs no room at the other end. Hence no deadlock.

use std::mem;

use super::limits::STALL_PATIENCE;
use super::poller::{Alarm, Interest, Token, Watched};
use super::{Network, Route};

impl Network {
    pub(super) fn has_room(&self) -> bool {
        self.connections.len() + self.guests.len() + self.dials.len() < self.caps.connections
    }

    /// The socket on which frames may yet come.
    pub(super) fn committed_socket(&self, route: Route) -> Option<&Watched> {
        let established = self.connections.get(&route).map(|connection| &connection.socket);
        established.or_else(|| self.guests.get(&route).map(|guest| &guest.socket))
    }

    /// To be called when a route has lost its socket, or needs one.
    pub(super) fn reconsider(&mut self, route: Route) {
        self.report_if_drained(route.peer);
        if self.needs_dial(route) {
            self.dial_queue.push_back(route);
        }
        self.allot();
    }

    /// Asks for [`share_out`](Self::share_out). Dialling and retiring change the table in their turn, so
    /// those that they cause are left to the outermost call, and the stack stays shallow.
    pub(super) fn allot(&mut self) {
        if !mem::replace(&mut self.is_allotting, true) {
            self.share_out();
            self.is_allotting = false;
        }
    }

    /// Gives what room there is to queued dials, then to the listener, and makes more if either is left waiting.
    fn share_out(&mut self) {
        loop {
            while self.has_room() && self.wants_to_dial() {
                let next = self.dial_queue.pop_front().filter(|&route| self.needs_dial(route));
                next.into_iter().for_each(|route| self.dial(route));
            }
            if self.has_room() {
                return self.watch_listener(Interest::READ);
            }
            if self.listener.is_watched() && !self.wants_to_dial() {
                return;
            }
            self.watch_for_stall();
            let retiring = self.connections.values().filter(|connection| connection.is_retiring).count();
            if retiring <= self.caps.retirements() / 2 {
                self.retire_idlest();
            }
            if !self.has_room() {
                return;
            }
        }
    }

    /// Leaves the peers' dials in the kernel's queue until there is room.
    pub(super) fn stop_accepting(&mut self) {
        self.watch_listener(Interest::NONE);
        // With room in the table, it is the program that has run out of files. Look again later.
        if self.has_room() { self.watch_for_stall() } else { self.allot() }
    }

    /// Those asked so far may be paused or cut off, so others are asked too.
    pub(super) fn relieve_stall(&mut self) {
        if !self.has_room() && (self.wants_to_dial() || !self.listener.is_watched()) {
            self.retire_idlest();
        }
        self.allot();
    }

    fn watch_for_stall(&mut self) {
        if !self.poller.is_set(Alarm::Stall) {
            self.poller.set(Alarm::Stall, STALL_PATIENCE);
        }
    }

    fn watch_listener(&mut self, interest: Interest) {
        if self.listener.watch(Token::Listener, interest).is_err() {
            self.watch_for_stall();
        }
    }

    fn wants_to_dial(&self) -> bool {
        !self.dial_queue.is_empty() && self.dials.len() < self.caps.dials()
    }

    fn needs_dial(&self, route: Route) -> bool {
        let is_under_way = self.committed_socket(route).is_some() || self.poller.is_set(Alarm::Dial(route));
        self.unconnected.contains(route) && !is_under_way
    }

    fn retire_idlest(&mut self) {
        self.retire_up_to(self.caps.retirements());
    }

    pub(super) fn retire_up_to(&mut self, count: usize) {
        let open = self.connections.iter().filter(|(_, connection)| !connection.is_retiring);
        let mut open: Vec<_> = open.map(|(&route, connection)| (connection.last_use, route)).collect();
        open.sort_unstable();
        for (_, route) in open.into_iter().take(count) {
            self.retire(route);
        }
    }
}
