//! The timer by which a caller wakes the service thread.
//!
//! It is a watchdog. A caller that leaves work behind keeps putting it off, at one system call a millisecond
//! however often it calls. So the service thread never wakes to see whether it is needed, only when it is.
//!
//! The system call is dear whenever the alarm is the core's next timer, since the kernel must then set the hardware's.
//! So a caller that has long kept coming back gets an alarm beyond the next clock tick.
//!
//! A caller that has finished its work *takes it back*. The time for which it then computes says nothing against it, and
//! if that is long, it stops the alarm from ringing meanwhile. See journal/no-interruptions.md.

use std::io;
use std::time::{Duration, Instant};

use rustix::thread::sched_getcpu;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create};
use shoal_os::descriptor::Checked;

use super::housekeeping_timer::HousekeepingTimer;
use super::limits::{
    FLURRY_LEAVES, FLURRY_TIME, LAST_LOOK_TIME, LONGEST_QUEUEING_TIME, LONGEST_TAKEOVER_TIME,
    PATIENCE_ONE_IN, RANK_TURN_TIME, ROUND_INTERVAL, TAKEOVER_TIME, THRONG_RANKS, WINDOW_TAKEOVER_TIME,
};

/// Zero would disarm the timer.
const AT_ONCE: Duration = Duration::from_nanos(1);

