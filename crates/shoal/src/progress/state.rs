//! The engine and its housekeeping, which whoever holds the lock attends to.

use std::hint;
use std::io::{self, Write};
use std::time::Instant;

use rustix::time::Timespec;
use shoal_engine::AsyncEvent;
use shoal_os::BiasedGuard;
use shoal_program::exit;
use shoal_wire::{Process, Sources, Thresholds};

use super::alarm::Alarm;
use super::backoff::Backoff;
use super::ending::{self, Origin};
use super::idle_memory::IdleMemory;
use super::limits::{
    CLOCK_PASSES, EARLY_TICK_TIME, NAP_TIME, TAKEOVER_TIME, TICK_INTERVAL, WINDOW_TAKEOVER_TIME,
};
use super::short_wait::ShortCalls;
use super::sleep::Sleepers;
use super::standstill::{self, Copies, Standstill};
use super::{RealEngine, warnings};
use crate::control::ControlQueues;
use crate::diagnose::status::{ControlMessage, answer_questions};

pub(crate) type Notice = Box<dyn Fn(&RealEngine) + Send>;

/// What a caller should do after a pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Respite {
    None,
    Yield,
    Sleep,
}

pub struct State {
    pub engine: RealEngine,
    pub alarm: Alarm,
    pub backoff: Backoff,
    /// The control queues that bring the questions of `shoal status`.
    pub queues: ControlQueues,
    pub sleepers: Sleepers,
    pub next_tick: Option<Instant>,
    /// This is a spare that will not be needed.
    pub is_dismissed: bool,
    /// The engine's count when the launcher was last told of them.
    told_recoveries: usize,
    pub is_stopped: bool,
    /// Set while the program is exiting with requests pending.
    pub(super) standstill: Option<Standstill>,
    /// What `shoal status` has asked of the next thread to wake.
    pub(super) sleepers_question: Option<Box<ControlMessage>>,
    pub(super) copies: Copies,
    /// When membership must next be checked, on the coarse monotonic clock.
    pub next_membership_check: Timespec,
    /// When a collective may next wait for a doubt to pass.
    pub next_doubtful_wait: Timespec,
    /// See [`Runtime::on_tick`](super::Runtime::on_tick).
    pub(super) on_tick: Option<Notice>,
    /// No tick is due soon enough for a timer that a caller starts.
    pub(super) is_dozing: bool,
    /// There may be work that the last tick knew nothing of.
    is_tick_stale: bool,
    /// Whether a caller has slept on the sockets since any last left. The channels then need no timer to have their frames read.
    is_watched: bool,
    /// Passes of progress. They are counted across calls, so that a stream of short calls does the
    /// housekeeping too.
    passes: u32,
    next_round: Instant,
    pub(super) short_calls: ShortCalls,
    /// The first hand-over since any thread last made a pass.
    pub(super) undriven_since: Option<Instant>,
    idle_memory: IdleMemory,
}

impl State {
    pub fn new(mut engine: RealEngine, alarm: Alarm) -> Self {
        Self {
            sleepers: Sleepers::new(engine.fabric().waker()),
            queues: engine.fabric().heartbeat().queues(),
            engine,
            alarm,
            backoff: Backoff::default(),
            next_tick: None,
            is_dismissed: false,
            told_recoveries: 0,
            is_stopped: false,
            standstill: None,
            sleepers_question: None,
            copies: Copies::default(),
            next_membership_check: Timespec::default(),
            next_doubtful_wait: Timespec::default(),
            on_tick: None,
            is_dozing: true,
            is_tick_stale: false,
            is_watched: false,
            passes: 0,
            short_calls: ShortCalls::default(),
            idle_memory: IdleMemory::default(),
            next_round: Instant::now(),
            undriven_since: None,
        }
    }

