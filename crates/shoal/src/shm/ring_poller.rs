//! The order in which a pass takes frames from a process's rings.
//!
//! It first takes one from each ring, and only then the bursts behind them. In a halo exchange those are the
//! neighbours' messages for the next step, and a pass that is cut short leaves them where they are until their receives
//! have been posted. Each pass starts after the ring where the last ended, so none is starved.

use super::limits::BURST_FRAMES;

/// How far a pass has come.
#[derive(Default)]
pub struct RingPoller {
    rings: usize,
    ring: usize,
    /// The frames taken in this visit to `ring`, and the most that may be.
    taken: usize,
    quota: usize,
    visits_left: usize,
    /// Whether the first round has found anything, and so is followed by a second.
    goes_again: bool,
}

impl RingPoller {
    /// Starts a pass. The number of rings never falls.
    #[inline]
    pub fn start(&mut self, rings: usize) {
        self.rings = rings;
        if self.taken > 0 {
            self.step();
        }
        (self.quota, self.visits_left, self.goes_again) = (1, rings, false);
    }

    /// The next frame of the pass, given a way to take one from a ring.
    #[inline(always)]
    pub fn next<T>(&mut self, mut pop: impl FnMut(usize) -> Option<T>) -> Option<T> {
        loop {
            if self.visits_left == 0 {
                std::mem::take(&mut self.goes_again).then_some(())?;
                (self.quota, self.visits_left) = (BURST_FRAMES, self.rings);
            }
            if self.taken < self.quota
                && let Some(frame) = pop(self.ring)
            {
                self.taken = self.taken.wrapping_add(1);
                self.goes_again = self.quota == 1;
                return Some(frame);
            }
            self.step();
            self.visits_left -= 1;
        }
    }

    /// Ends the pass early.
    #[inline]
    pub fn cut_short(&mut self) {
        (self.visits_left, self.goes_again) = (0, false);
    }

    /// Ends the visit to the ring of the frame that has just been taken.
    #[inline]
    pub fn leave_ring(&mut self) {
        if self.taken > 0 {
            self.taken = self.quota;
        }
    }

    /// The ring of the frame that has just been taken.
    #[inline(always)]
    pub fn last_ring(&self) -> Option<usize> {
        (self.taken > 0).then_some(self.ring)
    }

    #[inline(always)]
    fn step(&mut self) {
        let next = self.ring.wrapping_add(1);
        self.ring = if next == self.rings { 0 } else { next };
        self.taken = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rings that up to `most` frames come from, in a pass over three of which the middle one is empty.
    fn pass(ring_poller: &mut RingPoller, most: usize) -> Vec<usize> {
        ring_poller.start(3);
        let rings =
            std::iter::from_fn(|| ring_poller.next(|ring| (ring != 1).then_some(ring))).take(most).collect();
        ring_poller.cut_short();
        rings
    }

    #[test]
    fn every_ring_gives_a_frame_before_any_gives_a_burst() {
        let expected = [&[0, 2][..], &[0; BURST_FRAMES], &[2; BURST_FRAMES]].concat();
        assert_eq!(pass(&mut RingPoller::default(), usize::MAX), expected);
    }

    #[test]
    fn a_ring_that_is_left_gives_no_burst_and_the_others_do() {
        let (mut ring_poller, mut rings) = (RingPoller::default(), Vec::new());
        ring_poller.start(2);
        while let Some(ring) = ring_poller.next(Some) {
            rings.push(ring);
            if ring == 0 {
                ring_poller.leave_ring();
            }
        }
        assert_eq!(rings, [&[0, 1, 0][..], &[1; BURST_FRAMES]].concat());
    }

    #[test]
    fn passes_that_are_cut_short_starve_no_ring() {
        let mut ring_poller = RingPoller::default();
        assert_eq!([(); 4].map(|()| pass(&mut ring_poller, 1)).concat(), [0, 2, 0, 2]);
    }
}
