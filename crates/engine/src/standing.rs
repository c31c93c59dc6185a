//! How far this process has come in each of its groups, for whoever looks on.

use serde::{Deserialize, Serialize};

use crate::group::Tenure;
use crate::{Engine, Fabric, GroupId};

/// One member's progress in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The group.
    pub group: GroupId,
    /// How many of its collectives this member has started.
    pub calls: u64,
    /// The number of the oldest that has not ended, and that call spelt out.
    pub pending: Option<(u64, String)>,
}

impl<F: Fabric> Engine<F> {
    /// `None` if this process has no such group, or is done with it.
    pub fn standing(&self, id: GroupId) -> Option<Standing> {
        let collectives = &self.groups.get(&id).filter(|group| group.tenure != Tenure::Retired)?.collectives;
        let spell = self.host.job.describe_operator;
        let pending = collectives.oldest().map(|(_, call, _)| (call.number(), call.describe(spell)));
        Some(Standing { group: id, calls: collectives.calls, pending })
    }

    /// The same for each group with a collective that has not ended.
    pub fn unfinished(&self) -> impl Iterator<Item = Standing> {
        let working = self.working.all(&self.groups);
        working
            .filter_map(|group| self.standing(group.roster.id))
            .filter(|standing| standing.pending.is_some())
    }
}
