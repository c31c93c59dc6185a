//! The datagrams that channels send beside their connections.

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
    /// The number of the frame that it holds.
    number: u32,
    sent_at: Duration,
    bytes: Vec<u8>,
}

impl World {
    /// Sends the datagram that holds a route's latest frame.
    pub fn send_datagram(&mut self, route: Route, bytes: &[u8], now: Duration) {
        let datagram =
            Datagram { route, number: self.latest_frame(route), sent_at: now, bytes: bytes.to_vec() };
        let lateness = self.hardware.datagram_delay * u32::from(self.rng.usize(..LATE_ONE_IN) == 0);
        self.post_within(lateness, route, bytes.len(), now, || {
            Happening::Datagram(Box::new(datagram.clone()))
        });
    }

    pub fn receive_datagram(&mut self, Datagram { route, number, sent_at, mut bytes }: Datagram) {
        let has_room = self.hosts[route.to].datagrams.len() < QUEUED_DATAGRAMS;
        if has_room && self.reaches(route.from, route.to) && !self.ended_before(route.from, sent_at) {
            self.tap_datagram(route, number, &mut bytes);
            self.hosts[route.to].datagrams.push_back(bytes);
            self.nudge(route.to, self.agenda.now());
        }
    }
}
