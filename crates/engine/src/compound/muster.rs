//! Making a group without the rest of its parent.
//!
//! A frame for an unknown group is kept only while some group is expected, so nobody may found this one before all
//! its members are in the call. They report up a tree, by messages on the parent. The root then coins a name, which
//! comes down the same way.
//!
//! A failure closes the parent, as in any collective. But the [whole job](GroupId::JOB) must serve again, however many
//! have failed. There bad news takes the place of whichever letters a member still owes. So each call sends exactly one
//! each way along every edge of the tree, and none can be taken for a later call's.
//!
//! After a while each member that waits calls the [roll](super::roll). One that has left may have taken part, unless this
//! member, or the one above it, has yet to report.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::{Node, Rank};

use super::patience::Patience;
use super::rejection::{Address, is_rejection};
use super::reminder::{Plea, Schedule};
use super::roll::{Place, Roll, Title};
use super::{Ending, Work, letter};
use crate::error::{Cause, Failure};
use crate::founding::Prospect;
use crate::host::Host;
use crate::limits::{
    LEADER_REMINDER, LINK_TIMEOUT, MUSTER_LETTER_BYTES, MUSTER_RADIX, MUSTER_REMINDER, ROLL_CALL_AFTER, STALL,
};
use crate::miscarriage::Origin;
use crate::{Buffer, Engine, Fabric, GroupId, Members, Outcome, Process, Request, SendMode, Tag};

pub(super) const CALL: &str = "making a group";

/// A parent may be the bridge of a connection too, whose tag may be the same. This is above all that a program can give.
const FIRST_TAG_IN_PARENT: Tag = 1 << 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Charter {
    name: u64,
    /// Of what its author takes to be the members and the tag.
    digest: u64,
    origin: Origin,
    /// The highest that any member has given the call.
    place: Place,
}

type News = Result<Charter, Failure>;

pub(super) struct Muster<M> {
    members: Arc<Members>,
    pub address: Address,
    /// This member's own, until one comes from above.
    charter: Charter,
    prospect: Prospect,
    /// The neighbours in the tree that have yet to be heard.
    unheard: Vec<Neighbour<M>>,
    /// Those that are still owed a letter.
    above: Option<Rank>,
    below: Vec<Rank>,
    /// Whether the parent was closed before the call.
    was_closed: bool,
    /// What had been announced of the parent before the call.
    old_failures: Vec<Failure>,
    reminders: Schedule,
    patience: Patience,
    roll: Roll,
    /// The first member that was found to have left.
    deserter: Option<Rank>,
}

struct Neighbour<M> {
    rank: Rank,
    is_below: bool,
    receive: Request,
    letter: Buffer<M>,
}

impl<F: Fabric> Engine<F> {
    /// Starts making a group of some members of `parent`, this one among them, which ends in [`Outcome::Created`].
    /// The others do not call. Calls that are under way together differ in `tag`.
    pub fn muster(&mut self, parent: GroupId, members: Arc<Members>, tag: Tag) -> Request {
        let title = Title { members: members.digest(0), tag };
        let digest = members.digest(tag);
        let rank = members.rank_of(self.job().me).expect("a process musters only groups that it is in");
        let in_parent =
            |rank| self.members(parent).rank_of(members.process(rank)).expect("it is in the parent");
        let above = rank.checked_sub(1).map(|rank| in_parent(rank / MUSTER_RADIX));
        let below: Vec<_> =
            (rank * MUSTER_RADIX + 1..members.size()).take(MUSTER_RADIX).map(in_parent).collect();
        let address = match parent {
            GroupId::JOB => Address { group: parent, tag, members: Some(title.members) },
            _ => Address { group: parent, tag: tag + FIRST_TAG_IN_PARENT, members: None },
        };
        if parent == GroupId::JOB {
            for &peer in below.iter().chain(&above) {
                self.clear_rejections(address, peer);
            }
            if self.is_barred(address, self.job().me) {
                return self.refuse_barred(parent, CALL, "label or other members");
            }
        }
        self.with_group(parent, |group, _| group.musters += 1);
        let (roll, origin) = (self.next_roll(parent, title), self.next_attempt(parent, digest));
        let charter = Charter { name: self.coin_name(), digest, origin, place: roll.place };
        let prospect = Prospect::Of(charter.origin);
        self.prospects.push_back(prospect);
        let unheard = (below.iter().copied().chain(above))
            .map(|rank| self.listen_to(address, rank, Some(rank) != above))
            .collect();
        let was_closed = self.groups[&parent].closure.verdict.is_some();
        let patience = Patience::new(&mut self.host, CALL);
        let (old_failures, reminders) =
            (self.announced(parent).collect(), Schedule::new(self.host.clock, MUSTER_REMINDER));
        self.begin(
            parent,
            Work::Muster(Muster {
                members,
                address,
                charter,
                prospect,
                unheard,
                above,
                below,
                was_closed,
                old_failures,
                reminders,
                patience,
                roll,
                deserter: None,
            }),
        )
    }

