//! Shadow communicators: hidden duplicates of a communicator that share its fate.
//!
//! A persistent collective runs in a shadow communicator of its own, so its calls have their own order, and members may
//! start several in different orders. Whatever closes a shadow closes its parent, and the other way round. Only the
//! parent announces it, so thousands of shadows make no more news than one.

use shoal_agent::control::CommError;
use shoal_wire::{Cause, CommId, Fabric, Failure, Signature};

use super::Engine;
use super::create::Continuation;
use crate::base::Request;
use crate::comm::{Comm, CommState};
use crate::worker::Guarding;

impl<F: Fabric> Engine<F> {
    /// Starts making a shadow communicator of `parent`, which ends in [`Outcome::Created`](crate::Outcome::Created).
    pub fn shadow(&mut self, parent: CommId) -> Request {
        let continuation = Continuation::Shadow(self.expect_comm(parent), parent);
        self.after_barrier(parent, Signature::shadowing, continuation, Guarding::Off)
    }

    pub(crate) fn attach(&mut self, shadow: CommId, parent: CommId) {
        // Frames that came early may have closed the shadow communicator already.
        self.worker.health.has_new_comm_error |=
            [shadow, parent].iter().any(|id| self.comms[id].error_state.comm_error.is_some());
        self.with_comm(shadow, |comm, _| (comm.parent, comm.error_state.is_quiet) = (Some(parent), true));
        // Whatever closes one group's communicator reaches the others by way of the intercommunicator.
        let side = self.side(shadow);
        if let Some(side) = self.comms.get_mut(&side) {
            side.error_state.is_quiet = true;
        }
    }

    /// Has a revocation of `parent` revoke `comm` too. Unlike a shadow, it shares no other error.
    pub fn revoke_with(&mut self, comm: CommId, parent: CommId) {
        self.worker.health.has_new_comm_error |= self.comms[&parent].peer_table.is_revoked;
        self.with_comm(comm, |comm, _| comm.revoked_with = Some(parent));
    }

    #[inline(always)]
    pub(crate) fn share_new_comm_errors(&mut self) {
        if self.worker.health.has_new_comm_error {
            self.share_comm_errors();
        }
    }

    #[cold]
    fn share_comm_errors(&mut self) {
        let upwards: Vec<_> = self.comms.iter().filter_map(|(&id, comm)| Some((id, comm.parent?))).collect();
        let downwards = upwards.iter().map(|&(shadow, parent)| (parent, shadow));
        for (from, to) in upwards.iter().copied().chain(downwards) {
            let comm_error = self.comms.get(&from).and_then(|comm| comm.error_state.comm_error);
            if let (Some(comm_error), Some(comm)) = (comm_error, self.comms.get_mut(&to)) {
                comm.raise(&mut self.worker, comm_error);
            }
        }
        let in_use = self.comms.iter().filter(|(_, comm)| comm.state != CommState::Retired);
        let revoked: Vec<_> =
            in_use.filter_map(|(&id, comm)| Some((id, self.inherited_revocation(comm)?))).collect();
        for (id, comm_error) in revoked {
            self.comms.get_mut(&id).expect("it was just listed").raise(&mut self.worker, comm_error);
        }
        self.worker.health.has_new_comm_error = false;
        self.worker.publish_report();
    }

    /// The revocation of the communicator that `comm` follows, in `comm`'s own ranks.
    /// If it names a process that is no member, it becomes a plain revocation by this one.
    fn inherited_revocation(&self, comm: &Comm<F>) -> Option<CommError> {
        let parent = self.comms.get(&comm.revoked_with?)?;
        let failure = parent.error_state.comm_error.filter(|it| it.revoked)?.failure;
        let own = |rank| comm.peer_table.group.rank_of(parent.peer_table.group.process(rank));
        let failure = match [failure.culprit, failure.witness].map(own) {
            [Some(culprit), Some(witness)] => Failure { culprit, witness, ..failure },
            _ => comm.peer_table.blame(comm.peer_table.rank, Cause::Revoked),
        };
        Some(CommError { failure, revoked: true })
    }
}
