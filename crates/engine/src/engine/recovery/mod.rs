//! After an error: revoking, agreeing, shrinking and rebuilding.
//!
//! A rank enters an agreement by listing it in its report, and finds the decision in the view. All between is done by
//! the [agents](shoal_agent).
//!
//! | Module | Does |
//! |---|---|
//! | [`queued_agrees`] | Decides several agrees at once |
//! | [`mod@no_quorum`] | Keeps an agreement open through an outage, though its call has failed |
//! | [`spares`] | Brings standbys into a rebuilt communicator |
//! | [`passes`] | What a commit asks of the engine, and the revoking of everything that ends a pass |

mod no_quorum;
mod passes;
mod queued_agrees;
mod spares;

use std::sync::Arc;

use shoal_agent::control::{AgreementKey, CommError, Decision, Entry, Participants, Purpose, digest};
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Origin, Process, RangeSet};

pub(crate) use self::no_quorum::Unclaimed;
use self::no_quorum::no_quorum;
pub use self::passes::Backlog;
pub(crate) use self::spares::Spares;
use super::Engine;
use crate::base::limits::LATE_WARNING;
use crate::base::{Error, ErrorKind, Finding, Group, Outcome, Request};
use crate::comm::{Agreements, Call, CommState, Lateness, pending_create};
use crate::worker::{Fate, PeerTable, Worker};

impl<F: Fabric> Engine<F> {
    /// Ends every operation on a communicator, at every member, and refuses all but recovery from now on.
    pub fn revoke(&mut self, comm: CommId) {
        self.with_comm(comm, |comm, worker| {
            let failure = comm.peer_table.blame(comm.peer_table.rank, Cause::Revoked);
            comm.raise(worker, CommError { failure, revoked: true });
            comm.peer_table.is_forewarned.set(true);
            worker.requests.losses.renounce_receives(comm.peer_table.id);
        });
    }

    /// A request that has failed, if the communicator is revoked. Then not even a message to nobody may
    /// succeed.
    #[inline]
    pub fn refuse_if_revoked(&mut self, id: CommId) -> Option<Request> {
        let comm = &self.comms[&id];
        let comm_error = comm.error_state.comm_error.filter(|comm_error| comm_error.revoked)?;
        let error =
            comm.peer_table.message_error(&self.worker, comm_error.failure, "a message to or from nobody");
        let request = self.worker.requests.open(id, false);
        self.worker.requests.complete(request, Err(error));
        Some(request)
    }

    /// Whether this process knows the communicator to be revoked.
    pub fn is_revoked(&self, comm: CommId) -> bool {
        let peer_table = &self.comms[&comm].peer_table;
        peer_table.is_forewarned.set(peer_table.is_revoked);
        peer_table.is_revoked
    }

    /// The members known to be dead or left out, or that an agreement has found to have left, in the order of discovery.
    pub fn failed(&self, comm: CommId) -> Vec<Rank> {
        self.comms[&comm].failed.clone()
    }

    /// Acknowledges the first `count` of [`failed`](Self::failed). Returns how many are acknowledged in all.
    pub fn acknowledge(&mut self, comm: CommId, count: usize) -> usize {
        self.with_comm(comm, |comm, worker| {
            let acknowledged = comm.acknowledge(count);
            if count.min(acknowledged) > 0 {
                let ranks = comm.failed.iter().take(count);
                worker.recover_from(ranks.map(|&rank| comm.peer_table.group.process(rank)));
                worker.publish_report();
            }
            acknowledged
        })
    }

    /// Starts agreeing on the AND of the live members' flags, which ends in [`Outcome::Agreed`].
    pub fn agree(&mut self, comm: CommId, flags: u32) -> Request {
        self.start_agreement(comm, Purpose::Agree, flags)
    }

    /// Starts making a communicator of the live members, which ends in [`Outcome::Created`].
    pub fn shrink(&mut self, comm: CommId) -> Request {
        self.start_agreement(comm, Purpose::Shrink, 0)
    }

    /// Like [`shrink`](Self::shrink), but spares take the missing members' ranks. `comm` must be an
    /// intracommunicator.
    pub fn rebuild(&mut self, comm: CommId) -> Request {
        self.start_agreement(comm, Purpose::Rebuild, 0)
    }

    /// Whether the caller is blocked in an agreement, and has nothing else under way. All the work is then the agents'.
    pub fn awaits_only_agents(&self) -> bool {
        let requests = &self.worker.requests;
        let is_agreement = |request| {
            let comm = requests.pending_in(request).and_then(|id| self.comms.get(&id));
            comm.and_then(|comm| comm.agreements.calls.front()).is_some_and(|call| call.request == request)
        };
        requests.pending == 1 && requests.insisted.is_some_and(is_agreement) && !self.expects_network()
    }

