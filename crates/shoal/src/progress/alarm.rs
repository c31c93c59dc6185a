//! The timer by which a caller wakes the service thread.
//!
//! It is a watchdog. A caller that leaves work behind keeps putting it off, at one system call a millisecond
//! however often it calls. So the service thread never wakes to see whether it is needed, only when it is.
//!
//! The system call is dear whenever the alarm is the core's next timer, since the kernel must then set the hardware's.
//! So a caller that has long kept coming back gets an alarm beyond the next clock tick.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::thread::sched_getcpu;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use shoal_os::descriptor::Checked;

use super::housekeeping_timer::HousekeepingTimer;
use super::limits::{
    FLURRY_LEAVES, FLURRY_TIME, LONGEST_TAKEOVER_TIME, PATIENCE_ONE_IN, ROUND_INTERVAL, TAKEOVER_TIME,
    WINDOW_TAKEOVER_TIME,
};

/// Zero would disarm the timer.
const AT_ONCE: Duration = Duration::from_nanos(1);

pub struct Alarm {
    timer: Arc<Checked>,
    pub housekeeping_timer: HousekeepingTimer,
    rings_at: Instant,
    /// When the caller last handed over, and how many more times it may leave before it does so again.
    handed_over_at: Instant,
    free_leaves: u32,
    /// How long the caller may stay away before the service thread takes over.
    patience: Duration,
    /// Where the caller was when it last left work behind.
    pub callers_core: Option<usize>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Self {
            timer: Arc::new(Checked::new(timer)),
            housekeeping_timer: HousekeepingTimer::new(),
            rings_at: Instant::now(),
            handed_over_at: Instant::now(),
            free_leaves: 0,
            patience: TAKEOVER_TIME,
            callers_core: None,
        })
    }

    /// A descriptor that becomes readable when the alarm rings.
    pub fn event_fd(&self) -> io::Result<Checked> {
        Ok(Checked::new(self.timer.get()?.try_clone()?))
    }

    pub fn ring(&mut self) {
        self.set(Instant::now(), AT_ONCE);
    }

    /// A way to ring that takes no lock, for a signal handler. The lock's holder may put that ring off.
    pub fn ringer(&self) -> impl Fn() + Send + Sync + use<> {
        let timer = Arc::downgrade(&self.timer);
        let ring = |timer: Arc<Checked>| {
            timerfd_settime(timer.get().ok()?, TimerfdTimerFlags::empty(), &once(AT_ONCE)).ok()
        };
        move || _ = timer.upgrade().and_then(ring)
    }

    /// The caller is leaving work behind.
    #[inline]
    pub fn hand_over(&mut self, now: Instant, serves_windows: bool) {
        self.callers_core = Some(sched_getcpu());
        let gap = now.saturating_duration_since(std::mem::replace(&mut self.handed_over_at, now));
        self.patience = patience_after(self.patience, gap);
        if !serves_windows {
            self.arm_takeover(now);
        } else if !(WINDOW_TAKEOVER_TIME / 2..=WINDOW_TAKEOVER_TIME).contains(&self.time_left(now)) {
            self.set(now, WINDOW_TAKEOVER_TIME);
        }
        if gap < FLURRY_TIME {
            self.free_leaves = FLURRY_LEAVES;
        }
    }

    /// How long ago the caller last left work behind.
    pub fn absence(&self) -> Duration {
        self.handed_over_at.elapsed()
    }

    /// Whether the last hand-over will do for this time too. In a flurry of calls the clock is too dear for each.
    #[inline]
    pub fn is_fresh(&mut self) -> bool {
        self.free_leaves.checked_sub(1).inspect(|&left| self.free_leaves = left).is_some()
    }

    /// The service thread has looked, or the timers have run, so the last hand-over is spent.
    pub fn go_stale(&mut self) {
        self.free_leaves = 0;
    }

    /// Has the service thread take over soon, unless a caller does.
    #[inline]
    pub fn arm_takeover(&mut self, now: Instant) {
        if !(self.patience / 2..=self.patience).contains(&self.time_left(now)) {
            self.set(now, self.housekeeping_timer.next_beat(now) - now + (self.patience - ROUND_INTERVAL));
        }
    }

    /// The caller is at work. If the alarm is about to ring, or has rung, it will ring after `delay` instead.
    pub fn put_off(&mut self, now: Instant, delay: Duration) {
        if now < self.handed_over_at + FLURRY_TIME {
            // It is likely to hand over again at once, which would undo a long delay.
            self.arm_takeover(now);
        } else if self.is_near(now) {
            self.set(now, delay);
        }
    }

    /// Like [`put_off`](Self::put_off), however far off the alarm is.
    pub fn renew(&mut self, now: Instant, delay: Duration) {
        if now >= self.handed_over_at + LONGEST_TAKEOVER_TIME {
            self.set(now, delay);
        }
    }

    /// Whether it is about to ring, or has rung.
    pub fn is_near(&self, now: Instant) -> bool {
        self.time_left(now) <= self.patience
    }

    /// Whether the caller left so lately that it may well be back.
    pub fn is_takeover_pending(&self, now: Instant) -> bool {
        now < self.rings_at && self.is_near(now)
    }

    pub fn rings_between(&self, now: Instant, then: Instant) -> bool {
        now < self.rings_at && self.rings_at <= then
    }

    fn time_left(&self, now: Instant) -> Duration {
        self.rings_at.saturating_duration_since(now)
    }

    fn set(&mut self, now: Instant, delay: Duration) {
        self.timer.set_timer(TimerfdTimerFlags::empty(), &once(delay));
        self.rings_at = now + delay;
        self.go_stale();
    }
}

fn once(delay: Duration) -> Itimerspec {
    Itimerspec { it_interval: timespec(Duration::ZERO), it_value: timespec(delay) }
}

/// Patience grows slowly while the `gap`s between hand-overs are short, and is halved by a long one.
#[inline]
fn patience_after(patience: Duration, gap: Duration) -> Duration {
    let next = if gap < TAKEOVER_TIME { patience + gap / PATIENCE_ONE_IN } else { patience / 2 };
    next.clamp(TAKEOVER_TIME, LONGEST_TAKEOVER_TIME)
}

pub fn timespec(duration: Duration) -> Timespec {
    Timespec::try_from(duration).expect("no wait is that long")
}
