//! After an error: revoking, agreeing, shrinking and rebuilding.
//!
//! A rank enters an agreement by listing it in its report, and finds the decision in the view. All between is done by
//! the [agents](crate::agent).

use std::collections::VecDeque;
use std::sync::Arc;

use shoal_plan::Rank;

use super::futility::Futility;
use crate::control::{AgreementKey, Decision, Entry, Excuse, Participants, Purpose, Verdict, digest};
use crate::error::Cause;
use crate::host::Fate;
use crate::range_set::RangeSet;
use crate::{Engine, Error, ErrorKind, Fabric, GroupId, Members, Outcome, Process, Request};

/// A group's agreements, which run one after another.
#[derive(Default)]
pub(crate) struct Agreements {
    futility: Futility,
    /// Whether the first call waits for a broken link to come back.
    pub is_put_off: bool,
    /// Each with its flags. The first has been entered, unless it is put off.
    calls: VecDeque<(Request, Purpose, u32)>,
    /// How many have been decided, and the digest of the last decision.
    number: u64,
    last_digest: u32,
    /// The members that earlier decisions did without.
    excluded: RangeSet,
}

impl Agreements {
    pub fn is_pending(&self) -> bool {
        !self.calls.is_empty()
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
        }
    }

    fn makes_group(self) -> bool {
        self != Self::Agree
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

    /// The members known to be dead or left out, in the order of discovery.
    pub fn failed(&self, group: GroupId) -> Vec<Rank> {
        self.groups[&group].failed.clone()
    }

    /// Acknowledges the first `count` of [`failed`](Self::failed). Returns how many are acknowledged in all.
    pub fn acknowledge(&mut self, group: GroupId, count: usize) -> usize {
        self.with_group(group, |group, _| group.acknowledge(count))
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
        self.expecting += usize::from(purpose.makes_group());
        let is_first = self.with_group(id, |group, _| {
            group.agreements.calls.push_back((request, purpose, flags));
            group.agreements.calls.len() == 1
        });
        match self.ousted {
            Some(cause) => self.refuse_agreements(id, cause),
            None if is_first => self.enter_next_agreement(id),
            None => {}
        }
        self.host.publish_report();
        request
    }

    /// Fails a shrink or a rebuild that is one [futile](super::futility) round too many.
    fn judge_progress(&mut self, id: GroupId, purpose: Purpose, flags: [u32; 2]) -> Result<(), Error> {
        self.with_group(id, |group, host| {
            let Agreements { futility, excluded, .. } = &mut group.agreements;
            if !purpose.makes_group() {
                futility.note_agreement(flags);
            } else if !futility.admit_recovery(flags, excluded.len(), host.broken_links, host.clock) {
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
        let Agreements { calls, futility, is_put_off, .. } = &mut group.agreements;
        *is_put_off = calls.front().is_some_and(|call| call.1.makes_group())
            && futility.is_too_soon(host.broken_links, host.clock);
        if *is_put_off {
            return;
        }
        let Agreements { calls, number, excluded, .. } = &group.agreements;
        let Some(&(_, purpose, own_flags)) = calls.front() else { return };
        let members = &group.roster.members;
        let mut flags = [u32::MAX; 2];
        let own_flags = if purpose.makes_group() {
            group.agreements.futility.flags(host.broken_links)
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
        let (request, purpose, _) = self.with_group(id, |group, _| {
            let agreements = &mut group.agreements;
            (agreements.number, agreements.last_digest) = (key.number + 1, digest(decision));
            agreements.excluded.add(&missing);
            agreements.calls.pop_front().expect("an entry stands for a call")
        });
        let result = self.outcome(key, purpose, decision);
        self.end_agreement(request, purpose, result);
        self.enter_next_agreement(id);
    }

    fn outcome(
        &mut self,
        key: AgreementKey,
        purpose: Purpose,
        decision: &Decision,
    ) -> Result<Outcome, Error> {
        if decision.mismatch.is_none() {
            self.judge_progress(key.comm.id, purpose, decision.flags)?;
        }
        let (host, group) = (&self.host, &self.groups[&key.comm.id]);
        let (roster, members) = (&group.roster, &group.roster.members);
        let ranks = |set: &RangeSet| host.processes(set).into_iter().filter_map(|it| members.rank_of(it));
        if let Some(calls) = decision.mismatch {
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
                failure.to_error(&host.job, members, roster.rank, purpose.name())
            });
            let flags = decision.flags[usize::from(members.peers_of(roster.rank).start > 0)];
            return Ok(Outcome::Agreed { flags, unacknowledged });
        }
        let mut spares = host.processes(&decision.spares);
        spares.sort_unstable();
        let members =
            successor(members, &missing, (purpose == Purpose::Rebuild).then_some(&spares), &host.job.nodes)
                .map_err(|(kind, reason)| Error::new(kind, purpose.name(), &reason))?;
        let child = self.found(key.comm.id.successor(key.number), Arc::new(members), &[]);
        self.welcome(child, &decision.spares);
        let futility = self.groups[&key.comm.id].agreements.futility.inherited();
        self.with_group(child, |child, _| child.agreements.futility = futility);
        Ok(Outcome::Created(child))
    }

    fn end_agreement(&mut self, request: Request, purpose: Purpose, result: Result<Outcome, Error>) {
        self.host.requests.complete(request, result);
        if purpose.makes_group() {
            self.stop_expecting();
        }
    }

    pub(super) fn refuse_agreements(&mut self, id: GroupId, cause: Cause) {
        self.host.report.entries.retain(|entry| entry.key.comm.id != id);
        for (request, purpose, _) in
            self.with_group(id, |group, _| std::mem::take(&mut group.agreements.calls))
        {
            self.end_agreement(request, purpose, Err(self.own_fault(id, cause, purpose.name())));
        }
    }

    /// Whether `id` could be among the groups that are being made. A shrink must not count for any but its own: it
    /// waits for every member, so a member that waits for it in turn would wait for ever.
    pub(super) fn may_yet_make(&self, id: GroupId) -> bool {
        let mut unnamed = self.expecting;
        for (parent, group) in &self.groups {
            let Agreements { calls, number, .. } = &group.agreements;
            for (number, _) in (*number..).zip(calls).filter(|(_, call)| call.1.makes_group()) {
                let successor = parent.successor(number);
                if id == successor || id == successor.side(0) || id == successor.side(1) {
                    return true;
                }
                unnamed -= 1;
            }
        }
        unnamed > 0
    }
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
