//! How a rank reaches the part of another on its node, without that one's help.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, fence};

use shoal_os::{Peer, Region};
use shoal_plan::Rank;

use super::lock_all::Claim;
use crate::shm::Withdrawal;

/// A rank of this node, which may be this one.
pub struct Neighbour {
    pub rank: Rank,
    /// Its part, if this process has that mapped.
    pub part: Option<Region>,
    pub claim: Claim,
    /// Its process, if single copy is on.
    peer: Option<(Peer, Withdrawal)>,
    /// A word in shared memory with the [name](Region::name) of its part, for as long as that may be read by single copy.
    name: Region,
    is_unreadable: AtomicBool,
}

impl Neighbour {
    pub const NAME_BYTES: usize = size_of::<u64>();

    pub fn new(rank: Rank, part: Option<Region>, peer: Option<(Peer, Withdrawal)>, name: Region) -> Self {
        Self { rank, part, claim: Claim::default(), peer, name, is_unreadable: AtomicBool::new(false) }
    }

    /// For this rank itself: lets the others read its part.
    pub fn expose(&self) {
        self.name.word(0).store(self.part.as_ref().map_or(0, |part| part.name(0)), SeqCst);
    }

    /// For this rank itself: no read that ends after this is accepted.
    pub fn withdraw(&self) {
        self.name.word(0).store(0, Relaxed);
        // Pairs with the fence in `fetch`: whoever reads a later write to the part sees the zero.
        fence(SeqCst);
    }

    /// Fills `space` from `offset` in the part, by single copy. False if that cannot be done, and `space` may then hold rubbish.
    ///
    /// Puts have no such way, since nothing could stop one from a paused rank after the window had been freed.
    pub fn fetch(&self, offset: usize, space: &Region) -> bool {
        let name = self.name.word(0).load(Relaxed);
        let Some((peer, withdrawal)) =
            self.peer.as_ref().filter(|_| name != 0 && !self.is_unreadable.load(Relaxed))
        else {
            return false;
        };
        let was_read = space.fetch(0, space.len(), (*peer, name), offset).is_ok();
        self.is_unreadable.store(!was_read, Relaxed);
        // Pairs with the fence in `withdraw`.
        fence(SeqCst);
        was_read && self.name.word(0).load(Relaxed) == name && !withdrawal.is_exiting()
    }
}
