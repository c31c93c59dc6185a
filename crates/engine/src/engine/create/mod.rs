//! Creating and freeing communicators, and their context ids.
//!
//! A member that is done first may send to a new communicator before another has it. So everybody *expects* the
//! communicator before entering the call that makes it, and keeps frames for unknown communicators for as long.
//!
//! Duplicates and splits are made here. [`from_group`] has `MPI_Comm_create_group`, and [`intercomm`] has
//! `MPI_Intercomm_create`. The other modules deal with creations that stall or fail.

pub(crate) mod failed;
mod from_group;
mod generations;
mod intercomm;
mod invalid;
mod query;
mod retractions;
mod roll_call;

use std::sync::Arc;

use shoal_wire::{CommId, Fabric, Origin, Signature};

pub(crate) use self::failed::NewComms;
pub(crate) use self::from_group::CreateFromGroup;
pub(crate) use self::generations::Generations;
pub(crate) use self::intercomm::Connection;
pub use self::intercomm::PeerComm;
pub(crate) use self::invalid::InvalidCreates;
pub use self::invalid::PartialPeerComm;
pub(crate) use self::query::CreateQueries;
pub(crate) use self::roll_call::RollCalls;
use super::Engine;
use crate::base::limits::RETIRED_COMMS;
use crate::base::{Error, Group, Outcome, Request};
use crate::coll::Invocation;
use crate::comm::{Comm, CommState, PendingCreate};
use crate::worker::{Guarding, PeerTable};

/// A context id is a process's number, and below it a count of this many bits.
const CONTEXT_COUNT_BITS: u32 = 40;

/// What follows a hidden barrier or agreement.
pub(crate) enum Continuation {
    Duplicate(Expected, Arc<Group>),
    /// A duplicate that this member does not want.
    Decline(Expected, Arc<Group>),
    /// An agreement whose result this member does not want.
    Discard,
    /// A shadow communicator, with its parent.
    Shadow(Expected, CommId),
    /// A communicator takes another algorithm.
    Choose(CommId, Option<String>),
    Finalize,
}

/// A communicator that is being made. Other members may finish first and send to it.
#[derive(Debug)]
#[must_use = "it ends with create_group or forgo_group"]
pub struct Expected {
    parent: CommId,
    number: u64,
}

impl Expected {
    pub(crate) fn origin(&self) -> Origin {
        Origin::collective(self.parent, self.number)
    }
}

impl<F: Fabric> Engine<F> {
    /// Starts making a communicator with the same members, which ends in [`Outcome::Created`].
    pub fn duplicate(&mut self, comm: CommId) -> Request {
        self.duplicate_as(comm, Signature::duplication(0), Guarding::Off)
    }

    /// Like [`duplicate`](Self::duplicate), under a [`Purpose`](shoal_wire::Purpose)'s signature. The call has no
    /// data, but only with `guarding` does it go on when the process exits.
    pub fn duplicate_as(&mut self, comm: CommId, signature: Signature, guarding: Guarding) -> Request {
        let continuation = Continuation::Duplicate(self.expect_comm(comm), self.group(comm).clone());
        self.after_barrier(comm, |number| signature.numbered(number), continuation, guarding)
    }

    /// Takes part in making a duplicate, and closes it at once, so that nobody waits for this member in either
    /// communicator.
    pub fn decline_duplicate(&mut self, comm: CommId) {
        let continuation = Continuation::Decline(self.expect_comm(comm), self.group(comm).clone());
        let request = self.after_barrier(comm, Signature::duplication, continuation, Guarding::Off);
        self.detach(request);
    }

    /// Lets an agreement of `comm` run to its end with nobody to collect it. Any communicator that it makes is closed
    /// at once.
    pub(crate) fn discard(&mut self, comm: CommId, agreement: Request) {
        let request = self.worker.requests.open(comm, false);
        self.follow_up(request, comm, agreement, Continuation::Discard);
        self.detach(request);
    }

    pub(crate) fn after_barrier(
        &mut self,
        comm: CommId,
        sign: impl FnOnce(u64) -> Signature,
        continuation: Continuation,
        guarding: Guarding,
    ) -> Request {
        let request = self.worker.requests.open(comm, false);
        let (barrier, _) =
            self.with_comm(comm, |comm, worker| comm.call(worker, Invocation::barrier(), sign, guarding));
        self.follow_up(request, comm, barrier, continuation);
        request
    }

    pub(crate) fn run_continuation(
        &mut self,
        continuation: Continuation,
        barrier: Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        match (continuation, barrier) {
            (Continuation::Duplicate(expected, group), Ok(_)) => {
                Ok(Outcome::Created(self.create(expected, 0, group)))
            }
            (Continuation::Decline(expected, group), Ok(_)) => {
                let duplicate = self.create(expected, 0, group);
                self.reject(duplicate);
                self.free(duplicate);
                Ok(Outcome::Done)
            }
            (Continuation::Shadow(expected, parent), Ok(_)) => {
                let shadow = self.create(expected, 0, self.group(parent).clone());
                self.attach(shadow, parent);
                Ok(Outcome::Created(shadow))
            }
            (Continuation::Duplicate(expected, _) | Continuation::Decline(expected, _), Err(error)) => {
                self.tell_of_lost_duplicate(expected.parent, expected.number, &error);
                self.forgo_comm(expected, Some(&error));
                Err(error)
            }
            (Continuation::Shadow(expected, _), Err(error)) => {
                self.forgo_comm(expected, Some(&error));
                Err(error)
            }
            (Continuation::Discard, result) => {
                if let Ok(Outcome::Created(comm)) = result {
                    self.reject(comm);
                    self.free(comm);
                }
                Ok(Outcome::Done)
            }
            (Continuation::Choose(comm, algorithm), result) => {
                result.inspect(|_| self.with_comm(comm, |comm, _| comm.collectives.prefer(algorithm)))
            }
            (Continuation::Finalize, result) => result.inspect(|_| self.finish()),
        }
    }

