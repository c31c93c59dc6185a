//! Events on their way to the engine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_engine::wire::HEADER_BYTES;
use shoal_engine::{Event, Process};
use shoal_os::Region;

use super::Route;
use super::deframer::Frame;
use crate::emulation::{DelayLine, Port, now_ns};

enum Arrival {
    Frame(Route, Frame),
    Other(Event<Region>),
}

pub(super) struct Inbox {
    /// They go first, since a process that is slow with them is taken for failed.
    pub datagrams: VecDeque<Event<Region>>,
    ready: VecDeque<Arrival>,
    /// What comes over emulated links.
    delayed: DelayLine<Arrival>,
}

impl Inbox {
    pub fn new() -> Self {
        Self { datagrams: VecDeque::new(), ready: VecDeque::new(), delayed: DelayLine::new() }
    }

    pub fn push(&mut self, event: Event<Region>) {
        self.ready.push_back(Arrival::Other(event));
    }

    pub fn push_frame(&mut self, route: Route, frame: Frame) {
        let bytes = HEADER_BYTES + frame.header.length();
        match frame.stamp_ns {
            Some(stamp_ns) => {
                self.delayed.push(route.peer, stamp_ns, bytes, Arrival::Frame(route, frame.compacted()))
            }
            None => self.ready.push_back(Arrival::Frame(route, frame)),
        }
    }

    /// Adds news of a peer, behind its frames.
    pub fn push_news(&mut self, port: Option<&Port>, peer: Process, event: Event<Region>) {
        if port.is_some_and(|port| port.leads_to(peer)) {
            self.delayed.push_last(peer, Arrival::Other(event));
        } else {
            self.push(event);
        }
    }

    /// A frame's buffer goes back to the pool here, and is safe until the next read.
    pub fn pop(&mut self, port: Option<&Port>) -> Option<Event<Region>> {
        if let Some(datagram) = self.datagrams.pop_front() {
            return Some(datagram);
        }
        let arrival = self.ready.pop_front().or_else(|| {
            let port = port.filter(|_| !self.delayed.is_empty())?;
            self.delayed.pop(port, now_ns())
        })?;
        Some(match arrival {
            Arrival::Frame(Route { peer, lane }, Frame { header, buffer, offset, .. }) => {
                Event::Frame { from: peer, lane, header, payload: (Arc::unwrap_or_clone(buffer), offset) }
            }
            Arrival::Other(event) => event,
        })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty() && self.ready.is_empty() && self.delayed.is_empty()
    }

    pub fn next_due(&self) -> Option<Duration> {
        match (self.datagrams.is_empty() && self.ready.is_empty(), self.delayed.is_empty()) {
            (false, _) => Some(Duration::ZERO),
            (true, false) => self.delayed.next_due(now_ns()),
            (true, true) => None,
        }
    }

    pub fn forget(&mut self, peer: Process) {
        self.delayed.forget(peer);
    }
}
