//! What only the engine knows of a collective, for a caller that profiles. Nothing is kept unless one asks.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_wire::{CommId, Fabric, Signature};

use crate::worker::Worker;
use crate::{Engine, Request};

/// Something that the engine has done.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Observation {
    /// The engine has chosen an algorithm for this call and those like it.
    Planned { comm: CommId, call: Signature, algorithm: String, predicted_ns: usize },
    /// A collective has succeeded, at this time on the fabric's clock.
    Ended { request: Request, at: Duration },
}

impl<F: Fabric> Engine<F> {
    /// Keeps observations from now on. The caller must take them, or they pile up.
    pub fn observe(&mut self) {
        self.worker.observations = Some(VecDeque::new());
    }

    /// The oldest observation that has not been taken.
    pub fn next_observation(&mut self) -> Option<Observation> {
        self.worker.observations.as_mut()?.pop_front()
    }
}

impl<F: Fabric> Worker<F> {
    #[inline(always)]
    pub fn observe(&mut self, observation: impl FnOnce(&F) -> Observation) {
        if let Some(observations) = &mut self.observations {
            observations.push_back(observation(&self.fabric));
        }
    }
}
