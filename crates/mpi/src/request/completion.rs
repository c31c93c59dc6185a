//! Waiting for requests, and testing them.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::{Duration, Instant};
use std::{iter, slice};

use arrayvec::ArrayVec;
use shoal::raw::{self, Outcome, WATCHED_REQUESTS};

use crate::abi::*;
use crate::env::init;
use crate::error::errhandler;
use crate::error::{Error, Result};
use crate::limits::{WAIT_AFTER_FAILURE, WAIT_AFTER_SLOW_FAILURE};
use crate::p2p::status::StatusOut;
use crate::request;

type Requests<'a> = &'a [Cell<Request>];
type Statuses<'a> = &'a [Cell<Status>];
type Int<'a> = &'a Cell<c_int>;
/// A request's index, and its result.
type Completed = (usize, raw::Result<Outcome>);

/// The requests that `MPI_Waitall` looks at in every pass: their indices, and their results so far.
type Watched = ArrayVec<(usize, raw::Request, Option<raw::Result<Outcome>>), WATCHED_REQUESTS>;

thread_local! {
    /// Where a long list last had a complete request.
    static LAST_FOUND: Cell<usize> = const { Cell::new(0) };
}

pub fn wait(request: &Cell<Request>, status: StatusOut) -> Result {
    waitany(1, slice::from_ref(request), &Cell::default(), status)
}

pub fn test(request: &Cell<Request>, flag: Int, status: StatusOut) -> Result {
    testany(1, slice::from_ref(request), &Cell::default(), flag, status)
}

#[inline]
pub fn waitany(_count: c_int, requests: Requests, index: Int, status: StatusOut) -> Result {
    index.set(UNDEFINED);
    let job = init::get()?;
    let completed = match resume(job, requests) {
        Some(completed) => completed,
        None if any_active(requests)? => job.wait_any(active(requests, 0)),
        None => {
            set_empty(status);
            return Ok(());
        }
    };
    finish_one(requests, completed, index, status)
}

#[inline]
pub fn testany(_count: c_int, requests: Requests, index: Int, flag: Int, status: StatusOut) -> Result {
    index.set(UNDEFINED);
    let job = init::get()?;
    let completed = match resume(job, requests) {
        Some(completed) => Some(completed),
        None if any_active(requests)? => job.test_any(active(requests, 0)),
        None => {
            flag.set(1);
            set_empty(status);
            return Ok(());
        }
    };
    flag.set(completed.is_some().into());
    completed.map_or(Ok(()), |completed| finish_one(requests, completed, index, status))
}

/// Searches a long list outwards from where the last search ended, since requests tend to complete in order or in
/// reverse. Searching from the top would make taking them one by one quadratic.
#[inline]
fn resume(job: &raw::Job, requests: Requests) -> Option<Completed> {
    if requests.len() <= WATCHED_REQUESTS {
        return None;
    }
    let (last, length) = (LAST_FOUND.get(), requests.len());
    let outwards = (1..=length).map(|step| if step % 2 == 1 { step / 2 } else { length - step / 2 });
    job.test_any(outwards.filter_map(|offset| at(requests, (last + offset) % length)))
}

#[inline(always)]
fn finish_one(requests: Requests, (found, result): Completed, index: Int, status: StatusOut) -> Result {
    if requests.len() > WATCHED_REQUESTS {
        LAST_FOUND.set(found);
    }
    index.set(found as c_int);
    request::finish(&requests[found], &result, status)
}

pub fn waitall(_count: c_int, requests: Requests, statuses: Statuses) -> Result {
    let job = init::get()?;
    request::successes::waitall(job, requests, statuses)
        .unwrap_or_else(|| wait_through_failures(job, requests, statuses))
}

