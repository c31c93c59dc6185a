//! What the resilient loop does about the program's requests.

use shoal::raw;

use super::{Kind, Pending, REQUESTS};
use crate::abi::Request;
use crate::env::init;

pub fn is_any_active() -> bool {
    let is_active = |handle| REQUESTS.inspect(handle, |pending| pending.raw.is_some()).is_ok_and(|it| it);
    REQUESTS.handles_but(&[]).into_iter().any(is_active)
}

/// Whether any, active or not, is on a communicator with other members.
pub fn is_any_shared() -> bool {
    let is_shared =
        |handle| REQUESTS.inspect(handle, |pending| pending.comm.group().size() > 1).is_ok_and(|it| it);
    REQUESTS.handles_but(&[]).into_iter().any(is_shared)
}

/// Returns once no request but the `older` can touch its buffers. Their handles stay, for the program may yet wait for them.
///
/// Communicators of several ranks must have been revoked.
pub fn end_all_but(job: &raw::Job, older: &[Request]) {
    end(job, older, |_| true);
}

fn end(job: &raw::Job, older: &[Request], is_meant: impl Fn(&Pending) -> bool + Copy) {
    let in_engine = move |pending: &Pending| {
        pending.raw.filter(|_| is_meant(pending) && !matches!(pending.kind, Kind::Generalized(_)))
    };
    for handle in REQUESTS.handles_but(older) {
        while let Ok(Some(raw)) = REQUESTS.inspect(handle, in_engine)
            && !job.are_complete([raw].into_iter())
        {
            job.cancel(raw);
            job.retract(raw);
            job.abandon_partitioned_send(raw);
            std::thread::yield_now();
        }
    }
}

/// Spares the messages on communicators of one. No fault has touched them, and another thread may be about to wait for one.
pub fn end_shared(job: &raw::Job) {
    end(job, &[], |pending| {
        !matches!(pending.kind, Kind::Once | Kind::Persistent(_)) || pending.comm.group().size() > 1
    });
}

pub fn free_all_but(older: &[Request]) {
    let Ok(job) = init::get() else { return };
    end_all_but(job, older);
    for raw in REQUESTS.remove_all_but(older).iter().filter_map(|pending| pending.raw) {
        job.discard(raw);
    }
}
