//! Which of a node's leaders send the messages of a round, and which receive them.
//!
//! Where a hop takes no longer than a send, a message arrives while the rank that sends to its source is still in the
//! kernel. So it goes to a rank that is free by then. With 7 peers and 4 leaders, and messages numbered as their senders do:
//!
//! ```text
//! leader 0    sends 3    receives 0, 1, 2, 3    receives 4
//! leader 1    sends 2    sends 6                receives 5
//! leader 2    sends 1    sends 5                receives 6
//! leader 3    sends 0    sends 4
//! ```
//!
//! See journal/free-receivers.md.

use crate::Machine;

/// How many short messages a rank receives in the time that it takes to send one.
const RECEIVES_PER_SEND: usize = 4;

/// The roles of a node's leaders in a round in which it sends one message to each peer, and gets one from each.
#[derive(Clone, Copy)]
pub(crate) struct Roster {
    leaders: usize,
    /// How many messages are sent before the last wave, and how many in it.
    earlier: usize,
    last: usize,
}

impl Roster {
    /// How many of a node's `locals` ranks are of use. A round lasts as long as its slowest message, so free ranks for only
    /// some of the peers would gain nothing.
    pub fn most_leaders(peers: usize, locals: usize) -> usize {
        if locals >= 2 * peers { 2 * peers } else { peers }
    }

    /// `None` if no leader is free during the last wave, or the free ones would have too much to receive.
    pub fn new(peers: usize, leaders: usize) -> Option<Self> {
        let last = peers % leaders;
        (last > 0 && peers < 2 * leaders && peers - last <= RECEIVES_PER_SEND * (leaders - last))
            .then_some(Self { leaders, earlier: peers - last, last })
    }

    /// What a round gains by a roster: about one receive.
    pub fn gain_ns(machine: &Machine) -> usize {
        machine.hop_ns / RECEIVES_PER_SEND
    }

    pub fn sender(self, message: usize) -> usize {
        self.leaders - 1 - message % self.leaders
    }

    pub fn receiver(self, message: usize) -> usize {
        message.checked_sub(self.earlier).unwrap_or(message % (self.leaders - self.last))
    }

    /// How many leaders receive. They are the first.
    pub fn receivers(self) -> usize {
        self.last.max(self.earlier.min(self.leaders - self.last))
    }
}
