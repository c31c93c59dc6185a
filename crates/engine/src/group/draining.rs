//! Seeing freed receives through when the process finalizes, since the program has no other way to wait for them.
//!
//! A receive that has a match simply ends. One that has none is given up when its sender has departed, or at a
//! [stalemate](super::stalemate).

use shoal_plan::Rank;

use super::Group;
use crate::host::Host;
use crate::{Fabric, GroupId};

impl<F: Fabric> Group<F> {
    fn frames(&self) -> u64 {
        self.roster.posted_frames + self.roster.taken_frames
    }

    /// Whether it has been at rest since the last beat, by when this member's messages to itself have come.
    fn is_calm(&self) -> bool {
        self.is_at_rest() && self.watch.frames == Some(self.frames())
    }

    fn freed_receives(&self, host: &Host<F>) -> impl Iterator<Item = Option<Rank>> {
        let receives = self.incoming.programs_receives().filter(|_| self.roster.id != GroupId::JOB);
        receives.filter(|&(request, _)| host.requests.is_freed(request)).map(|(_, source)| source)
    }

    /// Whether a freed receive may yet get its message.
    pub fn is_draining(&self, host: &Host<F>) -> bool {
        self.freed_receives(host).any(|source| {
            !self.is_calm()
                || match source {
                    Some(source) => source != self.roster.rank && !self.has_sent_all(source),
                    None => self.closure.verdict.is_none() && self.hopes().next().is_some(),
                }
        })
    }

    /// For each beat of a process that is finalizing.
    pub(super) fn note_frames(&mut self) {
        self.watch.frames = Some(self.frames());
    }
}
