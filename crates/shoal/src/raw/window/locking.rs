//! Taking and giving up [locks](super::locks). Those of this node are in shared memory. One on another node is tried by its
//! target, again and again if need be.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_engine::{Sequel, Tag, WindowMessage};
use shoal_os::Region;
use shoal_plan::Rank;
use zerocopy::IntoBytes;

use super::command::{Command, Verb};
use super::locks::{Access, Refusal};
use super::{Window, locked};
use crate::raw::action::whole;
use crate::raw::{Action, Comm, Request, Result};

/// The pause before the next try is this fraction of the time waited so far, up to a limit.
const PAUSE_DIVISOR: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

/// While all targets are locked: those on other nodes whose locks have been taken.
pub type LazyLocks = Option<BTreeSet<Rank>>;

/// Waiting for a lock fails if its holder fails or drops the window. What such a rank was writing may be half done, so its
/// locks are never given to another.
impl Window {
    /// Takes the lock of `target`.
    pub fn lock(&self, target: Rank, access: Access) -> Result<()> {
        match self.local(target) {
            Some(local) => self.lock_on_node(local..local + 1, access),
            None => self.lock_afar(target, access),
        }
    }

    /// Completes the accesses to `target`, and gives up its lock.
    pub fn unlock(&self, target: Rank) -> Result<()> {
        match self.local(target) {
            Some(local) => self.unlock_on_node(target..target + 1, local..local + 1),
            None => self.unlock_afar(target..target + 1, [target]),
        }
    }

    /// Takes a shared lock of every target: those of this node at once, and any other [when needed](Self::lock_lazily).
    pub fn lock_all(&self) -> Result<()> {
        self.lock_on_node(0..self.neighbours.len(), Access::Shared)?;
        *locked(&self.lazy_locks) = Some(BTreeSet::new());
        Ok(())
    }

    /// Must come before each access to `target` while [all are locked](Self::lock_all).
    #[inline]
    pub fn lock_lazily(&self, target: Rank) -> Result<()> {
        if self.local(target).is_none()
            && let Some(taken) = &mut *locked(&self.lazy_locks)
            && !taken.contains(&target)
        {
            self.lock_afar(target, Access::Shared)?;
            taken.insert(target);
        }
        Ok(())
    }

    /// Completes all accesses, and undoes [`lock_all`](Self::lock_all).
    pub fn unlock_all(&self) -> Result<()> {
        let taken = locked(&self.lazy_locks).take().filter(|taken| !taken.is_empty());
        let afar = taken.map_or(Ok(()), |taken| self.unlock_afar(self.comm.side(), taken));
        afar.and(self.unlock_on_node(self.comm.side(), 0..self.neighbours.len()))
    }

    /// Runs `act` under the second lock of `target`, which must be on this node. It guards elements that are too wide for atomics.
    pub(super) fn with_accumulate_lock(&self, target: Rank, act: impl FnOnce()) -> Result<()> {
        let lock = self.neighbours.len() + self.local(target).expect("its part is mapped");
        self.lock_on_node(lock..lock + 1, Access::Exclusive)?;
        act();
        self.locks.unlock(lock..lock + 1);
        Ok(())
    }

    fn lock_on_node(&self, locks: Range<usize>, access: Access) -> Result<()> {
        let mut bid = self.locks.bid(locks, access);
        loop {
            self.comm.runtime.with(|engine| engine.check_window(self.comm.comm, "locking a window"))?;
            let Err(obstacle) = bid.try_lock() else { return Ok(()) };
            Watch::new(&self.comm, obstacle.rank).wait_until(|| bid.is_clear_of(obstacle))?;
        }
    }

    /// The locks are kept if an access may be half done. Nobody waits for them, since the window has failed.
    fn unlock_on_node(&self, targets: Range<Rank>, locks: Range<usize>) -> Result<()> {
        self.flush(targets).inspect(|()| self.locks.unlock(locks))
    }

    fn lock_afar(&self, target: Rank, access: Access) -> Result<()> {
        let command =
            Command::new(if access == Access::Shared { Verb::LockShared } else { Verb::LockExclusive });
        let (mut refusal, reply) = (Refusal::default(), Region::zeroed(size_of::<Refusal>()));
        let (start, mut watch) = (Instant::now(), None::<Watch>);
        loop {
            let head = [command.as_bytes(), refusal.ticket.as_bytes()];
            self.send(target, &head, Default::default(), Sequel::Reply(whole(reply.clone())))?;
            self.flush(target..target + 1)?;
            reply.read(0, refusal.as_mut_bytes());
            let Some(rank) = refusal.obstacle() else { return Ok(()) };
            watch.take_if(|watch| watch.rank != rank);
            let next_try = Instant::now() + (start.elapsed() / PAUSE_DIVISOR).min(LONGEST_PAUSE);
            watch
                .get_or_insert_with(|| Watch::new(&self.comm, rank))
                .wait_until(|| Instant::now() >= next_try)?;
        }
    }

    /// A target carries out commands in order, so only the messages of gets and long puts need to end first.
    fn unlock_afar(&self, targets: Range<Rank>, locks: impl IntoIterator<Item = Rank>) -> Result<()> {
        self.flush_local(targets.clone())?;
        for target in locks {
            let reply = Sequel::Reply(whole(Region::default()));
            self.send(target, &[Command::new(Verb::Unlock).as_bytes()], Default::default(), reply)?;
        }
        self.flush(targets)
    }
}

/// A receive for a message that is never sent. While it stands, the engine watches its source as it does anybody who is
/// waited for.
struct Watch<'a> {
    comm: &'a Comm,
    rank: Rank,
    receive: Request,
}

impl<'a> Watch<'a> {
    fn new(comm: &'a Comm, rank: Rank) -> Self {
        let tag = Some(WindowMessage::Never as Tag);
        Self {
            comm,
            rank,
            receive: comm.start(Action::Receive { from: Some(rank), tag, space: Region::default() }),
        }
    }

    fn wait_until(&self, is_done: impl Fn() -> bool) -> Result<()> {
        // `is_done` comes first, or a rank that has done its part and left would seem to have left without.
        self.comm.runtime.poll_until(|engine| {
            if is_done() { Some(Ok(())) } else { self.receive.insist(engine).map(|ending| ending.map(drop)) }
        })
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.comm.runtime.with(|engine| {
            self.receive.cancel(engine);
            self.receive.take(engine);
        });
    }
}
