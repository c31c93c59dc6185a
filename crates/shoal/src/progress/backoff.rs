//! What a waiter does between two fruitless passes: spin, then yield, then give up and sleep.
//!
//! Spinning is the fastest way to wait on a core of one's own and the slowest on a shared one. Start-up says whether a
//! process [may have one](Surroundings), but other jobs may be on the same cores. So it also counts how many of its
//! yields really gave the core away, and for how long. On a core of its own it stays awake through any wait of a step.
//! On a shared one it sleeps sooner, and almost at once where hops are long. In a [throng](THRONG_RANKS) it sleeps at once,
//! unless hops are short and the program does nothing but communicate.

use std::hint;
use std::thread;
use std::time::{Duration, Instant};

use shoal_os::process::preemptions;
use shoal_wire::Sources;

use super::home::Home;
use super::limits::{
    LONG_HOP, LONGEST_YIELD_TIME, NETWORK_PASS_WEIGHT, OWN_CORE_YIELD_TIME, ROOMY_HOP, SAMPLE_YIELDS,
    SHARED_CORE_ONE_IN, SLEEPS_AFTER_WORK, SPIN_PASSES, THRONG_RANKS, WAKEFUL_TIME, WORK_TIME, YIELD_TIME,
};

/// What start-up knows of a process's place.
#[derive(Clone, Copy)]
pub struct Surroundings {
    /// Whether frames from other nodes end a sleep at once.
    pub can_be_woken: bool,
    /// Whether a look for them makes a system call.
    pub polls_in_kernel: bool,
    pub hop: Duration,
    /// Ranks to a core.
    pub crowding: usize,
    /// The processes of its node, and the cores of its machine.
    pub locals: usize,
    pub cores: usize,
    /// The processor time that its cgroup allows, in cores, if that is limited. Waiting awake would use it up.
    pub quota_cores: Option<usize>,
}

impl Surroundings {
    fn leave_a_core_to_each(self) -> bool {
        let is_carrier_starved = self.hop >= LONG_HOP && self.cores <= self.locals;
        self.crowding == 1 && !is_carrier_starved && self.quota_cores.is_none_or(|cores| cores > self.locals)
    }
}

#[derive(Default)]
pub struct Backoff {
    /// These eight are about the time since anything last moved.
    spins: u32,
    has_invited: bool,
    first_yield: Option<Instant>,
    waited: Duration,
    /// What `waited` was at the last sample, and how much of it has passed in samples that lost the core.
    sampled: Duration,
    lost: Duration,
    is_drowsy: bool,
    is_exhausted: bool,

    has_roomy_hops: bool,
    has_long_hops: bool,
    /// Whether frames would not end a sleep, so that a waiter on a core of its own takes none.
    is_unwakeable: bool,
    has_cheap_polls: bool,
    may_own_core: bool,
    is_in_throng: bool,
    /// In a throng: when it last came back from a yield or a sleep, and how many more times it sleeps without yielding.
    resumed_at: Option<Instant>,
    prompt_sleeps: u32,
    pub is_idle_spare: bool,
    home: Option<Home>,
    is_crowded: bool,
    yields: u32,
    preemptions: u64,
}

impl Backoff {
    pub fn set_surroundings(&mut self, surroundings: Surroundings) {
        self.has_roomy_hops = surroundings.hop >= ROOMY_HOP && surroundings.crowding == 1;
        self.has_long_hops = surroundings.hop >= LONG_HOP;
        self.has_cheap_polls = !surroundings.polls_in_kernel;
        self.is_unwakeable = !surroundings.can_be_woken;
        self.may_own_core = surroundings.leave_a_core_to_each();
        self.is_in_throng = surroundings.crowding >= THRONG_RANKS;
    }

    /// Says that no core need be shared.
    pub fn set_home(&mut self, home: Home) {
        self.home = Some(home);
        home.go();
    }

    /// Something has moved.
    #[inline]
    pub fn renew(&mut self) {
        (self.spins, self.first_yield, self.is_drowsy, self.is_exhausted) = (0, None, false, false);
        (self.waited, self.has_invited) = (Duration::ZERO, false);
    }

    /// It is time to sleep on all sources, as when a sleep on the futex has run to its end and brought nothing.
    pub fn exhaust(&mut self) {
        self.is_exhausted = true;
    }

    /// Whether a waiter may sleep by the clock. In a throng those that found nothing would keep the core from the rest.
    pub fn may_nap(&self) -> bool {
        !self.is_exhausted && !self.is_in_throng
    }

