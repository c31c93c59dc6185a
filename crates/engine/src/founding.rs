//! How groups begin and end.
//!
//! A member that is done first may send to a new group before another has it. So everybody *expects* the group before
//! entering the call that makes it, and keeps frames for unknown groups for as long.

use std::sync::Arc;

use crate::group::{Group, Tenure};
use crate::limits::RETIRED_GROUPS;
use crate::miscarriage::Origin;
use crate::roster::Roster;
use crate::signature::Signature;
use crate::{Engine, Error, Fabric, GroupId, Invocation, Members, Outcome, Request};

/// A coined name is a process's number, and below it a count of this many bits.
const COINAGE_BITS: u32 = 40;

/// What follows a hidden barrier or agreement.
pub(crate) enum Sequel {
    Duplicate(Expected, Arc<Members>),
    /// A duplicate that this member does not want.
    Decline(Expected, Arc<Members>),
    /// An agreement whose result this member does not want.
    Discard,
    /// With its parent.
    Annex(Expected, GroupId),
    /// A group takes another algorithm.
    Choose(GroupId, Option<String>),
    Finalize,
}

/// A group that is being made. Other members may finish first and send to it.
#[derive(Debug)]
#[must_use = "it ends with create_group or forgo_group"]
pub struct Expected {
    parent: GroupId,
    number: u64,
}

/// What a process knows beforehand of a group that it is making.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Prospect {
    /// The call, which its name will show.
    Of(Origin),
    /// Nothing, since two groups are being joined. But their call ends with the first collective of the whole.
    Joint,
    /// Nothing, since this is an idle spare.
    Welcome,
}

impl Expected {
    pub(crate) fn origin(&self) -> Origin {
        Origin::collective(self.parent, self.number)
    }
}

impl<F: Fabric> Engine<F> {
    /// Starts making a group with the same members, which ends in [`Outcome::Created`].
    pub fn duplicate(&mut self, group: GroupId) -> Request {
        self.duplicate_as(group, Signature::duplication(0))
    }

    /// The same under a [`Purpose`](crate::Purpose)'s signature.
    pub fn duplicate_as(&mut self, group: GroupId, signature: Signature) -> Request {
        let sequel = Sequel::Duplicate(self.expect_group(group), self.members(group).clone());
        self.after_barrier(group, |number| signature.numbered(number), sequel)
    }

    /// Takes part in making a duplicate, and closes it at once, so that nobody waits for this member in either group.
    pub fn decline_duplicate(&mut self, group: GroupId) {
        let sequel = Sequel::Decline(self.expect_group(group), self.members(group).clone());
        let request = self.after_barrier(group, Signature::duplication, sequel);
        self.detach(request);
    }

    /// Lets an agreement of `group` run to its end with nobody to collect it. Any group that it makes is closed at once.
    pub(crate) fn discard(&mut self, group: GroupId, agreement: Request) {
        let request = self.host.requests.open(group, false);
        self.follow_up(request, group, agreement, Sequel::Discard);
        self.detach(request);
    }

    pub(crate) fn after_barrier(
        &mut self,
        group: GroupId,
        sign: impl FnOnce(u64) -> Signature,
        sequel: Sequel,
    ) -> Request {
        let request = self.host.requests.open(group, false);
        let barrier = self.with_group(group, |group, host| group.call(host, Invocation::barrier(), sign));
        self.follow_up(request, group, barrier, sequel);
        request
    }

    pub(crate) fn run_sequel(
        &mut self,
        sequel: Sequel,
        barrier: Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        match (sequel, barrier) {
            (Sequel::Duplicate(expected, members), Ok(_)) => {
                Ok(Outcome::Created(self.create(expected, 0, members)))
            }
            (Sequel::Decline(expected, members), Ok(_)) => {
                let duplicate = self.create(expected, 0, members);
                self.reject(duplicate);
                self.free(duplicate);
                Ok(Outcome::Done)
            }
            (Sequel::Annex(expected, parent), Ok(_)) => {
                let annex = self.create(expected, 0, self.members(parent).clone());
                self.attach(annex, parent);
                Ok(Outcome::Created(annex))
            }
            (Sequel::Duplicate(expected, _) | Sequel::Decline(expected, _), Err(error)) => {
                self.tell_of_lost_duplicate(expected.parent, expected.number, &error);
                self.forgo_group(expected, Some(&error));
                Err(error)
            }
            (Sequel::Annex(expected, _), Err(error)) => {
                self.forgo_group(expected, Some(&error));
                Err(error)
            }
            (Sequel::Discard, result) => {
                if let Ok(Outcome::Created(group)) = result {
                    self.reject(group);
                    self.free(group);
                }
                Ok(Outcome::Done)
            }
            (Sequel::Choose(group, algorithm), result) => {
                result.inspect(|_| self.with_group(group, |group, _| group.collectives.prefer(algorithm)))
            }
            (Sequel::Finalize, result) => result.inspect(|_| self.finish()),
        }
    }

