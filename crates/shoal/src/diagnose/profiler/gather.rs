//! Merging the processes' summaries up a binomial tree, by messages on the communicator of the whole job.
//!
//! A collective would fail for all if one had died, and could not merge. Here a process that says nothing costs only its
//! own subtree. Every wait has a deadline, since a process that was not told to profile takes no part.
//! One that dies as the job ends may be in some members' trees and not in others', so the deadlines are then short.

use std::thread;
use std::time::Instant;

use shoal_engine::{Request, SendMode};
use shoal_os::Region;
use shoal_report::Summary;
use shoal_wire::{Buffer, CommId, Process, Tag, Transport};

use super::limits::{GREETING_TIME, HASTY_LEVEL_TIME, HASTY_TIME, LEVEL_TIME, LOOK_INTERVAL};
use crate::progress::{RealEngine, Runtime};

const TAG: Tag = 0x5ea;
const GREETING_TAG: Tag = 0x5eb;
/// No message has this tag.
const WATCH_TAG: Tag = 0x5ec;

/// A process's place in the tree.
pub struct Tree<'a> {
    runtime: &'a Runtime,
    height: u32,
    parent: Option<Neighbour>,
    /// The index of each child is its level in the tree.
    children: Vec<Neighbour>,
}

impl<'a> Tree<'a> {
    /// `None` if `me` is not one of the `survivors`.
    pub fn join(runtime: &'a Runtime, survivors: &[Process], me: Process) -> Option<Self> {
        let place = survivors.binary_search(&me).ok()?;
        let height = survivors.len().next_power_of_two().ilog2();
        let greet = |&process| runtime.with(|engine| Neighbour::greet(engine, process));
        let parent = (place > 0).then(|| greet(&survivors[place & (place - 1)]));
        let below = |level: u32| survivors.get(place + (1 << level));
        let children = (0..height.min(place.trailing_zeros())).map_while(below).map(greet).collect();
        Some(Self { runtime, height, parent, children })
    }

    /// Returns the whole at the root. `failures` is how many processes had failed when this one entered `MPI_Finalize`.
    pub fn gather(self, failures: usize, mut summary: Summary) -> Option<Summary> {
        let Self { runtime, height, parent, children } = &self;
        let start = Instant::now();
        let post = |peer, level| Post { runtime, peer, start, level, failures };
        for (level, child) in (0..).zip(children) {
            if let Some(theirs) =
                post(child, level).receive().and_then(|bytes| postcard::from_bytes(&bytes).ok())
            {
                summary.merge(theirs);
            }
        }
        if let Some(parent) = parent {
            post(parent, *height).send(&postcard::to_allocvec(&summary).expect("a vector has room"));
            // To leave before the root has it all would look like a failure to those still at work.
            post(parent, *height).receive();
        }
        children.iter().rev().for_each(|child| post(child, height + 1).send(&[]));
        runtime.with(|engine| children.iter().chain(parent).for_each(|it| it.take_leave(engine)));
        parent.is_none().then_some(summary)
    }
}

/// All neighbours are watched from the start. Otherwise the waits for those that cannot be reached would add up.
struct Neighbour {
    process: Process,
    greeted_at: Instant,
    /// The receive of the neighbour's greeting.
    greeting: Request,
    /// A receive that ends only if the neighbour cannot be reached.
    watch: Request,
}

impl Neighbour {
    fn greet(engine: &mut RealEngine, process: Process) -> Self {
        engine.resume_messages_with(process);
        let empty = || Buffer { memory: Region::zeroed(0), bytes: 0 };
        let own = engine.send(CommId::JOB, process, GREETING_TAG, empty(), SendMode::Standard);
        engine.detach(own);
        let [greeting, watch] = [GREETING_TAG, WATCH_TAG]
            .map(|tag| engine.receive(CommId::JOB, Some(process), Some(tag), empty()));
        Self { process, greeted_at: Instant::now(), greeting, watch }
    }

    fn is_absent(&self, engine: &RealEngine) -> bool {
        self.greeted_at.elapsed() >= GREETING_TIME && !engine.is_complete(self.greeting)
    }

    fn take_leave(&self, engine: &mut RealEngine) {
        // Leaving the job is not to wait for the frames that it will never get.
        if self.is_absent(engine) || engine.is_complete(self.watch) {
            engine.fabric().forget(self.process);
        }
        for request in [self.greeting, self.watch] {
            engine.cancel(request);
            engine.detach(request);
        }
    }
}

/// Messages to and from a neighbour. They may fail or be late, which is then no error.
struct Post<'a> {
    runtime: &'a Runtime,
    peer: &'a Neighbour,
    start: Instant,
    level: u32,
    failures: usize,
}

impl Post<'_> {
    fn send(&self, bytes: &[u8]) {
        let (to, data) =
            (self.peer.process, Buffer { memory: Region::zeroed(bytes.len()), bytes: bytes.len() });
        data.memory.write(0, bytes);
        self.finish(self.runtime.with(|engine| engine.send(CommId::JOB, to, TAG, data, SendMode::Standard)));
    }

    fn receive(&self) -> Option<Vec<u8>> {
        let (from, tag) = (Some(self.peer.process), Some(TAG));
        let bytes =
            self.wait(|engine| engine.probe_insisting(CommId::JOB, from, tag).transpose())?.ok()?.bytes;
        let space = Buffer { memory: Region::zeroed(bytes), bytes };
        self.finish(self.runtime.with(|engine| engine.receive(CommId::JOB, from, tag, space.clone())))?;
        Some(space.memory.to_vec(0, bytes))
    }

    fn finish(&self, request: Request) -> Option<()> {
        self.wait(|engine| engine.take(request))?.ok().map(drop)
    }

    fn is_late(&self) -> bool {
        let time = self.start.elapsed();
        time >= LEVEL_TIME * (self.level + 1)
            || time >= HASTY_TIME + HASTY_LEVEL_TIME * self.level
                && self.runtime.with(|engine| super::failures(engine)) > self.failures
            || self.runtime.with(|engine| self.peer.is_absent(engine))
    }

    fn wait<T>(&self, mut look: impl FnMut(&mut RealEngine) -> Option<T>) -> Option<T> {
        loop {
            let result = self.runtime.poll(&mut look);
            if result.is_some() || self.is_late() {
                return result;
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }
}
