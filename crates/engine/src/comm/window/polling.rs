//! Failing a window that the program polls while a member is silent.
//!
//! A loop that waits for a store names nobody, so any member may be the one that it needs. But a program that gets on with its
//! work must outlast the pause of a member that it does not need. So a window fails only for a *streak* of one of four kinds:
//!
//! - looks that find nothing new: `MPI_Win_sync`, an epoch on the rank's own part with no access or store, or fetches whose results this rank has had before;
//! - flushes and unlocks with no access between them, which can only be there to order the program's own loads;
//! - a far longer one of any fetches, since a loop that waits may see values that it or a third rank keeps changing;
//! - a still longer one of any flushes and unlocks, since a loop that waits by its own loads may also keep putting.

use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::base::limits::WINDOW_HEARTBEAT_WAIT;

/// Calls within this time belong to one turn of the program's loop.
const TURN: Duration = Duration::from_millis(100);
/// Two turns could be the start and the end of one piece of work.
const FEWEST_TURNS: usize = 3;
/// How many results are remembered. A loop that goes through more passes for work.
const RESULTS: usize = 1 << 14;
/// How long fetches of new values pass for work.
const LONGEST_FETCHING: Duration = Duration::from_secs(15);
/// How long puts and accumulates do.
const LONGEST_STORING: Duration = Duration::from_secs(60);

/// What the program has done with a window.
#[derive(Clone, Copy)]
pub enum WindowUse {
    /// Made the stores of others visible to its loads.
    Sync,
    /// Locked its own part, perhaps among others.
    OwnLock,
    /// Flushed.
    Completion,
    /// Unlocked.
    Unlock,
    /// Put or accumulated, with no result, or changed its own part under a lock.
    Store,
    /// Fetched something. This is a hash of its place and its value.
    Fetch(u64),
    /// Opened an exposure epoch, which only live origins can end.
    Exposure,
}

/// How a window has been used since a member fell silent.
#[derive(Default)]
pub(crate) struct Polling {
    results: FxHashSet<u64>,
    without_news: Streak,
    without_access: Streak,
    fetching: Streak,
    completing: Streak,
    /// When the rank locked its own part, if it has made no access since.
    empty_epoch: Option<Duration>,
}

#[derive(Clone, Default)]
struct Streak {
    since: Duration,
    last_turn_at: Duration,
    turns: usize,
}

impl Streak {
    fn restart(&mut self, now: Duration) {
        *self = Self { since: now, last_turn_at: now, turns: 1 };
    }

    /// Returns whether the streak has now reached `limit`.
    fn extend(&mut self, now: Duration, limit: Duration) -> bool {
        if self.turns == 0 {
            self.restart(now);
        } else if now >= self.last_turn_at + TURN {
            (self.last_turn_at, self.turns) = (now, self.turns + 1);
        }
        self.turns >= FEWEST_TURNS && now >= self.since + limit
    }
}

impl Polling {
    /// Returns whether the program is waiting.
    pub fn note(&mut self, what: WindowUse, now: Duration) -> bool {
        if matches!(what, WindowUse::Fetch(_)) && self.fetching.extend(now, LONGEST_FETCHING) {
            return true;
        }
        self.empty_epoch.take_if(|_| matches!(what, WindowUse::Store | WindowUse::Fetch(_)));
        match what {
            WindowUse::Sync => return self.without_news.extend(now, WINDOW_HEARTBEAT_WAIT),
            WindowUse::OwnLock => self.empty_epoch = Some(now),
            WindowUse::Completion => {
                return self.without_access.extend(now, WINDOW_HEARTBEAT_WAIT)
                    || self.completing.extend(now, LONGEST_STORING);
            }
            WindowUse::Unlock => {
                return self.empty_epoch.take().is_some_and(|since| self.note(WindowUse::Sync, since))
                    || self.note(WindowUse::Completion, now);
            }
            WindowUse::Store => {}
            WindowUse::Fetch(result) if !self.is_news(result) => {
                self.without_access.restart(now);
                return self.without_news.extend(now, WINDOW_HEARTBEAT_WAIT);
            }
            WindowUse::Fetch(_) | WindowUse::Exposure => self.without_news.restart(now),
        }
        self.without_access.restart(now);
        false
    }

    pub fn would_unlock_fail(&self) -> bool {
        self.empty_epoch.is_some_and(|since| self.without_news.clone().extend(since, WINDOW_HEARTBEAT_WAIT))
    }

    fn is_news(&mut self, result: u64) -> bool {
        if self.results.len() == RESULTS {
            self.results.clear();
        }
        self.results.insert(result)
    }
}

