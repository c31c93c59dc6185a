//! A stall counts against a link, and permits repairs, only while nothing else explains it. What is left of it is *calm*.
//!
//! A machine that has no processor for a few seconds stalls every link to it. Only its silence may condemn it, and repairs would be
//! waiting in front of its port when it wakes. But the link may be broken as well. So a silence puts off the verdict for only as long
//! as the promise allows, once the link has had [`LEAST_CALM`](super::limits::LEAST_CALM) in which to recover.
//!
//! A [busy port](super::port), slow answers and waits for a core show that the link is not cut. So they *excuse* a stall beyond that.

use std::time::Duration;

use super::limits::LINK_TIMEOUT;

/// The part of a stall that a silence explains.
#[derive(Clone, Copy, Default)]
pub(super) struct Explained {
    pub time: Duration,
    /// Whether the peer's node was silent at the last look.
    pub is_silent: bool,
}

impl Explained {
    /// Takes off the `stall`, which has just grown by `step`, what the peer's `silence` explains. A silence is noticed only
    /// after a while, so at first that is all of it.
    pub fn take_from(&mut self, stall: &mut Duration, step: Duration, silence: Option<Duration>) {
        let was_silent = std::mem::replace(&mut self.is_silent, silence.is_some());
        let Some(silence) = silence else { return };
        if silence >= LINK_TIMEOUT {
            // The node is condemned, and nothing is to wait for it any longer.
            *stall += std::mem::take(&mut self.time);
        } else {
            let part = if was_silent { step } else { silence }.min(*stall);
            (*stall, self.time) = (*stall - part, self.time + part);
        }
    }
}
