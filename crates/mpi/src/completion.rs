//! Waiting for requests, and testing them.

use std::cell::Cell;
use std::ffi::c_int;
use std::slice;

use shoal::raw::{self, Outcome};

use crate::abi::*;
use crate::error::{Error, Result};
use crate::limits::WATCHED_REQUESTS;
use crate::status::StatusOut;
use crate::{errhandler, job, request};

type Requests<'a> = &'a [Cell<Request>];
type Statuses<'a> = &'a [Cell<Status>];
type Int<'a> = &'a Cell<c_int>;

pub fn wait(request: &Cell<Request>, status: StatusOut) -> Result {
    waitany(1, slice::from_ref(request), &Cell::default(), status)
}

pub fn test(request: &Cell<Request>, flag: Int, status: StatusOut) -> Result {
    testany(1, slice::from_ref(request), &Cell::default(), flag, status)
}

#[inline]
pub fn waitany(_count: c_int, requests: Requests, index: Int, status: StatusOut) -> Result {
    index.set(UNDEFINED);
    if !any_active(requests)? {
        set_empty(status);
        return Ok(());
    }
    let (found, result) = job::get()?.wait_any(active(requests, 0));
    index.set(found as c_int);
    request::finish(&requests[found], result, status)
}

#[inline]
pub fn testany(_count: c_int, requests: Requests, index: Int, flag: Int, status: StatusOut) -> Result {
    index.set(UNDEFINED);
    if !any_active(requests)? {
        flag.set(1);
        set_empty(status);
        return Ok(());
    }
    let completed = job::get()?.test_any(active(requests, 0));
    flag.set(completed.is_some().into());
    completed.map_or(Ok(()), |(found, result)| {
        index.set(found as c_int);
        request::finish(&requests[found], result, status)
    })
}

/// Unless an error is fatal this goes on after it, so that every buffer is the caller's again on return.
pub fn waitall(_count: c_int, requests: Requests, statuses: Statuses) -> Result {
    let (job, mut batch) = (job::get()?, Batch::new(statuses));
    any_active(requests)?;
    (0..statuses.len()).for_each(|index| set_empty(statuses.get(index)));
    let mut unwatched = active(requests, 0).map(|(index, request)| (index, request, None));
    let mut watched = Vec::with_capacity(requests.len().min(WATCHED_REQUESTS));
    loop {
        watched.extend(unwatched.by_ref().take(WATCHED_REQUESTS - watched.len()));
        if watched.is_empty() || batch.is_doomed() {
            break;
        }
        job.wait_all(&mut watched);
        watched.retain_mut(|(index, _, result)| {
            let Some(result) = result.take() else { return true };
            batch.finish(&requests[*index], result, *index);
            false
        });
    }
    batch.result()
}

pub fn testall(count: c_int, requests: Requests, flag: Int, statuses: Statuses) -> Result {
    any_active(requests)?;
    let all_complete = job::get()?.are_complete(active(requests, 0).map(|(_, request)| request));
    flag.set(all_complete.into());
    if all_complete { waitall(count, requests, statuses) } else { Ok(()) }
}

pub fn waitsome(
    _count: c_int,
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
) -> Result {
    some(requests, done, indices, statuses, |job| Some(job.wait_any(active(requests, 0))))
}

pub fn testsome(
    _count: c_int,
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
) -> Result {
    some(requests, done, indices, statuses, |job| job.test_any(active(requests, 0)))
}

/// Finishes the request that `first` finds, and every later one that is complete.
fn some(
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
    first: impl FnOnce(&raw::Job) -> Option<(usize, raw::Result<Outcome>)>,
) -> Result {
    if !any_active(requests)? {
        done.set(UNDEFINED);
        return Ok(());
    }
    let (job, mut batch) = (job::get()?, Batch::new(statuses));
    let (mut next, mut finished) = (first(job), 0);
    while let Some((found, result)) = next {
        batch.finish(&requests[found], result, finished);
        indices[finished].set(found as c_int);
        finished += 1;
        next = job.test_any(active(requests, found + 1));
    }
    done.set(finished as c_int);
    batch.result()
}

/// Checks every handle, and says whether any is not null.
#[inline]
fn any_active(requests: Requests) -> Result<bool> {
    let mut handles = requests.iter().map(Cell::get).filter(|&handle| handle != REQUEST_NULL);
    handles.try_fold(false, |_, handle| request::get(handle).map(|_| true))
}

/// The live requests from some index on, with their indices.
#[inline]
fn active(requests: Requests, from: usize) -> impl Iterator<Item = (usize, raw::Request)> + Clone {
    let handles = (from..).zip(requests[from..].iter().map(Cell::get));
    let handles = handles.filter(|&(_, handle)| handle != REQUEST_NULL);
    handles.filter_map(|(index, handle)| Some((index, request::get(handle).ok()?)))
}

/// The status of a null request, whose `MPI_ERROR` is set too.
fn set_empty(status: StatusOut) {
    status.inspect(|status| status.set(Status::EMPTY));
}

/// The results of a call that finishes several requests.
struct Batch<'a> {
    /// Empty if they are ignored.
    statuses: Statuses<'a>,
    first_error: Option<Error>,
}

impl<'a> Batch<'a> {
    fn new(statuses: Statuses<'a>) -> Self {
        Self { statuses, first_error: None }
    }

    #[inline(always)]
    fn finish(&mut self, request: &Cell<Request>, result: raw::Result<Outcome>, status_index: usize) {
        let status = self.statuses.get(status_index);
        let error = request::finish(request, result, status).err();
        if let Some(status) = status {
            Status::set_error(status, error.as_ref().map_or(SUCCESS, Error::code));
        }
        if let Some(error) = error {
            self.first_error.get_or_insert(error);
        }
    }

    fn is_doomed(&self) -> bool {
        self.first_error.as_ref().is_some_and(|error| errhandler::is_fatal(error.comm().map(|comm| &**comm)))
    }

    /// Without statuses to look in, the error itself is returned, or its culprit would be lost.
    fn result(self) -> Result {
        match self.first_error {
            None => Ok(()),
            Some(error) if self.statuses.is_empty() => Err(error),
            Some(error) => Err(error.in_status()),
        }
    }
}