    /// A nap has ended. After many in a row it is time to sleep.
    pub fn count_nap(&mut self) {
        self.is_exhausted |=
            self.first_yield.get_or_insert_with(Instant::now).elapsed() >= LONGEST_YIELD_TIME;
    }

    /// Whether it is time to sleep, even with no poller.
    #[inline]
    pub fn is_drowsy(&mut self) -> bool {
        self.is_drowsy
            || self.is_exhausted
            || self.is_in_throng && (self.has_long_hops || self.has_lately_worked(Instant::now()))
    }

    /// If so, the rest of its throng are taken to have work too.
    fn has_lately_worked(&mut self, now: Instant) -> bool {
        if self.resumed_at.replace(now).is_some_and(|since| now - since >= WORK_TIME) {
            self.prompt_sleeps = SLEEPS_AFTER_WORK;
        }
        self.prompt_sleeps > 0
    }

    #[inline]
    pub fn yield_core(&mut self) {
        thread::yield_now();
        self.resume();
    }

    /// The waiter has its core back.
    #[inline]
    pub fn resume(&mut self) {
        if self.is_in_throng {
            (self.resumed_at, self.prompt_sleeps) =
                (Some(Instant::now()), self.prompt_sleeps.saturating_sub(1));
        }
    }

    /// Whether it has been yielding for `time`, or is drowsy.
    #[inline]
    pub fn has_waited(&self, time: Duration) -> bool {
        self.waited >= time || self.is_drowsy
    }

    /// Whether it is time to sleep on all sources.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Whether start-up has found too few cores for each process to have one.
    #[inline]
    pub fn shares_core(&self) -> bool {
        !self.may_own_core
    }

    /// Whether yields have lately given the core away.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Whether a caller that waits for another node should yield once. The heartbeat thread does not preempt it, and its
    /// turn costs least at the start of such a wait.
    #[inline]
    pub fn invites_helpers(&mut self) -> bool {
        self.has_roomy_hops && !std::mem::replace(&mut self.has_invited, true)
    }

    /// A pass over `sources` has found nothing. Returns whether the caller should yield.
    #[inline]
    pub fn rest(&mut self, sources: Sources, may_sleep: bool) -> bool {
        if self.is_crowded || self.spins >= SPIN_PASSES {
            // A caller that polls may have work between its polls, and a yield costs several of them.
            if !may_sleep {
                self.spins = 0;
            }
            return self.give_way(may_sleep, Instant::now(), preemptions);
        }
        self.spins += if sources == Sources::Node || self.has_cheap_polls { 1 } else { NETWORK_PASS_WEIGHT };
        hint::spin_loop();
        false
    }

    /// Whether this wait has so far shown the core to be the waiter's own.
    fn owns_core(&self) -> bool {
        let is_shared = self.is_crowded || self.lost > self.waited.max(YIELD_TIME) / SHARED_CORE_ONE_IN;
        // No core is set aside for those two.
        let is_bystander = self.is_idle_spare || crate::link::is_keeper();
        self.may_own_core && !is_bystander && !is_shared
    }

