//! The service thread, which stands in for a caller that is away.
//!
//! It sleeps until a control message, a connection, a new view or the alarm. Only while it drives the engine
//! do data frames and the doorbell wake it too. It never drives for a caller that [sleeps](super::sleep) in a wait.

use std::io;
use std::os::fd::AsFd;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use shoal_os::descriptor::{Checked, await_input};
use shoal_wire::Sources;

use super::fabric::Descriptors;
use super::limits::{
    FIRST_SHORT_SLEEP, LONG_ABSENCE, LONGEST_SHORT_SLEEP, SERVICE_HEAP_BYTES, SERVICE_PASSES, SERVICE_SLICE,
    SERVICE_STACK_BYTES,
};
use super::lock::Lock;
use super::policy::ProgressPolicy;
use super::state::{State, announce_sleep};
use super::{ending, report};

/// What Rust's own runtime exits with after a panic.
const PANIC_STATUS: i32 = 101;

pub fn spawn(lock: Arc<Lock<State>>, descriptors: Arc<Descriptors>) -> io::Result<JoinHandle<()>> {
    let alarm = lock.enter().alarm.event_fd()?;
    let policy = ProgressPolicy::default();
    let mut service =
        Service { lock, descriptors, alarm, policy, queueing_time: Duration::ZERO, has_doorbell_rung: false };
    let (ready, until_ready) = mpsc::channel::<()>();
    let serve = move || {
        shoal_os::process::request_time_slice(SERVICE_SLICE);
        shoal_os::process::reserve_heap(SERVICE_HEAP_BYTES);
        drop(ready);
        if panic::catch_unwind(AssertUnwindSafe(|| service.serve())).is_err() {
            give_up("the service thread has panicked, so this process cannot go on");
        }
    };
    let thread = shoal_os::process::spawn_library_thread("shoal", SERVICE_STACK_BYTES, serve)?;
    let _ = until_ready.recv();
    Ok(thread)
}

/// Ends the process, for a thread that cannot go on.
pub fn give_up(reason: &str) -> ! {
    report(reason);
    ending::leave(PANIC_STATUS)
}

struct Service {
    lock: Arc<Lock<State>>,
    descriptors: Arc<Descriptors>,
    alarm: Checked,
    policy: ProgressPolicy,
    /// As it was when this thread last had the lock.
    queueing_time: Duration,
    /// It is answered under the lock, since it may be a watcher's by then.
    has_doorbell_rung: bool,
}

/// How the thread sleeps next. The default leaves all to a caller, who has set the alarm.
#[derive(Default)]
struct Sleep {
    is_driving: bool,
    timeout: Option<Duration>,
    /// Where the caller computes, if the thread is standing in for it.
    callers_core: Option<usize>,
}

impl Service {
    fn serve(&mut self) {
        while let Some(sleep) = self.get_attention() {
            self.policy.withdraw(sleep.callers_core);
            self.sleep(&sleep);
        }
    }

    /// Attends to the engine, or has the lock's holder do so. `None` once the runtime has stopped.
    fn get_attention(&mut self) -> Option<Sleep> {
        let lock = self.lock.clone();
        // Nothing may end this sleep early, so it stays well within the holder's wait for its core.
        let first_sleep = FIRST_SHORT_SLEEP + self.queueing_time / 8;
        let mut short_sleep = first_sleep;
        loop {
            if let Some(mut state) =
                lock.try_enter().filter(|state| state.standstill.is_none() || state.is_stopped)
            {
                lock.clear_summons();
                self.queueing_time = state.alarm.queueing_time;
                return (!state.is_stopped).then(|| self.stand_in(&mut state));
            }
            lock.summon();
            let alarm_rang = self.short_sleep(short_sleep);
            // A ring may be from a caller that has answered the summons and then left.
            if !alarm_rang && !lock.is_summoned() {
                return Some(Sleep::default());
            }
            short_sleep = if alarm_rang { first_sleep } else { LONGEST_SHORT_SLEEP.min(2 * short_sleep) };
        }
    }

