//! The timer by which a caller wakes the service thread.
//!
//! It is a watchdog. A caller that leaves work behind keeps putting it off, at one system call a millisecond
//! however often it calls. So the service thread never wakes to see whether it is needed, only when it is.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use super::limits::TAKEOVER_TIME;

pub struct Alarm {
    timer: OwnedFd,
    rings_at: Instant,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Self { timer, rings_at: Instant::now() })
    }

    /// A descriptor that becomes readable when the alarm rings.
    pub fn bell(&self) -> io::Result<OwnedFd> {
        self.timer.try_clone()
    }

    pub fn ring(&mut self) {
        // Zero would disarm it.
        self.set(Instant::now(), Duration::from_nanos(1));
    }

    /// The caller is leaving work behind.
    #[inline]
    pub fn arm_takeover(&mut self, now: Instant) {
        if !(TAKEOVER_TIME / 2..=TAKEOVER_TIME).contains(&self.time_left(now)) {
            self.set(now, TAKEOVER_TIME);
        }
    }

    /// The caller is at work. If the alarm is about to ring, or has rung, it will ring after `delay` instead.
    pub fn put_off(&mut self, now: Instant, delay: Duration) {
        if self.time_left(now) <= TAKEOVER_TIME {
            self.set(now, delay);
        }
    }

    /// Whether the caller left so lately that it may well be back.
    pub fn is_takeover_pending(&self, now: Instant) -> bool {
        now < self.rings_at && self.time_left(now) <= TAKEOVER_TIME
    }

    pub fn rings_between(&self, now: Instant, then: Instant) -> bool {
        now < self.rings_at && self.rings_at <= then
    }

    fn time_left(&self, now: Instant) -> Duration {
        self.rings_at.saturating_duration_since(now)
    }

    fn set(&mut self, now: Instant, delay: Duration) {
        let once = Itimerspec { it_interval: timespec(Duration::ZERO), it_value: timespec(delay) };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and delay are valid");
        self.rings_at = now + delay;
    }
}

pub fn timespec(duration: Duration) -> Timespec {
    Timespec::try_from(duration).expect("no wait is that long")
}
