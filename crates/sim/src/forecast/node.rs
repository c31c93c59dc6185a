//! One node on its own virtual time: its cores, the counters in its rooms, and its link.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_plan::Layout;
use shoal_wire::Counter;

use super::hardware::SHAPER_TIMER;
use super::link::{Link, Packet, Way};
use super::{Hardware, Network};
use crate::fabric::Agenda;

const PAGE_LINES: usize = 1024;

pub enum Happening {
    /// A local rank gets a turn, unless it has had one since this was planned.
    Turn(usize),
    /// A packet has been written to a socket.
    Written(Box<Packet>),
    /// The link's rate allows the next packet to leave, unless that has been planned anew.
    LinkFree,
    /// A packet has passed the interface.
    Passed(Way, Box<Packet>),
    /// A packet from another node reaches the switch's queue for this one.
    Switched(Box<Packet>),
    /// It has come through that queue.
    Entered(Box<Packet>),
    /// A local rank has sent something to another.
    Arrived(Box<Packet>),
}

/// The core of one rank.
#[derive(Default)]
pub struct Core {
    /// Its own time, which runs ahead of the agenda's by the work of its latest turn.
    pub clock: Duration,
    next_turn: Option<Duration>,
    /// By lane.
    pub inbox: [VecDeque<Box<Packet>>; 2],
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

fn line_in(pages: &mut [Vec<Line>], line: usize) -> &mut Line {
    let page = &mut pages[line / PAGE_LINES];
    page.resize_with(PAGE_LINES, Line::default);
    &mut page[line % PAGE_LINES]
}

pub struct Node {
    pub layout: Arc<Layout>,
    pub hardware: Hardware,
    pub agenda: Agenda<Happening>,
    pub cores: Vec<Core>,
    /// The packets that have left, and when each will reach the switch.
    pub departed: Vec<(Duration, Box<Packet>)>,
    /// The payload that its ranks have read on the bulk lane.
    pub bulk_bytes: usize,
    /// The ranks' own book of what they have given the link.
    pub link_book: crate::fabric::LinkBook,
    link: Link,
    link_free_at: Option<Duration>,
    is_interface_busy: bool,
    /// The local rank that wrote last, on whose core the kernel sets its timers.
    last_writer: usize,
    /// The counters, in pages that are empty until they are used. Most never are.
    pages: Vec<Vec<Line>>,
}

impl Node {
    pub fn new(layout: Arc<Layout>, hardware: Hardware, locals: usize) -> Self {
        Self {
            layout,
            hardware,
            agenda: Agenda::new(),
            cores: (0..locals).map(|_| Core::default()).collect(),
            departed: Vec::new(),
            bulk_bytes: 0,
            link_book: Default::default(),
            link: Link::new(hardware),
            link_free_at: None,
            is_interface_busy: false,
            last_writer: 0,
            pages: Vec::new(),
        }
    }

    /// Lets time pass until it is some local rank's turn, but not beyond `limit`.
    pub fn next_turn(&mut self, limit: Duration) -> Option<usize> {
        loop {
            let (happening, now) = (self.agenda.next(limit)?, self.agenda.now());
            match happening {
                Happening::Turn(local) => {
                    let core = &mut self.cores[local];
                    if core.next_turn.take_if(|planned| *planned == now).is_none() {
                        continue;
                    }
                    if core.clock <= now {
                        core.clock = now;
                        return Some(local);
                    }
                    // It has been interrupted meanwhile.
                    self.wake(local, now);
                }
                Happening::Written(packet) => {
                    self.last_writer = self.layout.local_of(packet.from);
                    self.send(packet, now);
                }
                Happening::LinkFree => {
                    if self.link_free_at.take_if(|planned| *planned == now).is_some() {
                        if self.hardware.network == Network::Testbed {
                            self.interrupt(self.last_writer, SHAPER_TIMER);
                        }
                        self.release(now);
                    }
                }
                Happening::Passed(way, packet) => {
                    self.is_interface_busy = false;
                    match way {
                        Way::Out => self.departed.push((now + self.hardware.latency, packet)),
                        Way::In => self.take_in(packet, now),
                    }
                    self.serve(now);
                }
                Happening::Switched(packet) => {
                    self.agenda.add(self.link.enter(&packet, now), Happening::Entered(packet));
                }
                Happening::Entered(packet) => {
                    self.link.receive(packet);
                    self.serve(now);
                }
                Happening::Arrived(packet) => self.deliver(packet, now),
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
        let first = self.pages.len() * PAGE_LINES;
        self.pages.resize((first + count).div_ceil(PAGE_LINES), Vec::new());
        first
    }

    /// Raises a counter, and wakes those who watch it.
    pub fn signal(&mut self, line: usize, counter: Counter, visible_at: Duration) {
        let line = line_in(&mut self.pages, line);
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
        let Some(line) = self.pages[line / PAGE_LINES].get(line % PAGE_LINES) else {
            return Counter::default();
        };
        if at < line.visible_at { line.old } else { line.new }
    }

    /// Wakes a local rank when a counter has changed from what it saw at `seen_at`.
    pub fn watch(&mut self, local: usize, line: usize, seen_at: Duration) {
        let line = line_in(&mut self.pages, line);
        line.watchers |= 1 << (local % 64);
        let visible_at = line.visible_at;
        if seen_at < visible_at {
            self.wake(local, visible_at);
        }
    }

    fn send(&mut self, packet: Box<Packet>, now: Duration) {
        self.link.enqueue(packet);
        self.release(now);
    }

    fn release(&mut self, now: Duration) {
        let due = self.link.release(now);
        if std::mem::replace(&mut self.link_free_at, due) != due {
            due.into_iter().for_each(|due| self.agenda.add(due, Happening::LinkFree));
        }
        self.serve(now);
    }

    fn serve(&mut self, now: Duration) {
        if !self.is_interface_busy
            && let Some((way, packet, time)) = self.link.serve()
        {
            self.is_interface_busy = true;
            self.agenda.add(now + time, Happening::Passed(way, packet));
        }
    }

    /// What TCP does with a packet from another node.
    fn take_in(&mut self, packet: Box<Packet>, now: Duration) {
        self.interrupt(self.layout.local_of(packet.to), self.hardware.stack_time(packet.is_first));
        if let Some(acknowledgement) = packet.acknowledgement() {
            self.send(Box::new(acknowledgement), now);
        }
        if packet.bytes > 0 {
            self.deliver(packet, now);
        }
    }

    fn deliver(&mut self, packet: Box<Packet>, now: Duration) {
        let local = self.layout.local_of(packet.to);
        self.cores[local].inbox[packet.lane as usize].push_back(packet);
        self.wake(local, now);
    }

    /// The kernel takes some of a core's time.
    fn interrupt(&mut self, local: usize, time: Duration) {
        let core = &mut self.cores[local];
        core.clock = core.clock.max(self.agenda.now()) + time;
    }
}
