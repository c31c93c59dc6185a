//! Packing idle outboxes. A rank that has sent to every other would otherwise hold over 200 bytes for each.

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_wire::limits::OPEN_ENTRIES;
use shoal_wire::{Fabric, PeerMap};

use super::{Outbox, Outgoing};
use crate::worker::{PeerTable, Worker};

/// All that an outbox with no message has to remember.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Account {
    next_number: u64,
    credit_bytes: usize,
    allowance_bytes: usize,
}

#[derive(Default)]
pub(super) struct Accounts {
    /// Those of the receivers that have had an outbox, and have none now.
    packed: PeerMap<Option<Account>>,
    /// How many outboxes the last packing left.
    busy_outboxes: usize,
}

impl<M: Clone> Outgoing<M> {
    /// Makes the outbox for `to` again, if it has been packed.
    #[inline(always)]
    pub(super) fn unpack_outbox<F: Fabric>(&mut self, worker: &Worker<F>, peer_table: &PeerTable, to: Rank) {
        if self.accounts.as_ref().is_some_and(|accounts| accounts.packed.get(to).is_some()) {
            self.open_outbox(worker, peer_table, to);
        }
    }

    /// Makes the outbox of a receiver that has none now.
    #[cold]
    pub(super) fn open_outbox<F: Fabric>(
        &mut self,
        worker: &Worker<F>,
        peer_table: &PeerTable,
        to: Rank,
    ) -> &mut Outbox<M> {
        let busy_outboxes = self.accounts.as_ref().map_or(0, |accounts| accounts.busy_outboxes);
        if self.outboxes.len() >= OPEN_ENTRIES.max(2 * busy_outboxes) {
            self.pack_idle_outboxes(peer_table.rank);
        }
        let mut outbox = Outbox::new(worker, peer_table, to);
        if let Some(account) = self.accounts.as_mut().and_then(|accounts| accounts.packed.entry(to).take()) {
            let Account { next_number, credit_bytes, allowance_bytes } = account;
            outbox = Outbox { next_number, credit_bytes, allowance_bytes, ..outbox };
        }
        self.outboxes.insert(to, outbox)
    }

    fn pack_idle_outboxes(&mut self, own_rank: Rank) {
        let accounts = self.accounts.get_or_insert_default();
        let idle =
            self.outboxes.extract_if(|&to, outbox| to != own_rank && outbox.messages().next().is_none());
        for (to, Outbox { next_number, credit_bytes, allowance_bytes, .. }) in idle {
            *accounts.packed.entry(to) = Some(Account { next_number, credit_bytes, allowance_bytes });
        }
        accounts.busy_outboxes = self.outboxes.len();
    }
}
