//! Keeping off the program's buffers once it has called `exit` with requests pending, since its handlers may free them.
//!
//! The engine comes to a *standstill*: its loans are recalled, and the service thread leaves it alone. A handler may still use MPI, and
//! its first call ends the standstill. If that waits or tests, or the exit's status is 0, the program is taken to be looking after
//! its requests, and they go on. Otherwise the pending sends and collectives fail.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use rustix::thread::gettid;
use shoal_os::exit;

use super::Runtime;
use super::limits::LAST_WORDS_TIME;
use super::state::State;
use crate::fabric::Recall;

static RUNTIME: OnceLock<(Weak<Runtime>, Recall)> = OnceLock::new();
/// The thread that has called `exit` and brought about a standstill, or 0.
static EXITING_THREAD: AtomicI32 = AtomicI32::new(0);

/// What becomes of the pending requests when a caller ends the standstill.
#[derive(Clone, Copy)]
pub(super) enum Standstill {
    Resume,
    Fail,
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
        if EXITING_THREAD.load(Relaxed) == gettid().as_raw_nonzero().get()
            && let Some(standstill) = &mut self.lock.enter().standstill
        {
            *standstill = Standstill::Resume;
        }
    }
}

fn on_exit(status: u8) {
    let Some((runtime, recall)) = RUNTIME.get() else { return };
    let Some(runtime) = runtime.upgrade() else { return };
    // The lock may be this very thread's, if a signal handler has called `exit`. Then nobody will drive the engine again.
    let Some(mut state) = runtime.lock.enter_within(LAST_WORDS_TIME) else { return recall.recall() };
    if !state.is_stopped && state.engine.has_pending_requests() {
        state.engine.suspend_loans();
        state.standstill = Some(if status == 0 { Standstill::Resume } else { Standstill::Fail });
        EXITING_THREAD.store(gettid().as_raw_nonzero().get(), Relaxed);
        // A handler may join a thread that is in a call, which has nobody else to drive the engine for it now.
        state.wake_parked();
    }
}

impl State {
    /// Must come before a caller uses the engine.
    #[inline(always)]
    pub(super) fn end_standstill(&mut self) {
        if let Some(standstill) = self.standstill {
            self.go_on(standstill);
        }
    }

    #[cold]
    fn go_on(&mut self, standstill: Standstill) {
        match standstill {
            Standstill::Resume => self.engine.renew_loans(),
            Standstill::Fail => {
                self.engine.close_unfinished_groups();
                self.engine.abandon_requests();
            }
        }
        self.standstill = None;
        self.alarm.ring();
    }

    /// Must come before the engine is used to end the process. The others will hear of that.
    pub(super) fn end_standstill_for_good(&mut self) {
        if self.standstill.take().is_some() {
            self.engine.abandon_requests();
        }
    }
}
