//! What a rank owes its node's link.
//!
//! A bulk frame is booked before it is written, at its full length. It may then be compressed, and a booking cannot be
//! taken back. So the difference is kept here, and taken off whatever is booked next.

use super::limits::{FRAMING_BYTES, MOST_SHRINKING};

#[derive(Default)]
pub(super) struct Ledger {
    /// What has been sent to other nodes, less what has been booked.
    unbooked_bytes: isize,
    /// The full length of a bulk frame that has been booked and not yet sent.
    coming_bytes: usize,
    /// Fading sums of the latest bulk frames' full lengths, and of what compression took off them.
    full_bytes: usize,
    saved_bytes: usize,
}

impl Ledger {
    /// A frame has left with `bytes` of payload on the wire.
    #[inline(always)]
    pub fn note_sent(&mut self, bytes: usize) {
        self.unbooked_bytes += (bytes + FRAMING_BYTES) as isize;
        if self.coming_bytes > 0 {
            let full_bytes = std::mem::take(&mut self.coming_bytes);
            self.full_bytes = self.full_bytes * 7 / 8 + full_bytes;
            self.saved_bytes = self.saved_bytes * 7 / 8 + full_bytes.saturating_sub(bytes);
        }
    }

    pub fn has_debt(&self) -> bool {
        self.unbooked_bytes > 0
    }

    /// How many bytes to book now, for what has been sent and for a bulk frame of `coming_bytes`.
    pub fn settle(&mut self, coming_bytes: usize) -> usize {
        let bytes = coming_bytes.saturating_add_signed(self.unbooked_bytes);
        self.unbooked_bytes -= bytes as isize;
        self.coming_bytes = coming_bytes;
        bytes
    }

    /// What is likely to be left of `amount`, which is in proportion to a bulk frame's length, once that is compressed.
    pub fn shrunk(&self, amount: u64) -> u64 {
        let saved = amount * self.saved_bytes as u64 / self.full_bytes.max(1) as u64;
        (amount - saved).max(amount / MOST_SHRINKING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 100 frames of 26,000 bytes that take `wire_bytes` each, with idle passes between them. Returns all that was booked.
    fn booked_for(ledger: &mut Ledger, wire_bytes: usize) -> usize {
        let mut booked_bytes = 0;
        for _ in 0..100 {
            booked_bytes += ledger.settle(0) + ledger.settle(26_000);
            ledger.note_sent(wire_bytes);
            booked_bytes += ledger.settle(0);
        }
        booked_bytes
    }

    #[test]
    fn frames_that_do_not_shrink_are_booked_whole() {
        let mut ledger = Ledger::default();
        assert_eq!(booked_for(&mut ledger, 26_000), 100 * (26_000 + FRAMING_BYTES));
        assert_eq!(ledger.shrunk(1000), 1000);
    }

    #[test]
    fn compressed_frames_are_booked_for_what_crosses_the_link() {
        let mut ledger = Ledger::default();
        assert_eq!(booked_for(&mut ledger, 13_000), 99 * (13_000 + FRAMING_BYTES) + 26_000);
        assert!((499..=501).contains(&ledger.shrunk(1000)));
    }
}
