//! `MPI_Comm_create_group` and the `_from_group` calls: making a communicator without the rest of its parent. Such a
//! call is a *from-group creation*.
//!
//! A frame for an unknown communicator is kept only while some communicator is expected, so nobody may create this one
//! before all its members are in the call. They report up a tree, by messages on the parent. The root then picks a
//! context id, which comes down the same way.
//!
//! A failure closes the parent, as in any collective. But the [whole job](CommId::JOB) must serve again, however many
//! have failed. There bad news takes the place of whichever control messages a member still owes. So each call sends
//! exactly one each way along every edge of the tree, and none can be taken for a later call's. Calls that some
//! members have skipped are left behind by a new [generation](super::generations).
//!
//! A parent that was closed by the loss of an outsider still serves too, until a call fails on it. To close it again would
//! tell nobody, so bad news goes along the tree there as well.
//!
//! After a while each member that waits starts a [roll call](super::roll_call). A member that has left may have taken
//! part, unless this member, or the one above it, has yet to report.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::{Node, Rank};
use shoal_wire::limits::SILENCE;
use shoal_wire::{Buffer, Cause, CommId, Fabric, Failure, Origin, Place, Process, RollCall, Tag, Title};

use super::invalid::{Address, is_invalid_create};
use super::query::Schedule;
use crate::base::limits::{
    CREATE_FROM_GROUP_RADIX, FROM_GROUP_MESSAGE_BYTES, FROM_GROUP_QUERY_PERIOD, LEADER_QUERY_PERIOD,
    OUTDATED_CREATE_WAIT, ROLL_CALL_AFTER, STALL,
};
use crate::base::{Finding, Group, Outcome, Request};
use crate::comm::PendingCreate;
use crate::engine::Engine;
use crate::engine::task::{Ending, StallDeadline, Work, control_message};
use crate::p2p::SendMode;
use crate::worker::{CreateQuestion, Guarding, Retraction, Worker};

pub(crate) const CALL: &str = "making a group";

/// Added to the call's tag, to put it above all that a program can give. The parent may also be the peer communicator
/// of an `MPI_Intercomm_create` with the same tag.
const FIRST_TAG_IN_PARENT: Tag = 1 << 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CreateReply {
    name: u64,
    /// A digest of what the sender takes to be the members and the tag.
    digest: u64,
    origin: Origin,
    /// The largest sequence number that any member has for this creation.
    place: Place,
}

type News = Result<CreateReply, Failure>;

pub(crate) struct CreateFromGroup<M> {
    group: Arc<Group>,
    pub address: Address,
    /// This member's own reply, until one comes down the tree.
    reply: CreateReply,
    pending_create: PendingCreate,
    /// The neighbours in the tree that have yet to be heard.
    unheard: Vec<Neighbour<M>>,
    /// The neighbours in the tree that are still owed a control message.
    above: Option<Rank>,
    below: Vec<Rank>,
    /// Whether the parent was closed before the call.
    was_closed: bool,
    /// The parent's failures that had been announced before the call.
    old_failures: Vec<Failure>,
    create_queries: Schedule,
    deadline: StallDeadline,
    roll_call: RollCall,
    /// The first member that was found to have left.
    departed_member: Option<Rank>,
    /// A revoked communicator whose next agreement waits for this member.
    holds_up: Option<CommId>,
    /// Since when the group has been in a later generation than this call.
    outdated_at: Option<Duration>,
}

struct Neighbour<M> {
    rank: Rank,
    is_below: bool,
    receive: Request,
    control_message: Buffer<M>,
}

impl<F: Fabric> Engine<F> {
    /// Starts making a communicator of some members of `parent`, this one among them, which ends in
    /// [`Outcome::Created`]. The others do not call. Calls that are under way together differ in `tag`.
    pub fn create_from_group(&mut self, parent: CommId, group: Arc<Group>, tag: Tag) -> Request {
        match self.enter_create_from_group(parent, group, tag) {
            Some(call) => self.begin(parent, Work::CreateFromGroup(call)),
            None => self.refuse_barred(parent, CALL, "label or other members"),
        }
    }

