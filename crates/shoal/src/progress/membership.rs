//! Keeping a process that the job has left out from acting as a member.
//!
//! The others ignore what it sends them. But three things need no word from them: a collective whose inputs arrived before
//! it was left out, a change to a file, and whatever it tells the launcher. So it asks the engine for its [`Membership`] before each.

use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, Timespec, clock_gettime};
use shoal_agent::LONGEST_LEASE;
use shoal_engine::{Error, Membership};
use shoal_wire::{CommId, Process, Sources};

use super::alarm::timespec;
use super::ending::{self, Origin};
use super::limits::{
    CONFIRM_BEFORE_ABORT_TIME, CONFIRM_BEFORE_CALL_TIME, CONFIRM_IN_HASTE_TIME, CONFIRM_MEMBERS_TIME,
    DOUBT_TERM, LEASE_TIMEOUT, LOOK_INTERVAL, MEMBERSHIP_TERM, RECEIPT_PAUSES, RECEIPT_TIME, SERVICE_PASSES,
};
use super::state::State;
use super::{EngineGuard, Runtime, take};

/// What a process that is ending has found out about itself.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub membership: Membership,
    /// Others have gone on without it. If it is out for want of a majority, perhaps nobody has.
    pub is_evicted: bool,
}

impl EngineGuard<'_> {
    /// Finds out whether this process has been left out, unless it has looked lately. The engine then refuses
    /// its calls. If it cannot tell, it waits to hear the members of `comm`, which is closed if one of them
    /// is silent.
    #[inline(always)]
    pub(crate) fn check_membership(&mut self, comm: CommId) -> Result<(), Error> {
        if self.has_checked_membership() { Ok(()) } else { self.state.renew_membership(comm) }
    }

    /// Whether it has looked lately.
    #[inline(always)]
    fn has_checked_membership(&self) -> bool {
        coarse_now() < self.state.next_membership_check
    }

    /// When it must next look, by [`coarse_now_ns`].
    pub(crate) fn member_until_ns(&self) -> u64 {
        nanoseconds(self.state.next_membership_check)
    }

    /// Like [`check_membership`](Self::check_membership), for a collective, which a closed communicator refuses at once, whatever has become of this process.
    #[inline(always)]
    pub(crate) fn check_membership_if_open(&mut self, comm: CommId) -> Result<(), Error> {
        if !self.has_checked_membership() && !self.is_closed(comm) {
            self.state.renew_membership(comm)
        } else {
            Ok(())
        }
    }
}

impl State {
    #[cold]
    fn renew_membership(&mut self, comm: CommId) -> Result<(), Error> {
        // Read first, so that a pause in the middle of this uses the term up.
        let start = coarse_now();
        let may_wait = start >= self.next_doubtful_wait;
        let timeout = if may_wait { CONFIRM_BEFORE_CALL_TIME } else { Duration::ZERO };
        if self.await_membership(timeout) != Membership::InDoubt {
            self.next_membership_check = start + timespec(MEMBERSHIP_TERM);
            return Ok(());
        }
        if may_wait {
            self.next_doubtful_wait = start + timespec(DOUBT_TERM);
        }
        // A process that is still cut off goes on with the communicators on its own side, since nobody may
        // have been left out.
        if comm == CommId::JOB {
            return Ok(());
        }
        let (mut waited, mut looked_at) = (Duration::ZERO, Instant::now());
        loop {
            if let Some(result) = self.engine.confirm(comm, waited >= CONFIRM_MEMBERS_TIME) {
                return result;
            }
            self.await_membership(LOOK_INTERVAL);
            // A suspension in the middle of this blames nobody.
            waited += std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(MEMBERSHIP_TERM);
        }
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

    pub(super) fn await_standing(&mut self, timeout: Duration) -> Standing {
        self.engine.stop_waiting_for_quorum();
        Standing { membership: self.await_membership(timeout), is_evicted: self.engine.is_evicted() }
    }

    /// Drives the engine until this process is sure of its membership, for at most `timeout`.
    fn await_membership(&mut self, timeout: Duration) -> Membership {
        self.end_standstill_for_good();
        let start = Instant::now();
        loop {
            // The view may lie behind all the frames that came during a pause.
            for _ in 0..SERVICE_PASSES {
                if !self.engine.progress(Sources::All) {
                    break;
                }
            }
            self.tick(Instant::now());
            match self.engine.membership() {
                Membership::InDoubt if start.elapsed() < timeout => thread::sleep(LOOK_INTERVAL),
                membership => return membership,
            }
        }
    }
}

impl Runtime {
    /// See [`Comm::await_lease`](crate::raw::Comm::await_lease). Other threads may use the engine meanwhile.
    pub(crate) fn await_lease(&self, comm: CommId, call: &str) -> Result<(), Error> {
        let (mut waited, mut looked_at) = (Duration::ZERO, None);
        loop {
            let mut locked = self.lock_engine();
            let checked =
                locked.check_membership(CommId::JOB).and_then(|()| locked.check_own_membership(comm, call));
            let result = match checked {
                Ok(()) if coarse_now() >= locked.state.next_membership_check => {
                    (waited >= LEASE_TIMEOUT).then(|| Err(locked.lacks_majority(comm, call)))
                }
                checked => Some(checked),
            };
            locked.end();
            if let Some(result) = result {
                return result;
            }
            thread::sleep(LOOK_INTERVAL);
            // A suspension in the middle of this does not use the time up.
            if let Some(before) = looked_at.replace(Instant::now()) {
                waited += before.elapsed().min(CONFIRM_BEFORE_CALL_TIME);
            }
        }
    }

