//! The origin's side: filling batches, and knowing what a flush must wait for.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use shoal_plan::{Lane, Rank};
use shoal_wire::{At, Buffer, CommId, Fabric, Frame, HEADER_BYTES, RmaFrame};

use super::{Window, WindowMessage, empty};
use crate::comm::Comm;
use crate::limits::{BATCH_BYTES, OUTSTANDING_ACCESSES, UNCONFIRMED_BYTES};
use crate::request::Requests;
use crate::worker::Worker;
use crate::{Engine, Request};

/// What follows a command.
pub enum Sequel<M> {
    /// Nothing, so more commands may join its batch until the next pass.
    Nothing,
    /// The target sends the command's result, which fits this buffer exactly.
    Reply(Buffer<M>),
    /// The target stores this data in the memory that the command names.
    Data(Buffer<M>),
}

pub(super) struct Origin<M> {
    /// The batch that is being filled, with its target. Its memory has [`BATCH_BYTES`].
    batch: Option<(Rank, Buffer<M>)>,
    /// The targets that were given commands after the last one that they will reply to.
    unconfirmed: BTreeSet<Rank>,
    /// The sends and receives that may not have ended, with their targets, oldest first.
    outstanding: VecDeque<(Rank, Request)>,
    /// What has been sent in batches since all was last confirmed, and the results that targets may hold copies of.
    sent_bytes: usize,
}

impl<M> Origin<M> {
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

impl<F: Fabric> Engine<F> {
    /// The size of the largest command for `target`, operands included.
    pub fn command_bytes(&self, comm: CommId, target: Rank) -> usize {
        self.comms[&comm].peer_table.frame_bytes(&self.worker, target).min(BATCH_BYTES)
    }

    /// Whether so much is under way that the caller must [flush](Self::flush_window) all targets before the next command.
    pub fn is_window_congested(&mut self, comm: CommId) -> bool {
        self.with_comm(comm, |comm, worker| {
            comm.forget_ended_commands(worker);
            let origin = comm.origin();
            origin.outstanding.len() >= OUTSTANDING_ACCESSES || origin.sent_bytes >= UNCONFIRMED_BYTES
        })
    }

    /// Gives `target` the command that is `head` and then the `operands`. All of those are copied at once.
    pub fn command(
        &mut self,
        id: CommId,
        target: Rank,
        head: &[&[u8]],
        operands: &[Buffer<F::Region>],
        sequel: Sequel<F::Region>,
    ) {
        let bytes: usize = head.iter().map(|it| it.len()).chain(operands.iter().map(|it| it.bytes)).sum();
        let room_bytes = self.command_bytes(id, target).checked_sub(bytes).expect("the command fits a batch");
        self.with_comm(id, |comm, worker| {
            let mut batch = comm.take_batch(worker, target, room_bytes);
            for part in head {
                worker.fabric.write(At(&batch.memory, batch.bytes), part);
                batch.bytes += part.len();
            }
            for operand in operands {
                worker.copy(At(&operand.memory, 0), At(&batch.memory, batch.bytes), operand.bytes);
                batch.bytes += operand.bytes;
            }
            comm.follow_batch(worker, target, batch, sequel);
        });
    }

    /// Starts a request that ends when `targets` have carried out all commands so far. `None` if they have.
    #[inline]
    pub fn flush_window(&mut self, id: CommId, targets: Range<Rank>) -> Option<Request> {
        self.with_comm(id, |comm, worker| {
            comm.forget_ended_commands(worker);
            while let Some(&target) = comm.origin().unconfirmed.range(targets.clone()).next() {
                let batch = comm.take_batch(worker, target, BATCH_BYTES);
                comm.follow_batch(worker, target, batch, Sequel::Reply(empty(worker)));
            }
        });
        self.await_buffers(id, targets, 0)
    }

    /// Like [`flush_window`](Self::flush_window) of all ranks, and `targets` have then also had the signals so far.
    pub fn confirm_signals(&mut self, id: CommId, targets: impl Iterator<Item = Rank>) -> Option<Request> {
        self.with_comm(id, |comm, _| comm.origin().unconfirmed.extend(targets));
        self.flush_window(id, 0..self.group(id).size())
    }

    /// Starts a request that ends when the commands for `targets` have done with their buffers. `None` if they have. It
    /// leaves out those from before `since` [requests were made](Self::requests_made).
    #[inline]
    pub fn await_buffers(&mut self, id: CommId, targets: Range<Rank>, since: u64) -> Option<Request> {
        let outstanding = &self.comms[&id].window.as_ref()?.origin.outstanding;
        let parts: Vec<_> = outstanding
            .range(outstanding.partition_point(|it| it.1.serial < since)..)
            .filter(|(target, part)| targets.contains(target) && !self.is_complete(*part))
            .map(|&(_, part)| part)
            .collect();
        (!parts.is_empty()).then(|| self.completion_of(id, parts))
    }
}

impl<F: Fabric> Comm<F> {
    fn origin(&mut self) -> &mut Origin<F::Region> {
        &mut self.window_mut().origin
    }

    pub(super) fn window_mut(&mut self) -> &mut Window<F::Region> {
        self.window.as_mut().expect("it is a window's")
    }

    fn forget_ended_commands(&mut self, worker: &Worker<F>) {
        let origin = self.origin();
        while origin.outstanding.front().is_some_and(|it| worker.requests.pending_in(it.1).is_none()) {
            origin.outstanding.pop_front();
        }
        if origin.outstanding.is_empty() && origin.unconfirmed.is_empty() {
            origin.sent_bytes = 0;
        }
    }

    /// The open batch, if it is for `target` and has at most `most_bytes`. Otherwise that is sent, and a new one begun.
    fn take_batch(&mut self, worker: &mut Worker<F>, target: Rank, most_bytes: usize) -> Buffer<F::Region> {
        if let Some((_, batch)) = self.origin().batch.take_if(|it| it.0 == target && it.1.bytes <= most_bytes)
        {
            return batch;
        }
        self.send_open_batch(worker);
        Buffer { bytes: 0, ..worker.spare_buffer(BATCH_BYTES) }
    }

    fn follow_batch(
        &mut self,
        worker: &mut Worker<F>,
        target: Rank,
        batch: Buffer<F::Region>,
        sequel: Sequel<F::Region>,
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
                let send = self.send_for_window(worker, target, WindowMessage::Data, data);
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
