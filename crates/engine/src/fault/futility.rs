//! Ending a loop of recovery that goes round for ever on a broken link.
//!
//! Agreements go round such a link and data does not, so each shrink succeeds with everybody, and each new group fails.
//! Members count these rounds from what has been decided alone, so all get the error from the same call.
//! A link that is known to be broken fails a group at once, so the rounds are spaced out to give it time to come back.

use std::time::Duration;

use crate::limits::{FUTILE_RECOVERIES, FUTILE_RECOVERY_INTERVAL};

/// The flags of a member that enters a shrink or a rebuild. They are combined by AND.
const SAW_NO_BROKEN_LINK: u32 = 1;

/// A group's record of recoveries that changed nothing, which the groups that it is shrunk to inherit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Futility {
    /// How many in a row came after a broken link, and left nobody out.
    rounds: u32,
    /// At the last: how many groups a broken link had closed in this process, and how many members were missing.
    broken_links: u64,
    missing: usize,
    /// When that was.
    decided_at: Duration,
}

impl Futility {
    /// What to enter a shrink or a rebuild with.
    pub fn flags(&self, broken_links: u64) -> u32 {
        if broken_links == self.broken_links { SAW_NO_BROKEN_LINK } else { 0 }
    }

    /// Whether it is too early to enter one. The last round, which is to fail, need not wait.
    pub fn is_too_soon(&self, broken_links: u64, now: Duration) -> bool {
        broken_links != self.broken_links
            && (1..FUTILE_RECOVERIES).contains(&self.rounds)
            && now < self.decided_at + FUTILE_RECOVERY_INTERVAL
    }

    /// An agreement on anything but 0 is how a program says that a leg of its work has succeeded.
    pub fn note_agreement(&mut self, flags: [u32; 2]) {
        if !flags.contains(&0) {
            self.rounds = 0;
        }
    }

    /// Returns false if this shrink or rebuild is to fail. The count then starts again, for a program that insists.
    pub fn admit_recovery(
        &mut self,
        flags: [u32; 2],
        missing: usize,
        broken_links: u64,
        now: Duration,
    ) -> bool {
        let is_futile = flags[0] & flags[1] & SAW_NO_BROKEN_LINK == 0 && missing == self.missing;
        let rounds = if is_futile { self.rounds + 1 } else { 0 };
        *self = Self { rounds: rounds % (FUTILE_RECOVERIES + 1), broken_links, missing, decided_at: now };
        rounds <= FUTILE_RECOVERIES
    }

    /// The record of the group that has just been made, in which nobody is missing.
    pub fn inherited(self) -> Self {
        Self { missing: 0, ..self }
    }
}
