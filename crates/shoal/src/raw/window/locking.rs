//! Taking and giving up [locks](super::locks). Those of this node are in shared memory. One on another node is tried by its
//! target, again and again if need be.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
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

/// While all targets are locked: the attempts on those of other nodes. Threads with the same target share one.
pub type LazyLocks = Option<BTreeMap<Rank, Arc<OnceLock<Result<()>>>>>;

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
        *locked(&self.lazy_locks) = Some(BTreeMap::new());
        Ok(())
    }

    /// Must come before each access to `target` while [all are locked](Self::lock_all).
    #[inline]
    pub fn lock_lazily(&self, target: Rank) -> Result<()> {
        if self.local(target).is_some() {
            return Ok(());
        }
        let attempt =
            locked(&self.lazy_locks).as_mut().map(|attempts| attempts.entry(target).or_default().clone());
        attempt
            .map_or(Ok(()), |attempt| attempt.get_or_init(|| self.lock_afar(target, Access::Shared)).clone())
    }

    /// Completes all accesses, and undoes [`lock_all`](Self::lock_all).
    pub fn unlock_all(&self) -> Result<()> {
        let attempts = locked(&self.lazy_locks).take().unwrap_or_default();
        let taken = attempts.iter().filter(|(_, attempt)| attempt.get() == Some(&Ok(())));
        let afar = self.unlock_afar(self.comm.side(), taken.map(|(&target, _)| target));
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
        let (mut bid, mut crowd) = (self.locks.bid(locks, access), None);
        loop {
            self.comm.runtime.with(|engine| engine.check_window(self.comm.comm, "locking a window"))?;
            let Err(obstacle) = bid.try_lock() else { return Ok(()) };
            let is_crowded = || self.locks.has_several_readers(obstacle.target);
            if is_crowded() {
                crowd.get_or_insert_with(|| Watch::new(&self.comm, None));
            }
            Watch::new(&self.comm, Some(obstacle.rank))
                .wait_until(|| bid.is_clear_of(obstacle) || crowd.is_none() && is_crowded())?;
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
        let (start, mut watch, mut crowd) = (Instant::now(), None::<Watch>, None);
        loop {
            let head = [command.as_bytes(), refusal.ticket.as_bytes()];
            self.send(target, &head, Default::default(), Sequel::Reply(whole(reply.clone())))?;
            self.flush(target..target + 1)?;
            reply.read(0, refusal.as_mut_bytes());
            let Some(rank) = refusal.obstacle() else { return Ok(()) };
            if refusal.has_several_readers() {
                crowd.get_or_insert_with(|| Watch::new(&self.comm, None));
            }
            watch.take_if(|watch| watch.rank != Some(rank));
            let next_try = Instant::now() + (start.elapsed() / PAUSE_DIVISOR).min(LONGEST_PAUSE);
            watch
                .get_or_insert_with(|| Watch::new(&self.comm, Some(rank)))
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
/// waited for. One without a source watches all members, for a lock that any number of them may hold.
struct Watch<'a> {
    comm: &'a Comm,
    rank: Option<Rank>,
    receive: Request,
}

impl<'a> Watch<'a> {
    fn new(comm: &'a Comm, rank: Option<Rank>) -> Self {
        let tag = Some(WindowMessage::Never as Tag);
        Self {
            comm,
            rank,
            receive: comm.start(Action::Receive { from: rank, tag, space: Region::default() }),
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
