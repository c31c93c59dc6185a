//! The two ways in which a job ends.
//!
//! Finalizing needs no agreement. A barrier ends it quickly when all is well. Otherwise it ends when the agent sees that
//! every process is done, has failed or is silent. It fails if a process or a message was lost, and the program has not
//! recovered from that.

use crate::control::{Abort, Phase};
use crate::error::{Cause, Failure};
use crate::founding::Sequel;
use crate::group::Tenure;
use crate::host::Host;
use crate::signature::Signature;
use crate::{Engine, Error, Fabric, GroupId, Invocation, Notice, Outcome, Process, Request};

impl<F: Fabric> Engine<F> {
    /// Leaves every group, and completes once every live process has, and has seen its freed requests through. Until
    /// then this one still delivers its messages and answers for itself.
    ///
    /// It fails if this process is out of the job, if another died or fell silent at work, or if a message was lost after
    /// its call had returned. The last two do not count once the program has recovered from them.
    pub fn finalize(&mut self) -> Request {
        for group in self.groups.values_mut().filter(|group| group.roster.id != GroupId::JOB) {
            group.tenure = group.tenure.max(Tenure::Left);
        }
        self.host.is_finalizing = true;
        let request = self.host.requests.open(GroupId::JOB, false);
        (self.finalizing, self.is_draining) = (Some(request), true);
        self.enter_barrier_if_drained();
        self.end_if_job_is_over();
        request
    }

    /// The peers of freed sends and receives must stay until those have ended.
    pub(super) fn enter_barrier_if_drained(&mut self) {
        if !self.is_draining || self.groups.values().any(|group| group.is_draining(&self.host)) {
            return;
        }
        self.is_draining = false;
        for group in self.groups.values() {
            group.forget_freed_receives(&mut self.host);
        }
        self.report_if_done();
        self.host.publish_report();
        // Idle spares are left asleep, so a job that has any holds no barrier.
        if self.host.job.spares == 0 {
            let call = Invocation::<F>::barrier().call;
            let barrier =
                self.after_barrier(GroupId::JOB, |number| Signature::new(number, &call, 0), Sequel::Finalize);
            self.detach(barrier);
        }
    }

    /// The job must not end while a spare has yet to hear that it has work. A silent one is waited for no more than any
    /// other silent process.
    pub(super) fn report_if_done(&mut self) {
        if self.finalizing.is_some()
            && !self.is_draining
            && !self.spares.is_welcoming_any_but(&self.host.view.silent)
        {
            self.host.report.phase = Phase::Done;
        }
    }

    /// Says that the last barrier has succeeded, for the sake of those whose part of it is slow or lost.
    pub(crate) fn finish(&mut self) {
        if let Some(request) = self.finalizing.take() {
            self.host.report.phase = Phase::Finished;
            self.host.request_receipt();
            self.end_finalizing(request);
        }
    }

    /// The program has all its buffers back, those of freed requests included. So nobody may read them any more.
    fn end_finalizing(&mut self, request: Request) {
        self.is_draining = false;
        self.abandon_requests();
        let result = self.lost_process().or_else(|| self.lost_message()).map_or(Ok(Outcome::Done), Err);
        self.host.requests.complete(request, result);
    }

    /// The error for this process if it is out, or else for the first that the job has lost.
    fn lost_process(&self) -> Option<Error> {
        let host @ Host { view, everybody, job, .. } = &self.host;
        let (culprit, cause) = match self.ousted {
            Some(cause) => (job.me, cause),
            None if host.report.phase == Phase::Finished => return None,
            None => {
                let (ledger, failed) = (&view.ledger, view.ledger.failed());
                // The agents take a spare for idle until it has joined.
                let unjoined = host.summoned.without(&ledger.recruited).without(&ledger.recovered);
                let position =
                    view.lost.union(&unjoined.intersection(&failed.union(&view.silent))).first()?;
                let culprit = everybody.layout().rank_in_seat(position);
                let cause = if ledger.dead.contains(position) {
                    Cause::Dead
                } else if failed.contains(position) {
                    Cause::LeftOut
                } else {
                    Cause::Silent {
                        whole_node: view.silent.covers_range(host.positions_on(host.node_of(culprit))),
                    }
                };
                (culprit, cause)
            }
        };
        Some(Failure { cause, culprit, witness: job.me }.found_among(everybody).to_error(job, "finalize"))
    }

    /// The first error of a request that nobody could collect.
    fn lost_message(&self) -> Option<Error> {
        let host = &self.host;
        let recovered = host.view.ledger.recovered.union(&host.report.recovered);
        let is_recovered = |process| recovered.contains(host.position(process));
        host.requests.losses.first(is_recovered).cloned()
    }

    /// The processes whose endings do not count against a job that has finished, in ascending order: failed ones that the
    /// program has recovered from, and idle spares.
    pub fn excused(&self) -> Vec<Process> {
        let host @ Host { view, everybody, job, report, summoned, .. } = &self.host;
        let (layout, ledger) = (everybody.layout(), &view.ledger);
        let recovered = ledger.recovered.union(&report.recovered).intersection(&ledger.failed());
        let taken = ledger.recruited.union(summoned);
        let idle = (layout.size() - job.spares..layout.size())
            .filter(|&spare| !taken.contains(host.position(spare)));
        let mut excused: Vec<_> =
            recovered.below(layout.size()).map(|seat| layout.rank_in_seat(seat)).chain(idle).collect();
        excused.sort_unstable();
        excused
    }

    pub(super) fn end_if_job_is_over(&mut self) {
        let (view, is_out) = (&self.host.view, self.ousted.is_some());
        if self.world.is_none() && (view.may_dismiss_spares || is_out) {
            self.host.notices.push_back(Notice::Dismissed);
        }
        if let Some(request) = self.finalizing.take_if(|_| view.may_finalize || is_out) {
            self.with_group(GroupId::JOB, |group, host| group.abandon_calls(host));
            self.run_compounds();
            self.end_finalizing(request);
        }
    }

    /// Tells every process to exit with `code`, unless the others have gone on without this one. If that
    /// [cannot be ruled out](crate::Membership::InDoubt), it tells only those that are in the same doubt.
    pub fn abort(&mut self, code: i32, is_in_doubt: bool) {
        if self.ousted.is_none() {
            let author = self.host.position(self.host.job.me);
            self.host.report.abort = Some(Abort { is_in_doubt, author, code });
            self.host.request_receipt();
        }
    }
}
