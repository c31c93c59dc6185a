//! One rank: the production engine, and the main job's calls.

use std::time::Duration;

use shoal_engine::{Engine, Invocation, Request, SendMode};
use shoal_plan::Call;
use shoal_wire::{Buffer, Control, Sources};

use super::port::{Memory, Port};
use super::{Record, Trial};

/// How often the runtime ticks while a caller waits.
pub const TICK: Duration = Duration::from_millis(20);

/// How far a rank may work ahead of its node in one turn, blind to what arrives meanwhile.
const TURN: Duration = Duration::from_micros(1);

/// What a step does before its collective.
#[derive(Clone, Copy, Debug, Default)]
pub struct Model {
    /// How long a rank computes.
    pub computing: Duration,
    /// By how much that varies either way, from rank to rank and from step to step. At most 100.
    pub spread_percent: u32,
    /// What it then exchanges with each of four neighbours. 0 for no halo.
    pub halo_bytes: usize,
    /// How much longer rank 1 computes than the others.
    pub lag: Duration,
    /// Whether a step ends with its halo, and leaves the collective out.
    pub has_only_halos: bool,
}

/// Where a rank is in its step.
enum Phase {
    /// The trial has no steps.
    Idle,
    Computing,
    Halo(Vec<Request>),
    Collective(Request),
}

pub struct Rank {
    engine: Engine<Port>,
    transpose: Option<Request>,
    step: Option<Call>,
    model: Model,
    phase: Phase,
    steps: usize,
    step_began: Duration,
    tick_due: Duration,
}

impl Rank {
    pub fn new(mut engine: Engine<Port>, trial: &Trial) -> Self {
        let transpose = trial.transpose.clone().map(|call| start(&mut engine, call));
        let (step, model, [step_began, tick_due]) = (trial.step.clone(), trial.model, [Duration::ZERO; 2]);
        let mut rank =
            Self { engine, transpose, step, model, phase: Phase::Idle, steps: 0, step_began, tick_due };
        if rank.step.is_some() {
            rank.phase = rank.compute();
        }
        rank.engine.fabric().end_turn();
        rank
    }

    pub fn turn(&mut self, record: &mut Record) {
        self.engine.fabric().begin_turn();
        let began = self.now();
        if began >= self.tick_due {
            self.tick_due += TICK;
            self.engine.tick();
        }
        if let Phase::Computing = self.phase {
            self.phase = if self.model.halo_bytes > 0 { self.start_halo() } else { self.start_collective() };
        }
        while self.now() < began + TURN {
            let awaited = match &self.phase {
                Phase::Idle => self.transpose,
                Phase::Computing => break,
                Phase::Halo(requests) => requests.first().copied(),
                Phase::Collective(request) => Some(*request),
            };
            self.engine.insist(awaited);
            if !(self.engine.poll_blocked(Sources::Network) | self.collect(record)) {
                let timeout = self.engine.bulk_held_until();
                return self.engine.fabric().end_turn_stuck(timeout);
            }
        }
        self.engine.fabric().end_turn();
    }

    /// Notes the calls that have ended. Returns whether the step has gone on to its next phase.
    fn collect(&mut self, record: &mut Record) -> bool {
        let now = self.now();
        if self.transpose.take_if(|request| has_ended(&mut self.engine, *request)).is_some() {
            record.note_transpose(now);
        }
        if let Phase::Halo(requests) = &mut self.phase {
            requests.retain(|&request| !has_ended(&mut self.engine, request));
        }
        self.phase = match self.phase {
            Phase::Halo(ref requests) if requests.is_empty() && self.model.has_only_halos => self.compute(),
            Phase::Halo(ref requests) if requests.is_empty() => self.start_collective(),
            Phase::Collective(request) if has_ended(&mut self.engine, request) => {
                record.note_step(self.steps, self.step_began..now);
                (self.steps, self.step_began) = (self.steps + 1, now);
                self.compute()
            }
            _ => return false,
        };
        true
    }

    fn compute(&mut self) -> Phase {
        let lag = self.model.lag * u32::from(self.engine.config().me == 1);
        self.engine.fabric().compute(self.model.computing + lag, self.model.spread_percent);
        Phase::Computing
    }

    /// The ranks lie on a spiral of about square shape. Sides 0 and 1 face each other, as do 2 and 3.
    fn start_halo(&mut self) -> Phase {
        let (engine, bytes) = (&mut self.engine, self.model.halo_bytes);
        let world = engine.world().expect("there are no spares");
        let (rank, size) = (engine.rank(world), engine.config().nodes.len());
        let neighbours = [size - 1, 1, size - size.isqrt(), size.isqrt()].map(|shift| (rank + shift) % size);
        let (buffer, mut requests) = (|| Buffer { memory: Memory::default(), bytes }, Vec::new());
        for (side, from) in (0..).zip(neighbours) {
            requests.push(engine.receive(world, Some(from), Some(side ^ 1), buffer()));
        }
        for (side, to) in (0..).zip(neighbours) {
            requests.push(engine.send(world, to, side, buffer(), SendMode::Standard));
        }
        Phase::Halo(requests)
    }

    fn start_collective(&mut self) -> Phase {
        Phase::Collective(start(&mut self.engine, self.step.clone().expect("the trial has steps")))
    }

    fn now(&mut self) -> Duration {
        self.engine.fabric().now()
    }
}

fn start(engine: &mut Engine<Port>, call: Call) -> Request {
    let (world, buffer) = (engine.world().expect("there are no spares"), Some(Memory::default()));
    let operator = call.collective.reduction().map(|_| (shoal_engine::Operator::Predefined(()), 1));
    engine.collective(world, Invocation { call, input: buffer, output: buffer, operator })
}

fn has_ended(engine: &mut Engine<Port>, request: Request) -> bool {
    engine.take(request).map(|outcome| outcome.expect("nothing fails in a forecast")).is_some()
}