    /// `None` if the call is barred.
    fn enter_create_from_group(
        &mut self,
        parent: CommId,
        group: Arc<Group>,
        tag: Tag,
    ) -> Option<CreateFromGroup<F::Region>> {
        let members = if parent == CommId::JOB { self.digest_of_generation(&group) } else { group.digest(0) };
        let title = Title { members, tag };
        let digest = group.digest(tag);
        let rank = group.rank_of(self.config().me).expect("a process musters only groups that it is in");
        let in_parent = |rank| self.group(parent).rank_of(group.process(rank)).expect("it is in the parent");
        let above = rank.checked_sub(1).map(|rank| in_parent(rank / CREATE_FROM_GROUP_RADIX));
        let below: Vec<_> = (rank * CREATE_FROM_GROUP_RADIX + 1..group.size())
            .take(CREATE_FROM_GROUP_RADIX)
            .map(in_parent)
            .collect();
        let address = match parent {
            CommId::JOB => Address { comm: parent, tag, members: Some(title.members) },
            _ => Address { comm: parent, tag: tag + FIRST_TAG_IN_PARENT, members: None },
        };
        if parent == CommId::JOB {
            for &peer in below.iter().chain(&above) {
                self.clear_invalid_creates(address, peer);
            }
            if self.is_barred(address, self.config().me) {
                return None;
            }
        }
        self.with_comm(parent, |comm, _| comm.creates_from_group += 1);
        let (roll_call, origin) = (self.next_roll(parent, title), self.next_attempt(parent, digest));
        let reply = CreateReply { name: self.new_context_id(), digest, origin, place: roll_call.place };
        let pending_create = PendingCreate::Of(reply.origin);
        self.pending_creates.push_back(pending_create);
        let unheard = (below.iter().copied().chain(above))
            .map(|rank| self.listen_to(address, rank, Some(rank) != above))
            .collect();
        let was_closed = self.comms[&parent].error_state.comm_error.is_some();
        let deadline = StallDeadline::new(&mut self.worker, CALL);
        let (old_failures, create_queries) =
            (self.announced(parent).collect(), Schedule::new(self.worker.clock, FROM_GROUP_QUERY_PERIOD));
        Some(CreateFromGroup {
            group,
            address,
            reply,
            pending_create,
            unheard,
            above,
            below,
            was_closed,
            old_failures,
            create_queries,
            deadline,
            roll_call,
            departed_member: None,
            holds_up: None,
            outdated_at: None,
        })
    }

    fn listen_to(&mut self, address: Address, rank: Rank, is_below: bool) -> Neighbour<F::Region> {
        let control_message = control_message::blank(self, FROM_GROUP_MESSAGE_BYTES);
        let pattern = address.pattern(rank);
        let receive = self
            .with_comm(address.comm, |comm, worker| comm.receive(worker, pattern, control_message.clone()));
        Neighbour { rank, is_below, receive, control_message }
    }

    /// The failures that members of a communicator are telling each other of.
    fn announced(&self, id: CommId) -> impl Iterator<Item = Failure> {
        self.worker
            .health
            .view
            .errors
            .iter()
            .filter(move |error_broadcast| error_broadcast.comm.id == id)
            .map(|error_broadcast| error_broadcast.comm_error.failure)
    }
}

impl<M> CreateFromGroup<M> {
    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.unheard.iter().map(|neighbour| neighbour.receive)
    }
}

impl<M: Clone> CreateFromGroup<M> {
    pub fn advance<F: Fabric<Region = M>>(&mut self, engine: &mut Engine<F>, parent: CommId) -> Ending {
        if parent == CommId::JOB && self.deadline.waited(&engine.worker) >= STALL {
            self.follow_recovery(engine);
        }
        let heard = self.listen(engine, parent);
        if heard.is_ok() && self.create_queries.take_turn(engine.worker.clock) {
            self.send_queries(engine, parent, engine.is_stuck(self.deadline.waited(&engine.worker)), None);
        }
        let result = match heard {
            Ok(()) if self.unheard.iter().any(|neighbour| neighbour.is_below) => return None,
            Ok(()) => {
                let above = self.above.take();
                self.tell(engine, parent, above, Ok(self.reply));
                if !self.unheard.is_empty() {
                    return None;
                }
                self.tell(engine, parent, self.below.iter().copied(), Ok(self.reply));
                let CreateReply { name, origin, .. } = self.reply;
                if parent == CommId::JOB {
                    engine.settle_among(&self.group);
                }
                let id = engine.found(origin.name(name), self.group.clone(), &[origin]);
                engine.new_comms.add(id);
                Ok(Outcome::Created(id))
            }
            Err(failure) => {
                self.give_up(engine, parent, failure);
                let error = engine.comms[&parent].peer_table.error(&engine.worker, failure, CALL);
                engine.remember_failed_create(self.reply.origin, &error);
                Err(error)
            }
        };
        self.leave(engine, parent, heard.map_err(|it| it.cause));
        Some(result)
    }

