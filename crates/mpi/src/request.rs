//! Requests, and what makes a call blocking or not.

use std::borrow::Cow;
use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::AtomicPtr;

use shoal::raw::{self, Action, Outcome};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::error::{Error, Result};
use crate::handle::Table;
use crate::job;
use crate::status::StatusOut;

/// How a call carries out its action. An implementation takes this last, and so serves every form of its
/// call: the entry point passes the call's status, its request, or [`Blocking`] if it has neither.
pub trait Mode {
    fn perform(self, comm: &Arc<Communicator>, action: Action, sequel: Sequel) -> Result;
}

pub struct Blocking;

impl Mode for Blocking {
    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: Action, sequel: Sequel) -> Result {
        StatusOut::None.perform(comm, action, sequel)
    }
}

impl Mode for StatusOut<'_> {
    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: Action, sequel: Sequel) -> Result {
        sequel.follow(comm, comm.run(action)?, self)
    }
}

impl Mode for &Cell<Request> {
    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: Action, sequel: Sequel) -> Result {
        // Started only once it has a handle: an error must not leave the engine with the buffers.
        self.set(REQUESTS.insert_with(
            #[inline(always)]
            || Pending { raw: comm.start(action), comm: comm::hold(comm), sequel },
        )?);
        Ok(())
    }
}

/// What is left to do when an action has ended.
pub enum Sequel {
    Nothing,
    /// A receive that did nothing was from `MPI_PROC_NULL`.
    Receive,
    /// The handle that waits for the new communicator.
    Create(Comm),
    /// The caller's flags.
    Agree(AtomicPtr<c_int>),
}

impl Sequel {
    #[inline(always)]
    pub fn follow(self, comm: &Communicator, outcome: Outcome, status: StatusOut) -> Result {
        let report = match outcome {
            Outcome::Received(envelope) | Outcome::Truncated(envelope) => Status::of(comm, envelope),
            Outcome::Cancelled => Status::CANCELLED,
            _ if matches!(self, Self::Receive) => Status::FROM_NOBODY,
            _ => Status::EMPTY,
        };
        report.store(status);
        match (self, outcome) {
            (_, Outcome::Truncated(envelope)) => Err(shoal::Error::Truncated(envelope).into()),
            (Self::Create(child), created) => comm::finish_creating(child, comm.adopt(created)),
            (Self::Agree(place), Outcome::Agreed { flags, unacknowledged }) => {
                // SAFETY: by the caller's contract the flags last until the agreement ends, which is now.
                unsafe { place.into_inner().write(flags as c_int) };
                unacknowledged.map_or(Ok(()), |failure| Err(failure.into()))
            }
            _ => Ok(()),
        }
    }
}

/// What an `MPI_Request` stands for.
struct Pending {
    raw: raw::Request,
    comm: Cow<'static, Arc<Communicator>>,
    sequel: Sequel,
}

static REQUESTS: Table<Request, Pending> = Table::new(ERR_REQUEST);

pub fn favour_this_thread() {
    REQUESTS.favour_this_thread();
}

#[inline]
pub fn get(request: Request) -> Result<raw::Request> {
    // SAFETY: by the caller's contract no other thread frees it, and the reference ends here.
    Ok(unsafe { REQUESTS.get(request)? }.raw)
}

/// Ends a request whose result has been taken from the engine.
#[inline(always)]
pub fn finish(request: &Cell<Request>, result: raw::Result<Outcome>, status: StatusOut) -> Result {
    let Pending { comm, sequel, .. } = REQUESTS.remove(request.replace(REQUEST_NULL))?;
    let followed = match result {
        Ok(outcome) => sequel.follow(&comm, outcome, status),
        Err(error) => Err(Error::from(error)),
    };
    followed.map_err(|error| error.on(comm.into_owned()))
}

pub fn cancel(request: &Cell<Request>) -> Result {
    job::get()?.cancel(get(request.get())?);
    Ok(())
}

pub fn request_free(request: &Cell<Request>) -> Result {
    job::get()?.detach(REQUESTS.remove(request.get())?.raw);
    request.set(REQUEST_NULL);
    Ok(())
}
