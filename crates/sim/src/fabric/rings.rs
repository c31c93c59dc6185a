//! Frames within a node. Nothing can cut or damage a ring, but it fills up if its receiver does not read.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_wire::{HEADER_BYTES, Header, Process};

use super::network::Route;
use super::world::{Happening, NODE_LATENCY, World};

pub struct Frame {
    pub header: Header,
    pub payload: Vec<u8>,
}

impl Frame {
    fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

/// One direction of one lane between two processes of a node.
#[derive(Default)]
pub struct Ring {
    /// Still in the sending process, which has to run to move them on.
    backlog: VecDeque<Frame>,
    /// Not yet in the receiver's sight, with the times at which they were written.
    written: VecDeque<(Duration, Frame)>,
    /// Of the frames that have left the sender and that the receiver has not read.
    unread_bytes: usize,
}

impl World {
    pub fn send_in_node(&mut self, route: Route, frame: Frame) {
        self.ring(route).backlog.push_back(frame);
        self.flush(route);
    }

    /// Moves queued frames into the ring while there is room.
    pub fn flush(&mut self, route: Route) {
        let (ring, host) = (self.rings.entry(route).or_default(), &mut self.hosts[route.from]);
        while ring.unread_bytes < self.hardware.connection_bytes
            && let Some(frame) = ring.backlog.pop_front()
        {
            ring.unread_bytes += frame.bytes();
            ring.written.push_back((host.clock, frame));
            self.agenda.add(host.clock + NODE_LATENCY, Happening::Arrival(route));
        }
        _ = if ring.backlog.is_empty() {
            host.backlogged.remove(&route)
        } else {
            host.backlogged.insert(route)
        };
    }

    /// The oldest frame comes into sight, if its sender lived to write it. The ring of a process that has ended just fills up.
    pub fn arrive(&mut self, route: Route) {
        let (written_at, frame) = self.ring(route).written.pop_front().expect("each frame arrives once");
        if !self.ended_before(route.from, written_at) && self.hosts[route.to].ended_at.is_none() {
            self.hosts[route.to].inbox.push_back((route, frame));
            self.nudge(route.to, self.agenda.now());
        }
    }

    /// The receiver has read a frame, which makes room for the sender.
    pub fn consume(&mut self, route: Route, frame: &Frame) {
        let ring = self.ring(route);
        ring.unread_bytes -= frame.bytes();
        if !ring.backlog.is_empty() {
            self.nudge(route.from, self.hosts[route.to].clock);
        }
    }

    /// What is in a ring cannot be taken back.
    pub fn drop_backlog(&mut self, from: Process, to: Process) {
        let is_kept = |route: &Route| {
            if route.to == to {
                self.rings.entry(*route).or_default().backlog.clear();
            }
            route.to != to
        };
        self.hosts[from].backlogged.retain(is_kept);
    }

    fn ring(&mut self, route: Route) -> &mut Ring {
        self.rings.entry(route).or_default()
    }
}
