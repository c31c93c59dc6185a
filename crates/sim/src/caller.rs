//! What a simulated program can do. Programs are `async` functions, which the simulation polls.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::iter::repeat_n;
use std::ops::ControlFlow::{Break, Continue};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use shoal_engine::{Engine, Error, Group, Guarding, Invocation, Outcome, Request, SendMode, UserFunction};
use shoal_plan::{Call, Collective, Rank};
use shoal_wire::{Buffer, CommId, Process, Sources, Tag};

use crate::fabric::{Memory, Port, World};
use crate::reference::Operator;

/// The application's thread in one process.
#[derive(Clone)]
pub struct Caller(Rc<Inner>);

struct Inner {
    me: Process,
    engine: RefCell<Engine<Port>>,
    world: Rc<RefCell<World>>,
    away_until: Cell<Duration>,
    /// Whether a wait has ended since the simulation last asked, so that the program may have started something.
    has_acted: Cell<bool>,
    ends_abruptly: Cell<bool>,
    has_own_operations: Cell<bool>,
}

impl UserFunction<Memory> for Operator {
    fn element_bytes(&self) -> usize {
        Self::ELEMENT_BYTES
    }

    fn apply(&self, left: &Memory, right: &Memory, bytes: usize) {
        right.write(0, &self.fold(&[left.read(0, bytes), right.read(0, bytes)]));
        // A user's function may spoil its left operand.
        left.write(0, &vec![0; bytes]);
    }
}

/// A request, and the buffers that the engine may use until it completes.
#[must_use]
pub struct Pending {
    /// The engine's ticket.
    pub request: Request,
    input: Memory,
    output: Memory,
}

impl Pending {
    /// Writes to the buffer that has what `rank` brings to `call`, at `offset` into that.
    pub fn overwrite(&self, call: &Call, (rank, size): (Rank, usize), offset: usize, bytes: &[u8]) {
        match call.offset_in_output(rank, size) {
            Some(start) => self.output.write(start + offset, bytes),
            None => self.input.write(offset, bytes),
        }
    }

    /// Whether the fabric would send a frame again from the input itself, having made no copy.
    pub fn has_exposed_its_input(&self, caller: &Caller) -> bool {
        caller.with(|engine| engine.fabric().holds_payload_in(&self.input))
    }
}

impl Caller {
    pub(crate) fn new(me: Process, engine: Engine<Port>, world: Rc<RefCell<World>>) -> Self {
        let engine = RefCell::new(engine);
        Self(Rc::new(Inner {
            me,
            engine,
            world,
            away_until: Cell::default(),
            has_acted: Cell::new(true),
            ends_abruptly: Cell::new(false),
            has_own_operations: Cell::new(false),
        }))
    }

    /// This process.
    pub fn me(&self) -> Process {
        self.0.me
    }

    /// Its virtual time.
    pub fn now(&self) -> Duration {
        self.0.world.borrow().hosts[self.me()].clock
    }

    /// When its current turn began. Nobody can have seen any effect of the turn before that.
    pub(crate) fn turn_began(&self) -> Duration {
        self.0.world.borrow().agenda.now()
    }

    /// Prints a line of the trace, if there is one.
    pub fn trace(&self, what: std::fmt::Arguments) {
        self.0.world.borrow().trace(self.me(), what);
    }

    /// Does something that never waits.
    pub fn with<T>(&self, act: impl FnOnce(&mut Engine<Port>) -> T) -> T {
        let engine = &mut self.0.engine.borrow_mut();
        engine.fabric().send_held();
        act(engine)
    }

    /// Starts a nonblocking send or receive, whose frames may be held.
    fn start_message(&self, start: impl FnOnce(&mut Engine<Port>) -> Request) -> Request {
        let engine = &mut self.0.engine.borrow_mut();
        engine.fabric().may_hold = true;
        let request = start(engine);
        engine.fabric().may_hold = false;
        request
    }

    /// Drives the engine until `ready` has an answer.
    pub async fn wait<T>(&self, mut ready: impl FnMut(&mut Engine<Port>) -> Option<T>) -> T {
        let answer = poll_fn(|_| self.with(&mut ready).map_or(Poll::Pending, Poll::Ready)).await;
        self.0.has_acted.set(true);
        answer
    }

    /// Stays out of the library for a while, leaving the engine to the service thread.
    pub async fn compute(&self, time: Duration) {
        self.0.away_until.set(self.now() + time);
        poll_fn(|_| if self.away_until().is_some() { Poll::Pending } else { Poll::Ready(()) }).await;
        self.0.has_acted.set(true);
    }

