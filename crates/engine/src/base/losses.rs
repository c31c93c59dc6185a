//! What a flush or finalizing must report: the errors of requests that nobody collects, and the peers that were given up.

use std::collections::BTreeMap;

use shoal_wire::{Cause, CommId, Failure, PeerMap, Process};

use super::error::{Error, ErrorKind};

/// Why the program cannot wait for a request, and so never sees its error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unattended {
    Freed,
    /// A send from the buffer with this number.
    Buffered(u32),
}

#[derive(Default)]
pub(crate) struct Losses {
    /// The errors from which the program has not recovered, oldest first. Finalizing returns them.
    standing: Vec<Loss>,
    /// The peers with which traffic has been cut off since the last recovery. Each comes with the communicator, if any,
    /// that the program may revoke instead.
    given_up: BTreeMap<(Option<CommId>, Process), Failure>,
    /// The peers that were sent messages in communicators which have been forgotten since the last recovery.
    pub forgotten_receivers: PeerMap<bool>,
    /// The first error of each send buffer since its last flush.
    unflushed: Vec<(u32, Error)>,
    /// Communicators that were freed with requests left in them after an error, each with the process that it blamed.
    abandoned: Vec<(CommId, Process)>,
}

struct Loss {
    comm: CommId,
    error: Error,
    /// A shrink or a rebuild of any communicator makes up for it, and not only one of its own communicator.
    ends_with_any_recovery: bool,
}

impl Losses {
    /// Keeps `error` for finalizing. One for each communicator and culprit is enough, however many requests fail.
    #[cold]
    pub fn keep(&mut self, comm: CommId, error: &Error) {
        let ends_with_any_recovery = error.kind == ErrorKind::Revoked;
        let key = (comm, error.culprit(), ends_with_any_recovery);
        if !self
            .standing
            .iter()
            .rev()
            .any(|it| (it.comm, it.error.culprit(), it.ends_with_any_recovery) == key)
        {
            self.standing.push(Loss { comm, error: error.clone(), ends_with_any_recovery });
        }
    }

    /// Messages to or from `peer` may have been lost. `failure` is in the ranks of the whole job.
    pub fn give_up(&mut self, peer: Process, failure: Failure, revocable: Option<CommId>) {
        self.given_up.entry((revocable, peer)).or_insert(failure);
    }

    /// This rank's own program has revoked `comm`, and so no longer wants what it failed to receive there.
    pub fn renounce_receives(&mut self, comm: CommId) {
        self.given_up.retain(|&(revocable, _), _| revocable != Some(comm));
    }

    /// Why the first peer was given up, of those that the program has not done without.
    pub fn first_given_up(&self, has_done_without: impl Fn(Process) -> bool) -> Option<Failure> {
        self.given_up.iter().find(|&(&(_, peer), _)| !has_done_without(peer)).map(|(_, &failure)| failure)
    }

    pub fn keep_for_flush(&mut self, buffer: u32, error: &Error) {
        if self.unflushed.iter().all(|&(other, _)| other != buffer) {
            self.unflushed.push((buffer, error.clone()));
        }
    }

    pub fn flush(&mut self, buffer: u32) -> Result<(), Error> {
        let place = self.unflushed.iter().position(|&(other, _)| other == buffer);
        place.map_or(Ok(()), |place| Err(self.unflushed.swap_remove(place).1))
    }

    /// The program has given up all of a communicator's messages. It may well go on by shrinking another communicator.
    pub fn note_revocation(&mut self, comm: CommId) {
        for loss in self.standing.iter_mut().filter(|loss| loss.comm == comm) {
            loss.ends_with_any_recovery = true;
        }
    }

    /// The program has shrunk or rebuilt `comm`.
    pub fn note_recovery(&mut self, comm: CommId) {
        self.standing.retain(|loss| loss.comm != comm && !loss.ends_with_any_recovery);
        self.given_up.clear();
        self.forgotten_receivers = PeerMap::default();
    }

    pub fn has_any_in(&self, comm: CommId) -> bool {
        self.standing.iter().any(|loss| loss.comm == comm)
    }

    /// The program has freed `comm`, which was closed on account of `culprit`.
    pub fn note_abandonment(&mut self, comm: CommId, culprit: Process) {
        self.abandoned.push((comm, culprit));
    }

    /// The first error that does not come of a process which the program `has_done_without`.
    pub fn first(&self, has_done_without: impl Fn(Process) -> bool) -> Option<&Error> {
        let stands = |loss: &&Loss| {
            !loss.error.culprit().into_iter().chain(self.reason_for_leaving(loss)).any(&has_done_without)
        };
        self.standing.iter().find(stands).map(|loss| &loss.error)
    }

    /// If a request failed only because its peer left a communicator that this process abandoned too, who caused that.
    fn reason_for_leaving(&self, loss: &Loss) -> Option<Process> {
        loss.error.failure().filter(|failure| failure.cause == Cause::Departed)?;
        self.abandoned.iter().find(|&&(comm, _)| comm == loss.comm).map(|&(_, culprit)| culprit)
    }
}
