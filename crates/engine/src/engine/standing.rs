//! How far this process has come in each of its communicators, for diagnosis.

use serde::{Deserialize, Serialize};
use shoal_wire::{CommId, Fabric};

use super::Engine;
use crate::comm::CommState;

/// One member's progress in one communicator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The communicator.
    pub comm: CommId,
    /// How many of its collectives this member has started.
    pub calls: u64,
    /// The number of the oldest collective that has not ended, and that call spelt out.
    pub pending: Option<(u64, String)>,
}

impl<F: Fabric> Engine<F> {
    /// This process's standing in a communicator. `None` if this process has no such communicator, or is done with it.
    pub fn standing(&self, id: CommId) -> Option<Standing> {
        let collectives = &self.comms.get(&id).filter(|comm| comm.state != CommState::Retired)?.collectives;
        let spell = self.worker.config.describe_operator;
        let pending = collectives.oldest().map(|(_, call, _)| (call.number(), call.describe(spell)));
        Some(Standing { comm: id, calls: collectives.calls, pending })
    }

    /// The standing in each communicator with a collective that has not ended.
    pub fn unfinished(&self) -> impl Iterator<Item = Standing> {
        let active_comms = self.active_comms.all(&self.comms);
        active_comms
            .filter_map(|comm| self.standing(comm.peer_table.id))
            .filter(|standing| standing.pending.is_some())
    }
}
