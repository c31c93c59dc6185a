//! The two ways in which a job ends.
//!
//! Finalizing needs no agreement. A barrier ends it quickly when all is well. Otherwise it ends when the agent sees that
//! every process is done, has failed or is silent. It fails if a process was lost or a message may have been, and the program has not
//! recovered from that.

mod parting;

use shoal_agent::control::{Abort, Phase};
use shoal_wire::{Cause, CommId, Fabric, Failure, Process, Signature};

pub(crate) use self::parting::MovedOutput;
pub use self::parting::{Exposure, Traffic};
use super::Engine;
use super::create::Continuation;
use crate::base::limits::HEARTBEAT_WAIT;
use crate::base::{Error, Finding, Outcome, Request};
use crate::coll::Invocation;
use crate::comm::CommState;
use crate::worker::{AsyncEvent, Guarding, Health, Worker};

impl<F: Fabric> Engine<F> {
    /// Leaves every communicator, and completes once every live process has, and has seen its freed requests
    /// through. Until then this one still delivers its messages and answers for itself.
    ///
    /// Finalizing fails if this process is out of the job, if another died or fell silent at work, or if a
    /// message may have been lost after its call had returned. The last two do not count once the program has recovered
    /// from them.
    pub fn finalize(&mut self) -> Request {
        for comm in self.comms.values_mut().filter(|comm| comm.peer_table.id != CommId::JOB) {
            comm.state = comm.state.max(CommState::Left);
        }
        self.abandon_all_agreements();
        self.worker.health.is_finalizing = true;
        self.worker.read_clock();
        self.finalizing_since = self.worker.clock;
        let request = self.worker.requests.open(CommId::JOB, false);
        (self.finalizing, self.is_draining) = (Some(request), true);
        self.enter_barrier_if_drained();
        self.end_if_job_is_over();
        request
    }

    /// The peers of freed requests and of copied sends must stay until those have ended.
    pub(super) fn enter_barrier_if_drained(&mut self) {
        if !self.is_draining || self.comms.values().any(|comm| comm.is_draining(&self.worker)) {
            return;
        }
        self.is_draining = false;
        for comm in self.comms.values() {
            comm.forget_freed_receives(&mut self.worker);
        }
        self.report_if_done();
        self.worker.publish_report();
        // Idle spares are left asleep, so a job that has any holds no barrier.
        if self.worker.config.spares == 0 {
            let call = Invocation::<F>::barrier().call;
            let barrier = self.after_barrier(
                CommId::JOB,
                |number| Signature::new(number, &call, 0),
                Continuation::Finalize,
                Guarding::Off,
            );
            self.detach(barrier);
        }
    }

    /// The job must not end while a spare has yet to hear that it has work. A silent one is waited for no more than any
    /// other silent process.
    pub(super) fn report_if_done(&mut self) {
        if self.finalizing.is_some()
            && !self.is_draining
            && !self.spares.is_welcoming_any_but(&self.worker.health.view.silent)
        {
            self.worker.health.report.phase = Phase::Done;
        }
    }

    /// Says that the last barrier has succeeded, for the sake of those whose part of it is slow or lost.
    pub(crate) fn finish(&mut self) {
        if let Some(request) = self.finalizing.take() {
            self.worker.health.report.phase = Phase::Finished;
            self.worker.request_receipt();
            self.end_finalizing(request);
        }
    }

    /// The program has all its buffers back, those of freed requests included. So nobody may read them any more.
    fn end_finalizing(&mut self, request: Request) {
        self.is_draining = false;
        self.abandon_requests();
        let result = self.lost_process().or_else(|| self.lost_message()).map_or(Ok(Outcome::Done), Err);
        self.worker.requests.complete(request, result);
    }

    /// The error for this process if it is out, or else for the first that the job has lost.
    fn lost_process(&self) -> Option<Error> {
        let worker @ Worker { health: Health { view, .. }, everybody, config, .. } = &self.worker;
        let (culprit, cause) = match self.excluded {
            Some(cause) => (config.me, cause),
            None if worker.health.report.phase == Phase::Finished => return None,
            None => {
                let (failure_log, failed) = (&view.failure_log, view.failure_log.failed());
                // The agents take a spare for idle until it has joined.
                let unjoined =
                    worker.health.summoned.without(&failure_log.recruited).without(&failure_log.recovered);
                let sorted_index =
                    view.lost.union(&unjoined.intersection(&failed.union(&view.silent))).first()?;
                let culprit = everybody.layout().rank_at_sorted(sorted_index);
                let cause = if failure_log.dead.contains(sorted_index) {
                    Cause::Dead
                } else if failed.contains(sorted_index) {
                    Cause::LeftOut
                } else {
                    Cause::Silent {
                        whole_node: view
                            .silent
                            .covers_range(worker.sorted_indices_on(worker.node_of(culprit))),
                    }
                };
                (culprit, cause)
            }
        };
        Some(
            Finding::among(everybody, Failure { cause, culprit, witness: config.me })
                .to_error(config, "finalize"),
        )
    }

