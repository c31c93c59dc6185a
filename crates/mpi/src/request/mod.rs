//! Requests, and what makes a call blocking or not.

pub(crate) mod completion;
pub(crate) mod generalized;
pub(crate) mod persistent;
mod successes;

use std::borrow::Cow;
use std::cell::Cell;
use std::ffi::c_int;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering};

use shoal::Envelope;
use shoal::raw::{self, Act, Action, Outcome, Tag};

use self::generalized::Generalized;
use self::persistent::Standing;
use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::env::init;
use crate::error::{Error, Result, fail};
use crate::guard;
use crate::handle::{Table, UNTABLED};
use crate::io::access::FileRequest;
use crate::p2p::status::StatusOut;
use crate::resilient::watch;

/// How a call carries out its action. An implementation takes this last, and so serves every form of its
/// call: the entry point passes the call's status, its request, or [`Blocking`] if it has neither.
/// The `_init` forms pass [modes of their own](crate::request::persistent).
pub trait Mode: Sized {
    /// Whether the call returns with a request that has started.
    const IS_IMMEDIATE: bool = false;

    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result;

    /// For an action that must be made anew at every start.
    fn perform_with(self, comm: &Arc<Communicator>, make: impl Recipe, continuation: Continuation) -> Result {
        self.perform(comm, make(comm)?, continuation)
    }

    fn perform_pair(self, comm: &Arc<Communicator>, send: impl Act, receive: impl Act) -> Result {
        self.perform(comm, Action::Pair(Box::new([send.into(), receive.into()])), Continuation::Receive)
    }
}

pub trait Recipe: Fn(&Communicator) -> Result<Action> + Send + Sync + 'static {}

impl<F: Fn(&Communicator) -> Result<Action> + Send + Sync + 'static> Recipe for F {}

pub struct Blocking;

impl Mode for Blocking {
    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result {
        StatusOut::None.perform(comm, action, continuation)
    }
}

impl Mode for StatusOut<'_> {
    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result {
        continuation.follow(comm, &comm.run(action)?, self)
    }

    /// Halos are exchanged like this at every step, so it is spared the making of an engine task.
    #[inline(always)]
    fn perform_pair(self, comm: &Arc<Communicator>, send: impl Act, receive: impl Act) -> Result {
        Continuation::Receive.report(comm, &comm.exchange(send, receive), self)
    }
}

impl Mode for &Cell<Request> {
    const IS_IMMEDIATE: bool = true;

    #[inline(always)]
    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result {
        let Some(send) = action.as_short_send() else {
            return start_with_handle(self, comm, action, continuation);
        };
        if comm.try_send(send) {
            self.set(DONE);
            return Ok(());
        }
        crate::p2p::out_of_line(move || start_with_handle(self, comm, action, continuation))
    }
}

#[inline(always)]
fn start_with_handle(
    request: &Cell<Request>,
    comm: &Arc<Communicator>,
    action: impl Act,
    continuation: Continuation,
) -> Result {
    // Started only once it has a handle: an error must not leave the engine with the buffers.
    let vacancy = REQUESTS.reserve()?;
    let raw = watch::start(comm, action);
    if let Continuation::Create(child) = continuation {
        comm::begin_creating(child, raw);
    }
    if raw == raw::Request::DONE && matches!(continuation, Continuation::Nothing) {
        vacancy.give_back();
        request.set(DONE);
    } else {
        request.set(vacancy.fill(Pending {
            raw: Some(raw),
            comm: comm::hold(comm),
            continuation,
            kind: Kind::Once,
        }));
    }
    Ok(())
}

/// What is left to do when an action has ended.
pub enum Continuation {
    Nothing,
    /// A receive that did nothing was from `MPI_PROC_NULL`.
    Receive,
    /// Like `Receive`, for a partitioned receive, whose message does not bear this tag of the caller's. It is
    /// a word, like the others' fields, so that a continuation travels in two registers.
    Partitioned(isize),
    /// The handle that waits for the new communicator.
    Create(Comm),
    /// The caller's flags.
    Agree(AtomicPtr<c_int>),
}

impl Continuation {
    #[inline(always)]
    fn report(&self, comm: &Communicator, result: &raw::Result<Outcome>, status: StatusOut) -> Result {
        match result {
            Ok(outcome) => self.follow(comm, outcome, status),
            Err(failure) => Err(self.report_failure(comm, failure, status)),
        }
    }

    /// The status of a receive says whether it has taken a message, as it may have beside a send that failed.
    #[cold]
    fn report_failure(&self, comm: &Communicator, failure: &shoal::Failure, status: StatusOut) -> Error {
        if matches!(self, Self::Receive) {
            failure.received().map_or(Status::EMPTY, |message| Status::of(comm, message)).store(status);
        }
        failure.clone().into()
    }

