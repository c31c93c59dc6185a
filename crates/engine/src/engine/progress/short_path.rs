//! The loop of a call on the short path.

use shoal_wire::{CommId, Event, Fabric, Failure, Signature, Sources};

use crate::base::Request;
use crate::coll::{Awaited, Invocation, ShortCall};
use crate::comm::Comm;
use crate::engine::Engine;
use crate::worker::Worker;

impl<F: Fabric> Engine<F> {
    /// Like [`collective`](Self::collective), for a caller that blocks in it, and whose buffers need no guard. Returns
    /// `None` if the call has succeeded already. `signature` is the [invocation's](Invocation::signature), with its number.
    ///
    /// `rest` is called after each look that finds nothing. It says which sources to poll before the next, if any, or
    /// breaks to have the request returned.
    #[inline(always)]
    pub fn blocking_collective(
        &mut self,
        id: CommId,
        signature: Signature,
        invocation: Invocation<F>,
        mut rest: impl FnMut(&mut F, Awaited) -> std::ops::ControlFlow<(), Option<Sources>>,
    ) -> Option<Request> {
        let watched = self.is_busy().then(|| self.sources_of_messages());
        let is_alone = watched != Some(None) && self.worker.observations.is_none();
        let (comm, worker) = (self.comms.get_mut(&id).expect("the group exists"), &mut self.worker);
        debug_assert!(signature == invocation.signature().numbered(comm.collectives.calls + 1));
        let is_open = is_alone && comm.error_state.comm_error.is_none();
        let Comm { collectives, peer_table, .. } = &mut **comm;
        let Some(plan) =
            is_open.then(|| collectives.begin_short(worker, peer_table, &invocation, signature)).flatten()
        else {
            return Some(self.collective_in_full(id, invocation));
        };
        let call = ShortCall { invocation: &invocation, signature, plan };
        let unusual = 'steps: loop {
            match collectives.run_short(worker, peer_table, &call) {
                Ok(None) => {
                    collectives.end_short(worker, peer_table, &call);
                    self.unmap_stale_lanes();
                    return None;
                }
                Ok(Some(awaited)) => {
                    let Some(sources) = rest(&mut worker.fabric, awaited).continue_value() else {
                        break Ok(None);
                    };
                    let Some(sources) = sources.max(watched.flatten()) else { continue };
                    worker.fabric.gather(sources);
                }
                Err(failure) => break Err(failure),
            }
            while let Some(event) = worker.fabric.next_event() {
                if !collectives.deliver_short(worker, peer_table, &call, &event) {
                    break 'steps Ok(Some(event));
                }
            }
        };
        Some(self.leave_short_path(id, (signature, plan), invocation, unusual))
    }

    /// If all that is pending are messages which only an event can move on: where such events come from. A rank on a
    /// shared core sleeps on the short path, and would not see them.
    #[inline(never)]
    fn sources_of_messages(&self) -> Option<Sources> {
        let Worker { requests, loopback, fabric, served_windows, config, .. } = &self.worker;
        let is_passive = self.active_comms.is_empty()
            && requests.woken.is_empty()
            && loopback.is_empty()
            && *served_windows == 0
            && config.machine.crowding == 1
            && !fabric.has_backlog();
        is_passive.then(|| if self.needs_network() { Sources::Network } else { Sources::Node })
    }

    #[inline(never)]
    fn collective_in_full(&mut self, id: CommId, invocation: Invocation<F>) -> Request {
        self.collective(id, invocation)
    }

    /// Queues a call that has begun on the short path, and then handles the event or the failure that ended that, if one did.
    #[cold]
    fn leave_short_path(
        &mut self,
        id: CommId,
        (signature, plan): (Signature, usize),
        invocation: Invocation<F>,
        unusual: Result<Option<Event<F::Region>>, Failure>,
    ) -> Request {
        let request = self.worker.requests.open(id, false);
        self.with_comm(id, |comm, _| comm.collectives.queue_short(request, (signature, plan), invocation));
        match unusual {
            Ok(None) => {}
            Ok(Some(event)) => self.take_events_from(event),
            Err(failure) => {
                self.with_comm(id, |comm, worker| comm.close(worker, failure));
                self.has_news = true;
            }
        }
        request
    }
}
