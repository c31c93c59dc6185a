//! No frame or control packet makes an engine or an agent panic, or reach outside a buffer.
//!
//! Random bytes would hardly get past the first check. So a few nodes do real work, and the fuzzer damages,
//! drops and invents what passes between them.
#![no_main]

mod fabric;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use shoal_agent::{Agent, AgentConfig, Vitals};
use shoal_engine::{Engine, Invocation, JobConfig, SendMode};
use shoal_plan::{Call, Collective, Machine, Reduction};
use shoal_wire::{Buffer, Event, Process, Sources};
use zerocopy::IntoBytes;

use self::fabric::{Content, Memory, Packet, Port, World};

/// The node of each process. The last is a spare.
const NODES: [u32; 5] = [0, 0, 1, 2, 3];

#[derive(Arbitrary, Debug)]
enum Move {
    /// Each process whose bit is set starts an operation.
    Start(u8, Operation),
    Deliver(u8),
    Lose,
    /// Overwrites part of the next packet, or of a frame's header.
    Damage {
        at: u8,
        with: Vec<u8>,
    },
    Invent {
        from: u8,
        to: u8,
        packet: Vec<u8>,
    },
    Break(u8),
    Die(u8),
    Wait {
        beats: u8,
        /// Whether packets arrive meanwhile.
        delivers: bool,
    },
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Operation {
    Send { to: u8, tag: bool, size: u8, times: u8 },
    Receive { from: Option<u8>, tag: Option<bool>, size: u8 },
    Collective { which: u8, size: u8 },
    Duplicate,
    Revoke,
    Agree,
    Shrink,
    Rebuild,
    Finalize,
}

fn buffer(size: u8) -> Buffer<Memory> {
    let bytes = 4 * usize::from(size).pow(2) + usize::from(size % 2);
    Buffer { memory: Memory::private(bytes), bytes }
}

fn invocation(which: u8, bytes: usize, ranks: usize) -> Invocation<Port> {
    let sum = Collective::Allreduce(Reduction { element_bytes: 8, ordered: true });
    let collective = [sum, Collective::Allgather, Collective::Alltoall][usize::from(which % 3)];
    let memory = |blocks: usize| Some(Memory::private(blocks * bytes));
    Invocation {
        call: Call::new(collective, bytes),
        input: memory(if collective == Collective::Alltoall { ranks } else { 1 }),
        output: memory(if collective == sum { 1 } else { ranks }),
        operator: (collective == sum).then_some((shoal_engine::Operator::Predefined(()), 1)),
    }
}

fn start(engine: &mut Engine<Port>, operation: Operation) {
    let Some(world) = engine.world() else { return };
    let ranks = engine.group(world).size();
    let rank = |byte: u8| usize::from(byte) % ranks;
    match operation {
        Operation::Send { to, tag, size, times } => (0..=times % 32)
            .for_each(|_| _ = engine.send(world, rank(to), tag.into(), buffer(size), SendMode::Standard)),
        Operation::Receive { from, tag, size } => {
            _ = engine.receive(world, from.map(rank), tag.map(Into::into), buffer(size))
        }
        Operation::Collective { which, size } => {
            _ = engine.collective(world, invocation(which, 8 * usize::from(size).pow(2), ranks))
        }
        Operation::Duplicate => _ = engine.duplicate(world),
        Operation::Revoke => engine.revoke(world),
        Operation::Agree => _ = engine.agree(world, 1),
        Operation::Shrink => _ = engine.shrink(world),
        Operation::Rebuild => _ = engine.rebuild(world),
        Operation::Finalize => _ = engine.finalize(),
    }
}

struct Cluster {
    world: Rc<RefCell<World>>,
    engines: Vec<Engine<Port>>,
    /// By node.
    agents: Vec<Agent>,
    /// The processes that have finalized, and so start nothing more.
    finalized: u8,
    /// Those that their agents take for dead. Their engines run on, which is the harder case for the others.
    dead: u8,
}

fn processes_on(node: usize) -> Vec<Process> {
    (0..NODES.len()).filter(|&process| NODES[process] as usize == node).collect()
}

impl Cluster {
    fn new() -> Self {
        let world = Rc::<RefCell<World>>::default();
        let engine = |me| {
            let job = JobConfig {
                me,
                nodes: NODES.into_iter().collect(),
                node_names: vec![String::new(); NODES.len()].into(),
                spares: 1,
                vacancies: 0,
                machine: Machine::default(),
                algorithm: None,
                timeouts: true,
                deadline: Duration::from_secs(20),
                message_deadline: None,
                other_programs: Vec::new(),
                describe_operator: |code| code.to_string(),
            };
            Engine::new(Port { me, world: world.clone(), events: Default::default(), report: None }, job)
        };
        let agent = |node| {
            Agent::new(&AgentConfig {
                node,
                nodes: NODES.into_iter().collect(),
                spares: 1,
                vacancies: 0,
                timeouts: true,
                outage_deadline: Duration::from_secs(30),
            })
        };
        let agents = (0..=NODES[NODES.len() - 1] as usize).map(agent).collect();
        Self { engines: (0..NODES.len()).map(engine).collect(), agents, world, finalized: 0, dead: 0 }
    }

