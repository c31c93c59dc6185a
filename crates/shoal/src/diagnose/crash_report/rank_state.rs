//! What a node can tell of its ranks, living or dead, from their slots.

use serde::{Deserialize, Serialize};
use shoal_wire::Process;

use super::limits::SIGHTINGS;
use crate::diagnose::recorder::{CallKind, History, Slot};

#[derive(Serialize, Deserialize)]
pub struct RankState {
    pub sightings: Vec<(Process, Whereabouts)>,
    /// The culprit's recent calls, if it lives on this node.
    pub culprit: Option<History>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Whereabouts {
    In(CallKind),
    /// The process is ending the job because this call has failed.
    Failed(CallKind),
    After(CallKind),
    BeforeAnyCall,
}

impl RankState {
    pub fn gather(slots: &[Slot], culprit: Option<Process>) -> Self {
        let (mut culprits, others): (Vec<_>, Vec<_>) =
            slots.iter().filter_map(Slot::read).partition(|history| Some(history.process) == culprit);
        let sightings = others.iter().take(SIGHTINGS).map(|history| (history.process, whereabouts(history)));
        Self { sightings: sightings.collect(), culprit: culprits.pop() }
    }
}

fn whereabouts(history: &History) -> Whereabouts {
    let call_kind = |record| history.awaited_by(record).unwrap_or(record).call_kind;
    match (history.current(), history.records.as_slice()) {
        (Some(current), [.., failed, _]) if current.call_kind == CallKind::Fail => {
            Whereabouts::Failed(call_kind(failed))
        }
        (Some(current), _) => Whereabouts::In(call_kind(current)),
        (None, [.., last]) => Whereabouts::After(call_kind(last)),
        (None, []) => Whereabouts::BeforeAnyCall,
    }
}
