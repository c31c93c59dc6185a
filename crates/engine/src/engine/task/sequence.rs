//! Sequences: tasks that run one collective after another.
//!
//! Every stage is numbered and queued at once, and *held* at the head of its lane until the one before has ended. So
//! each has the same place in its communicator's order of calls on every member, whatever is started meanwhile. A held
//! stage also counts as a stalled call, so the whole communicator is watched from the beginning.

use std::collections::VecDeque;

use shoal_wire::{CommId, Fabric, Failure, Signature};

use super::claims::Claims;
use super::{Ending, Work};
use crate::base::{Outcome, Request};
use crate::coll::Invocation;
use crate::engine::Engine;
use crate::worker::Guarding;

pub(crate) struct Sequence<M> {
    call: &'static str,
    /// The stages that have not ended, each with its communicator. Only the first is not held.
    stages: VecDeque<(CommId, Request)>,
    /// What the first stage gathers, and that stage's number. The other stages run only if the claims agree.
    claims: Option<(Claims<M>, u64)>,
}

/// A collective, on the sequence's communicator or on that of its local group.
pub(super) struct Stage<F: Fabric> {
    pub comm: CommId,
    pub invocation: Invocation<F>,
    /// What the members compare, numbered 0.
    pub signature: Signature,
    /// Whether its data is the program's, and not what an earlier stage writes.
    pub reads_program: bool,
}

impl<F: Fabric> Stage<F> {
    pub fn new(comm: CommId, invocation: Invocation<F>) -> Self {
        Self { comm, signature: invocation.signature(), invocation, reads_program: false }
    }
}

impl<F: Fabric> Engine<F> {
    /// Starts collectives of which each may read what those before it write. None may be an all-to-all in place,
    /// whose input is set aside when it is queued.
    pub(super) fn sequence(
        &mut self,
        comm: CommId,
        call: &'static str,
        mut stages: Vec<Stage<F>>,
        claims: Option<Claims<F::Region>>,
        guarding: Guarding,
    ) -> Request {
        // The local group's communicator is not told that the intercommunicator is closed, so it would not refuse.
        if self.comms[&comm].error_state.comm_error.is_some() {
            stages.retain(|stage| stage.comm == comm);
        }
        let claims = claims.map(|claims| (claims, self.collectives_called(comm) + 1));
        let queue = |Stage { comm: id, invocation, signature, reads_program }| {
            self.with_comm(id, |comm, worker| {
                let stage = comm.hold(worker, invocation, |number| signature.numbered(number), guarding);
                if reads_program {
                    comm.collectives.guard(worker, &comm.peer_table, stage);
                }
                (id, stage)
            })
        };
        let sequence = Sequence { call, stages: stages.into_iter().map(queue).collect(), claims };
        sequence.release_first(self);
        self.begin(comm, Work::Sequence(sequence))
    }

    /// Lets a held call run.
    pub(crate) fn release(&mut self, comm: CommId, call: Request) {
        self.with_comm(comm, |comm, worker| comm.release(worker, call));
    }
}

impl<M> Sequence<M> {
    /// The stage that gathers the claims, until it has ended.
    pub fn roll_call(&self) -> Option<Request> {
        self.claims.as_ref().and(self.parts().next())
    }

    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.stages.iter().map(|stage| stage.1)
    }
}

impl<M: Clone> Sequence<M> {
    pub fn advance<F: Fabric<Region = M>>(&mut self, engine: &mut Engine<F>, whole: CommId) -> Ending {
        while self.stages.front().is_some_and(|&(_, stage)| engine.worker.requests.has_succeeded(stage)) {
            self.stages.pop_front().and_then(|(_, stage)| engine.take(stage));
            let conflict = |(claims, number): (Claims<M>, _)| claims.conflict(engine.fabric(), number);
            match self.claims.take().and_then(conflict) {
                Some(failure) => engine.with_comm(whole, |comm, worker| comm.close(worker, failure)),
                None => self.release_first(engine),
            }
        }
        if self.stages.is_empty() {
            return Some(Ok(Outcome::Done));
        }
        if let Some(failure) = self.failure_on_side(engine, whole) {
            engine.with_comm(whole, |comm, worker| comm.close(worker, failure));
        }
        let error = engine.refusal(whole, self.call)?;
        for (id, stage) in self.stages.drain(..) {
            if !engine.is_complete(stage) {
                // The rest of the local group do likewise when they hear of the intercommunicator's error, which names
                // the cause.
                engine.with_comm(id, |side, worker| side.abandon_calls(worker));
            }
            engine.take(stage);
        }
        Some(Err(error))
    }

    fn release_first<F: Fabric>(&self, engine: &mut Engine<F>) {
        self.stages.front().inspect(|&&(comm, stage)| engine.release(comm, stage));
    }

    /// What has closed the local group's communicator, in the intercommunicator's ranks.
    fn failure_on_side<F: Fabric>(&self, engine: &Engine<F>, whole: CommId) -> Option<Failure> {
        let &(side, _) = self.stages.iter().find(|stage| stage.0 != whole)?;
        let Failure { cause, culprit, witness } = engine.comms[&side].error_state.comm_error?.failure;
        let first = engine.group(whole).side_of(engine.rank(whole)).start;
        Some(Failure { cause, culprit: first + culprit, witness: first + witness })
    }
}
