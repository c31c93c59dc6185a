//! Starting accesses to a window, and flushing them.

use std::ops::Range;

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, CommId, Fabric};

use crate::base::Request;
use crate::base::limits::{BATCH_BYTES, OUTSTANDING_ACCESSES, UNCONFIRMED_BYTES};
use crate::comm::{Sequel, empty};
use crate::engine::Engine;
use crate::worker::Guarding;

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

    /// Gives `target` the command that is `head` and then the `operands`. All of those are copied at once. `guarding` is for
    /// the data of the `sequel`.
    pub fn command(
        &mut self,
        id: CommId,
        target: Rank,
        head: &[&[u8]],
        operands: &[Buffer<F::Region>],
        sequel: Sequel<F::Region>,
        guarding: Guarding,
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
            comm.follow_batch(worker, target, batch, sequel, guarding);
        });
    }

    /// Whether a window has nothing to flush and [no error](Self::check_window), as one in shared memory has as a rule.
    #[inline(always)]
    pub fn is_window_settled(&self, id: CommId) -> bool {
        let comm = &self.comms[&id];
        comm.window
            .as_ref()
            .is_some_and(|it| it.origin.unconfirmed.is_empty() && it.origin.outstanding.is_empty())
            && self.excluded.is_none()
            && comm.failed.is_empty()
            && comm.error_state.comm_error.is_none()
    }

    /// Starts a request that ends when `targets` have carried out all commands so far. `None` if they have.
    #[inline]
    pub fn flush_window(&mut self, id: CommId, targets: Range<Rank>) -> Option<Request> {
        self.with_comm(id, |comm, worker| {
            comm.forget_ended_commands(worker);
            while let Some(&target) = comm.origin().unconfirmed.range(targets.clone()).next() {
                let batch = comm.take_batch(worker, target, BATCH_BYTES);
                comm.follow_batch(worker, target, batch, Sequel::Reply(empty(worker)), Guarding::Off);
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