    fn start_agreement(&mut self, id: CommId, purpose: Purpose, flags: u32) -> Request {
        self.worker.read_clock();
        let request =
            self.resume_agreement(id, purpose).unwrap_or_else(|| self.begin_agreement(id, purpose, flags));
        self.with_comm(id, |comm, _| comm.agreements.repeats.note_call(purpose, request));
        self.judge_abandoned_agreements();
        request
    }

    fn begin_agreement(&mut self, id: CommId, purpose: Purpose, flags: u32) -> Request {
        let request = self.worker.requests.open(id, false);
        self.queue_agreement(id, Call { request, purpose, flags, made_at: self.worker.clock });
        request
    }

    fn queue_agreement(&mut self, id: CommId, call @ Call { request, purpose, .. }: Call) {
        let agreements = &mut self.comms.get_mut(&id).expect("the group exists").agreements;
        if agreements.calls.front().is_some_and(|call| call.purpose == Purpose::Overdue) {
            return agreements.latecomers.push(call);
        }
        if purpose != Purpose::Overdue && agreements.missed > 0 {
            agreements.missed -= 1;
            let error = self.own_fault(id, self.excluded.unwrap_or(Cause::Late), purpose.name());
            return self.worker.requests.complete(request, Err(error));
        }
        self.pending_creates.extend(pending_create(
            purpose,
            id,
            agreements.number + agreements.calls.len() as u64,
        ));
        let is_first = self.with_comm(id, |comm, _| {
            comm.agreements.calls.push_back(call);
            comm.agreements.calls.len() == 1
        });
        match self.excluded {
            Some(cause) => self.refuse_agreements(id, cause),
            None if is_first => self.enter_next_agreement(id),
            None => {}
        }
        self.worker.publish_report();
    }

    fn admit_latecomers(&mut self, id: CommId) {
        for call in self.with_comm(id, |comm, _| std::mem::take(&mut comm.agreements.latecomers)) {
            self.queue_agreement(id, call);
        }
    }

    /// The agreement with this number is waiting for this member. At the deadline it is entered in the program's place,
    /// so as to fail for all alike. To go on without a member that runs is not for the library to decide.
    pub(super) fn keep_agreement_waiting(&mut self, id: CommId, number: u64) {
        let (worker, comm) = (&mut self.worker, self.comms.get_mut(&id).expect("the group exists"));
        let agreements = &mut comm.agreements;
        if agreements.number != number || agreements.is_pending() || comm.state != CommState::InUse {
            return;
        }
        let lateness = agreements.awaited.get_or_insert(Lateness { since: worker.clock, has_warned: false });
        if worker.clock >= lateness.since + LATE_WARNING && !std::mem::replace(&mut lateness.has_warned, true)
        {
            worker.warn_of_lateness(
                &comm.peer_table.group,
                comm.peer_table.rank,
                Purpose::Overdue.name(),
                LATE_WARNING,
            );
        }
        if worker.has_expired(lateness.since, worker.config.deadline) {
            let request = self.begin_agreement(id, Purpose::Overdue, 0);
            self.detach(request);
        }
    }

    /// Fails a shrink or a rebuild that is one futile (`comm/futility.rs`) round too many.
    fn judge_progress(&mut self, id: CommId, purpose: Purpose, decision: &Decision) -> Result<(), Error> {
        self.with_comm(id, |comm, worker| {
            let Agreements { futility, excluded, .. } = &mut comm.agreements;
            if !purpose.makes_comm() {
                futility.note_agreement(decision.flags);
            } else if !futility.admit_recovery(decision, excluded.len(), worker.health.outages, worker.clock) {
                let failure = comm.error_state.comm_error.map(|comm_error| comm_error.failure);
                let link = failure.filter(|it| it.cause.breaks_link()).map_or(String::new(), |failure| {
                    let [a, b] = [failure.culprit, failure.witness]
                        .map(|rank| &worker.config.node_names[worker.config.nodes.at(comm.peer_table.group.process(rank))]);
                    format!(" between nodes {a} and {b}")
                });
                let reason = format!(
                    "a broken link{link} keeps closing each new group, and no member has failed that could be left out"
                );
                return Err(Error::new(ErrorKind::BrokenLink, purpose.name(), &reason));
            }
            Ok(())
        })
    }

