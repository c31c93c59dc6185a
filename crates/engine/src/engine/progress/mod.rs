//! Driving the engine: passes, the timers, and what a caller must know before it sleeps.

mod inbound;
mod paced;
mod short_path;

use std::sync::Arc;
use std::time::Duration;

use shoal_wire::limits::BEAT;
use shoal_wire::{Fabric, Process, Sources, Thresholds};

use self::inbound::Intake;
pub(crate) use self::inbound::Premature;
use super::Engine;
use crate::base::limits::{MANY_REQUESTS, POLLED_STALLS};
use crate::worker::{Upcall, Worker};

impl<F: Fabric> Engine<F> {
    /// Takes in what has arrived and runs what can be run, for a bounded time. Returns whether anything moved.
    pub fn progress(&mut self, sources: Sources) -> bool {
        self.pass(sources, usize::MAX)
    }

    /// Like [`progress`](Self::progress), for a caller that will look again before it sleeps. Of the communicators that
    /// have long been waiting, it tries only one, or with [`Sources::All`] a few, so its cost does not depend on their
    /// number.
    #[inline]
    pub fn poll(&mut self, sources: Sources) -> bool {
        match self.worker.pacing.background {
            None => self.poll_freely(sources),
            Some(_) => self.poll_between_waits(sources),
        }
    }

    #[inline]
    pub(crate) fn poll_freely(&mut self, sources: Sources) -> bool {
        self.pass(sources, if sources == Sources::All { POLLED_STALLS } else { 1 })
    }

    fn pass(&mut self, sources: Sources, most_stalled: usize) -> bool {
        let Intake { has_moved: mut moved, has_view } = self.take_events(sources);
        if !self.active_comms.is_empty() {
            moved |= self.active_comms.advance(&mut self.comms, &mut self.worker, most_stalled);
            self.unmap_stale_lanes();
        }
        self.share_new_comm_errors();
        if !self.worker.requests.woken.is_empty() {
            moved |= self.run_tasks();
        }
        let Worker { in_place, requests, buffered_bytes, .. } = &self.worker;
        debug_assert!(
            in_place.is_empty() || requests.pending + buffered_bytes > 0,
            "a payload outlives its request"
        );
        self.has_worked = moved;
        self.has_news |= moved;
        moved || has_view
    }

    /// Whether the last pass did more than take in a view, which is no reason to stay awake.
    pub fn has_worked(&self) -> bool {
        self.has_worked
    }

    /// Whether a caller that sleeps in a wait has reason to look again. Merely keeping watch gives it none.
    pub fn take_news(&mut self) -> bool {
        let ended = std::mem::replace(&mut self.ended, self.worker.requests.ended);
        std::mem::take(&mut self.has_news)
            || !self.worker.upcalls.is_empty()
            || ended != self.ended
            || self.worker.keeps_message_deadlines()
            || self.comms.values().any(|comm| comm.is_seeking())
    }

    /// Work for one of the program's own threads, to be run while others may use the engine.
    /// `is_program_thread` is asked only if there is some.
    #[inline]
    pub fn next_upcall(&mut self, is_program_thread: fn() -> bool) -> Option<Arc<Upcall<F::Region>>> {
        if self.worker.upcalls.is_empty() || !is_program_thread() {
            return None;
        }
        let place = self.worker.upcalls.iter().position(|upcall| upcall.function.suits_this_thread())?;
        self.worker.upcalls.remove(place)
    }

    /// Whether an upcall waits for its thread.
    #[inline]
    pub fn has_upcalls(&self) -> bool {
        !self.worker.upcalls.is_empty()
    }

    /// Whether something outstanding waits for another node.
    #[inline]
    pub fn needs_network(&self) -> bool {
        self.worker.requests.pending_remote + self.worker.buffered_remote + self.worker.remote_windows > 0
            || self.worker.is_seeking_afar
            || self.active_comms.needs_network(&self.comms)
    }

    /// Whether a large all-to-all is running over a fast link. Its data comes from many peers at once, and its credit runs far
    /// ahead, so none of them is held up if this process looks for work only now and then.
    pub fn is_transposing(&self) -> bool {
        self.worker.config.machine.has_fast_link()
            && self.active_comms.all(&self.comms).any(|comm| comm.collectives.is_transposing())
    }

    /// Whether something outstanding will need the network before long, so that shared memory alone must not be slept on.
    pub fn expects_network(&self) -> bool {
        self.worker.requests.pending_remote + self.worker.buffered_remote + self.worker.remote_windows > 0
            || self.worker.is_seeking_afar
            || self.worker.fabric.has_backlog()
            || self.active_comms.all(&self.comms).any(|comm| comm.collectives.expects_network())
    }

    /// Whether anything needs [`progress`](Self::progress) while the caller is away.
    #[inline]
    pub fn is_busy(&self) -> bool {
        let Worker { requests, buffered_bytes, loopback, fabric, served_windows, .. } = &self.worker;
        requests.pending + served_windows > 0
            || *buffered_bytes > 0
            || !loopback.is_empty()
            || fabric.has_backlog()
    }

    /// Names the processes on this node whose next signal may let a call go on.
    pub fn awaited(&self, mut each: impl FnMut(Process)) {
        for comm in self.active_comms.all(&self.comms) {
            comm.collectives.awaited(&comm.peer_table, |rank| {
                let process = comm.peer_table.group.process(rank);
                if process != self.worker.config.me && !self.worker.is_remote(process) {
                    each(process);
                }
            });
        }
    }

    /// Whether a collective is under way on the bulk lane.
    pub fn has_large_call(&self) -> bool {
        self.active_comms.all(&self.comms).any(|comm| comm.collectives.bulk_signature().is_some())
    }

    /// Which signals of the [awaited](Self::awaited) processes may let a call go on.
    pub fn thresholds(&self) -> Thresholds {
        let all_calls = || self.active_comms.all(&self.comms).map(|comm| &comm.collectives);
        let Some(signature) = all_calls().find_map(|calls| calls.bulk_signature()) else {
            return Thresholds::default();
        };
        let mut thresholds = Thresholds { signature: signature.0, marks: [u32::MAX; _] };
        all_calls().for_each(|calls| calls.lower(&mut thresholds));
        thresholds
    }

    /// Runs the timers. Returns how soon it must be called again, or `None` if nothing is outstanding.
    pub fn tick(&mut self) -> Option<Duration> {
        if self.excluded.is_some() {
            return None;
        }
        self.worker.read_clock();
        let (start, is_due) = (self.worker.clock, self.worker.clock >= self.beat_at);
        if is_due {
            self.beat_at = self.worker.clock + BEAT;
            let fresh = std::mem::replace(&mut self.fresh, self.worker.requests.next_serial);
            self.beat(fresh);
        }
        self.take_loopback();
        self.run_tasks();
        self.catch_up_unasked();
        if is_due && self.worker.requests.pending >= MANY_REQUESTS {
            // Looking at all the requests may take longer than a beat, and the program must get as much time.
            self.worker.read_clock();
            self.beat_at = self.beat_at.max(self.worker.clock + (self.worker.clock - start));
        }
        let is_watching = self.is_spare_on_notice()
            || self.is_busy()
            || self.is_asked()
            || self.doubts().next().is_some()
            || self.worker.health.deadlock_probes.is_any_open()
            || self.answers.has_stuck_frames()
            || self.spares.is_welcoming()
            || self.worker.health.report.waits != Default::default()
            || self.worker.health.report.stall.is_some()
            || self.comms.values().any(|comm| comm.needs_beats());
        is_watching.then(|| self.beat_at.saturating_sub(self.worker.clock))
    }
}
