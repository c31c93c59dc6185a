//! What each rank brings to a call, and what it must have in the end. No other part of the checker knows one
//! collective from another.
//!
//! Both are functions of an offset, and are never stored. Collectives that only move data have a single term: all
//! inputs end to end. Ranks and their blocks are taken by sorted rank, so that what one node has for another is a few
//! pieces however the ranks are placed.

use std::sync::Mutex;

use shoal_plan::{Call, Collective, Layout, Rank};

use super::algebra::{Algebra, Terms};
use super::extent::Extent;
use super::symbol::{Symbol, Term, Value};
use super::vector::VectorColl;
use super::{Breach, require};

pub struct Meaning<'a> {
    pub layout: &'a Layout,
    call: Call,
    /// Set for a vector collective, where each rank has counts of its own. It then replaces the logic of blocks here.
    vector_coll: Option<VectorColl<'a>>,
    sorted_ranks: Vec<usize>,
    terms: Mutex<Terms>,
    /// The reference tree over all ranks.
    reference: Term,
    /// In a scan, the reference tree over the ranks up to each.
    prefixes: Vec<Term>,
}

impl<'a> Meaning<'a> {
    pub fn new(layout: &'a Layout, calls: &'a [Call]) -> Self {
        let call = calls[0].clone();
        let vector_coll = match call.collective {
            Collective::VectorColl(flow) => Some(VectorColl::new(flow, calls)),
            _ => None,
        };
        let mut terms = Terms::new(layout.size());
        let reference = terms.reference_tree(0, layout.size());
        let scanned = if matches!(call.collective, Collective::Scan { .. }) { layout.size() } else { 0 };
        let prefixes = (0..scanned).map(|rank| terms.reference_tree(0, rank + 1)).collect();
        let sorted_ranks = (0..layout.size()).map(|rank| layout.sorted_rank_of(rank)).collect();
        Self { layout, call, vector_coll, sorted_ranks, terms: Mutex::new(terms), reference, prefixes }
    }

    pub fn algebra(&self) -> Algebra<'_> {
        Algebra::new(&self.terms, self.call.collective.reduction())
    }

    /// Part of the data that `rank` brings.
    pub fn contribution(&self, rank: Rank, extent: Extent) -> Value {
        if let Some(vector_coll) = &self.vector_coll {
            return vector_coll.contribution(rank, extent);
        }
        self.by_blocks(extent, |block| match self.call.collective {
            collective if collective.reduction().is_some() => {
                Symbol { term: rank as Term, canonical: false, position: 0 }
            }
            Collective::Alltoall => self.block(rank, self.sorted_ranks[block]),
            Collective::Scatter { .. } => moved(block * self.call.bytes),
            Collective::Allgatherv => moved(self.call.counts.range(rank).start),
            _ => self.block(rank, 0),
        })
    }

    /// Part of what `rank`'s output must be.
    pub fn result(&self, rank: Rank, extent: Extent) -> Value {
        if let Some(vector_coll) = &self.vector_coll {
            return vector_coll.result(rank, extent);
        }
        let reduced = |term| Symbol { term, canonical: true, position: 0 };
        match self.call.collective {
            Collective::ReduceScatter(_) => self.scattered_result(rank, extent, reduced(self.reference)),
            Collective::Scan { is_exclusive: true, .. } if rank == 0 => self.contribution(rank, extent),
            collective => self.by_blocks(extent, |block| match collective {
                Collective::Reduce { .. } | Collective::Allreduce(_) => reduced(self.reference),
                Collective::Scan { is_exclusive, .. } => {
                    reduced(self.prefixes[rank - usize::from(is_exclusive)])
                }
                Collective::Broadcast { root } => self.block(root, 0),
                Collective::Alltoall => self.block(block, self.sorted_ranks[rank]),
                Collective::Scatter { .. } => moved(rank * self.call.bytes),
                Collective::Allgatherv => moved(0),
                _ => self.block(block, 0),
            }),
        }
    }

    /// A rank's block of the reduction. In place, the rest of its input follows, untouched.
    fn scattered_result(&self, rank: Rank, extent: Extent, whole: Symbol) -> Value {
        let (mut value, block) = (Value::default(), self.call.block(rank, self.sorted_ranks.len()));
        for row in extent.ranges() {
            let edge = block.len().clamp(row.start, row.end);
            value.push(whole + (block.start + row.start), edge - row.start);
            value.push(Symbol { term: rank as Term, canonical: false, position: edge }, row.end - edge);
        }
        value
    }

    /// What `rank`'s output holds before its call, and where.
    pub fn preset(&self, rank: Rank, call: &Call) -> Option<(usize, Value)> {
        let bytes = call.contribution_bytes(rank, self.sorted_ranks.len());
        let offset = call.offset_in_output(rank, self.sorted_ranks.len()).filter(|_| bytes > 0)?;
        Some((offset, self.contribution(rank, Extent::run(0, bytes))))
    }

    /// Compares what lies at `offset` in `rank`'s output with the result.
    pub fn verify(
        &self,
        rank: Rank,
        mut offset: usize,
        value: &Value,
        algebra: &mut Algebra,
    ) -> Result<(), Breach> {
        for (found, wanted, bytes) in value.zip(&self.result(rank, Extent::run(offset, value.bytes()))) {
            require!(
                algebra.serves_for(found, wanted),
                WrongResult,
                "byte {offset} of the output is {}, not {}",
                self.name(found),
                self.name(wanted)
            );
            offset += bytes;
        }
        Ok(())
    }

    /// Part of a buffer, given the first symbol of each of its blocks.
    fn by_blocks(&self, extent: Extent, first_of: impl Fn(usize) -> Symbol) -> Value {
        let (mut value, block_bytes) = (Value::with_capacity(extent.count), self.call.bytes);
        for row in extent.ranges().filter(|row| !row.is_empty()) {
            let (mut block, mut within, mut left_bytes) =
                (row.start / block_bytes, row.start % block_bytes, row.len());
            while left_bytes > 0 {
                let bytes = left_bytes.min(block_bytes - within);
                value.push(first_of(block) + within, bytes);
                (block, within, left_bytes) = (block + 1, 0, left_bytes - bytes);
            }
        }
        value
    }

    /// How many blocks a rank brings.
    fn blocks(&self) -> usize {
        if self.call.collective == Collective::Alltoall { self.sorted_ranks.len() } else { 1 }
    }

    fn block(&self, from: Rank, index: usize) -> Symbol {
        moved((self.sorted_ranks[from] * self.blocks() + index) * self.call.bytes)
    }

    fn name(&self, symbol: Symbol) -> String {
        if let Some(vector_coll) = &self.vector_coll {
            return vector_coll.name(symbol);
        }
        if self.call.collective.reduction().is_some() {
            return self.algebra().name(symbol);
        }
        if matches!(self.call.collective, Collective::Scatter { .. } | Collective::Allgatherv) {
            return format!("byte {} of all the blocks", symbol.position);
        }
        let (block, within) = (symbol.position / self.call.bytes, symbol.position % self.call.bytes);
        let [from, to] = [block / self.blocks(), block % self.blocks()]
            .map(|sorted_rank| self.layout.rank_at_sorted(sorted_rank));
        format!("byte {} of rank {from}'s input", to * self.call.bytes + within)
    }
}

/// A byte of the single term of a collective that only moves data.
fn moved(position: usize) -> Symbol {
    Symbol { term: 0, canonical: false, position }
}
