//! Showing the protected arrays to the proof of a recovery, as the program communicates.

use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};

use shoal::raw::{self, Act, Action};
use shoal_os::Region;

use super::arrays::Protected;
use super::if_pass_is_free;
use crate::error::Result;
use crate::guard::lock;
use crate::request;

/// After the writers that have ended are forgotten, there is room for so many more at least.
const ROOM_FOR_WRITERS: usize = 64;

/// The requests that were started while the proof was watching, each with the addresses that it may write. Many have ended.
static WRITERS: Mutex<Vec<(raw::Request, Vec<Range<usize>>)>> = Mutex::new(Vec::new());

thread_local! {
    static HAS_PROTECTED: Cell<bool> = const { Cell::new(false) };
}

/// For the thread that protects an array. Another's calls come at no fixed place in a step.
pub fn note_thread() {
    HAS_PROTECTED.set(true);
}

/// Other threads may be at work on the arrays there.
fn is_in_parallel_region() -> bool {
    static GET_LEVEL: LazyLock<Option<extern "C" fn() -> c_int>> = LazyLock::new(|| {
        // SAFETY: the symbol is OpenMP's function of this type, or else null.
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"omp_get_active_level".as_ptr())) }
    });
    GET_LEVEL.is_some_and(|level| level() > 0)
}

/// Starts a request of the program's.
#[inline(always)]
pub fn start(comm: &raw::Comm, action: impl Act) -> raw::Request {
    if !shoal_checkpoint::is_watching() {
        return comm.start(action);
    }
    // Taken apart, or the request would pass through memory on the way above too.
    start_watched(comm, action.into()).started().map_or(raw::Request::DONE, raw::Request::from)
}

#[cold]
#[inline(never)]
fn start_watched(comm: &raw::Comm, action: Action) -> raw::Request {
    let spans = outputs(&action).into_iter().map(Region::span).collect();
    let request = comm.start(action);
    let mut writers = lock(&WRITERS);
    if writers.len() == writers.capacity() {
        let active = request::active();
        writers.retain(|(it, _)| active.contains(&Some(*it)));
        writers.reserve(active.len().max(ROOM_FOR_WRITERS));
    }
    writers.push((request, spans));
    request
}

fn outputs(action: &Action) -> Vec<&Region> {
    match action {
        Action::Collective { output, .. } => output.iter().collect(),
        Action::Receive { space, .. } | Action::ReceiveClaimed { space, .. } => vec![space],
        Action::Pair(pair) => outputs(&pair[1]),
        Action::Exchange(_, transfers) => transfers[1].iter().map(|it| &it.region).collect(),
        Action::Cross(cross) => vec![&cross.1[1]],
        _ => Vec::new(),
    }
}

/// Whether no request and no other rank can be writing to the arrays. A transpose may well be in flight during every step.
fn is_quiet(arrays: &Protected) -> bool {
    let (spans, writers) = (Vec::from_iter(arrays.find_all().map(|it| it.span())), lock(&WRITERS));
    let is_apart =
        |output: &Range<usize>| spans.iter().all(|it| it.end <= output.start || output.end <= it.start);
    let is_harmless = |request| {
        let writer = writers.iter().rfind(|(it, _)| Some(*it) == request);
        writer.is_some_and(|(_, outputs)| outputs.iter().all(is_apart))
    };
    request::active().into_iter().all(is_harmless) && !arrays.is_any_in_a_window()
}

#[cold]
pub fn before_call(call: &str) -> Result {
    if !HAS_PROTECTED.get() || is_in_parallel_region() {
        return Ok(());
    }
    if_pass_is_free(|checkpoints, arrays| {
        Ok(checkpoints.before_call(call, &|name| arrays.find(name), &|| is_quiet(arrays))?)
    })
}
