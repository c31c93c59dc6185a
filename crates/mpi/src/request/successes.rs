//! The short way through `MPI_Waitall`, for a short list in which every request succeeds.
//!
//! It takes no result until it has seen that all are plain successes. At any other ending it leaves every request as it is,
//! and [the full call](super::completion::waitall) goes on from there.

use std::cell::Cell;

use arrayvec::ArrayVec;
use shoal::raw::{self, Outcome, WATCHED_REQUESTS};

use super::completion::Batch;
use super::{Continuation, DONE, REQUESTS};
use crate::abi::*;
use crate::error::Result;

#[inline(always)]
pub fn waitall(job: &raw::Job, requests: &[Cell<Request>], statuses: &[Cell<Status>]) -> Option<Result> {
    let mut started = ArrayVec::<_, WATCHED_REQUESTS>::new();
    for handle in requests.iter().map(Cell::get).filter(|&handle| is_tabled(handle)) {
        // SAFETY: by the caller's contract no other thread frees or starts it, and the reference ends here.
        let pending = unsafe { REQUESTS.find(handle)? };
        matches!(pending.continuation, Continuation::Nothing | Continuation::Receive).then_some(())?;
        started.try_push(pending.raw?.started()?).ok()?;
    }
    let mut envelopes = ArrayVec::new();
    if started.is_empty() || !job.wait_for_successes(&started, &mut envelopes) {
        return None;
    }
    let (mut batch, mut envelopes) = (Batch::new(statuses), envelopes.iter());
    for (index, request) in requests.iter().enumerate() {
        if let Some(status) = statuses.get(index) {
            status.set(Status::EMPTY);
        }
        if !is_tabled(request.get()) {
            request.set(REQUEST_NULL);
        } else if let Some(&Some(envelope)) = envelopes.next() {
            batch.record(
                index,
                #[inline(always)]
                |status| super::finish_received(request, envelope, status),
            );
        } else {
            finish_other(request, index, &mut batch);
        }
    }
    Some(batch.result())
}

#[inline(never)]
fn finish_other(request: &Cell<Request>, index: usize, batch: &mut Batch) {
    batch.record(index, |status| super::finish(request, &Ok(Outcome::Done), status));
}

#[inline(always)]
fn is_tabled(handle: Request) -> bool {
    handle != DONE && handle != REQUEST_NULL
}