/// Unless a failure is fatal this goes on for a moment after it, so that most often every buffer is the caller's again on
/// return. It cannot wait for good, since a live rank may be waiting for this one to act on the failure.
#[inline(never)]
fn wait_through_failures(job: &raw::Job, requests: Requests, statuses: Statuses) -> Result {
    let mut batch = Batch::new(statuses);
    let (mut watched, mut next) = (Watched::new(), 0);
    watch(requests, &mut next, &mut watched)?;
    any_active(&requests[next..])?;
    statuses.iter().for_each(|status| status.set(Status::EMPTY));
    for request in requests.iter().filter(|request| request.get() == request::DONE) {
        request.set(REQUEST_NULL);
    }
    if watched.is_empty() {
        job.complete_short_sends();
    }
    let (mut samples, mut limit) = (raw::Samples::default(), None);
    loop {
        // A handle that is listed twice is bad by its second turn.
        while next < requests.len() && watch(requests, &mut next, &mut watched).is_err() {}
        if watched.is_empty() || batch.is_doomed() {
            break;
        }
        let unwatched = active(requests, next);
        if job.wait_all(&mut watched, unwatched.clone().map(|(_, request)| request), &mut samples, limit) {
            let completed = job.test_some(unwatched.clone());
            for failure in completed.iter().filter_map(|(_, result)| result.as_ref().err()) {
                limit.get_or_insert_with(|| Instant::now() + wait_after(failure));
            }
            finish_complete(requests, completed, &mut batch);
            continue;
        }
        if watched.iter().all(|entry| entry.2.is_none()) {
            leave_pending(job, requests, &mut batch);
            break;
        }
        let mut pending = 0;
        for place in 0..watched.len() {
            let (index, request, ref mut result) = watched[place];
            let Some(result) = result.take() else {
                (watched[pending].0, watched[pending].1) = (index, request);
                pending += 1;
                continue;
            };
            if let Err(failure) = &result {
                limit.get_or_insert_with(|| Instant::now() + wait_after(failure));
            }
            batch.record(
                index,
                #[inline(always)]
                |status| request::finish(&requests[index], &result, status),
            );
        }
        watched.truncate(pending);
    }
    batch.result()
}

/// Adds the active requests from `next` on, until no more can be watched. It stops after a bad handle.
#[inline(always)]
fn watch(requests: Requests, next: &mut usize, watched: &mut Watched) -> Result {
    while *next < requests.len() && !watched.is_full() {
        let (index, handle) = (*next, requests[*next].get());
        *next += 1;
        if handle != request::DONE
            && let Some(request) = request::get(handle)?
        {
            watched.push((index, request, None));
        }
    }
    Ok(())
}

fn wait_after(failure: &shoal::Failure) -> Duration {
    if failure.was_slow_to_find() { WAIT_AFTER_SLOW_FAILURE } else { WAIT_AFTER_FAILURE }
}

/// Finishes the requests that are complete, and says of the others that they are not.
#[cold]
fn leave_pending(job: &raw::Job, requests: Requests, batch: &mut Batch) {
    finish_complete(requests, job.test_some(active(requests, 0)), batch);
    mark_pending(requests, batch.statuses);
}

#[cold]
fn finish_complete(requests: Requests, completed: Vec<Completed>, batch: &mut Batch) {
    for (index, result) in completed {
        batch.record(index, |status| request::finish(&requests[index], &result, status));
    }
}

fn mark_pending(requests: Requests, statuses: Statuses) {
    for status in active(requests, 0).filter_map(|(index, _)| statuses.get(index)) {
        Status::set_error(status, ERR_PENDING);
    }
}

/// For a test that has found some request pending. It tells of those that have failed once `MPI_Waitall` would have. No
/// request is changed, so a program that looks only at the code of its last test still gets the error. Unless it
/// `shows_successes`, those count as pending, or a program might take them for finished.
fn preview_failures(requests: Requests, statuses: Statuses, shows_successes: bool) -> Result {
    let (job, mut batch) = (init::get()?, Batch::new(statuses));
    let Some(age) = job.failure_age(active(requests, 0).map(|(_, request)| request)) else { return Ok(()) };
    statuses.iter().for_each(|status| status.set(Status::EMPTY));
    mark_pending(requests, statuses);
    let mut is_due = false;
    for (index, result) in job.peek(active(requests, 0)) {
        match &result {
            Err(failure) => is_due |= age >= wait_after(failure),
            Ok(_) if shows_successes => {}
            Ok(_) => continue,
        }
        batch.record(index, |status| request::preview(requests[index].get(), &result, status));
    }
    if is_due || batch.is_doomed() { batch.result() } else { Ok(()) }
}

pub fn testall(count: c_int, requests: Requests, flag: Int, statuses: Statuses) -> Result {
    any_active(requests)?;
    let all_complete = init::get()?.are_complete(active(requests, 0).map(|(_, request)| request));
    flag.set(all_complete.into());
    if all_complete {
        waitall(count, requests, statuses)
    } else {
        preview_failures(requests, statuses, false)
    }
}

