//! Deciding several queued agrees in one run of Paxos, so that the last of a long queue still ends in time.
//!
//! A rank enters an agree with the flags of those right behind it, its *followers*. The decision covers as many followers
//! as every member has brought. They share the first one's number, and its verdict on who is missing.

use shoal_agent::control::{AgreementKey, Decision, Purpose};
use shoal_wire::{CommId, Fabric};

use super::flags_by_side;
use crate::base::limits::FOLLOWERS;
use crate::comm::Call;
use crate::engine::Engine;

impl<F: Fabric> Engine<F> {
    /// The flags of the followers of a communicator's first call.
    pub(super) fn followers(&self, id: CommId) -> Vec<[u32; 2]> {
        let comm = &self.comms[&id];
        let agrees = comm.agreements.calls.iter().take_while(|call| call.purpose == Purpose::Agree);
        agrees.skip(1).take(FOLLOWERS).map(|call| flags_by_side(&comm.peer_table, call.flags)).collect()
    }

    /// Ends the followers that `decision` covers, once the first call has left the queue. Returns the OR of the results of
    /// those that have [failed for want of a quorum](mod@super::no_quorum) here, which others may have taken.
    pub(super) fn end_followers(&mut self, key: AgreementKey, decision: &Decision) -> u32 {
        let (id, mut missed) = (key.comm.id, 0);
        if decision.followers.is_empty() {
            return missed;
        }
        // The calls behind them move up, and so make communicators of other names.
        for pending_create in self.comms[&id].agreements.pending_creates(id) {
            self.stop_expecting(pending_create);
        }
        for &flags in &decision.followers {
            let calls = &mut self.comms.get_mut(&id).expect("the group exists").agreements.calls;
            let is_queued = calls.front().is_some_and(|call| call.purpose == Purpose::Agree);
            match is_queued.then(|| calls.pop_front()).flatten() {
                Some(Call { request, purpose, .. }) => {
                    let result = self.outcome(key, purpose, &Decision { flags, ..decision.clone() });
                    self.worker.requests.complete(request, result);
                }
                None => missed |= self.comms[&id].own_result(flags),
            }
        }
        self.pending_creates.extend(self.comms[&id].agreements.pending_creates(id));
        missed
    }
}
