//! Annexes: hidden duplicates of a group that share its fate.
//!
//! A persistent collective runs in an annex of its own, so its calls have their own order, and members may start
//! several in different orders. Whatever closes an annex closes its parent, and the other way round. Only the parent
//! announces it, so thousands of annexes make no more news than one.

use crate::founding::Sequel;
use crate::signature::Signature;
use crate::{Engine, Fabric, GroupId, Request};

impl<F: Fabric> Engine<F> {
    /// Starts making an annex of `parent`, which ends in [`Outcome::Created`](crate::Outcome::Created).
    pub fn annex(&mut self, parent: GroupId) -> Request {
        let sequel = Sequel::Annex(self.expect_group(parent), parent);
        self.after_barrier(parent, Signature::annexation, sequel)
    }

    pub(crate) fn attach(&mut self, annex: GroupId, parent: GroupId) {
        // Frames that came early may have closed the annex already.
        self.host.has_new_verdict |=
            [annex, parent].iter().any(|id| self.groups[id].closure.verdict.is_some());
        self.with_group(annex, |group, _| (group.parent, group.closure.is_quiet) = (Some(parent), true));
        // Whatever closes a side reaches the others by way of the whole.
        let side = self.side(annex);
        if let Some(side) = self.groups.get_mut(&side) {
            side.closure.is_quiet = true;
        }
    }

    #[inline(always)]
    pub(crate) fn share_new_verdicts(&mut self) {
        if self.host.has_new_verdict {
            self.share_verdicts();
        }
    }

    #[cold]
    fn share_verdicts(&mut self) {
        let upwards: Vec<_> =
            self.groups.iter().filter_map(|(&id, group)| Some((id, group.parent?))).collect();
        let downwards = upwards.iter().map(|&(annex, parent)| (parent, annex));
        for (from, to) in upwards.iter().copied().chain(downwards) {
            let verdict = self.groups.get(&from).and_then(|group| group.closure.verdict);
            if let (Some(verdict), Some(group)) = (verdict, self.groups.get_mut(&to)) {
                group.raise(&mut self.host, verdict);
            }
        }
        self.host.has_new_verdict = false;
        self.host.publish_report();
    }
}