    fn leave<F: Fabric<Region = M>>(&self, engine: &mut Engine<F>, parent: CommId, end: Result<(), Cause>) {
        engine.with_comm(parent, |comm, _| comm.creates_from_group -= 1);
        engine.end_roll(parent, self.roll_call.title, end.map(|()| self.reply.place));
        engine.stop_expecting(self.pending_create);
    }

    /// For a call on the job's communicator that has stalled: looks at the agreements around it.
    fn follow_recovery<F: Fabric<Region = M>>(&mut self, engine: &mut Engine<F>) {
        let awaiting =
            engine.comms.values().filter(|it| it.peer_table.is_revoked && it.agreements.is_awaited());
        let has_neighbour = |group: &Group| self.unheard.iter().any(|it| group.rank_of(it.rank).is_some());
        let holds_up =
            awaiting.filter(|it| has_neighbour(&it.peer_table.group)).map(|it| it.peer_table.id).min();
        if std::mem::replace(&mut self.holds_up, holds_up) != holds_up {
            self.create_queries = Schedule::new(engine.worker.clock, LEADER_QUERY_PERIOD);
        }
        // An agreement has ended during this call, so others may have entered it in the next generation. Had all entered it
        // in this one, it would have ended by now.
        let now = engine.worker.clock;
        if Some(engine.digest_of_generation(&self.group)) != self.address.members
            && now >= *self.outdated_at.get_or_insert(now) + OUTDATED_CREATE_WAIT
            && !self.parts().any(|part| engine.is_complete(part))
            && let Some(again) =
                engine.enter_create_from_group(CommId::JOB, self.group.clone(), self.roll_call.title.tag)
        {
            for part in self.parts() {
                engine.cancel(part);
                engine.detach(part);
            }
            self.leave(engine, CommId::JOB, Err(Cause::Revoked));
            *self = again;
        }
    }

    fn send_queries<F: Fabric<Region = M>>(
        &self,
        engine: &mut Engine<F>,
        parent: CommId,
        is_stuck: bool,
        retraction: Option<Retraction>,
    ) {
        let (holds_up, has_parent) = (self.holds_up, parent != CommId::JOB);
        let name = (self.departed_member.is_some() || holds_up.is_some()).then_some(self.reply.name);
        let departed_member = self.departed_member.map(|rank| engine.group(parent).process(rank));
        let is_overdue = self.deadline.is_overdue(&engine.worker);
        let question =
            CreateQuestion { name, departed_member, holds_up, is_stuck, is_overdue, has_parent, retraction };
        for neighbour in self.unheard.iter().filter(|_| is_stuck || departed_member.is_some() || !has_parent)
        {
            engine.send_query(self.address, neighbour.rank, question);
        }
    }

