//! The runtime's ways of carrying out a call, with the call put on [record](crate::recorder).

use shoal_engine::GroupId;

use crate::recorder::Deed;
use crate::runtime::{RealEngine, Runtime};

impl Runtime {
    /// Like [`run`](Self::run). `start` is handed `what` once `deed` has looked at it.
    #[inline(always)]
    pub(super) fn run_recorded<W, S: Copy, T>(
        &self,
        (group, what): (GroupId, W),
        deed: impl FnOnce(&W, &RealEngine) -> Deed,
        start: impl FnOnce(W, &mut RealEngine) -> S,
        mut finish: impl FnMut(&mut RealEngine, S) -> Option<T>,
    ) -> T {
        let mut waiting = None;
        self.run(
            #[inline(always)]
            |engine| {
                let (deed, first_request) = (deed(&what, engine), engine.requests_made());
                let entry =
                    self.profiler.get().map(|profiler| (profiler, profiler.enter(engine, group, deed)));
                (engine.fabric().recorder().enter(deed, group, first_request), entry, start(what, engine))
            },
            #[inline(always)]
            |engine, (ticket, entry, started)| {
                let ticket = waiting.get_or_insert(ticket);
                let Some(result) = finish(engine, started) else {
                    engine.fabric().recorder().wait(ticket);
                    return None;
                };
                engine.fabric().recorder().leave(*ticket);
                if let Some((profiler, entry)) = entry {
                    profiler.leave(engine, entry);
                }
                Some(result)
            },
        )
    }

    /// Like [`wait`](Self::wait).
    #[inline(always)]
    pub(super) fn wait_recorded<T>(
        &self,
        group: GroupId,
        deed: Deed,
        mut finish: impl FnMut(&mut RealEngine) -> Option<T>,
    ) -> T {
        self.run_recorded((group, ()), |(), _| deed, |(), _| (), |engine, ()| finish(engine))
    }
}
