//! Everything outside the engines: processes as their operating systems see them, nodes and time.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_agent::AgentConfig;
use shoal_engine::Group;
use shoal_plan::RankMap;
use shoal_transport::directory::{Directory, Vacancies};
use shoal_wire::{Process, Thresholds};

use super::agenda::Agenda;
use super::agents::Agency;
use super::datagrams::Datagram;
use super::network::{Link, Packets, Route};
use super::rings::{Frame, Ring};
use super::sockets::{Packet, SocketId, Sockets};
use super::wiretap::Transit;
use super::{Hardware, Memory, channels};

/// From a store in shared memory to its sight on another core.
pub const NODE_LATENCY: Duration = Duration::from_nanos(200);

/// How long the service thread takes to notice work while the caller computes.
pub const SERVICE_REACTION: Duration = Duration::from_micros(500);

pub enum Happening {
    /// A process gets a turn, unless it has had one since this was planned.
    Turn(Process),
    /// The oldest frame in a ring arrives.
    Arrival(Route),
    /// A packet of this size reaches the queue in front of a node. The last part happens when it is through.
    Queue(usize, usize, Box<Happening>),
    /// A packet of TCP arrives at a socket.
    Packet(SocketId, Packet),
    /// A channel's datagram arrives.
    Datagram(Box<Datagram>),
    /// A socket may have timed out.
    Timer(SocketId),
    /// A report reaches the node's shared memory, if its process lived to write it.
    Report { process: Process, bytes: Vec<u8>, wakes_agent: bool },
    /// The agent of a node gets a turn, unless it has had one since this was planned.
    AgentTurn(usize),
    /// The lease of a node may have lapsed.
    Lease(usize),
    /// Something from one node's agent reaches another node.
    Control { from: usize, to: usize, packet: Vec<u8> },
}

/// One process.
#[derive(Default)]
pub struct Host {
    pub node: usize,
    pub paused_at: Option<Duration>,
    /// The length of the pauses that are over.
    paused_for: Duration,
    /// Its last beat before it paused, or the one with which it woke.
    pub beat_at: Duration,
    pub ended_at: Option<Duration>,
    /// How long it takes to notice a frame or a signal. `None` if only its service thread listens.
    pub reaction: Option<Duration>,
    /// The processes whose signals it listens for.
    pub awaited: Vec<Process>,
    pub thresholds: Thresholds,
    next_turn: Option<Duration>,
    /// Its own time, which runs ahead of the agenda's by the work of its latest turn.
    pub clock: Duration,
    /// Frames that have arrived from this node.
    pub inbox: VecDeque<(Route, Frame)>,
    /// The rings for which it has frames queued.
    pub backlogged: BTreeSet<Route>,
    /// The sockets that it has not closed, and those of them that it has yet to accept.
    pub sockets: FxHashSet<SocketId>,
    pub accept_queue: VecDeque<SocketId>,
    pub is_listening: bool,
    /// The datagrams that it has yet to read.
    pub datagrams: VecDeque<Vec<u8>>,
    /// Every socket that is ready, and some that were.
    pub ready: Vec<SocketId>,
    /// When its channels want to be polled.
    pub alarm: Option<Duration>,
    /// In weather, when it had packets on their way that then got through. Stall queries do not count.
    pub transits: Vec<Range<Duration>>,
    /// When its TCP was waiting out a timeout, for such a packet that was lost at random.
    pub timeouts: Vec<Range<Duration>>,
    pub single_copy: Vec<(Memory, usize)>,
    pub recalls: u64,
    pub has_new_view: bool,
    /// The latest end of a lease that its agent has granted, and when any agent first knew that it was evicted.
    pub lease_end: Duration,
    pub evicted_at: Option<Duration>,
    pub damage: Option<Damage>,
}

impl Host {
    /// Whether a poll would say that there is a connection to accept.
    pub fn has_callers(&self) -> bool {
        self.is_listening && !self.accept_queue.is_empty()
    }
}

/// Which of the frames that a process sends to other nodes are damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The next that gets through.
    OneFrame,
    /// All of them.
    EveryFrame,
    /// All that go to this node.
    EveryFrameTo(usize),
}

pub struct SharedSegment {
    pub memory: Memory,
    /// Its size and occupants, as they were reserved.
    pub shape: (usize, usize),
    pub entered: usize,
}

