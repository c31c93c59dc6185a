//! Finding ranks that wait for each other's locks.
//!
//! `MPI_Win_lock_all` takes the locks of other nodes as it needs them, so it can end up in a cycle even with ranks that
//! take theirs in order. A rank that waits long for another node asks the holder what that waits for, and so on. If such a
//! *walk* comes back to the rank, there may be a cycle. But each answer is from another moment. It is certain once three
//! walks have found the same waits, each of which has been refused again between one walk and the next.

use std::time::{Duration, Instant};

use shoal_engine::Control;
use shoal_plan::Rank;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::command::Verb;
use super::locks::Refusal;
use super::{Window, locked};
use crate::raw::Result;

/// How often a waiter tries again, at least. The time between walks starts at twice this, and doubles up to a limit.
pub const RETRY_PERIOD: Duration = Duration::from_millis(20);
const LONGEST_WALK_PERIOD: Duration = Duration::from_secs(1);

/// What a rank tells of its wait for a lock. All zeroes means that it has none.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Wait {
    target: Rank,
    /// Its ticket tells one wait from the next.
    refusal: Refusal,
    refusals: u64,
}

impl Wait {
    /// Whether a whole attempt of the same wait has failed since `earlier`.
    fn confirms(&self, earlier: &Self) -> bool {
        let identity = |it: &Self| (it.target, it.refusal.ticket, it.refusal.holder());
        identity(self) == identity(earlier) && self.refusals >= earlier.refusals + 2
    }
}

pub enum Cycle {
    Possible,
    /// With the rank that holds the lock which this one waits for.
    Certain(Rank),
}

/// One wait of this rank's. Other ranks are told of it until it is dropped.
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

    pub fn note_refusal(&mut self, target: Rank, refusal: Refusal) {
        self.wait = Wait { target, refusal, refusals: self.wait.refusals + 1 };
        // Another thread may yet give up one of this rank's locks, so the wait must never count as confirmed.
        let is_long = self.since.elapsed() >= RETRY_PERIOD;
        if !is_long || self.window.comm.runtime.with(|engine| engine.fabric().has_other_callers()) {
            self.wait.refusals = 0;
        }
        *locked(&self.window.wait) = self.wait;
    }

    /// Walks, if that is due.
    pub fn find_cycle(&mut self) -> Result<Option<Cycle>> {
        if Instant::now() < self.walk_at {
            return Ok(None);
        }
        let walk = self.follow_holders()?;
        self.walk_at = Instant::now() + self.since.elapsed().min(LONGEST_WALK_PERIOD);
        let is_confirmed =
            walk.len() == self.walk.len() && walk.iter().zip(&self.walk).all(|(new, old)| new.confirms(old));
        self.confirmations = if is_confirmed { self.confirmations + 1 } else { 0 };
        self.walk = walk;
        let holder = self.walk.first().and_then(|own| own.refusal.holder());
        Ok(holder
            .map(|holder| if self.confirmations >= 2 { Cycle::Certain(holder) } else { Cycle::Possible }))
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
                return Ok(walk);
            }
            last = self.window.ask(holder, Verb::TellWait, &[])?;
        }
        Ok(Vec::new())
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        *locked(&self.window.wait) = Wait::default();
    }
}