    pub(super) fn enter_next_agreement(&mut self, id: CommId) {
        let Self { worker, comms, .. } = self;
        let comm = comms.get_mut(&id).expect("the group exists");
        let Agreements { calls, futility, is_put_off, excluded, .. } = &mut comm.agreements;
        // A round that leaves somebody out is not futile, and may need its time for the silent and for spares.
        let has_lost_nobody = || {
            let members = comm.peer_table.group.sorted_indices(&worker.everybody).without(excluded);
            !futility.has_lost_more(comm.failed.len())
                && members.intersection(&worker.health.view.silent).is_empty()
        };
        *is_put_off = calls.front().is_some_and(|call| call.purpose.makes_comm())
            && futility.is_too_soon(worker.health.outages, worker.clock)
            && has_lost_nobody();
        if !*is_put_off {
            self.report_entry(id);
        }
    }

    /// Enters the agents' agreement with a communicator's first call.
    fn report_entry(&mut self, id: CommId) {
        let skipped_agree = self.skipped_agree_flag(id);
        let (worker, comm) = (&mut self.worker, self.comms.get_mut(&id).expect("the group exists"));
        let Agreements { calls, number, excluded, recruits, .. } = &comm.agreements;
        let Some(&Call { purpose, flags: own_flags, .. }) = calls.front() else { return };
        let group = &comm.peer_table.group;
        let own_flags = if purpose.makes_comm() {
            comm.agreements.futility.flags(worker.health.outages, worker.clock) | skipped_agree
        } else {
            own_flags
        };
        let flags = flags_by_side(&comm.peer_table, own_flags);
        let participants = Participants {
            members: group.sorted_indices(&worker.everybody).without(excluded),
            excluded: excluded.len() + if purpose == Purpose::Rebuild { *recruits } else { 0 },
            other_programs: if purpose == Purpose::Rebuild {
                other_programs(worker, group)
            } else {
                RangeSet::EMPTY
            },
        };
        let key = AgreementKey { comm: comm.peer_table.key(worker), number: *number };
        let acknowledged = comm.acknowledged;
        let shares = if purpose.makes_comm() { self.ask_witness(key) } else { 0 };
        let starts_generation = self.generations.is_one_due(&participants.members);
        let followers = self.followers(id);
        let entry = Entry {
            followers,
            key,
            participants,
            purpose,
            flags,
            acknowledged,
            is_unclaimed: false,
            shares,
            starts_generation,
        };
        self.worker.health.report.entries.push(entry);
    }

    pub(super) fn take_decisions(&mut self) {
        for (key, decision) in self.worker.health.view.decisions.clone() {
            if self.worker.health.report.entries.iter().any(|entry| entry.key == key) {
                self.carry_out(key, &decision);
            }
        }
    }

    fn carry_out(&mut self, key: AgreementKey, decision: &Decision) {
        let (id, missing) = (key.comm.id, decision.failed.union(&decision.departed));
        if missing.contains(self.worker.sorted_index(self.worker.config.me)) {
            return self.exclude(Cause::LeftOut);
        }
        self.hear_witness(key, decision);
        self.judge_skipped_agree(id, decision);
        if self.excluded.is_some() {
            return;
        }
        self.mark_failed(&decision.failed, Fate::LeftOut);
        if decision.starts_generation {
            let members = self.group(id).sorted_indices(&self.worker.everybody);
            let absent = self.comms[&id].agreements.excluded.union(&decision.departed);
            self.start_generation(&members.without(&absent));
        }
        self.worker.health.report.entries.retain(|entry| entry.key != key);
        let Call { request, purpose, made_at, .. } = self.with_comm(id, |comm, worker| {
            // Members that have left live on, but the program must be able to acknowledge them as it does the
            // failed.
            let group = &comm.peer_table.group;
            let departed = worker
                .processes(&decision.departed)
                .into_iter()
                .filter(|it| !worker.health.failed.contains_key(it));
            comm.failed.extend(departed.filter_map(|process| group.rank_of(process)));
            let agreements = &mut comm.agreements;
            agreements.awaited = None;
            (agreements.number, agreements.last_digest) = (key.number + 1, digest(decision));
            agreements.excluded.add(&missing);
            let call = agreements.calls.pop_front().expect("an entry stands for a call");
            // If all were overdue, whoever had called it has failed. Then no program has missed it.
            agreements.missed += u64::from(call.purpose == Purpose::Overdue && decision.mismatch.is_some());
            call
        });
        let missed = self.end_followers(key, decision);
        match self.outcome(key, purpose, decision) {
            // If any was missed, no call can claim this result. It only tells whether the process must withdraw.
            Ok(Outcome::Agreed { flags, unacknowledged }) => {
                let outcome = Outcome::Agreed { flags: flags | missed, unacknowledged };
                self.worker.requests.complete(request, Ok(outcome))
            }
            Ok(Outcome::Created(child)) => {
                self.await_spares(request, child, self.taken_spares(child, decision), made_at)
            }
            result => self.worker.requests.complete(request, result),
        }
        if let Some(pending_create) = pending_create(purpose, id, key.number) {
            self.stop_expecting(pending_create);
        }
        if decision.is_unclaimed && decision.mismatch.is_none() {
            self.end_calls_behind(id, purpose, request);
        }
        self.enter_next_agreement(id);
        self.admit_latecomers(id);
    }