    #[inline(always)]
    pub fn follow(&self, comm: &Communicator, outcome: &Outcome, status: StatusOut) -> Result {
        let report = match *outcome {
            Outcome::Received(envelope) | Outcome::Truncated(envelope) => match *self {
                Self::Partitioned(tag) => Status::of(comm, Envelope { tag: tag as Tag, ..envelope }),
                _ => Status::of(comm, envelope),
            },
            Outcome::Cancelled => Status::CANCELLED,
            _ if matches!(self, Self::Receive | Self::Partitioned(_)) => Status::FROM_NOBODY,
            _ => Status::EMPTY,
        };
        report.store(status);
        match (self, outcome) {
            (_, Outcome::Received(envelope)) => {
                crate::resilient::restores::note_message(comm, envelope.source);
                Ok(())
            }
            (_, &Outcome::Truncated(envelope)) => Err(shoal::Error::Truncated(envelope).into()),
            (&Self::Create(child), created) => comm::finish_creating(child, comm.adopt(created.clone())),
            (Self::Agree(place), Outcome::Agreed { flags, unacknowledged }) => {
                // SAFETY: by the caller's contract the flags last until the agreement ends, which is now.
                unsafe { place.load(Ordering::Relaxed).write(*flags as c_int) };
                unacknowledged.clone().map_or(Ok(()), |failure| Err(failure.into()))
            }
            _ => Ok(()),
        }
    }
}

/// What an `MPI_Request` stands for. One thread at a time starts, completes or frees it, and others only
/// [inspect] it.
pub struct Pending {
    /// None while it is inactive.
    pub raw: Option<raw::Request>,
    comm: Cow<'static, Arc<Communicator>>,
    continuation: Continuation,
    pub kind: Kind,
}

pub enum Kind {
    Once,
    Persistent(Box<Standing>),
    Generalized(Arc<Generalized>),
    File(Box<FileRequest>),
    /// A one-sided call on this window.
    Window(Win),
}

pub static REQUESTS: Table<Request, Pending> = Table::new(ERR_REQUEST);

pub fn is_any_active() -> bool {
    !active().is_empty()
}

/// What the engine knows the active requests by. It has nothing for those of files, windows and the program's own.
pub fn active() -> Vec<Option<raw::Request>> {
    let of = |pending: &Pending| {
        pending.raw.map(|raw| matches!(pending.kind, Kind::Once | Kind::Persistent(_)).then_some(raw))
    };
    REQUESTS.handles().into_iter().filter_map(|handle| REQUESTS.inspect(handle, of).ok()?).collect()
}

/// The one handle of all requests that were done as soon as they started, as most short sends are.
pub const DONE: Request = Request(UNTABLED);

impl Pending {
    #[inline]
    fn start(&self) -> Result<raw::Request> {
        match &self.kind {
            Kind::Persistent(standing) if self.raw.is_none() => standing.start(&self.comm),
            Kind::Persistent(_) => fail!(ERR_REQUEST, "the request is active already"),
            _ => fail!(ERR_REQUEST, "the request is not persistent"),
        }
    }

    #[inline(always)]
    fn report(&self, result: &raw::Result<Outcome>, status: StatusOut) -> Result {
        let followed = match (&self.kind, result) {
            (Kind::Generalized(generalized), _) => generalized.query(status),
            (Kind::File(access), Ok(_)) => access.report(status),
            _ => self.continuation.report(&self.comm, result, status),
        };
        followed.map_err(|error| self.blame(error))
    }

    #[cold]
    fn blame(&self, error: Error) -> Error {
        match self.kind {
            Kind::Window(window) => error.on_window(window),
            _ => error.on(Arc::clone(&self.comm)),
        }
    }
}

pub fn favour_this_thread() {
    REQUESTS.favour_this_thread();
}

pub fn register(
    comm: &Arc<Communicator>,
    raw: Option<raw::Request>,
    continuation: Continuation,
    kind: Kind,
) -> Result<Request> {
    REQUESTS.insert(Pending { raw, comm: comm::hold(comm), continuation, kind })
}

pub fn unregister(request: Request) -> Result {
    REQUESTS.remove(request).map(drop)
}

pub fn inspect<T>(request: Request, look: impl FnOnce(&Pending) -> T) -> Result<T> {
    REQUESTS.inspect(request, look)
}

/// Has the handler of the request's communicator hear of `error`.
pub fn blame(request: Request, error: Error) -> Result {
    Err(inspect(request, |pending| pending.blame(error))?)
}

/// None if it is null or inactive.
#[inline(always)]
pub fn get(request: Request) -> Result<Option<raw::Request>> {
    match request {
        REQUEST_NULL => Ok(None),
        DONE => Ok(Some(raw::Request::DONE)),
        // SAFETY: by the caller's contract no other thread frees or starts it, and the reference ends here.
        _ => Ok(unsafe { REQUESTS.get(request)? }.raw),
    }
}

/// Ends a request whose result has been taken from the engine. A persistent one becomes inactive.
#[inline(always)]
pub fn finish(request: &Cell<Request>, result: &raw::Result<Outcome>, status: StatusOut) -> Result {
    let Some((comm, continuation)) = remove_once(request) else {
        return finish_special(request, result, status);
    };
    continuation.report(&comm, result, status).map_err(|error| error.on(Arc::clone(&comm)))
}

