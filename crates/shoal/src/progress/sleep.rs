//! How a caller sleeps in a wait: by itself, without the lock, on all that can bring it work.
//!
//! The first caller to sleep *keeps watch*. It tells its neighbours whom it waits for, and sleeps on its doorbell, its sockets
//! and the view, until the engine's next timer. One that needs nothing from other nodes begins on a futex, which is cheaper to
//! wake. Any further callers *park*, and the watcher wakes them when something moves.
//!
//! No wake-up is lost, because of three rules:
//!
//! 1. The watcher holds the lock from its last look for work until it is listed here. [`wake`](crate::shm) covers other
//!    processes, and a socket stays readable until it is read.
//! 2. Whichever other thread uses the engine meanwhile wakes the watcher, since that may now have something else to wait for.
//! 3. Only the watcher answers the doorbell.
//!
//! The alarm stays set for after the sleep. A watcher that is not back by then, as in a long signal handler, loses the watch, and
//! the service thread stands in as for any caller that is away.

use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shoal_os::BiasedGuard;
use shoal_os::descriptor::await_input;
use shoal_wire::Sources;

use super::Runtime;
use super::fabric::Descriptors;
use super::limits::{LONGEST_SLEEP, SHORT_SLEEP_TIME, TICK_INTERVAL};
use super::state::{State, announce_sleep};

/// The callers that are asleep in a wait.
pub struct Sleepers {
    /// When the watcher is overdue, which also tells one watch from the next.
    watch: Option<Instant>,
    parked: Vec<Arc<OnceLock<()>>>,
    /// Ends the watcher's sleep, or prevents it.
    rouse: Box<dyn Fn() + Send>,
}

impl Sleepers {
    pub fn new(rouse: impl Fn() + Send + 'static) -> Self {
        Self { watch: None, parked: Vec::new(), rouse: Box::new(rouse) }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.watch.is_none() && self.parked.is_empty()
    }

    /// Has each of them look again.
    #[inline(always)]
    pub fn wake(&mut self) {
        if !self.is_empty() {
            self.wake_all();
        }
    }

    #[cold]
    fn wake_all(&mut self) {
        self.wake_watcher();
        for news in self.parked.drain(..) {
            news.get_or_init(|| ());
        }
    }

    pub fn wake_watcher(&self) {
        if self.watch.is_some() {
            (self.rouse)();
        }
    }

    /// By when the watcher will be back. `None` if there is none, or if it is overdue and so loses the watch.
    pub fn check_watch(&mut self, now: Instant) -> Option<Instant> {
        if self.watch.take_if(|overdue_at| *overdue_at <= now).is_some() {
            // Or the next ring would go to its futex.
            (self.rouse)();
        }
        self.watch
    }
}

/// What has ended a watcher's sleep.
#[derive(Default)]
struct Waking {
    by_doorbell: bool,
    by_sockets: bool,
    by_view: bool,
    by_clock: bool,
}

impl Descriptors {
    fn sleep(&self, timeout: Duration) -> Waking {
        let watched = [self.doorbell.as_fd(), self.data.unchecked(), self.view.as_fd()];
        let rung @ [by_doorbell, by_sockets, by_view] = await_input(watched, watched.len(), Some(timeout));
        Waking { by_doorbell, by_sockets, by_view, by_clock: rung == [false; 3] }
    }
}

impl Runtime {
    /// For a caller that has run the timers and then found its wait unfinished. Returns when it should look again.
    #[inline(never)]
    pub(super) fn sleep<'a>(&'a self, mut state: BiasedGuard<'a, State>) -> BiasedGuard<'a, State> {
        state.engine.fabric().stand_down();
        state = if state.sleepers.watch.is_some() { self.park(state) } else { self.keep_watch(state) };
        state.backoff.resume();
        if let Some(question) = state.sleepers_question.take() {
            // This takes the loader's lock, whose holder may want the engine's.
            State::leave(state);
            let site = shoal_program::exit::call_site().map(Into::into);
            state = self.lock.enter();
            let State { engine, queues, .. } = &mut *state;
            crate::diagnose::status::answer_from_call(engine, queues, &question, site);
        }
        state
    }

