//! Waiting for requests that nobody collects.

use shoal_wire::{CommId, Fabric};

use super::{Ending, Work};
use crate::base::{Outcome, Request};
use crate::engine::Engine;

pub(crate) struct Watch {
    buffer: u32,
    /// The sends that may not have ended.
    sends: Vec<Request>,
}

impl<F: Fabric> Engine<F> {
    /// Starts a request that ends once these [buffered](Self::free_buffered_send) sends have. It fails with the first error of
    /// any send from `buffer` since the last such request ended.
    pub fn watch(&mut self, buffer: u32, sends: Vec<Request>) -> Request {
        self.unload_buffer(sends.iter().copied());
        self.begin(CommId::ALONE, Work::Watch(Watch { buffer, sends }))
    }

    /// Whether a buffered send's data has left. Its receive may then have ended, though the news of that is yet to come.
    pub fn has_left(&self, send: Request) -> bool {
        let requests = &self.worker.requests;
        let comm = requests.pending_in(send).and_then(|id| self.comms.get(&id));
        comm.is_none_or(|comm| comm.outgoing.has_left(requests, send))
    }

    /// Moves short buffered sends to where the copies of standard ones wait, while there is room. Programs rely on that to
    /// detach a buffer before they receive. If such a message is then lost, finalizing fails.
    pub fn unload_buffer(&mut self, sends: impl Iterator<Item = Request>) {
        for send in sends {
            if let Some(id) = self.worker.requests.pending_in(send) {
                self.with_comm(id, |comm, worker| comm.outgoing.make_standard(worker, send));
            }
        }
    }
}

impl Watch {
    /// The task waits for one send at a time.
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.sends.last().copied().into_iter()
    }

    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>) -> Ending {
        while let Some(&request) = self.sends.last() {
            if !engine.has_ended_or_is_given_up(request) {
                return None;
            }
            self.sends.pop();
        }
        Some(engine.worker.requests.losses.flush(self.buffer).map(|()| Outcome::Done))
    }
}
