//! Acknowledgements that need no packet.
//!
//! No call ends anywhere before all members have begun it, and each member runs its small calls in turn. So once one has
//! ended here, every member has received all frames of the one before. A channel that carries frames only one way would
//! otherwise have to ask for that news. See journal/free-receivers.md.

use shoal_plan::{Lane, Step};
use shoal_wire::{CollFrame, Fabric, Frame, Header, Signature};

use super::executor::RunningPlan;
use crate::base::limits::IMPLIED_ACK_CALLS;
use crate::worker::PeerTable;

/// What a small lane remembers of the calls that have succeeded on it.
#[derive(Default)]
pub(super) struct ImpliedAcks {
    latest: Option<Signature>,
    calls: u64,
}

impl ImpliedAcks {
    #[inline(always)]
    pub fn end_call<F: Fabric>(
        &mut self,
        fabric: &mut F,
        peer_table: &PeerTable,
        signature: Signature,
        plan: &RunningPlan<F::Region>,
    ) {
        self.calls += 1;
        // Call numbers wrap round, so the two could be equal.
        if let Some(earlier) = self.latest.replace(signature)
            && self.calls.is_multiple_of(IMPLIED_ACK_CALLS)
            && earlier != signature
        {
            tell_transport(fabric, peer_table, earlier, plan);
        }
    }
}

/// The peers of the `earlier` call are most likely those of `plan`.
#[inline(never)]
fn tell_transport<F: Fabric>(
    fabric: &mut F,
    peer_table: &PeerTable,
    earlier: Signature,
    plan: &RunningPlan<F::Region>,
) {
    let has_arrived = |header: &Header| match Frame::decode(header) {
        Some(Frame::Coll(CollFrame::Data { signature, .. })) => {
            signature == earlier && header.comm() == peer_table.id
        }
        _ => false,
    };
    for step in plan.strand_states.iter().flat_map(|state| &state.steps) {
        if let Step::Send { to, .. } = *step {
            fabric.note_received(peer_table.group.process(to), Lane::Small, &has_arrived);
        }
    }
}
