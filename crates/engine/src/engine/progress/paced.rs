//! Passes beside a large collective, each within what [pacing](crate::pacing) allows.

use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::{Fabric, Sources};

use crate::engine::Engine;
use crate::pacing::{Allowance, Stage, Wait};
use crate::worker::Worker;

impl<F: Fabric> Engine<F> {
    /// Like [`poll`](Self::poll), for a caller that is blocked. If that waits for something short, large collectives
    /// get only as much of its time as it has to spare.
    #[inline]
    pub fn poll_blocked(&mut self, sources: Sources) -> bool {
        match self.worker.pacing.background {
            None => self.poll_freely(sources),
            Some(_) => self.poll_in_wait(sources),
        }
    }

    /// Whether a large collective was running at the last pass.
    #[inline]
    pub fn has_large_collective(&self) -> bool {
        self.worker.pacing.background.is_some()
    }

    /// If the last [`poll_blocked`](Self::poll_blocked) held bulk work back: until when, by the fabric's clock, unless
    /// the wait ends first.
    #[inline]
    pub fn bulk_held_until(&self) -> Option<Duration> {
        self.worker.pacing.held_until()
    }

    #[inline(never)]
    fn poll_in_wait(&mut self, sources: Sources) -> bool {
        self.worker.pacing.end_hold();
        let Some(stage) = self.foreground() else { return self.poll_freely(sources) };
        let (now_ns, shares_bulk_lane) = (self.now_ns(), self.awaits_long_messages());
        let Worker { pacing, fabric, config, requests, .. } = &mut self.worker;
        let has_no_idle_time = pacing.has_no_idle_time(&config.machine);
        let wait = Wait { serial: requests.next_serial, stage, shares_bulk_lane };
        let allowance = pacing.allow_in_wait(fabric, &config.machine, wait, now_ns);
        let (has_moved, allowance) = self.poll_within(allowance, sources);
        self.worker.pacing.note_pass_in_wait(&self.worker.fabric, now_ns, has_moved, allowance);
        if has_no_idle_time && has_moved && self.foreground().is_none() {
            self.finish_shift();
        }
        self.give_turn_if_due(now_ns) | has_moved
    }

    /// Follows every pass that had limits. Returns whether anything moved.
    #[inline]
    fn give_turn_if_due(&mut self, now_ns: u64) -> bool {
        self.worker.pacing.is_turn_due(&self.worker.config.machine, now_ns) && self.give_turn()
    }

    #[cold]
    fn give_turn(&mut self) -> bool {
        let (start_ns, mut has_moved, mut has_found_work) = (self.now_ns(), self.has_worked, true);
        let mut now_ns = start_ns;
        while let Some(allowance) =
            self.worker.pacing.allow_in_turn(&self.worker.config.machine, now_ns, has_found_work)
        {
            let (moved, allowance) = self.poll_within(allowance, Sources::Network);
            (has_moved, has_found_work, now_ns) = (has_moved || moved, allowance.has_worked(), self.now_ns());
        }
        self.worker.pacing.end_turn(now_ns - start_ns);
        self.has_worked = has_moved;
        has_moved
    }

    /// Keeps a caller whose wait has ended at its bulk work until the shift does.
    fn finish_shift(&mut self) {
        while let Some(allowance) = self.worker.pacing.allow_in_shift(self.now_ns())
            && self.poll_within(allowance, Sources::Network).0
        {}
    }

    /// A pass outside a wait does all that is ready, but keeps to the link's rate while the program steps.
    #[inline(never)]
    pub(crate) fn poll_between_waits(&mut self, sources: Sources) -> bool {
        if self.has_background() {
            let now_ns = self.now_ns();
            if let Some(allowance) = self.worker.pacing.allow_between_waits(now_ns, sources) {
                return self.poll_within(allowance, sources).0 | self.give_turn_if_due(now_ns);
            }
        }
        self.poll_freely(sources)
    }

    /// Returns whether anything moved, and what became of the allowance.
    fn poll_within(&mut self, allowance: Allowance, sources: Sources) -> (bool, Allowance) {
        self.worker.pacing.allowance = allowance;
        let has_moved = self.poll_freely(sources);
        let Worker { pacing, fabric, config, .. } = &mut self.worker;
        (has_moved, pacing.end_pass(fabric, &config.machine))
    }

    fn has_background(&mut self) -> bool {
        let Worker { pacing, requests, config, .. } = &mut self.worker;
        if pacing.background.is_some_and(|request| requests.pending_in(request).is_none()) {
            pacing.forget_background();
        }
        // A shared core is not this process's to leave idle.
        pacing.background.is_some() && config.machine.crowding == 1
    }

    /// What the caller waits for, unless that is a large collective or none is running.
    fn foreground(&mut self) -> Option<Stage> {
        if !self.has_background() || self.worker.requests.pending < 2 {
            return None;
        }
        // The caller insists on one request at a time, and may not have noticed yet that it has ended.
        let (awaited, mut stage, mut bulk_calls) = (self.worker.requests.insisted, Stage::Messages, 0);
        for comm in self.active_comms.active(&self.comms) {
            if awaited.is_some_and(|request| comm.collectives.is_queued_on(Lane::Bulk, request)) {
                return None;
            }
            bulk_calls += comm.collectives.queued_on(Lane::Bulk);
            stage = comm.collectives.small_stage().unwrap_or(stage);
        }
        let is_part = self.worker.requests.is_part_of(self.worker.pacing.background?, awaited);
        (self.worker.requests.pending > bulk_calls && !is_part).then_some(stage)
    }

    /// Whether the caller may be waiting for messages that share the bulk lane's connections.
    fn awaits_long_messages(&self) -> bool {
        let awaited = self.worker.requests.insisted.and_then(|it| self.worker.requests.comm_of(it));
        let comm = awaited.and_then(|id| self.comms.get(&id));
        comm.is_some_and(|comm| comm.incoming.has_transfers() || comm.outgoing.is_streaming())
    }

    fn now_ns(&self) -> u64 {
        self.worker.fabric.now().as_nanos() as u64
    }
}
