//! How from-group creations on the job's communicator outlive a fault. No recovery can replace that communicator.
//!
//! Such calls match in order. But after a fault, some members may skip a call that has failed for others. So an agreement
//! that follows such a failure starts a new *generation* for every group among its participants. The generation is part
//! of a call's [address](super::invalid::Address), so nothing that is left over from before can match a later call.
//!
//! Within a generation, the order holds only if no control message is dropped. So a peer that cannot be reached fails the
//! calls that wait for it, but its channel is not broken.

use shoal_wire::{Fabric, RangeSet};

use crate::base::{Group, Request};
use crate::engine::Engine;

/// Processes are named by their sorted indices.
#[derive(Default)]
pub(crate) struct Generations {
    /// The participants of the agreements that have started a generation, and how many each set has started.
    started: Vec<(RangeSet, u64)>,
    /// The groups for which a call has failed here in their present generation, with the receives that those calls have left.
    unsettled: Vec<(RangeSet, Vec<Request>)>,
}

/// The value that `list` has for `members`, which is added if there is none.
fn entry<'a, T: Default>(list: &'a mut Vec<(RangeSet, T)>, members: &RangeSet) -> &'a mut T {
    let index = list.iter().position(|it| it.0 == *members).unwrap_or_else(|| {
        list.push((members.clone(), T::default()));
        list.len() - 1
    });
    &mut list[index].1
}

impl Generations {
    /// Whether an agreement of `participants` must start a generation.
    pub fn is_one_due(&self, participants: &RangeSet) -> bool {
        self.unsettled.iter().any(|(members, _)| participants.covers(members))
    }
}

impl<F: Fabric> Engine<F> {
    /// A digest of the members of `group`, and of its present generation.
    pub(crate) fn digest_of_generation(&self, group: &Group) -> u64 {
        let concerns_group =
            |it: &&(RangeSet, u64)| it.0.covers(group.sorted_indices(&self.worker.everybody));
        group.digest(self.generations.started.iter().filter(concerns_group).map(|it| it.1).sum())
    }

    /// Notes that a call of `group` has failed. Its `receives` stay posted, to use up the messages of members that are late.
    pub(crate) fn note_unsettled(&mut self, group: &Group, receives: impl IntoIterator<Item = Request>) {
        let left = entry(&mut self.generations.unsettled, group.sorted_indices(&self.worker.everybody));
        left.extend(receives);
        left.retain(|&receive| self.worker.requests.pending_in(receive).is_some());
    }

    pub(crate) fn start_generation(&mut self, participants: &RangeSet) {
        *entry(&mut self.generations.started, participants) += 1;
        let settled = self.generations.unsettled.extract_if(.., |it| participants.covers(&it.0));
        for receive in settled.flat_map(|it| it.1).collect::<Vec<_>>() {
            self.cancel(receive);
        }
    }
}