pub struct Alarm {
    timer: Checked,
    pub housekeeping_timer: HousekeepingTimer,
    rings_at: Instant,
    /// When the caller last handed over, and how many more times it may leave before it does so again.
    handed_over_at: Instant,
    free_leaves: u32,
    /// Whether it has yet to take that work back, and when it last did.
    has_work_out: bool,
    taken_back_at: Instant,
    /// How long the caller may stay away before the service thread takes over, beyond the queueing time.
    patience: Duration,
    /// How long a caller that is ready to run may wait for its core. That is no absence, and the service thread would only
    /// take the core from other ranks.
    pub queueing_time: Duration,
    /// Whether it was set for a sleep, and for later than a caller that leaves should have it.
    is_far: bool,
    /// Where the caller was when it last left work behind.
    pub callers_core: Option<usize>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        Ok(Self {
            timer: Checked::new(timer),
            housekeeping_timer: HousekeepingTimer::new(),
            rings_at: Instant::now(),
            handed_over_at: Instant::now(),
            free_leaves: 0,
            has_work_out: false,
            taken_back_at: Instant::now(),
            patience: TAKEOVER_TIME,
            queueing_time: Duration::ZERO,
            is_far: false,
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

    /// Says how many ranks there are to a core.
    pub fn set_crowding(&mut self, crowding: usize) {
        let ranks = if crowding < THRONG_RANKS { 0 } else { crowding.try_into().unwrap_or(u32::MAX) };
        self.queueing_time = (RANK_TURN_TIME * ranks).min(LONGEST_QUEUEING_TIME);
    }

    /// A caller puts this alarm off only when it is near, and may have to queue for the core before that and after it.
    fn last_look_time(&self) -> Duration {
        LAST_LOOK_TIME + 4 * self.queueing_time
    }

    /// The caller is about to sleep for at most `timeout`. Returns when it is overdue, and has the alarm ring no sooner.
    pub fn outlast_sleep(&mut self, now: Instant, timeout: Duration) -> Instant {
        let overdue_at = now + timeout + self.last_look_time() / 2;
        self.outlast(now, overdue_at);
        self.go_stale();
        overdue_at
    }

    /// Has the alarm ring after `time`, with a margin that spares the next few sleeps the system call.
    pub fn outlast(&mut self, now: Instant, time: Instant) {
        if self.rings_at < time {
            let delay = time - now + self.last_look_time() / 2;
            self.set(now, delay);
            self.is_far = delay > 2 * self.last_look_time();
        }
    }

    /// Whether a caller that leaves nothing pending must [bring it near](Self::bring_near).
    #[inline]
    pub fn is_far(&self) -> bool {
        self.is_far
    }

    pub fn bring_near(&mut self, now: Instant) {
        if self.is_far {
            self.set(now, self.last_look_time());
        }
    }

    /// The caller is leaving work behind.
    #[inline]
    pub fn hand_over(&mut self, now: Instant, serves_windows: bool) {
        self.callers_core = Some(sched_getcpu());
        let gap = now.saturating_duration_since(std::mem::replace(&mut self.handed_over_at, now));
        self.patience = patience_after(self.patience, gap, std::mem::replace(&mut self.has_work_out, true));
        if !serves_windows {
            self.arm_takeover(now);
        } else if !(WINDOW_TAKEOVER_TIME / 2..=WINDOW_TAKEOVER_TIME).contains(&self.time_left(now)) {
            self.set(now, WINDOW_TAKEOVER_TIME);
        }
        if gap < FLURRY_TIME {
            self.free_leaves = FLURRY_LEAVES;
        }
    }

    /// Whether a caller that leaves nothing pending must [say so](Self::take_back).
    #[inline]
    pub fn has_work_out(&self) -> bool {
        self.has_work_out
    }

    /// The caller has finished all that it had handed over. If `is_alone`, no other caller counts on the alarm.
    pub fn take_back(&mut self, now: Instant, is_alone: bool) {
        self.has_work_out = false;
        self.patience =
            patience_after(self.patience, now.saturating_duration_since(self.handed_over_at), true);
        // It is likely to be as long again until the next hand-over.
        let period = now.saturating_duration_since(std::mem::replace(&mut self.taken_back_at, now));
        if period >= FLURRY_TIME {
            self.go_stale();
        }
        if is_alone && self.is_takeover_pending(now) && period + period / 2 >= self.time_left(now) {
            self.set(now, self.last_look_time());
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

    /// The service thread has looked, or the caller has done slow work, so the last hand-over is spent.
    pub fn go_stale(&mut self) {
        self.free_leaves = 0;
    }

    /// Has the service thread take over soon, unless a caller does.
    #[inline]
    pub fn arm_takeover(&mut self, now: Instant) {
        let patience = self.patience + self.queueing_time;
        if !(patience / 2..=patience).contains(&self.time_left(now)) {
            self.set(now, self.housekeeping_timer.next_beat(now) - now + (patience - ROUND_INTERVAL));
        }
    }

    /// The caller is at work. If the alarm is about to ring, or has rung, it will ring for a last look instead.
    pub fn put_off(&mut self, now: Instant) {
        if now < self.handed_over_at + FLURRY_TIME {
            // It is likely to hand over again at once, which would undo a long delay.
            self.arm_takeover(now);
        } else if self.time_left(now) <= TAKEOVER_TIME.max(self.patience / 2) + self.queueing_time {
            self.set(now, self.last_look_time());
        }
    }

    /// Like [`put_off`](Self::put_off), however far off the alarm is.
    pub fn renew(&mut self, now: Instant) {
        if now >= self.handed_over_at + LONGEST_TAKEOVER_TIME {
            self.set(now, self.last_look_time());
        }
    }

    /// Whether it is about to ring, or has rung.
    fn is_near(&self, now: Instant) -> bool {
        self.time_left(now) <= self.patience + self.queueing_time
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
        (self.rings_at, self.is_far) = (now + delay, false);
        self.go_stale();
    }
}

fn once(delay: Duration) -> Itimerspec {
    Itimerspec { it_interval: timespec(Duration::ZERO), it_value: timespec(delay) }
}

/// Patience grows slowly with each `gap` between a caller's visits, and is halved by a long one that `had_work_out`.
#[inline]
fn patience_after(patience: Duration, gap: Duration, had_work_out: bool) -> Duration {
    let next = if had_work_out && gap >= TAKEOVER_TIME {
        patience / 2
    } else {
        patience + gap.min(TAKEOVER_TIME) / PATIENCE_ONE_IN
    };
    next.clamp(TAKEOVER_TIME, LONGEST_TAKEOVER_TIME)
}

pub fn timespec(duration: Duration) -> Timespec {
    Timespec::try_from(duration).expect("no wait is that long")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays 100 steps by a clock of its own. Each posts eight requests, finishes them after `overlap`, and then computes.
    /// Returns in how many of the last 50 the alarm was due.
    fn steps_with_a_ring(overlap: Duration, computing: Duration) -> usize {
        steps_with_a_ring_among(1, overlap, computing)
    }

    fn steps_with_a_ring_among(crowding: usize, overlap: Duration, computing: Duration) -> usize {
        let (mut alarm, mut now) = (Alarm::new().unwrap(), Instant::now());
        alarm.set_crowding(crowding);
        let step = |_| {
            for _ in 0..8 {
                now += Duration::from_micros(5);
                if !alarm.is_fresh() {
                    alarm.hand_over(now, false);
                }
            }
            now += overlap;
            let has_rung = alarm.rings_at <= now;
            if alarm.has_work_out() {
                alarm.take_back(now, true);
            }
            now += computing;
            has_rung || alarm.rings_at <= now
        };
        (0..100).map(step).skip(50).filter(|&has_rung| has_rung).count()
    }

    #[test]
    fn computing_with_nothing_pending_wakes_nobody() {
        for computing_us in [50, 300, 700, 1500, 3000, 7000, 12_000, 30_000] {
            let computing = Duration::from_micros(computing_us);
            assert_eq!(steps_with_a_ring(Duration::from_micros(100), computing), 0, "{computing:?}");
        }
    }

    #[test]
    fn a_few_ranks_to_a_core_stretch_nothing_and_thousands_little_of_the_ten_seconds() {
        let mut alarm = Alarm::new().unwrap();
        alarm.set_crowding(15);
        assert_eq!(alarm.last_look_time(), LAST_LOOK_TIME);
        alarm.set_crowding(usize::MAX);
        assert!(alarm.last_look_time() < Duration::from_millis(300));
    }

    #[test]
    fn queueing_for_a_crowded_core_wakes_nobody_and_long_computing_still_does() {
        let ms = Duration::from_millis;
        assert_eq!(steps_with_a_ring_among(32, ms(12), ms(12)), 0);
        assert_eq!(steps_with_a_ring_among(32, ms(50), ms(12)), 50);
    }

    #[test]
    fn computing_with_work_pending_has_it_taken_over_in_every_step() {
        for computing_us in [0, 700, 7000, 30_000] {
            assert_eq!(steps_with_a_ring(Duration::from_millis(3), Duration::from_micros(computing_us)), 50);
        }
    }
}
