//! How a node's processes take turns to dial the same peer.
//!
//! If every process of a large job dialled one at once, most would find its kernel's queue full and try again every
//! second, and those packets could crowd out the probes by which it shows that it lives. So each node has only a few
//! dials to any one peer under way, and the rest wait without sending anything.
//!
//! A turnstile is one shared word: when its period ends, and how many have entered in it and not left. Each period
//! starts empty, so a process that stops inside holds nobody up for long. Nothing else depends on the word.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::limits::{CALLERS, LEAST_TURNSTILE_WIDTH, TURNSTILE_PERIOD_MS};

const COUNT_BITS: u32 = 16;

pub(super) struct Turnstile<'a>(pub &'a AtomicU64);

/// The period in which a dial entered, by its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    until_ms: u64,
}

impl Turnstile<'_> {
    /// `None` if this node's share of the callers is inside.
    pub fn enter(&self, nodes: usize, now_ms: u64) -> Option<Ticket> {
        let width = (CALLERS / nodes).max(LEAST_TURNSTILE_WIDTH) as u64;
        let admit = |word| match split(word) {
            (ticket, inside) if inside > 0 && now_ms < ticket.until_ms => {
                (inside < width).then_some(word + 1)
            }
            _ => Some((now_ms + TURNSTILE_PERIOD_MS) << COUNT_BITS | 1),
        };
        self.0.fetch_update(Relaxed, Relaxed, admit).ok().and_then(admit).map(|word| split(word).0)
    }

    pub fn leave(&self, ticket: Ticket) {
        let release = |word| matches!(split(word), (period, 1..) if period == ticket).then(|| word - 1);
        let _ = self.0.fetch_update(Relaxed, Relaxed, release);
    }
}

fn split(word: u64) -> (Ticket, u64) {
    (Ticket { until_ms: word >> COUNT_BITS }, word % (1 << COUNT_BITS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_leaves_makes_room_for_one() {
        let word = AtomicU64::new(0);
        let enter = || Turnstile(&word).enter(CALLERS / 3, 7);
        let inside: Vec<_> = std::iter::from_fn(enter).take(9).collect();
        assert_eq!(inside.len(), 3);
        Turnstile(&word).leave(inside[0]);
        assert_eq!([enter().is_some(), enter().is_some()], [true, false]);
    }

    #[test]
    fn those_that_never_leave_block_it_for_one_period() {
        let word = AtomicU64::new(0);
        let crowd = |now_ms| std::iter::from_fn(|| Turnstile(&word).enter(CALLERS, now_ms)).take(9).collect();
        let stopped: Vec<_> = crowd(0);
        assert_eq!(crowd(TURNSTILE_PERIOD_MS - 1), []);
        assert_eq!(crowd(TURNSTILE_PERIOD_MS).len(), LEAST_TURNSTILE_WIDTH);
        Turnstile(&word).leave(stopped[0]);
        assert_eq!(crowd(TURNSTILE_PERIOD_MS), []);
    }
}