    fn listen_to(&mut self, address: Address, rank: Rank, is_below: bool) -> Neighbour<F::Memory> {
        let letter = letter::blank(self, MUSTER_LETTER_BYTES);
        let pattern = address.pattern(rank);
        let receive =
            self.with_group(address.group, |group, host| group.receive(host, pattern, letter.clone()));
        Neighbour { rank, is_below, receive, letter }
    }

    /// The failures that members of a group are telling each other of.
    fn announced(&self, id: GroupId) -> impl Iterator<Item = Failure> {
        self.host
            .view
            .errors
            .iter()
            .filter(move |notice| notice.comm.id == id)
            .map(|notice| notice.verdict.failure)
    }
}

impl<M> Muster<M> {
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.unheard.iter().map(|neighbour| neighbour.receive)
    }
}

impl<M: Clone> Muster<M> {
    pub fn advance<F: Fabric<Memory = M>>(&mut self, engine: &mut Engine<F>, parent: GroupId) -> Ending {
        let heard = self.listen(engine, parent);
        if heard.is_ok() && self.reminders.take_turn(engine.host.clock) {
            self.remind(engine, parent, engine.is_stuck(self.patience.waited(&engine.host)));
        }
        let result = match heard {
            Ok(()) if self.unheard.iter().any(|neighbour| neighbour.is_below) => return None,
            Ok(()) => {
                let above = self.above.take();
                self.tell(engine, parent, above, Ok(self.charter));
                if !self.unheard.is_empty() {
                    return None;
                }
                self.tell(engine, parent, self.below.iter().copied(), Ok(self.charter));
                let Charter { name, origin, .. } = self.charter;
                if parent == GroupId::JOB {
                    engine.settle_among(&self.members);
                }
                let id = engine.found(origin.name(name), self.members.clone(), &[origin]);
                engine.new_groups.add(id);
                Ok(Outcome::Created(id))
            }
            Err(failure) => {
                self.give_up(engine, parent, failure);
                let error = engine.groups[&parent].roster.error(&engine.host, failure, CALL);
                engine.miscarry(self.charter.origin, &error);
                Err(error)
            }
        };
        engine.with_group(parent, |group, _| group.musters -= 1);
        engine.end_roll(parent, self.roll.title, heard.map(|()| self.charter.place).map_err(|it| it.cause));
        engine.stop_expecting(self.prospect);
        Some(result)
    }