    #[cold]
    fn park<'a>(&'a self, mut state: BiasedGuard<'a, State>) -> BiasedGuard<'a, State> {
        // Not `thread::park`, which is gone by the time that the destructors of a thread's keys run.
        let news = Arc::new(OnceLock::new());
        state.sleepers.parked.push(news.clone());
        state.sleepers.wake_watcher();
        drop(state);
        news.wait();
        self.lock.enter()
    }

    fn keep_watch<'a>(&'a self, mut state: BiasedGuard<'a, State>) -> BiasedGuard<'a, State> {
        let is_on_futex = !state.backoff.is_exhausted() && !state.engine.expects_network();
        let lying_down = is_on_futex.then(|| self.futex.lie_down());
        if !state.settle() || self.lock.is_summoned() {
            self.get_up(&mut state, is_on_futex);
            return state;
        }
        let now = Instant::now();
        // The service thread wakes it for connections and views. Frames that nobody waits for lie unread this long.
        let deaf_time = SHORT_SLEEP_TIME + 3 * state.alarm.queueing_time;
        let timeout = match is_on_futex {
            true if deaf_time == SHORT_SLEEP_TIME => deaf_time,
            true => state.time_to_timers(now).clamp(SHORT_SLEEP_TIME, deaf_time),
            false => state.time_to_timers(now),
        };
        state.set_watched(!is_on_futex);
        let watch = state.begin_watch(now, timeout);
        drop(state);

        let waking = match lying_down {
            Some(since) => Waking { by_clock: !self.futex.short_sleep(since, timeout), ..Waking::default() },
            None => self.descriptors.sleep(timeout),
        };

        let mut state = self.lock.enter();
        state.end_standstill();
        if state.sleepers.watch == watch {
            state.sleepers.watch = None;
            self.get_up(&mut state, is_on_futex);
            if waking.by_doorbell {
                self.descriptors.doorbell.answer();
            }
        }
        if waking.by_view {
            self.descriptors.view.silence();
        }
        if is_on_futex && waking.by_clock {
            // Its poller may have stopped, and it has been deaf to other nodes for long enough.
            state.engine.fabric().stand_guard(true);
            state.backoff.exhaust();
        }
        // Otherwise its next pass finds all that there is.
        if waking.by_clock || waking.by_view || waking.by_sockets && !state.engine.needs_network() {
            state.answer_questions(true);
            state.round(Instant::now());
        }
        state
    }

    /// Saves others the trouble of waking this process.
    fn get_up(&self, state: &mut State, is_on_futex: bool) {
        if is_on_futex {
            self.futex.get_up();
        }
        state.engine.fabric().withdraw_sleep();
    }
}

impl State {
    /// Lists the caller as the watcher, for a sleep of at most `timeout`.
    pub(super) fn begin_watch(&mut self, now: Instant, timeout: Duration) -> Option<Instant> {
        self.sleepers.watch = Some(self.alarm.outlast_sleep(now, timeout));
        self.sleepers.watch
    }

    /// Asks to be woken. Returns false if there turns out to be work.
    fn settle(&mut self) -> bool {
        let mut announced = None;
        while !announce_sleep(&mut self.engine, &mut announced) {
            if self.engine.progress(Sources::Node) {
                self.note_movement();
                return false;
            }
        }
        true
    }

    /// How long it is until something is due that no descriptor announces.
    fn time_to_timers(&mut self, now: Instant) -> Duration {
        // It is likely to be woken for work before then, and runs a tick that is due whenever it goes back to sleep.
        let grace = 2 * self.alarm.queueing_time;
        let tick = self.next_tick.map_or(LONGEST_SLEEP, |due| due.saturating_duration_since(now) + grace);
        // The wait may have begun a timer since that tick.
        let tick = if self.is_dozing && self.engine.is_busy() { TICK_INTERVAL } else { tick };
        let fabric = self.engine.fabric();
        fabric.time_to_repair().into_iter().chain(fabric.time_to_delivery()).fold(tick, Duration::min)
    }
}