    /// The processes that were left out and may still run, and for how long one of them may still have the lease.
    pub(crate) fn left_out_and_their_lease(&self) -> (Vec<Process>, Duration) {
        self.with(|engine| (engine.left_out(), LONGEST_LEASE.saturating_sub(engine.time_since_eviction())))
    }

    /// Ends every process of the job with `code`. One that is not sure to be a member ends only those in the same doubt.
    pub fn abort(&self, code: i32) -> ! {
        crate::link::stop_if_doomed();
        // Held to the end, so that no other thread gets an error from the ranks that go first.
        self.abort_with(&mut self.lock.enter(), ending::abort_status(code))
    }

    pub(super) fn abort_with(&self, state: &mut State, code: i32) -> ! {
        state.engine.stop_waiting_for_quorum();
        let timeout =
            if state.engine.has_met_silence() { CONFIRM_IN_HASTE_TIME } else { CONFIRM_BEFORE_ABORT_TIME };
        match state.await_membership(timeout) {
            Membership::Member => {
                state.engine.abort(code, false);
                state.await_receipt();
                ending::report_recovered(&state.engine.excused());
                ending::abort(code, Origin::Here, state.engine.has_met_silence())
            }
            Membership::LeftOut => self.exit_left_out(code, state.engine.is_evicted()),
            // To the rest this is a crash, which their own error handlers deal with.
            Membership::InDoubt => {
                state.engine.abort(code, true);
                state.await_receipt();
                ending::leave(code)
            }
        }
    }

    /// Ends this process alone, which the job has left out.
    pub(crate) fn exit_left_out(&self, code: i32, is_evicted: bool) -> ! {
        ending::take_leave(take(&self.launcher), is_evicted);
        ending::leave(code)
    }

    /// Ends this process alone and in good order, since the job has no more work for it.
    pub(crate) fn retire(&self) -> ! {
        let mut state = self.lock.enter();
        state.engine.set_working(false);
        state.await_receipt();
        self.exit_left_out(0, true)
    }

    /// Takes leave of the launcher if this process turns out to have been left out.
    pub(super) fn leave_launcher_if_left_out(&self) {
        if self.launcher.lock().is_ok_and(|launcher| launcher.is_some()) {
            let standing = self.lock.enter().await_standing(CONFIRM_IN_HASTE_TIME);
            if standing.membership == Membership::LeftOut {
                ending::take_leave(take(&self.launcher), standing.is_evicted);
            }
        }
    }
}

/// [`coarse_now`] in one word.
#[inline(always)]
pub(crate) fn coarse_now_ns() -> u64 {
    nanoseconds(coarse_now())
}

#[inline(always)]
fn nanoseconds(time: Timespec) -> u64 {
    u64::from(time.tv_sec as u32) * 1_000_000_000 + u64::from(time.tv_nsec as u32)
}

/// The time of the kernel's last timer interrupt, which is a word in memory.
#[inline(always)]
fn coarse_now() -> Timespec {
    clock_gettime(ClockId::MonotonicCoarse)
}