    /// Starts a request that has no buffers, and waits for it.
    pub async fn run(&self, start: impl FnOnce(&mut Engine<Port>) -> Request) -> Result<Outcome, Error> {
        self.complete(self.with(start)).await
    }

    /// Waits for a request and takes its buffers back. Returns the output too.
    pub async fn finish(&self, pending: Pending) -> Result<(Outcome, Vec<u8>), Error> {
        let outcome = self.complete(pending.request).await;
        self.with(|engine| engine.fabric().assert_fenced());
        for memory in [&pending.input, &pending.output] {
            let is_held = self.with(|engine| engine.fabric().holds_payload_in(memory));
            assert!(!is_held, "a request has ended while a payload is held in its buffer");
        }
        pending.input.withdraw();
        let output = pending.output.withdraw();
        Ok((outcome?, output))
    }

    /// The group of all but the spares. A spare waits until it is recruited.
    pub async fn world(&self) -> CommId {
        self.wait(|engine| engine.world()).await
    }

    /// Trades a checked message with the world's ranks that are one and `each` away. As a model does, it revokes if that fails.
    pub async fn exchange_halos(&self, each: usize) -> Result<(), Error> {
        let world = self.world().await;
        let (me, size) = self.place_in(world);
        let peers = [1, size - 1, each, size - each].map(|step| (me + step) % size);
        let receives = peers.map(|peer| (self.receive(world, Some(peer), None, 64), Some(peer)));
        let sends =
            peers.map(|peer| (self.send(world, peer, 0, vec![me as u8; 64], SendMode::Standard), None));
        for (call, source) in receives.into_iter().chain(sends) {
            let (_, bytes) =
                self.finish(call).await.inspect_err(|_| self.with(|engine| engine.revoke(world)))?;
            assert!(source.is_none_or(|source| bytes == [source as u8; 64]));
        }
        Ok(())
    }

    /// This process's rank in a group, and the group's size.
    pub fn place_in(&self, comm: CommId) -> (Rank, usize) {
        self.with(|engine| (engine.rank(comm), engine.group(comm).size()))
    }

    /// Starts a collective, with `contribution` laid out wherever the call expects it.
    pub fn collective(&self, comm: CommId, call: Call, contribution: &[u8]) -> Pending {
        self.guarding(false, comm, call, contribution)
    }

    /// The same, with [guards](Guarding) if it is `at_risk`, as a nonblocking call is.
    pub fn guarding(&self, at_risk: bool, comm: CommId, call: Call, contribution: &[u8]) -> Pending {
        self.start(comm, call, contribution, |engine, invocation| {
            engine.collective_with(comm, invocation, if at_risk { Guarding::On } else { Guarding::Off })
        })
    }

    /// Starts a collective on the [short path](Engine::blocking_collective), and leaves that after `polls` polls.
    pub fn short_collective(&self, comm: CommId, call: Call, contribution: &[u8], polls: usize) -> Pending {
        self.start(comm, call, contribution, |engine, invocation| {
            let signature = invocation.signature().numbered(engine.collectives_called(comm) + 1);
            let mut polls = repeat_n(Continue(Some(Sources::Network)), polls);
            let rest = |_: &mut Port, _| polls.next().unwrap_or(Break(()));
            engine.blocking_collective(comm, signature, invocation, rest).unwrap_or_else(|| {
                let done = engine.start_grequest();
                engine.fulfil(done);
                done
            })
        })
    }

    fn start(
        &self,
        comm: CommId,
        call: Call,
        contribution: &[u8],
        start: impl FnOnce(&mut Engine<Port>, Invocation<Port>) -> Request,
    ) -> Pending {
        let (rank, size) = self.place_in(comm);
        let (input_bytes, output_bytes) = (call.input_bytes(rank, size), call.output_bytes(rank, size));
        let (input, output) =
            (Memory::from(contribution[..input_bytes].to_vec()), Memory::undefined(output_bytes));
        if let Some(offset) = call.offset_in_output(rank, size) {
            output.write(offset, &contribution[..call.contribution_bytes(rank, size)]);
        }
        let operator = call.collective.reduction().map(|_| Operator::of(call.collective));
        let invocation = Invocation {
            call,
            input: (input_bytes > 0).then(|| input.clone()),
            output: (output_bytes > 0).then(|| output.clone()),
            operator: operator.map(|operator| (self.offer(operator), operator as u16)),
        };
        let request = self.with(|engine| start(engine, invocation));
        Pending { request, input, output }
    }

