//! The communicators that mpi4py keeps for its lower-case reductions. No program could revoke them, so they follow their owner.
//!
//! It duplicates the owner into an attribute. For an intercommunicator it goes straight on to merge the owner, and makes a
//! communicator of the local group from that.

use std::cell::Cell;

use super::{get, get_even_unfinished};
use crate::abi::Comm;
use crate::address::Address;
use crate::attribute;
use crate::error::Result;

/// The communicator that mpi4py is about to make.
#[derive(Clone, Copy)]
struct Expected {
    owner: Comm,
    parent: Comm,
}

thread_local! {
    static EXPECTED: Cell<Option<Expected>> = const { Cell::new(None) };
}

pub fn note_duplicate(owner: Comm, copy: &Cell<Comm>) -> Result {
    if attribute::has_value_of_mpi4py(owner, Address::of(copy.as_ptr()))? {
        revoke_with(copy.get(), owner)?;
        EXPECTED.set(get(owner)?.is_inter().then_some(Expected { owner, parent: owner }));
    }
    Ok(())
}

/// Runs `make`, which is a merge or an `MPI_Comm_create`.
pub fn watch(parent: Comm, child: &Cell<Comm>, make: impl FnOnce() -> Result) -> Result {
    let expected = EXPECTED.take().filter(|it| it.parent == parent);
    make()?;
    let Some(Expected { owner, .. }) = expected else { return Ok(()) };
    EXPECTED.set((parent == owner).then_some(Expected { owner, parent: child.get() }));
    revoke_with(child.get(), owner)
}

fn revoke_with(hidden: Comm, owner: Comm) -> Result {
    if let Some(hidden) = get_even_unfinished(hidden)?.raw.get() {
        hidden.revoke_with(get(owner)?);
    }
    Ok(())
}
