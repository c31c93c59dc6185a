//! One-sided calls. docs/design/windows.md specifies the protocol.
//!
//! A window has a communicator of its own. An origin sends a target *batches* of commands, which the target's engine hands to
//! its [`Server`] in order, whatever the target's program is doing. The engine does not know what a command means.
//!
//! All else is ordinary messages: results, the data of long puts, and the signals of post and start. So an origin only ever
//! waits for sends and receives, whose failures the engine finds already. Any failure ends all of a window's messages.

mod completion;
mod origin;
mod polling;
mod target;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, Cause, CommId, Fabric, Tag};

pub(crate) use self::completion::Completion;
use self::origin::Origin;
pub use self::origin::Sequel;
use self::polling::Polling;
pub use self::polling::WindowUse;
use crate::comm::Comm;
use crate::p2p::Pattern;
use crate::worker::Worker;
use crate::{Engine, Error, Request, SendMode};

/// What carries out commands on a process's part of a window. `M` is a [handle to memory](shoal_wire::Memory::Region).
pub trait Server<M>: Send {
    /// Carries out a batch, without blocking. Returns the last command's result or the memory for its data, which may be
    /// empty. `None` means that a command reached outside the window.
    fn serve(&mut self, origin: Rank, batch: At<M>, bytes: usize) -> Option<Buffer<M>>;

    /// Whether the program owns that part, and so may free it as it exits.
    fn is_programs_memory(&self) -> bool;
}

/// What a message on a window's communicator is for. Each has a tag of its own.
#[derive(Clone, Copy)]
pub enum WindowMessage {
    /// The result of a batch.
    Reply,
    /// The data of a long put.
    Data,
    /// That data is in the window.
    Stored,
    /// A target has opened an exposure epoch.
    Posted,
    /// An origin has ended its access epoch.
    Completed,
    /// Nobody sends this. A receive for it has the engine watch a rank.
    Never,
}

/// What a caller may ask of a window without the engine's lock.
#[derive(Default)]
pub struct WindowStatus {
    has_failed: AtomicBool,
    is_watched: AtomicBool,
}

impl WindowStatus {
    /// Whether [`Engine::check_window`] would fail.
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Whether a member is silent, so that [`Engine::watch_window`] must hear of each use.
    #[inline]
    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Relaxed)
    }
}

/// One member's state of one window.
pub(crate) struct Window<M> {
    status: Arc<WindowStatus>,
    /// `None` if all members reach all parts in shared memory.
    server: Option<Box<dyn Server<M>>>,
    /// The receives of long puts, with their origins, oldest first.
    arriving: VecDeque<(Rank, Request)>,
    origin: Origin<M>,
    polling: Polling,
    /// Whether this member only serves the others, until they are ready to free the window too.
    is_freeing: bool,
    /// Whether the program may have freed this member's part, so that the next batch fails the window.
    is_withdrawn: bool,
}

impl<M> Window<M> {
    pub fn note_failure(&self) {
        self.status.has_failed.store(true, Relaxed);
    }

    fn serves_programs_memory(&self) -> bool {
        !self.is_withdrawn && self.server.as_ref().is_some_and(|server| server.is_programs_memory())
    }

    pub fn has_work(&self) -> bool {
        !self.arriving.is_empty() || self.origin.has_batch()
    }
}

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
                origin: Origin::new(),
                polling: Polling::default(),
                is_freeing: false,
                is_withdrawn: false,
            }));
        });
        if !self.worker.view.silent.is_empty() {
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
                comm.send_for_window(worker, rank, message, empty(worker));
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

impl<F: Fabric> Comm<F> {
    /// Whether this member carries out the others' accesses. It goes on doing so while it waits for them to finalize.
    pub fn serves_window(&self) -> bool {
        self.window.as_ref().is_some_and(|window| window.server.is_some())
    }

    /// Whether `receive` waits for the engine of a target that still serves, and so needs nothing of that rank's program.
    pub fn awaits_server(&self, receive: Request) -> bool {
        let Some(pattern) = self.serves_window().then(|| self.incoming.pattern_of(receive)).flatten() else {
            return false;
        };
        pattern.source.is_some_and(|target| {
            [WindowMessage::Reply, WindowMessage::Stored].map(|it| it.sent_by(target)).contains(&pattern)
                && !self.peer_table.is_spent(target)
        })
    }
}

/// Nobody collects these requests, since whatever fails one closes the communicator.
impl<F: Fabric> Comm<F> {
    fn send_for_window(
        &mut self,
        worker: &mut Worker<F>,
        to: Rank,
        message: WindowMessage,
        data: Buffer<F::Region>,
    ) -> Option<Request> {
        if self.try_send(worker, to, message as Tag, &data) {
            return None;
        }
        let (send, _) = self.send(worker, (to, message as Tag, SendMode::Standard), data);
        worker.requests.detach(send, None);
        Some(send)
    }

    fn receive_for_window(
        &mut self,
        worker: &mut Worker<F>,
        from: Rank,
        message: WindowMessage,
        space: Buffer<F::Region>,
    ) -> Request {
        let receive = self.receive(worker, message.sent_by(from), space);
        worker.requests.detach(receive, None);
        receive
    }
}

impl WindowMessage {
    fn sent_by(self, source: Rank) -> Pattern {
        Pattern { source: Some(source), tag: Some(self as Tag) }
    }
}

fn empty<F: Fabric>(worker: &Worker<F>) -> Buffer<F::Region> {
    Buffer { memory: worker.nothing.clone(), bytes: 0 }
}
