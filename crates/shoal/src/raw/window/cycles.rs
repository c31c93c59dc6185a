//! Finding ranks that wait for each other's locks.
//!
//! `MPI_Win_lock_all` takes the locks of other nodes as it needs them, so it can end up in a cycle even with ranks that
//! take theirs in order. A rank that waits long asks the holder what that waits for, and so on. If such a
//! *walk* comes back to the rank, there may be a cycle. But each answer is from another moment. It is certain once three
//! walks have found the same waits, each of which has been refused again between one walk and the next.
//!
//! Any thread may give up a lock, so a rank with several is never certainly stuck. It counts as stuck once the thread that
//! took the lock has waited for [`HANDOVER_WAIT`], or any other for `SHOAL_DEADLINE`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_plan::Rank;
use shoal_wire::Control;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::command::Verb;
use super::locks::Refusal;
use super::{Window, locked};
use crate::raw::Result;

/// How often a waiter tries again, at least. The time between walks starts at twice this, and doubles up to a limit.
pub const RETRY_PERIOD: Duration = Duration::from_millis(20);
const LONGEST_WALK_PERIOD: Duration = Duration::from_secs(1);
/// The three walks that follow leave the error within 10 s.
const HANDOVER_WAIT: Duration = Duration::from_secs(5);

/// What a rank tells of its wait for a lock. All zeroes means that it has none.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Wait {
    target: Rank,
    /// Its ticket tells one wait from the next.
    refusal: Refusal,
    /// Zero while the rank does not count as stuck.
    refusals: u64,
}

impl Wait {
    /// Whether a whole attempt of the same wait has failed since `earlier`.
    fn confirms(&self, earlier: &Self) -> bool {
        let identity = |it: &Self| (it.target, it.refusal.ticket, it.refusal.holder());
        identity(self) == identity(earlier) && self.refusals >= earlier.refusals + 2
    }
}

/// The address of something that each thread has its own of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Thread(usize);

impl Thread {
    fn current() -> Self {
        thread_local!(static MARK: u8 = const { 0 });
        Self(MARK.with(|mark| std::ptr::from_ref(mark).addr()))
    }
}

/// What this rank's threads hold and wait for.
#[derive(Default)]
pub struct Waits {
    /// By target. The locks of `MPI_Win_lock_all` are not here: no thread may give those up while any waits for one more.
    takers: BTreeMap<Rank, Thread>,
    waiters: BTreeMap<Thread, Waiter>,
}

#[derive(Clone, Copy, Default)]
struct Waiter {
    wait: Wait,
    /// Whether the locks that this thread took count as stuck, and whether all of the rank's do.
    pins_own: bool,
    pins_all: bool,
}

impl Waits {
    pub fn note_taken(&mut self, target: Rank) {
        self.takers.insert(target, Thread::current());
    }

    pub fn note_given_up(&mut self, target: Rank) {
        self.takers.remove(&target);
    }

    /// The wait that keeps this rank from giving up the lock of `held`.
    pub fn behind(&self, held: Rank) -> Wait {
        let taker = self.takers.get(&held).filter(|taker| self.waiters.contains_key(taker));
        let longest = || self.waiters.iter().max_by_key(|it| it.1.wait.refusal.ticket).map(|it| it.0);
        taker.or_else(longest).map_or_else(Wait::default, |&thread| self.of(thread, held))
    }

    fn of(&self, thread: Thread, held: Rank) -> Wait {
        let Waiter { wait, pins_own, pins_all } = self.waiters[&thread];
        let is_stuck = pins_all || pins_own && self.takers.get(&held).is_none_or(|&taker| taker == thread);
        Wait { refusals: if is_stuck { wait.refusals } else { 0 }, ..wait }
    }
}

/// One wait of this thread's. Other ranks are told of it until it is dropped.
pub struct Waiting<'a> {
    window: &'a Window,
    wait: Wait,
    since: Instant,
    walk_at: Instant,
    /// The last walk that came back, and how many in a row have confirmed the one before.
    walk: Vec<Wait>,
    confirmations: usize,
}

impl<'a> Waiting<'a> {
    pub fn new(window: &'a Window) -> Self {
        let (since, wait) = (Instant::now(), Wait::default());
        Self { window, wait, since, walk_at: since + 2 * RETRY_PERIOD, walk: Vec::new(), confirmations: 0 }
    }

    /// Takes note of a failed attempt. If the wait may be in a cycle the rank gives way, and if it must be the window fails.
    pub fn note_refusal(&mut self, target: Rank, refusal: Refusal) -> Result<()> {
        self.wait = Wait { target, refusal, refusals: self.wait.refusals + 1 };
        let waiter = self.waiter();
        locked(&self.window.waits).waiters.insert(Thread::current(), waiter);
        // A window that nobody serves takes no lock lazily, and could answer no question.
        if self.window.is_served && Instant::now() >= self.walk_at { self.look_for_cycle() } else { Ok(()) }
    }

    fn waiter(&self) -> Waiter {
        let (wait, waited) = (self.wait, self.since.elapsed());
        if waited < RETRY_PERIOD {
            return Waiter { wait, ..Waiter::default() };
        }
        self.window.comm.runtime.with(|engine| {
            let (is_timed, deadline) = (engine.config().timeouts, engine.config().deadline);
            let pins_all = !engine.fabric().has_other_callers() || is_timed && waited >= deadline;
            Waiter { wait, pins_own: is_timed && waited >= HANDOVER_WAIT, pins_all }
        })
    }

    fn look_for_cycle(&mut self) -> Result<()> {
        let walk = self.follow_holders()?;
        self.walk_at = Instant::now() + self.since.elapsed().min(LONGEST_WALK_PERIOD);
        let is_confirmed =
            walk.len() == self.walk.len() && walk.iter().zip(&self.walk).all(|(new, old)| new.confirms(old));
        self.confirmations = if is_confirmed { self.confirmations + 1 } else { 0 };
        self.walk = walk;
        let comm = &self.window.comm;
        match self.walk.first().and_then(|own| own.refusal.holder()) {
            Some(holder) if self.confirmations >= 2 => {
                comm.runtime.with(|engine| engine.fail_window_for_cycle(comm.comm, holder));
            }
            Some(_) => self.window.yield_unused_locks(),
            None => {}
        }
        Ok(())
    }

    /// The waits that lead from this rank back to it, or else none.
    fn follow_holders(&self) -> Result<Vec<Wait>> {
        let (mut walk, mut last) = (Vec::<Wait>::new(), self.wait);
        // A lock that comes up twice is in a cycle of others, or its supposed holder had only marked it for an attempt.
        while let Some(holder) =
            last.refusal.holder().filter(|_| walk.iter().all(|it| it.target != last.target))
        {
            walk.push(last);
            if holder == self.window.comm.rank() {
                walk[0] = locked(&self.window.waits).of(Thread::current(), last.target);
                return Ok(walk);
            }
            last = self.window.ask(holder, Verb::TellWait, last.target.as_bytes())?;
        }
        Ok(Vec::new())
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        locked(&self.window.waits).waiters.remove(&Thread::current());
    }
}
