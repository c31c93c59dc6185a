//! The origin's side: filling batches, and knowing what a flush must wait for.

use std::collections::{BTreeSet, VecDeque};

use shoal_plan::{Lane, Rank};
use shoal_wire::{At, Buffer, Fabric, Frame, HEADER_BYTES, RmaFrame, WindowMessage};

use super::{Window, empty};
use crate::base::limits::BATCH_BYTES;
use crate::base::{Request, Requests};
use crate::comm::Comm;
use crate::worker::{Guarding, Worker};

/// What follows a command.
pub enum Sequel<M> {
    /// Nothing, so more commands may join its batch until the next pass.
    Nothing,
    /// The target sends the command's result, which fits this buffer exactly.
    Reply(Buffer<M>),
    /// The target stores this data in the memory that the command names.
    Data(Buffer<M>),
}

pub(crate) struct OriginSide<M> {
    /// The batch that is being filled, with its target. Its memory has [`BATCH_BYTES`].
    batch: Option<(Rank, Buffer<M>)>,
    /// The targets that were given commands after the last one that they will reply to.
    pub unconfirmed: BTreeSet<Rank>,
    /// The sends and receives that may not have ended, with their targets, oldest first.
    pub outstanding: VecDeque<(Rank, Request)>,
    /// What has been sent in batches since all was last confirmed, and the results that targets may hold copies of.
    pub sent_bytes: usize,
}

impl<M> OriginSide<M> {
    pub fn new() -> Self {
        Self { batch: None, unconfirmed: BTreeSet::new(), outstanding: VecDeque::new(), sent_bytes: 0 }
    }

    /// Whether an access may still use its buffers.
    pub fn has_pending(&self, requests: &Requests) -> bool {
        self.outstanding.iter().any(|it| requests.pending_in(it.1).is_some())
    }

    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }
}

impl<F: Fabric> Comm<F> {
    pub fn origin(&mut self) -> &mut OriginSide<F::Region> {
        &mut self.window_mut().origin
    }

    pub fn window_mut(&mut self) -> &mut Window<F::Region> {
        self.window.as_mut().expect("it is a window's")
    }

    pub fn forget_ended_commands(&mut self, worker: &Worker<F>) {
        let origin = self.origin();
        while origin.outstanding.front().is_some_and(|it| worker.requests.pending_in(it.1).is_none()) {
            origin.outstanding.pop_front();
        }
        if origin.outstanding.is_empty() && origin.unconfirmed.is_empty() {
            origin.sent_bytes = 0;
        }
    }

    /// The open batch, if it is for `target` and has at most `most_bytes`. Otherwise that is sent, and a new one begun.
    pub fn take_batch(
        &mut self,
        worker: &mut Worker<F>,
        target: Rank,
        most_bytes: usize,
    ) -> Buffer<F::Region> {
        if let Some((_, batch)) = self.origin().batch.take_if(|it| it.0 == target && it.1.bytes <= most_bytes)
        {
            return batch;
        }
        self.send_open_batch(worker);
        Buffer { bytes: 0, ..worker.spare_buffer(BATCH_BYTES) }
    }

    pub fn follow_batch(
        &mut self,
        worker: &mut Worker<F>,
        target: Rank,
        batch: Buffer<F::Region>,
        sequel: Sequel<F::Region>,
        guarding: Guarding,
    ) {
        let parts = match sequel {
            Sequel::Nothing => {
                self.origin().unconfirmed.insert(target);
                return self.origin().batch = Some((target, batch));
            }
            Sequel::Reply(space) => {
                self.origin().sent_bytes += space.bytes.min(BATCH_BYTES);
                self.send_batch(worker, target, batch, RmaFrame::BatchForReply);
                self.origin().unconfirmed.remove(&target);
                [None, Some(self.receive_for_window(worker, target, WindowMessage::Reply, space))]
            }
            Sequel::Data(data) => {
                self.send_batch(worker, target, batch, RmaFrame::BatchBeforeData);
                let send = self.send_for_window(worker, target, WindowMessage::Data, data, guarding);
                [send, Some(self.receive_for_window(worker, target, WindowMessage::Stored, empty(worker)))]
            }
        };
        self.origin().outstanding.extend(parts.into_iter().flatten().map(|part| (target, part)));
    }

    /// Returns whether there was one.
    pub(super) fn send_open_batch(&mut self, worker: &mut Worker<F>) -> bool {
        let Some((target, batch)) = self.origin().batch.take() else { return false };
        self.send_batch(worker, target, batch, RmaFrame::Batch);
        true
    }

    fn send_batch(
        &mut self,
        worker: &mut Worker<F>,
        target: Rank,
        batch: Buffer<F::Region>,
        frame: RmaFrame,
    ) {
        if self.error_state.comm_error.is_none() {
            self.origin().sent_bytes += HEADER_BYTES + batch.bytes;
            self.peer_table.send(
                worker,
                target,
                Lane::Small,
                Frame::Rma(frame),
                At(&batch.memory, 0),
                batch.bytes,
            );
        }
        worker.recycle(Buffer { bytes: BATCH_BYTES, ..batch });
    }
}
