//! Noticing that a rank has taken on another's array, because the ranks lie on the nodes in a new way.
//!
//! A model may have one rank of each node protect what the node shares. After a recovery or on another layout, that can be a rank
//! whose image lacks the array. This looks just like an array that is named late, but for three things: the rank has other
//! neighbours than when it was saved, another rank's image has the name, and it is not a step that has made the array.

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
    /// With `SHOAL_PROOF=off` the model may be meant to differ after a restart.
    may_differ: bool,
}

impl Placement {
    pub fn new(comm: &Communicator, may_differ: bool) -> Self {
        let layout = comm.layout();
        let ranks = Vec::from_iter(layout.ranks_on(layout.node_of(comm.rank())).map(|rank| rank as u64));
        Self {
            neighbours: format!("{:x}", checksum(ranks.as_bytes())),
            saved_names: Names([0; FILTER_WORDS]),
            may_differ,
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
    pub fn check_new_array(
        &self,
        saved: &Header,
        name: &str,
        is_made_by_a_step: impl FnOnce() -> bool,
    ) -> Result {
        let earlier = saved.types.get(NEIGHBOURS);
        if earlier == Some(&self.neighbours) || !self.saved_names.may_have(name) || is_made_by_a_step() {
            return Ok(());
        }
        let lack = format!("rank {} protects `{name}`, which only other ranks have saved", saved.rank);
        if earlier.is_some() && !self.may_differ {
            fail!(
                Checkpoint,
                "{lack}, and its node has other ranks than then; let no rank's arrays depend on its node, or set SHOAL_PROOF=off if this one does not"
            );
        }
        announce(format_args!("{lack}, and it starts from its first value there"));
        Ok(())
    }
}
