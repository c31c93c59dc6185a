//! The errors of requests that nobody collects, kept so that a flush or finalizing can return them.

use crate::error::Cause;
use crate::{CommId, Error, ErrorKind, Fabric, Process};

/// Why the program cannot wait for a request, and so never sees its error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unattended {
    Freed,
    /// A send from the buffer with this number.
    Buffered(u32),
    /// A standard send, which completed before its message had arrived.
    Completed,
}

#[derive(Default)]
pub(crate) struct Losses {
    /// The errors from which the program has not recovered, oldest first. Finalizing returns them.
    standing: Vec<Loss>,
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
    /// It is no loss if this process acknowledges the communicator's eager messages after all.
    awaited: Option<Process>,
}

impl Losses {
    /// Keeps `error` for finalizing. One for each communicator and culprit is enough, however many requests fail.
    #[cold]
    pub fn keep(&mut self, comm: CommId, request: Unattended, error: &Error) {
        let ends_with_any_recovery = request == Unattended::Completed || error.kind == ErrorKind::Revoked;
        let key = (comm, error.culprit(), ends_with_any_recovery, None);
        if !self
            .standing
            .iter()
            .rev()
            .any(|it| (it.comm, it.error.culprit(), it.ends_with_any_recovery, it.awaited) == key)
        {
            self.standing.push(Loss { comm, error: error.clone(), ends_with_any_recovery, awaited: None });
        }
    }

    /// Keeps the error of completed sends whose messages may yet reach `receiver`.
    pub fn keep_until_delivered(&mut self, comm: CommId, receiver: Process, error: Error) {
        self.standing.push(Loss { comm, error, ends_with_any_recovery: true, awaited: Some(receiver) });
    }

    /// Drops those of such errors whose messages have arrived, and returns the receivers of the rest.
    pub fn drop_delivered(&mut self, have_arrived: impl Fn(CommId, Process) -> bool) -> Vec<Process> {
        self.standing.retain(|loss| !loss.awaited.is_some_and(|receiver| have_arrived(loss.comm, receiver)));
        self.standing.iter().filter_map(|loss| loss.awaited).collect()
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

/// Whether `receiver` may lack some data of the messages that have left for it on `comm`.
pub(crate) fn has_unacknowledged_messages(fabric: &impl Fabric, comm: CommId, receiver: Process) -> bool {
    fabric.is_unacknowledged(receiver, &|header| header.comm() == comm && header.carries_message())
}
