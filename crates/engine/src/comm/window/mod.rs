//! One-sided calls. docs/design/windows.md specifies the protocol.
//!
//! A window has a communicator of its own. An origin sends a target *batches* of commands, which the target's engine hands to
//! its [`Server`] in order, whatever the target's program is doing. The engine does not know what a command means.
//!
//! All else is ordinary messages: results, the data of long puts, and the signals of post and start. So an origin only ever
//! waits for sends and receives, whose failures the engine finds already. Any failure ends all of a window's messages.

pub(crate) mod origin;
mod polling;
mod target;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, Fabric, Tag, WindowMessage};

pub(crate) use self::origin::OriginSide;
pub use self::origin::Sequel;
pub(crate) use self::polling::Polling;
pub use self::polling::WindowUse;
use super::Comm;
use crate::base::Request;
use crate::p2p::{Pattern, SendMode};
use crate::worker::{Guarding, Worker};

/// What carries out commands on a process's part of a window. `M` is a [handle to memory](shoal_wire::Memory::Region).
pub trait Server<M>: Send {
    /// Carries out a batch, without blocking. Returns the last command's result or the memory for its data, which may be
    /// empty. `None` means that a command reached outside the window.
    fn serve(&mut self, origin: Rank, batch: At<M>, bytes: usize) -> Option<Buffer<M>>;

    /// Whether the program owns that part, and so may free it as it exits.
    fn is_programs_memory(&self) -> bool;
}

/// What a caller may ask of a window without the engine's lock.
#[derive(Default)]
pub struct WindowStatus {
    pub(crate) has_failed: AtomicBool,
    pub(crate) is_watched: AtomicBool,
}

impl WindowStatus {
    /// Whether [`Engine::check_window`](crate::Engine::check_window) would fail.
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Whether a member is silent, so that [`Engine::watch_window`](crate::Engine::watch_window) must hear of each use.
    #[inline]
    pub fn is_watched(&self) -> bool {
        self.is_watched.load(Relaxed)
    }
}

/// One member's state of one window.
pub(crate) struct Window<M> {
    pub status: Arc<WindowStatus>,
    /// `None` if all members reach all parts in shared memory.
    pub server: Option<Box<dyn Server<M>>>,
    /// The receives of long puts, with their origins, oldest first.
    pub arriving: VecDeque<(Rank, Request)>,
    pub origin: OriginSide<M>,
    pub polling: Polling,
    /// Whether this member only serves the others, until they are ready to free the window too.
    pub is_freeing: bool,
    /// Whether the program may have freed this member's part, so that the next batch fails the window.
    pub is_withdrawn: bool,
}

impl<M> Window<M> {
    pub fn note_failure(&self) {
        self.status.has_failed.store(true, Relaxed);
    }

    pub fn serves_programs_memory(&self) -> bool {
        !self.is_withdrawn && self.server.as_ref().is_some_and(|server| server.is_programs_memory())
    }

    pub fn has_work(&self) -> bool {
        !self.arriving.is_empty() || self.origin.has_batch()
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
            [WindowMessage::Reply, WindowMessage::Stored].map(|it| pattern_of(it, target)).contains(&pattern)
                && !self.peer_table.is_spent(target)
        })
    }
}

/// Nobody collects these requests, since whatever fails one closes the communicator.
impl<F: Fabric> Comm<F> {
    pub fn send_for_window(
        &mut self,
        worker: &mut Worker<F>,
        to: Rank,
        message: WindowMessage,
        data: Buffer<F::Region>,
        guarding: Guarding,
    ) -> Option<Request> {
        if self.try_send(worker, to, message as Tag, &data) {
            return None;
        }
        let (send, _) = self.send(worker, (to, message as Tag, SendMode::Standard), data, guarding);
        worker.requests.detach(send, None);
        Some(send)
    }

    pub fn receive_for_window(
        &mut self,
        worker: &mut Worker<F>,
        from: Rank,
        message: WindowMessage,
        space: Buffer<F::Region>,
    ) -> Request {
        let receive = self.receive(worker, pattern_of(message, from), space);
        worker.requests.detach(receive, None);
        receive
    }
}

pub(crate) fn empty<F: Fabric>(worker: &Worker<F>) -> Buffer<F::Region> {
    Buffer { memory: worker.nothing.clone(), bytes: 0 }
}

fn pattern_of(message: WindowMessage, source: Rank) -> Pattern {
    Pattern { source: Some(source), tag: Some(message as Tag) }
}
