//! How far a stream's bytes have come. libfabric does not say, so this makes the [`Receipt`] that TCP would give.
//!
//! Each message says how much its sender has received. Where that is not enough, a *query* goes by TCP:
//!
//! | Then | The receipt shows |
//! |---|---|
//! | The answer counts more bytes | Progress |
//! | The peer's host takes the query, and no answer comes | A shut window, as for any peer that is paused |
//! | The answer counts no more bytes, or the peer's own do not arrive | Silence, so the channel looks for a detour |
//! | The query does not arrive | Silence |

use std::time::Duration;

use super::limits::ANSWER_TIME;
use super::note::Counts;
use crate::link::Receipt;

#[derive(Default)]
pub struct Receipts {
    pub counts: Counts,
    /// Whether a write waits for the path. What it holds is as undelivered as what has left.
    pub is_blocked: bool,
    /// How much the peer is known to have received.
    confirmed: u64,
    /// When the oldest query without an answer left.
    asked_at: Option<Duration>,
    /// An answer that no receipt has used yet.
    answer: Option<Counts>,
    /// Whether the last answer showed no progress. A late answer then passes for no pause, or a slow peer could hide a broken path.
    is_stuck: bool,
    /// What the peer had written by its last note, and what had come by then.
    last_note: Counts,
}

impl Receipts {
    /// What a note tells the peer.
    pub fn report(&self) -> Counts {
        Counts { written: self.counts.written + u64::from(self.is_blocked), ..self.counts }
    }

    /// A message has come, whose sender had received so many `bytes`.
    #[inline]
    pub fn confirm(&mut self, bytes: u64) {
        if bytes > self.confirmed {
            (self.confirmed, self.is_stuck) = (bytes.min(self.counts.written), false);
        }
    }

    /// Whether the peer is known to have so many bytes.
    #[inline]
    pub fn is_confirmed(&self, bytes: u64) -> bool {
        self.confirmed >= bytes
    }

    /// Whether the peer's last note told of bytes on their way, and none has come since.
    pub fn is_starved(&self) -> bool {
        self.last_note.written > self.counts.received && self.last_note.received == self.counts.received
    }

    pub fn note_query(&mut self, theirs: Counts) {
        self.last_note = Counts { written: theirs.written, received: self.counts.received };
    }

    pub fn note_answer(&mut self, theirs: Counts) {
        self.note_query(theirs);
        (self.answer, self.asked_at) = (Some(theirs), None);
    }

    /// Takes the receipt of the TCP connection. Unless the result shows all as delivered, the caller must send a query.
    pub fn receipt(&mut self, tcp: Receipt, now: Duration) -> Receipt {
        if let Some(answer) = self.answer.take() {
            // The channel needs the peer's acknowledgements too, so one direction counts only while the other works.
            self.is_stuck = self.undelivered_bytes() > 0;
            if !self.is_starved() {
                self.confirm(answer.received);
            }
        }
        let undelivered_bytes = self.undelivered_bytes();
        if undelivered_bytes == 0 {
            return Receipt::default();
        }
        let is_unanswered = now >= *self.asked_at.get_or_insert(now) + ANSWER_TIME && !self.is_stuck;
        let host_heard = if tcp.undelivered_bytes == 0 { Some(Duration::ZERO) } else { tcp.zero_window_age };
        Receipt {
            undelivered_bytes,
            zero_window_age: host_heard.filter(|_| is_unanswered),
            resent_packets: 0,
        }
    }

    /// The hello, which went by TCP, counts as one such byte until a message has passed in either direction.
    pub fn undelivered_bytes(&self) -> usize {
        let is_untried = self.counts.received + self.confirmed == 0;
        ((self.report().written - self.confirmed) as usize).max(is_untried.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::limits::TICK;

    /// A stream that has worked, and has since written 100 bytes and asked about them.
    fn asking() -> Receipts {
        let mut receipts = Receipts { counts: Counts { written: 116, received: 16 }, ..Receipts::default() };
        receipts.confirm(16);
        assert_eq!(look(&mut receipts, 0), (100, false));
        receipts
    }

    /// The undelivered bytes at a tick, and whether the peer passes for paused.
    fn look(receipts: &mut Receipts, tick: u32) -> (usize, bool) {
        let receipt = receipts.receipt(Receipt::default(), tick * TICK);
        (receipt.undelivered_bytes, receipt.zero_window_age.is_some())
    }

    #[test]
    fn a_peer_is_paused_only_while_its_host_takes_the_queries() {
        let mut receipts = asking();
        assert_eq!(look(&mut receipts, 1), (100, true));
        let cut = Receipt { undelivered_bytes: 1, ..Receipt::default() };
        assert_eq!(receipts.receipt(cut, 2 * TICK).zero_window_age, None);
    }

    #[test]
    fn a_peer_that_lacks_bytes_cannot_pass_for_paused_by_answering_late() {
        let mut receipts = asking();
        receipts.note_answer(Counts { written: 16, received: 16 });
        assert_eq!([1, 9].map(|tick| look(&mut receipts, tick)), [(100, false); 2]);
    }

    #[test]
    fn bytes_count_as_delivered_only_once_the_peers_own_arrive() {
        let mut receipts = asking();
        receipts.note_answer(Counts { written: 80, received: 116 });
        assert_eq!(look(&mut receipts, 1), (100, false));
        receipts.note_answer(Counts { written: 80, received: 116 });
        receipts.counts.received = 80;
        assert_eq!(look(&mut receipts, 2), (0, false));
    }
}