#[derive(Default)]
pub struct Node {
    pub processes: Vec<Process>,
    pub powered_off: bool,
    /// Whether its machine has [no processor](World::set_stalled) for now.
    pub is_stalled: bool,
    /// How many times longer everything takes here.
    pub slowness: u32,
    pub link: Link,
    /// Those that not every occupant has entered.
    pub segments: FxHashMap<u64, SharedSegment>,
    pub segments_reserved: u64,
    pub leases: super::staging::Leases,
    pub link_book: super::LinkBook,
}

pub struct World {
    pub hardware: Hardware,
    pub rng: Rng,
    pub agenda: Agenda<Happening>,
    pub hosts: Vec<Host>,
    pub nodes: Vec<Node>,
    /// By node.
    pub agencies: Vec<Agency>,
    pub directories: Vec<Arc<Directory>>,
    pub desks: Vec<shoal_os::Region>,
    pub rings: FxHashMap<Route, Ring>,
    pub sockets: Sockets,
    pub transits: FxHashMap<Route, Transit>,
    pub packets: Packets,
    /// The groups that programs have selected, so that all engines share one copy of each.
    pub selections: FxHashMap<Vec<Process>, Arc<Group>>,
    /// How many cuts there are from one node to another.
    pub cuts: FxHashMap<(usize, usize), usize>,
    /// Likewise of black holes, which swallow all of TCP and let datagrams pass.
    pub black_holes: FxHashMap<(usize, usize), usize>,
    /// Likewise of limits on the size of TCP's packets.
    pub size_limits: FxHashMap<(usize, usize), usize>,
    /// Whether every request to relay is reset.
    pub refuses_relays: bool,
    /// A node whose control packets are all lost, while its frames pass.
    pub muted_node: Option<usize>,
    /// When the path from one node to another opens, and when it closes again.
    pub paths: FxHashMap<(usize, usize), (Duration, Duration)>,
    pub tracing: bool,
}

/// How long simulated ranks may wait for a quorum. The default would only make runs longer.
pub const OUTAGE_DEADLINE: Duration = Duration::from_secs(30);

impl World {
    pub fn new(node_of: &[u32], spares: usize, vacancies: Vacancies, hardware: Hardware, seed: u64) -> Self {
        let hosts: Vec<_> =
            node_of.iter().map(|&node| Host { node: node as usize, ..Host::default() }).collect();
        let mut nodes = Vec::new();
        for (process, host) in hosts.iter().enumerate() {
            nodes.resize_with(nodes.len().max(host.node + 1), || Node { slowness: 1, ..Node::default() });
            nodes[host.node].processes.push(process);
        }
        for &(node, slowness) in &hardware.slow_nodes {
            nodes[node].slowness = slowness;
        }
        let series: RankMap = node_of.iter().copied().collect();
        let agency = |(node, Node { processes, .. }): (usize, &Node)| {
            Agency::new(
                AgentConfig {
                    spares,
                    vacancies: vacancies.nodes,
                    outage_deadline: OUTAGE_DEADLINE,
                    ..AgentConfig::new(node, series.clone())
                },
                processes,
            )
        };
        let agencies = nodes.iter().enumerate().map(agency).collect();
        let (rng, agenda, (cuts, black_holes)) = (Rng::with_seed(seed), Agenda::new(), Default::default());
        let mut world = Self {
            hardware,
            rng,
            agenda,
            hosts,
            desks: channels::desks(node_of, nodes.len()),
            directories: channels::directories(node_of, nodes.len(), vacancies),
            nodes,
            agencies,
            rings: FxHashMap::default(),
            sockets: Sockets::default(),
            transits: FxHashMap::default(),
            packets: Packets::default(),
            selections: FxHashMap::default(),
            cuts,
            black_holes,
            refuses_relays: false,
            muted_node: None,
            size_limits: FxHashMap::default(),
            paths: FxHashMap::default(),
            tracing: false,
        };
        (0..world.nodes.len()).for_each(|node| world.wake_agent(node, Duration::ZERO));
        world
    }

    /// Lets time pass until it is some process's turn, but not beyond `limit`.
    pub fn next_turn(&mut self, limit: Duration) -> Option<Process> {
        loop {
            match self.agenda.next(limit)? {
                Happening::Turn(process) if self.begin_turn(process) => return Some(process),
                Happening::Turn(_) => {}
                Happening::Arrival(route) => self.arrive(route),
                Happening::Queue(node, bytes, what) => self.enqueue(node, bytes, *what),
                Happening::Packet(id, packet) => self.receive_packet(id, packet),
                Happening::Datagram(datagram) => self.receive_datagram(*datagram),
                Happening::Timer(id) => self.check_timer(id),
                Happening::Report { process, .. } if self.ended_before(process, self.agenda.now()) => {}
                Happening::Report { process, bytes, wakes_agent } => {
                    self.store_report(process, bytes, wakes_agent)
                }
                Happening::AgentTurn(node) => self.agent_turn(node),
                Happening::Lease(node) => self.review_lease(node),
                Happening::Control { from, to, packet } => self.receive_control(from, to, packet),
            }
        }
    }