    /// Takes in the control messages that have come, and finds out whether the others still can.
    fn listen<F: Fabric<Region = M>>(
        &mut self,
        engine: &mut Engine<F>,
        parent: CommId,
    ) -> Result<(), Failure> {
        let waited = self.deadline.waited(&engine.worker);
        let crossed_call =
            |it: &Neighbour<M>| engine.crossed_call_with(self.address, it.rank, it.receive, waited);
        self.obstacle(engine, parent)
            .or_else(|| self.unheard.iter().find_map(crossed_call))
            .map_or(Ok(()), Err)?;
        while let Some(index) =
            self.unheard.iter().position(|neighbour| engine.is_complete(neighbour.receive))
        {
            let neighbour = self.unheard.swap_remove(index);
            let (reply, peer_table) = (neighbour.read(engine, parent)?, &engine.comms[&parent].peer_table);
            if reply.digest != self.reply.digest {
                return Err(peer_table.blame(neighbour.rank, Cause::OtherGroup));
            }
            if neighbour.is_below {
                let retracted =
                    engine.create_queries.retractions.of(self.address, neighbour.rank, reply.name);
                retracted.filter(|failure| failure.fits(peer_table.size())).map_or(Ok(()), Err)?;
                self.reply.origin.attempt = self.reply.origin.attempt.max(reply.origin.attempt);
                self.reply.place = self.reply.place.max(reply.place);
            } else {
                self.reply = reply;
            }
        }
        let is_skipped = |(name, finding): &mut (u64, Finding)| {
            *name == self.reply.name && finding.failure.cause == Cause::Revoked
        };
        engine.create_queries.forecast.take_if(is_skipped).map_or(Ok(()), |it| Err(it.1.failure))?;
        self.call_roll(engine, parent, waited).map_or(Ok(()), Err)?;
        let (worker, comm) = (&mut engine.worker, &engine.comms[&parent]);
        let departure = self.unheard.iter().find_map(|neighbour| comm.prognosis(worker, neighbour.receive));
        let lapse = self.unheard.iter().find_map(|neighbour| {
            comm.lapses.get(&neighbour.rank).filter(|(at, _)| *at + waited > worker.clock).map(|it| it.1)
        });
        let awaited = self.unheard.iter().filter(|neighbour| neighbour.is_below || self.above.is_none());
        let lateness =
            || self.deadline.check(worker, &comm.peer_table, awaited.map(|neighbour| neighbour.rank));
        lapse.or(departure).or_else(lateness).map_or(Ok(()), Err)
    }

    /// The failure, if a member has rejected the call, or left without taking part.
    fn call_roll<F: Fabric<Region = M>>(
        &mut self,
        engine: &mut Engine<F>,
        parent: CommId,
        waited: Duration,
    ) -> Option<Failure> {
        if waited < ROLL_CALL_AFTER || self.unheard.is_empty() {
            return None;
        }
        if let Some(culprit) = engine.call_roll(parent, &self.group, self.roll_call) {
            return Some(Failure { cause: Cause::InvalidArgument, culprit, witness: culprit });
        }
        let comm = &engine.comms[&parent];
        if self.departed_member.is_none() {
            self.departed_member = Some(comm.first_to_have_left(&self.group)?);
            self.create_queries = Schedule::new(engine.worker.clock, LEADER_QUERY_PERIOD);
        }
        let is_foretold =
            engine.create_queries.forecast.take_if(|forecast| forecast.0 == self.reply.name).is_some();
        let departed_member =
            self.departed_member.filter(|_| is_foretold || self.unheard.iter().any(|it| it.is_below))?;
        Some(comm.blame_departed_member(departed_member, &self.reply.origin))
    }

