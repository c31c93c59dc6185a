//! What a program may say about how its file is best reached. No hint changes a byte of the file.

use crate::consensus::{Consensus, NOTHING};
use crate::error::Result;
use crate::limits::{BLOCK_BYTES, MAX_BLOCK_BYTES};

/// The hints of one call. `None` leaves a value as it is. Where ranks differ, the least value holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hints {
    /// How many nodes read and write in a collective call.
    pub aggregators: Option<u64>,
    /// How much of the file each of them holds at a time.
    pub block_bytes: Option<u64>,
    /// What their writes are aligned to.
    pub stripe_bytes: Option<u64>,
    /// Whether collective calls use aggregators at all.
    pub aggregates: Option<bool>,
    /// Those of a new file, before the umask.
    pub permissions: Option<u32>,
}

/// The values in use, which are the same on all ranks.
#[derive(Clone, Copy)]
pub struct Tuning {
    pub aggregators: u64,
    /// A multiple of the stripe.
    pub block_bytes: u64,
    pub stripe_bytes: u64,
    pub aggregates: bool,
}

impl Tuning {
    pub const DEFAULT: Self =
        Self { aggregators: u64::MAX, block_bytes: BLOCK_BYTES, stripe_bytes: 1, aggregates: true };

    /// Takes in every rank's hints.
    pub fn with(self, hints: Result<Hints>, consensus: &Consensus) -> Result<Self> {
        let numbers = hints.map(|hints| {
            [hints.aggregators, hints.block_bytes, hints.stripe_bytes, hints.aggregates.map(u64::from)]
                .map(|hint| hint.unwrap_or(NOTHING))
        });
        let [aggregators, block_bytes, stripe_bytes, aggregates] =
            consensus.minima(numbers)?.map(|least| (least != NOTHING).then_some(least));
        let nodes = consensus.comm.group().layout().nodes() as u64;
        let stripe_bytes = stripe_bytes.unwrap_or(self.stripe_bytes).clamp(1, MAX_BLOCK_BYTES);
        let block_bytes = block_bytes.unwrap_or(self.block_bytes).clamp(1, MAX_BLOCK_BYTES);
        Ok(Self {
            aggregators: aggregators.unwrap_or(self.aggregators).clamp(1, nodes),
            block_bytes: block_bytes.next_multiple_of(stripe_bytes),
            stripe_bytes,
            aggregates: aggregates.map_or(self.aggregates, |flag| flag != 0),
        })
    }

    pub fn as_hints(self) -> Hints {
        Hints {
            aggregators: Some(self.aggregators),
            block_bytes: Some(self.block_bytes),
            stripe_bytes: Some(self.stripe_bytes),
            aggregates: Some(self.aggregates),
            permissions: None,
        }
    }
}