    /// The first error of a request that nobody could collect, or else for a peer that was given up (`comm/given_up.rs`).
    fn lost_message(&self) -> Option<Error> {
        let worker = &self.worker;
        let recovered = worker.health.view.failure_log.recovered.union(&worker.health.report.recovered);
        let is_recovered = |process| recovered.contains(worker.sorted_index(process));
        let losses = &worker.requests.losses;
        losses.first(is_recovered).cloned().or_else(|| {
            let failure = losses.first_given_up(is_recovered)?;
            Some(
                Finding::among(&worker.everybody, failure)
                    .to_error(&worker.config, "confirming all messages"),
            )
        })
    }

    /// Forgets that `process` has said that it was finalizing, since the figures for a report pass after that.
    pub fn resume_messages_with(&mut self, process: Process) {
        self.with_comm(CommId::JOB, |comm, _| {
            let channel = comm.peer_table.channel_mut(process);
            (channel.departed, channel.only_listens) = (false, false);
        });
    }

    /// The processes whose endings do not count against a job that has finished, in ascending order: failed ones that the
    /// program has recovered from, [outsiders](Self::finish_as), and idle spares.
    pub fn excused(&self) -> Vec<Process> {
        let worker @ Worker {
            health: Health { view, report, summoned, outsiders, .. },
            everybody,
            config,
            ..
        } = &self.worker;
        let (layout, failure_log) = (everybody.layout(), &view.failure_log);
        let recovered = failure_log
            .recovered
            .union(&report.recovered)
            .intersection(&failure_log.failed())
            .union(outsiders);
        let taken = failure_log.recruited.union(summoned);
        let idle = (layout.size() - config.spares..layout.size())
            .filter(|&spare| !taken.contains(worker.sorted_index(spare)));
        let mut excused: Vec<_> = recovered
            .below(layout.size())
            .map(|sorted_rank| layout.rank_at_sorted(sorted_rank))
            .chain(idle)
            .collect();
        excused.sort_unstable();
        excused.dedup();
        excused
    }

    /// A number that grows whenever a process fails, or the program recovers from a loss.
    pub fn count_recoveries(&self) -> usize {
        let Worker { health: Health { view, report, .. }, .. } = &self.worker;
        view.failure_log.eviction_state.evicted.len()
            + view.failure_log.dead.len()
            + view.failure_log.withdrawn.len()
            + view.failure_log.recovered.len()
            + report.recovered.len()
    }

    pub(super) fn end_if_job_is_over(&mut self) {
        let (view, is_out) = (&self.worker.health.view, self.excluded.is_some());
        if self.world.is_none() && (view.may_dismiss_spares || is_out) {
            self.worker.async_events.push_back(AsyncEvent::Dismissed);
        }
        self.end_finalizing_if_due();
    }

    pub(super) fn end_finalizing_if_due(&mut self) {
        let Worker { health: Health { view, .. }, clock, config, .. } = &self.worker;
        let may_be_stale = || {
            *clock < self.finalizing_since + HEARTBEAT_WAIT
                && !view.lost.is_empty()
                && view.silent.covers(&view.lost)
                && view.lost.within(self.worker.sorted_indices_on(self.worker.node_of(config.me))).is_empty()
        };
        let is_over = || view.may_finalize && view.failure_log.abort.is_none() && !may_be_stale();
        if let Some(request) = self.finalizing.take_if(|_| self.excluded.is_some() || is_over()) {
            self.with_comm(CommId::JOB, |comm, worker| comm.abandon_calls(worker));
            self.run_tasks();
            self.end_finalizing(request);
        }
    }

    /// Tells every process to exit with `code`, unless the others have gone on without this one. If that
    /// [cannot be ruled out](crate::Membership::InDoubt), it tells only those that are in the same doubt.
    pub fn abort(&mut self, code: i32, is_in_doubt: bool) {
        if self.excluded.is_none() {
            let author = self.worker.sorted_index(self.worker.config.me);
            self.worker.health.report.abort = Some(Abort { is_in_doubt, author, code });
            self.worker.request_receipt();
        }
    }
}
