//! Noticing that a rank has taken on another's array, because the ranks lie on the nodes in a new way.
//!
//! A model may have one rank of each node protect what the node shares. After a recovery or on another layout, that can be a rank
//! whose image lacks the array. This looks just like an array that is named late, but for two things: the rank has other
//! neighbours than when it was saved, and another rank's image has the name.

use shoal::{Communicator, InPlace, Operation};
use zerocopy::IntoBytes;

use crate::announce;
use crate::error::{Result, fail};
use crate::image::{Header, checksum};

/// The key among an image's `types` under which it has the digest of its node's ranks. Older releases wrote none.
pub const NEIGHBOURS: &str = "\0neighbours";

/// The size of a [`Names`]. Among 1,000 names, one in 70 of all others seems to be there too.
const FILTER_WORDS: usize = 256;

/// A Bloom filter.
struct Names([u64; FILTER_WORDS]);

impl Names {
    fn bits_of(name: &str) -> [(usize, u64); 2] {
        let hash = checksum(name.as_bytes()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        [hash >> 50, hash >> 36].map(|bit| (bit as usize / 64 % FILTER_WORDS, 1 << (bit % 64)))
    }

    fn add(&mut self, name: &str) {
        for (word, bit) in Self::bits_of(name) {
            self.0[word] |= bit;
        }
    }

    fn may_have(&self, name: &str) -> bool {
        Self::bits_of(name).iter().all(|&(word, bit)| self.0[word] & bit != 0)
    }
}

/// Where this rank is, and what the checkpoint from which the pass began has on other ranks.
pub struct Placement {
    /// The digest of the ranks on this node.
    pub neighbours: String,
    /// The arrays that have bytes in any rank's image.
    saved_names: Names,
}

impl Placement {
    pub fn new(comm: &Communicator) -> Self {
        let layout = comm.layout();
        let ranks = Vec::from_iter(layout.ranks_on(layout.node_of(comm.rank())).map(|rank| rank as u64));
        Self {
            neighbours: format!("{:x}", checksum(ranks.as_bytes())),
            saved_names: Names([0; FILTER_WORDS]),
        }
    }

    /// All ranks call it, with the header of their image if there is a checkpoint.
    pub fn meet(&mut self, comm: &Communicator, saved: Option<&Header>) -> Result {
        for (name, _) in saved.iter().flat_map(|it| &it.arrays).filter(|(_, bytes)| *bytes > 0) {
            self.saved_names.add(name);
        }
        Ok(comm.allreduce(InPlace, &mut self.saved_names.0, Operation::BitOr)?)
    }

    /// For an array that this rank's image, whose header is `saved`, lacks.
    pub fn check_new_array(&self, saved: &Header, name: &str) -> Result {
        if !self.saved_names.may_have(name) {
            return Ok(());
        }
        let lack = format!("rank {} protects `{name}`, which only other ranks have saved", saved.rank);
        match saved.types.get(NEIGHBOURS) {
            Some(earlier) if *earlier == self.neighbours => {}
            Some(_) => fail!(
                Checkpoint,
                "{lack}, and its node has other ranks than then; resume on the earlier layout, and let no rank's arrays depend on its node"
            ),
            None => announce(format_args!("{lack}, and it starts from its first value there")),
        }
        Ok(())
    }
}
