//! The datagrams that channels send beside their connections.

use std::ops::Range;
use std::time::Duration;

use super::network::Route;
use super::world::{Happening, World};

/// How many datagrams a socket holds.
const QUEUED_DATAGRAMS: usize = 256;

/// One in this many may be as late as a control packet. If all were, channels would give them up.
const LATE_ONE_IN: usize = 16;

#[derive(Clone)]
pub struct Datagram {
    route: Route,
    /// The numbers of the frames that it holds.
    numbers: Range<u32>,
    sent_at: Duration,
    bytes: Vec<u8>,
}

impl World {
    /// Sends the datagram that holds a route's latest frames.
    pub fn send_datagram(&mut self, route: Route, bytes: &[u8], now: Duration) {
        self.send_datagram_of(route, self.latest_frames(route, bytes.len()), bytes, now);
    }

    /// Sends a datagram that holds the route's frames with these `numbers`, and perhaps others.
    pub fn send_datagram_of(&mut self, route: Route, numbers: Range<u32>, bytes: &[u8], now: Duration) {
        let datagram = Datagram { route, numbers, sent_at: now, bytes: bytes.to_vec() };
        let lateness = self.hardware.datagram_delay * u32::from(self.rng.usize(..LATE_ONE_IN) == 0);
        let at = now + self.hardware.lane_delays[route.lane as usize];
        self.post_within(lateness, route, bytes.len(), at, || {
            Happening::Datagram(Box::new(datagram.clone()))
        });
    }

    pub fn receive_datagram(&mut self, Datagram { route, numbers, sent_at, mut bytes }: Datagram) {
        let has_room = self.hosts[route.to].datagrams.len() < QUEUED_DATAGRAMS;
        if has_room && self.reaches(route.from, route.to) && !self.ended_before(route.from, sent_at) {
            self.tap_datagram(route, numbers, &mut bytes);
            self.hosts[route.to].datagrams.push_back(bytes);
            self.nudge(route.to, self.agenda.now());
        }
    }
}
