//! Memory that the ranks of one node share with each other: a segment of the node's file, which has no name
//! to leak.
//!
//! ```text
//! | a lock for each rank | rank 0's part | rank 1's part | ...
//! ```

mod locks;

use std::ops::Range;
use std::sync::atomic::{self, Ordering::SeqCst};

use shoal_engine::{Purpose, SharedMemory};
use shoal_os::Region;
use shoal_plan::Rank;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::locks::Access;
use self::locks::Locks;
use super::{Action, Comm, Result};
use crate::Failure;
use crate::shm::limits::{PAGE_BYTES, WINDOW_BYTES};

/// What one rank asks of a window.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Share {
    bytes: usize,
    unit_bytes: usize,
    alignment_bytes: usize,
}

impl Share {
    /// A part that is not `apart` starts where the one before it ends. One that is starts a page, which then lies
    /// near the core that touches it first.
    pub fn new(bytes: usize, unit_bytes: usize, apart: bool) -> Self {
        Self { bytes, unit_bytes, alignment_bytes: if apart { PAGE_BYTES } else { 1 } }
    }
}

/// One rank's part of a window.
pub struct Part {
    /// The part's memory, which starts as zeroes.
    pub memory: Region,
    /// The size of its elements, as its owner gave it.
    pub unit_bytes: usize,
}

/// Why there is no window.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the texts say it all")]
pub enum WindowError {
    #[error("ranks on {0} nodes cannot share memory; split the communicator by node first")]
    SeveralNodes(usize),
    #[error("the window is larger than the limit of {WINDOW_BYTES} bytes")]
    TooLarge,
    #[error("the window cannot be mapped: {0}")]
    Unmapped(#[from] std::io::Error),
    #[error(transparent)]
    Failure(#[from] Failure),
}

/// A shared-memory window. Dropping it waits for nobody. The others keep the memory, and the last of them
/// gives it back.
pub struct Window {
    /// The window's own communicator, so that fences match only each other.
    comm: Comm,
    locks: Locks,
    parts: Vec<Part>,
}

impl Window {
    /// Makes a window. It is a collective on `parent`.
    pub fn new(parent: &Comm, own: Share) -> std::result::Result<Self, WindowError> {
        if let nodes @ 2.. = parent.group().layout().nodes() {
            return Err(WindowError::SeveralNodes(nodes));
        }
        let (size, signature) = (parent.size(), Purpose::Window.signature());
        let shares = parent.share(signature, own)?;
        let locks_bytes = Locks::bytes(size).next_multiple_of(PAGE_BYTES);
        let (offsets, bytes) = lay_out(locks_bytes, &shares).ok_or(WindowError::TooLarge)?;

        let comm = parent.duplicate_as(signature)?;
        let key = (comm.rank() == 0)
            .then(|| comm.runtime.with(|engine| engine.fabric().reserve_segment(bytes, size)));
        let key = parent.share(signature, key.unwrap_or(0))?[0];
        let segment = comm.runtime.with(|engine| {
            let segment = engine.fabric().attach_segment(key, bytes, size)?;
            engine.fabric().map_segment((&segment, key), 0, bytes)
        });
        let segment = segment.inspect_err(|_| parent.reject())?.memory;
        // Nobody has the window unless everybody could map it. The barrier may still fail for some only.
        parent.meet(signature).inspect_err(|error| comm.disown(error))?;

        let part = |(share, offset): (Share, usize)| Part {
            memory: segment.slice(offset, share.bytes),
            unit_bytes: share.unit_bytes,
        };
        let parts = shares.into_iter().zip(offsets).map(part).collect();
        Ok(Self { locks: Locks::new(segment.slice(0, locks_bytes), comm.rank(), size), comm, parts })
    }

    /// The window's communicator.
    pub fn comm(&self) -> &Comm {
        &self.comm
    }

    /// Every rank's part, in rank order.
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// Orders this thread's earlier loads and stores before its later ones. It fails once any member has: one that was
    /// left out may still run, and nothing can stop its stores.
    pub fn sync(&self) -> Result<()> {
        atomic::fence(SeqCst);
        self.comm.runtime.poll(|engine| engine.check_members(self.comm.comm, "synchronizing a window"))
    }

    /// A barrier, after which every rank sees what any stored before it.
    pub fn fence(&self) -> Result<()> {
        atomic::fence(SeqCst);
        self.comm.run(Action::BARRIER)?;
        self.sync()
    }

    /// Takes the locks of all `targets` at once. It fails if it has to wait for a rank that fails, or that drops the
    /// window: what such a rank was writing may be half done, so its locks are never given to another.
    pub fn lock(&self, targets: Range<Rank>, access: Access) -> Result<()> {
        let mut bid = self.locks.bid(targets, access);
        loop {
            self.comm.runtime.with(|engine| engine.check_members(self.comm.comm, "locking a window"))?;
            let Err(obstacle) = bid.try_lock() else { return Ok(()) };
            self.comm.await_rank(obstacle.rank, || bid.is_clear_of(obstacle))?;
        }
    }

    /// Gives up whichever of these locks this rank has.
    pub fn unlock(&self, targets: Range<Rank>) {
        atomic::fence(SeqCst);
        self.locks.unlock(targets);
    }
}

/// Where each part starts, and where the last one ends, unless that is past the limit.
fn lay_out(mut end: usize, shares: &[Share]) -> Option<(Vec<usize>, usize)> {
    let place = |share: &Share| {
        let start = end.next_multiple_of(share.alignment_bytes);
        end = start.saturating_add(share.bytes);
        (end <= WINDOW_BYTES).then_some(start)
    };
    Some((shares.iter().map(place).collect::<Option<_>>()?, end))
}

impl Comm {
    /// Waits for something that `doer` does in shared memory. A receive from it stands meanwhile, for a message that
    /// is never sent, so the engine watches it as it does anybody who is waited for.
    fn await_rank(&self, doer: Rank, is_done: impl Fn() -> bool) -> Result<()> {
        let watch = self.start(Action::Receive { from: Some(doer), tag: None, space: Region::default() });
        self.runtime.poll_until(|engine| {
            // First, or a rank that has done it and left would seem to have left without.
            if is_done() {
                watch.cancel(engine);
                return watch.take(engine).map(|_| Ok(()));
            }
            watch.insist(engine).map(|ending| ending.map(drop))
        })
    }
}
