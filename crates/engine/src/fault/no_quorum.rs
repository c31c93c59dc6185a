//! Agreements that outlast their calls, so that a job can ride out an outage.
//!
//! A call that has no quorum must return in time, but a decision may yet count its rank. So the agreement
//! stays open, under a request of the library's own, and is *unclaimed*. When the program makes the call again
//! it gets that request, and with it the result that every other member gets.
//!
//! A program may *abandon* the agreement instead, by freeing the communicator or by going on from an agree to a
//! shrink or a rebuild. That is harmless if the agreement fails for all, as an agree does whose roll call finds
//! it unclaimed, or if all abandon it. If others take a result, this process withdraws, so the survivors still agree.

use super::recovery::Call;
use crate::agent::control::{Decision, Purpose};
use crate::comm::CommState;
use crate::error::Cause;
use crate::limits::QUORUM_WAIT;
use crate::{AsyncEvent, CommId, Engine, Error, ErrorKind, Fabric, Outcome, Request};

/// The flag of a member that enters a shrink or a rebuild without the result of the agree before it.
const SKIPPED_AGREE: u32 = 1 << 31;

/// An agreement whose call has failed for want of a quorum.
#[derive(Clone, Copy)]
pub(crate) struct Unclaimed {
    comm: CommId,
    purpose: Purpose,
    request: Request,
    /// The program seems to have gone on without the result.
    is_abandoned: bool,
    /// It has done so on this very communicator, so a later call is no repeat.
    is_superseded: bool,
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
            unclaimed.push(Unclaimed {
                comm: id,
                purpose,
                request,
                is_abandoned: false,
                is_superseded: false,
            });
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
            self.abandon_agreements(id, |it| it.purpose == Purpose::Agree);
        }
        let index = self.unclaimed.iter().position(|it| it.comm == id && !it.is_superseded)?;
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
        self.abandon_agreements(id, |it| it.comm == id);
    }

    fn abandon_agreements(&mut self, id: CommId, picks: impl Fn(&Unclaimed) -> bool) {
        for agreement in self.unclaimed.iter_mut().filter(|it| picks(it)) {
            agreement.is_abandoned = true;
            agreement.is_superseded |= agreement.comm == id;
        }
        self.judge_abandoned_agreements();
    }

    /// Withdraws if the other members may have had a result that the program here has not.
    pub(super) fn judge_abandoned_agreements(&mut self) {
        let mut missed = Vec::new();
        self.unclaimed.retain(|it| {
            match self.worker.requests.peek(it.request).filter(|_| it.is_abandoned) {
                None => {}
                // An agreement on 0 tells the others to commit nothing, as the error has told this process.
                Some(Ok(Outcome::Created(_) | Outcome::Agreed { flags: 1.., unacknowledged: None })) => {
                    missed.push(*it)
                }
                Some(_) if it.is_superseded => {
                    self.worker.requests.detach(it.request, None);
                    return false;
                }
                Some(_) => {}
            }
            true
        });
        for Unclaimed { comm, purpose, is_superseded, .. } in missed {
            if !is_superseded || self.comms.get(&comm).is_none_or(|comm| comm.state != CommState::InUse) {
                return self.withdraw_for_missing(purpose);
            }
            // The next decision shows whether anybody took the result. Whoever did must not wait for this process.
            self.revoke(comm);
        }
    }

    /// The flag with which to enter a shrink or a rebuild of `id`.
    pub(super) fn skipped_agree_flag(&self, id: CommId) -> u32 {
        if self.unclaimed.iter().any(|it| it.comm == id && it.is_superseded) { SKIPPED_AGREE } else { 0 }
    }

    /// Takes the decision after an agree whose result the program has missed. Withdraws unless all have missed it.
    pub(super) fn judge_skipped_agree(&mut self, id: CommId, decision: &Decision) {
        self.judge_abandoned_agreements();
        let is_missed = |it: &Unclaimed| it.comm == id && it.is_superseded && self.is_complete(it.request);
        let Some(index) = self.unclaimed.iter().position(is_missed) else { return };
        let request = self.unclaimed.remove(index).request;
        self.detach(request);
        let have_all_skipped = self.comms[&id].agreements.calls[0].purpose.makes_comm()
            && decision.flags[0] & decision.flags[1] & SKIPPED_AGREE != 0
            && decision.mismatch.is_none()
            && decision.departed.is_empty();
        if !have_all_skipped {
            self.withdraw_for_missing(Purpose::Agree);
        }
    }

    fn withdraw_for_missing(&mut self, purpose: Purpose) {
        let (me, call) = (self.worker.config.me, purpose.name());
        self.worker.async_events.push_back(AsyncEvent::Warning(format!(
            "process {me} leaves the job: its {call} had no quorum and was not called again, but succeeded for others"
        )));
        self.withdraw();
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
