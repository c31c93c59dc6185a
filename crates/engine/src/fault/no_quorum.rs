//! Agreements that outlast their calls, so that a job can ride out an outage.
//!
//! A call that has no quorum must return in time, but a decision may yet count its rank. So the agreement
//! stays open, under a request of the library's own, and is *unclaimed*. When the program makes the call again
//! it gets that request, and with it the result that every other member gets.
//!
//! A program may *abandon* the agreement instead, by freeing the communicator or by going on from an agree to a
//! shrink or a rebuild. That is harmless if the agreement fails for all, as an agree does whose roll call finds
//! it unclaimed. If the others get a result, this process withdraws from the job, so the survivors still agree.

use super::recovery::Call;
use crate::agent::control::Purpose;
use crate::error::Cause;
use crate::limits::QUORUM_WAIT;
use crate::{AsyncEvent, CommId, Engine, Error, ErrorKind, Fabric, Outcome, Request};

/// An agreement whose call has failed for want of a quorum.
pub(crate) struct Unclaimed {
    comm: CommId,
    purpose: Purpose,
    request: Request,
    is_abandoned: bool,
}

pub(super) fn no_quorum(purpose: Purpose) -> Error {
    let reason = "too few nodes answered for a quorum; make the same call again to wait for the network";
    Error::new(ErrorKind::NoQuorum, purpose.name(), reason)
}

impl<F: Fabric> Engine<F> {
    /// Fails the calls that have waited for long enough in agreements that have no quorum.
    pub(super) fn end_calls_without_quorum(&mut self) {
        for key in self.worker.view.without_quorum.clone() {
            if self.worker.report.entries.iter().any(|entry| entry.key == key) {
                self.end_calls_if_overdue(key.comm.id);
            }
        }
    }

    fn end_calls_if_overdue(&mut self, id: CommId) {
        let Self { worker, comms, unclaimed, .. } = self;
        let agreements = &mut comms.get_mut(&id).expect("the group exists").agreements;
        let is_awaited = |call: &&Call| {
            call.purpose != Purpose::Overdue && unclaimed.iter().all(|it| it.request != call.request)
        };
        let awaited: Vec<_> =
            agreements.calls.iter().chain(&agreements.latecomers).filter(is_awaited).copied().collect();
        if awaited.first().is_none_or(|call| worker.clock < call.made_at + QUORUM_WAIT) {
            return;
        }
        // Only the first call has been entered. Nobody knows of the rest, so they can simply be dropped.
        agreements.latecomers.clear();
        let dropped = (agreements.number + 1..).zip(agreements.calls.split_off(1));
        let entered = &mut agreements.calls[0];
        if entered.request == awaited[0].request {
            entered.request = worker.requests.open(id, false);
            let Call { purpose, request, .. } = *entered;
            unclaimed.push(Unclaimed { comm: id, purpose, request, is_abandoned: false });
            self.report_unclaimed(id, true);
        }
        for Call { request, purpose, .. } in awaited {
            self.worker.requests.complete(request, Err(no_quorum(purpose)));
        }
        for pending_create in dropped.filter_map(|(number, call)| call.purpose.pending_create(id, number)) {
            self.stop_expecting(pending_create);
        }
        self.with_comm(id, |comm, worker| {
            comm.close(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::NoQuorum));
        });
    }

    fn report_unclaimed(&mut self, id: CommId, is_unclaimed: bool) {
        if let Some(entry) = self.worker.report.entries.iter_mut().find(|entry| entry.key.comm.id == id) {
            entry.is_unclaimed = is_unclaimed;
            self.worker.publish_report();
        }
    }

    /// The request for a call on a communicator that has an unclaimed agreement, unless it is to begin a new one.
    pub(super) fn resume_agreement(&mut self, id: CommId, purpose: Purpose) -> Option<Request> {
        if purpose.makes_comm() {
            self.abandon_agreements(|it| it.purpose == Purpose::Agree);
        }
        let index = self.unclaimed.iter().position(|it| it.comm == id && !it.is_abandoned)?;
        let open = self.unclaimed[index].purpose;
        if open != purpose {
            let reason =
                format!("a {} of this group had no quorum, and must be called again first", open.name());
            let request = self.worker.requests.open(id, false);
            self.worker
                .requests
                .complete(request, Err(Error::new(ErrorKind::Mismatch, purpose.name(), &reason)));
            return Some(request);
        }
        let request = self.unclaimed.remove(index).request;
        self.with_comm(id, |comm, worker| {
            if let Some(call) = comm.agreements.calls.front_mut().filter(|call| call.request == request) {
                call.made_at = worker.clock;
            }
        });
        self.report_unclaimed(id, false);
        Some(request)
    }

    /// The program has freed the communicator, so it will claim no agreement of it.
    pub(crate) fn abandon_agreement_of(&mut self, id: CommId) {
        self.abandon_agreements(|it| it.comm == id);
    }

    fn abandon_agreements(&mut self, picks: impl Fn(&Unclaimed) -> bool) {
        for agreement in &mut self.unclaimed {
            agreement.is_abandoned |= picks(agreement);
        }
        self.judge_abandoned_agreements();
    }

    /// Withdraws if the other members have had a result that the program here has not.
    pub(super) fn judge_abandoned_agreements(&mut self) {
        let mut missed = None;
        self.unclaimed.retain(|it| {
            match it.is_abandoned.then(|| self.worker.requests.take(it.request)).flatten() {
                None => return true,
                // An agreement on 0 tells the others to commit nothing, as the error has told this process.
                Some(
                    Err(_)
                    | Ok(Outcome::Agreed { flags: 0, .. } | Outcome::Agreed { unacknowledged: Some(_), .. }),
                ) => {}
                Some(Ok(_)) => missed = Some(it.purpose.name()),
            }
            false
        });
        if let Some(call) = missed {
            self.worker.async_events.push_back(AsyncEvent::Warning(format!(
                "process {} leaves the job: its {call} had no quorum and was not called again, but succeeded for others",
                self.worker.config.me
            )));
            self.withdraw();
        }
    }

    /// For a process that is ending. If it is still without a quorum, it leaves the job, and so cannot end the
    /// job of a majority that has gone on.
    pub fn stop_waiting_for_quorum(&mut self) {
        let is_stuck = |comm| self.worker.view.without_quorum.iter().any(|key| key.comm.id == comm);
        if self.unclaimed.iter().any(|it| !it.is_abandoned || is_stuck(it.comm)) {
            self.withdraw();
        }
    }

    /// A process that is out of the job gets no more results.
    pub(super) fn forget_unclaimed_agreements(&mut self) {
        for agreement in std::mem::take(&mut self.unclaimed) {
            self.detach(agreement.request);
        }
    }

    fn withdraw(&mut self) {
        self.worker.report.has_withdrawn = true;
        self.exclude(Cause::NoMajority);
        self.worker.publish_report();
    }
}
