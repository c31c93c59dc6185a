//! Finding out that a process has ended. The only proof is that its listener refuses a connection.

use std::io::{self, ErrorKind};

use shoal_engine::{Event, Process};
use shoal_plan::Lane;

use super::limits::{KNOCK_ECHOES, KNOCK_PATIENCE};
use super::poller::{Alarm, Interest, Token, Watched};
use super::{Network, Route, endpoint};
use crate::emulation::limits::CUT_POLL;

impl Network {
    /// Asks the operating system of `process` whether it still exists. If not, [`Event::Gone`] follows.
    pub fn knock(&mut self, process: Process) {
        let is_asked = self.knocks.contains_key(&process) || self.knock_queue.contains(&process);
        if !is_asked && !self.draining.contains(&process) {
            self.knock_queue.push_back(process);
            self.start_knocks();
        }
    }

    /// Knocks now and a little later, since a connection has broken.
    pub(super) fn suspect(&mut self, process: Process) {
        if !self.draining.contains(&process) {
            for (echo, after) in KNOCK_ECHOES.into_iter().enumerate() {
                self.poller.set(Alarm::Echo(process, echo), after);
            }
            self.knock(process);
        }
    }

    fn start_knocks(&mut self) {
        while self.knocks.len() < self.caps.knocks
            && let Some(process) = self.knock_queue.pop_front()
        {
            if self.is_severed(process) {
                self.poller.set(Alarm::Echo(process, 0), CUT_POLL);
                continue;
            }
            match self.start_knock(process) {
                Ok(socket) => {
                    self.knocks.insert(process, socket);
                    self.poller.set(Alarm::Knock(process), KNOCK_PATIENCE);
                }
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => self.confirm_death(process),
                Err(_) => {}
            }
        }
    }

    fn start_knock(&self, process: Process) -> io::Result<Watched> {
        let socket = endpoint::connect(self.directory.address(process), Lane::Small)?;
        let mut socket = self.poller.adopt(socket, Token::Knock(process));
        socket.watch(Token::Knock(process), Interest::WRITE)?;
        Ok(socket)
    }

    /// To be called when a knock has been answered, or has waited long enough.
    pub(super) fn finish_knock(&mut self, process: Process) {
        self.poller.cancel(Alarm::Knock(process));
        let error = self.knocks.remove(&process).and_then(|socket| socket.take_error().ok()?);
        if error.is_some_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
            self.confirm_death(process);
        }
        self.start_knocks();
    }

    pub(super) fn confirm_death(&mut self, process: Process) {
        self.stop_calling(process);
        // Its kernel ends these after their last frame, unless the whole machine has restarted.
        let sockets = Route::both(process).into_iter().filter_map(|route| self.committed_socket(route));
        sockets.for_each(|socket| endpoint::probe(socket));
        self.draining.insert(process);
        self.report_if_drained(process);
        self.allot();
    }

    /// Reports a death once no more frames can come.
    pub(super) fn report_if_drained(&mut self, process: Process) {
        if self.draining.contains(&process)
            && Route::both(process).into_iter().all(|route| self.committed_socket(route).is_none())
        {
            self.draining.remove(&process);
            self.inbox.push_news(self.port.as_ref(), process, Event::Gone(process));
        }
    }

    /// Ends every dial to a process, with the frames that wait for it, and every knock not yet made.
    pub(super) fn stop_calling(&mut self, process: Process) {
        for route in Route::both(process) {
            self.end_dial(route);
            self.unconnected.discard(route);
            self.rebuffs.remove(&route);
        }
        self.knock_queue.retain(|&queued| queued != process);
        (0..KNOCK_ECHOES.len()).for_each(|echo| self.poller.cancel(Alarm::Echo(process, echo)));
    }
}