    /// Gives `process` a turn at `at`, unless it has an earlier one.
    pub fn wake(&mut self, process: Process, at: Duration) {
        let host = &mut self.hosts[process];
        let at = at.max(host.clock).max(self.agenda.now());
        if host.next_turn.is_none_or(|planned| at < planned) {
            host.next_turn = Some(at);
            self.agenda.add(at, Happening::Turn(process));
        }
    }

    /// Moves a process's clock on by what takes this long on a node that is not slow.
    pub fn spend(&mut self, process: Process, time: Duration) {
        let host = &mut self.hosts[process];
        host.clock += time * self.nodes[host.node].slowness;
    }

    /// Wakes `process` if it is listening for frames and signals.
    pub fn nudge(&mut self, process: Process, at: Duration) {
        if let Some(reaction) = self.hosts[process].reaction {
            self.wake(process, at + reaction);
        }
    }

    /// Wakes whoever waits for a signal from `process`, and has thresholds that it `meets`.
    pub fn signal(&mut self, process: Process, meets: impl Fn(&Thresholds) -> bool) {
        let Host { node, clock, .. } = self.hosts[process];
        for local in 0..self.nodes[node].processes.len() {
            let neighbour = self.nodes[node].processes[local];
            if self.hosts[neighbour].awaited.contains(&process) && meets(&self.hosts[neighbour].thresholds) {
                self.nudge(neighbour, clock + NODE_LATENCY);
            }
        }
    }

    /// Wakes `process` for something that always gets the service thread's attention.
    pub fn alert(&mut self, process: Process, at: Duration) {
        self.wake(process, at + self.hosts[process].reaction.unwrap_or(SERVICE_REACTION));
    }

    pub fn set_damage(&mut self, process: Process, damage: Option<Damage>) {
        self.hosts[process].damage = damage;
    }

    pub fn set_paused(&mut self, process: Process, paused: bool) {
        let (now, last_beat, host) = (self.agenda.now(), self.last_beat(process), &mut self.hosts[process]);
        match host.paused_at {
            None if paused => (host.paused_at, host.beat_at) = (Some(now), last_beat),
            Some(since) if !paused => {
                (host.paused_at, host.beat_at) = (None, now);
                host.paused_for += now - since;
            }
            _ => return,
        }
        self.note_change(self.hosts[process].node, now);
        self.wake(process, now);
    }

    /// Stops a node's whole machine, kernel and all, or lets it continue. Its processes are paused, and no packet comes or goes.
    pub fn set_stalled(&mut self, node: usize, is_stalled: bool) {
        self.nodes[node].is_stalled = is_stalled;
        for process in self.nodes[node].processes.clone() {
            self.set_paused(process, is_stalled);
        }
    }

    /// For how long a process has run.
    pub fn running_time(&self, process: Process) -> Duration {
        let host = &self.hosts[process];
        host.paused_at.unwrap_or(self.agenda.now()) - host.paused_for
    }

    /// Ends a process at a time within its latest turn, or after it.
    pub fn end(&mut self, process: Process, at: Duration) {
        if self.hosts[process].ended_at.is_none() {
            self.hosts[process].ended_at = Some(at);
            self.close_sockets(process, at);
            self.note_change(self.hosts[process].node, at);
        }
    }

    /// Prints a line of the trace, if there is one.
    pub fn trace(&self, process: Process, what: std::fmt::Arguments) {
        if self.tracing {
            let at = self.hosts[process].clock.max(self.agenda.now());
            println!("{:12.6} process {process:2}: {what}", at.as_secs_f64());
        }
    }

    pub fn ended_before(&self, process: Process, time: Duration) -> bool {
        self.hosts[process].ended_at.is_some_and(|end| end < time)
    }

    fn begin_turn(&mut self, process: Process) -> bool {
        let (host, now) = (&mut self.hosts[process], self.agenda.now());
        let runs = host.next_turn.take_if(|planned| *planned == now).is_some()
            && host.paused_at.is_none()
            && host.ended_at.is_none();
        if runs {
            host.clock = host.clock.max(now);
        }
        runs
    }
}
