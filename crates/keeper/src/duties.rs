//! What the keepers do between two passes.

use shoal::Communicator;

use crate::Result;

/// How often a model that has no resilient loop may be started again, if at all.
pub fn restarts() -> Option<u32> {
    None
}

/// All keepers call it before they start the model, once every model of the pass before that they can reach is dead.
pub fn before_pass(comm: &Communicator, _pass: u64) -> Result {
    comm.await_lapsed_leases();
    Ok(shoal::link::scratch::remove_all()?)
}
