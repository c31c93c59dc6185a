//! One node on its own virtual time: its cores, the counters in its rooms, and its link.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_engine::Counter;
use shoal_plan::{Layout, Machine};

use super::link::{Link, Packet, flight};
use super::port::Arrival;
use crate::fabric::Agenda;

pub enum Happening {
    /// A local rank gets a turn, unless it has had one since this was planned.
    Turn(usize),
    /// A packet has been written to a socket.
    Written(Packet),
    /// It has passed the interface.
    Queued(Packet),
    /// The link is free for the next packet to leave.
    LinkFree,
    /// A packet from another node reaches the switch's queue for this one.
    Switched(Packet),
    /// Something has arrived for a local rank.
    Arrived(usize, Box<Arrival>),
}

/// The core of one rank.
#[derive(Default)]
pub struct Core {
    /// Its own time, which runs ahead of the agenda's by the work of its latest turn.
    pub clock: Duration,
    next_turn: Option<Duration>,
    pub inbox: VecDeque<Box<Arrival>>,
}

/// A counter. Its writer's clock runs ahead, so others go on seeing the old value for a while.
#[derive(Clone, Default)]
struct Line {
    old: Counter,
    new: Counter,
    visible_at: Duration,
    /// A bit for each local rank that waits for the next value, modulo 64.
    watchers: u64,
}

pub struct Node {
    pub layout: Arc<Layout>,
    pub machine: Machine,
    pub agenda: Agenda<Happening>,
    pub cores: Vec<Core>,
    /// The packets that have left, and when each will reach the switch.
    pub departed: Vec<(Duration, Packet)>,
    /// The payload that its ranks have read on the bulk lane.
    pub bulk_bytes: usize,
    link: Link,
    lines: Vec<Line>,
}

impl Node {
    pub fn new(layout: Arc<Layout>, machine: Machine, locals: usize) -> Self {
        let cores = (0..locals).map(|_| Core::default()).collect();
        let (agenda, link) = (Agenda::new(), Link::new(machine));
        Self { layout, machine, agenda, cores, departed: Vec::new(), bulk_bytes: 0, link, lines: Vec::new() }
    }

    /// Lets time pass until it is some local rank's turn, but not beyond `limit`.
    pub fn next_turn(&mut self, limit: Duration) -> Option<usize> {
        loop {
            let (happening, now) = (self.agenda.next(limit)?, self.agenda.now());
            match happening {
                Happening::Turn(local) => {
                    let core = &mut self.cores[local];
                    if core.next_turn.take_if(|planned| *planned == now).is_some() {
                        core.clock = core.clock.max(now);
                        return Some(local);
                    }
                }
                Happening::Written(packet) => {
                    self.agenda.add(self.link.pass_interface(&packet, now), Happening::Queued(packet));
                }
                Happening::Queued(packet) => {
                    if self.link.enqueue(packet) {
                        self.depart(now);
                    }
                }
                Happening::LinkFree => self.depart(now),
                Happening::Switched(packet) => {
                    let whole_at = self.link.enter(&packet, now);
                    if let Some(arrival) = packet.arrival {
                        self.agenda
                            .add(whole_at, Happening::Arrived(self.layout.local_of(packet.to), arrival));
                    }
                }
                Happening::Arrived(local, arrival) => {
                    self.cores[local].inbox.push_back(arrival);
                    self.wake(local, now);
                }
            }
        }
    }

    /// Gives a local rank a turn at `at`, unless it has an earlier one.
    pub fn wake(&mut self, local: usize, at: Duration) {
        let core = &mut self.cores[local];
        let at = at.max(core.clock).max(self.agenda.now());
        if core.next_turn.is_none_or(|planned| at < planned) {
            core.next_turn = Some(at);
            self.agenda.add(at, Happening::Turn(local));
        }
    }

    /// Sets aside `count` counters, and returns the number of the first.
    pub fn add_lines(&mut self, count: usize) -> usize {
        let first = self.lines.len();
        self.lines.resize(first + count, Line::default());
        first
    }

    /// Raises a counter, and wakes those who watch it.
    pub fn signal(&mut self, line: usize, counter: Counter, visible_at: Duration) {
        let line = &mut self.lines[line];
        if line.visible_at <= self.agenda.now() {
            line.old = line.new;
        }
        (line.new, line.visible_at) = (counter, visible_at);
        let mut watchers = std::mem::take(&mut line.watchers);
        while watchers != 0 {
            for local in (watchers.trailing_zeros() as usize..self.cores.len()).step_by(64) {
                self.wake(local, visible_at);
            }
            watchers &= watchers - 1;
        }
    }

    pub fn observe(&self, line: usize, at: Duration) -> Counter {
        let line = &self.lines[line];
        if at < line.visible_at { line.old } else { line.new }
    }

    /// Wakes a local rank when a counter has changed from what it saw at `seen_at`.
    pub fn watch(&mut self, local: usize, line: usize, seen_at: Duration) {
        let line = &mut self.lines[line];
        line.watchers |= 1 << (local % 64);
        let visible_at = line.visible_at;
        if seen_at < visible_at {
            self.wake(local, visible_at);
        }
    }

    fn depart(&mut self, now: Duration) {
        if let Some((packet, length)) = self.link.depart() {
            self.departed.push((now + flight(&self.machine), packet));
            self.agenda.add(now + length, Happening::LinkFree);
        }
    }
}
