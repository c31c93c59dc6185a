//! Putting calls on [record](crate::diagnose::recorder), and into the profile if there is one.

use shoal_wire::CommId;

use super::Request;
use crate::diagnose::profiler::Entry;
use crate::diagnose::recorder::{CallKind, Ticket};
use crate::progress::{EngineGuard, RealEngine, Runtime};

/// A blocking call that is on record, and has not returned.
pub(super) struct Visit {
    pub ticket: Ticket,
    entry: Option<Box<Entry>>,
}

impl Visit {
    /// Records the return.
    #[inline(always)]
    fn leave(&mut self, engine: &mut RealEngine, runtime: &Runtime) {
        engine.fabric().recorder().leave(self.ticket);
        if let Some(entry) = self.entry.take() {
            runtime.profiler.wait().leave(engine, *entry);
        }
    }
}

impl EngineGuard<'_> {
    /// Records a call that does not block, and is about to start.
    #[inline(always)]
    pub(super) fn note(&mut self, comm: CommId, call_kind: CallKind) {
        self.admit(comm, call_kind);
        let first_request = self.requests_made();
        self.fabric().recorder().note(call_kind, comm, first_request);
        if let Some(profiler) = self.runtime.profiler.get() {
            profiler.note(self, comm, call_kind.rebuilt());
        }
    }

    /// Records the start of a call that blocks. It must then be [finished](Self::finish).
    #[inline(always)]
    pub(super) fn enter(&mut self, comm: CommId, call_kind: CallKind) -> Visit {
        self.admit(comm, call_kind);
        let first_request = self.requests_made();
        Visit {
            ticket: self.fabric().recorder().enter(call_kind, comm, first_request),
            entry: self
                .runtime
                .profiler
                .get()
                .map(|profiler| profiler.enter(self, comm, call_kind.rebuilt())),
        }
    }

    /// A collective may find that all its inputs came long ago, and must not succeed if the others have since gone on.
    #[inline(always)]
    fn admit(&mut self, comm: CommId, call_kind: CallKind) {
        // After an error the communicator is closed, and so refuses the call under its own name.
        match call_kind {
            CallKind::Collective(_) => drop(self.check_membership_if_open(comm)),
            CallKind::Exchange | CallKind::Cross | CallKind::Found => drop(self.check_membership(comm)),
            _ => {}
        }
    }

    /// Makes progress until `look` gives a result, and records the return.
    #[inline(always)]
    pub(super) fn finish<T>(self, mut visit: Visit, mut look: impl FnMut(&mut RealEngine) -> Option<T>) -> T {
        let runtime = self.runtime;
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
                visit.leave(engine, runtime);
                Some(result)
            },
        )
    }

    /// [Finishes](Self::finish) a call that waits for one request, which as a rule is done already.
    #[inline(always)]
    pub(super) fn finish_request(
        mut self,
        mut visit: Visit,
        request: Request,
    ) -> super::Result<super::Outcome> {
        #[inline(never)]
        fn wait(locked: EngineGuard, visit: Visit, request: Request) -> super::Result<super::Outcome> {
            locked.finish(visit, |engine| request.insist(engine))
        }

        if request != Request::DONE {
            return wait(self, visit, request);
        }
        let runtime = self.runtime;
        visit.leave(&mut self, runtime);
        self.end();
        Ok(super::Outcome::Done)
    }

    /// A blocking call that starts nothing.
    #[inline(always)]
    pub(super) fn wait<T>(
        mut self,
        comm: CommId,
        call_kind: CallKind,
        look: impl FnMut(&mut RealEngine) -> Option<T>,
    ) -> T {
        let visit = self.enter(comm, call_kind);
        self.finish(visit, look)
    }

    /// A blocking call that is one request of the job's.
    pub(super) fn carry_out(
        mut self,
        call_kind: CallKind,
        start: impl FnOnce(&mut RealEngine) -> shoal_engine::Request,
    ) -> super::Result<super::Outcome> {
        let visit = self.enter(CommId::JOB, call_kind);
        let request = start(&mut self);
        self.finish(visit, |engine| engine.take(request))
    }
}