    /// Announces that the next collective on `parent` will say who is in some new communicators.
    pub fn expect_comm(&mut self, parent: CommId) -> Expected {
        let expected = self.next_expected(parent);
        self.pending_creates.push_back(PendingCreate::Of(expected.origin()));
        expected
    }

    pub(crate) fn next_expected(&self, parent: CommId) -> Expected {
        Expected { parent, number: self.comms[&parent].collectives.calls + 1 }
    }

    /// Whether `id` could be among the communicators that are being made, given whether a member is in its first
    /// collective. A process that said so of any id would leave unanswered a member that it may itself be waiting for.
    pub(crate) fn may_yet_make(&self, id: CommId, is_in_first_call: bool) -> bool {
        self.pending_creates.iter().any(|pending_create| match pending_create {
            PendingCreate::Of(origin) => origin.may_name(id),
            PendingCreate::Joint => is_in_first_call,
            PendingCreate::Welcome => true,
        })
    }

    /// This process gets none of the expected communicators: it is in none, or the collective has ended in `error`.
    pub fn forgo_comm(&mut self, expected: Expected, error: Option<&Error>) {
        error.inspect(|error| self.remember_failed_create(expected.origin(), error));
        self.stop_expecting(PendingCreate::Of(expected.origin()));
    }

    /// Makes the expected communicator, which includes this process. Communicators made from the same collective differ
    /// in `colour`.
    pub fn create_comm(&mut self, expected: Expected, colour: u64, group: Arc<Group>) -> CommId {
        let id = self.create(expected, colour, group);
        self.new_comms.add(id);
        id
    }

    fn create(&mut self, expected: Expected, colour: u64, group: Arc<Group>) -> CommId {
        let origin = expected.origin();
        let id = self.found(origin.name(colour), group, &[origin]);
        self.stop_expecting(PendingCreate::Of(origin));
        id
    }

    /// A context id that no process of the job has used before.
    pub(crate) fn new_context_id(&mut self) -> u64 {
        self.names += 1;
        (self.worker.config.me as u64) << CONTEXT_COUNT_BITS | self.names
    }

    /// The hidden communicator of an intercommunicator's local group, which is made and freed with it.
    pub(crate) fn side(&self, whole: CommId) -> CommId {
        whole.side(self.group(whole).side_of(self.rank(whole)).start)
    }

    pub(crate) fn found(&mut self, id: CommId, group: Arc<Group>, origins: &[Origin]) -> CommId {
        let rank = group.rank_of(self.worker.config.me).expect("a process makes only groups that it is in");
        if group.boundary() > 0 {
            let side = group.side_of(rank);
            let processes = side.clone().map(|rank| group.process(rank));
            self.found(
                id.side(side.start),
                Arc::new(Group::new(processes, &self.worker.config.nodes)),
                origins,
            );
        }
        self.worker.health.departed_members.retain(|&process| group.rank_of(process).is_none());
        let mut comm = Comm::new(&mut self.worker, PeerTable::new(id, group, rank));
        comm.origins = origins.to_vec();
        for (process, fate) in self.worker.health.failed.clone() {
            comm.lose(&mut self.worker, process, fate);
        }
        self.excluded.inspect(|&cause| comm.refuse_everything(&mut self.worker, cause));
        for error_broadcast in self
            .worker
            .health
            .view
            .errors
            .clone()
            .iter()
            .filter(|error_broadcast| error_broadcast.comm.id == id)
        {
            comm.take_error_broadcast(&mut self.worker, error_broadcast);
        }
        self.comms.insert(id, Box::new(comm));
        self.create_queries.created_at = self.worker.requests.next_serial;
        id
    }

    /// Leaves a communicator without waiting for anybody. Its pending requests still complete.
    pub fn free(&mut self, comm: CommId) {
        self.abandon_agreement_of(comm);
        self.with_comm(comm, |comm, worker| {
            comm.state = CommState::Left;
            if let Some(failure) = comm.error_state.comm_error.map(|it| it.failure)
                && failure.fits(comm.peer_table.size())
            {
                let culprit = comm.peer_table.group.process(failure.culprit);
                worker.requests.note_abandonment(comm.peer_table.id, culprit);
            }
            // By the next beat the communicator may be forgotten.
            comm.examine_again(worker);
        });
        self.retire(comm);
    }

    pub(crate) fn retire(&mut self, id: CommId) {
        if self.worker.health.is_finalizing && self.unreceived.is_none() {
            self.unreceived = self.unreceived_in(id);
        }
        if self.comms.get_mut(&id).is_some_and(|comm| comm.try_retire()) {
            self.retired.push_back(id);
            let side = self.side(id);
            if self.comms.get(&side).is_some_and(|side| side.state == CommState::InUse) {
                self.free(side);
            }
        }
        while self.retired.len() > RETIRED_COMMS
            && let Some(oldest) = self.retired.pop_front()
        {
            self.active_comms.forget(oldest);
            self.new_comms.forget(oldest);
            if let Some(comm) = self.comms.remove(&oldest) {
                self.answers.bury(&comm);
                comm.note_forgetting(&mut self.worker);
            }
        }
    }
}
