//! Putting calls on [record](crate::recorder), and into the profile if there is one.

use shoal_engine::GroupId;

use crate::profiler::Entry;
use crate::recorder::{Deed, Ticket};
use crate::runtime::{RealEngine, Turn};

/// A blocking call that is on record, and has not returned.
pub(super) struct Visit {
    ticket: Ticket,
    entry: Option<Box<Entry>>,
}

impl Turn<'_> {
    /// Records a call that does not block, and is about to start.
    #[inline(always)]
    pub(super) fn note(&mut self, group: GroupId, deed: Deed) {
        self.admit(group, deed);
        let first_request = self.requests_made();
        self.fabric().recorder().note(deed, group, first_request);
        if let Some(profiler) = self.runtime.profiler.get() {
            profiler.note(self, group, deed);
        }
    }

    /// The same for one that blocks, and is then [finished](Self::finish).
    #[inline(always)]
    pub(super) fn enter(&mut self, group: GroupId, deed: Deed) -> Visit {
        self.admit(group, deed);
        let first_request = self.requests_made();
        Visit {
            ticket: self.fabric().recorder().enter(deed, group, first_request),
            entry: self.runtime.profiler.get().map(|profiler| profiler.enter(self, group, deed)),
        }
    }

    /// A collective may find that all its inputs came long ago, and must not succeed if the others have since gone on.
    #[inline(always)]
    fn admit(&mut self, group: GroupId, deed: Deed) {
        if matches!(deed, Deed::Collective(_) | Deed::Exchange | Deed::Cross | Deed::Found) {
            // The group is closed then, and so refuses the call under its own name.
            drop(self.check_membership(group));
        }
    }

    /// Makes progress until `look` gives a result, and records the return.
    #[inline(always)]
    pub(super) fn finish<T>(self, mut visit: Visit, mut look: impl FnMut(&mut RealEngine) -> Option<T>) -> T {
        let profiler = &self.runtime.profiler;
        // The first pass often finds that all has arrived, and then the call has not waited.
        let mut is_waiting = self.yields_at_once();
        self.until(
            #[inline(always)]
            |engine| {
                let Some(result) = look(engine) else {
                    if std::mem::replace(&mut is_waiting, true) {
                        engine.fabric().recorder().wait(&mut visit.ticket);
                    }
                    return None;
                };
                engine.fabric().recorder().leave(visit.ticket);
                if let Some(entry) = visit.entry.take() {
                    profiler.wait().leave(engine, *entry);
                }
                Some(result)
            },
        )
    }

    /// A blocking call that starts nothing.
    #[inline(always)]
    pub(super) fn wait<T>(
        mut self,
        group: GroupId,
        deed: Deed,
        look: impl FnMut(&mut RealEngine) -> Option<T>,
    ) -> T {
        let visit = self.enter(group, deed);
        self.finish(visit, look)
    }

    /// A blocking call that is one request of the job's.
    pub(super) fn carry_out(
        mut self,
        deed: Deed,
        start: impl FnOnce(&mut RealEngine) -> shoal_engine::Request,
    ) -> super::Result<super::Outcome> {
        let visit = self.enter(GroupId::JOB, deed);
        let request = start(&mut self);
        self.finish(visit, |engine| engine.take(request))
    }
}
