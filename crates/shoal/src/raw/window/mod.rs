//! Windows: memory that other ranks reach by one-sided calls. docs/design/windows.md specifies the protocol.
//!
//! The ranks of each node share a segment of the node's file, which has no name to leak. Their parts lie in it too, if the
//! library has allocated them:
//! ```text
//! | two locks for each rank | a name for each | the first rank's part | the next rank's part | ...
//! ```
//! A rank reaches those parts by itself. For any other it gives commands, which the target's engine serves.

mod attachments;
mod command;
mod create;
mod cycles;
mod lock_all;
mod locking;
mod locks;
mod neighbour;
mod own_stores;
mod shares;
mod target;
mod transfers;

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{self, AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use shoal_engine::WindowStatus;
pub use shoal_engine::WindowUse;
use shoal_os::Region;
use shoal_plan::Rank;
use shoal_wire::{Purpose, WindowMessage};

use self::attachments::Attachments;
pub use self::create::Share;
use self::lock_all::LazyLocks;
pub use self::locks::Access;
use self::locks::Locks;
use self::neighbour::Neighbour;
pub use self::transfers::Place;
use super::action::wait_for;
use super::{Action, Comm, Request, Result};
use crate::Failure;
use crate::progress::{RealEngine, coarse_now_ns};
use crate::shm::limits::WINDOW_BYTES;

/// One in so many flushes with nothing to wait for makes a pass, since its caller may be polling for another rank's access.
const FLUSHES_A_PASS: u32 = 32;

/// Where a window's memory comes from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Flavour {
    /// Each rank brings its own.
    Created,
    /// The library allocates it.
    Allocated,
    /// Likewise, and all ranks are on one node.
    Shared,
    /// Ranks attach and detach their own at any time.
    Dynamic,
}

impl Flavour {
    /// Whether the ranks of a node map each other's parts.
    fn is_shared(self) -> bool {
        matches!(self, Self::Allocated | Self::Shared)
    }
}

