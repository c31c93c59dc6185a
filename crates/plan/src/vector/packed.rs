//! Short blocks among the ranks of one node, for which no counts are added up.
//!
//! Each rank tells all the others, in one [`Summary`], whom it has blocks for and how long the longest is. It packs its
//! blocks that far apart, so a receiver finds its own by counting the receivers before it:
//!
//! ```text
//! rank 2 has 5 bytes for rank 0, 9 for rank 3 and 1 for rank 4
//! receivers 0b11001, longest 9      | for 0 . . . . | for 3           | for 4 . . . . |
//! ```

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::count_exchange::{CountExchange, Discord, digest};
use super::single_copy::LEAST_EXPOSED_BYTES;
use crate::builder::{PlanBuilder, await_one, copy};
use crate::limits::{LINE_BYTES, RING_BYTES};
use crate::{Lane, Plan, Space, Step, Strand};

/// The most that a rank packs. More would leave the cache before it is read, and goes through a [ring](super::local).
const PACKED_BYTES: usize = 128 << 10;

const PACKED: usize = 1;

/// What a rank tells the others of its counts.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Summary {
    /// A bit for each other rank that it has a block for.
    receivers: u64,
    longest_bytes: u64,
    /// The digests of the blocks that it sends, less those of the blocks that it expects. They sum to zero if all counts agree.
    balance: u64,
}

impl Summary {
    fn stride(&self) -> usize {
        (self.longest_bytes as usize).next_multiple_of(LINE_BYTES)
    }

    /// Where the block for rank `to` lies among those that are packed, if there is one with room for `bytes`.
    fn offset(&self, to: usize, bytes: usize) -> Option<usize> {
        let earlier = (self.receivers & ((1 << to) - 1)).count_ones() as usize;
        (self.receivers >> to & 1 == 1 && bytes as u64 <= self.longest_bytes).then(|| earlier * self.stride())
    }

    /// `None` if its blocks are too long to be packed.
    fn packed_bytes(&self) -> Option<usize> {
        (self.longest_bytes <= LEAST_EXPOSED_BYTES as u64)
            .then(|| self.receivers.count_ones() as usize * self.stride())
    }
}

impl CountExchange {
    /// This rank's summary, if the communicator is one node and has a bit in a word for each rank.
    pub fn summary(&self) -> Option<Summary> {
        let PlanBuilder { ref layout, rank, locals, .. } = self.builder;
        if layout.nodes() > 1 || locals > u64::BITS as usize {
            return None;
        }
        let mut summary = Summary::default();
        for peer in 0..locals {
            if let Some(block) = self.sent(peer).filter(|block| !block.is_empty()) {
                summary.balance = summary.balance.wrapping_add(digest(rank, peer, block.len()));
                if peer != rank {
                    summary.receivers |= 1 << peer;
                    summary.longest_bytes = summary.longest_bytes.max(block.len() as u64);
                }
            }
            if let Some(block) = self.received(peer).filter(|block| !block.is_empty()) {
                summary.balance = summary.balance.wrapping_sub(digest(peer, rank, block.len()));
            }
        }
        Some(summary)
    }

    /// Whether the call is packed, given every rank's summary. If not, its counts must be added up, which also finds any that
    /// disagree.
    pub fn packs(summaries: &[Summary]) -> bool {
        let most_bytes = PACKED_BYTES.min(RING_BYTES / summaries.len());
        summaries.iter().all(|summary| summary.packed_bytes().is_some_and(|bytes| bytes <= most_bytes))
            && summaries.iter().fold(0, |sum: u64, summary| sum.wrapping_add(summary.balance)) == 0
    }

    /// This rank's plan for a call that [is packed](Self::packs).
    pub fn packed_plan(&self, summaries: &[Summary]) -> Result<Plan, Discord> {
        let (mut builder, mut steps) = (self.builder.clone(), Vec::new());
        let PlanBuilder { rank, locals, .. } = builder;
        let senders = self.flow.senders(locals);
        // Calls with like counts use the same pages.
        let area_bytes =
            summaries.iter().filter_map(Summary::packed_bytes).max().unwrap_or(0).next_power_of_two();
        let areas = builder.ring(senders.len(), area_bytes);
        // Where memory is at stake, the digests alone are not trusted.
        let place = |from: usize, to, bytes| {
            let offset = summaries[from].offset(to, bytes).ok_or(Discord)?;
            Ok(areas.slot(from - senders.start) + offset)
        };
        let others = || (1..locals).map(|shift| (rank + shift) % locals);
        for (to, block) in others().filter_map(|to| Some((to, self.sent(to).filter(|it| !it.is_empty())?))) {
            copy(&mut steps, Space::Input.at(block.start), place(rank, to, block.len())?, block.len());
        }
        steps.push(Step::Signal { mark: PACKED });
        let [sent, received] = [self.sent(rank), self.received(rank)].map(Option::unwrap_or_default);
        if sent.len() != received.len() {
            return Err(Discord);
        }
        copy(&mut steps, Space::Input.at(sent.start), Space::Output.at(received.start), sent.len());
        for (from, block) in
            others().filter_map(|from| Some((from, self.received(from).filter(|it| !it.is_empty())?)))
        {
            steps.push(await_one(from, 0, PACKED));
            copy(&mut steps, place(from, rank, block.len())?, Space::Output.at(block.start), block.len());
        }
        steps.push(builder.await_all(0, PACKED));
        Ok(builder.plan(Lane::Bulk, vec![Strand::once(steps)]))
    }
}
