//! Whether any path leads to a peer that is waited for, while no data shows it.
//!
//! A channel judges a link only by its frames, and a peer that still computes sends none. So a node *tests* each link that a
//! stalled wait needs, by a [trial](super::trial). If that does not pass, further trials search for a way round. A link on
//! which none has passed for [`LINK_TIMEOUT`] is broken.
//!
//! A node's processes share the trials, so their number depends on the nodes that are waited for, and not on the ranks.
//! No data depends on a test. So whatever may excuse a failure does, and leaves the link to the channels.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_wire::{BrokenLink, Process};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::Channels;
use super::calm::Explained;
use super::limits::{
    CALM_TESTS, HURRY_AFTER, LEAST_CALM, LEAST_FAILED_RETESTS, LEAST_FAILED_TESTS, LINK_TIMEOUT,
    LONGEST_TEST_GAP, TEST_DELAY, TEST_PERIOD, TEST_RETRY, TESTS_PER_BEAT, TICK,
};
use super::reach::since;
use crate::link::{Clock, Link};

/// What a node's processes share about the tests of one link.
pub(super) struct SharedTests<'a>(pub &'a AtomicU64);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct State {
    /// When the last trial began, or the link last passed. It wraps.
    at_ms: u32,
    /// How often the link has passed. It wraps.
    passes: u16,
    /// How many trials have begun since.
    trials: u8,
    /// Not zero if one of those was damaged.
    damage: u8,
}

impl SharedTests<'_> {
    /// Notes that some path works, or that a trial has failed through no fault of its path.
    pub fn note_pass(&self, now: Duration) {
        let at_ms = now.as_millis() as u32;
        self.update(|old| Some(State { at_ms, passes: old.passes.wrapping_add(1), trials: 0, damage: 0 }));
    }

    /// How long ago the link passed, unless a trial has begun since.
    pub fn age_of_pass(&self, now: Duration) -> Option<Duration> {
        let state = self.get();
        (state.trials == 0).then(|| since(state.at_ms, now))
    }

    /// Has the next trials come at the pace of the first.
    fn slow_down(&self) {
        self.update(|old| (old.trials > 1).then_some(State { trials: 1, ..old }));
    }

    pub fn note_damage(&self) {
        self.update(|old| Some(State { damage: 1, ..old }));
    }

    /// Counts a trial if one is due or `is_forced`, and returns how many have begun in vain before it.
    fn claim(&self, now: Duration, is_forced: bool) -> Option<usize> {
        let old = self.update(|old| {
            let period = match old.trials {
                0 => TEST_PERIOD,
                1..=CALM_TESTS => TEST_RETRY,
                _ => TICK * 2 / 5,
            };
            // The count also picks the path, so it must not stand still.
            let trials = old.trials.checked_add(1).unwrap_or(LEAST_FAILED_TESTS);
            let is_due = is_forced || since(old.at_ms, now) >= period;
            is_due.then_some(State { at_ms: now.as_millis() as u32, trials, ..old })
        });
        Some(old?.trials.into())
    }

    fn get(&self) -> State {
        transmute!(self.0.load(Relaxed))
    }

    fn update(&self, change: impl Fn(State) -> Option<State>) -> Option<State> {
        let old =
            self.0.fetch_update(Relaxed, Relaxed, |word| change(transmute!(word)).map(|it| transmute!(it)));
        old.ok().map(|word| transmute!(word))
    }
}

/// One process's part in the tests.
#[derive(Default)]
pub(super) struct LinkTests {
    awaited: BTreeMap<Process, Awaited>,
    looked_at: Duration,
    /// The peers of the trials that have been cut short since then, or could not begin.
    void_trials: Vec<Process>,
    /// The peers of those that have found the process's last socket taken, or have had to give it up.
    pub without_socket: Vec<Process>,
}

/// Times are the process's running time.
#[derive(Clone, Copy, Default)]
struct Awaited {
    age: Duration,
    /// Set while the link's trials fail.
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy)]
struct Doubt {
    age: Duration,
    /// The part of that which has been [calm](super::calm), and the rest.
    calm: Duration,
    explained: Explained,
    /// The shared state at the last look, and how many trials have been seen to begin.
    seen: State,
    trials: u8,
    /// The doubt's age when this process last began one.
    tried_at: Option<Duration>,
}

impl Awaited {
    fn after(self, step: Duration, seen: State, silence: Option<Duration>) -> Self {
        let doubt = match self.doubt {
            _ if seen.trials == 0 || self.age < TEST_DELAY => None,
            Some(old) if old.seen.passes == seen.passes => {
                let trials = old.trials.saturating_add((old.seen.trials != seen.trials).into());
                let mut doubt = Doubt { age: old.age + step, calm: old.calm + step, seen, trials, ..old };
                doubt.explained.take_from(&mut doubt.calm, step, silence);
                Some(doubt)
            }
            _ => {
                let (age, calm, explained) = Default::default();
                Some(Doubt { age, calm, explained, seen, trials: 1, tried_at: None })
            }
        };
        Self { age: self.age + step, doubt }
    }
}

