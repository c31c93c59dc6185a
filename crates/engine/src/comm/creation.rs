//! What a communicator must know of the calls that make communicators.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, FailedCreate, Failure, Origin};

use super::Comm;
use crate::worker::{PeerTable, Worker};

/// What a process knows beforehand of a communicator that it is making.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PendingCreate {
    /// The call that makes it, which its id will show.
    Of(Origin),
    /// Nothing, since two groups are being joined. But their call ends with the intercommunicator's first collective.
    Joint,
    /// Nothing, since this is an idle spare.
    Welcome,
}

/// For each peer of the job's communicator: when it last could not be reached, and why.
pub(crate) type Lapses = FxHashMap<Rank, (Duration, Failure)>;

impl<F: Fabric> Comm<F> {
    /// Whether the channel to `peer` outlives `failure`. Starting and finalizing wait for messages of their own on the job's
    /// communicator, and no creation follows if those fail.
    pub(crate) fn keeps_channel(&self, worker: &Worker<F>, peer: Rank, failure: Failure) -> bool {
        self.peer_table.id == CommId::JOB
            && (failure.cause.breaks_link() || matches!(failure.cause, Cause::Silent { .. }))
            && !worker.health.is_finalizing
            && !self.outgoing.is_attended(&worker.requests, peer)
            && self.incoming.programs_receives().next().is_none()
    }
}

/// The failure in the ranks of `peer_table`, if it was the call `origin` that failed.
pub(crate) fn failure_of(failed: &FailedCreate, origin: &Origin, peer_table: &PeerTable) -> Option<Failure> {
    let failure = failed.failure.filter(|_| failed.concerns(origin))?;
    let [culprit, witness] =
        [failure.culprit, failure.witness].map(|process| peer_table.group.rank_of(process));
    Some(Failure { culprit: culprit?, witness: witness?, ..failure })
}
