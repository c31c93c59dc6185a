//! What the keepers do between two passes.

use shoal::Communicator;

use crate::Result;

/// All keepers call it before they start the model, once every model of the pass before that they can reach is dead.
pub fn before_pass(comm: &Communicator, _pass: u64) -> Result {
    comm.await_lapsed_leases();
    Ok(shoal::link::scratch::remove_all()?)
}
