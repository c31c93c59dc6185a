//! Waiting for some of a window's messages.

use shoal_wire::{CommId, Fabric};

use crate::base::{Outcome, Request};
use crate::engine::Engine;
use crate::engine::task::{Ending, Work};

pub(crate) struct Completion {
    /// The sends and receives that may not have ended.
    parts: Vec<Request>,
}

impl<F: Fabric> Engine<F> {
    pub(super) fn completion_of(&mut self, comm: CommId, parts: Vec<Request>) -> Request {
        self.begin(comm, Work::Completion(Completion { parts }))
    }
}

impl Completion {
    /// The task waits for one part at a time.
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.parts.last().copied().into_iter()
    }

    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>, id: CommId) -> Ending {
        while let Some(&part) = self.parts.last() {
            if engine.worker.health.anybody_spent
                && !engine.is_complete(part)
                && let Some(failure) = engine.comms[&id].prognosis(&engine.worker, part)
            {
                engine.with_comm(id, |comm, worker| comm.close(worker, failure));
            }
            if !engine.is_complete(part) {
                return None;
            }
            self.parts.pop();
        }
        Some(engine.check_window(id, "a one-sided call").map(|()| Outcome::Done))
    }
}
