//! A simulated node's staging memory. Each call gets fresh memory, so data that is left there for a later call is missed.

use std::cell::Cell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use shoal_wire::{Mapped, Staging, StagingClaim};

use super::memory::{Memory, Owner};

/// The memory of the calls that are running, by their segment's key and their offset in that.
#[derive(Default)]
pub struct Leases(FxHashMap<(u64, usize), Tenancy>);

struct Tenancy {
    memory: Memory,
    /// How many sharers have yet to claim it, and how many to leave.
    awaited: usize,
    staying: Rc<Cell<usize>>,
}

/// One process's use of a call's memory.
pub(super) struct Lease(Rc<Cell<usize>>);

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.set(self.0.get() - 1);
    }
}

impl Leases {
    pub(super) fn lease(
        &mut self,
        StagingClaim { key, offset, bytes, sharers }: StagingClaim,
    ) -> Staging<Memory> {
        self.0.retain(|_, tenancy| tenancy.staying.get() > 0);
        let fresh =
            || Tenancy { memory: Memory::sparse(bytes), awaited: sharers, staying: Rc::new(sharers.into()) };
        let tenancy = self.0.entry((key, offset)).or_insert_with(fresh);
        tenancy.awaited =
            tenancy.awaited.checked_sub(1).expect("a claim is not made again before all have left");
        // Ranks that claim different sizes are in different calls.
        let memory =
            if tenancy.memory.size_bytes() == bytes { tenancy.memory.clone() } else { Memory::sparse(bytes) };
        let lease =
            Memory::undefined(0).owned_by(Owner::Lease { _lease: Lease(tenancy.staying.clone()).into() });
        Staging { mapped: Mapped { memory, offset: 0, bytes }, lease }
    }

    pub(super) fn is_leased(&self, claim: StagingClaim) -> bool {
        self.0.get(&(claim.key, claim.offset)).is_some_and(|tenancy| tenancy.staying.get() > 0)
    }
}
