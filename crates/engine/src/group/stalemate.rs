//! Waits for a member that has left the group with requests of its own that nothing matches.
//!
//! It cannot say that it has departed, since the asker may yet match those. So it says that it is at rest, and how many
//! frames the two have exchanged. It starts nothing more, so only another frame can move it. For as long as the asker's
//! own counts are the same, the two are in *stalemate*: no frame is on its way, and no request between them can end.
//! A new request that could be matched sends a frame, which ends the stalemate.

use shoal_plan::Rank;

use super::Group;
use crate::fault::Answer;
use crate::host::Host;
use crate::roster::Tally;
use crate::{Fabric, GroupId};

impl<F: Fabric> Group<F> {
    /// Whether no message will go any further unless a frame comes.
    pub fn is_at_rest(&self) -> bool {
        !self.outgoing.is_streaming() && !self.incoming.has_transfers() && !self.incoming.awaits_window()
    }

    /// What a member that has left tells `asker`, if it is at rest.
    pub(super) fn report_rest(&self, host: &Host<F>, asker: Rank) -> Option<Answer> {
        // A compound may send when it is woken, or when the program says so.
        let may_send = self.compounds > 0 && !(host.is_finalizing && host.requests.woken.is_empty());
        let tally = self.roster.channel(asker).unwrap_or_default().tally();
        (self.roster.id != GroupId::JOB && self.is_at_rest() && !may_send).then_some(Answer::AtRest(tally))
    }

    pub(super) fn hear_of_rest(&mut self, host: &mut Host<F>, from: Rank, theirs: Tally) {
        let is_first = self.watch.rests.insert(from, theirs.mirrored()).is_none();
        self.watch.departures += usize::from(is_first && !self.roster.has_sent_all(from));
        host.anybody_spent = true;
        host.requests.wake_all();
    }

    fn is_in_stalemate(&self, peer: Rank) -> bool {
        let tally = || self.roster.channel(peer).unwrap_or_default().tally();
        self.watch.rests.get(&peer).is_some_and(|&rest| rest == tally()) && !self.incoming.awaits_window()
    }

    /// Whether no receive that waits now will get a message from `peer`.
    pub(super) fn has_sent_all(&self, peer: Rank) -> bool {
        self.roster.has_sent_all(peer) || self.is_in_stalemate(peer)
    }

    /// Whether `peer` will take none of the sends that wait now.
    pub fn has_taken_all(&self, peer: Rank) -> bool {
        self.roster.is_spent(peer) || self.is_in_stalemate(peer)
    }
}
