//! Keeping off the program's buffers once it has called `exit` with requests pending, since its handlers may free them.
//!
//! The engine comes to a *standstill*: its loans are recalled, the service thread leaves it alone, and the sends get copies of their
//! data. A handler may still use MPI, and its first call ends the standstill. The first of these that applies decides what
//! becomes of the pending sends and collectives:
//!
//! | If | They |
//! |---|---|
//! | a collective's buffer has changed since the exit | fail |
//! | the exit's status is 0, or the call waits or tests | go on, since the program seems to be looking after them |
//! | a collective or a send with no copy is pending | fail, since a later handler may yet free its buffer |
//! | a send is uncollected, and `main` has returned or the call finalizes | fail, since its buffer may have been freed before the copy |
//! | otherwise | go on |
//!
//! If a collective goes on, the engine stands still again when that handler returns, and only the first row applies.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use rustix::thread::gettid;
use shoal_engine::{At, Exposure, Fabric, Process};
use shoal_os::{Region, exit};

use super::limits::{EXIT_COPY_BYTES, LAST_WORDS_TIME};
use super::state::State;
use super::{RealEngine, Runtime};
use crate::fabric::{RealFabric, Recall};

static RUNTIME: OnceLock<(Weak<Runtime>, Recall)> = OnceLock::new();
/// The thread that has called `exit` and brought about a standstill, or 0.
static EXITING_THREAD: AtomicI32 = AtomicI32::new(0);

/// What decides the fate of the pending requests when a caller ends the standstill.
pub(super) struct Standstill {
    /// What each buffer of a collective held at the exit, and that buffer.
    watched: Vec<(Region, Region)>,
    is_vouched_for: bool,
    is_exposed: bool,
    has_attended_sends: bool,
}

impl Standstill {
    fn begin(engine: &mut RealEngine, is_vouched_for: bool) -> Self {
        engine.suspend_loans();
        let (me, mut left_bytes) = (engine.job().me, EXIT_COPY_BYTES);
        let mut copy = |fabric: &mut RealFabric, buffer: &Region| {
            left_bytes = left_bytes.checked_sub(buffer.len())?;
            try_copy(fabric, me, buffer)
        };
        let Exposure { buffers, has_uncopied_sends, has_attended_sends } = engine.copy_sends(&mut copy);
        let is_exposed = has_uncopied_sends || buffers.iter().any(|buffer| !buffer.is_empty());
        let watch = |buffer| Some((copy(engine.fabric(), &buffer)?, buffer));
        let watched = buffers.into_iter().filter_map(watch).collect();
        Self { watched, is_vouched_for, is_exposed, has_attended_sends }
    }

    fn may_go_on(&self, engine: &mut RealEngine) -> bool {
        let me = engine.job().me;
        let contents = |copy: &Region| copy.to_vec(0, copy.len());
        let is_intact = |(before, buffer): &(Region, Region)| {
            try_copy(engine.fabric(), me, buffer).is_some_and(|now| contents(&now) == contents(before))
        };
        let are_copies_sound = || !self.has_attended_sends || exit::has_called_exit();
        (self.is_vouched_for || !self.is_exposed && are_copies_sound()) && self.watched.iter().all(is_intact)
    }
}

/// The kernel does the reading, since the buffer may be unmapped already.
fn try_copy(fabric: &mut RealFabric, me: Process, buffer: &Region) -> Option<Region> {
    let copy = Region::sparse(buffer.len());
    let loan = fabric.lend(At(buffer, 0))?;
    fabric.fetch(me, loan, 0, At(&copy, 0), copy.len()).then_some(copy)
}

impl Runtime {
    /// From now on an exit brings the engine to a standstill.
    pub(crate) fn stand_still_on_exit(self: &Arc<Self>) {
        let recall = self.with(|engine| engine.fabric().recall());
        RUNTIME.get_or_init(|| (Arc::downgrade(self), recall));
        exit::ask_for_warning(on_exit);
    }

    /// For a caller that is about to wait for requests that it started earlier, or to test them.
    #[inline(always)]
    pub(crate) fn collecting(&self) -> &Self {
        if EXITING_THREAD.load(Relaxed) != 0 {
            self.vouch_for_requests();
        }
        self
    }

    #[cold]
    fn vouch_for_requests(&self) {
        if is_exiting_thread()
            && let Some(standstill) = &mut self.lock.enter().standstill
        {
            standstill.is_vouched_for = true;
        }
    }

    /// For a caller that is about to finalize.
    pub(crate) fn finalizing(&self) -> &Self {
        if let Some(standstill) = &mut self.lock.enter().standstill {
            standstill.is_exposed |= standstill.has_attended_sends;
        }
        self
    }
}

fn is_exiting_thread() -> bool {
    EXITING_THREAD.load(Relaxed) == gettid().as_raw_nonzero().get()
}

fn on_exit(status: u8) {
    let Some((runtime, recall)) = RUNTIME.get() else { return };
    let Some(runtime) = runtime.upgrade() else { return };
    // The lock may be this very thread's, if a signal handler has called `exit`. Then nobody will drive the engine again.
    let Some(mut state) = runtime.lock.enter_within(LAST_WORDS_TIME) else { return recall.recall() };
    if !state.is_stopped && state.engine.has_pending_requests() {
        let has_gone_on = EXITING_THREAD.swap(gettid().as_raw_nonzero().get(), Relaxed) != 0;
        // A signal handler may have called `exit` from inside `malloc`.
        state.standstill =
            Some(exit::avoiding_heap(|| Standstill::begin(&mut state.engine, status == 0 || has_gone_on)));
        // A handler may join a thread that is in a call, which has nobody else to drive the engine for it now.
        state.wake_parked();
    }
}

impl State {
    /// Must come before a caller uses the engine.
    #[inline(always)]
    pub(super) fn end_standstill(&mut self) {
        if self.standstill.is_some() {
            self.go_on();
        }
    }

    #[cold]
    fn go_on(&mut self) {
        if let Some(standstill) = self.standstill.take().filter(|it| it.may_go_on(&mut self.engine)) {
            self.engine.renew_loans();
            // Another thread that is in a call would end each new standstill, and so keep the exit from ending.
            if !standstill.watched.is_empty() && is_exiting_thread() {
                exit::repeat_warning();
            }
        } else {
            self.engine.close_unfinished_groups();
            self.engine.abandon_requests();
        }
        self.alarm.ring();
    }

    /// Must come before the engine is used to end the process. The others will hear of that.
    pub(super) fn end_standstill_for_good(&mut self) {
        if self.standstill.take().is_some() {
            self.engine.abandon_requests();
        }
    }
}
