//! After an error: revoking, agreeing, shrinking and rebuilding.
//!
//! A rank enters an agreement by listing it in its report, and finds the decision in the view. All between is done by
//! the [agents](crate::agent).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_plan::Rank;

use super::futility::Futility;
use crate::control::{
    AgreementKey, Decision, Entry, Excuse, Participants, Position, Purpose, Verdict, digest,
};
use crate::error::Cause;
use crate::founding::Prospect;
use crate::group::Tenure;
use crate::host::Fate;
use crate::limits::LATE_WARNING;
use crate::miscarriage::Origin;
use crate::range_set::RangeSet;
use crate::{Engine, Error, ErrorKind, Fabric, GroupId, Members, Outcome, Process, Request};

/// A group's agreements, which run one after another.
#[derive(Default)]
pub(crate) struct Agreements {
    futility: Futility,
    /// Whether the first call waits for a broken link to come back.
    pub is_put_off: bool,
    /// The first has been entered, unless it is put off.
    calls: VecDeque<Call>,
    /// How many have been decided, and the digest of the last decision.
    number: u64,
    last_digest: u32,
    /// The members that earlier decisions did without.
    excluded: RangeSet,
    /// While the next waits for this member.
    awaited: Option<Lateness>,
    /// How many have failed for this member's lateness, and have yet to be called here.
    missed: u64,
    /// The calls made since an agreement was entered as overdue. Only its decision shows whether the first has missed it.
    latecomers: Vec<Call>,
}

#[derive(Clone, Copy)]
struct Call {
    request: Request,
    purpose: Purpose,
    flags: u32,
    made_at: Duration,
}

struct Lateness {
    since: Duration,
    has_warned: bool,
}

impl Agreements {
    pub fn is_pending(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether a decision has counted this member as missing. It is then among the group's failed already.
    pub fn has_done_without(&self, member: Position) -> bool {
        self.excluded.contains(member)
    }

    /// How many have been decided, and the digest of the last decision.
    pub(super) fn record(&self) -> (u64, u32) {
        (self.number, self.last_digest)
    }

    /// Why this member will not enter the agreement with this number, if it will not.
    pub(super) fn excuse(&self, number: u64, has_left: bool) -> Option<Excuse> {
        if number < self.number {
            return Some(Excuse::Decided(self.last_digest));
        }
        (has_left && !self.is_pending()).then_some(Excuse::Departed)
    }
}

impl Purpose {
    fn name(self) -> &'static str {
        match self {
            Self::Agree => "agree",
            Self::Shrink => "shrink",
            Self::Rebuild => "rebuild",
            Self::Overdue => "an agreement",
        }
    }

    fn makes_group(self) -> bool {
        matches!(self, Self::Shrink | Self::Rebuild)
    }

    /// The group that it makes, as the agreement of `parent` with this number.
    fn prospect(self, parent: GroupId, number: u64) -> Option<Prospect> {
        self.makes_group().then(|| Prospect::Of(Origin::agreement(parent, number)))
    }
}

impl<F: Fabric> Engine<F> {
    /// Ends every operation on a group, at every member, and refuses all but recovery from now on.
    pub fn revoke(&mut self, group: GroupId) {
        self.with_group(group, |group, host| {
            let failure = group.roster.blame(group.roster.rank, Cause::Revoked);
            group.raise(host, Verdict { failure, revoked: true });
            group.roster.is_forewarned.set(true);
        });
    }

    /// A request that has failed, if the group is revoked. Then not even a message to nobody may succeed.
    #[inline]
    pub fn refuse_if_revoked(&mut self, id: GroupId) -> Option<Request> {
        let group = &self.groups[&id];
        let verdict = group.closure.verdict.filter(|verdict| verdict.revoked)?;
        let error = group.roster.message_error(&self.host, verdict.failure, "a message to or from nobody");
        let request = self.host.requests.open(id, false);
        self.host.requests.complete(request, Err(error));
        Some(request)
    }

    /// Whether this process knows the group to be revoked.
    pub fn is_revoked(&self, group: GroupId) -> bool {
        let roster = &self.groups[&group].roster;
        roster.is_forewarned.set(roster.is_revoked);
        roster.is_revoked
    }

    /// The members known to be dead or left out, or that an agreement has found to have left, in the order of discovery.
    pub fn failed(&self, group: GroupId) -> Vec<Rank> {
        self.groups[&group].failed.clone()
    }

