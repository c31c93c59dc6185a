//! Keeping a process that the job has left out from acting as a member.
//!
//! The others ignore what it sends them. But two things need no word from them: a collective whose inputs arrived before
//! it was left out, and whatever it tells the launcher. So it asks the engine for its [`Membership`] before either.

use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{process, thread};

use rustix::time::{ClockId, Timespec, clock_gettime};
use shoal_engine::{Membership, Sources};

use super::alarm::timespec;
use super::limits::{
    CONFIRM_BEFORE_ABORT_TIME, CONFIRM_BEFORE_CALL_TIME, CONFIRM_IN_HASTE_TIME, DOUBT_TERM,
    EXIT_HANDLER_TIME, LOOK_INTERVAL, MEMBERSHIP_TERM, RECEIPT_PAUSES, RECEIPT_TIME, SERVICE_PASSES,
};
use super::state::State;
use super::{Runtime, Turn, last_words, take};

impl Turn<'_> {
    /// Finds out whether this process has been left out, unless it has looked lately. The engine then refuses its calls.
    #[inline(always)]
    pub(crate) fn check_membership(&mut self) {
        if coarse_now() >= self.state.next_membership_check {
            self.state.renew_membership();
        }
    }
}

impl State {
    #[cold]
    fn renew_membership(&mut self) {
        // Read first, so that a pause in the middle of this uses the term up.
        let start = coarse_now();
        // One that is still cut off goes on with the groups on its own side, since nobody may have been left out.
        let is_in_doubt = self.await_membership(CONFIRM_BEFORE_CALL_TIME) == Membership::InDoubt;
        self.next_membership_check = start + timespec(if is_in_doubt { DOUBT_TERM } else { MEMBERSHIP_TERM });
    }

    /// Waits until the agent has acted on this process's last report, since a launcher may kill the node once it exits.
    pub(super) fn await_receipt(&mut self) {
        let start = Instant::now();
        while !self.engine.is_report_taken() && start.elapsed() < RECEIPT_TIME {
            if !self.engine.progress(Sources::Node) {
                thread::sleep((start.elapsed() / 4).clamp(*RECEIPT_PAUSES.start(), *RECEIPT_PAUSES.end()));
            }
        }
    }

    /// Drives the engine until it is sure, for at most `patience`.
    fn await_membership(&mut self, patience: Duration) -> Membership {
        let start = Instant::now();
        loop {
            // The news may lie behind all the probes that came during a pause.
            for _ in 0..SERVICE_PASSES {
                if !self.engine.progress(Sources::All) {
                    break;
                }
            }
            self.tick(Instant::now());
            match self.engine.membership() {
                Membership::InDoubt if start.elapsed() < patience => thread::sleep(LOOK_INTERVAL),
                membership => return membership,
            }
        }
    }
}

impl Runtime {
    /// Ends every process of the job with `code`. A process that is not sure to be a member ends alone.
    pub fn abort(&self, code: i32) -> ! {
        // First, since the job may be killed as soon as any process has gone.
        last_words::wait_until_read();
        // Held to the end, or the echo of the abort could end this process before the launcher has heard.
        let mut state = self.lock.enter();
        let patience =
            if state.engine.has_met_silence() { CONFIRM_IN_HASTE_TIME } else { CONFIRM_BEFORE_ABORT_TIME };
        match state.await_membership(patience) {
            Membership::Member => {
                state.engine.abort(code);
                state.await_receipt();
                if let Some(mut launcher) = take(&self.launcher) {
                    launcher.abort(code);
                }
            }
            Membership::LeftOut => self.leave_launcher(),
            // To those that have not left it out this is a crash, which their own error handlers deal with.
            Membership::InDoubt => {}
        }
        shoal_os::process::exit_now(code)
    }

    /// Ends this process alone, which the job has left out.
    pub fn exit_left_out(&self, code: i32) -> ! {
        self.leave_launcher();
        shoal_os::process::exit_now(code)
    }

    /// Hydra kills or signals the other ranks when one ends without this.
    pub(super) fn leave_launcher(&self) {
        if let Some(launcher) = take(&self.launcher) {
            launcher.finalize();
        }
    }

    /// Has the process [leave the launcher](Self::leave_launcher) if it calls `exit` after it was left out.
    pub(crate) fn watch_for_exit(self: &Arc<Self>) {
        if WATCHED.set((process::id(), Arc::downgrade(self))).is_ok() {
            shoal_os::process::at_exit(on_exit);
        }
    }

    /// Leaves the launcher if this process turns out to have been left out.
    pub(super) fn leave_launcher_if_left_out(&self) {
        if self.launcher.lock().is_ok_and(|launcher| launcher.is_some())
            && self.lock.enter().await_membership(CONFIRM_IN_HASTE_TIME) == Membership::LeftOut
        {
            self.leave_launcher();
        }
    }
}

/// With the id of its process, since a forked child inherits exit handlers.
static WATCHED: OnceLock<(u32, Weak<Runtime>)> = OnceLock::new();

extern "C" fn on_exit() {
    let watched = WATCHED.get().filter(|(id, _)| *id == process::id());
    let Some(runtime) = watched.and_then(|(_, runtime)| runtime.upgrade()) else { return };
    if runtime.launcher.try_lock().is_ok_and(|launcher| launcher.is_none()) {
        return;
    }
    // On a thread of its own, since this one may hold the lock: a signal handler can call `exit`.
    let (done, until_done) = mpsc::channel::<()>();
    let _ = thread::Builder::new().spawn(move || {
        runtime.leave_launcher_if_left_out();
        drop(done);
    });
    let _ = until_done.recv_timeout(EXIT_HANDLER_TIME);
}

/// The time of the kernel's last timer interrupt, which is a word in memory.
#[inline(always)]
fn coarse_now() -> Timespec {
    clock_gettime(ClockId::MonotonicCoarse)
}
