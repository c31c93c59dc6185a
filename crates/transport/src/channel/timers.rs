//! The tick, in which time passes for the channels, and the pauses before connects.
//!
//! A channel that has nothing left to find out is *dormant* until it is next used, and costs a tick nothing.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::limits::{IDLE_TICK, LONGEST_TICK, TICK};
use super::state::{Channel, Wait};
use super::{Channels, Route};
use crate::link::{Clock, Link};

/// When each paused channel may connect again.
#[derive(Default)]
pub(super) struct Pauses {
    agenda: BTreeSet<(Duration, Route)>,
    ends: FxHashMap<Route, Duration>,
}

impl Pauses {
    pub fn contains(&self, route: Route) -> bool {
        self.ends.contains_key(&route)
    }

    pub fn remove(&mut self, route: Route) {
        if let Some(end) = self.ends.remove(&route) {
            self.agenda.remove(&(end, route));
        }
    }
}

/// Sixteen random bits.
pub(super) fn roll(dice: &mut u64) -> u32 {
    *dice = dice.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
    (*dice >> 48) as u32
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// A random part of `time`.
    fn part_of(&mut self, time: Duration) -> Duration {
        time * roll(&mut self.dice) / (1 << 16)
    }

    /// Returns whether the [budget](super::budget) allows a channel one more repair.
    pub(super) fn pay_for_repair(&self, route: Route) -> bool {
        let pay = |need| self.cx.budget(route.peer).pay(need, self.cx.clock.now());
        self.channels.get(&route).is_some_and(|channel| pay(channel.watchdog.urgency()))
    }

    /// Pauses a channel for `pause` and up to half as long again, so that channels which failed together do
    /// not come back together.
    pub(super) fn pause(&mut self, route: Route, pause: Duration) {
        let end = self.cx.clock.now() + pause + self.part_of(pause / 2);
        self.pauses.agenda.insert((end, route));
        self.pauses.ends.insert(route, end);
        if self.pauses.agenda.first() == Some(&(end, route)) {
            self.set_alarm();
        }
    }

    pub(super) fn awake_channels(&self) -> impl Iterator<Item = &Channel<L::Stream>> {
        self.awake.iter().map(|route| &*self.channels[route])
    }

    /// Has ticks visit a dormant channel again, if it has been used.
    pub(super) fn wake(&mut self, route: Route) {
        let Some(channel) = self.channels.get_mut(&route).filter(|it| it.is_waking()) else { return };
        channel.dormant_since = None;
        self.awake.insert(route);
        if !channel.outbox.is_empty() && channel.is_outdated(&self.cx) {
            channel.abort(&mut self.cx);
        }
    }

    /// See [`Network::set_watched`](crate::net::Network::set_watched).
    #[inline]
    pub fn set_watched(&mut self, is_watched: bool) {
        if std::mem::replace(&mut self.is_watched, is_watched) && !is_watched && !self.channels.is_empty() {
            self.expect_tick(false);
        }
    }

    /// Sees that there will be a tick, and soon if `is_busy`. While frames flow this costs no system call.
    pub(super) fn expect_tick(&mut self, is_busy: bool) {
        if self.next_tick.is_none() || is_busy && !self.is_ticking_often {
            // The last tick may have been run early.
            let now = self.cx.clock.now().max(self.last_tick);
            if self.next_tick.is_none() {
                self.last_tick = now;
            }
            let due = self.next_multiple(now, if is_busy { TICK } else { IDLE_TICK });
            self.next_tick = Some(self.next_tick.map_or(due, |earlier| earlier.min(due)));
            self.is_ticking_often = is_busy;
            self.set_alarm();
        }
    }

    /// The first multiple of `period` after `now`. A tick takes a rank's core, and a job that steps pays for it only
    /// once if all nodes tick together.
    fn next_multiple(&self, now: Duration, period: Duration) -> Duration {
        now + period
            - Duration::from_nanos(((now + self.cx.clock.phase()).as_nanos() % period.as_nanos()) as u64)
    }

    pub(super) fn set_alarm(&mut self) {
        let connects =
            [&self.pauses.agenda, &self.standbys_due].map(|agenda| agenda.first().map(|&(time, _)| time));
        self.cx
            .clock
            .set_alarm(connects.into_iter().chain([self.next_tick, self.batches.due]).flatten().min());
    }

    #[cold]
    pub(super) fn ring(&mut self) {
        let now = self.cx.clock.now();
        while let Some(&(time, route)) = self.standbys_due.first().filter(|&&(time, _)| time <= now) {
            self.standbys_due.remove(&(time, route));
            self.connect_standby(route);
        }
        if self.next_tick.is_some_and(|due| due <= now) {
            self.tick(now);
        }
        while let Some(&(_, route)) = self.pauses.agenda.first().filter(|&&(end, _)| end <= now) {
            self.pauses.remove(route);
            self.update(route, |channel, _| channel.wait = Wait::Nothing);
        }
        self.set_alarm();
    }

    /// Runs the next tick as if its time had come, if that is within `lead`. One that is overdue is left to the alarm,
    /// which follows a poll.
    pub fn tick_early(&mut self, lead: Duration) {
        let now = self.cx.clock.now();
        // Only while all is well, so that stalls are judged at even intervals.
        if let Some(due) = self.next_tick.filter(|due| (now..now + lead).contains(due))
            && !self.detours.is_busy()
            && self.awake_channels().all(|channel| channel.watchdog.stall.is_zero())
        {
            self.tick(due);
            self.set_alarm();
        }
    }

    fn tick(&mut self, now: Duration) {
        // Whole ticks, or a sum of steps that are each a little short would miss its mark by one.
        let phase = self.cx.clock.phase();
        let beats = |time: Duration| ((time + phase).as_nanos() / TICK.as_nanos()) as u64;
        let step = LONGEST_TICK.min(TICK * (beats(now) - beats(self.last_tick)).min(1 << 16) as u32);
        self.last_tick = now;
        self.cx.running += step;
        self.age_pending_accepts(step);

        let mut stalled = Vec::new();
        for route in Vec::from_iter(self.awake.iter().copied()) {
            let wait = self.update(route, |channel, cx| {
                channel.tick(cx, step).then_some(channel.watchdog.since_connect)
            });
            stalled.extend(wait.flatten().map(|wait| (Reverse(wait), route)));
        }
        // A detour serves all channels of a link, so it has the first claim on the budget.
        self.tick_detours();
        stalled.sort_unstable();
        for (_, route) in stalled {
            if self.pay_for_repair(route) {
                // Not at the tick, where all first packets would crowd each other out of a short queue every time.
                let time = now + self.part_of(self.next_multiple(now, TICK) - now);
                self.standbys_due.insert((time, route));
            }
        }
        self.tick_tunnels(step);
        self.relieve_pressure();
        self.end_shortage();
        self.awake.retain(|route| {
            let channel = self.channels.get_mut(route).expect("it is awake");
            channel.dormant_since = channel.is_quiet(&self.cx).then_some(self.cx.running);
            channel.dormant_since.is_none()
        });

        let is_busy = !self.is_listening
            || self.is_deaf
            || self.detours.is_busy()
            || self.tunnels.streams() > 0
            || self.awake_channels().any(Channel::is_busy);
        (self.next_tick, self.is_ticking_often) = (None, false);
        let must_read = !self.is_watched && !self.channels.is_empty();
        if is_busy || must_read || !self.awake.is_empty() || !self.pending_accepts.is_empty() {
            self.expect_tick(is_busy);
        }
    }
}
