//! Adding up the counts of a node whose ranks each have only a few blocks, as when a checkpoint is copied.
//!
//! Nearly all [entries](super::count_exchange) are then zero. So each rank sends each of the node the few that are not, and
//! all add them up for themselves. The sums and so the plan are the same, and nothing grows with the communicator.
//!
//! ```text
//! exposed offset | entry, word | entry, word | 0, 0 | 0, 0        one rank's listing for another
//! ```

use std::ops::Index;

use rustc_hash::FxHashMap;

/// Of each entry, its sum over the node's earlier ranks and over all.
pub(super) enum Sums {
    All(Vec<[u64; 2]>),
    /// The others are zero.
    Listed(FxHashMap<usize, [u64; 2]>),
}

impl Sums {
    /// False only if no block has added to the entry.
    pub fn may_have(&self, entry: usize) -> bool {
        match self {
            Self::All(_) => true,
            Self::Listed(sums) => sums.contains_key(&entry),
        }
    }
}

impl Index<usize> for Sums {
    type Output = [u64; 2];

    #[inline]
    fn index(&self, entry: usize) -> &[u64; 2] {
        match self {
            Self::All(sums) => &sums[entry],
            Self::Listed(sums) => sums.get(&entry).unwrap_or(&[0, 0]),
        }
    }
}

/// The length of a listing with room for so many blocks, of two entries each. Few lengths are used, since each needs a plan.
pub(super) fn words(blocks: usize) -> usize {
    1 + 4 * blocks.next_power_of_two()
}

/// A listing for each rank of the node, end to end.
pub(super) fn write(
    words: usize,
    entries: &[[u64; 2]],
    exposed_offsets: impl Iterator<Item = u64>,
) -> Vec<u64> {
    let mut listings = Vec::new();
    assert!(2 * entries.len() < words, "a rank has more blocks than it has said");
    for exposed_offset in exposed_offsets {
        let end = listings.len() + words;
        listings.push(exposed_offset);
        listings.extend(entries.as_flattened());
        listings.resize(end, 0);
    }
    listings
}

/// The sums for the rank with the index `local` on its node, and each rank's exposed offset for it.
pub(super) fn read(listings: &[u64], local: usize, locals: usize) -> (Sums, Vec<u64>) {
    let (listings, mut sums) = (listings.chunks(listings.len() / locals), FxHashMap::default());
    for (author, listing) in listings.clone().enumerate() {
        for &[entry, word] in listing[1..].as_chunks().0 {
            let [earlier, all]: &mut [u64; 2] = sums.entry(entry as usize).or_default();
            *all = all.wrapping_add(word);
            if author < local {
                *earlier = *all;
            }
        }
    }
    (Sums::Listed(sums), listings.map(|listing| listing[0]).collect())
}
