//! One-sided calls: opening and closing windows, and their signals. `comm/window/mod.rs` gives the idea.

mod accesses;
mod completion;
mod polling;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, WindowMessage};

pub(crate) use self::completion::Completion;
use super::Engine;
use crate::base::{Error, Request};
use crate::comm::{OriginSide, Polling, Server, Window, WindowStatus, empty};
use crate::worker::Guarding;

impl<F: Fabric> Engine<F> {
    /// Makes a new communicator that of a window. No member may use it before all have done so.
    pub fn open_window(
        &mut self,
        comm: CommId,
        server: Option<Box<dyn Server<F::Region>>>,
        status: Arc<WindowStatus>,
    ) {
        self.with_comm(comm, |comm, worker| {
            status.has_failed.store(comm.error_state.comm_error.is_some(), Relaxed);
            worker.served_windows += usize::from(server.is_some());
            worker.remote_windows += usize::from(comm.peer_table.layout().nodes() > 1);
            comm.peer_table.has_volatile_data = true;
            comm.window = Some(Box::new(Window {
                status,
                server,
                arriving: VecDeque::new(),
                origin: OriginSide::new(),
                polling: Polling::default(),
                is_freeing: false,
                is_withdrawn: false,
            }));
        });
        if !self.worker.health.view.silent.is_empty() {
            self.review_windows();
        }
    }

    /// Ends a window. The engine touches neither its memory nor the buffers of its accesses again.
    pub fn close_window(&mut self, comm: CommId) {
        self.with_comm(comm, |comm, worker| {
            let Some(window) = comm.window.take().filter(|window| window.server.is_some()) else { return };
            worker.served_windows -= 1;
            worker.remote_windows -= usize::from(comm.peer_table.layout().nodes() > 1);
            for (_, receive) in window.arriving {
                worker.requests.detach(receive, None);
            }
            comm.fail_messages(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::Departed));
        });
        self.run_tasks();
    }

    /// Whether other ranks may need this process at any moment, whatever its program does.
    #[inline]
    pub fn serves_windows(&self) -> bool {
        self.worker.served_windows > 0
    }

    /// Whether other ranks can reach memory that the program owns.
    pub fn serves_programs_memory(&self) -> bool {
        self.serves_windows()
            && self.comms.values().flat_map(|comm| &comm.window).any(|it| it.serves_programs_memory())
    }

    /// Keeps all windows off the program's memory, since it is exiting. A window fails only if an access needs that memory.
    pub fn withdraw_windows(&mut self) {
        for comm in self.comms.values_mut() {
            let Some(window) = &mut comm.window else { continue };
            window.is_withdrawn |= window.serves_programs_memory();
            let is_serving = !window.arriving.is_empty() || comm.outgoing.readers().next().is_some();
            if window.is_withdrawn && is_serving || window.origin.has_pending(&self.worker.requests) {
                comm.close(&mut self.worker, comm.peer_table.blame(comm.peer_table.rank, Cause::Exited));
            }
        }
        self.share_new_comm_errors();
    }

    /// Says that this member will send no more signals. Whoever waits for one gets an error.
    pub fn begin_freeing_window(&mut self, comm: CommId) {
        self.with_comm(comm, |comm, _| comm.window_mut().is_freeing = true);
    }

    /// Fails a window for all members, since this one will never end an epoch that it has opened.
    pub fn abandon_window(&mut self, comm: CommId) {
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::FreedInEpoch))
        });
    }

    /// Fails a window for all members, since this one waits for a lock that `holder` can never give up.
    pub fn fail_window_for_cycle(&mut self, comm: CommId, holder: Rank) {
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, comm.peer_table.blame(holder, Cause::LockCycle))
        });
    }

    /// Fails once any member has, or once an access to the window may have been lost.
    #[inline]
    pub fn check_window(&self, comm: CommId, call: &str) -> Result<(), Error> {
        self.check_members(comm, call)?;
        self.refusal(comm, call).map_or(Ok(()), Err)
    }

    /// Sends an empty message to each of `ranks`.
    pub fn signal_ranks(&mut self, comm: CommId, ranks: &[Rank], message: WindowMessage) {
        self.with_comm(comm, |comm, worker| {
            for &rank in ranks {
                comm.send_for_window(worker, rank, message, empty(worker), Guarding::Off);
            }
        });
    }

    /// Starts a request that ends when each of `ranks` has [sent](Self::signal_ranks) this message.
    pub fn await_signals(&mut self, id: CommId, ranks: &[Rank], message: WindowMessage) -> Request {
        let parts = self.with_comm(id, |comm, worker| {
            ranks.iter().map(|&rank| comm.receive_for_window(worker, rank, message, empty(worker))).collect()
        });
        self.completion_of(id, parts)
    }
}
