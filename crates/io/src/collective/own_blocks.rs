//! Finding out that each node's data lies apart from the others', so that none of it need cross the network.
//!
//! A node often holds whole rows of a field. Its ranks' runs are short, but together they fill a few long *stretches* of the
//! file. Those are then cut into blocks, which a few of the node's own ranks take in turn. With ranks a, b on one node and c, d on another:
//!
//! ```text
//! file          abab.bab cdcdcd.d abababab cdc.cdcd
//! first node    00001111          00001111              which of its aggregators has each block
//! ```

use std::ops::Range;

use shoal::Rank;
use shoal_os::scope;

use super::domains::{Share, Turn, take_before};
use super::routes::{Routes, cut};
use crate::access::{Access, Direction};
use crate::consensus::{Consensus, NOTHING};
use crate::error::Result;
use crate::hints::Tuning;
use crate::limits::{
    GAPS_PER_BLOCK, MAX_STRETCHES, OVERLAP_PROBES, OWN_AGGREGATORS, PROBES_PER_OVERLAP, STRETCHES_PER_BLOCK,
};
use crate::view::View;

/// The offsets at which a stretch starts and ends.
type Stretch = [u64; 2];

/// A node's blocks, and what one of its ranks has yet to move.
pub struct OwnBlocks<'a> {
    /// What is left of the node's stretches, the last one first.
    stretches: Vec<Stretch>,
    block_bytes: u64,
    stripe_bytes: u64,
    pub aggregators: usize,
    view: &'a View,
    positions: Range<u64>,
}

