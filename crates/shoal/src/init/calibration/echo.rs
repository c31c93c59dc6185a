//! A process that answers each message with an empty one, and how to time it.

use std::time::Instant;

use shoal_engine::{Outcome, SendMode};
use shoal_os::Region;
use shoal_wire::{Buffer, CommId, Process, Tag};
use zerocopy::IntoBytes;

use super::limits::{LONGEST_LOAD_BYTES, TRAIN_MESSAGES};
use super::timing::nanoseconds;
use crate::Failure;
use crate::progress::Runtime;

const CALL: Tag = 0;
const DISMISSAL: Tag = 1;
/// The tag of a message that has the echo make a trip of its own before it answers. It holds two words: to
/// whom, and with how many bytes.
const ERRAND: Tag = 2;
/// The tag of a message that gets no answer.
const CAR: Tag = 3;

/// One end of the conversation.
pub struct Echo<'a> {
    runtime: &'a Runtime,
    peer: Process,
    /// The message buffer. Its pages cost nothing until a message reaches them.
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
    loop {
        let Outcome::Received(envelope) = echo.receive_from(None)? else { return Ok(()) };
        match envelope.tag {
            CALL => {}
            CAR => continue,
            ERRAND => {
                let mut words = [0usize; 2];
                echo.memory.read(0, words.as_mut_bytes());
                echo.towards(words[0]).trip(words[1])?;
            }
            _ => return Ok(()),
        }
        echo.towards(envelope.source).send(CALL, 0)?;
    }
}

impl<'a> Echo<'a> {
    pub fn new(runtime: &'a Runtime, peer: Process) -> Self {
        Self { runtime, peer, memory: Region::zeroed(LONGEST_LOAD_BYTES) }
    }

    /// A conversation with another process, in the same memory.
    pub fn towards(&self, peer: Process) -> Self {
        Self { peer, memory: self.memory.clone(), ..*self }
    }

    /// The time of a trip, and of as long a one between each of the other `pairs`, all at once.
    pub fn trips_ns(&self, pairs: &[(Process, Process)], bytes: usize) -> Result<usize, Failure> {
        let start = Instant::now();
        for &(from, to) in pairs {
            self.memory.write(0, [to, bytes].as_bytes());
            self.towards(from).send(ERRAND, size_of::<[usize; 2]>())?;
        }
        self.trip(bytes)?;
        for &(from, _) in pairs {
            self.towards(from).receive()?;
        }
        Ok(nanoseconds(start.elapsed()))
    }

    /// Sends a message and waits for its answer.
    pub fn trip(&self, bytes: usize) -> Result<Trip, Failure> {
        let start = Instant::now();
        self.send(CALL, bytes)?;
        let sending_ns = nanoseconds(start.elapsed());
        self.receive()?;
        Ok(Trip { sending_ns, round_ns: nanoseconds(start.elapsed()) })
    }

    /// Calls all of `peers` at once with an empty message. Returns the time at which each one's answer was in.
    pub fn round_ns(&self, peers: &[Process]) -> Result<Vec<usize>, Failure> {
        let (start, mut answers_ns) = (Instant::now(), vec![0; peers.len()]);
        for &peer in peers {
            self.towards(peer).send(CALL, 0)?;
        }
        for _ in peers {
            if let Outcome::Received(answer) = self.receive_from(None)?
                && let Some(index) = peers.iter().position(|&peer| peer == answer.source)
            {
                answers_ns[index] = nanoseconds(start.elapsed());
            }
        }
        Ok(answers_ns)
    }

    /// The time that one more empty message keeps its sender. The first of a train is left out: it may have to wake
    /// whatever carries it, which on a virtual machine takes many times as long as the sending.
    pub fn marginal_sending_ns(&self) -> Result<usize, Failure> {
        self.send(CAR, 0)?;
        let start = Instant::now();
        for _ in 0..TRAIN_MESSAGES {
            self.send(CAR, 0)?;
        }
        let each_ns = nanoseconds(start.elapsed()) / TRAIN_MESSAGES;
        self.trip(0).map(|_| each_ns)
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

    pub fn dismiss(runtime: &'a Runtime, peer: Process) -> Result<(), Failure> {
        Self { runtime, peer, memory: Region::default() }.send(DISMISSAL, 0).map(drop)
    }

    fn send(&self, tag: Tag, bytes: usize) -> Result<Outcome, Failure> {
        let data = Buffer { memory: self.memory.clone(), bytes };
        self.runtime.run(
            |engine| engine.send(CommId::JOB, self.peer, tag, data, SendMode::Standard),
            |engine, request| engine.take(request),
        )
    }

    fn receive(&self) -> Result<Outcome, Failure> {
        self.receive_from(Some(self.peer))
    }

    fn receive_from(&self, source: Option<Process>) -> Result<Outcome, Failure> {
        let space = Buffer { memory: self.memory.clone(), bytes: self.memory.len() };
        self.runtime.run(
            |engine| engine.receive(CommId::JOB, source, None, space),
            |engine, request| engine.take(request),
        )
    }
}
