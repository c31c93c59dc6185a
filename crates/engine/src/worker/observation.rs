//! What only the engine knows of a collective, for a caller that profiles. Nothing is kept unless one asks.

use std::time::Duration;

use shoal_wire::{CommId, Fabric, Signature};

use super::Worker;
use crate::base::Request;

/// Something that the engine has done.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Observation {
    /// The engine has chosen an algorithm for this call and those like it.
    Planned { comm: CommId, call: Signature, algorithm: String, predicted_ns: usize },
    /// A collective has succeeded, at this time on the fabric's clock.
    Ended { request: Request, at: Duration },
}

impl<F: Fabric> Worker<F> {
    #[inline(always)]
    pub fn observe(&mut self, observation: impl FnOnce(&F) -> Observation) {
        if let Some(observations) = &mut self.observations {
            observations.push_back(observation(&self.fabric));
        }
    }
}