#[cfg(test)]
mod tests {
    use super::WindowUse::*;
    use super::*;

    /// When a loop that makes `calls` in each turn is found to be waiting, if that is within a minute.
    fn verdict(period_ms: u64, calls: impl Fn(u64) -> Vec<WindowUse>) -> Option<u64> {
        let mut polling = Polling::default();
        let mut is_waiting = |ms| calls(ms).into_iter().any(|it| polling.note(it, Duration::from_millis(ms)));
        (0..60_000).step_by(period_ms as usize).find(|&ms| is_waiting(ms))
    }

    #[test]
    fn loops_that_learn_nothing_are_waiting() {
        let loops: [&[WindowUse]; 6] = [
            &[Store, Unlock, OwnLock, Unlock],
            &[Sync],
            &[Completion],
            &[Fetch(0), Completion],
            &[Store, Completion, Sync],
            &[Fetch(0), Completion, Store, Fetch(1), Completion],
        ];
        for calls in loops {
            assert_eq!(verdict(1, |_| calls.to_vec()), Some(1500));
            assert_eq!(verdict(1000, |_| calls.to_vec()), Some(2000));
        }
    }

    #[test]
    fn a_loop_that_stores_is_not_waiting_though_the_watch_begins_inside_its_epoch() {
        let mut polling = Polling::default();
        for now in (0..30_000).step_by(20).map(Duration::from_millis) {
            if polling.would_unlock_fail() {
                polling.note(Store, now);
            }
            assert!(!polling.note(Unlock, now), "{now:?}");
            polling.note(OwnLock, now);
        }
    }

    #[test]
    fn only_an_epoch_that_would_fail_the_window_is_searched_for_stores() {
        let mut polling = Polling::default();
        for second in 0..3 {
            let now = Duration::from_secs(second);
            polling.note(OwnLock, now);
            assert_eq!(polling.would_unlock_fail(), second == 2);
            assert_eq!(polling.note(Unlock, now + TURN), second == 2);
            polling.note(Store, now + TURN);
        }
    }

    #[test]
    #[should_panic = "the error is needless"]
    fn a_loop_that_puts_and_works_on_what_it_loads_is_not_waiting() {
        assert_eq!(verdict(100, |_| vec![Store, Unlock, OwnLock, Unlock]), None, "the error is needless");
    }

    #[test]
    fn loops_that_fetch_news_pass_for_work_only_for_a_time() {
        for period_ms in [1, 1000, 5000] {
            let calls = |ms| vec![Sync, Fetch(u64::MAX), Fetch(ms), Completion, Sync];
            assert_eq!(verdict(period_ms, calls), Some(15_000));
        }
    }

    #[test]
    #[should_panic = "the error is late"]
    fn a_spin_lock_by_fetch_and_add_fails_within_ten_seconds() {
        let ms = verdict(1, |ms| vec![Fetch(ms), Completion]).expect("it does not hang");
        let delay = shoal_wire::limits::SILENCE + Duration::from_millis(ms);
        assert!(delay <= Duration::from_secs(10), "the error is late");
    }

    #[test]
    #[should_panic = "the error is needless"]
    fn loops_that_fetch_news_are_not_waiting() {
        for period_ms in [1, 1000, 5000] {
            let calls = |ms| vec![Sync, Fetch(u64::MAX), Fetch(ms), Completion, Sync];
            assert_eq!(verdict(period_ms, calls), None, "the error is needless");
        }
    }

    /// The second of its first hour in which a loop of puts and flushes is found to be waiting.
    fn verdict_on_puts() -> Option<u64> {
        let mut polling = Polling::default();
        let mut is_waiting =
            |s| [Store, Completion].into_iter().any(|it| polling.note(it, Duration::from_secs(s)));
        (0..3600).find(|&s| is_waiting(s))
    }

    #[test]
    fn a_loop_that_puts_and_flushes_does_not_hang() {
        assert_eq!(verdict_on_puts(), Some(60));
    }

    #[test]
    #[should_panic = "the error is needless"]
    fn a_loop_that_stores_for_over_a_minute_is_not_waiting() {
        assert_eq!(verdict_on_puts(), None, "the error is needless");
    }

    #[test]
    fn loops_that_only_store_or_expose_are_not_waiting() {
        for period_ms in [1, 1000, 5000] {
            assert_eq!(verdict(period_ms, |_| vec![Completion, Store, Completion, Completion]), None);
            assert_eq!(verdict(period_ms, |_| vec![OwnLock, Completion, Store, Unlock, Unlock]), None);
            assert_eq!(verdict(period_ms, |_| vec![Exposure, Sync]), None);
        }
    }
}
