//! Returning credit to senders, and granting them more from a reserve.
//!
//! In a large communicator the first allowance is small, but few members send much to any one. Each of those gets what its
//! messages are seen to need, so the reserve covers all the neighbours of a halo. If many send much, the reserve
//! goes round: it is recalled from those that have run dry, and wildcards drain those that have it first.

use shoal_plan::Rank;
use shoal_wire::{Fabric, Frame, FromReceiver, Tag};

use super::{Inbox, Incoming, Pattern};
use crate::base::limits::{
    DEFERRED_BYTES, FAR_EAGER_BYTES, HEAD_BYTES, KEPT_RESERVE_BYTES, LAZY_MESSAGES, LEAST_RAISED_BYTES,
    MANY_HOLDERS, RAISED_ALLOWANCE_BYTES, RAISED_RUN, SPARED_BYTES, SPARING_ALLOWANCE_BYTES, WITH_RTS_BYTES,
};
use crate::p2p::eager_cost_bytes;
use crate::worker::{PeerTable, Worker};

impl Inbox {
    /// Whether credit must be returned once `owed_bytes` is owed, of which the last message has freed `bytes`.
    ///
    /// That is at a quarter of the allowance, or over half if the receiver is *lazy*: one whose own messages carry the
    /// credit, or which `has_many_holders`, or whose messages are short for the allowance.
    #[inline(always)]
    fn is_due(&self, [owed_bytes, bytes]: [usize; 2], first_bytes: usize, has_many_holders: bool) -> bool {
        let allowance_bytes = first_bytes + self.raise_bytes as usize;
        let is_lazy =
            || self.has_ridden || has_many_holders || (1..=allowance_bytes / LAZY_MESSAGES).contains(&bytes);
        owed_bytes >= allowance_bytes / 4 && (owed_bytes > allowance_bytes / 2 || !is_lazy())
    }

    /// Adds `bytes` to what is owed, if that is all that [freeing](Incoming::free_credit) them would do.
    #[inline(always)]
    pub(super) fn try_book(&mut self, bytes: usize, first_bytes: usize) -> bool {
        let owed_bytes = self.owed_bytes as usize + bytes;
        let is_all = self.recalled_bytes == 0 && !self.is_due([owed_bytes, bytes], first_bytes, false);
        if is_all {
            self.owed_bytes = owed_bytes as u32;
        }
        is_all
    }
}

