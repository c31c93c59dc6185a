//! The peers that a rank has given up. It has not finished well until it has recovered from that.
//!
//! A standard send completes before its message arrives, so a broken channel may lose confirmed messages, in either
//! direction. Nobody works out whether it has. A peer counts as given up in three cases:
//!
//! - its channel is broken while a send or a receive needs it, or its link breaks after messages were sent to it, even
//!   in a communicator that is long gone;
//! - a receive or a probe from any rank finds nothing, while the peer lives and its channel is broken;
//! - a receive or a probe fails because its channel is broken, for whatever fault and however long ago. That covers a
//!   sender which died after it had finalized, and one which goes on sending after a recovery.

use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Failure};

use super::Comm;
use crate::worker::Worker;

/// How far a closed communicator had come when the program last recovered.
#[derive(Clone, Copy)]
pub(super) struct Recovery {
    posted_frames: u64,
    next_serial: u64,
}

impl<F: Fabric> Comm<F> {
    /// The program has shrunk or rebuilt this communicator or another.
    pub fn note_recovery(&mut self, worker: &mut Worker<F>) {
        let recovery = Recovery {
            posted_frames: self.peer_table.posted_frames,
            next_serial: worker.requests.next_serial,
        };
        self.error_state.last_recovery = self.error_state.comm_error.map(|_| recovery);
        if self.has_receive_from(worker, None) {
            self.note_deaf_wildcard(worker);
        }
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
        !worker.health.is_finalizing && self.incoming.waits().any(|wait| wait.0 == source)
    }

    /// The receives from any rank are about to fail, which they do before any channel is broken.
    pub(super) fn note_failing_wildcards(&self, worker: &mut Worker<F>, failure: Failure) {
        if self.has_receive_from(worker, None) && !self.is_left_behind() {
            self.note_given_up(worker, None, failure);
        }
    }

    /// A receive or a probe from any rank has found nothing. Once failures are acknowledged it gets no error, even if it is
    /// waiting for a living member whose messages are refused here.
    #[cold]
    pub(crate) fn note_deaf_wildcard(&self, worker: &mut Worker<F>) {
        for peer in self.peer_table.cut_off_peers() {
            if !worker.health.failed.contains_key(&self.peer_table.group.process(peer))
                && let Some(failure) = self.peer_table.broken(peer)
            {
                self.note_given_up(worker, Some(peer), failure);
            }
        }
    }

    /// The channel to `peer` is about to be broken.
    pub(super) fn note_break(&self, worker: &mut Worker<F>, peer: Rank, failure: Failure) {
        let may_lose_sends = match failure.cause {
            Cause::Dead | Cause::LeftOut => false,
            Cause::Overdue => self.outgoing.has_copies_for(peer),
            // An outage also breaks channels that lack only an acknowledgement. No call fails, so no program would recover.
            Cause::Silent { .. } => self.outgoing.has_any_for(peer),
            _ => {
                self.outgoing.has_any_for(peer)
                    || self.peer_table.channel(peer).is_some_and(|it| it.has_had_messages)
            }
        };
        if (may_lose_sends || self.has_receive_from(worker, Some(peer))) && !self.is_left_behind() {
            let is_unseen =
                may_lose_sends && (failure.cause.breaks_link() || self.outgoing.has_copies_for(peer));
            self.keep_loss(worker, peer, failure, is_unseen);
        }
    }

    /// The communicator is about to be forgotten, though its messages may still be on their way.
    pub(crate) fn note_forgetting(&self, worker: &mut Worker<F>) {
        if self.peer_table.posted_frames > 0 && !self.peer_table.is_revoked && !self.is_left_behind() {
            for peer in self.peer_table.receivers() {
                *worker.requests.losses.forgotten_receivers.entry(self.peer_table.group.process(peer)) = true;
            }
        }
    }

    /// `failure` keeps a receive or a probe from the messages of `peer`, or from those of any rank.
    #[cold]
    pub(crate) fn note_given_up(&self, worker: &mut Worker<F>, peer: Option<Rank>, failure: Failure) {
        self.keep_loss(worker, peer.unwrap_or(failure.culprit), failure, false);
    }

    /// A loss `is_unseen` if it may be of a completed send, for which no call here fails. No revocation makes up for that.
    fn keep_loss(&self, worker: &mut Worker<F>, peer: Rank, failure: Failure, is_unseen: bool) {
        let (table, cause) = (&self.peer_table, failure.cause);
        // To revoke is to give all messages up on purpose, and the job's communicator has none of the program's.
        if table.is_revoked || table.id == CommId::JOB || !(cause.loses_messages() || cause == Cause::Overdue)
        {
            return;
        }
        let (me, peer) = (worker.config.me, table.group.process(peer));
        let (culprit, witness) = if failure.culprit == table.rank { (me, peer) } else { (peer, me) };
        worker.requests.losses.give_up(
            peer,
            Failure { cause, culprit, witness },
            (!is_unseen).then_some(table.id),
        );
    }
}