impl Doubt {
    /// Another process's trials may fail for a fault of its own, or of its peer's. So each tries for itself before it is too late.
    fn needs_own_trial(&self) -> bool {
        let is_nearly_over = (LINK_TIMEOUT - HURRY_AFTER..LINK_TIMEOUT).contains(&self.age);
        self.calm >= TEST_PERIOD
            && self.tried_at.map_or(self.age >= LINK_TIMEOUT - HURRY_AFTER, |at| {
                is_nearly_over && self.age >= at + TEST_RETRY
            })
    }

    /// Counts one more try of a calm trial that had no socket, and returns its turn. Checks come as often as those trials, so
    /// they could take the socket from every one, and a healthy link would seem to need a way round.
    fn repeat_calm_trial(&mut self) -> Option<usize> {
        (self.seen.trials <= CALM_TESTS).then(|| {
            self.trials = self.trials.saturating_add(1);
            // The third turn is signed, which takes a new socket.
            usize::from(self.seen.trials - 1) % 2
        })
    }

    fn link(&self, peer: Process) -> BrokenLink {
        BrokenLink { peer, is_damaged: self.seen.damage != 0 }
    }

    fn is_proven(&self, least_trials: u8) -> bool {
        // A silence has taken the time of two trials a tick.
        let missed = u8::try_from(2 * self.explained.time.as_millis() / TICK.as_millis()).unwrap_or(u8::MAX);
        let least_trials = least_trials.saturating_sub(missed).max(LEAST_FAILED_TESTS);
        self.age >= LINK_TIMEOUT
            && self.calm >= LEAST_CALM
            && self.trials >= least_trials
            && self.tried_at.is_some()
    }
}

impl LinkTests {
    pub fn void_trial(&mut self, peer: Process) {
        self.void_trials.push(peer);
    }

    /// The peers whose links are in doubt, and for how long they have been.
    pub fn doubts(&self) -> impl Iterator<Item = (BrokenLink, Duration)> {
        self.awaited.iter().filter_map(|(&peer, awaited)| awaited.doubt.map(|it| (it.link(peer), it.calm)))
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// See [`LinkHealth::test_links`](shoal_wire::LinkHealth::test_links).
    pub fn test_links(&mut self, peers: &[Process]) -> Vec<BrokenLink> {
        let (now, LinkTests { awaited, looked_at, void_trials, without_socket }) =
            (self.cx.clock.now(), std::mem::take(&mut self.link_tests));
        let step = now.saturating_sub(looked_at).min(LONGEST_TEST_GAP);
        let look = |&peer: &Process| {
            let (seen, silence) = (self.cx.tests(peer).get(), self.cx.reach().silence(peer));
            (
                peer,
                awaited.get(&peer).map_or_else(Awaited::default, |old| old.after(step, seen, silence)),
                seen.at_ms,
            )
        };
        let mut links: Vec<_> = peers.iter().map(look).collect();
        // If there is no room for all, some must still come to a verdict in time.
        links.sort_by_key(|(_, it, at_ms)| Reverse((it.doubt.map(|it| it.age), since(*at_ms, now))));
        let least_trials =
            if self.detours.are_trials_chancy() { LEAST_FAILED_RETESTS } else { LEAST_FAILED_TESTS };
        let (mut allowance, mut broken) = (TESTS_PER_BEAT, Vec::new());
        for (peer, Awaited { age, doubt }, _) in &mut links {
            if let Some(doubt) = doubt {
                doubt.trials =
                    doubt.trials.saturating_sub(void_trials.iter().filter(|&it| it == peer).count() as u8);
            }
            if let Some(doubt) = doubt.filter(|it| it.is_proven(least_trials)) {
                broken.push(doubt.link(*peer));
            }
            if self.cx.reach().silence(*peer).is_some() {
                self.cx.tests(*peer).slow_down();
            } else if *age >= TEST_DELAY
                && allowance > 0
                && self.has_room_for_test()
                && let Some(turn) =
                    self.cx.tests(*peer).claim(now, doubt.is_some_and(|it| it.needs_own_trial())).or_else(
                        || doubt.as_mut().filter(|_| without_socket.contains(peer))?.repeat_calm_trial(),
                    )
            {
                allowance -= 1;
                if !self.begin_test(*peer, turn) {
                    self.link_tests.void_trial(*peer);
                } else if let Some(doubt) = doubt {
                    doubt.tried_at = Some(doubt.age);
                }
            }
        }
        self.link_tests.awaited = links.into_iter().map(|(peer, awaited, _)| (peer, awaited)).collect();
        self.link_tests.looked_at = now;
        broken
    }
}
