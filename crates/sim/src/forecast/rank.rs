//! One rank: the production engine, and the main job's calls.

use std::time::Duration;

use shoal_engine::{Control, Engine, Invocation, Request, Sources};
use shoal_plan::Call;

use super::port::{Memory, Port};
use super::{Record, Trial};

/// How often the runtime ticks while a caller waits.
pub const TICK: Duration = Duration::from_millis(20);

/// How far a rank may work ahead of its node in one turn, blind to what arrives meanwhile.
const TURN: Duration = Duration::from_micros(1);

pub struct Rank {
    engine: Engine<Port>,
    transpose: Option<Request>,
    step: Option<(Call, Request)>,
    steps: usize,
    step_began: Duration,
    tick_due: Duration,
}

impl Rank {
    pub fn new(mut engine: Engine<Port>, trial: &Trial) -> Self {
        let transpose = trial.transpose.clone().map(|call| start(&mut engine, call));
        let step = trial.step.clone().map(|call| (call.clone(), start(&mut engine, call)));
        engine.fabric().end_turn(false);
        Self { engine, transpose, step, steps: 0, step_began: Duration::ZERO, tick_due: Duration::ZERO }
    }

    pub fn turn(&mut self, record: &mut Record) {
        self.engine.fabric().begin_turn();
        let began = self.now();
        if began >= self.tick_due {
            self.tick_due += TICK;
            self.engine.tick();
        }
        let mut moved = true;
        while moved && self.now() < began + TURN {
            self.engine.insist(self.step.clone().map(|(_, request)| request).or(self.transpose));
            moved = self.engine.progress(Sources::All) | self.collect(record);
        }
        self.engine.fabric().end_turn(!moved);
    }

    /// Notes the calls that have ended. A step is followed by the next at once, and then this returns true.
    fn collect(&mut self, record: &mut Record) -> bool {
        let now = self.now();
        if self.transpose.take_if(|request| has_ended(&mut self.engine, *request)).is_some() {
            record.note_transpose(now);
        }
        let Some((call, _)) = self.step.clone().filter(|&(_, request)| has_ended(&mut self.engine, request))
        else {
            return false;
        };
        record.note_step(self.steps, self.step_began..now);
        (self.steps, self.step_began) = (self.steps + 1, now);
        self.step = Some((call.clone(), start(&mut self.engine, call)));
        true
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
