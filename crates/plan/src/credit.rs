//! Credit: a node says when each message may be sent to it, and so bounds the queue at its switch port.
//!
//! A node numbers all that it is to receive. It grants a message once the one a window before it has arrived. A rank
//! that does nothing else meanwhile looks [several windows](WIDEST_WINDOWS) back instead.

use crate::site::await_one;
use crate::{Rank, Space, Step};

/// How many windows may be on their way to a rank that does nothing but wait for them. The deeper queue keeps the link
/// busy while a sender is held up for a few milliseconds.
pub(crate) const WIDEST_WINDOWS: usize = 8;

/// The counter which shows that a message has been sent, or has arrived.
#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    pub local: usize,
    pub strand: usize,
    pub turn: usize,
}

impl Receipt {
    pub fn awaited(self) -> Step {
        await_one(self.local, self.strand, self.turn + 1)
    }

    pub fn paced(self) -> Step {
        Step::Pace { local: self.local, strand: self.strand, mark: self.turn + 1 }
    }
}

/// Lets a rank send its next message. `before` gives the one that lies so many windows earlier, if any does.
pub(crate) fn grant(to: Rank, tag: u8, before: impl Fn(usize) -> Option<Receipt>, steps: &mut Vec<Step>) {
    steps.extend(before(WIDEST_WINDOWS).map(Receipt::awaited));
    steps.extend(before(1).map(Receipt::paced));
    steps.push(Step::Send { to, tag, from: Space::Shared.at(0), bytes: 0 });
}

/// The other end of a [`grant`].
pub(crate) fn await_grant(from: Rank, tag: u8) -> Step {
    Step::Receive { from, tag, to: Space::Shared.at(0), bytes: 0 }
}
