//! Repeating a revocation for members that may have missed it.
//!
//! The agents pass an error broadcast on for a while, and then drop it. A member that was paused or cut off
//! all that time hears of any other error when it next needs the others. But a revocation must also end its
//! waits for those that missed it too. So everybody who knows of one announces it again, if a member has been
//! silent at any time since it was last announced.

use std::sync::Arc;
use std::time::Duration;

use shoal_agent::control::{ErrorBroadcast, View};
use shoal_agent::{ERROR_BROADCAST_LIFE, ERROR_BROADCASTS};

use crate::base::Group;
use crate::base::limits::REVOCATION_GAP;

/// The revocations that the agent is passing on, whether or not their communicators have been freed.
#[derive(Default)]
pub(crate) struct Revocations(Vec<Revocation>);

struct Revocation {
    error_broadcast: ErrorBroadcast,
    group: Arc<Group>,
    may_be_missed: bool,
    /// The revocation is not repeated before this time.
    due: Duration,
    /// Until then, a full view may lack the revocation only because it has made way. Its turn may have come
    /// long after it was kept.
    expiry: Duration,
}

impl Revocations {
    pub fn keep(&mut self, error_broadcast: ErrorBroadcast, group: Arc<Group>, now: Duration) {
        self.0.push(Revocation {
            error_broadcast,
            group,
            may_be_missed: false,
            due: Duration::ZERO,
            expiry: now + ERROR_BROADCAST_LIFE,
        });
    }

    /// Goes through the revocations that the view has dropped, and either adds each to `unreported` or
    /// forgets it. `old` is the previous view.
    pub fn review(
        &mut self,
        [old, view]: [&View; 2],
        everybody: &Group,
        now: Duration,
        unreported: &mut Vec<ErrorBroadcast>,
    ) {
        if self.0.is_empty() {
            return;
        }
        let mut shown: Vec<_> = view.errors.iter().chain(&*unreported).map(ErrorBroadcast::subject).collect();
        shown.sort_unstable();
        let silent = old.silent.union(&view.silent);
        self.0.retain_mut(|Revocation { error_broadcast, group, may_be_missed, due, expiry }| {
            *may_be_missed |=
                !silent.is_empty() && !group.sorted_indices(everybody).intersection(&silent).is_empty();
            if shown.binary_search(&error_broadcast.subject()).is_ok() || now < *due {
                *expiry = now + ERROR_BROADCAST_LIFE;
                return true;
            }
            if !std::mem::take(may_be_missed) {
                // A member that has missed it may be yet to fall silent.
                return view.errors.len() >= ERROR_BROADCASTS && now < *expiry;
            }
            *due = now + REVOCATION_GAP;
            unreported.push(error_broadcast.clone());
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use shoal_agent::control::{CommError, CommKey};
    use shoal_wire::{Cause, CommId, Failure, RangeSet};

    use super::*;

    fn error_broadcast(number: usize) -> ErrorBroadcast {
        let failure = Failure { cause: Cause::InvalidArgument, culprit: 0, witness: 0 };
        let (comm, comm_error) = (
            CommKey { id: CommId::from_bits(number as u64), first: 0 },
            CommError { failure, revoked: true },
        );
        ErrorBroadcast { comm, link: None, comm_error, author: 0, nodes: RangeSet::of(0) }
    }

    /// The revocation has waited behind others for longer than an error broadcast lives, and a member is
    /// paused just before its turn.
    #[test]
    fn one_whose_turn_came_late_is_repeated_for_a_member_that_then_falls_silent() {
        let everybody = Arc::new(Group::new(0..2, &[0, 0].into_iter().collect()));
        let full = |first| View {
            errors: (first..first + ERROR_BROADCASTS).map(error_broadcast).collect(),
            ..View::default()
        };
        let views = [full(1), full(0), full(1), View { silent: RangeSet::of(1), ..full(1) }];
        let (mut revocations, mut unreported) = (Revocations::default(), Vec::new());
        revocations.keep(error_broadcast(0), everybody.clone(), Duration::ZERO);
        for (pair, seconds) in views.windows(2).zip([0, 2, 7]) {
            let now = ERROR_BROADCAST_LIFE + Duration::from_secs(seconds);
            revocations.review([&pair[0], &pair[1]], &everybody, now, &mut unreported);
        }
        assert_eq!(unreported, [error_broadcast(0)]);
    }
}