impl<'a> OwnBlocks<'a> {
    /// Collective. `None` on all ranks if the nodes' stretches are short, or overlap. `span` is that of all ranks.
    pub fn find(
        consensus: &Consensus,
        tuning: Tuning,
        span: &Range<u64>,
        (access, positions): (&'a Access, Range<u64>),
    ) -> Result<Option<Self>> {
        let (comm, view) = (consensus.comm, &*access.view);
        let layout = comm.group().layout();
        // Writers that share a stripe take its lock from each other.
        let unshared_bytes = if access.direction() == Direction::Write { tuning.stripe_bytes } else { 1 };
        let least_bytes = unshared_bytes.max(tuning.block_bytes / STRETCHES_PER_BLOCK);
        let nodes = layout.nodes() as u64;
        if tuning.aggregators < nodes || (span.end - span.start) / nodes < least_bytes {
            return Ok(None);
        }

        let (routes, locals) = (Routes::new(comm, 0), layout.locals(layout.node_of(comm.rank())));
        let gap_bytes = tuning.block_bytes / GAPS_PER_BLOCK;
        let own = stretches_of(view, positions.clone(), gap_bytes, MAX_STRETCHES / locals);
        let mut stretches = gather(&routes, own.as_deref().unwrap_or_default())?;
        stretches.sort_unstable();
        stretches.dedup_by(|next, last| join(last, *next, gap_bytes));

        let mut tally = [0; 3 + OVERLAP_PROBES];
        let bytes = stretches.iter().map(|[start, end]| end - start).sum();
        tally[..3].copy_from_slice(&[own.is_none().into(), stretches.len() as u64, bytes]);
        for (hits, offset) in tally[3..].iter_mut().zip(probes(span)) {
            let nearest = stretches.get(stretches.partition_point(|&[_, end]| end <= offset));
            *hits = nearest.is_some_and(|&[start, _]| start <= offset).into();
        }
        let [overflows, count, bytes, hits @ ..] = consensus.sums(tally)?;
        let covered = hits.iter().filter(|&&nodes| nodes > 0).count() as u64;
        let overlaps = hits.iter().sum::<u64>() - covered;
        if overflows > 0 || bytes < count * least_bytes || overlaps * PROBES_PER_OVERLAP >= covered {
            return Ok(None);
        }

        let mut stretches = spread(&routes, &stretches)?;
        stretches.reverse();
        let aggregators = locals.min(OWN_AGGREGATORS);
        let stripe_bytes = tuning.stripe_bytes;
        let block_bytes = tuning.block_bytes.div_ceil(aggregators as u64).next_multiple_of(stripe_bytes);
        Ok(Some(Self { stretches, block_bytes, stripe_bytes, aggregators, view, positions }))
    }

    /// Gives each aggregator its next block. No round may be skipped.
    pub fn take_round(&mut self, round: u64, own_domain: Option<usize>) -> Turn {
        let (mut shares, mut own_block_start) = (Vec::new(), 0);
        for domain in 0..self.aggregators {
            let Some([block_start, end]) = self.take_block() else { break };
            let positions = take_before(end, self.view, &mut self.positions);
            if !positions.is_empty() {
                shares.push(Share { domain, block_start, positions });
            }
            if Some(domain) == own_domain {
                own_block_start = block_start;
            }
        }
        Turn {
            shares,
            own_block_start,
            next_round: if self.positions.is_empty() { NOTHING } else { round + 1 },
        }
    }

    fn take_block(&mut self) -> Option<Stretch> {
        let [start, end] = self.stretches.last_mut()?;
        let limit = *start - *start % self.stripe_bytes + self.block_bytes;
        if limit < *end { Some([std::mem::replace(start, limit), limit]) } else { self.stretches.pop() }
    }
}

/// Extends `last` over `next`, if that starts within `gap_bytes` of its end.
fn join(last: &mut Stretch, [start, end]: Stretch, gap_bytes: u64) -> bool {
    let is_near = start <= last[1] + gap_bytes;
    if is_near {
        last[1] = last[1].max(end);
    }
    is_near
}

/// One rank's stretches, unless it has more than `most`.
fn stretches_of(view: &View, positions: Range<u64>, gap_bytes: u64, most: usize) -> Option<Vec<Stretch>> {
    let mut stretches: Vec<Stretch> = Vec::new();
    view.walk(positions, |runs| {
        let is_close = runs.count > 1 && runs.stride as u64 <= runs.bytes as u64 + gap_bytes;
        let (count, bytes) = match is_close {
            true => (1, (runs.count - 1) * runs.stride as usize + runs.bytes),
            false => (runs.count, runs.bytes),
        };
        for start in runs.addresses().take(count) {
            let next = [start as u64, (start + bytes) as u64];
            if stretches.len() > most {
                break;
            } else if !stretches.last_mut().is_some_and(|last| join(last, next, gap_bytes)) {
                stretches.push(next);
            }
        }
    });
    (stretches.len() <= most).then_some(stretches)
}

/// Offsets all over `span`. Steps of the golden ratio fall in with no period of a view.
fn probes(span: &Range<u64>) -> impl Iterator<Item = u64> {
    let fractions = (1..).map(|index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    fractions
        .map(|part| span.start + ((u128::from(part) * u128::from(span.end - span.start)) >> u64::BITS) as u64)
}

/// Collective. Gives each leader the stretches of all its node's ranks.
fn gather(routes: &Routes, own: &[Stretch]) -> Result<Vec<Stretch>> {
    pass(routes, (own, &[routes.leader]), &routes.locals)
}

/// Collective. Gives each rank its leader's stretches.
fn spread(routes: &Routes, own: &[Stretch]) -> Result<Vec<Stretch>> {
    pass(routes, (own, &routes.locals), &[routes.leader])
}

/// Sends a list to each receiver, and returns the senders' lists, end to end.
fn pass(routes: &Routes, (sent, receivers): (&[Stretch], &[Rank]), senders: &[Rank]) -> Result<Vec<Stretch>> {
    let (own_bytes, mut sizes) = ([size_of_val(sent)], vec![0; senders.len()]);
    let to_all = |region: shoal_os::Region| receivers.iter().map(|&peer| (peer, region.clone())).collect();
    scope(|scope| {
        let each = senders.iter().map(|&peer| (peer, size_of::<usize>()));
        routes.exchange(to_all(scope.borrow(&own_bytes)), cut(&scope.borrow_mut(&mut sizes), each))
    })?;
    let mut received = vec![[0; 2]; sizes.iter().sum::<usize>() / size_of::<Stretch>()];
    scope(|scope| {
        let each = senders.iter().copied().zip(sizes);
        routes.exchange(to_all(scope.borrow(sent)), cut(&scope.borrow_mut(&mut received), each))
    })?;
    Ok(received)
}
