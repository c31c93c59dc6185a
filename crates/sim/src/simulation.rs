//! A whole job on virtual time: the production engine in every process, each driven as the runtime drives it.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use shoal_agent::{Admission, Newcomer};
use shoal_engine::{AsyncEvent, Engine, Group, JobConfig};
use shoal_plan::{Layout, Machine};
use shoal_transport::directory::{Arrival, Node, Vacancies};
use shoal_wire::{Process, Sources, Transport};

use crate::caller::Caller;
use crate::fabric::{
    BUDGET_SECONDS, Damage, Hardware, Host, PacketCounts, Packets, Port, SERVICE_REACTION, World,
};

/// What a pass of the engine costs, apart from the frames and bytes that it handles.
const PASS_COST: Duration = Duration::from_nanos(50);

/// An engine that claims progress this many times running, with nothing else going on, is spinning.
const SPINNING_TURNS: usize = 1_000_000;

/// All that a simulation depends on, apart from its programs.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The node of each process.
    pub nodes: Vec<u32>,
    /// How many of the last processes are spares.
    pub spares: usize,
    /// The last nodes, which do nothing until the job admits a newcomer as one of them. Their processes count among the spares.
    pub vacancies: Vacancies,
    /// What the machines are like.
    pub hardware: Hardware,
    /// What the algorithms believe that they are like.
    pub machine: Machine,
    /// The algorithm to prefer.
    pub algorithm: Option<String>,
    /// How long a wait for a message lasts.
    pub message_deadline: Option<Duration>,
    /// Decides jitter and the fate of datagrams.
    pub seed: u64,
    /// Whether to print all that happens.
    pub tracing: bool,
}

impl Setup {
    /// A process for each rank of `layout`, on the default hardware.
    pub fn new(layout: &Layout, seed: u64) -> Self {
        let nodes = (0..layout.size()).map(|rank| layout.node_of(rank) as u32).collect();
        let (hardware, machine) = Default::default();
        Self {
            nodes,
            spares: 0,
            vacancies: Vacancies::default(),
            hardware,
            machine,
            algorithm: None,
            message_deadline: None,
            seed,
            tracing: false,
        }
    }

    /// Appends vacancies for so many `nodes`, each with `room` for so many processes.
    pub fn with_vacancies(mut self, nodes: usize, room: usize) -> Self {
        let first = self.nodes.iter().max().map_or(0, |last| last + 1);
        self.nodes.extend((first..).take(nodes).flat_map(|node| std::iter::repeat_n(node, room)));
        Self { spares: self.spares + nodes * room, vacancies: Vacancies { nodes, room }, ..self }
    }

    pub(crate) fn job(&self, me: Process, node_names: &[String]) -> JobConfig {
        JobConfig {
            me,
            nodes: self.nodes.iter().copied().collect(),
            node_names: node_names.into(),
            spares: self.spares,
            vacancies: self.vacancies.nodes,
            machine: self.machine,
            algorithm: self.algorithm.clone(),
            timeouts: true,
            deadline: Duration::from_secs(3600),
            message_deadline: self.message_deadline,
            other_programs: Vec::new(),
            describe_operator: |code| format!("operator {code}"),
        }
    }
}

/// One process: its program, and the runtime's part in driving its engine.
struct Actor<'a> {
    caller: Caller,
    program: Pin<Box<dyn Future<Output = ()> + 'a>>,
    tick: Duration,
    ticked_at: Duration,
    /// When the engine has asked to be ticked.
    tick_due: Option<Duration>,
    warnings: Vec<String>,
    /// When its program ended. The process then only winds down its channels.
    finished_at: Option<Duration>,
}

/// What a process does after a turn.
enum Next {
    Continue,
    Sleep,
    Exit,
}

impl Actor<'_> {
    fn turn(&mut self) -> Next {
        if self.finished_at.is_some() {
            return self.wind_down();
        }
        let (now, is_away) = (self.caller.now(), self.caller.away_until().is_some());
        let mut moved = self.caller.with(|engine| engine.progress(Sources::All));
        if is_away || now >= self.next_tick(now) {
            self.ticked_at = now;
            self.tick_due = self.caller.with(Engine::tick).map(|interval| now + interval);
            moved |= self.caller.with(|engine| engine.progress(Sources::All));
        }
        while let Some(async_event) = self.caller.with(Engine::next_async_event) {
            self.caller.trace(format_args!("{async_event:?}"));
            let AsyncEvent::Warning(text) = async_event else { return Next::Exit };
            self.warnings.push(text);
        }
        if self.program.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            self.finished_at = Some(self.caller.now());
            return if self.caller.ends_abruptly() { Next::Exit } else { self.wind_down() };
        }
        if self.caller.has_acted() || moved { Next::Continue } else { Next::Sleep }
    }

    fn wind_down(&mut self) -> Next {
        (self.ticked_at, self.tick_due) = (self.caller.now(), None);
        if self.caller.with(|engine| engine.fabric().wind_down()) { Next::Exit } else { Next::Sleep }
    }

    fn next_tick(&self, now: Duration) -> Duration {
        let regular = self.caller.away_until().unwrap_or(self.ticked_at + self.tick);
        self.tick_due.map_or(regular, |due| due.min(regular)).max(now)
    }
}