/// Takes a request out of the table, unless it is of a special kind.
#[inline(always)]
fn remove_once(request: &Cell<Request>) -> Option<(Cow<'static, Arc<Communicator>>, Continuation)> {
    let pending = REQUESTS.remove_if(request.get(), |pending| matches!(pending.kind, Kind::Once))?;
    request.set(REQUEST_NULL);
    // Taken apart, so that it stays in registers. Its kind holds nothing to drop.
    let Pending { comm, continuation, kind, .. } = pending;
    std::mem::forget(kind);
    Some((comm, continuation))
}

/// Requests that are [`DONE`], persistent or generalized, and bad handles.
#[inline(never)]
fn finish_special(request: &Cell<Request>, result: &raw::Result<Outcome>, status: StatusOut) -> Result {
    if request.get() == DONE {
        return preview(request.replace(REQUEST_NULL), result, status);
    }
    // SAFETY: as in `get`.
    if let pending @ Pending { kind: Kind::Persistent(_), .. } = unsafe { REQUESTS.get(request.get())? } {
        let reported = pending.report(result, status);
        // SAFETY: that reference has ended, and other threads only inspect.
        unsafe { REQUESTS.change(request.get(), |pending| pending.raw = None)? };
        return reported;
    }
    let pending = REQUESTS.remove(request.replace(REQUEST_NULL))?;
    let reported = pending.report(result, status);
    match &pending.kind {
        Kind::Generalized(generalized) => reported.and(generalized.free()),
        _ => reported,
    }
}

/// Reports a result that is still to be taken, and leaves the request as it is.
pub fn preview(request: Request, result: &raw::Result<Outcome>, status: StatusOut) -> Result {
    if request == DONE {
        Status::EMPTY.store(status);
        return Ok(());
    }
    let has_created = matches!(result, Ok(Outcome::Created(_)));
    // SAFETY: as in `get`. A callback that frees its own request breaks the same contract.
    let reported = unsafe { REQUESTS.get(request)? }.report(result, status);
    if has_created {
        // SAFETY: as in `finish_special`.
        unsafe { REQUESTS.change(request, |pending| pending.continuation = Continuation::Nothing)? };
    }
    reported
}

#[inline]
pub fn start(request: &Cell<Request>) -> Result {
    activate(request).map_err(|error| give_up(error, slice::from_ref(request)))
}

pub fn startall(_count: c_int, requests: &[Cell<Request>]) -> Result {
    for (index, request) in requests.iter().enumerate() {
        activate(request).map_err(|error| give_up(error, &requests[index..]))?;
    }
    Ok(())
}

#[inline]
fn activate(request: &Cell<Request>) -> Result {
    // SAFETY: as in `get`.
    let pending = unsafe { REQUESTS.get(request.get())? };
    let raw = pending.start().map_err(|error| pending.blame(error))?;
    // SAFETY: as in `finish_special`.
    unsafe { REQUESTS.change(request.get(), |pending| pending.raw = Some(raw)) }
}

/// Has `error` close the communicators of the collectives among `unstarted`. Otherwise this rank's next round would
/// match the one that the others have started.
#[cold]
fn give_up(error: Error, unstarted: &[Cell<Request>]) -> Error {
    let comm_of_collective = |pending: &Pending| match &pending.kind {
        Kind::Persistent(standing) if matches!(**standing, Standing::Collective(..)) => {
            Some(Arc::clone(&pending.comm))
        }
        _ => None,
    };
    let comms: Result<Vec<_>> = unstarted.iter().map(|it| inspect(it.get(), comm_of_collective)).collect();
    match comms {
        Ok(comms) => error.leaving_unstarted(comms.into_iter().flatten()),
        Err(invalid) => guard::out_of_step(invalid),
    }
}

pub fn cancel(request: &Cell<Request>) -> Result {
    let job = init::get()?;
    if request.get() == DONE {
        return Ok(());
    }
    let (raw, generalized) = inspect(request.get(), |pending| (pending.raw, Generalized::of(pending)))?;
    if let Some(generalized) = generalized {
        return generalized.cancel();
    }
    if let Some(raw) = raw {
        if job.is_pending_pair(raw) {
            let text = "an MPI_Isendrecv cannot be cancelled, since half of it may have happened; \
                        use MPI_Isend and MPI_Irecv";
            return blame(request.get(), Error::new(ERR_REQUEST, text));
        }
        job.cancel(raw);
        job.retract(raw);
    }
    Ok(())
}

pub fn request_free(request: &Cell<Request>) -> Result {
    let (job, handle) = (init::get()?, request.get());
    if handle == DONE {
        request.set(REQUEST_NULL);
        return Ok(());
    }
    let (raw, generalized) = inspect(handle, |pending| (pending.raw, Generalized::of(pending)))?;
    if let Some(raw) = raw.filter(|_| !shoal_os::fork::is_child()) {
        job.detach(raw);
    }
    request.set(REQUEST_NULL);
    generalized.map_or_else(|| unregister(handle), |generalized| generalized.abandon(handle))
}