    /// Sleeps for `time`, unless the alarm rings. Returns whether it did.
    fn short_sleep(&self, time: Duration) -> bool {
        await_input([self.alarm.unchecked()], 1, Some(time));
        self.silence_alarm()
    }

    fn silence_alarm(&self) -> bool {
        self.alarm.get().is_ok_and(|alarm| rustix::io::read(alarm, &mut [0; size_of::<u64>()]).is_ok())
    }

    fn stand_in(&mut self, state: &mut State) -> Sleep {
        state.engine.set_unattended(self.policy.is_pinned() && state.alarm.absence() >= LONG_ABSENCE);
        let sleep = self.attend(state);
        state.engine.set_unattended(false);
        sleep
    }

    fn attend(&mut self, state: &mut State) -> Sleep {
        let mut announced = None;
        state.alarm.go_stale();
        let (now, has_doorbell_rung) = (Instant::now(), std::mem::take(&mut self.has_doorbell_rung));
        let watch = state.sleepers.check_watch(now);
        if let Some(overdue_at) = watch {
            state.alarm.outlast(now, overdue_at);
        } else if !state.sleepers.is_empty() {
            // One of them takes the watch.
            state.sleepers.wake();
            state.alarm.arm_takeover(now);
        } else if has_doorbell_rung {
            self.descriptors.doorbell.answer();
        }
        if watch.is_some() || state.alarm.is_takeover_pending(now) {
            // The caller will be back soon, and would lose its core for as long as this thread moved data.
            let has_moved = state.engine.progress(Sources::All);
            state.run_timers(has_moved, now);
            state.sleepers.wake_watcher();
            return Sleep::default();
        }
        state.set_watched(false);
        loop {
            let has_moved = self.drive(state);
            state.answer_questions(false);
            let now = Instant::now();
            let is_stirred = has_moved || state.is_tick_due(now);
            if is_stirred {
                state.tick(now);
            }
            if self.lock.is_wanted() {
                state.alarm.arm_takeover(now);
                return Sleep::default();
            }
            if state.alarm.is_takeover_pending(now) {
                return Sleep::default();
            }
            // A tick that is due after the alarm is left to that, which a caller at work keeps putting off.
            let tick = state
                .next_tick
                .filter(|&due| !state.alarm.rings_between(now, due))
                .map(|due| due.saturating_duration_since(now));
            // A caller that computes repairs its losses when it is back.
            let timeout = tick.into_iter().chain(state.engine.fabric().time_to_delivery()).min();
            if is_stirred {
                announced = None;
            } else if !state.engine.is_busy() {
                return Sleep { is_driving: false, timeout, callers_core: None };
            } else if !self.policy.linger(now) && announce_sleep(&mut state.engine, &mut announced) {
                return Sleep { is_driving: true, timeout, callers_core: state.alarm.callers_core };
            }
        }
    }

    /// Makes passes while they move something and no caller could make them instead.
    fn drive(&mut self, state: &mut State) -> bool {
        let (mut passes, mut has_worked) = (0, false);
        state.undriven_since = None;
        while passes < SERVICE_PASSES && state.engine.progress(Sources::All) {
            passes += 1;
            has_worked |= state.engine.has_worked();
            state.engine.fabric().withdraw_sleep();
            if self.lock.is_wanted() {
                break;
            }
        }
        if has_worked {
            state.backoff.renew();
            self.policy.renew(Instant::now());
        }
        passes > 0
    }

    fn sleep(&mut self, sleep: &Sleep) {
        let Descriptors { control, view, data, doorbell } = &*self.descriptors;
        let watched =
            [self.alarm.unchecked(), control.unchecked(), view.as_fd(), data.unchecked(), doorbell.as_fd()];
        let count = if sleep.is_driving { watched.len() } else { 3 };
        let [alarm_rang, _, view_rang, _, doorbell_rang] = await_input(watched, count, sleep.timeout);
        if alarm_rang {
            self.silence_alarm();
        }
        if view_rang {
            view.silence();
        }
        self.has_doorbell_rung |= doorbell_rang;
    }
}
