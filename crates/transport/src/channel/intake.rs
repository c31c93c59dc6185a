//! Taking in a flood of messages one at a time.
//!
//! A message that is taken in before its receive is posted is copied twice. So the engine may cut a pass short, and
//! the next pass goes on where that stopped.

use std::mem;

use super::Channels;
use crate::link::{Clock, Link};

#[derive(Default)]
pub(super) struct Intake {
    pub is_cut_short: bool,
    is_resumed: bool,
    /// Whether a resumed pass has handed out a frame since the last poll.
    is_flowing: bool,
}

impl Intake {
    #[inline]
    pub fn note_frame(&mut self) {
        self.is_flowing = self.is_resumed;
    }

    /// A poll for housekeeping leaves the frames alone if the caller is busy taking them.
    #[inline]
    pub fn begin_pass(&mut self, has_frames: bool) {
        self.is_cut_short &= mem::take(&mut self.is_flowing) && has_frames;
        self.is_resumed = false;
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Leaves all arrivals where they are until the next pass.
    #[inline]
    pub fn cut_pass_short(&mut self) {
        self.intake.is_cut_short = true;
    }

    /// Goes on with a pass that was cut short, which takes no poll. False if it has nothing left, or anything waits to be written.
    #[inline]
    pub fn resume_pass(&mut self) -> bool {
        self.intake.is_resumed = mem::take(&mut self.intake.is_cut_short)
            && (self.has_arrivals() || !self.turns.is_empty())
            && !self.has_backlog();
        self.intake.is_resumed
    }
}
