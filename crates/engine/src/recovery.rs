//! After an error: revoking, agreeing, rebuilding, and the two ways in which a job ends.

use std::sync::Arc;

use shoal_plan::Rank;

use crate::agreement::{Agreements, Decision, Ending, Message, Origin, Presence, Purpose, Standing};
use crate::closure::Verdict;
use crate::datagram::Datagram;
use crate::error::Cause;
use crate::founding::Sequel;
use crate::group::Tenure;
use crate::host::{Fate, Host};
use crate::signature::Signature;
use crate::spare::Summons;
use crate::{
    Engine, Error, ErrorKind, Fabric, GroupId, Invocation, Members, Notice, Outcome, Process, Request,
};

/// An abort or an eviction is not acknowledged, since one end is about to exit.
const FAREWELL_REPEATS: usize = 2;

impl Purpose {
    fn name(self) -> &'static str {
        match self {
            Self::Agree => "agree",
            Self::Shrink => "shrink",
            Self::Rebuild => "rebuild",
            Self::Finalize => "finalize",
        }
    }

    fn makes_group(self) -> bool {
        matches!(self, Self::Shrink | Self::Rebuild)
    }
}

impl<F: Fabric> Engine<F> {
    /// Ends every operation on a group, at every member, and refuses all but recovery from now on.
    pub fn revoke(&mut self, group: GroupId) {
        self.with_group(group, |group, host| {
            let failure = group.roster.blame(group.roster.rank, Cause::Revoked);
            group.adopt(host, Verdict { failure, revoked: true });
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

    /// Leaves every group, and completes once every live process has. Until then this one still delivers its
    /// messages and answers for itself. It does not fail.
    pub fn finalize(&mut self) -> Request {
        self.host.is_finalizing = true;
        for group in self.groups.values_mut().filter(|group| group.roster.id != GroupId::JOB) {
            group.tenure = group.tenure.max(Tenure::Left);
        }
        if self.host.job.spares == 0 {
            let call = Invocation::<F>::barrier().call;
            return self.after_barrier(
                GroupId::JOB,
                |number| Signature::new(number, &call, 0),
                Sequel::Finalize,
            );
        }
        self.start_agreement(GroupId::JOB, Purpose::Finalize, 0)
    }

    pub(crate) fn finalize_by_agreement(&mut self, request: Request) {
        self.enter_agreement(GroupId::JOB, request, Purpose::Finalize, 0);
    }

    /// Whether this process takes no further part in the job.
    pub fn is_ousted(&self) -> bool {
        self.ousted.is_some()
    }

    /// Whether it knows that others have gone on without it. One that is ousted for want of a majority does not.
    pub fn is_evicted(&self) -> bool {
        matches!(self.ousted, Some(Cause::LeftOut))
    }

    /// If it is ousted, the error of a call on `id` that would succeed without anybody's help.
    pub fn check_not_ousted(&self, id: GroupId, call: &str) -> Result<(), Error> {
        self.ousted.map_or(Ok(()), |cause| Err(self.own_fault(id, cause, call)))
    }

    fn own_fault(&self, id: GroupId, cause: Cause, call: &str) -> Error {
        let roster = &self.groups[&id].roster;
        roster.error(&self.host, roster.blame(roster.rank, cause), call)
    }

    /// Whether any group has been closed for a fault that takes seconds to be sure of.
    pub fn has_met_silence(&self) -> bool {
        let mut causes = self.groups.values().filter_map(|group| Some(group.closure.verdict?.failure.cause));
        causes.any(|cause| cause.loses_messages() && cause != Cause::Dead)
    }

    /// Sends bytes that fit a datagram to another engine's owner, as a [`Notice::Note`]. They may be lost.
    pub fn send_note(&mut self, to: Process, bytes: Vec<u8>) {
        self.host.post(to, &Datagram::Note(bytes));
    }

    /// Tells every process to exit with `code`, unless the others have gone on without this one.
    pub fn abort(&mut self, code: i32) -> Request {
        if self.ousted.is_none() {
            self.spread_abort(code);
        }
        let request = self.host.requests.open(GroupId::JOB, false);
        self.host.requests.complete(request, Ok(Outcome::Done));
        request
    }

    pub(crate) fn spread_abort(&mut self, code: i32) {
        if std::mem::replace(&mut self.is_aborting, true) {
            return;
        }
        for process in self.groups[&GroupId::JOB].roster.confidants().repeat(FAREWELL_REPEATS) {
            self.host.post(process, &Datagram::Abort { code });
        }
    }

    fn start_agreement(&mut self, group: GroupId, purpose: Purpose, flags: u32) -> Request {
        let request = self.host.requests.open(group, false);
        self.enter_agreement(group, request, purpose, flags);
        self.take_loopback();
        request
    }

    fn enter_agreement(&mut self, id: GroupId, request: Request, purpose: Purpose, flags: u32) {
        self.expecting += usize::from(purpose.makes_group());
        match self.ousted {
            Some(cause) => self.refuse(id, request, purpose, cause),
            None => self.with_agreements(id, |agreements, host, standing| {
                agreements.enter(host, standing, (request, purpose, flags))
            }),
        }
    }

    pub(crate) fn with_agreements<T>(
        &mut self,
        id: GroupId,
        act: impl FnOnce(&mut Agreements, &mut Host<F>, &Standing) -> T,
    ) -> T {
        let idle = self.idle_spare.is_some();
        self.with_group(id, |group, host| {
            let otherwise = match group.tenure {
                Tenure::InUse if idle => Presence::Idle,
                Tenure::InUse => Presence::Awaited,
                _ => Presence::Departed,
            };
            let accusation = group.closure.verdict.map(|verdict| verdict.failure);
            let (roster, failed, acknowledged) = (&group.roster, &group.failed, group.acknowledged);
            act(
                &mut group.agreements,
                host,
                &Standing { roster, accusation, failed, acknowledged, otherwise },
            )
        })
    }

    /// Whether `id` could be among the groups that are being made. A shrink must not count for any but its own: it
    /// waits for every member, so a member that waits for it in turn would wait for ever.
    pub(crate) fn may_yet_make(&self, id: GroupId) -> bool {
        let mut unnamed = self.expecting;
        for (parent, group) in &self.groups {
            for (number, _) in group.agreements.pending().filter(|(_, purpose)| purpose.makes_group()) {
                let successor = parent.successor(number);
                if id == successor || id == successor.side(0) || id == successor.side(1) {
                    return true;
                }
                unnamed -= 1;
            }
        }
        unnamed > 0
    }

    /// Returns whether this process coordinates any.
    pub(crate) fn tick_agreements(&mut self) -> bool {
        let pending = self.groups.values().filter(|group| group.agreements.is_pending());
        let mut coordinating = false;
        for id in pending.map(|group| group.roster.id).collect::<Vec<_>>() {
            self.with_agreements(id, |agreements, host, standing| {
                agreements.tick(host, standing);
                coordinating |= agreements.is_coordinating();
            });
        }
        coordinating
    }

    /// Returns whether this process still holds answers for any coordinator.
    pub(crate) fn tick_ushers(&mut self) -> bool {
        self.groups.values_mut().fold(false, |any, group| {
            group.usher.tick(&mut self.host, &group.roster);
            any || group.usher.is_gathering()
        })
    }

    pub(crate) fn hear_agreement(&mut self, id: GroupId, from: Origin, number: u64, message: Message) {
        let closing = matches!(message, Message::Ask { closing: true, .. });
        if closing && self.idle_spare.is_some() && !self.groups[&id].agreements.is_pending() {
            let request = self.host.requests.open(id, false);
            self.host.requests.detach(request);
            self.finalize_by_agreement(request);
        }
        match self.with_agreements(id, |agreements, host, standing| {
            agreements.hear(host, standing, from, number, message)
        }) {
            Some(Ending::Decided { number, call, decision }) => self.carry_out(id, number, call, &decision),
            Some(Ending::NoMajority) => self.oust(Cause::NoMajority),
            None => {}
        }
    }

    fn carry_out(&mut self, id: GroupId, number: u64, call: Option<(Request, Purpose)>, decision: &Decision) {
        let roster = &self.groups[&id].roster;
        let failed: Vec<_> = decision.failed(roster).map(|rank| roster.members.process(rank)).collect();
        if failed.contains(&self.host.job.me) {
            call.inspect(|&(request, purpose)| self.refuse(id, request, purpose, Cause::LeftOut));
            return self.oust(Cause::LeftOut);
        }
        self.tell_the_left_out(id, &failed);
        failed.into_iter().for_each(|process| self.mark_failed(process, Fate::LeftOut));
        self.host.take_partner(&self.groups[&id].roster);
        if let Some((request, purpose)) = call {
            let result = self.outcome(id, number, purpose, decision);
            self.end_agreement(request, purpose, result);
        }
        self.with_agreements(id, |agreements, host, standing| agreements.begin(host, standing));
    }

    /// Each member tells those near it. They may have lost touch only with the coordinator, and noticed nothing.
    fn tell_the_left_out(&mut self, id: GroupId, failed: &[Process]) {
        let (host, roster) = (&mut self.host, &self.groups[&id].roster);
        let overlay: Vec<_> = roster.overlay().into_iter().map(|rank| roster.members.process(rank)).collect();
        for &process in failed {
            if !host.failed.contains_key(&process) && (!host.is_remote(process) || overlay.contains(&process))
            {
                (0..FAREWELL_REPEATS).for_each(|_| host.post(process, &Datagram::YouAreOut));
            }
        }
    }

    fn outcome(
        &mut self,
        id: GroupId,
        number: u64,
        purpose: Purpose,
        decision: &Decision,
    ) -> Result<Outcome, Error> {
        let roster = &self.groups[&id].roster;
        if let Some([(a, first), (b, second)]) = decision.mismatch.as_deref() {
            let reason = format!("rank {a} called {}, but rank {b} called {}", first.name(), second.name());
            return Err(Error::new(ErrorKind::Mismatch, purpose.name(), &reason));
        }
        let mut missing: Vec<_> = decision.missing(roster).collect();
        if !purpose.makes_group() {
            let failure = |&rank: &Rank| roster.broken(rank).unwrap_or(roster.blame(rank, Cause::Departed));
            let culprit = missing.last().filter(|_| decision.unacknowledged);
            // A revocation does not change this error's class.
            let unacknowledged = culprit.map(|rank| {
                failure(rank).to_error(&self.host.job, &roster.members, roster.rank, purpose.name())
            });
            let flags = decision.flags[usize::from(roster.members.peers_of(roster.rank).start > 0)];
            return Ok(Outcome::Agreed { flags, unacknowledged });
        }
        missing.sort_unstable();
        let spares: Vec<_> = decision.spares.below(self.host.job.nodes.len()).collect();
        if purpose == Purpose::Rebuild && spares.len() < missing.len() {
            let reason = format!(
                "{} ranks are missing and {} spares are left; shrink instead",
                missing.len(),
                spares.len()
            );
            return Err(Error::new(ErrorKind::TooFewSpares, purpose.name(), &reason));
        }
        let occupant = |(rank, process)| {
            missing.binary_search(&rank).map_or(Some(process), |index| spares.get(index).copied())
        };
        let members =
            Members::new(roster.members.processes().enumerate().filter_map(occupant), &self.host.job.nodes);
        let old_boundary = roster.members.boundary();
        let boundary = old_boundary - missing.partition_point(|&rank| rank < old_boundary);
        if old_boundary > 0 && (boundary == 0 || boundary == members.size()) {
            return Err(Error::new(
                ErrorKind::ProcessFailed,
                purpose.name(),
                "nobody is left on the other side",
            ));
        }
        let first_survivor =
            (0..roster.size()).find(|rank| missing.binary_search(rank).is_err()) == Some(roster.rank);
        let child = self.found(id.successor(number), Arc::new(members.divided_at(boundary)), &[]);
        missing.truncate(spares.len());
        if first_survivor {
            missing.iter().for_each(|&rank| self.recruit(child, rank));
        }
        self.with_group(child, |group, _| group.recruits = missing);
        Ok(Outcome::Created(child))
    }

    fn end_agreement(&mut self, request: Request, purpose: Purpose, result: Result<Outcome, Error>) {
        self.host
            .requests
            .complete(request, if purpose == Purpose::Finalize { Ok(Outcome::Done) } else { result });
        if purpose.makes_group() {
            self.stop_expecting();
        }
        if self.idle_spare.is_some() {
            self.host.notices.push_back(Notice::Dismissed);
        }
    }

    fn refuse(&mut self, id: GroupId, request: Request, purpose: Purpose, cause: Cause) {
        self.end_agreement(request, purpose, Err(self.own_fault(id, cause, purpose.name())));
    }

    /// Tells the spare that has `rank` of its group. If that is lost, any member that probes it will tell it again.
    pub(crate) fn recruit(&mut self, group: GroupId, rank: Rank) {
        let members = self.members(group).clone();
        let mut failed: Vec<_> = self.host.failed.keys().copied().collect();
        failed.sort_unstable();
        for summons in Summons::for_group(group, members.processes(), &failed.into_iter().collect()) {
            self.host.post(members.process(rank), &Datagram::Recruit(summons));
        }
    }

    /// Joins the first group that asks. There is another only if a promise has lapsed, and that will rebuild again.
    pub(crate) fn enlist(&mut self, summons: &Summons) {
        let (group, me, size) = (summons.group, self.host.job.me, self.host.job.nodes.len());
        let processes = self.idle_spare.as_mut().and_then(|spare| spare.collect(summons, size));
        if let Some(processes) = processes.filter(|processes| processes.contains(&me)) {
            self.idle_spare = None;
            summons.failed.below(size).for_each(|process| self.mark_failed(process, Fate::LeftOut));
            let members = Members::new(processes, &self.host.job.nodes);
            // A spare may be the only member that probes another, so it must be able to pass the call on.
            let spares =
                self.host.job.spare_processes().filter_map(|process| members.rank_of(process)).collect();
            self.world = Some(self.found(group, Arc::new(members), &[]));
            self.with_group(group, |group, _| group.recruits = spares);
            self.stop_expecting();
        }
    }

    pub(crate) fn mark_failed(&mut self, process: Process, fate: Fate) {
        if process == self.host.job.me {
            return self.oust(Cause::LeftOut);
        }
        if let Some(known) = self.host.failed.get_mut(&process) {
            *known = if fate == Fate::Dead { fate } else { *known };
            return;
        }
        self.host.failed.insert(process, fate);
        self.host.fabric.forget(process);
        self.groups.values_mut().for_each(|group| group.lose(&mut self.host, process, fate));
    }

    /// This process takes no further part: every call fails, and it says nothing more to anybody.
    pub(crate) fn oust(&mut self, cause: Cause) {
        if self.ousted.is_some() {
            return;
        }
        self.ousted = Some(cause);
        for id in self.group_ids() {
            let calls: Vec<_> = self.with_group(id, |group, host| {
                group.seal(host, cause);
                group.agreements.abandon().collect()
            });
            calls.into_iter().for_each(|(request, purpose)| self.refuse(id, request, purpose, cause));
        }
        if self.idle_spare.is_some() {
            self.host.notices.push_back(Notice::Dismissed);
        }
        self.run_sequels();
    }
}
