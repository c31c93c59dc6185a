//! Error handlers.

use std::cell::Cell;
use std::ffi::c_int;

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::error::{self, Cause, Error, Result, fail};
use crate::handle::invalid;
use crate::job;

/// Whether an error on `comm` ends the program.
///
/// One that belongs to no communicator is `MPI_COMM_SELF`'s. Before MPI 4.0 it was `MPI_COMM_WORLD`'s, and
/// programs still count on that, so either may ask for the code.
pub fn is_fatal(comm: Option<&Communicator>) -> bool {
    let ends = |comm: &Communicator| comm.errhandler() != ERRORS_RETURN;
    match comm {
        Some(comm) => ends(comm),
        None => [COMM_SELF, COMM_WORLD].into_iter().flat_map(comm::get).all(|comm| ends(comm)),
    }
}

pub fn end_if_fatal(error: &Error, comm: Option<&Communicator>) {
    if !is_fatal(comm) {
        return;
    }
    job::report(error.text());
    match error.cause() {
        Cause::Exclusion => job::leave(error.class()),
        Cause::Caller | Cause::Failure => job::end(error.class()),
    }
}

pub fn comm_set_errhandler(comm: Comm, errhandler: Errhandler) -> Result {
    comm::get(comm)?.set_errhandler(checked(errhandler)?);
    Ok(())
}

pub fn comm_get_errhandler(comm: Comm, errhandler: &Cell<Errhandler>) -> Result {
    errhandler.set(comm::get(comm)?.errhandler());
    Ok(())
}

pub fn comm_call_errhandler(comm: Comm, code: c_int) -> Result {
    let comm = comm::get(comm)?;
    if is_fatal(Some(comm)) {
        fail!(ERR_OTHER, "{}", error::describe(code)?);
    }
    Ok(())
}

pub fn errhandler_free(errhandler: &Cell<Errhandler>) -> Result {
    checked(errhandler.get())?;
    errhandler.set(ERRHANDLER_NULL);
    Ok(())
}

fn checked(errhandler: Errhandler) -> Result<Errhandler> {
    match errhandler {
        ERRORS_ARE_FATAL | ERRORS_ABORT | ERRORS_RETURN => Ok(errhandler),
        _ => Err(invalid(ERR_ERRHANDLER, errhandler)),
    }
}
