//! The limit on a node's unanswered connects to one peer, or to one node.
//!
//! If every process of a large job connected to one at once, most would find its kernel's queue full, and
//! could not tell that from a broken link. So each node has only a few connects to any one peer unanswered,
//! and the rest wait without sending anything. The connects that are *inside* the limit *vouch* for the link
//! to those that wait, for as long as the peer's host answers.
//!
//! Each peer node has a limit as well. TCP cannot slow down connections that do not exist yet, so a hundred
//! thousand first connects at once would overflow every queue on the way. The limit lets them go at the pace
//! at which they are answered.
//!
//! A limit is one word, which the node's processes share. It counts in *periods*. A period ends when nobody
//! has vouched for a while, and the next starts empty, so a process that stops inside holds nobody up for
//! long.
//!
//! Blocked ports would hold a node's limit shut for period after period, and the odd open one would excuse
//! all who wait. So the word also tells whether some connects fail while others are answered. If the link has
//! room, pacing is then no help.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::limits::{CONNECT_LIMIT_PERIOD, VOUCHED_TIME, connect_limit_width};

pub(super) struct ConnectLimit<'a>(pub &'a AtomicU64);

/// The period in which a connect entered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket(u8);

#[derive(Clone, Copy)]
struct State {
    /// When the period began, or somebody last vouched. The word holds 39 bits, of milliseconds.
    time: Duration,
    is_vouched: bool,
    period: u8,
    /// Whether a connect has failed to open, since the connect limit was last at rest.
    has_missed: bool,
    /// How many connects are under way. The word holds 15 bits.
    inside: u64,
}

impl State {
    fn unpack(word: u64) -> Self {
        let time = Duration::from_millis(word >> 25);
        let [is_vouched, has_missed] = [16, 15].map(|bit| word >> bit & 1 == 1);
        Self { time, is_vouched, period: (word >> 17) as u8, has_missed, inside: word & 0x7fff }
    }

    fn pack(self) -> u64 {
        let Self { time, is_vouched, period, has_missed, inside } = self;
        let flags = u64::from(is_vouched) << 16 | u64::from(has_missed) << 15;
        (time.as_millis() as u64) << 25 | u64::from(period) << 17 | flags | inside
    }

    fn is_vouched_at(self, now: Duration) -> bool {
        self.is_vouched && now < self.time + VOUCHED_TIME
    }
}

impl ConnectLimit<'_> {
    /// Admits one more connect. `None` if this node's share of the callers is inside.
    pub fn enter(&self, nodes: usize, now: Duration) -> Option<Ticket> {
        let width = connect_limit_width(nodes) as u64;
        let admit = |state: State| {
            let is_running = state.inside > 0 && now < state.time + CONNECT_LIMIT_PERIOD;
            if is_running || state.inside == 0 && state.is_vouched_at(now) {
                return (state.inside < width).then_some(State { inside: state.inside + 1, ..state });
            }
            let (period, has_missed) = (state.period.wrapping_add(1), state.has_missed && state.inside > 0);
            Some(State { time: now, is_vouched: false, period, has_missed, inside: 1 })
        };
        self.update(admit).map(|state| Ticket(state.period))
    }

    pub fn leave(&self, Ticket(period): Ticket) {
        self.update(|state| {
            let inside = state.inside.checked_sub(1).filter(|_| state.period == period)?;
            Some(State { inside, ..state })
        });
    }

    /// Says that the peer's host has just answered.
    pub fn vouch(&self, now: Duration) {
        self.update(|state| Some(State { time: now, is_vouched: true, ..state }));
    }

    /// Says that a connect has not opened.
    pub fn note_miss(&self) {
        self.update(|state| Some(State { has_missed: true, ..state }));
    }

    /// Whether some connects fail although one of this period has been answered.
    pub fn is_patchy(&self) -> bool {
        let state = State::unpack(self.0.load(Relaxed));
        state.has_missed && state.is_vouched
    }

    pub fn is_vouched(&self, now: Duration) -> bool {
        State::unpack(self.0.load(Relaxed)).is_vouched_at(now)
    }

    /// Returns the new state, if there is one.
    fn update(&self, change: impl Fn(State) -> Option<State>) -> Option<State> {
        let old = self.0.fetch_update(Relaxed, Relaxed, |word| change(State::unpack(word)).map(State::pack));
        change(State::unpack(old.ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::limits::{CALLERS, LEAST_CONNECT_LIMIT_WIDTH};

    const INSTANT: Duration = Duration::from_millis(1);

    fn crowd(word: &AtomicU64, now: Duration) -> Vec<Ticket> {
        std::iter::from_fn(|| ConnectLimit(word).enter(CALLERS, now)).take(9).collect()
    }

    #[test]
    fn one_that_leaves_makes_room_for_one() {
        let word = AtomicU64::new(0);
        let enter = || ConnectLimit(&word).enter(CALLERS / 3, 7 * INSTANT);
        let inside: Vec<_> = std::iter::from_fn(enter).take(9).collect();
        assert_eq!(inside.len(), 3);
        ConnectLimit(&word).leave(inside[0]);
        assert_eq!([enter().is_some(), enter().is_some()], [true, false]);
    }

    #[test]
    fn those_that_never_leave_block_it_for_one_period() {
        let word = AtomicU64::new(0);
        let stopped = crowd(&word, Duration::ZERO);
        assert_eq!(crowd(&word, CONNECT_LIMIT_PERIOD - INSTANT), []);
        assert_eq!(crowd(&word, CONNECT_LIMIT_PERIOD).len(), LEAST_CONNECT_LIMIT_WIDTH);
        ConnectLimit(&word).leave(stopped[0]);
        assert_eq!(crowd(&word, CONNECT_LIMIT_PERIOD), []);
    }

    #[test]
    fn those_that_vouch_keep_it_shut() {
        let word = AtomicU64::new(0);
        crowd(&word, Duration::ZERO);
        ConnectLimit(&word).vouch(CONNECT_LIMIT_PERIOD);
        assert_eq!(crowd(&word, 2 * CONNECT_LIMIT_PERIOD - INSTANT), []);
        let is_vouched = |after| ConnectLimit(&word).is_vouched(CONNECT_LIMIT_PERIOD + after);
        assert_eq!([VOUCHED_TIME - INSTANT, VOUCHED_TIME].map(is_vouched), [true, false]);
    }
}
