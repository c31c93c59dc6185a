//! Ending a loop of recovery that goes round for ever on a broken link.
//!
//! Agreements go round such a link and data does not, so each shrink succeeds with everybody, and each new
//! communicator fails. Members count these rounds from what has been decided alone, so all get the error from
//! the same call. A link that is known to be broken fails a communicator at once, so the rounds are spaced
//! out to give it time to come back.
//!
//! Only the rounds of one outage add up. It is still the same outage if some member's frames have been stuck ever since the
//! last round, or if that round was only a moment ago and the program has reported no success since.

use std::time::Duration;

use shoal_agent::control::Decision;
use shoal_wire::limits::LINK_TIMEOUT;

use crate::base::limits::{FUTILE_RECOVERIES, FUTILE_RECOVERY_INTERVALS, SEPARATE_OUTAGES_INTERVAL};
use crate::worker::Outages;

/// The flags of a member that enters a shrink or a rebuild. They are combined by AND.
const SAW_NO_BROKEN_LINK: u32 = 1;
const SAW_THE_OUTAGE_END: u32 = 2;

/// A communicator's record of recoveries that changed nothing, which the communicators that it is shrunk to
/// inherit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Futility {
    /// How many recoveries in a row came in one outage, and left nobody out.
    rounds: u32,
    /// At the last recovery: how many communicators a broken link had closed in this process, and how many
    /// members were missing.
    closed_comms: u64,
    missing: usize,
    /// When the last recovery was decided.
    decided_at: Duration,
    /// Whether the program has reported a success since.
    has_succeeded: bool,
}

impl Futility {
    /// The flags to enter a shrink or a rebuild with.
    pub fn flags(&self, outages: Outages, now: Duration) -> u32 {
        let is_still_stuck =
            outages.stuck_since(now).is_some_and(|since| since <= self.decided_at + LINK_TIMEOUT);
        let has_worked = self.has_succeeded || now >= self.decided_at + SEPARATE_OUTAGES_INTERVAL;
        let link = if outages.closed_comms == self.closed_comms { SAW_NO_BROKEN_LINK } else { 0 };
        link | if has_worked && !is_still_stuck { SAW_THE_OUTAGE_END } else { 0 }
    }

    /// Whether it is too early to enter a shrink or a rebuild. The last round, which is to fail, need not
    /// wait. A member waits even if it has seen the outage end, since the round counts unless all have.
    pub fn is_too_soon(&self, outages: Outages, now: Duration) -> bool {
        self.flags(outages, now) & SAW_NO_BROKEN_LINK == 0
            && (1..FUTILE_RECOVERIES).contains(&self.rounds)
            && now < self.decided_at + FUTILE_RECOVERY_INTERVALS[self.rounds as usize - 1]
    }

    /// Whether more members are `missing` than at the last round.
    pub fn has_lost_more(&self, missing: usize) -> bool {
        missing > self.missing
    }

    /// An agreement on anything but 0 is how a program says that a leg of its work has succeeded.
    pub fn note_agreement(&mut self, flags: [u32; 2]) {
        self.has_succeeded |= !flags.contains(&0);
    }

    /// Counts a round. Returns false if this shrink or rebuild is to fail. The count then starts again, for a
    /// program that insists.
    pub fn admit_recovery(
        &mut self,
        decision: &Decision,
        missing: usize,
        outages: Outages,
        now: Duration,
    ) -> bool {
        let all_saw = |flag| decision.flags[0] & decision.flags[1] & flag != 0;
        // Spares start their count at 0, so the others must too. They run out, so that loop ends by itself.
        let takes_spares = (1..=decision.spares.len()).contains(&missing);
        let is_futile = !all_saw(SAW_NO_BROKEN_LINK) && !self.has_lost_more(missing) && !takes_spares;
        let earlier = if all_saw(SAW_THE_OUTAGE_END) { 0 } else { self.rounds };
        let rounds = if is_futile { earlier + 1 } else { 0 };
        *self = Self {
            rounds: rounds % (FUTILE_RECOVERIES + 1),
            closed_comms: outages.closed_comms,
            missing,
            decided_at: now,
            has_succeeded: false,
        };
        rounds <= FUTILE_RECOVERIES
    }

    /// The record of the communicator that has just been made, in which nobody is missing.
    pub fn inherited(self) -> Self {
        Self { missing: 0, ..self }
    }
}