    fn remind<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>, parent: GroupId, is_stuck: bool) {
        let (name, has_parent) = (self.deserter.map(|_| self.charter.name), parent != GroupId::JOB);
        let deserter = self.deserter.map(|rank| engine.members(parent).process(rank));
        let is_overdue = self.patience.is_overdue(&engine.host);
        let plea = Plea { name, deserter, is_stuck, is_overdue, has_parent };
        for neighbour in self.unheard.iter().filter(|_| is_stuck || deserter.is_some() || !has_parent) {
            engine.remind(self.address, neighbour.rank, plea);
        }
    }

    /// Takes in the letters that have come, and finds out whether the others still can.
    fn listen<F: Fabric<Memory = M>>(
        &mut self,
        engine: &mut Engine<F>,
        parent: GroupId,
    ) -> Result<(), Failure> {
        let waited = self.patience.waited(&engine.host);
        let crossing = |it: &Neighbour<M>| engine.crossing_with(self.address, it.rank, it.receive, waited);
        self.obstacle(engine, parent)
            .or_else(|| self.unheard.iter().find_map(crossing))
            .map_or(Ok(()), Err)?;
        while let Some(index) =
            self.unheard.iter().position(|neighbour| engine.is_complete(neighbour.receive))
        {
            let neighbour = self.unheard.swap_remove(index);
            let (charter, roster) = (neighbour.read(engine, parent)?, &engine.groups[&parent].roster);
            if charter.digest != self.charter.digest {
                return Err(roster.blame(neighbour.rank, Cause::OtherMembers));
            }
            if neighbour.is_below {
                self.charter.origin.attempt = self.charter.origin.attempt.max(charter.origin.attempt);
                self.charter.place = self.charter.place.max(charter.place);
            } else {
                self.charter = charter;
            }
        }
        self.call_roll(engine, parent, waited).map_or(Ok(()), Err)?;
        let (host, group) = (&mut engine.host, &engine.groups[&parent]);
        let departure = self.unheard.iter().find_map(|neighbour| group.prognosis(host, neighbour.receive));
        let awaited = self.unheard.iter().filter(|neighbour| neighbour.is_below || self.above.is_none());
        let lateness = || self.patience.check(host, &group.roster, awaited.map(|neighbour| neighbour.rank));
        departure.or_else(lateness).map_or(Ok(()), Err)
    }

    /// The failure, if a member has rejected the call, or left without taking part.
    fn call_roll<F: Fabric<Memory = M>>(
        &mut self,
        engine: &mut Engine<F>,
        parent: GroupId,
        waited: Duration,
    ) -> Option<Failure> {
        if waited < ROLL_CALL_AFTER || self.unheard.is_empty() {
            return None;
        }
        if let Some(culprit) = engine.call_roll(parent, &self.members, self.roll) {
            return Some(Failure { cause: Cause::InvalidArgument, culprit, witness: culprit });
        }
        let group = &engine.groups[&parent];
        if self.deserter.is_none() {
            self.deserter = Some(group.first_to_have_left(&self.members)?);
            self.reminders = Schedule::new(engine.host.clock, LEADER_REMINDER);
        }
        let is_foretold =
            engine.reminders.forecast.take_if(|forecast| forecast.0 == self.charter.name).is_some();
        let deserter = self.deserter.filter(|_| is_foretold || self.unheard.iter().any(|it| it.is_below))?;
        Some(group.blame_deserter(deserter, &self.charter.origin))
    }

    /// What has closed the parent, if that concerns the new group. The job's group has only its first verdict, and no later
    /// news need come by way of the tree, where a member that computes would hold it up.
    fn obstacle<F: Fabric<Memory = M>>(&self, engine: &Engine<F>, parent: GroupId) -> Option<Failure> {
        let group = &engine.groups[&parent];
        let Some(verdict) = group.closure.verdict else { return self.abandoned_link(engine, parent) };
        if parent != GroupId::JOB || verdict.revoked {
            return Some(verdict.failure);
        }
        let is_member = |&process: &Rank| self.members.rank_of(process).is_some();
        let loss = group.failed.iter().copied().find(is_member).and_then(|rank| group.roster.broken(rank));
        // An old accusation may have been of a pause that is long over, and an outsider's may be its own node's fault.
        let first = Some(verdict.failure).filter(|failure| {
            let witness = self.first_on(&engine.host, engine.host.node_of(failure.witness));
            !self.was_closed && is_member(&failure.culprit) && witness.is_some()
        });
        let silence = || {
            let culprit =
                engine.first_silent(&self.members).filter(|_| self.patience.waited(&engine.host) >= STALL)?;
            Some(group.roster.blame(culprit, Cause::Silent { whole_node: false }))
        };
        let is_new_break = |failure: &Failure| {
            failure.cause.breaks_link()
                && [failure.culprit, failure.witness].iter().all(is_member)
                && !self.old_failures.contains(failure)
        };
        let new_break = || engine.announced(parent).find(is_new_break);
        loss.or(first).or_else(silence).or_else(new_break).or_else(|| self.abandoned_link(engine, parent))
    }

    /// The ends of a broken link announce it. If they fall silent first, the call must not wait for that to count too.
    fn abandoned_link<F: Fabric<Memory = M>>(&self, engine: &Engine<F>, parent: GroupId) -> Option<Failure> {
        let host = &engine.host;
        let first_on = |node| engine.members(parent).rank_of(self.first_on(host, node)?);
        let mut links =
            host.view.abandoned_links.iter().filter(|_| self.patience.waited(host) >= LINK_TIMEOUT);
        let (witness, culprit) = links.find_map(|&[a, b]| first_on(a).zip(first_on(b)))?;
        Some(Failure { cause: Cause::LinkDown, culprit, witness })
    }

    fn first_on<F: Fabric>(&self, host: &Host<F>, node: Node) -> Option<Process> {
        let first = self.members.positions(&host.everybody).within(host.positions_on(node)).first()?;
        Some(host.everybody.layout().rank_in_seat(first))
    }

    fn give_up<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>, parent: GroupId, failure: Failure) {
        let is_crossed = failure.cause == Cause::Crossed;
        if is_crossed {
            self.remind(engine, parent, true);
            let peers: Vec<_> =
                self.unheard.iter().map(|it| engine.members(parent).process(it.rank)).collect();
            engine.reject_crossed_calls(self.address, &peers);
        }
        if parent == GroupId::JOB {
            self.tell(engine, parent, self.below.iter().copied().chain(self.above), Err(failure));
            // A neighbour that rejects the call must use up those letters.
            if !is_crossed {
                self.remind(engine, parent, false);
            }
        } else {
            engine.with_group(parent, |group, host| group.close(host, failure));
            self.unheard.iter().for_each(|neighbour| engine.cancel(neighbour.receive));
        }
        self.unheard.iter().for_each(|neighbour| engine.detach(neighbour.receive));
    }

    fn tell<F: Fabric<Memory = M>>(
        &self,
        engine: &mut Engine<F>,
        parent: GroupId,
        ranks: impl IntoIterator<Item = Rank>,
        news: News,
    ) {
        for rank in ranks {
            let (address, letter) =
                ((rank, self.address.letter_tag(), SendMode::Standard), letter::of(engine, &news));
            let (send, _) = engine.with_group(parent, |group, host| group.send(host, address, letter));
            engine.detach(send);
        }
    }
}

impl<M> Neighbour<M> {
    fn read<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>, parent: GroupId) -> News {
        let received = engine.take(self.receive).expect("it is complete");
        let (news, group) = (letter::read::<_, News>(engine, &self.letter), &engine.groups[&parent]);
        if received.is_err() {
            let verdict = group.closure.verdict.map(|verdict| verdict.failure);
            return Err(group.roster.broken(self.rank).or(verdict).expect("only a failure fails a receive"));
        }
        if received.as_ref().is_ok_and(is_rejection) {
            return Err(Failure { cause: Cause::InvalidArgument, culprit: self.rank, witness: self.rank });
        }
        news.filter(|news| news.err().is_none_or(|failure| failure.fits(group.roster.size())))
            .unwrap_or(Err(group.roster.blame(self.rank, Cause::OtherMembers)))
    }
}
