//! Testing the connections that a stalled wait depends on.
//!
//! Probes are datagrams, which may pass where a connection does not. A receiver finds that out when frames are
//! overdue. But none are while the sender holds them back behind another group's, or has yet to reach them in its
//! plan. So the waiter keeps one empty frame on its way, and the answers to its probes say whether that arrives.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::{Lane, Rank};

use crate::host::Host;
use crate::limits::{SILENCE, SILENCE_AFTER_RESET};
use crate::roster::Roster;
use crate::vigil::Pong;
use crate::wire::Frame;
use crate::{At, Fabric};

/// What the last answer said of a connection with frames on their way.
struct Reading {
    received: u32,
    arrivals: u64,
    at: Duration,
    /// For how long the peer has had no frame from anybody. While it has, these may only be waiting their turn.
    stuck_for: Duration,
}

#[derive(Default)]
pub(crate) struct Soundings {
    readings: FxHashMap<(Rank, usize), Reading>,
}

impl Soundings {
    /// Goes on testing one lane to `peer`, which has just answered. Returns whether it has been stuck for too long.
    pub fn sound<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        (peer, lane): (Rank, Lane),
        pong: &Pong,
    ) -> bool {
        let (key, received) = ((peer, lane as usize), pong.received[lane as usize]);
        if received == roster.channel_mut(peer).sent[lane as usize] {
            let nothing = host.nothing.clone();
            roster.send(host, peer, lane, Frame::Sounding, At(&nothing, 0), 0);
            self.readings.remove(&key);
        }
        // A peer that has not run for long answers before it reads, so one gap between answers is never enough.
        let stuck_for = match self.readings.get(&key).filter(|last| last.received == received) {
            Some(last) if last.arrivals == pong.arrivals => {
                last.stuck_for + (host.clock - last.at).min(SILENCE - SILENCE_AFTER_RESET)
            }
            Some(last) => last.stuck_for,
            None => Duration::ZERO,
        };
        self.readings.insert(key, Reading { received, arrivals: pong.arrivals, at: host.clock, stuck_for });
        host.job.timeouts && stuck_for >= SILENCE
    }
}