pub fn waitsome(
    _count: c_int,
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
) -> Result {
    let find = |job: &raw::Job| {
        let first = job.wait_any(active(requests, 0));
        let rest = job.test_some(active(requests, first.0 + 1));
        iter::once(first).chain(rest)
    };
    some(requests, done, indices, statuses, find, request::finish)
}

pub fn testsome(
    _count: c_int,
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
) -> Result {
    some(requests, done, indices, statuses, |job| job.test_some(active(requests, 0)), request::finish)
}

pub fn request_get_status(request: Request, flag: Int, status: StatusOut) -> Result {
    request_get_status_any(1, &[request.into()], &Cell::default(), flag, status)
}

pub fn request_get_status_any(
    _count: c_int,
    requests: Requests,
    index: Int,
    flag: Int,
    status: StatusOut,
) -> Result {
    index.set(UNDEFINED);
    if !any_active(requests)? {
        flag.set(1);
        set_empty(status);
        return Ok(());
    }
    let first = init::get()?.peek(active(requests, 0)).into_iter().next();
    flag.set(first.is_some().into());
    first.map_or(Ok(()), |(found, result)| {
        index.set(found as c_int);
        request::preview(requests[found].get(), &result, status)
    })
}

pub fn request_get_status_all(_count: c_int, requests: Requests, flag: Int, statuses: Statuses) -> Result {
    any_active(requests)?;
    let (completed, mut batch) = (init::get()?.peek(active(requests, 0)), Batch::new(statuses));
    let all_complete = completed.len() == active(requests, 0).count();
    flag.set(all_complete.into());
    if !all_complete {
        return preview_failures(requests, statuses, true);
    }
    statuses.iter().for_each(|status| status.set(Status::EMPTY));
    for (index, result) in completed {
        batch.record(index, |status| request::preview(requests[index].get(), &result, status));
    }
    batch.result()
}

pub fn request_get_status_some(
    _count: c_int,
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
) -> Result {
    let preview = |request: &Cell<Request>, result: &_, status: StatusOut| {
        request::preview(request.get(), result, status)
    };
    some(requests, done, indices, statuses, |job| job.peek(active(requests, 0)), preview)
}

/// Has `report` deal with each request that `find` gives.
fn some<Found: IntoIterator<Item = Completed>>(
    requests: Requests,
    done: Int,
    indices: &[Cell<c_int>],
    statuses: Statuses,
    find: impl FnOnce(&raw::Job) -> Found,
    report: impl Fn(&Cell<Request>, &raw::Result<Outcome>, StatusOut) -> Result,
) -> Result {
    if !any_active(requests)? {
        done.set(UNDEFINED);
        return Ok(());
    }
    let (mut batch, mut reported) = (Batch::new(statuses), 0);
    for (found, result) in find(init::get()?) {
        batch.record(reported, |status| report(&requests[found], &result, status));
        indices[reported].set(found as c_int);
        reported += 1;
    }
    done.set(reported as c_int);
    batch.result()
}

/// Checks every handle, and says whether any is neither null nor inactive.
#[inline]
fn any_active(requests: Requests) -> Result<bool> {
    requests.iter().try_fold(false, |any, request| Ok(any | request::get(request.get())?.is_some()))
}

/// The active requests from some index on, with their indices.
#[inline]
fn active(requests: Requests, from: usize) -> impl Iterator<Item = (usize, raw::Request)> + Clone {
    (from..requests.len()).filter_map(
        #[inline(always)]
        |index| at(requests, index),
    )
}

#[inline(always)]
fn at(requests: Requests, index: usize) -> Option<(usize, raw::Request)> {
    Some((index, request::get(requests[index].get()).ok()??))
}

/// The status of a null or inactive request, whose `MPI_ERROR` is set too.
fn set_empty(status: StatusOut) {
    status.inspect(|status| status.set(Status::EMPTY));
}

/// The results of a call that finishes several requests.
pub(super) struct Batch<'a> {
    /// Empty if they are ignored.
    statuses: Statuses<'a>,
    first_error: Option<Error>,
}

impl<'a> Batch<'a> {
    pub fn new(statuses: Statuses<'a>) -> Self {
        Self { statuses, first_error: None }
    }

    #[inline(always)]
    pub fn record(&mut self, status_index: usize, report: impl FnOnce(StatusOut) -> Result) {
        let status = self.statuses.get(status_index);
        let error = report(status).err();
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
    pub fn result(self) -> Result {
        match self.first_error {
            None => Ok(()),
            Some(error) if self.statuses.is_empty() => Err(error),
            Some(error) => Err(error.in_status()),
        }
    }
}
