//! The peers that a rank has given up. It has not finished well until it has recovered from that.
//!
//! A standard send completes before its message arrives, so a broken channel may lose confirmed messages, in either
//! direction. Nobody works out whether it has. A peer counts as given up in two cases:
//!
//! - its channel is broken while a send or a receive needs it, or its link is broken in a communicator that has had messages here;
//! - a receive or a probe fails because its channel is broken, for whatever fault and however long ago. That covers a
//!   sender which died after it had finalized, and one which goes on sending after a recovery.

use shoal_plan::Rank;

use crate::comm::Comm;
use crate::error::{Cause, Failure};
use crate::worker::Worker;
use crate::{CommId, Fabric};

/// How far a closed communicator had come when the program last recovered.
#[derive(Clone, Copy)]
pub(super) struct Recovery {
    posted_frames: u64,
    next_serial: u64,
}

impl<F: Fabric> Comm<F> {
    /// The program has shrunk or rebuilt this communicator or another.
    pub(super) fn note_recovery(&mut self, worker: &Worker<F>) {
        let recovery = Recovery {
            posted_frames: self.peer_table.posted_frames,
            next_serial: worker.requests.next_serial,
        };
        self.error_state.last_recovery = self.error_state.comm_error.map(|_| recovery);
    }

    /// Whether the program has recovered, and has not used the communicator since. The fault that it has recovered from may
    /// go on breaking channels here for some seconds.
    fn is_left_behind(&self) -> bool {
        self.error_state.last_recovery.is_some_and(|Recovery { posted_frames, next_serial }| {
            posted_frames == self.peer_table.posted_frames
                && self.incoming.waits().all(|(_, serial)| serial < next_serial)
        })
    }

    /// The only receives that matter to a process that is finalizing are freed ones, which keep their own errors.
    fn has_receive_from(&self, worker: &Worker<F>, source: Option<Rank>) -> bool {
        !worker.is_finalizing && self.incoming.waits().any(|wait| wait.0 == source)
    }

    /// The receives from any rank are about to fail, which they do before any channel is broken.
    pub(super) fn note_failing_wildcards(&self, worker: &mut Worker<F>, failure: Failure) {
        if self.has_receive_from(worker, None) && !self.is_left_behind() {
            self.note_given_up(worker, None, failure);
        }
    }

    /// The channel to `peer` is about to be broken.
    pub(super) fn note_break(&self, worker: &mut Worker<F>, peer: Rank, failure: Failure) {
        let is_awaited = || self.has_receive_from(worker, Some(peer));
        let counts = match failure.cause {
            Cause::Dead | Cause::LeftOut => is_awaited(),
            // An outage also breaks channels that lack only an acknowledgement. No call fails, so no program would recover.
            Cause::Silent { .. } => is_awaited() || self.outgoing.has_any_for(peer),
            _ => is_awaited() || self.outgoing.has_any_for(peer) || self.frames() > 0,
        };
        if counts && !self.is_left_behind() {
            self.note_given_up(worker, Some(peer), failure);
        }
    }

    /// `failure` has cut off the messages of `peer`, or those of any rank.
    #[cold]
    pub(crate) fn note_given_up(&self, worker: &mut Worker<F>, peer: Option<Rank>, failure: Failure) {
        let (table, cause) = (&self.peer_table, failure.cause);
        // To revoke is to give all messages up on purpose, and the job's communicator has none of the program's.
        if table.is_revoked || table.id == CommId::JOB || !(cause.loses_messages() || cause == Cause::Overdue)
        {
            return;
        }
        let (me, peer) = (worker.config.me, table.group.process(peer.unwrap_or(failure.culprit)));
        let (culprit, witness) = if failure.culprit == table.rank { (me, peer) } else { (peer, me) };
        worker.requests.losses.give_up(peer, Failure { cause, culprit, witness });
    }
}
