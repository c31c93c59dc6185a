//! Taking and giving up [locks](super::locks). Those of this node are in shared memory. One on another node is tried by its
//! target, again and again if need be.

use std::ops::Range;
use std::time::Instant;

use shoal_engine::Sequel;
use shoal_os::Region;
use shoal_plan::Rank;
use shoal_wire::{Tag, WindowMessage};
use zerocopy::{FromBytes, IntoBytes};

use super::command::{Command, Verb};
use super::cycles::{RETRY_PERIOD, Waiting};
use super::locks::{Access, Refusal};
use super::{Window, locked};
use crate::FailureKind;
use crate::raw::action::whole;
use crate::raw::{Action, Comm, Request, Result};

/// The pause before the next try is this fraction of the time waited so far, up to [`RETRY_PERIOD`].
const PAUSE_DIVISOR: u32 = 8;

/// Waiting for a lock fails if its holder fails or drops the window. What such a rank was writing may be half done, so its
/// locks are never given to another.
impl Window {
    /// Takes the lock of `target`.
    pub fn lock(&self, target: Rank, access: Access) -> Result<()> {
        self.take_lock(target, access).inspect(|()| locked(&self.waits).note_taken(target))
    }

    pub(super) fn take_lock(&self, target: Rank, access: Access) -> Result<()> {
        match self.local(target) {
            Some(local) => self.lock_on_node(local..local + 1, access),
            // A wait may fail while the window does not. Its ticket would then keep others from the lock.
            None => self.lock_afar(target, access).inspect_err(|_| _ = self.unlock(target)),
        }
    }

    /// Completes the accesses to `target`, and gives up its lock.
    pub fn unlock(&self, target: Rank) -> Result<()> {
        locked(&self.waits).note_given_up(target);
        match self.local(target) {
            Some(local) => self.unlock_on_node(target..target + 1, local..local + 1),
            None => self.unlock_afar(target..target + 1, [target]),
        }
    }

    /// Runs `act` under the second lock of `target`, which must be on this node. It guards elements that are too wide for atomics.
    pub(super) fn with_accumulate_lock(&self, target: Rank, act: impl FnOnce()) -> Result<()> {
        let lock = self.neighbours.len() + self.local(target).expect("its part is mapped");
        self.lock_on_node(lock..lock + 1, Access::Exclusive)?;
        act();
        self.locks.unlock(lock..lock + 1);
        Ok(())
    }

    fn check_lockable(&self) -> Result<()> {
        self.comm.runtime.with(|engine| engine.check_window(self.comm.comm, "locking a window"))
    }

    pub(super) fn lock_on_node(&self, locks: Range<usize>, access: Access) -> Result<()> {
        let (mut bid, mut crowd, mut waiting) = (self.locks.bid(locks, access), None, None);
        let (mut watch, mut others) = (None::<Watch>, Vec::<Watch>::new());
        loop {
            self.check_lockable()?;
            let Err(obstacle) = bid.try_lock() else { return Ok(()) };
            let refusal = bid.refusal(obstacle);
            if refusal.has_several_readers() {
                crowd.get_or_insert_with(|| Watch::new(&self.comm, None));
            }
            // Nobody waits while it holds an accumulate lock, so those are in no cycle.
            if let Some(neighbour) = self.neighbours.get(obstacle.target) {
                waiting.get_or_insert_with(|| Waiting::new(self)).note_refusal(neighbour.rank, refusal)?;
            }
            // A bid for several locks also waits for whoever holds the later ones.
            let mut writers = bid.later_writers(obstacle);
            others.retain(|other| other.rank.is_some_and(|rank| writers.remove(&rank)));
            others.extend(writers.into_iter().map(|rank| Watch::new(&self.comm, Some(rank))));
            watch.take_if(|watch| watch.rank != Some(obstacle.rank));
            let next_try = Instant::now() + RETRY_PERIOD;
            watch
                .get_or_insert_with(|| Watch::new(&self.comm, Some(obstacle.rank)))
                .wait_until(|| bid.is_clear_of(obstacle) || Instant::now() >= next_try)?;
        }
    }

    /// The locks are kept if an access may be half done. Nobody waits for them, since the window has failed.
    pub(super) fn unlock_on_node(&self, targets: Range<Rank>, locks: Range<usize>) -> Result<()> {
        self.flush(targets).inspect(|()| self.locks.unlock(locks))
    }

    fn lock_afar(&self, target: Rank, access: Access) -> Result<()> {
        let verb = if access == Access::Shared { Verb::LockShared } else { Verb::LockExclusive };
        let (mut refusal, mut waiting) = (Refusal::default(), None);
        let (start, mut watch, mut crowd) = (Instant::now(), None::<Watch>, None);
        // A holder may give up the lock and leave between two tries. So its loss counts only if it is then still in the way.
        let mut lost_holder = None;
        loop {
            refusal = self.ask(target, verb, refusal.ticket.as_bytes())?;
            let Some(rank) = refusal.obstacle() else { return Ok(()) };
            if let Some((_, failure)) = lost_holder.take().filter(|&(holder, _)| holder == rank) {
                return Err(failure);
            }
            waiting.get_or_insert_with(|| Waiting::new(self)).note_refusal(target, refusal)?;
            if refusal.has_several_readers() {
                crowd.get_or_insert_with(|| Watch::new(&self.comm, None));
            }
            watch.take_if(|watch| watch.rank != Some(rank));
            let next_try = Instant::now() + (start.elapsed() / PAUSE_DIVISOR).min(RETRY_PERIOD);
            let holder = watch.get_or_insert_with(|| Watch::new(&self.comm, Some(rank)));
            match holder.wait_until(|| Instant::now() >= next_try) {
                Err(failure)
                    if failure.kind == FailureKind::ProcessFailed && self.check_lockable().is_ok() =>
                {
                    lost_holder = Some((rank, failure))
                }
                outcome => outcome?,
            }
        }
    }

    /// Gives `target` one command, and waits for its result.
    pub(super) fn ask<T: FromBytes + IntoBytes>(
        &self,
        target: Rank,
        verb: Verb,
        operand: &[u8],
    ) -> Result<T> {
        let (mut result, reply) = (T::new_zeroed(), Region::zeroed(size_of::<T>()));
        let sequel = Sequel::Reply(whole(reply.clone()));
        self.send(target, &[Command::new(verb).as_bytes(), operand], Default::default(), sequel)?;
        self.flush(target..target + 1)?;
        reply.read(0, result.as_mut_bytes());
        Ok(result)
    }

    /// A target carries out commands in order, so only the messages of gets and long puts need to end first.
    pub(super) fn unlock_afar(
        &self,
        targets: Range<Rank>,
        locks: impl IntoIterator<Item = Rank>,
    ) -> Result<()> {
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
