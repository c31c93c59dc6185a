//! Agreements that outlast their calls, so that a job can ride out an outage.
//!
//! A call that has no quorum must return in time, but a decision may yet count its rank. So the agreement
//! stays open, under a request of the library's own, and is *unclaimed*. When the program makes the call again
//! it gets that request, and with it the result that every other member gets. A call that might be the repeat
//! of either of two is refused (`comm/repeats.rs`).
//!
//! A program may *abandon* the agreement instead, by freeing the communicator or by going on from an agree to a
//! shrink or a rebuild. That is harmless if the agreement fails for all, as any does whose roll call finds
//! it unclaimed, or if all abandon it. If others take a result, this process withdraws, so the survivors still agree.

use std::time::Duration;

use shoal_agent::control::{AgreementKey, Decision, Entry, Purpose, SortedIndex, digest};
use shoal_wire::{Cause, CommId, Fabric};

use crate::base::limits::{QUORUM_WAIT, WITNESS_WAIT};
use crate::base::{Error, ErrorKind, Outcome, Request};
use crate::comm::{Call, CommState, has_no_quorum, out_of_step, pending_create};
use crate::engine::Engine;
use crate::worker::AsyncEvent;

/// The flag of a member that enters a shrink or a rebuild without the result of the agree before it.
const SKIPPED_AGREE: u32 = 1 << 31;

/// Stands for the shares of a member that has taken one back. No sum with it is 0.
const SPOILT_SHARES: i64 = 0x61c8_8646_80b5_83eb;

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
    /// This member's part of a sum that is 0 only over all members of the agreement.
    share: i64,
    witness: Witness,
    /// Since when it has been known that the program has missed a result.
    missed_at: Option<Duration>,
}

/// A shrink or a rebuild of another communicator, which shows whether all members have abandoned an agreement.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    None,
    Asked(AgreementKey),
    /// All have, so nobody took the result.
    Cleared,
}

fn share_of(Entry { key, participants, .. }: &Entry, me: SortedIndex) -> i64 {
    let (weight, members) = (i64::from(digest(key)) + 1, &participants.members);
    if members.first() == Some(me) { weight * (1 - members.len() as i64) } else { weight }
}

pub(super) fn no_quorum(purpose: Purpose) -> Error {
    let reason = "too few nodes answered for a quorum; make the same call again to wait for the network";
    Error::new(ErrorKind::NoQuorum, purpose.name(), reason)
}

impl<F: Fabric> Engine<F> {
    /// Fails the calls that have waited for long enough in agreements that have no quorum.
    pub(crate) fn end_calls_without_quorum(&mut self) {
        for key in self.worker.health.view.without_quorum.clone() {
            if let Some(entry) = self.worker.health.report.entries.iter().find(|entry| entry.key == key) {
                let share = share_of(entry, self.worker.sorted_index(self.worker.config.me));
                self.end_calls_if_overdue(key.comm.id, share);
            }
        }
    }