    pub(super) fn outcome(
        &mut self,
        key: AgreementKey,
        purpose: Purpose,
        decision: &Decision,
    ) -> Result<Outcome, Error> {
        if decision.mismatch.is_none() {
            if decision.is_unclaimed {
                return Err(no_quorum(purpose));
            }
            self.judge_progress(key.comm.id, purpose, decision)?;
        }
        let (worker, comm) = (&self.worker, &self.comms[&key.comm.id]);
        let (peer_table, group) = (&comm.peer_table, &comm.peer_table.group);
        let ranks = |set: &RangeSet| worker.processes(set).into_iter().filter_map(|it| group.rank_of(it));
        if let Some(calls) = decision.mismatch {
            if let Some(&(late, _)) = calls.iter().find(|call| call.1 == Purpose::Overdue) {
                let culprit = ranks(&RangeSet::of(late)).next().unwrap_or_default();
                let failure = peer_table.blame(culprit, Cause::Late);
                return Err(Finding::among(group, failure).to_error(&worker.config, purpose.name()));
            }
            let [a, b] = calls.map(|(sorted_index, purpose)| {
                format!(
                    "rank {} called {}",
                    ranks(&RangeSet::of(sorted_index)).next().unwrap_or_default(),
                    purpose.name()
                )
            });
            return Err(Error::new(ErrorKind::Mismatch, purpose.name(), &format!("{a}, but {b}")));
        }
        let mut missing: Vec<_> = ranks(&comm.agreements.excluded).collect();
        missing.sort_unstable();
        if !purpose.makes_comm() {
            let culprit = missing.last().filter(|_| decision.acknowledged < missing.len());
            // A revocation does not change this error's class.
            let unacknowledged = culprit.map(|&rank| {
                let failure = peer_table.broken(rank).unwrap_or(peer_table.blame(rank, Cause::Departed));
                Finding::among(group, failure).to_error(&worker.config, purpose.name())
            });
            return Ok(Outcome::Agreed { flags: comm.own_result(decision.flags), unacknowledged });
        }
        let mut spares = worker.processes(&decision.spares);
        spares.sort_unstable();
        if purpose == Purpose::Rebuild {
            check_programs(&worker.config, group, &missing, &spares)?;
        }
        let recruits = if purpose == Purpose::Rebuild { comm.agreements.recruits } else { 0 };
        if recruits > 0 && spares.len() < missing.len() + recruits {
            let reason =
                format!("{} spares are wanted and {} are left", missing.len() + recruits, spares.len());
            return Err(Error::new(ErrorKind::TooFewSpares, purpose.name(), &reason));
        }
        let mut group = successor(
            group,
            &missing,
            (purpose == Purpose::Rebuild).then_some(&spares),
            &worker.config.nodes,
        )
        .map_err(|(kind, reason)| Error::new(kind, purpose.name(), &reason))?;
        if recruits > 0 && missing.is_empty() {
            let added = spares.iter().map(|&spare| spare..spare + 1);
            group = Group::from_ranges(group.ranges(0..group.size()).chain(added), &worker.config.nodes);
        }
        let child = self.found(Origin::agreement(key.comm.id, key.number).name(0), Arc::new(group), &[]);
        self.welcome(child, &self.taken_spares(child, decision));
        let futility = self.comms[&key.comm.id].agreements.futility.inherited();
        self.with_comm(child, |child, _| child.agreements.futility = futility);
        self.note_recovery(key.comm.id);
        Ok(Outcome::Created(child))
    }

    /// A rebuild that has had to replace a member takes no [recruits](Self::want_recruits), though it has reserved them.
    fn taken_spares(&self, child: CommId, decision: &Decision) -> RangeSet {
        decision.spares.intersection(self.group(child).sorted_indices(&self.worker.everybody))
    }

