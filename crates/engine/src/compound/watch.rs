//! Waiting for requests that nobody collects.

use super::{Ending, Work};
use crate::{Engine, Fabric, GroupId, Outcome, Request};

/// Those that may not have ended.
pub(super) struct Watch(Vec<Request>);

impl<F: Fabric> Engine<F> {
    /// Starts a request that succeeds once some detached ones have ended, however they do.
    pub fn watch(&mut self, detached: Vec<Request>) -> Request {
        self.begin(GroupId::ALONE, Work::Watch(Watch(detached)))
    }
}

impl Watch {
    /// It waits for one at a time.
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.0.last().copied().into_iter()
    }

    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>) -> Ending {
        while let Some(&request) = self.0.last() {
            if !engine.has_ended_or_is_given_up(request) {
                return None;
            }
            self.0.pop();
        }
        Some(Ok(Outcome::Done))
    }
}
