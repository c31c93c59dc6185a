//! How far this process has come in each of its groups, for whoever looks on.

use serde::{Deserialize, Serialize};

use crate::comm::CommState;
use crate::{CommId, Engine, Fabric};

/// One member's progress in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The group.
    pub comm: CommId,
    /// How many of its collectives this member has started.
    pub calls: u64,
    /// The number of the oldest that has not ended, and that call spelt out.
    pub pending: Option<(u64, String)>,
}

impl<F: Fabric> Engine<F> {
    /// `None` if this process has no such group, or is done with it.
    pub fn standing(&self, id: CommId) -> Option<Standing> {
        let collectives = &self.comms.get(&id).filter(|comm| comm.state != CommState::Retired)?.collectives;
        let spell = self.worker.config.describe_operator;
        let pending = collectives.oldest().map(|(_, call, _)| (call.number(), call.describe(spell)));
        Some(Standing { comm: id, calls: collectives.calls, pending })
    }

    /// The same for each group with a collective that has not ended.
    pub fn unfinished(&self) -> impl Iterator<Item = Standing> {
        let active_comms = self.active_comms.all(&self.comms);
        active_comms
            .filter_map(|comm| self.standing(comm.peer_table.id))
            .filter(|standing| standing.pending.is_some())
    }
}
