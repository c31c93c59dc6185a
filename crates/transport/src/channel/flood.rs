//! Floods of messages: coalescing them at the sender, and taking them in one at a time at the receiver.
//!
//! A write costs as much as twenty short sends without one. So once a process has sent many short frames to one peer
//! with no pause, further ones wait in the outbox, and leave together. They leave when there are enough of them, with
//! the next frame that ends the *burst*, or at the next poll. The service thread makes that if the caller does not.
//! After a long burst, the next on that channel is coalesced almost from its start.
//!
//! A message that is taken in before its receive is posted is copied twice. So the engine may cut a pass short, and
//! the next pass goes on where that stopped.

use std::mem;
use std::time::Duration;

use shoal_wire::Header;

use super::limits::{
    BURST_FRAMES, BURST_GAP, COALESCED_BYTES, COALESCED_FRAME_BYTES, COALESCED_GAP, FLOOD_BURST_FRAMES,
};
use super::record::PREFIX_BYTES;
use super::{Channels, Route};
use crate::link::{Clock, Link, Span};

/// When a frame that is being sent goes to the socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Writing {
    Now,
    /// With those that follow it, when the channel is next flushed.
    Later,
}

/// The short messages that have been sent in a row on one channel.
#[derive(Default)]
pub(super) struct Burst {
    route: Option<Route>,
    frames: usize,
    /// The records that wait for the next write.
    kept_bytes: usize,
    /// The last channel that had a flood, unless it has had a short burst since.
    flooded: Option<Route>,
    /// When the last send returned. The clock is read only from the second on.
    sent_at: Duration,
}

impl Burst {
    pub fn is_coalescing(&self) -> bool {
        self.frames > if self.flooded == self.route { FLOOD_BURST_FRAMES } else { BURST_FRAMES }
    }

    /// Ends the burst, and returns its channel if frames may be waiting there.
    #[inline]
    fn end(&mut self) -> Option<Route> {
        let waiting = self.route.filter(|_| self.is_coalescing());
        if self.frames > 2 * BURST_FRAMES {
            self.flooded = self.route;
        } else if self.flooded == self.route && (1..=BURST_FRAMES).contains(&self.frames) {
            self.flooded = None;
        }
        (self.frames, self.kept_bytes) = (0, 0);
        waiting
    }

    #[inline]
    pub fn note_sent(&mut self, clock: &impl Clock) {
        if self.frames > 1 {
            self.sent_at = clock.now();
        }
    }
}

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

    /// Keeps a frame for a later write if it continues a long burst, and returns whether it did.
    #[inline]
    pub(super) fn try_coalesce(&mut self, route: Route, header: &Header, payload: Span) -> bool {
        let is_short = payload.bytes <= COALESCED_FRAME_BYTES && header.is_eager();
        let gap = if self.burst.is_coalescing() { COALESCED_GAP } else { BURST_GAP };
        let has_paused = || self.burst.frames > 1 && self.cx.clock.now() > self.burst.sent_at + gap;
        if !is_short || self.burst.route != Some(route) || has_paused() {
            self.end_burst();
        }
        self.burst.route = Some(route);
        self.burst.frames += usize::from(is_short);
        if !self.burst.is_coalescing() {
            return false;
        }
        self.burst.kept_bytes += PREFIX_BYTES + payload.bytes;
        let is_enough = self.burst.kept_bytes >= COALESCED_BYTES;
        if is_enough {
            self.burst.kept_bytes = 0;
        }
        let kept = self.update(route, |channel, cx| {
            channel.send(cx, header, payload, None, Writing::Later);
            if is_enough {
                channel.flush(cx);
            }
        });
        kept.is_some()
    }

    /// Writes what the burst has kept.
    #[inline]
    pub(super) fn end_burst(&mut self) {
        if let Some(route) = self.burst.end() {
            self.write_out(route);
        }
    }

    /// Writes the frames that a channel has kept for one write.
    pub(super) fn write_out(&mut self, route: Route) {
        self.update(route, |channel, cx| {
            channel.flush(cx);
            channel.watch(cx);
        });
    }
}
