//! What each rank has asked of a window. That takes little room unless sizes differ with no pattern.

use shoal_plan::{Rank, RankMap};
use shoal_wire::Signature;

use super::Share;
use crate::raw::{Comm, Result};

const WORDS: usize = size_of::<Share>() / size_of::<u32>();

pub(super) enum Shares {
    Equal(Share),
    /// Each word of every rank's share.
    Unequal(Box<[RankMap; WORDS]>),
}

impl Shares {
    /// It is a collective on `comm`.
    pub fn gather(comm: &Comm, signature: Signature, own: Share) -> Result<Self> {
        let words: [u32; WORDS] = zerocopy::transmute!(own);
        let columns = comm.share_words(signature, words)?;
        let is_constant = |(column, word): (&RankMap, u32)| {
            column.repeats(0..column.len()).all(|(found, _)| found == word as usize)
        };
        Ok(if columns.iter().zip(words).all(is_constant) {
            Self::Equal(own)
        } else {
            Self::Unequal(columns.into())
        })
    }

    #[inline]
    pub fn of(&self, rank: Rank) -> Share {
        match self {
            Self::Equal(share) => *share,
            Self::Unequal(columns) => zerocopy::transmute!(columns.each_ref().map(|it| it.at(rank) as u32)),
        }
    }
}
