//! What each rank brings to a call, and what it must have in the end. No other part of the checker knows one
//! collective from another.
//!
//! Both are functions of an offset, and are never stored. Collectives that only move data have a single term: all
//! inputs end to end. Ranks and their blocks are taken by seat, so that what one node has for another is a few pieces
//! however the ranks are placed.

use std::sync::Mutex;

use shoal_plan::{Call, Collective, Layout, Rank};

use super::algebra::{Algebra, Terms};
use super::extent::Extent;
use super::symbol::{Symbol, Term, Value};
use super::uneven::Uneven;
use super::{Breach, require};

pub struct Meaning<'a> {
    pub layout: &'a Layout,
    call: Call,
    /// Where each rank has counts of its own, it stands in for all that speaks of blocks.
    uneven: Option<Uneven<'a>>,
    seats: Vec<usize>,
    terms: Mutex<Terms>,
    /// The reference tree over all ranks.
    reference: Term,
}

impl<'a> Meaning<'a> {
    pub fn new(layout: &'a Layout, calls: &'a [Call]) -> Self {
        let call = calls[0].clone();
        let uneven = match call.collective {
            Collective::Uneven(flow) => Some(Uneven::new(flow, calls)),
            _ => None,
        };
        let mut terms = Terms::new(layout.size());
        let reference = terms.reference_tree(0, layout.size());
        let seats = (0..layout.size()).map(|rank| layout.seat_of(rank)).collect();
        Self { layout, call, uneven, seats, terms: Mutex::new(terms), reference }
    }

    pub fn algebra(&self) -> Algebra<'_> {
        Algebra::new(&self.terms, self.call.collective.reduction())
    }

    /// Part of the data that `rank` brings.
    pub fn contribution(&self, rank: Rank, extent: Extent) -> Value {
        if let Some(uneven) = &self.uneven {
            return uneven.contribution(rank, extent);
        }
        self.by_blocks(extent, |block| match self.call.collective {
            Collective::Reduce { .. } | Collective::Allreduce(_) => {
                Symbol { term: rank as Term, canonical: false, position: 0 }
            }
            Collective::Alltoall => self.block(rank, self.seats[block]),
            _ => self.block(rank, 0),
        })
    }

    /// Part of what `rank`'s output must be.
    pub fn result(&self, rank: Rank, extent: Extent) -> Value {
        if let Some(uneven) = &self.uneven {
            return uneven.result(rank, extent);
        }
        self.by_blocks(extent, |block| match self.call.collective {
            Collective::Reduce { .. } | Collective::Allreduce(_) => {
                Symbol { term: self.reference, canonical: true, position: 0 }
            }
            Collective::Broadcast { root } => self.block(root, 0),
            Collective::Alltoall => self.block(block, self.seats[rank]),
            _ => self.block(block, 0),
        })
    }

    /// What `rank`'s output holds before its call, and where.
    pub fn preset(&self, rank: Rank, call: &Call) -> Option<(usize, Value)> {
        let offset = match call.collective {
            Collective::Broadcast { root } => (root == rank).then_some(0)?,
            _ if !call.in_place => return None,
            Collective::Allgather => rank * call.bytes,
            _ => 0,
        };
        Some((offset, self.contribution(rank, Extent::run(0, self.blocks() * call.bytes))))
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
        if self.call.collective == Collective::Alltoall { self.seats.len() } else { 1 }
    }

    fn block(&self, from: Rank, index: usize) -> Symbol {
        Symbol {
            term: 0,
            canonical: false,
            position: (self.seats[from] * self.blocks() + index) * self.call.bytes,
        }
    }

    fn name(&self, symbol: Symbol) -> String {
        if let Some(uneven) = &self.uneven {
            return uneven.name(symbol);
        }
        if self.call.collective.reduction().is_some() {
            return self.algebra().name(symbol);
        }
        let (block, within) = (symbol.position / self.call.bytes, symbol.position % self.call.bytes);
        let [from, to] =
            [block / self.blocks(), block % self.blocks()].map(|seat| self.layout.rank_in_seat(seat));
        format!("byte {} of rank {from}'s input", to * self.call.bytes + within)
    }
}
