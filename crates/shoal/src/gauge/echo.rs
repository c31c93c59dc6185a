//! A process that answers each of process 0's messages with an empty one, and how to time it.

use std::time::Instant;

use shoal_engine::{Buffer, GroupId, Outcome, Process, SendMode, Tag};
use shoal_os::Region;

use super::limits::LONGEST_LOAD_BYTES;
use super::timing::nanoseconds;
use crate::Failure;
use crate::runtime::Runtime;

const CALL: Tag = 0;
const DISMISSAL: Tag = 1;

/// One end of the conversation.
pub struct Echo<'a> {
    runtime: &'a Runtime,
    peer: Process,
    /// Its pages cost nothing until a message reaches them.
    memory: Region,
}

/// The times from the start of a send.
pub struct Trip {
    /// Until the sender was free again.
    pub sending_ns: usize,
    /// Until the answer was in.
    pub round_ns: usize,
}

/// Answers until it is dismissed.
pub fn serve(runtime: &Runtime) -> Result<(), Failure> {
    let echo = Echo::new(runtime, 0);
    while matches!(echo.receive()?, Outcome::Received(envelope) if envelope.tag == CALL) {
        echo.send(CALL, 0)?;
    }
    Ok(())
}

impl<'a> Echo<'a> {
    pub fn new(runtime: &'a Runtime, peer: Process) -> Self {
        Self { runtime, peer, memory: Region::zeroed(LONGEST_LOAD_BYTES) }
    }

    /// Sends a message and waits for its answer.
    pub fn trip(&self, bytes: usize) -> Result<Trip, Failure> {
        let start = Instant::now();
        self.send(CALL, bytes)?;
        let sending_ns = nanoseconds(start.elapsed());
        self.receive()?;
        Ok(Trip { sending_ns, round_ns: nanoseconds(start.elapsed()) })
    }

    /// The time of a trip that starts just behind a message of the same size to `other`.
    pub fn trip_behind_ns(&self, other: &Self, bytes: usize) -> Result<usize, Failure> {
        let start = Instant::now();
        other.send(CALL, bytes)?;
        self.trip(bytes)?;
        let round_ns = nanoseconds(start.elapsed());
        other.receive().map(|_| round_ns)
    }

    /// Writes the next message afresh, as a program would. Otherwise the peer finds it in its own cache.
    pub fn freshen(&self, bytes: usize) {
        let ones = [1; 4096];
        for offset in (0..bytes).step_by(ones.len()) {
            self.memory.write(offset, &ones[..ones.len().min(bytes - offset)]);
        }
    }

    pub fn dismiss(self) -> Result<(), Failure> {
        self.send(DISMISSAL, 0).map(drop)
    }

    fn send(&self, tag: Tag, bytes: usize) -> Result<Outcome, Failure> {
        let data = Buffer { memory: self.memory.clone(), bytes };
        self.runtime.run(
            |engine| engine.send(GroupId::JOB, self.peer, tag, data, SendMode::Standard),
            |engine, request| engine.take(request),
        )
    }

    fn receive(&self) -> Result<Outcome, Failure> {
        let space = Buffer { memory: self.memory.clone(), bytes: self.memory.len() };
        self.runtime.run(
            |engine| engine.receive(GroupId::JOB, Some(self.peer), None, space),
            |engine, request| engine.take(request),
        )
    }
}