impl<M: Clone> Incoming<M> {
    /// Takes note that `bytes` of a sender's credit is no longer in use.
    #[inline(always)]
    pub(super) fn free_credit<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
        bytes: usize,
    ) {
        let inbox = self.inboxes.entry(source);
        let bytes = bytes as u32;
        let repaid_bytes = bytes.min(inbox.recalled_bytes);
        inbox.recalled_bytes -= repaid_bytes;
        inbox.owed_bytes += bytes - repaid_bytes;
        let has_many_holders = self.holders.len() >= MANY_HOLDERS;
        if inbox.is_due([inbox.owed_bytes as usize, bytes as usize], self.first_bytes, has_many_holders) {
            self.pay_in_turn(worker, peer_table, source);
        }
        self.reserve_bytes += repaid_bytes as usize;
    }

    #[inline(never)]
    fn pay_in_turn<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
    ) {
        if self.may_defer(source) {
            return;
        }
        if self.window.has_room(worker, peer_table) {
            self.pay(worker, peer_table, source);
        } else {
            self.unpaid.insert(source);
        }
    }

    /// Hands over the credit that `source` is owed, for a message to it to carry.
    pub fn take_owed_credit(&mut self, source: Rank) -> usize {
        if self.inboxes.get(source) == Inbox::default() {
            return 0;
        }
        self.unpaid.remove(source);
        let inbox = self.inbox(source);
        inbox.has_ridden = true;
        std::mem::take(&mut inbox.owed_bytes) as usize
    }

    pub(super) fn resume_paying<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
    ) {
        while let Some(source) = self.unpaid.first().filter(|_| self.window.has_room(worker, peer_table)) {
            self.pay(worker, peer_table, source);
        }
    }

    /// Whether returning credit to `source` can wait. Most of a flood's senders have no more to send, and paying each
    /// would mean connecting to it again. One that runs out of credit says that it holds, and is paid then.
    fn may_defer(&self, source: Rank) -> bool {
        self.first_bytes < DEFERRED_BYTES
            && self.unexpected.is_flooded()
            && !self.raised.contains(&source)
            && !self.holders.contains(source)
    }

    fn allowance_bytes(&mut self, source: Rank) -> usize {
        self.first_bytes + self.inbox(source).raise_bytes as usize
    }

    fn pay<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
    ) {
        // It may be owed nothing any more, if its credit has been recalled.
        self.unpaid.remove(source);
        let (bytes, allowance_bytes) = (self.take_owed_credit(source), self.allowance_bytes(source));
        self.inbox(source).has_ridden = false;
        self.window.tell(worker, peer_table, source, FromReceiver::Credit { bytes, allowance_bytes });
    }

    /// Lets the next messages of a sender come without waiting if they are like one of `bytes`: whole, or with their heads.
    /// Credit takes an exchange to come back, so that takes room for two.
    pub(super) fn make_room_for<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (source, bytes): (Rank, usize),
        was_expected: bool,
    ) {
        let cost_bytes = eager_cost_bytes(if bytes <= WITH_RTS_BYTES { bytes } else { HEAD_BYTES });
        self.raise_allowance(worker, peer_table, (source, 2 * cost_bytes), was_expected);
        // The longest leave no room for what is owed.
        let owed_bytes = self.inbox(source).owed_bytes as usize;
        if bytes > FAR_EAGER_BYTES
            && (1..=owed_bytes)
                .contains(&(cost_bytes + owed_bytes).saturating_sub(self.allowance_bytes(source)))
        {
            self.pay_in_turn(worker, peer_table, source);
        }
    }

    /// Raises the allowance of a sender that has run out of credit: step by step, unless it is one of a flood.
    pub(super) fn relieve_holder<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
    ) {
        let is_expected = self.expects(source);
        let wanted_bytes = if is_expected && !self.unexpected.is_flooded() {
            2 * self.allowance_bytes(source)
        } else {
            RAISED_ALLOWANCE_BYTES
        };
        self.raise_allowance(worker, peer_table, (source, wanted_bytes), is_expected);
    }

    fn raise_allowance<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (source, wanted_bytes): (Rank, usize),
        is_expected: bool,
    ) {
        let wanted_bytes = wanted_bytes.clamp(LEAST_RAISED_BYTES, RAISED_ALLOWANCE_BYTES);
        let more_bytes = wanted_bytes.saturating_sub(self.allowance_bytes(source));
        if (1..=self.grantable_bytes(is_expected)).contains(&more_bytes) {
            self.reserve_bytes -= more_bytes;
            self.raised.insert(source);
            let inbox = self.inbox(source);
            inbox.raise_bytes += more_bytes as u32;
            inbox.owed_bytes += more_bytes as u32;
            self.pay(worker, peer_table, source);
        } else if more_bytes > 0
            && self.holders.contains(source)
            && let Some(&idle) = self.raised.iter().find(|&&rank| self.is_drained(rank))
        {
            self.lower_allowance(worker, peer_table, idle);
        }
    }

    /// Raises the allowance of a sender that can do without, if that leaves enough of the reserve for others. Each of its
    /// messages of `bytes` would otherwise make a frame of credit due.
    #[inline(never)]
    pub(super) fn raise_allowance_if_ample<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (source, bytes): (Rank, usize),
    ) {
        if self.grantable_bytes(true) >= KEPT_RESERVE_BYTES + RAISED_ALLOWANCE_BYTES {
            self.raise_allowance(worker, peer_table, (source, 8 * eager_cost_bytes(bytes)), true);
        }
    }

    /// Lends credit for the messages with `tag` that a sender holds, one of which has had to be asked for. Each would
    /// otherwise take two round trips. Like recalled credit, the loan goes back to the reserve as it is freed.
    #[cold]
    pub(super) fn lend<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
        tag: Tag,
    ) {
        let bytes = RAISED_ALLOWANCE_BYTES;
        if self.grantable_bytes(false) >= KEPT_RESERVE_BYTES + bytes
            && self.holders.contains(source)
            && (self.inbox(source).recalled_bytes as usize) < bytes
        {
            self.reserve_bytes -= bytes;
            self.inbox(source).recalled_bytes += bytes as u32;
            peer_table.tell(worker, source, Frame::Receiver(FromReceiver::Loan { tag, bytes }));
        }
    }

    /// How much of the reserve may be granted now. In the largest communicators a flood takes most of what a rank may
    /// hold. So there most of the reserve is granted only while the receiver keeps up: with all senders, or with the one
    /// whose message `is_expected`.
    fn grantable_bytes(&self, is_expected: bool) -> usize {
        let keeps_up = self.unexpected.len() <= 1 || is_expected && !self.unexpected.is_flooded();
        let is_behind = self.first_bytes < SPARING_ALLOWANCE_BYTES && !keeps_up;
        self.reserve_bytes.saturating_sub(if is_behind { SPARED_BYTES } else { 0 })
    }

    /// Whether `source` has no held or unexpected messages. Credit that is recalled any sooner is stuck in messages
    /// that wildcards no longer prefer.
    fn is_drained(&self, source: Rank) -> bool {
        !self.holders.contains(source)
            && self.unexpected.range((source, 0)..=(source, u64::MAX)).next().is_none()
    }

    /// Recalls a sender's share of the reserve. The sender answers with a refund of what it has beyond the new
    /// allowance. The rest is in its messages.
    fn lower_allowance<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
    ) {
        self.raised.remove(&source);
        let inbox = self.inbox(source);
        inbox.recalled_bytes += std::mem::take(&mut inbox.raise_bytes);
        let owed_bytes = std::mem::take(&mut inbox.owed_bytes);
        self.pay(worker, peer_table, source);
        self.free_credit(worker, peer_table, source, owed_bytes as usize);
    }

    /// Finds a message for a wildcard among the senders that have a share of the reserve. While senders queue for the
    /// reserve, their messages cost a round trip each, and those of the others none.
    pub(super) fn find_raised(&self, pattern: Pattern) -> Option<(Rank, u64)> {
        let is_contended = self.holders.len() > self.raised.len() && !self.raised.is_empty();
        if !is_contended || pattern != (Pattern { source: None, tag: None }) || self.raised_run >= RAISED_RUN
        {
            return None;
        }
        self.raised.iter().find_map(|&source| self.find(Pattern { source: Some(source), tag: None }))
    }
}