/// Why there is no window, or no access to one.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the texts say it all")]
pub enum WindowError {
    #[error("ranks on {0} nodes cannot share memory; split the communicator by node first")]
    SeveralNodes(usize),
    #[error("the window is larger than the limit of {WINDOW_BYTES} bytes")]
    TooLarge,
    #[error("the window cannot be mapped: {0}")]
    Unmapped(#[from] std::io::Error),
    #[error("{0}")]
    Outside(Box<str>),
    #[error(transparent)]
    Failure(#[from] Failure),
}

impl WindowError {
    #[cold]
    fn outside(target: Rank, Range { start, end }: Range<i128>, part_bytes: usize) -> Self {
        let text = format!(
            "bytes {start} to {} are not all among the {part_bytes} that rank {target} has in the window",
            end - 1
        );
        Self::Outside(text.into())
    }
}

/// A window. Dropping it waits for nobody, and no other rank then reaches memory that the program gave it. Shared memory is
/// given back by the last rank of its node.
pub struct Window {
    /// The window's own communicator, so that fences match only each other.
    comm: Comm,
    flavour: Flavour,
    shares: shares::Shares,
    /// The ranks of this node in order, and this rank's place among them.
    neighbours: Vec<Neighbour>,
    own: usize,
    /// The largest command for any of them.
    near_command_bytes: usize,
    status: Arc<WindowStatus>,
    /// Counts the flushes. Threads may lose counts.
    flushes: AtomicU32,
    /// While nothing is left to flush: until when this process is sure to be a member, on the coarse clock. Otherwise 0. It is
    /// written under the engine's lock.
    settled_until_ns: AtomicU64,
    /// Whether any rank needs commands to reach any part.
    is_served: bool,
    attachments: Arc<Mutex<Attachments>>,
    locks: Locks,
    lazy_locks: Mutex<LazyLocks>,
    /// Whether the program has the address of another rank's part, and so may use that unseen.
    has_shown_parts: AtomicBool,
    waits: Arc<Mutex<cycles::Waits>>,
    /// Held by the thread that has an accumulate lock, since locks know only ranks.
    accumulating: Mutex<()>,
    /// That of this rank's part as it locked that, if [its stores](own_stores) are being looked for.
    checksum_at_lock: Mutex<Option<u32>>,
}

impl Window {
    /// The window's communicator.
    #[inline]
    pub fn comm(&self) -> &Comm {
        &self.comm
    }

    /// Where its memory comes from.
    pub fn flavour(&self) -> Flavour {
        self.flavour
    }

    /// A rank's part, if this process can load and store in it. One that the library has allocated starts as zeroes.
    #[inline]
    pub fn mapped(&self, rank: Rank) -> Option<&Region> {
        self.neighbours[self.local(rank)?].part.as_ref()
    }

    /// What a rank has asked of the window.
    #[inline]
    pub fn share(&self, rank: Rank) -> Share {
        self.shares.of(rank)
    }

    /// A rank's number on this node.
    #[inline]
    fn local(&self, rank: Rank) -> Option<usize> {
        // Most nodes hold a run of ranks.
        let guess = rank.wrapping_sub(self.neighbours[0].rank);
        if self.neighbours.get(guess).is_some_and(|it| it.rank == rank) {
            return Some(guess);
        }
        self.neighbours.binary_search_by_key(&rank, |it| it.rank).ok()
    }

    /// Adds the memory at `address` to a dynamic window. Returns false if some of it is there already.
    pub fn attach(&self, address: usize, memory: Region) -> bool {
        locked(&self.attachments).attach(address, memory)
    }

    /// Takes the memory that was attached at `address` out again. Returns false if there is none.
    pub fn detach(&self, address: usize) -> bool {
        locked(&self.attachments).detach(address)
    }

    /// Orders this thread's earlier loads and stores before its later ones. It fails once any member has, since that
    /// may have stored only a part of what it meant to.
    #[inline(never)]
    pub fn sync(&self) -> Result<()> {
        atomic::fence(SeqCst);
        self.comm.runtime.poll(|_| ());
        self.check_intact()
    }

    /// Fails if the window has, or if the job has left this process out. Every call that completes an access ends with
    /// this, since the requests of a failed window end without telling anybody.
    fn check_intact(&self) -> Result<()> {
        let mut engine = self.comm.runtime.lock_engine();
        let result = engine
            .check_membership_if_open(self.comm.comm)
            .and_then(|()| engine.check_window(self.comm.comm, "synchronizing a window"));
        let is_settled = result.is_ok() && engine.is_window_settled(self.comm.comm);
        // Release: pairs with the acquire in `is_settled`, whose caller may read what another thread has fetched.
        self.settled_until_ns.store(if is_settled { engine.member_until_ns() } else { 0 }, Release);
        engine.end();
        result
    }

    /// Must come before each sync or flush that the program asks for. A loop of those must not outlast a silent member.
    #[inline]
    pub fn note_use(&self, what: WindowUse) {
        if self.status.is_watched() {
            self.comm.runtime.with(|engine| engine.watch_window(self.comm.comm, what));
        }
    }

    /// Completes this process's accesses to `targets`.
    #[inline]
    pub fn flush(&self, targets: Range<Rank>) -> Result<()> {
        if self.is_settled() {
            return Ok(());
        }
        self.wait_for(|engine| engine.flush_window(self.comm.comm, targets))
    }

    /// Waits until this process's accesses to `targets` have done with their buffers.
    #[inline]
    pub fn flush_local(&self, targets: Range<Rank>) -> Result<()> {
        if self.is_settled() {
            return Ok(());
        }
        self.wait_for(|engine| engine.await_buffers(self.comm.comm, targets, 0))
    }

    /// The short way to flush: whether every access so far is complete, and the window [intact](Self::check_intact).
    #[inline(always)]
    fn is_settled(&self) -> bool {
        atomic::fence(SeqCst);
        let count = self.flushes.load(Relaxed).wrapping_add(1);
        self.flushes.store(count, Relaxed);
        !count.is_multiple_of(FLUSHES_A_PASS)
            && !self.status.has_failed()
            && coarse_now_ns() < self.settled_until_ns.load(Acquire)
    }

    /// A barrier, after which every rank sees what any has stored, put or accumulated before it.
    pub fn fence(&self) -> Result<()> {
        self.flush(self.comm.side())?;
        self.comm.run(Action::BARRIER)?;
        self.sync()
    }

    /// Lets `origins` start. The request ends when they have all [completed](Self::end_access).
    pub fn post(&self, origins: &[Rank]) -> Result<Request> {
        self.note_use(WindowUse::Exposure);
        self.sync()?;
        self.comm.runtime.with(|engine| {
            engine.signal_ranks(self.comm.comm, origins, WindowMessage::Posted);
            Ok(Request(Some(engine.await_signals(self.comm.comm, origins, WindowMessage::Completed))))
        })
    }

    /// Waits until `targets` have [posted](Self::post).
    pub fn start(&self, targets: &[Rank]) -> Result<()> {
        self.wait_for(|engine| Some(engine.await_signals(self.comm.comm, targets, WindowMessage::Posted)))
    }

    /// Completes all accesses, and tells `targets` so.
    pub fn end_access(&self, targets: &[Rank]) -> Result<()> {
        self.flush(self.comm.side())?;
        // Otherwise a later barrier could overtake the news, and a target's test after that would still say no.
        self.wait_for(|engine| {
            self.settled_until_ns.store(0, Relaxed);
            engine.signal_ranks(self.comm.comm, targets, WindowMessage::Completed);
            let afar = targets.iter().copied().filter(|&target| self.local(target).is_none());
            engine.confirm_signals(self.comm.comm, afar)
        })
    }

    /// Waits for the request of a [post](Self::post).
    pub fn wait(&self, exposure: Request) -> Result<()> {
        self.wait_for(|_| exposure.0)
    }

    /// Like [`wait`](Self::wait), but `None` if that would take time.
    pub fn test(&self, exposure: Request) -> Option<Result<()>> {
        self.comm.runtime.outwait_lapse(|engine| exposure.0.is_none_or(|it| engine.is_complete(it)));
        self.comm
            .runtime
            .poll(|engine| exposure.take(engine))
            .map(|result| result.and_then(|_| self.check_intact()))
    }

    /// Fails the window for all ranks, since this one will never end an epoch that it has opened.
    pub fn abandon(&self) {
        self.comm.runtime.with(|engine| engine.abandon_window(self.comm.comm));
    }

    /// Completes all accesses, and waits until the other ranks have done so too.
    pub fn quiesce(&self) -> Result<()> {
        self.flush(self.comm.side())?;
        self.comm.runtime.with(|engine| engine.begin_freeing_window(self.comm.comm));
        self.comm.meet(Purpose::FreeWindow.signature())
    }

    #[inline(never)]
    fn wait_for(&self, start: impl FnOnce(&mut RealEngine) -> Option<shoal_engine::Request>) -> Result<()> {
        let mut engine = self.comm.runtime.lock_engine();
        let request = Request(start(&mut engine));
        if request == Request::DONE {
            engine.end();
            return self.sync();
        }
        atomic::fence(SeqCst);
        engine.wait(self.comm.comm, wait_for([request].into_iter()), |engine| request.insist(engine))?;
        self.check_intact()
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.neighbours[self.own].withdraw();
        self.comm.runtime.with(|engine| engine.close_window(self.comm.comm));
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
