//! Generalized requests, which stand for the program's own work.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use shoal::raw;
use shoal_os::unwinding::call_back;

use crate::abi::*;
use crate::comm;
use crate::env::init;
use crate::error::{Error, Result, fail};
use crate::p2p::status::StatusOut;
use crate::request::{self, Continuation, Kind, Pending};

/// A generalized request. Its callbacks run on the calling thread, with no lock held.
pub struct Generalized {
    query: Grequest_query_function,
    free: Grequest_free_function,
    cancel: Grequest_cancel_function,
    state: State,
    grequest: raw::Request,
    is_complete: AtomicBool,
    /// Of `MPI_Grequest_complete` and `MPI_Request_free`, how many have been called. The second frees it.
    farewells: AtomicU8,
}

struct State(Address);

// SAFETY: the address is only handed back to the program, which answers for its own threads.
unsafe impl Send for State {}
// SAFETY: as above.
unsafe impl Sync for State {}

impl Generalized {
    pub fn of(pending: &Pending) -> Option<Arc<Self>> {
        match &pending.kind {
            Kind::Generalized(generalized) => Some(generalized.clone()),
            _ => None,
        }
    }

    #[cold]
    pub fn query(&self, status: StatusOut) -> Result {
        let mut report = Status::EMPTY;
        // SAFETY: by the caller's contract it is a function of this type, and the status outlasts the call.
        let code = self.query.map(|query| call_back(|| unsafe { query(self.state.0, &raw mut report) }));
        report.store(status);
        check("query", code)
    }

    #[cold]
    pub fn free(&self) -> Result {
        // SAFETY: by the caller's contract it is a function of this type.
        check("free", self.free.map(|free| call_back(|| unsafe { free(self.state.0) })))
    }

    pub fn cancel(&self) -> Result {
        let is_complete = self.is_complete.load(Ordering::SeqCst).into();
        // SAFETY: as in `free`.
        check("cancel", self.cancel.map(|cancel| call_back(|| unsafe { cancel(self.state.0, is_complete) })))
    }

    /// Notes that one of its two owners is done with it. Until both are, copies of the handle stay good.
    pub fn abandon(&self, request: Request) -> Result {
        match self.farewells.fetch_add(1, Ordering::SeqCst) {
            0 => Ok(()),
            _ => request::unregister(request).and(self.free()),
        }
    }
}

fn check(role: &str, code: Option<c_int>) -> Result {
    Error::of_callback(code.unwrap_or(SUCCESS), format_args!("the request's {role} function"))
}

pub fn grequest_start(
    query: Grequest_query_function,
    free: Grequest_free_function,
    cancel: Grequest_cancel_function,
    state: Address,
    request: &Cell<Request>,
) -> Result {
    let (state, grequest) = (State(state), init::get()?.start_grequest());
    let (is_complete, farewells) = Default::default();
    let generalized = Arc::new(Generalized { query, free, cancel, state, grequest, is_complete, farewells });
    let kind = Kind::Generalized(generalized);
    request.set(request::register(comm::get(COMM_SELF)?, Some(grequest), Continuation::Nothing, kind)?);
    Ok(())
}

pub fn grequest_complete(request: Request) -> Result {
    let Some(generalized) = request::inspect(request, Generalized::of)? else {
        fail!(ERR_REQUEST, "the request is not a generalized one");
    };
    if generalized.is_complete.swap(true, Ordering::SeqCst) {
        fail!(ERR_REQUEST, "the request is complete already");
    }
    init::get()?.fulfil(generalized.grequest);
    generalized.abandon(request)
}