    /// What has closed the parent, if that concerns the new communicator. The job's communicator keeps only its first
    /// error, and no later news need come by way of the tree, where a member that computes would hold it up.
    fn obstacle<F: Fabric<Region = M>>(&self, engine: &Engine<F>, parent: CommId) -> Option<Failure> {
        let comm = &engine.comms[&parent];
        let comm_error = comm.error_state.comm_error?;
        let in_parent = &comm.peer_table.group;
        let is_member = |&rank: &Rank| self.group.rank_of(in_parent.process(rank)).is_some();
        let Failure { cause, culprit, .. } = comm_error.failure;
        let has_lost_outsider =
            matches!(cause, Cause::Dead | Cause::LeftOut | Cause::Silent { .. }) && !is_member(&culprit);
        // A member that has had the parent's error may never come, and a program that ignores the loss need not revoke.
        let may_wait =
            comm.acknowledged >= comm.failed.len().max(1) || self.deadline.waited(&engine.worker) < SILENCE;
        let still_serves =
            parent == CommId::JOB || has_lost_outsider && may_wait && !comm.has_failed_create_from_group;
        if !still_serves || comm_error.revoked {
            return Some(comm_error.failure);
        }
        let loss = comm.failed.iter().copied().find(is_member).and_then(|rank| comm.peer_table.broken(rank));
        // An old accusation may have been of a pause that is long over, and an outsider's may be its own node's fault.
        let first = Some(comm_error.failure).filter(|failure| {
            let witness =
                self.first_on(&engine.worker, engine.worker.node_of(in_parent.process(failure.witness)));
            !self.was_closed && is_member(&failure.culprit) && witness.is_some()
        });
        let silence = || {
            let culprit =
                engine.first_silent(&self.group).filter(|_| self.deadline.waited(&engine.worker) >= STALL)?;
            Some(comm.peer_table.blame(in_parent.rank_of(culprit)?, Cause::Silent { whole_node: false }))
        };
        let is_new_break = |failure: &Failure| {
            failure.cause.breaks_link()
                && failure.fits(in_parent.size())
                && [failure.culprit, failure.witness].iter().all(is_member)
                && !self.old_failures.contains(failure)
        };
        let new_break = || engine.announced(parent).find(is_new_break);
        loss.or(first).or_else(silence).or_else(new_break)
    }

    fn first_on<F: Fabric>(&self, worker: &Worker<F>, node: Node) -> Option<Process> {
        let first =
            self.group.sorted_indices(&worker.everybody).within(worker.sorted_indices_on(node)).first()?;
        Some(worker.everybody.layout().rank_at_sorted(first))
    }

    fn give_up<F: Fabric<Region = M>>(&self, engine: &mut Engine<F>, parent: CommId, failure: Failure) {
        let is_crossed = failure.cause == Cause::Crossed;
        if is_crossed {
            self.send_queries(engine, parent, true, None);
            let peers: Vec<_> = self.unheard.iter().map(|it| engine.group(parent).process(it.rank)).collect();
            engine.reject_crossed_calls(self.address, &peers);
        }
        self.tell(engine, parent, self.below.iter().copied().chain(self.above), Err(failure));
        if parent == CommId::JOB {
            // A neighbour that rejects the call must use up those control messages.
            if !is_crossed {
                self.send_queries(engine, parent, false, Some(Retraction { name: self.reply.name, failure }));
            }
            engine.note_unsettled(&self.group, self.parts());
        } else {
            engine.with_comm(parent, |comm, worker| {
                comm.has_failed_create_from_group = true;
                comm.close(worker, failure);
            });
            self.unheard.iter().for_each(|neighbour| engine.cancel(neighbour.receive));
        }
        self.unheard.iter().for_each(|neighbour| engine.detach(neighbour.receive));
    }

    fn tell<F: Fabric<Region = M>>(
        &self,
        engine: &mut Engine<F>,
        parent: CommId,
        ranks: impl IntoIterator<Item = Rank>,
        news: News,
    ) {
        for rank in ranks {
            let (address, control_message) = (
                (rank, self.address.control_message_tag(), SendMode::Standard),
                control_message::of(engine, &news),
            );
            let (send, _) = engine
                .with_comm(parent, |comm, worker| comm.send(worker, address, control_message, Guarding::Off));
            engine.detach(send);
        }
    }
}

impl<M> Neighbour<M> {
    fn read<F: Fabric<Region = M>>(&self, engine: &mut Engine<F>, parent: CommId) -> News {
        let received = engine.take(self.receive).expect("it is complete");
        let (news, comm) =
            (control_message::read::<_, News>(engine, &self.control_message), &engine.comms[&parent]);
        if received.is_err() {
            let comm_error = comm.error_state.comm_error.map(|comm_error| comm_error.failure);
            return Err(comm
                .peer_table
                .broken(self.rank)
                .or(comm_error)
                .expect("only a failure fails a receive"));
        }
        if received.as_ref().is_ok_and(is_invalid_create) {
            return Err(Failure { cause: Cause::InvalidArgument, culprit: self.rank, witness: self.rank });
        }
        news.filter(|news| news.err().is_none_or(|failure| failure.fits(comm.peer_table.size())))
            .unwrap_or(Err(comm.peer_table.blame(self.rank, Cause::OtherGroup)))
    }
}
