//! Sending slabs again from their slots, so that no copy need be kept for repairs.
//!
//! A slot stays in use after its slab has been sent, for half a turn of the ring. By then it has been acknowledged as a rule.
//! If not, it is copied after all, so nobody ever waits for an acknowledgement. A rank releases slots only when it sends, so each
//! time it releases those whose time would be up before its next send.

use crate::{Step, Strand};

/// The rule for one ring. By default no slot is held, and every slab is copied.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hold {
    /// A slab's slot is released before the one so many slab indices later is sent.
    held_slabs: usize,
    slab_count: usize,
}

impl Hold {
    pub fn new(depth: usize, slab_count: usize) -> Self {
        Self { held_slabs: if depth < slab_count { depth / 2 } else { slab_count }, slab_count }
    }

    /// Marks the strand that sends the slabs.
    pub fn apply(self, strand: Strand) -> Strand {
        if self.held_slabs > 0 { strand.sending_in_place() } else { strand }
    }

    /// The slab after whose sending the slot of `slab_index` is free. Both have the same `leader`.
    pub fn releasing(self, slab_index: usize, leader: impl Fn(usize) -> usize) -> usize {
        let own = leader(slab_index);
        self.while_held(slab_index).rfind(|&later| leader(later) == own).unwrap_or(slab_index)
    }

    /// The step that follows a rank's slab. `own_bytes` gives the size of a slab if the rank leads it.
    pub fn release_after(
        self,
        slab_index: usize,
        own_bytes: impl Fn(usize) -> Option<usize>,
    ) -> Option<Step> {
        (1..self.slab_count).contains(&self.held_slabs).then(|| {
            let next = self.while_held(slab_index).find(|&later| own_bytes(later).is_some());
            let oldest = next.map_or(slab_index + 1, |next| (next + 1).saturating_sub(self.held_slabs));
            Step::Release {
                kept: (oldest..=slab_index).filter(|&earlier| own_bytes(earlier) > Some(0)).count(),
            }
        })
    }

    /// The later slabs that may be sent while a slab's slot is held.
    fn while_held(self, slab_index: usize) -> std::ops::Range<usize> {
        slab_index + 1..self.slab_count.min(slab_index + self.held_slabs)
    }
}
