//! Who sends how much to whom, in the collectives whose counts only the two ends know.

use std::sync::Arc;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::{Call, CountExchange, Counts, Discord, Flow, Layout, Machine, Plan, Rank};

/// The size of every block of a call.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// Which pairs have blocks.
    pub flow: Flow,
    /// By sender and receiver. Zero outside the flow.
    pub bytes: Vec<Vec<usize>>,
}

impl Traffic {
    /// Blocks of the sizes that `bytes` gives for a sender and a receiver.
    pub fn new(flow: Flow, size: usize, mut bytes: impl FnMut(Rank, Rank) -> usize) -> Self {
        let flows = |from, to| flow.senders(size).contains(&from) && flow.receivers(size).contains(&to);
        let row = |from| (0..size).map(|to| if flows(from, to) { bytes(from, to) } else { 0 }).collect();
        Self { flow, bytes: (0..size).map(row).collect() }
    }

    /// Any flow, with blocks that are even, ragged, sparse, all empty, or mostly a few ranks'. A rank has up to
    /// about `rank_bytes`.
    pub fn random(size: usize, rank_bytes: usize, rng: &mut Rng) -> Self {
        let root = rng.usize(..size);
        let flow = [Flow::AllToAll, Flow::AllToAll, Flow::To(root), Flow::From(root)][rng.usize(..4)];
        let (pattern, block_bytes) = (rng.usize(..11), 1 + ((rank_bytes / size) >> rng.usize(..3).pow(3)));
        let is_heavy: Vec<_> = (0..size).map(|rank| rank == root || rng.usize(..10) == 0).collect();
        Self::new(flow, size, |from, to| match pattern / 2 {
            0 => block_bytes,
            1 => rng.usize(..2 * block_bytes),
            2 if rng.usize(..size) < 2 => rng.usize(..block_bytes * size),
            3 => rng.usize(..block_bytes) * if is_heavy[from] { 8 } else { pattern % 2 },
            4 => rng.usize(..block_bytes) * if is_heavy[to] { 8 } else { pattern % 2 },
            _ => 0,
        })
    }

    /// What `rank` calls.
    pub fn call(&self, rank: Rank) -> Call {
        call(self.flow, self.bytes.len(), rank, |from, to| self.bytes[from][to])
    }

    /// What `rank` must get, given what every rank brought.
    pub fn output(&self, inputs: &[Vec<u8>], rank: Rank) -> Vec<u8> {
        let block =
            |from: Rank| &inputs[from][self.bytes[from][..rank].iter().sum()..][..self.bytes[from][rank]];
        (0..inputs.len()).flat_map(block).copied().collect()
    }
}

/// What `rank` of `size` calls, given the size of the block for each sender and receiver.
pub fn call(flow: Flow, size: usize, rank: Rank, bytes: impl Fn(Rank, Rank) -> usize) -> Call {
    let (senders, receivers) = (flow.senders(size), flow.receivers(size));
    let sent = receivers.clone().filter(|_| senders.contains(&rank)).map(|to| bytes(rank, to));
    let received = senders.clone().filter(|_| receivers.contains(&rank)).map(|from| bytes(from, rank));
    Call::vector_coll(flow, sent.chain(received).collect())
}

/// The same call, with only its filled blocks [listed](Counts::listed).
pub fn listed(call: &Call) -> Call {
    let sizes = call.counts.filled().map(|block| (block, call.counts.bytes(block))).collect();
    Call { counts: Counts::listed(call.counts.blocks(), &sizes), ..call.clone() }
}

/// Every rank's plan, if the ranks of its node have few enough blocks to list them.
pub fn plans_from_listings(layout: &Arc<Layout>, calls: &[Call], machine: &Machine) -> Vec<Option<Plan>> {
    let plan = |rank| {
        let exchange = |rank| CountExchange::new(layout, &calls[rank], rank, machine);
        let ranks = || layout.ranks_on(layout.node_of(rank));
        let most_blocks = ranks().map(|rank| calls[rank].counts.filled_blocks()).max()?;
        let listing = |rank| exchange(rank).listing(most_blocks, machine.fetch_bytes_per_ms > 0);
        let listings = transposed(ranks().map(listing).collect::<Option<_>>()?);
        Some(exchange(rank).plan_from_listings(&listings[layout.local_of(rank)]).expect("the counts match"))
    };
    (0..layout.size()).map(plan).collect()
}

/// Every rank's plan. The all-to-alls of each node's tally, which are proved elsewhere, are done here by hand.
pub fn plans(layout: &Arc<Layout>, calls: &[Call], machine: &Machine) -> Result<Vec<Plan>, Discord> {
    let tallies = || (0..layout.size()).map(|rank| CountExchange::new(layout, &calls[rank], rank, machine));
    let summaries: Option<Vec<_>> = tallies().map(|tally| tally.summary()).collect();
    if let Some(summaries) = summaries.filter(|summaries| CountExchange::packs(summaries)) {
        return tallies().map(|tally| tally.packed_plan(&summaries)).collect();
    }
    let of_node = |node| {
        let tallies: Vec<_> = layout
            .ranks_on(node)
            .map(|rank| CountExchange::new(layout, &calls[rank], rank, machine))
            .collect();
        let slices = transposed(tallies.iter().map(CountExchange::entries).collect());
        let add_up =
            |(tally, slices): (&CountExchange, Vec<_>)| tally.add_up(&slices, machine.fetch_bytes_per_ms > 0);
        let sums = transposed(tallies.iter().zip(slices).map(add_up).collect());
        layout
            .ranks_on(node)
            .zip(tallies)
            .zip(sums)
            .map(|((rank, tally), sums)| Ok((rank, tally.plan(&sums)?)))
    };
    let mut plans: Vec<_> =
        (0..layout.nodes()).into_par_iter().flat_map_iter(of_node).collect::<Result<_, _>>()?;
    plans.sort_by_key(|&(rank, _)| rank);
    Ok(plans.into_iter().map(|(_, plan)| plan).collect())
}

fn transposed(rows: Vec<Vec<u64>>) -> Vec<Vec<u64>> {
    let words = rows[0].len() / rows.len();
    let column = |index| rows.iter().flat_map(|row| &row[index * words..][..words]).copied().collect();
    (0..rows.len()).map(column).collect()
}
