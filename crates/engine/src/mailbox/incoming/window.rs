//! Pacing what a receiver tells a crowd.
//!
//! Credit or an ask for a sender that has no connection waits in the fabric, in a queue of its own. A receiver can
//! produce tens of thousands far faster than they are dialled, so beyond a few it only remembers that they are due.

use std::time::Duration;

use shoal_plan::{Lane, Rank};

use crate::Fabric;
use crate::host::Host;
use crate::limits::{WINDOW_PATIENCE, WINDOW_SENDERS};
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver};

/// The senders for whom a frame was queued, and when.
#[derive(Default)]
pub(super) struct Window(Vec<(Rank, Duration)>);

impl Window {
    /// Those that cannot be reached make way in time, so they hold up nobody for long.
    pub fn has_room<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) -> bool {
        if self.0.len() >= WINDOW_SENDERS {
            self.0.retain(|&(to, since)| {
                host.clock < since + WINDOW_PATIENCE && roster.is_congested(host, to, Lane::Small)
            });
        }
        self.0.len() < WINDOW_SENDERS
    }

    pub fn tell<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        to: Rank,
        frame: FromReceiver,
    ) {
        roster.tell(host, to, Frame::Receiver(frame));
        if roster.size() > WINDOW_SENDERS
            && roster.is_congested(host, to, Lane::Small)
            && self.has_room(host, roster)
        {
            self.0.push((to, host.clock));
        }
    }
}