    /// Says whether the reductions that start from now on have their operations run by the program.
    pub fn set_own_operations(&self, are_own: bool) {
        self.0.has_own_operations.set(are_own);
    }

    fn offer(&self, operator: Operator) -> shoal_engine::Operator<Operator, Memory> {
        if self.0.has_own_operations.get() {
            shoal_engine::Operator::User(Arc::new(operator))
        } else {
            shoal_engine::Operator::Predefined(operator)
        }
    }

    /// Starts a send.
    pub fn send(&self, comm: CommId, to: Rank, tag: Tag, data: Vec<u8>, mode: SendMode) -> Pending {
        let buffer = Buffer { bytes: data.len(), memory: Memory::from(data) };
        let (input, output) = (buffer.memory.clone(), Memory::undefined(0));
        Pending {
            request: self.start_message(|engine| engine.send(comm, to, tag, buffer, mode)),
            input,
            output,
        }
    }

    /// Starts a receive of at most `bytes`.
    pub fn receive(&self, comm: CommId, from: Option<Rank>, tag: Option<Tag>, bytes: usize) -> Pending {
        let buffer = Buffer { bytes, memory: Memory::undefined(bytes) };
        let (input, output) = (Memory::undefined(0), buffer.memory.clone());
        Pending {
            request: self.start_message(|engine| engine.receive(comm, from, tag, buffer)),
            input,
            output,
        }
    }

    /// Waits for a message as a matched probe does, and starts to receive it.
    pub async fn claim(&self, comm: CommId, from: Option<Rank>, tag: Option<Tag>) -> Result<Pending, Error> {
        let bytes = self.wait(|engine| engine.probe_insisting(comm, from, tag).transpose()).await?.bytes;
        let buffer = Buffer { bytes, memory: Memory::undefined(bytes) };
        let (input, output) = (Memory::undefined(0), buffer.memory.clone());
        let claim = self.with(|engine| engine.claim(comm, from, tag));
        Ok(Pending {
            request: self.with(|engine| engine.receive_claimed(comm, claim, buffer)),
            input,
            output,
        })
    }

    /// Some members of a group, in the order given.
    pub fn select(&self, comm: CommId, ranks: impl IntoIterator<Item = Rank>) -> Arc<Group> {
        self.with(|engine| {
            let (parent, nodes) = (engine.group(comm), &engine.config().nodes);
            let processes = ranks.into_iter().map(|rank| parent.process(rank)).collect();
            let make = |processes: &Vec<Process>| Arc::new(Group::new(processes.iter().copied(), nodes));
            self.0.world.borrow_mut().selections.entry(processes).or_insert_with_key(make).clone()
        })
    }

    /// The group of the ranks that give the same colour, in their old order.
    pub async fn split(&self, parent: CommId, colour: u8) -> Result<CommId, Error> {
        let expected = self.with(|engine| engine.expect_comm(parent));
        let call = Call::new(Collective::Allgather, 1);
        match self.finish(self.collective(parent, call, &[colour])).await {
            Ok((_, colours)) => {
                let group = self.select(parent, (0..colours.len()).filter(|&rank| colours[rank] == colour));
                Ok(self.with(|engine| engine.create_comm(expected, colour.into(), group)))
            }
            Err(error) => {
                self.with(|engine| engine.forgo_comm(expected, Some(&error)));
                Err(error)
            }
        }
    }

    async fn complete(&self, request: Request) -> Result<Outcome, Error> {
        loop {
            let next = |engine: &mut Engine<Port>| {
                engine.block_on(request);
                // The short way of `MPI_Waitall`, which leaves any other ending to the long one.
                if engine.has_plainly_succeeded(request) == Some(true) {
                    return Some(Break(Ok(engine
                        .take_success(request)
                        .map_or(Outcome::Done, Outcome::Received))));
                }
                engine.take(request).map(Break).or_else(|| engine.next_upcall(|| true).map(Continue))
            };
            match self.wait(next).await {
                Break(result) => return result,
                Continue(upcall) => upcall.run(),
            }
        }
    }

    pub(crate) fn away_until(&self) -> Option<Duration> {
        Some(self.0.away_until.get()).filter(|&until| until > self.now())
    }

    /// Says whether the process will exit as soon as its program ends, as one that has not finalized does.
    pub fn set_abrupt_end(&self, is_abrupt: bool) {
        self.0.ends_abruptly.set(is_abrupt);
    }

    pub(crate) fn ends_abruptly(&self) -> bool {
        self.0.ends_abruptly.get()
    }

    pub(crate) fn has_acted(&self) -> bool {
        self.0.has_acted.take()
    }
}
