//! The moments at which a process becomes the [keeper](shoal_keeper) of its own command.

use shoal::Communicator;
use shoal_program::exit::may_call;

use crate::env::init;
use crate::error::Result;

/// The calls by which a program starts MPI.
pub const STARTS: [&str; 3] = ["MPI_Init\0", "MPI_Init_", "MPI_Session_init"];

/// Those by which it goes on without a rank. It then needs its own memory and the job's spares, so it must get no keeper.
const BY_HAND: [&str; 5] = [
    "MPIX_Comm_shrink",
    "MPIX_Comm_ishrink",
    "MPIX_Comm_rebuild",
    "MPIX_Comm_ack_failed",
    "MPIX_Comm_failure_ack",
];

pub fn may_recover_by_hand() -> bool {
    may_call("libmpi", &[&BY_HAND[..], &["MPIX_Comm_agree", "MPIX_Comm_iagree"]].concat())
}

/// Whether a program that has yet to begin is to get a keeper at once.
pub fn wants_keeper() -> bool {
    let is_wanted = || match shoal_keeper::restarts() {
        Some(_) => may_call("libmpi", &STARTS) || shoal_program::beginning::is_preloaded(),
        None => may_call("libmpi", &["MPIX_Run_resilient"]) && !may_call("libmpi", &BY_HAND),
    };
    shoal_keeper::may_enter_early() && is_wanted()
}

/// For `MPI_Init` in a program that has loaded the library late, as Python does.
pub fn enter_keeper_for_restarts() {
    if shoal_keeper::restarts().is_some() && shoal_keeper::may_enter_early() {
        crate::guard::end_on_panic();
        shoal_checkpoint::enter_keeper();
    }
}

pub fn enter_keeper() -> Result {
    match init::get() {
        Ok(job) => shoal_checkpoint::enter_keeper_late(&Communicator::world_of(job))?,
        Err(error) if init::is_finalized() => return Err(error),
        Err(_) => shoal_checkpoint::enter_keeper(),
    }
    Ok(())
}
