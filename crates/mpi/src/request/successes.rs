//! The short way through `MPI_Waitall`, for a short list in which every request succeeds.
//!
//! It takes no result until it has seen that all are plain successes. At any other ending it leaves every request as it is,
//! and [the full call](super::completion::waitall) goes on from there.

use std::cell::Cell;

use arrayvec::ArrayVec;
use shoal::Envelope;
use shoal::raw::{self, Outcome, WATCHED_REQUESTS};

use super::completion::Batch;
use super::{Continuation, DONE, REQUESTS};
use crate::abi::*;
use crate::error::Result;
use crate::resilient::restores;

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
        let mut report = Status::EMPTY;
        if is_tabled(request.get()) {
            let envelope = envelopes.next().and_then(Option::as_ref);
            let Some((comm, &envelope)) = envelope.and_then(|it| Some((super::remove_once(request)?.0, it)))
            else {
                finish_other(request, envelope, (index, statuses), &mut batch);
                continue;
            };
            restores::note_message(&comm, envelope.source);
            report = Status::of(&comm, envelope);
        }
        request.set(REQUEST_NULL);
        if let Some(status) = statuses.get(index) {
            status.set(report);
        }
    }
    Some(batch.result())
}

/// Finishes anything but a receive that is made once.
#[inline(never)]
fn finish_other(
    request: &Cell<Request>,
    envelope: Option<&Envelope>,
    (index, statuses): (usize, &[Cell<Status>]),
    batch: &mut Batch,
) {
    if let Some(status) = statuses.get(index) {
        status.set(Status::EMPTY);
    }
    let outcome = envelope.map_or(Outcome::Done, |&envelope| Outcome::Received(envelope));
    batch.record(index, |status| super::finish(request, &Ok(outcome), status));
}

#[inline(always)]
fn is_tabled(handle: Request) -> bool {
    handle != DONE && handle != REQUEST_NULL
}
