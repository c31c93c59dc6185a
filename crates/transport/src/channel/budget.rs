//! The one budget from which a node's standbys and detours are paid.
//!
//! Stalls come in crowds, and a crowd of repairs can keep a port full for longer than whatever began it. So each repair costs
//! some time, both of its node and of its pair of nodes, and neither may be more than [`REPAIR_CREDIT`] ahead of the clock.
//! A repair that works is paid back, so where repairs help they go at the pace at which they are answered.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{EARLY_REPAIR_COST, REPAIR_COSTS, REPAIR_CREDIT};

/// Until when the node has paid, and the pair, in milliseconds.
pub(super) struct Budget<'a>(pub [&'a AtomicU64; 2]);

/// How much a channel wants a repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// It is about to be reported, which must not happen untried. So this one is free.
    LastChance,
    Overdue,
    /// It may well move by itself.
    Early,
}

impl Budget<'_> {
    /// Returns whether the repair may go ahead.
    pub fn pay(&self, need: Need, now: Duration) -> bool {
        let costs = match need {
            Need::LastChance => return true,
            Need::Overdue => REPAIR_COSTS,
            Need::Early => [EARLY_REPAIR_COST; 2],
        };
        let accounts = || self.0.into_iter().zip(costs.map(ms));
        let is_affordable =
            accounts().all(|(word, cost)| word.load(Relaxed) + cost <= ms(now + REPAIR_CREDIT));
        for (word, cost) in accounts().filter(|_| is_affordable) {
            word.fetch_max(ms(now), Relaxed);
            word.fetch_add(cost, Relaxed);
        }
        is_affordable
    }

    /// Says that a repair has worked.
    pub fn refund(&self) {
        for word in self.0 {
            let _ = word.fetch_update(Relaxed, Relaxed, |until| until.checked_sub(ms(EARLY_REPAIR_COST)));
        }
    }
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}
