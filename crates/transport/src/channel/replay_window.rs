//! Serial numbers, so that a listener answers no [trial](super::trial) twice.
//!
//! A process numbers its trials to each listener. They may overtake each other, so the listener keeps an *anti-replay
//! window* for each initiator, as IPsec does: the newest number, and which of those just before it have come.

/// Serial numbers wrap after so many bits.
pub(super) const SERIAL_BITS: u32 = 24;

#[derive(Default)]
pub(super) struct ReplayWindow {
    newest: u32,
    /// Bit `n` is set if `newest - n` has come.
    seen: u64,
}

impl ReplayWindow {
    /// Notes `serial`, and returns whether it is new. One that is older than the window counts as a replay.
    pub fn admit(&mut self, serial: u32) -> bool {
        const SPARE_BITS: u32 = u32::BITS - SERIAL_BITS;
        let lead = (serial.wrapping_sub(self.newest) << SPARE_BITS).cast_signed() >> SPARE_BITS;
        if lead > 0 {
            *self = Self { newest: serial, seen: self.seen.unbounded_shl(lead.unsigned_abs()) | 1 };
            return true;
        }
        let new_bit = 1u64.unbounded_shl(lead.unsigned_abs()) & !self.seen;
        self.seen |= new_bit;
        new_bit != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_in_the_window_is_admitted_once_also_where_they_wrap() {
        for start in [0, (1 << SERIAL_BITS) - 50] {
            let mut window = ReplayWindow { newest: start, seen: 0 };
            let mut offsets = vec![0, 0, 2, 1, 2, 1, 0, 100, 36, 37, 37, 99, 100];
            offsets.retain(|offset| window.admit((start + offset) % (1 << SERIAL_BITS)));
            assert_eq!(offsets, [0, 2, 1, 100, 37, 99]);
        }
    }
}