    fn give_way(&mut self, may_sleep: bool, now: Instant, preemptions: impl FnOnce() -> u64) -> bool {
        if self.waited.is_zero() {
            (self.sampled, self.lost) = (Duration::ZERO, Duration::ZERO);
        }
        let waited = now - *self.first_yield.get_or_insert(now);
        self.waited = waited;
        let stays_awake =
            may_sleep && self.owns_core() && (self.is_unwakeable || waited < OWN_CORE_YIELD_TIME);
        self.is_drowsy = self.has_long_hops && waited >= WAKEFUL_TIME && !stays_awake;
        if waited >= LONGEST_YIELD_TIME && !stays_awake {
            self.is_exhausted = true;
            // A caller that polls goes on yielding instead, until a whole sample shows that the core is its
            // own.
            if may_sleep || !self.is_crowded && self.yields == 0 {
                return false;
            }
        }
        self.yields += 1;
        if self.yields == SAMPLE_YIELDS {
            let before = std::mem::replace(&mut self.preemptions, preemptions());
            let sample_time = waited.saturating_sub(std::mem::replace(&mut self.sampled, waited));
            if self.preemptions != before {
                self.lost += sample_time;
            }
            self.is_crowded = self.preemptions.wrapping_sub(before) >= u64::from(SAMPLE_YIELDS / 8);
            self.is_exhausted = waited >= YIELD_TIME && !stays_awake;
            self.yields = 0;
            if let Some(home) = self.home.filter(|_| self.is_crowded) {
                home.go();
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_long_wait(is_crowded: bool) -> Backoff {
        let first_yield = Some(Instant::now() - LONGEST_YIELD_TIME);
        Backoff { spins: SPIN_PASSES, first_yield, is_crowded, ..Backoff::default() }
    }

    const ROOMY: Surroundings = Surroundings {
        can_be_woken: true,
        polls_in_kernel: true,
        hop: Duration::from_millis(1),
        crowding: 1,
        locals: 2,
        cores: 3,
        quota_cores: None,
    };
    const NEAR: Surroundings = Surroundings { hop: Duration::from_micros(50), cores: 2, ..ROOMY };

    /// After how many milliseconds a waiter first sleeps. It yields once a microsecond, and `stall` says for how long it
    /// is stopped after each millisecond, and whether it sees that as a preemption.
    fn sleeps_after_ms(surroundings: Surroundings, stall: (Duration, bool)) -> u128 {
        let (mut backoff, mut now, mut preemptions) = (Backoff::default(), Instant::now(), 0);
        backoff.set_surroundings(surroundings);
        for micros in 1..2_000_000 {
            backoff.give_way(true, now, || preemptions);
            if backoff.is_drowsy() || backoff.is_exhausted() {
                break;
            }
            now += Duration::from_micros(1);
            if micros % 1000 == 0 {
                (now, preemptions) = (now + stall.0, preemptions + u64::from(stall.1));
            }
        }
        backoff.waited.as_millis()
    }

    #[test]
    fn a_rank_with_a_core_of_its_own_stays_awake_through_stolen_time_and_brief_interruptions() {
        for surroundings in [ROOMY, NEAR, Surroundings { quota_cores: Some(3), ..NEAR }] {
            for stall in [(Duration::from_millis(4), false), (Duration::from_micros(50), true)] {
                assert!((250..255).contains(&sleeps_after_ms(surroundings, stall)));
            }
        }
    }

    #[test]
    fn a_rank_that_frames_would_not_wake_sleeps_only_on_a_shared_core() {
        let unwakeable = Surroundings { can_be_woken: false, ..NEAR };
        assert_eq!(sleeps_after_ms(unwakeable, (Duration::ZERO, false)), 1999);
        assert_eq!(sleeps_after_ms(unwakeable, (Duration::from_millis(1), true)), 10);
    }

    #[test]
    fn a_rank_that_shares_its_core_or_has_a_quota_sleeps_soon() {
        let undisturbed = (Duration::ZERO, false);
        assert_eq!(sleeps_after_ms(NEAR, (Duration::from_millis(1), true)), 10);
        assert_eq!(sleeps_after_ms(Surroundings { crowding: 2, ..NEAR }, undisturbed), 10);
        assert_eq!(sleeps_after_ms(Surroundings { quota_cores: Some(2), ..NEAR }, undisturbed), 10);
        assert_eq!(sleeps_after_ms(Surroundings { cores: 2, ..ROOMY }, undisturbed), 0);
    }

    #[test]
    fn among_dozens_to_a_core_only_those_that_do_nothing_but_talk_over_short_hops_yield() {
        let (mut backoff, start) = (Backoff::default(), Instant::now());
        backoff.set_surroundings(Surroundings { crowding: 64, ..NEAR });
        assert!((0..100).all(|look| !backoff.has_lately_worked(start + look * WORK_TIME / 2)));
        assert!(backoff.has_lately_worked(start + 51 * WORK_TIME));
        (0..SLEEPS_AFTER_WORK).for_each(|_| backoff.resume());
        assert!(!backoff.has_lately_worked(backoff.resumed_at.unwrap()));
        backoff.set_surroundings(Surroundings { crowding: 64, ..ROOMY });
        assert!(backoff.is_drowsy());
    }

    /// Otherwise it is preempted inside the lock, and its service thread cannot drive the engine.
    #[test]
    fn a_poll_on_a_shared_core_never_stops_yielding() {
        let mut backoff = after_a_long_wait(true);
        assert!((0..SAMPLE_YIELDS).all(|_| backoff.rest(Sources::Node, false)));
    }

    #[test]
    fn a_poll_on_its_own_core_spins_again_after_each_yield() {
        let mut backoff = Backoff::default();
        let yields = (0..3 * SPIN_PASSES).filter(|_| backoff.rest(Sources::Node, false)).count();
        assert!((1..=2).contains(&yields), "{yields} yields");
    }

    #[test]
    fn a_poll_on_its_own_core_and_a_wait_that_may_sleep_do_stop() {
        assert!(!after_a_long_wait(false).rest(Sources::Node, false));
        let mut backoff = after_a_long_wait(true);
        assert!(!backoff.rest(Sources::Node, true) && backoff.is_exhausted());
    }
}
