//! The ranks that are known to have started. Unlike a clock, this travels with messages too.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use shoal_plan::Rank;

#[derive(Clone)]
pub enum Started {
    Some(Arc<FixedBitSet>),
    All,
}

impl Started {
    pub fn none(size: usize) -> Self {
        Self::Some(Arc::new(FixedBitSet::with_capacity(size)))
    }

    pub fn add(&mut self, rank: Rank) {
        if matches!(self, Self::Some(ranks) if !ranks.contains(rank)) {
            self.change(|ranks| ranks.insert(rank));
        }
    }

    pub fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Some(mine), Self::Some(theirs)) => Arc::ptr_eq(mine, theirs) || theirs.is_subset(mine),
            _ => matches!(self, Self::All),
        }
    }

    pub fn learn(&mut self, other: &Self) {
        match other {
            _ if other.includes(self) => *self = other.clone(),
            Self::Some(theirs) if !self.includes(other) => self.change(|ranks| ranks.union_with(theirs)),
            _ => {}
        }
    }

    /// A rank that may not have started.
    pub fn missing(&self) -> Option<Rank> {
        match self {
            Self::Some(ranks) => ranks.zeroes().next(),
            Self::All => None,
        }
    }

    fn change(&mut self, change: impl FnOnce(&mut FixedBitSet)) {
        let Self::Some(ranks) = self else { return };
        change(Arc::make_mut(ranks));
        if ranks.is_full() {
            *self = Self::All;
        }
    }
}