    /// Announces that the next collective on `parent` will say who is in some new groups.
    pub fn expect_group(&mut self, parent: GroupId) -> Expected {
        let expected = self.next_expected(parent);
        self.prospects.push_back(Prospect::Of(expected.origin()));
        expected
    }

    pub(crate) fn next_expected(&self, parent: GroupId) -> Expected {
        Expected { parent, number: self.groups[&parent].collectives.calls + 1 }
    }

    /// Whether `id` could be among the groups that are being made, given whether a member is in its first collective.
    /// A process that said so of any name would leave unanswered a member that it may itself be waiting for.
    pub(crate) fn may_yet_make(&self, id: GroupId, is_in_first_call: bool) -> bool {
        self.prospects.iter().any(|prospect| match prospect {
            Prospect::Of(origin) => origin.may_name(id),
            Prospect::Joint => is_in_first_call,
            Prospect::Welcome => true,
        })
    }

    /// This process gets none of the expected groups: it is in none, or the collective has ended in `error`.
    pub fn forgo_group(&mut self, expected: Expected, error: Option<&Error>) {
        error.inspect(|error| self.miscarry(expected.origin(), error));
        self.stop_expecting(Prospect::Of(expected.origin()));
    }

    /// Makes the expected group, which includes this process. Groups made from the same collective differ in `colour`.
    pub fn create_group(&mut self, expected: Expected, colour: u64, members: Arc<Members>) -> GroupId {
        let id = self.create(expected, colour, members);
        self.new_groups.add(id);
        id
    }

    fn create(&mut self, expected: Expected, colour: u64, members: Arc<Members>) -> GroupId {
        let origin = expected.origin();
        let id = self.found(origin.name(colour), members, &[origin]);
        self.stop_expecting(Prospect::Of(origin));
        id
    }

    /// A name that no process of the job has coined before.
    pub(crate) fn coin_name(&mut self) -> u64 {
        self.names += 1;
        (self.host.job.me as u64) << COINAGE_BITS | self.names
    }

    /// The group of this process's side, which is made and freed with the whole.
    pub(crate) fn side(&self, whole: GroupId) -> GroupId {
        whole.side(self.members(whole).side_of(self.rank(whole)).start)
    }

    pub(crate) fn found(&mut self, id: GroupId, members: Arc<Members>, origins: &[Origin]) -> GroupId {
        let rank = members.rank_of(self.host.job.me).expect("a process makes only groups that it is in");
        if members.boundary() > 0 {
            let side = members.side_of(rank);
            let processes = side.clone().map(|rank| members.process(rank));
            self.found(id.side(side.start), Arc::new(Members::new(processes, &self.host.job.nodes)), origins);
        }
        self.host.deserters.retain(|&process| members.rank_of(process).is_none());
        let mut group = Group::new(&mut self.host, Roster::new(id, members, rank));
        group.origins = origins.to_vec();
        for (process, fate) in self.host.failed.clone() {
            group.lose(&mut self.host, process, fate);
        }
        self.ousted.inspect(|&cause| group.seal(&mut self.host, cause));
        for notice in self.host.view.errors.clone().iter().filter(|notice| notice.comm.id == id) {
            group.take_notice(&mut self.host, notice);
        }
        self.groups.insert(id, Box::new(group));
        self.reminders.founded_at = self.host.requests.next_serial;
        id
    }

    /// Leaves a group without waiting for anybody. Its pending requests still complete.
    pub fn free(&mut self, group: GroupId) {
        self.with_group(group, |group, host| {
            group.tenure = Tenure::Left;
            // By the next beat it may be forgotten.
            group.examine_again(host);
        });
        self.retire(group);
    }

    pub(crate) fn retire(&mut self, id: GroupId) {
        if self.groups.get_mut(&id).is_some_and(|group| group.try_retire()) {
            self.retired.push_back(id);
            let side = self.side(id);
            if self.groups.get(&side).is_some_and(|side| side.tenure == Tenure::InUse) {
                self.free(side);
            }
        }
        while self.retired.len() > RETIRED_GROUPS
            && let Some(oldest) = self.retired.pop_front()
        {
            self.working.forget(oldest);
            self.new_groups.forget(oldest);
            if let Some(group) = self.groups.remove(&oldest) {
                self.answers.bury(&group);
            }
        }
    }
}
