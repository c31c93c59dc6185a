//! Frames between nodes, over TCP, and datagrams between any two processes, over UDP.
//!
//! Each *route*, a peer and a lane, has at most one socket, made when first needed and used both ways:
//!
//! ```text
//!          +--> dial ----------------+
//! nothing -+                         +--> connection --> goodbye or break --> nothing
//!          +--> visitor --> guest ---+
//! ```
//!
//! A small frame costs one system call to send and two to receive: `epoll_wait`, then `recv`. Nothing blocks
//! but [`Network::close`]. The network never decides that a peer is too slow; that is for the engine.

mod backlog;
mod connection;
pub mod datagram;
pub mod deframer;
mod dial;
mod endpoint;
pub mod handshake;
mod inbox;
mod knock;
pub mod limits;
mod ping;
mod poller;
mod reception;
mod table;
#[cfg(test)]
mod tests;
mod turns;
mod turnstile;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::event::{PollFd, PollFlags};
use rustix::process::{Resource, getrlimit};
use shoal_engine::{Event, Pages, Process};
use shoal_os::Region;
use shoal_plan::Lane;

use self::backlog::Backlogs;
use self::connection::Connection;
use self::deframer::Pool;
use self::dial::Dial;
pub use self::endpoint::Endpoint;
pub(crate) use self::endpoint::{prioritise, search_ports};
use self::inbox::Inbox;
use self::limits::Caps;
use self::ping::Trains;
use self::poller::{Alarm, Interest, Poller, Token, Watched, timespec};
use self::reception::{Guest, Visitor};
use self::turns::Turns;
use crate::directory::{Directory, Secret};
use crate::emulation::{Port, Switchboard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Route {
    peer: Process,
    lane: Lane,
}

impl Route {
    fn both(peer: Process) -> [Self; 2] {
        [Lane::Small, Lane::Bulk].map(|lane| Self { peer, lane })
    }
}

/// The network half of the [`Fabric`](shoal_engine::Fabric), whose methods it mirrors.
pub struct Network {
    me: Process,
    directory: Arc<Directory>,
    secret: Secret,
    /// Present if links are emulated.
    port: Option<Port>,
    caps: Caps,
    poller: Poller,
    turns: Turns,
    inbox: Inbox,
    pool: Pool,

    datagrams: Watched,
    datagram_buffer: Vec<u8>,
    owners_key: Secret,
    questions: Vec<Vec<u8>>,
    trains: Trains,

    /// These, dials and guests are boxed, since a table that churns is mostly empty, and never shrinks.
    connections: FxHashMap<Route, Box<Connection>>,
    /// What a route's present connection has yet to write.
    unsent: Backlogs,
    /// What waits for a route's next connection.
    unconnected: Backlogs,
    /// The clock by which connections age.
    uses: u64,
    is_allotting: bool,

    dials: FxHashMap<Route, Box<Dial>>,
    dial_queue: VecDeque<Route>,
    /// The next pause of each route whose dials are being turned away.
    rebuffs: FxHashMap<Route, Duration>,
    /// That of our latest dial.
    serial: u64,

    listener: Watched,
    /// In order of arrival.
    visitors: BTreeMap<usize, Visitor>,
    visits: usize,
    guests: FxHashMap<Route, Box<Guest>>,
    /// That of each peer's latest hello, on each lane.
    serials: [Pages<u64>; 2],

    knocks: FxHashMap<Process, Watched>,
    knock_queue: VecDeque<Process>,
    /// Dead processes whose last frames are still being read.
    draining: FxHashSet<Process>,
}

impl Network {
    /// A network with no connections yet. It will take at most half of the files that the process may open.
    pub fn new(
        endpoint: Endpoint,
        me: Process,
        directory: Arc<Directory>,
        secret: Secret,
        switchboard: Option<Switchboard>,
    ) -> io::Result<Self> {
        let poller = Poller::new()?;
        let watch = |socket, token| {
            let mut socket = poller.adopt(socket, token);
            socket.watch(token, Interest::READ).map(|()| socket)
        };
        Ok(Self {
            listener: watch(endpoint.listener, Token::Listener)?,
            datagrams: watch(endpoint.datagrams, Token::Datagrams)?,
            datagram_buffer: vec![0; datagram::PACKED_BYTES],
            owners_key: secret.owners_key(),
            questions: Vec::new(),
            trains: Trains::default(),
            port: switchboard.and_then(|board| Port::new(board, directory.clone(), me)),
            caps: Caps::within(
                getrlimit(Resource::Nofile).current,
                directory.size(),
                directory.nodes().len(),
            ),
            me,
            directory,
            secret,
            poller,
            turns: Turns::default(),
            inbox: Inbox::new(),
            pool: Pool::stocked(),
            connections: FxHashMap::default(),
            unsent: Backlogs::default(),
            unconnected: Backlogs::default(),
            uses: 0,
            is_allotting: false,
            dials: FxHashMap::default(),
            dial_queue: VecDeque::new(),
            rebuffs: FxHashMap::default(),
            serial: 0,
            visitors: BTreeMap::new(),
            visits: 0,
            guests: FxHashMap::default(),
            serials: Default::default(),
            knocks: FxHashMap::default(),
            knock_queue: VecDeque::new(),
            draining: FxHashSet::default(),
        })
    }

    /// Whether earlier frames to `to` are still queued here.
    pub fn is_congested(&self, to: Process, lane: Lane) -> bool {
        let route = Route { peer: to, lane };
        self.unsent.contains(route) || self.unconnected.contains(route)
    }

    /// Whether any frame is still queued here.
    pub fn has_backlog(&self) -> bool {
        !self.unsent.is_empty() || !self.unconnected.is_empty()
    }

    /// Drops what is queued for a failed process, and any connection to it.
    pub fn forget(&mut self, process: Process) {
        self.stop_calling(process);
        self.draining.remove(&process);
        self.inbox.forget(process);
        for route in Route::both(process) {
            self.connections.remove(&route);
            self.guests.remove(&route);
            self.unsent.discard(route);
        }
        self.allot();
    }

    /// Lets go of the buffers that are kept for reuse.
    pub fn tidy(&mut self) {
        self.pool = Pool::stocked();
        self.unsent.drop_spares();
        self.unconnected.drop_spares();
    }

    /// Finds out what there is to do, which takes one system call if that is nothing. Follow it with
    /// [`next_event`](Self::next_event) until there is none.
    pub fn gather(&mut self) {
        self.turns.renew_budgets();
        self.poller.poll();
        while let Some(token) = self.poller.next_ready() {
            match token {
                Token::Route(route) => self.turns.join(route),
                Token::Visitor(number) => self.advance_visitor(number),
                Token::Knock(process) => self.finish_knock(process),
                Token::Listener => self.accept(),
                Token::Datagrams => self.receive_datagrams(),
                Token::Clock => self.ring_alarms(),
            }
        }
    }

    /// The next event. A connection is read only when the events before it have been taken, so the first
    /// frame does not wait for the rest, and one warm buffer serves them all. Payloads are not aligned.
    #[inline]
    pub fn next_event(&mut self) -> Option<Event<Region>> {
        // Every pass over shared memory ends here.
        if self.inbox.is_empty() && self.turns.is_empty() { None } else { self.serve_until_event() }
    }

    fn serve_until_event(&mut self) -> Option<Event<Region>> {
        loop {
            if let Some(event) = self.inbox.pop(self.port.as_ref()) {
                return Some(event);
            }
            let route = self.turns.next()?;
            let bytes = self.serve(route);
            self.turns.charge(route, bytes);
        }
    }

    /// Readable whenever `gather` would find anything. Wait on it with `poll`: inside another epoll set it
    /// would slow every packet, even while nobody waits.
    pub fn any_work(&self) -> BorrowedFd<'_> {
        self.poller.any()
    }

    /// Readable for what cannot wait while the caller computes: datagrams, handshakes, goodbyes, breaks and
    /// the network's own timers, but not frames.
    pub fn control_work(&self) -> BorrowedFd<'_> {
        self.poller.control()
    }

    /// How soon there will be an event that neither descriptor shows: one already found, or one that an
    /// emulated link is delaying.
    pub fn next_due(&self) -> Option<Duration> {
        self.inbox.next_due()
    }

    /// Sends what is queued and says goodbye on every connection, so that no peer sees a break. Whatever
    /// arrives meanwhile is dropped. False if some peer had not answered by the deadline.
    pub fn close(&mut self, deadline: Instant) -> bool {
        loop {
            self.gather();
            while self.next_event().is_some() {}
            self.retire_up_to(usize::MAX);
            if self.connections.is_empty() && self.guests.is_empty() && !self.has_backlog() {
                return true;
            }
            let Some(patience) = deadline.checked_duration_since(Instant::now()) else { return false };
            let mut work = [PollFd::from_borrowed_fd(self.any_work(), PollFlags::IN)];
            let _ = rustix::event::poll(&mut work, Some(&timespec(patience)));
        }
    }

    /// Gives a route's socket its turn, and returns the bytes of frames that it moved.
    fn serve(&mut self, route: Route) -> usize {
        self.advance_dial(route);
        self.advance_guest(route);
        self.exchange(route)
    }

    fn ring_alarms(&mut self) {
        let now = Instant::now();
        while let Some(alarm) = self.poller.next_alarm(now) {
            match alarm {
                Alarm::Dial(route) => {
                    self.end_dial(route);
                    self.reconsider(route);
                }
                Alarm::Visitor(number) => drop(self.visitors.remove(&number)),
                Alarm::Knock(process) => self.finish_knock(process),
                Alarm::Echo(process, _) => self.knock(process),
                Alarm::Stall => self.relieve_stall(),
            }
        }
    }

    /// Whether an emulated cut would stop a TCP handshake, which needs both directions.
    fn is_severed(&self, peer: Process) -> bool {
        self.port.as_ref().is_some_and(|port| port.is_cut_to(peer) || port.is_cut_from(peer))
    }
}
