//! What a node can tell of its ranks, living or dead, from their slots.

use serde::{Deserialize, Serialize};
use shoal_engine::Process;

use super::limits::SIGHTINGS;
use crate::recorder::{Deed, History, Slot};

#[derive(Serialize, Deserialize)]
pub struct Testimony {
    pub sightings: Vec<(Process, Whereabouts)>,
    /// If it lives on this node.
    pub culprit: Option<History>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Whereabouts {
    In(Deed),
    /// It is ending the job because this call has failed.
    Failed(Deed),
    After(Deed),
    BeforeAnyCall,
}

impl Testimony {
    pub fn gather(slots: &[Slot], culprit: Option<Process>) -> Self {
        let (mut culprits, others): (Vec<_>, Vec<_>) =
            slots.iter().filter_map(Slot::read).partition(|history| Some(history.process) == culprit);
        let sightings = others.iter().take(SIGHTINGS).map(|history| (history.process, whereabouts(history)));
        Self { sightings: sightings.collect(), culprit: culprits.pop() }
    }
}

fn whereabouts(history: &History) -> Whereabouts {
    let deed = |record| history.awaited_by(record).unwrap_or(record).deed;
    match (history.current(), history.records.as_slice()) {
        (Some(current), [.., failed, _]) if current.deed == Deed::Fail => Whereabouts::Failed(deed(failed)),
        (Some(current), _) => Whereabouts::In(deed(current)),
        (None, [.., last]) => Whereabouts::After(deed(last)),
        (None, []) => Whereabouts::BeforeAnyCall,
    }
}