    fn end_calls_if_overdue(&mut self, id: CommId, share: i64) {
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
        agreements.repeats.note_failures(awaited.iter().map(|call| call.purpose));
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
                share,
                witness: Witness::None,
                missed_at: None,
            });
            self.report_unclaimed(id, true);
        }
        for Call { request, purpose, .. } in awaited {
            self.worker.requests.complete(request, Err(no_quorum(purpose)));
        }
        for pending_create in dropped.filter_map(|(number, call)| pending_create(call.purpose, id, number)) {
            self.stop_expecting(pending_create);
        }
        self.with_comm(id, |comm, worker| {
            comm.close(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::NoQuorum));
        });
    }

    fn report_unclaimed(&mut self, id: CommId, is_unclaimed: bool) {
        if let Some(entry) =
            self.worker.health.report.entries.iter_mut().find(|entry| entry.key.comm.id == id)
        {
            entry.is_unclaimed = is_unclaimed;
            self.worker.publish_report();
        }
    }

    /// The request for a call on a communicator that has an unclaimed agreement, unless it is to begin a new one.
    pub(super) fn resume_agreement(&mut self, id: CommId, purpose: Purpose) -> Option<Request> {
        if purpose.makes_comm() {
            self.abandon_agreements(id, |it| it.purpose == Purpose::Agree);
        }
        if !self.with_comm(id, |comm, worker| comm.agreements.repeats.admit(purpose, &worker.requests)) {
            return Some(self.failed_request(id, out_of_step(purpose)));
        }
        let index = self.unclaimed.iter().position(|it| it.comm == id && !it.is_superseded)?;
        let Unclaimed { purpose: open, request, witness, .. } = self.unclaimed[index];
        // It has failed for all, so each member's next call begins a new one.
        if has_no_quorum(&self.worker.requests, request) {
            self.unclaimed.remove(index);
            self.detach(request);
            return None;
        }
        if open != purpose {
            let reason =
                format!("a {} of this group had no quorum, and must be called again first", open.name());
            return Some(self.failed_request(id, Error::new(ErrorKind::Mismatch, purpose.name(), &reason)));
        }
        match witness {
            Witness::None => {}
            Witness::Asked(key) => self.take_back_shares(key),
            // The other members know that nobody has its result.
            Witness::Cleared => {
                self.abandon_agreement_of(id);
                return None;
            }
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

    fn failed_request(&mut self, id: CommId, error: Error) -> Request {
        let request = self.worker.requests.open(id, false);
        self.worker.requests.complete(request, Err(error));
        request
    }

    /// An agreement has failed for all, and other members may repeat it next. A call that is queued here would meet that
    /// repeat, so the whole queue fails, to be made again in order. But calls that the program made in place of a repeat stand.
    pub(super) fn end_calls_behind(&mut self, id: CommId, failed: Purpose, request: Request) {
        let agreements = &mut self.comms.get_mut(&id).expect("the group exists").agreements;
        let is_ambiguous = agreements.calls.iter().any(|call| call.purpose == failed);
        let is_news = failed != Purpose::Overdue && self.unclaimed.iter().all(|it| it.request != request);
        if is_ambiguous || is_news {
            agreements
                .repeats
                .note_failures(agreements.calls.iter().map(|call| call.purpose).chain([failed]));
            let error_of = if is_ambiguous { out_of_step } else { no_quorum };
            self.fail_queued_calls(id, |_, purpose| error_of(purpose));
        }
    }

    /// The program will claim no agreement that this communicator has now, as when it has freed that.
    pub(crate) fn abandon_agreement_of(&mut self, id: CommId) {
        self.abandon_agreements(id, |it| it.comm == id);
        self.judge_abandoned_agreements();
    }

    fn abandon_agreements(&mut self, id: CommId, picks: impl Fn(&Unclaimed) -> bool) {
        for agreement in self.unclaimed.iter_mut().filter(|it| picks(it)) {
            agreement.is_abandoned = true;
            agreement.is_superseded |= agreement.comm == id;
        }
    }

    /// Withdraws if the other members may have had a result that the program here has not.
    pub(crate) fn judge_abandoned_agreements(&mut self) {
        let mut missed = Vec::new();
        self.unclaimed.retain_mut(|it| {
            match self.worker.requests.peek(it.request).filter(|_| it.is_abandoned) {
                None => {}
                // An agreement on 0 tells the others to commit nothing, as the error has told this process.
                Some(Ok(Outcome::Created(_) | Outcome::Agreed { flags: 1.., unacknowledged: None }))
                    if it.witness != Witness::Cleared =>
                {
                    // The wait has a limit, since whoever took the result may be waiting for this process elsewhere.
                    let now = self.worker.fabric.now();
                    let is_overdue = now >= *it.missed_at.get_or_insert(now) + WITNESS_WAIT;
                    missed.extend(
                        (it.is_superseded || it.witness == Witness::None || is_overdue).then_some(*it),
                    );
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

    /// The shares with which to enter the shrink or the rebuild `key`, for the agreements that were abandoned elsewhere.
    /// A rebuild has none, since its spares take its result.
    pub(super) fn ask_witness(&mut self, key: AgreementKey) -> i64 {
        let mut shares = 0_i64;
        for it in self.unclaimed.iter_mut().filter(|it| it.is_abandoned && !it.is_superseded) {
            if it.witness == Witness::None && it.purpose != Purpose::Rebuild {
                (it.witness, shares) = (Witness::Asked(key), shares.wrapping_add(it.share));
            }
        }
        shares
    }

    fn take_back_shares(&mut self, key: AgreementKey) {
        if let Some(entry) = self.worker.health.report.entries.iter_mut().find(|entry| entry.key == key) {
            entry.shares = SPOILT_SHARES;
            self.worker.publish_report();
        }
    }

    pub(super) fn hear_witness(&mut self, key: AgreementKey, decision: &Decision) {
        let is_spoilt = |entry: &Entry| entry.key == key && entry.shares == SPOILT_SHARES;
        if decision.shares == 0 && self.worker.health.report.entries.iter().any(is_spoilt) {
            self.worker.async_events.push_back(AsyncEvent::Warning(format!(
                "process {} leaves the job: it has called an agree again just as all had given that up",
                self.worker.config.me
            )));
            return self.withdraw();
        }
        for it in self.unclaimed.iter_mut().filter(|it| it.witness == Witness::Asked(key)) {
            it.witness = if decision.shares == 0 { Witness::Cleared } else { Witness::None };
        }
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
        let view = &self.worker.health.view;
        let is_stuck = |comm| view.is_in_doubt || view.without_quorum.iter().any(|key| key.comm.id == comm);
        if self.unclaimed.iter().any(|it| !self.is_complete(it.request) && is_stuck(it.comm)) {
            self.withdraw();
        }
    }

    /// The program is finalizing, so it will claim no agreement.
    pub(crate) fn abandon_all_agreements(&mut self) {
        self.stop_waiting_for_quorum();
        self.abandon_agreements(CommId::NONE, |_| true);
        self.judge_abandoned_agreements();
    }

    /// A process that is out of the job gets no more results.
    pub(crate) fn forget_unclaimed_agreements(&mut self) {
        for agreement in std::mem::take(&mut self.unclaimed) {
            self.detach(agreement.request);
        }
    }

    fn withdraw(&mut self) {
        self.worker.health.report.has_withdrawn = true;
        self.exclude(Cause::NoMajority);
        self.worker.publish_report();
    }
}