    /// A caller's pass over the sources that matter now. Only one that `is_blocked` is told to sleep.
    #[inline]
    pub fn pass(&mut self, is_blocked: bool) -> Respite {
        let mut respite = Respite::None;
        let sources = if self.engine.needs_network() { Sources::Network } else { Sources::Node };
        self.passes = self.passes.wrapping_add(1);
        if is_blocked {
            self.engine.fabric().note_waiting();
        }
        self.undriven_since = None;
        let has_moved =
            if is_blocked { self.engine.poll_blocked(sources) } else { self.engine.poll(sources) };
        // Such a pass may be long. Left as it was, the alarm would ring as soon as the caller computes, and take its core.
        if self.engine.has_large_collective() {
            self.alarm.go_stale();
        }
        if has_moved {
            self.note_movement();
        } else if is_blocked && self.engine.bulk_held_until().is_some() && !self.backoff.is_crowded() {
            hint::spin_loop();
        } else if is_blocked && self.backoff.shares_core() && self.engine.awaits_only_agents() {
            // They need the core, and a new view ends a sleep.
            self.backoff.exhaust();
            respite = Respite::Sleep;
        } else if is_blocked && self.may_nap() {
            self.nap();
        } else if is_blocked && (self.backoff.is_drowsy() || self.has_poller()) {
            respite = Respite::Sleep;
        } else if is_blocked && sources == Sources::Network && self.backoff.invites_helpers()
            || self.backoff.rest(sources, is_blocked)
        {
            respite = Respite::Yield;
        }
        // One that sleeps now runs the timers first, and is woken by all sources.
        if self.passes.is_multiple_of(CLOCK_PASSES) && respite != Respite::Sleep {
            self.round_if_due();
        }
        respite
    }

    /// Follows a caller's pass in which something has moved.
    #[inline]
    pub(super) fn note_movement(&mut self) {
        // Thousands that wait for one rank, and stayed awake after each answer, would starve it.
        if self.engine.has_worked() {
            self.backoff.renew();
        }
        self.sleepers.wake();
    }

    /// Where ranks share cores and a yield does not hand the core on, a rank that polls takes time from those with data to move.
    #[inline]
    fn may_nap(&mut self) -> bool {
        self.engine.fabric().has_poll_group() && self.backoff.may_nap() && self.engine.is_transposing()
    }

    /// Sleeps by the clock, holding the lock. Being woken for each frame and counter would cost more than handling it.
    #[cold]
    fn nap(&mut self) {
        self.engine.fabric().stand_down();
        std::thread::sleep(NAP_TIME);
        self.backoff.count_nap();
        self.round_if_due();
    }

    /// Whether another process will poll for this one. If its poll group has no poller, this one becomes it.
    /// A leader polls in any case, so it takes the post too, and spares its core a second poller.
    #[inline]
    fn has_poller(&mut self) -> bool {
        self.engine.fabric().has_poll_group()
            && !self.engine.fabric().stand_guard(false)
            && !self.engine.expects_network()
    }

    pub fn round_if_due(&mut self) {
        let now = Instant::now();
        if now >= self.next_round {
            self.round(now);
        }
    }

    /// Does what the service thread would, which lets it sleep on.
    #[cold]
    pub fn round(&mut self, now: Instant) {
        self.next_round = self.alarm.housekeeping_timer.next_beat(now);
        self.undriven_since = None;
        self.expect_tick(now);
        self.engine.fabric().tick_early(EARLY_TICK_TIME + self.alarm.queueing_time);
        let has_moved = self.engine.poll(Sources::All);
        if has_moved {
            self.note_movement();
        } else {
            self.sleepers.wake_watcher();
        }
        self.run_timers(has_moved, now);
        self.alarm.put_off(now);
    }

    /// A round after which the next may be a whole slow beat away.
    #[cold]
    pub(super) fn slow_round(&mut self) {
        self.round_if_due();
        self.alarm.renew(Instant::now());
    }

    /// Follows a pass over all sources: runs the timers and answers `shoal status`.
    pub fn run_timers(&mut self, has_moved: bool, now: Instant) {
        // The end of a suspension moves nothing, and no tick is due for the deadlines that it has put off.
        if has_moved || self.is_tick_due(now) || self.queues.has_timeouts() != self.engine.config().timeouts {
            self.tick(now);
        }
        self.answer_questions(!self.sleepers.is_empty());
    }

    /// Leaves a question for the place of a call to a thread that is in one, if it `has_sleeper`.
    #[inline]
    pub fn answer_questions(&mut self, has_sleeper: bool) {
        if let Some(question) = answer_questions(&mut self.engine, &mut self.queues, has_sleeper) {
            self.sleepers_question = Some(question.into());
            self.sleepers.wake();
        }
    }

    /// A caller returns to its own work.
    #[inline(always)]
    pub fn leave(mut state: BiasedGuard<'_, Self>) {
        state.engine.fabric().stand_down();
        // It may have completed another thread's request without any pass.
        state.sleepers.wake();
        if state.idle_memory.needs_caller(&state.engine) {
            state.housekeeping(|state| state.idle_memory.free(&mut state.engine));
        }
        if state.engine.is_busy() {
            if !state.alarm.is_fresh() {
                state.housekeeping(Self::hand_over);
                drop(state);
                exit::watch_this_thread();
            }
        } else if state.is_dozing | state.alarm.has_work_out() | state.alarm.is_far() | state.is_watched {
            state.housekeeping(Self::leave_nothing_pending);
        }
    }

