//! Merging: the kernel packs a long run of short blocking sends into few packets.
//!
//! A blocking send is never held here: it is written before it returns. But a packet costs its sender and its receiver ten
//! times as much as a write that only joins one. So once [`RUN_FRAMES`] have gone to one peer with no pause, their connection
//! uses Nagle's algorithm (RFC 896). What is written while a short packet is unacknowledged then waits in the socket, as it
//! would behind a full congestion window.
//!
//! ```text
//! sender                                     receiver
//! 1 to 16 (MERGING)     ------------------>  reads them, and has its host acknowledge at once
//! 17 to 40 wait         <------------------  acknowledgement
//! 17 to 40 (MERGING)    ------------------>
//! ```
//!
//! So a frame is late by at most a round trip from when its receiver reads the one before. Any other frame, a pause or a pass
//! of progress ends the run, and what waits leaves then. journal/merged-sends.md has the measurements.

use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::Header;

use super::limits::{MERGED_FRAME_BYTES, RUN_FRAMES, RUN_GAP};
use super::state::Writing;
use super::{Channels, Route};
use crate::link::{Clock, Link, Span};

/// The short frames that the process has just written to one channel.
pub(super) struct Run {
    route: Route,
    frames: u32,
    /// When the last write returned. That of the first is not timed, so a lone message reads no clock.
    written_at: Option<Duration>,
}

#[inline]
pub(super) fn may_be_merged(route: Route, header: &Header) -> bool {
    route.lane == Lane::Small && header.length() <= MERGED_FRAME_BYTES && header.is_point_to_point()
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Sends a frame that [may be merged](may_be_merged).
    #[inline]
    pub(super) fn send_in_run(&mut self, route: Route, header: &Header, payload: Span) {
        self.make_way(route);
        let is_prompt = |run: &Run| run.written_at.is_none_or(|time| self.cx.clock.now() <= time + RUN_GAP);
        let earlier =
            self.run.as_ref().filter(|run| run.route == route && is_prompt(run)).map(|run| run.frames);
        if earlier.is_none() {
            self.end_run();
        }
        let frames = RUN_FRAMES.min(earlier.unwrap_or(0) + 1);
        let writing = if frames == RUN_FRAMES { Writing::Merged } else { Writing::Now };
        self.update_or_open(route, |channel, cx| channel.send(cx, header, payload, None, writing));
        self.run = Some(Run { route, frames, written_at: earlier.map(|_| self.cx.clock.now()) });
    }

    /// Lets go of what the kernel keeps for merging. It comes before any other write.
    #[inline]
    pub(super) fn end_run(&mut self) {
        if let Some(Run { route, frames: RUN_FRAMES, .. }) = self.run.take()
            && let Some(open) = self.channels.get_mut(&route).and_then(|channel| channel.connection.as_mut())
            && std::mem::take(&mut open.is_merging)
        {
            self.cx.link.merge_writes(&mut open.stream, false);
        }
    }
}