    fn play(&mut self, choice: Move) {
        let process = |byte: u8| usize::from(byte) % NODES.len();
        match choice {
            Move::Start(who, operation) => {
                let chosen = (0..NODES.len()).filter(|process| who & !self.finalized & 1 << process != 0);
                chosen.for_each(|process| start(&mut self.engines[process], operation));
                self.finalized |= if matches!(operation, Operation::Finalize) { who } else { 0 };
            }
            Move::Deliver(packets) => (0..=packets % 32).for_each(|_| self.deliver()),
            Move::Lose => drop(self.world.borrow_mut().wire.pop_front()),
            Move::Damage { at, with } => self.damage(at.into(), &with),
            Move::Invent { from, to, packet } => {
                let packet =
                    Packet { from: process(from), to: process(to), content: Content::Control(packet) };
                self.world.borrow_mut().wire.push_front(packet);
                self.deliver();
            }
            Move::Break(who) => {
                for engine in &mut self.engines {
                    let (peer, comms) = (process(who), engine.world().into_iter().collect());
                    engine.fabric().events.push_back(Event::Broken { peer, comms, is_damaged: false });
                    engine.progress(Sources::All);
                }
            }
            Move::Die(who) => self.dead |= 1 << process(who),
            Move::Wait { beats, delivers } => {
                for _ in 0..=beats % 16 {
                    self.beat();
                    let waiting = if delivers { self.world.borrow().wire.len() } else { 0 };
                    (0..2 * waiting).for_each(|_| self.deliver());
                }
            }
        }
        (0..self.agents.len()).for_each(|node| self.tick(node));
    }

    fn tick(&mut self, node: usize) {
        let (processes, now) = (processes_on(node), self.world.borrow().now);
        let mut vitals = Vec::new();
        for (local, &process) in processes.iter().enumerate() {
            vitals.push(if self.dead & 1 << process == 0 { Vitals::BeatAt(now) } else { Vitals::Ended });
            if let Some(report) = self.engines[process].fabric().report.take() {
                self.agents[node].read_report(local, &report);
            }
        }
        let actions = self.agents[node].tick(now, &vitals);
        for (to, bytes) in actions.packets {
            let packet =
                Packet { from: processes[0], to: processes_on(to)[0], content: Content::Control(bytes) };
            self.world.borrow_mut().wire.push_back(packet);
        }
        let Some(view) = actions.view.map(|view| view.bytes) else { return };
        for process in processes {
            self.engines[process].fabric().events.push_back(Event::View(view.clone()));
            self.engines[process].progress(Sources::All);
        }
    }

    fn deliver(&mut self) {
        let Some(packet) = self.world.borrow_mut().wire.pop_front() else { return };
        if let Content::Control(bytes) = &packet.content {
            let [from, to] = [packet.from, packet.to].map(|process| NODES[process] as usize);
            self.agents[to].receive(from, bytes);
            return self.tick(to);
        }
        let engine = &mut self.engines[packet.to];
        engine.fabric().accept(packet);
        engine.progress(Sources::All);
    }

    fn damage(&mut self, at: usize, with: &[u8]) {
        match self.world.borrow_mut().wire.front_mut().map(|packet| &mut packet.content) {
            Some(Content::Frame(_, header)) => {
                header.as_mut_bytes().iter_mut().skip(at % 40).zip(with).for_each(|(byte, new)| *byte = *new)
            }
            // One byte gives way to many, so that a short number can become a long one.
            Some(Content::Control(bytes)) => {
                let at = at % bytes.len().max(1);
                bytes.splice(at..bytes.len().min(at + 1), with.iter().copied());
            }
            None => {}
        }
    }

    fn beat(&mut self) {
        self.world.borrow_mut().now += Duration::from_millis(400);
        for engine in &mut self.engines {
            engine.progress(Sources::All);
            engine.tick();
        }
        (0..self.agents.len()).for_each(|node| self.tick(node));
    }
}

fuzz_target!(|moves: Vec<Move>| {
    let mut cluster = Cluster::new();
    moves.into_iter().take(100).for_each(|choice| cluster.play(choice));
});