    /// Acknowledges the first `count` of [`failed`](Self::failed). Returns how many are acknowledged in all.
    pub fn acknowledge(&mut self, group: GroupId, count: usize) -> usize {
        self.with_group(group, |group, host| {
            let (before, after) = (group.acknowledged, group.acknowledge(count));
            if after > before {
                let position = |&rank: &Rank| host.position(group.roster.members.process(rank));
                let news = group.failed[before..after].iter().map(position).collect();
                host.report.recovered.add(&news);
                host.publish_report();
            }
            after
        })
    }

    /// Starts agreeing on the AND of the live members' flags, which ends in [`Outcome::Agreed`].
    pub fn agree(&mut self, group: GroupId, flags: u32) -> Request {
        self.start_agreement(group, Purpose::Agree, flags)
    }

    /// Starts making a group of the live members, which ends in [`Outcome::Created`].
    pub fn shrink(&mut self, group: GroupId) -> Request {
        self.start_agreement(group, Purpose::Shrink, 0)
    }

    /// Like [`shrink`](Self::shrink), but spares take the missing members' ranks. The group must have no sides.
    pub fn rebuild(&mut self, group: GroupId) -> Request {
        self.start_agreement(group, Purpose::Rebuild, 0)
    }

    fn start_agreement(&mut self, id: GroupId, purpose: Purpose, flags: u32) -> Request {
        let request = self.host.requests.open(id, false);
        self.queue_agreement(id, Call { request, purpose, flags, made_at: self.host.clock });
        request
    }

    fn queue_agreement(&mut self, id: GroupId, call @ Call { request, purpose, .. }: Call) {
        let agreements = &mut self.groups.get_mut(&id).expect("the group exists").agreements;
        if agreements.calls.front().is_some_and(|call| call.purpose == Purpose::Overdue) {
            return agreements.latecomers.push(call);
        }
        if purpose != Purpose::Overdue && agreements.missed > 0 {
            agreements.missed -= 1;
            let error = self.own_fault(id, self.ousted.unwrap_or(Cause::Late), purpose.name());
            return self.host.requests.complete(request, Err(error));
        }
        self.prospects.extend(purpose.prospect(id, agreements.number + agreements.calls.len() as u64));
        let is_first = self.with_group(id, |group, _| {
            group.agreements.calls.push_back(call);
            group.agreements.calls.len() == 1
        });
        match self.ousted {
            Some(cause) => self.refuse_agreements(id, cause),
            None if is_first => self.enter_next_agreement(id),
            None => {}
        }
        self.host.publish_report();
    }

    fn admit_latecomers(&mut self, id: GroupId) {
        for call in self.with_group(id, |group, _| std::mem::take(&mut group.agreements.latecomers)) {
            self.queue_agreement(id, call);
        }
    }

    /// The agreement with this number is waiting for this member. At the deadline it is entered in the program's place,
    /// so as to fail for all alike. To go on without a member that runs is not for the library to decide.
    pub(super) fn keep_agreement_waiting(&mut self, id: GroupId, number: u64) {
        let (host, group) = (&mut self.host, self.groups.get_mut(&id).expect("the group exists"));
        let agreements = &mut group.agreements;
        if agreements.number != number || agreements.is_pending() || group.tenure != Tenure::InUse {
            return;
        }
        let lateness = agreements.awaited.get_or_insert(Lateness { since: host.clock, has_warned: false });
        if host.clock >= lateness.since + LATE_WARNING && !std::mem::replace(&mut lateness.has_warned, true) {
            host.warn_of_lateness(
                &group.roster.members,
                group.roster.rank,
                Purpose::Overdue.name(),
                LATE_WARNING,
            );
        }
        if host.has_expired(lateness.since, host.job.deadline) {
            let request = self.start_agreement(id, Purpose::Overdue, 0);
            self.detach(request);
        }
    }