    /// The call's return has been recorded by now, and what the library does after that must not pass for computing.
    #[inline(always)]
    fn housekeeping(&mut self, work: fn(&mut Self)) {
        let began = self.engine.fabric().recorder().begin_housekeeping();
        work(self);
        self.engine.fabric().recorder().end_housekeeping(began);
    }

    #[inline(never)]
    fn hand_over(&mut self) {
        self.set_watched(false);
        let now = Instant::now();
        // A caller that keeps coming back keeps the service thread off, so it must not go on for long without a pass.
        let longest = if self.engine.serves_windows() { WINDOW_TAKEOVER_TIME / 2 } else { TAKEOVER_TIME };
        if now >= *self.undriven_since.get_or_insert(now) + longest {
            self.round(now);
        }
        self.expect_tick(now);
        self.alarm.hand_over(now, self.engine.serves_windows());
        standstill::renew_warning();
    }

    #[inline(never)]
    fn leave_nothing_pending(&mut self) {
        self.set_watched(false);
        let now = Instant::now();
        if self.alarm.has_work_out() {
            self.alarm.take_back(now, self.sleepers.is_empty());
        }
        self.alarm.bring_near(now);
        // The caller may have started a timer, as a revocation does.
        if self.is_dozing {
            self.expect_tick(now);
            self.alarm.put_off(now);
        }
    }

    #[inline]
    pub fn set_watched(&mut self, is_watched: bool) {
        if std::mem::replace(&mut self.is_watched, is_watched) != is_watched {
            self.engine.fabric().set_watched(is_watched);
        }
    }

    /// For a caller that is about to sleep until the next tick. A needless one could wake other sleepers, and they this one.
    pub fn tick_before_sleep(&mut self) {
        let now = Instant::now();
        if self.is_dozing || self.is_tick_stale || self.is_tick_due(now) {
            self.tick(now);
        }
    }

    pub fn is_tick_due(&self, now: Instant) -> bool {
        self.next_tick.is_some_and(|due| due <= now)
    }

    pub fn tick(&mut self, now: Instant) {
        self.alarm.go_stale();
        self.engine.set_timeouts(self.queues.has_timeouts());
        let delay = self.engine.tick();
        let memory_deadline = self.idle_memory.tick(&mut self.engine, now);
        self.next_tick = delay.map(|delay| now + delay).into_iter().chain(memory_deadline).min();
        (self.is_dozing, self.is_tick_stale) = (delay.is_none(), false);
        while let Some(async_event) = self.engine.next_async_event() {
            match async_event {
                AsyncEvent::Warning(text) => warnings::warn(text),
                AsyncEvent::Abort { code, is_in_doubt: true } => ending::leave(code),
                AsyncEvent::Abort { code, .. } => {
                    ending::report_recovered(&self.engine.excused());
                    ending::abort(code, Origin::Elsewhere, self.engine.has_met_silence())
                }
                AsyncEvent::Dismissed => self.is_dismissed = true,
            }
        }
        if std::mem::replace(&mut self.told_recoveries, self.engine.count_recoveries())
            != self.told_recoveries
        {
            ending::report_losses(&self.engine);
        }
        if let Some(notice) = &self.on_tick {
            notice(&self.engine);
        }
        if self.engine.take_news() || self.is_dismissed {
            self.sleepers.wake();
        }
    }

    /// There may be work that the last tick knew nothing of.
    #[inline]
    fn expect_tick(&mut self, now: Instant) {
        let latest = now + TICK_INTERVAL;
        (self.is_dozing, self.is_tick_stale) = (false, true);
        self.next_tick = Some(self.next_tick.map_or(latest, |due| due.min(latest)));
    }
}

/// Asks to be woken by those that the engine waits for. True if that was asked before the last pass already, so
/// that it is safe to sleep. A pass can change who they are and yet report that nothing moved.
pub fn announce_sleep(engine: &mut RealEngine, announced: &mut Option<(Vec<Process>, Thresholds)>) -> bool {
    let mut awaited = Vec::new();
    engine.awaited(|process| awaited.push(process));
    let wishes = (awaited, engine.thresholds());
    let is_settled = announced.as_ref() == Some(&wishes);
    if !is_settled {
        let (awaited, thresholds) = announced.insert(wishes);
        engine.fabric().announce_sleep(awaited, thresholds);
    }
    is_settled
}

/// One write, so that the lines of different ranks do not mix.
pub fn report(text: &str) {
    if !text.is_empty() {
        let _ = io::stderr().write_all(format!("shoal: {text}\n").as_bytes());
    }
}
