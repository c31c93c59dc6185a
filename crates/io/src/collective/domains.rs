//! Which aggregator serves which bytes of the file, and in which round.

use std::ops::Range;

use crate::consensus::NOTHING;
use crate::hints::Tuning;
use crate::limits::DOMAINS_PER_BLOCK;
use crate::view::View;

/// Equal stretches of the file, end to end. They and their blocks start where stripes do.
#[derive(Clone, Copy)]
pub struct Domains {
    start: u64,
    domain_bytes: u64,
    block_bytes: u64,
    pub count: usize,
}

/// What a rank has yet to move.
pub struct Shares<'a> {
    domains: Domains,
    view: &'a View,
    /// Each domain in which the rank has positions left, with those.
    left: Vec<(usize, Range<u64>)>,
}

/// A rank's positions in one block.
pub struct Share {
    pub domain: usize,
    pub block_start: u64,
    pub positions: Range<u64>,
}

/// What a rank does in one round.
pub struct Turn {
    /// By domain. None is empty.
    pub shares: Vec<Share>,
    /// Where the rank's block starts, if it is an aggregator.
    pub own_block_start: u64,
    /// The next round that the rank needs, or [`NOTHING`].
    pub next_round: u64,
}

impl Domains {
    pub fn new(span: Range<u64>, Tuning { aggregators, block_bytes, stripe_bytes, .. }: Tuning) -> Self {
        let start = span.start - span.start % stripe_bytes;
        let even_bytes = (span.end - start).div_ceil(aggregators);
        let domain_bytes = even_bytes.max(block_bytes / DOMAINS_PER_BLOCK).next_multiple_of(stripe_bytes);
        Self { start, domain_bytes, block_bytes, count: (span.end - start).div_ceil(domain_bytes) as usize }
    }

    pub fn block_start(&self, domain: usize, round: u64) -> u64 {
        self.start + domain as u64 * self.domain_bytes + round * self.block_bytes
    }

    /// Cuts `positions`, whose offsets ascend, where domains meet.
    pub fn share_out(self, view: &View, mut positions: Range<u64>) -> Shares<'_> {
        let mut left = Vec::new();
        while !positions.is_empty() {
            let domain = ((view.offset_of(positions.start) - self.start) / self.domain_bytes) as usize;
            left.push((domain, take_before(self.block_start(domain + 1, 0), view, &mut positions)));
        }
        Shares { domains: self, view, left }
    }
}

impl Shares<'_> {
    /// The first round in which the rank has anything left.
    fn next_round(&self) -> u64 {
        let round = |(domain, positions): &(usize, Range<u64>)| {
            (self.view.offset_of(positions.start) - self.domains.block_start(*domain, 0))
                / self.domains.block_bytes
        };
        self.left.iter().map(round).min().unwrap_or(NOTHING)
    }

    pub fn take_round(&mut self, round: u64, own_domain: Option<usize>) -> Turn {
        let mut shares = Vec::new();
        self.left.retain_mut(|&mut (domain, ref mut left)| {
            let block_start = self.domains.block_start(domain, round);
            let positions = take_before(block_start + self.domains.block_bytes, self.view, left);
            if !positions.is_empty() {
                shares.push(Share { domain, block_start, positions });
            }
            !left.is_empty()
        });
        let own_block_start = self.domains.block_start(own_domain.unwrap_or(0), round);
        Turn { shares, own_block_start, next_round: self.next_round() }
    }
}

/// Splits off the positions that lie before `offset`.
pub fn take_before(offset: u64, view: &View, positions: &mut Range<u64>) -> Range<u64> {
    let end = view.first_at(offset, positions.clone());
    std::mem::replace(&mut positions.start, end)..end
}