/// A job under way.
pub struct Simulation<'a> {
    pub(crate) world: Rc<RefCell<World>>,
    actors: Vec<Actor<'a>>,
    restless_turns: usize,
}

impl<'a> Simulation<'a> {
    /// Starts `program` in every process. A process exits when its program has ended and its last frames have left.
    pub fn new<F: Future<Output = ()> + 'a>(setup: &Setup, program: impl Fn(Caller) -> F) -> Self {
        let mut world =
            World::new(&setup.nodes, setup.spares, setup.vacancies, setup.hardware.clone(), setup.seed);
        world.tracing = setup.tracing;
        let node_names: Vec<_> = (0..world.nodes.len()).map(|node| format!("node{node}")).collect();
        let world = Rc::new(RefCell::new(world));
        let job = setup.job(0, &node_names);
        let everybody = Arc::new(Group::new(0..setup.nodes.len(), &job.nodes));
        let start = |me| {
            let engine = Engine::among(
                everybody.clone(),
                Port::new(me, world.clone()),
                JobConfig { me, ..job.clone() },
            );
            let caller = Caller::new(me, engine, world.clone());
            world.borrow_mut().wake(me, Duration::ZERO);
            Actor {
                program: Box::pin(program(caller.clone())),
                caller,
                tick: setup.hardware.tick,
                ticked_at: Duration::ZERO,
                tick_due: Some(Duration::ZERO),
                warnings: Vec::new(),
                finished_at: None,
            }
        };
        let actors = (0..setup.nodes.len()).map(start).collect();
        Self { world, actors, restless_turns: 0 }
    }

    /// Runs until every process has exited, and says when the last program ended. Panics if some have not by `limit`.
    pub fn run(mut self, limit: Duration) -> Duration {
        while self.step(limit) {}
        let world = self.world.borrow();
        let end = |(process, host): (Process, &Host)| {
            let ended_at = host.ended_at.unwrap_or_else(|| panic!("process {process} hangs"));
            self.actors[process].finished_at.unwrap_or(ended_at)
        };
        world.hosts.iter().enumerate().map(end).max().unwrap_or_default()
    }

    /// Gives the next process its turn. False if there is none by `limit`, which is then the time.
    pub fn step(&mut self, limit: Duration) -> bool {
        let Some(process) = self.world.borrow_mut().next_turn(limit) else { return false };
        let next = self.actors[process].turn();
        self.restless_turns = if matches!(next, Next::Continue) { self.restless_turns + 1 } else { 0 };
        assert!(self.restless_turns < SPINNING_TURNS, "process {process} never comes to rest");
        self.schedule(process, next);
        true
    }

    /// Takes the job apart. Dropping an item frees what one process holds: its engine, its channels and its program.
    pub fn into_processes(self) -> impl Iterator<Item = impl Sized + 'a> {
        let Self { world, actors, .. } = self;
        // The world outlasts them all, or it would be freed with the last.
        actors.into_iter().zip(std::iter::repeat(world)).map(|(actor, _)| actor)
    }

    /// Stops a process, as SIGSTOP does, or lets it continue.
    pub fn set_paused(&mut self, process: Process, paused: bool) {
        self.world.borrow_mut().set_paused(process, paused);
    }

    /// Stops a node's whole machine, so that it is paused and cut off at once, or lets it continue.
    pub fn set_stalled(&mut self, node: usize, is_stalled: bool) {
        self.world.borrow_mut().set_stalled(node, is_stalled);
    }

    /// Changes the time that a packet takes from one node to another.
    pub fn set_latency(&mut self, latency: Duration) {
        self.world.borrow_mut().hardware.latency = latency;
    }

    /// Ends a process now, as SIGKILL does.
    pub fn kill(&mut self, process: Process) {
        let world = &mut *self.world.borrow_mut();
        world.end(process, world.agenda.now());
    }

    /// Hands the agent of `sponsor` the application of a newcomer with so many `processes`. Returns any answer.
    pub fn apply(&mut self, sponsor: usize, nonce: u64, processes: usize) -> Option<Admission> {
        let name = format!("newcomer{nonce}");
        let node = Node::new(name.clone(), std::net::Ipv4Addr::from_bits(!nonce as u32).into(), 0);
        let address = Arrival { node, ports: vec![0; processes] }.encode();
        self.world
            .borrow_mut()
            .sponsor(sponsor, Newcomer { nonce: nonce.to_le_bytes(), processes, name, address })
    }

    /// Cuts the link between two nodes both ways, or heals it.
    pub fn set_cut(&mut self, a: usize, b: usize, is_cut: bool) {
        let change = if is_cut { World::cut } else { World::heal };
        [(a, b), (b, a)].into_iter().for_each(|(from, to)| change(&mut self.world.borrow_mut(), from, to));
    }

    /// Lets no more TCP pass from one node to another, but still datagrams.
    pub fn open_black_hole(&mut self, from_node: usize, to_node: usize) {
        self.world.borrow_mut().open_black_hole(from_node, to_node);
    }

    /// Lets it pass again.
    pub fn close_black_hole(&mut self, from_node: usize, to_node: usize) {
        self.world.borrow_mut().close_black_hole(from_node, to_node);
    }

    /// Lets no more full packets of TCP pass from one node to another.
    pub fn limit_size(&mut self, from_node: usize, to_node: usize) {
        self.world.borrow_mut().set_size_limit(from_node, to_node, true);
    }

    /// Has every process refuse to relay, as one with no file to spare does. Data then has no way round a bad link, though
    /// both its nodes reach the others.
    pub fn refuse_relays(&mut self) {
        self.world.borrow_mut().refuses_relays = true;
    }

    /// Loses every control packet of a node, or with `None` of none, so that its frames overtake its agent's news.
    pub fn mute_agent(&mut self, node: Option<usize>) {
        self.world.borrow_mut().muted_node = node;
    }

    /// Damages frames that a process sends to other nodes.
    pub fn damage(&mut self, process: Process, damage: Damage) {
        self.world.borrow_mut().set_damage(process, Some(damage));
    }

    /// Damages no more of them.
    pub fn end_damage(&mut self, process: Process) {
        self.world.borrow_mut().set_damage(process, None);
    }

    /// Resets the connections between two processes of different nodes.
    pub fn reset(&mut self, a: Process, b: Process) {
        self.world.borrow_mut().reset(a, b);
    }

    /// What has become of the packets so far.
    pub fn packets(&self) -> Packets {
        self.world.borrow().packets
    }

    /// What the processes have warned of.
    pub fn warnings(&self) -> Vec<&str> {
        self.actors.iter().flat_map(|actor| &actor.warnings).map(String::as_str).collect()
    }

    /// How many channels have been used, counting each way and each lane.
    pub fn channels(&self) -> usize {
        let world = self.world.borrow();
        world.rings.len() + world.transits.len()
    }

    /// Lets nothing more pass from one node to another.
    pub fn cut(&mut self, from_node: usize, to_node: usize) {
        self.world.borrow_mut().cut(from_node, to_node);
    }

    /// The control packets that each node has sent and received.
    pub fn control_packets(&self) -> Vec<[PacketCounts; 2]> {
        let world = self.world.borrow();
        world.agencies.iter().map(|agency| [agency.sent.clone(), agency.received.clone()]).collect()
    }

    /// The most control packets that any node has sent or received in a second, averaged as the budget is.
    pub fn peak_control_rate(&self) -> u32 {
        let most = self.control_packets().iter().flatten().flat_map(PacketCounts::windows).max();
        most.unwrap_or(0).div_ceil(BUDGET_SECONDS as u32)
    }

    fn schedule(&mut self, process: Process, next: Next) {
        let actor = &self.actors[process];
        let (now, is_away) = (actor.caller.now(), actor.caller.away_until().is_some());
        let loss_timer =
            if is_away { None } else { actor.caller.with(|engine| engine.fabric().begin_sleep()) };
        let next_tick = actor.next_tick(now).min(loss_timer.map_or(Duration::MAX, |time| now + time));
        let mut awaited = Vec::new();
        let thresholds = actor.caller.with(|engine| engine.thresholds());
        let (is_busy, has_backlog, has_work_due) = actor.caller.with(|engine| {
            engine.awaited(|process| awaited.push(process));
            (engine.is_busy(), engine.fabric().has_backlog(), engine.fabric().has_work_due())
        });
        assert!(
            is_busy || !has_backlog,
            "process {process} has frames queued, but does not say that it is busy"
        );
        let mut world = self.world.borrow_mut();
        let host = &mut world.hosts[process];
        host.clock += PASS_COST;
        (host.awaited, host.thresholds) = (awaited, thresholds);
        host.reaction = if is_away { is_busy.then_some(SERVICE_REACTION) } else { Some(Duration::ZERO) };
        let has_mail = has_work_due || !host.inbox.is_empty() && actor.finished_at.is_none();
        match next {
            Next::Exit => return world.end(process, now),
            Next::Sleep if !has_mail => {}
            Next::Sleep | Next::Continue => world.nudge(process, now),
        }
        world.plan_poll(process, next_tick);
    }
}
