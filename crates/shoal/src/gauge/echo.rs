//! A process that answers each message with an empty one, and how to time it.

use std::time::{Duration, Instant};

use shoal_engine::{Buffer, GroupId, Outcome, Process, SendMode, Tag};
use shoal_os::Region;
use zerocopy::IntoBytes;

use super::limits::LONGEST_LOAD_BYTES;
use super::link::{Flood, Load};
use super::timing::nanoseconds;
use crate::Failure;
use crate::runtime::Runtime;

const CALL: Tag = 0;
const DISMISSAL: Tag = 1;
/// Has the echo make trips of its own, and answer with the bytes that they carried. It holds three words: to whom, with
/// how many bytes each, and for how many nanoseconds.
const ERRAND: Tag = 2;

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
    loop {
        let Outcome::Received(envelope) = echo.receive_from(None)? else { return Ok(()) };
        let caller = echo.towards(envelope.source);
        match envelope.tag {
            CALL => caller.send(CALL, 0)?,
            ERRAND => {
                let [to, bytes, time_ns] = echo.words();
                let until = Instant::now() + Duration::from_nanos(time_ns as u64);
                caller.send_words(CALL, &[echo.towards(to).trips(bytes, until)?])?
            }
            _ => return Ok(()),
        };
    }
}

/// Process 0's conversation with the next node, and the pairs of echoes that can join in.
pub struct Pairs<'a> {
    pub echo: &'a Echo<'a>,
    pub others: &'a [(Process, Process)],
}

impl Load for Pairs<'_> {
    fn most_pairs(&self) -> usize {
        1 + self.others.len()
    }

    fn trip_ns(&self, bytes: usize) -> Result<usize, Failure> {
        Ok(self.echo.trip(bytes)?.round_ns)
    }

    fn flood(&self, Flood { pairs, bytes, time_ns }: Flood) -> Result<(usize, usize), Failure> {
        let (start, others) = (Instant::now(), &self.others[..pairs - 1]);
        for &(from, to) in others {
            self.echo.towards(from).send_words(ERRAND, &[to, bytes, time_ns])?;
        }
        let mut carried_bytes = self.echo.trips(bytes, start + Duration::from_nanos(time_ns as u64))?;
        for &(from, _) in others {
            self.echo.towards(from).receive()?;
            carried_bytes += self.echo.words::<1>()[0];
        }
        Ok((carried_bytes, nanoseconds(start.elapsed())))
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

    /// Makes one trip, and more `until` then. Returns the bytes that they carried.
    fn trips(&self, bytes: usize, until: Instant) -> Result<usize, Failure> {
        // Pages that were never written are all one page, which is too quick to read.
        self.freshen(bytes);
        let mut carried_bytes = 0;
        while carried_bytes == 0 || Instant::now() < until {
            self.trip(bytes)?;
            carried_bytes += bytes;
        }
        Ok(carried_bytes)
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

    pub fn dismiss(runtime: &'a Runtime, peer: Process) -> Result<(), Failure> {
        Self { runtime, peer, memory: Region::default() }.send(DISMISSAL, 0).map(drop)
    }

    fn send_words(&self, tag: Tag, words: &[usize]) -> Result<Outcome, Failure> {
        self.memory.write(0, words.as_bytes());
        self.send(tag, size_of_val(words))
    }

    /// Those of the latest message.
    fn words<const N: usize>(&self) -> [usize; N] {
        let mut words = [0; N];
        self.memory.read(0, words.as_mut_bytes());
        words
    }

    fn send(&self, tag: Tag, bytes: usize) -> Result<Outcome, Failure> {
        let data = Buffer { memory: self.memory.clone(), bytes };
        self.runtime.run(
            |engine| engine.send(GroupId::JOB, self.peer, tag, data, SendMode::Standard),
            |engine, request| engine.take(request),
        )
    }

    fn receive(&self) -> Result<Outcome, Failure> {
        self.receive_from(Some(self.peer))
    }

    fn receive_from(&self, source: Option<Process>) -> Result<Outcome, Failure> {
        let space = Buffer { memory: self.memory.clone(), bytes: self.memory.len() };
        self.runtime.run(
            |engine| engine.receive(GroupId::JOB, source, None, space),
            |engine, request| engine.take(request),
        )
    }
}