    /// Fails a shrink or a rebuild that is one [futile](super::futility) round too many.
    fn judge_progress(&mut self, id: GroupId, purpose: Purpose, decision: &Decision) -> Result<(), Error> {
        self.with_group(id, |group, host| {
            let Agreements { futility, excluded, .. } = &mut group.agreements;
            if !purpose.makes_group() {
                futility.note_agreement(decision.flags);
            } else if !futility.admit_recovery(decision, excluded.len(), host.outages, host.clock) {
                let failure = group.closure.verdict.map(|verdict| verdict.failure);
                let link = failure.filter(|it| it.cause.breaks_link()).map_or(String::new(), |failure| {
                    let [a, b] = [failure.culprit, failure.witness]
                        .map(|rank| &host.job.node_names[host.job.nodes.at(group.roster.members.process(rank))]);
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

    pub(super) fn enter_next_agreement(&mut self, id: GroupId) {
        let Self { host, groups, .. } = self;
        let group = groups.get_mut(&id).expect("the group exists");
        let Agreements { calls, futility, is_put_off, excluded, .. } = &mut group.agreements;
        // A round that leaves somebody out is not futile, and may need its time for the silent and for spares.
        let has_lost_nobody = || {
            let members = group.roster.members.positions(&host.everybody).without(excluded);
            !futility.has_lost_more(group.failed.len()) && members.intersection(&host.view.silent).is_empty()
        };
        *is_put_off = calls.front().is_some_and(|call| call.purpose.makes_group())
            && futility.is_too_soon(host.outages, host.clock)
            && has_lost_nobody();
        if *is_put_off {
            return;
        }
        let Agreements { calls, number, excluded, .. } = &group.agreements;
        let Some(&Call { purpose, flags: own_flags, .. }) = calls.front() else { return };
        let members = &group.roster.members;
        let mut flags = [u32::MAX; 2];
        let own_flags = if purpose.makes_group() {
            group.agreements.futility.flags(host.outages, host.clock)
        } else {
            own_flags
        };
        flags[usize::from(members.side_of(group.roster.rank).start > 0)] = own_flags;
        let participants = Participants {
            members: members.positions(&host.everybody).without(excluded),
            excluded: excluded.len(),
        };
        let key = AgreementKey { comm: group.roster.key(host), number: *number };
        host.report.entries.push(Entry {
            key,
            participants,
            purpose,
            flags,
            acknowledged: group.acknowledged,
        });
    }

    pub(super) fn take_decisions(&mut self) {
        for (key, decision) in self.host.view.decisions.clone() {
            if self.host.report.entries.iter().any(|entry| entry.key == key) {
                self.carry_out(key, &decision);
            }
        }
    }

    fn carry_out(&mut self, key: AgreementKey, decision: &Decision) {
        let (id, missing) = (key.comm.id, decision.failed.union(&decision.departed));
        if missing.contains(self.host.position(self.host.job.me)) {
            return self.oust(Cause::LeftOut);
        }
        self.mark_failed(&decision.failed, Fate::LeftOut);
        self.host.report.entries.retain(|entry| entry.key != key);
        let Call { request, purpose, made_at, .. } = self.with_group(id, |group, host| {
            // Those that have left live on, but the program must be able to acknowledge them as it does the failed.
            let members = &group.roster.members;
            let departed =
                host.processes(&decision.departed).into_iter().filter(|it| !host.failed.contains_key(it));
            group.failed.extend(departed.filter_map(|process| members.rank_of(process)));
            let agreements = &mut group.agreements;
            agreements.awaited = None;
            (agreements.number, agreements.last_digest) = (key.number + 1, digest(decision));
            agreements.excluded.add(&missing);
            let call = agreements.calls.pop_front().expect("an entry stands for a call");
            // If all were overdue, whoever had called it has failed. Then no program has missed it.
            agreements.missed += u64::from(call.purpose == Purpose::Overdue && decision.mismatch.is_some());
            call
        });
        match self.outcome(key, purpose, decision) {
            Ok(Outcome::Created(child)) => {
                self.await_spares(request, child, decision.spares.clone(), made_at)
            }
            result => self.host.requests.complete(request, result),
        }
        if let Some(prospect) = purpose.prospect(id, key.number) {
            self.stop_expecting(prospect);
        }
        self.enter_next_agreement(id);
        self.admit_latecomers(id);
    }

    fn outcome(
        &mut self,
        key: AgreementKey,
        purpose: Purpose,
        decision: &Decision,
    ) -> Result<Outcome, Error> {
        if decision.mismatch.is_none() {
            self.judge_progress(key.comm.id, purpose, decision)?;
        }
        let (host, group) = (&self.host, &self.groups[&key.comm.id]);
        let (roster, members) = (&group.roster, &group.roster.members);
        let ranks = |set: &RangeSet| host.processes(set).into_iter().filter_map(|it| members.rank_of(it));
        if let Some(calls) = decision.mismatch {
            if let Some(&(late, _)) = calls.iter().find(|call| call.1 == Purpose::Overdue) {
                let culprit = ranks(&RangeSet::of(late)).next().unwrap_or_default();
                let failure = roster.blame(culprit, Cause::Late);
                return Err(failure.found_among(members).to_error(&host.job, purpose.name()));
            }
            let [a, b] = calls.map(|(position, purpose)| {
                format!(
                    "rank {} called {}",
                    ranks(&RangeSet::of(position)).next().unwrap_or_default(),
                    purpose.name()
                )
            });
            return Err(Error::new(ErrorKind::Mismatch, purpose.name(), &format!("{a}, but {b}")));
        }
        let mut missing: Vec<_> = ranks(&group.agreements.excluded).collect();
        missing.sort_unstable();
        if !purpose.makes_group() {
            let culprit = missing.last().filter(|_| decision.acknowledged < missing.len());
            // A revocation does not change this error's class.
            let unacknowledged = culprit.map(|&rank| {
                let failure = roster.broken(rank).unwrap_or(roster.blame(rank, Cause::Departed));
                failure.found_among(members).to_error(&host.job, purpose.name())
            });
            let flags = decision.flags[usize::from(members.peers_of(roster.rank).start > 0)];
            return Ok(Outcome::Agreed { flags, unacknowledged });
        }
        let mut spares = host.processes(&decision.spares);
        spares.sort_unstable();
        if purpose == Purpose::Rebuild {
            check_programs(&host.job, members, &missing, &spares)?;
        }
        let members =
            successor(members, &missing, (purpose == Purpose::Rebuild).then_some(&spares), &host.job.nodes)
                .map_err(|(kind, reason)| Error::new(kind, purpose.name(), &reason))?;
        let child = self.found(Origin::agreement(key.comm.id, key.number).name(0), Arc::new(members), &[]);
        self.welcome(child, &decision.spares);
        let futility = self.groups[&key.comm.id].agreements.futility.inherited();
        self.with_group(child, |child, _| child.agreements.futility = futility);
        self.note_recovery(key.comm.id);
        Ok(Outcome::Created(child))
    }

    /// The program goes on without the members and the messages that `parent` has lost, so they do not fail finalizing.
    fn note_recovery(&mut self, parent: GroupId) {
        self.host.report.recovered.add(&self.groups[&parent].agreements.excluded);
        self.host.requests.note_recovery(parent);
        self.host.recoveries += 1;
    }

    pub(super) fn refuse_agreements(&mut self, id: GroupId, cause: Cause) {
        self.host.report.entries.retain(|entry| entry.key.comm.id != id);
        let calls = self.with_group(id, |group, _| std::mem::take(&mut group.agreements.calls));
        for (number, Call { request, purpose, .. }) in (self.groups[&id].agreements.number..).zip(calls) {
            let error = self.own_fault(id, cause, purpose.name());
            self.host.requests.complete(request, Err(error));
            if let Some(prospect) = purpose.prospect(id, number) {
                self.stop_expecting(prospect);
            }
        }
        self.admit_latecomers(id);
    }
}

/// Fails unless the `spares` run the program that the `missing` ranks ran.
fn check_programs(
    job: &crate::Job,
    members: &Members,
    missing: &[Rank],
    spares: &[Process],
) -> Result<(), Error> {
    let is_other = |process| job.other_programs.iter().any(|run| run.contains(&process));
    let reason = if let Some(rank) = missing.iter().find(|&&rank| is_other(members.process(rank))) {
        format!(
            "rank {rank} ran another program or had other arguments than the spares, so none can take its place"
        )
    } else if let Some(spare) = spares.iter().find(|&&spare| is_other(spare)) {
        format!(
            "process {spare} runs another program or has other arguments than the last spare; give all spares the same"
        )
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::TooFewSpares, Purpose::Rebuild.name(), &reason))
}

/// The members without the `missing` ranks, which ascend, or with `spares` in their places.
fn successor(
    members: &Members,
    missing: &[Rank],
    spares: Option<&Vec<Process>>,
    nodes: &shoal_plan::Series,
) -> Result<Members, (ErrorKind, String)> {
    if let Some(spares) = spares.filter(|spares| spares.len() < missing.len()) {
        let reason = format!(
            "{} ranks are missing and {} spares are left; shrink instead",
            missing.len(),
            spares.len()
        );
        return Err((ErrorKind::TooFewSpares, reason));
    }
    let occupant =
        |(rank, process)| missing.binary_search(&rank).map_or(Some(process), |index| Some(spares?[index]));
    let rest = Members::new(members.processes().enumerate().filter_map(occupant), nodes);
    let boundary = members.boundary() - missing.partition_point(|&rank| rank < members.boundary());
    if members.boundary() > 0 && (boundary == 0 || boundary == rest.size()) {
        return Err((ErrorKind::ProcessFailed, "nobody is left on the other side".to_owned()));
    }
    Ok(rest.divided_at(boundary))
}
