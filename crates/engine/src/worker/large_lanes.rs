//! Which lanes keep much memory between calls: those that ran last.

use std::collections::VecDeque;

use shoal_plan::Lane;
use shoal_wire::CommId;

use crate::base::limits::{LARGE_LANES, ROTATING_LANES};

/// The lanes that have ended a call with much memory.
#[derive(Default)]
pub(crate) struct LargeLanes {
    /// The lanes, most recently used first.
    recent: VecDeque<(CommId, Lane)>,
    /// How many of the first still have their memory.
    mapped: usize,
    /// How many the program seems to use in turn.
    rotation: usize,
    /// At least the private memory that these lanes have kept from calls that have ended.
    pub scratch_bytes: usize,
}

impl LargeLanes {
    pub fn recent(&self) -> impl Iterator<Item = (CommId, Lane)> {
        self.recent.iter().copied()
    }

    pub fn note_use(&mut self, comm: CommId, lane: Lane) {
        if let Some(index) = self.recent.iter().position(|&other| other == (comm, lane)) {
            self.recent.remove(index);
            self.mapped += usize::from(index >= self.mapped);
            self.rotation = self.rotation.max(index + 1).min(ROTATING_LANES);
        } else {
            self.recent.truncate(self.mapped.max(ROTATING_LANES - 1));
            self.mapped += 1;
            self.rotation = self.rotation.saturating_sub(1);
        }
        self.recent.push_front((comm, lane));
    }

    /// The stalest lane that has its memory, if too many have. It then counts as having none.
    #[inline(always)]
    pub fn take_stale(&mut self) -> Option<(CommId, Lane)> {
        (self.mapped > self.rotation.max(LARGE_LANES)).then(|| {
            self.mapped -= 1;
            self.recent[self.mapped]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many lanes lose their memory while these communicators each make a call.
    fn unmapped(lanes: &mut LargeLanes, comms: std::ops::Range<usize>) -> usize {
        let call = |comm: usize| {
            lanes.note_use(CommId::from_bits(comm as u64), Lane::Bulk);
            std::iter::from_fn(|| lanes.take_stale()).count()
        };
        comms.map(call).sum()
    }

    #[test]
    fn lanes_keep_their_memory_for_as_long_as_they_are_used_in_turn() {
        let mut lanes = LargeLanes::default();
        let turns = [(); 3].map(|()| unmapped(&mut lanes, 0..ROTATING_LANES));
        assert_eq!(turns, [ROTATING_LANES - LARGE_LANES, 0, 0]);
        unmapped(&mut lanes, 1000..2000);
        assert_eq!(lanes.mapped, LARGE_LANES);
    }
}
