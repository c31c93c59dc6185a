//! What the proof does as the program calls MPI.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Instant;

use shoal::link;
use shoal_program::exit::call_path;

use super::counters::{self, Find};
use super::limits::{READY_POLL, READY_WAIT};
use super::record::{Lessons, Moment, Rehearsal};
use super::set_up::Sign;
use super::verdict::is_repeat_due;
use super::{Proof, Stage};
use crate::error::Result;

static IS_WATCHING: AtomicBool = AtomicBool::new(false);
static HAS_RACED: AtomicBool = AtomicBool::new(false);

/// Whether a binding is to tell of each call that communicates, by [`before_call`](crate::Checkpoints::before_call).
#[inline(always)]
pub fn is_watching() -> bool {
    IS_WATCHING.load(Relaxed)
}

pub(super) fn set(is_watching: bool) {
    IS_WATCHING.store(is_watching, Relaxed);
}

/// For a call whose result can depend on which rank is first, such as a receive from any.
#[inline(always)]
pub fn note_race() {
    if !HAS_RACED.load(Relaxed) {
        HAS_RACED.store(true, Relaxed);
    }
}

/// Whether this rank may do its work in another order each time.
pub(super) fn is_race(lessons: &Lessons) -> bool {
    lessons.is_unsteady
        || HAS_RACED.load(Relaxed)
        || !shoal_os::process::program_threads().is_ok_and(|threads| threads == 1)
}

impl Proof<'_> {
    pub(super) fn before_call(&mut self, call: &str, find: Find, is_quiet: &dyn Fn() -> bool) -> Result {
        self.calls = self.calls.saturating_add(1);
        match self.stage {
            Stage::Recording { .. } => self.record_call(call, find, is_quiet),
            Stage::Checking(_) => self.check_call(call, find, is_quiet),
            Stage::Idle | Stage::Recommitting(_) => Ok(()),
        }
    }

    fn record_call(&mut self, call: &str, find: Find, is_quiet: &dyn Fn() -> bool) -> Result {
        if self.rehearsal.is_none() && !self.budget.pay_for_call() {
            self.stop();
            return Ok(());
        }
        let mut changed = counters::read(&mut self.counters, find);
        // A counter that has changed by the first call is counted up before the step's work, so there is nothing to see yet.
        changed.retain(|it| it.changes.is_power_of_two() && self.calls > 1);
        if !changed.is_empty() && is_quiet() {
            self.record(Moment::Call(changed, call.into(), call_path()), find);
        }
        if let (Stage::Recording { has_enough: true, .. }, Some(Rehearsal::Short(_) | Rehearsal::Move)) =
            (&self.stage, self.rehearsal)
        {
            let is_first = self.readiness.is_none();
            self.get_ready();
            if !link::is_asked_to_end() && self.are_all_ready(is_first)? {
                self.start_rehearsal()
            }
        }
        Ok(())
    }

    fn check_call(&mut self, call: &str, find: Find, is_quiet: &dyn Fn() -> bool) -> Result {
        let is_shaken = self.shaker.shake(self.calls);
        let was_ready = self.readiness.is_some();
        if !was_ready {
            let changed = counters::read(&mut self.counters, find);
            if let Stage::Checking(check) = &mut self.stage {
                if let Some(set_up) = &mut check.set_up {
                    let has_counted = self.counters.iter().any(|it| it.changes > 0);
                    set_up.note(if has_counted { Sign::Count } else { Sign::Call }, &self.arrays, find);
                }
                if let Some(pairing) = check.reach_call(call, &changed, &self.counters).filter(|_| is_quiet())
                {
                    let arrays = self.arrays.digests(find);
                    check.compare(check.heed_path(pairing, call_path(), &arrays), arrays, find);
                }
            }
            self.get_ready_if_done()?;
        }
        let (Stage::Checking(check), Some(_)) = (&self.stage, &self.readiness) else { return Ok(()) };
        // Starting again here repeats no more than the fault has. The verdict waits until the ranks meet.
        if !is_repeat_due(check, &self.lessons, is_race(&self.lessons)) {
            set(is_shaken);
        } else if self.are_all_ready(!was_ready)? {
            self.repeat()
        }
        Ok(())
    }

    /// It must not wait long, since another rank may need this one's call to get ready.
    fn are_all_ready(&mut self, waits: bool) -> Result<bool> {
        let (since, readiness) = (Instant::now(), self.readiness.as_ref().expect("this rank is ready"));
        while !readiness.is_complete() {
            if !waits || since.elapsed() > READY_WAIT {
                return Ok(false);
            }
            sleep(READY_POLL);
        }
        self.readiness.take().expect("this rank is ready").wait()?;
        Ok(true)
    }
}