    /// The program goes on without the members and the messages that `parent` has lost, so they do not fail finalizing.
    fn note_recovery(&mut self, parent: CommId) {
        let missing = self.worker.processes(&self.comms[&parent].agreements.excluded);
        self.worker.recover_from(missing.into_iter());
        self.worker.requests.note_recovery(parent);
        for comm in self.comms.values_mut() {
            comm.note_recovery(&mut self.worker);
        }
        self.worker.health.recoveries += 1;
    }

    pub(super) fn refuse_agreements(&mut self, id: CommId, cause: Cause) {
        self.worker.health.report.entries.retain(|entry| entry.key.comm.id != id);
        self.fail_queued_calls(id, |engine, purpose| engine.own_fault(id, cause, purpose.name()));
        self.admit_latecomers(id);
    }

    /// Ends all of a communicator's calls, none of which may have an entry in the report.
    pub(super) fn fail_queued_calls(&mut self, id: CommId, error_of: impl Fn(&Self, Purpose) -> Error) {
        let pending_creates = self.comms[&id].agreements.pending_creates(id);
        for call in self.with_comm(id, |comm, _| std::mem::take(&mut comm.agreements.calls)) {
            let error = error_of(self, call.purpose);
            self.worker.requests.complete(call.request, Err(error));
        }
        for pending_create in pending_creates {
            self.stop_expecting(pending_create);
        }
    }
}

/// A member's flags for each side of an intercommunicator. The side that it is not on has all ones.
pub(super) fn flags_by_side(peer_table: &PeerTable, own_flags: u32) -> [u32; 2] {
    let mut flags = [u32::MAX; 2];
    flags[usize::from(peer_table.group.side_of(peer_table.rank).start > 0)] = own_flags;
    flags
}

/// The members of `group`, and the spares, that do not run the last spare's program.
fn other_programs<F: Fabric>(worker: &Worker<F>, group: &Group) -> RangeSet {
    let spares = worker.config.spare_processes();
    let others = worker.config.other_programs.iter().cloned().flatten();
    others
        .filter(|it| spares.contains(it) || group.rank_of(*it).is_some())
        .map(|it| worker.sorted_index(it))
        .collect()
}

/// Fails unless the `spares` run the program that the `missing` ranks ran.
fn check_programs(
    config: &crate::base::JobConfig,
    group: &Group,
    missing: &[Rank],
    spares: &[Process],
) -> Result<(), Error> {
    let is_other = |process| config.other_programs.iter().any(|run| run.contains(&process));
    let reason = if let Some(rank) = missing.iter().find(|&&rank| is_other(group.process(rank))) {
        format!(
            "rank {rank} ran another program than the spares, or had other libraries, arguments or variables, another working directory or SHOAL_ROLE, so none can take its place"
        )
    } else if let Some(spare) = spares.iter().find(|&&spare| is_other(spare)) {
        format!(
            "process {spare} runs another program than the last spare, or has other libraries, arguments or variables, another working directory or SHOAL_ROLE; give all spares the same"
        )
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::TooFewSpares, Purpose::Rebuild.name(), &reason))
}

/// The members without the `missing` ranks, which ascend, or with `spares` in their places.
fn successor(
    group: &Group,
    missing: &[Rank],
    spares: Option<&Vec<Process>>,
    nodes: &shoal_plan::RankMap,
) -> Result<Group, (ErrorKind, String)> {
    if let Some(spares) = spares.filter(|spares| spares.len() < missing.len()) {
        let reason = format!("{} ranks are missing and {} spares are left", missing.len(), spares.len());
        return Err((ErrorKind::TooFewSpares, reason));
    }
    // The survivors between two missing ranks, and then any spare for the second of those.
    let stretch = |index: usize| {
        let start = index.checked_sub(1).map_or(0, |before| missing[before] + 1);
        let spare = spares.and_then(|spares| spares[..missing.len()].get(index));
        let survivors = group.ranges(start..missing.get(index).copied().unwrap_or(group.size()));
        survivors.chain(spare.map(|&spare| spare..spare + 1))
    };
    let rest = Group::from_ranges((0..=missing.len()).flat_map(stretch), nodes);
    let boundary = group.boundary() - missing.partition_point(|&rank| rank < group.boundary());
    if group.boundary() > 0 && (boundary == 0 || boundary == rest.size()) {
        return Err((ErrorKind::ProcessFailed, "nobody is left on the other side".to_owned()));
    }
    Ok(rest.divided_at(boundary))
}
