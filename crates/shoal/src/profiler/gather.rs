//! Merging the processes' summaries up a binomial tree, by messages on the group of the whole job.
//!
//! A collective would fail for all if one had died, and could not merge. Here a process that says nothing costs only its
//! own subtree. Every wait has a deadline, since a process that was not told to profile takes no part.
//! One that dies as the job ends may be in some members' trees and not in others', so the deadlines are then short.

use std::thread;
use std::time::Instant;

use shoal_engine::{Buffer, GroupId, Process, Request, SendMode, Tag};
use shoal_os::Region;
use shoal_report::Summary;

use super::limits::{HASTY_LEVEL_TIME, HASTY_TIME, LEVEL_TIME, LOOK_INTERVAL};
use crate::runtime::{RealEngine, Runtime};

const TAG: Tag = 0x5ea;

/// Returns the whole at the first of the `survivors`, of whom `me` must be one. `failures` is how many processes had failed
/// when this one entered `MPI_Finalize`.
pub fn gather(
    runtime: &Runtime,
    survivors: &[Process],
    me: Process,
    failures: usize,
    mut summary: Summary,
) -> Option<Summary> {
    let (place, start) = (survivors.binary_search(&me).ok()?, Instant::now());
    let height = survivors.len().next_power_of_two().ilog2();
    let by = |level| Post { runtime, start, level, failures };
    let below = |level: u32| Some((level, *survivors.get(place + (1 << level))?));
    let children: Vec<_> = (0..height.min(place.trailing_zeros())).map_while(below).collect();
    for &(level, child) in &children {
        if let Some(theirs) = by(level).receive(child).and_then(|bytes| postcard::from_bytes(&bytes).ok()) {
            summary.merge(theirs);
        }
    }
    if place > 0 {
        let parent = survivors[place & (place - 1)];
        by(height).send(parent, &postcard::to_allocvec(&summary).expect("a vector has room"));
        // To leave before the root has it all would look like a failure to those still at work.
        by(height).receive(parent);
    }
    children.iter().rev().for_each(|&(_, child)| by(height + 1).send(child, &[]));
    (place == 0).then_some(summary)
}

/// Messages that may fail or be late, which is then no error.
struct Post<'a> {
    runtime: &'a Runtime,
    start: Instant,
    level: u32,
    failures: usize,
}

impl Post<'_> {
    fn send(&self, to: Process, bytes: &[u8]) {
        let data = Buffer { memory: Region::zeroed(bytes.len()), bytes: bytes.len() };
        data.memory.write(0, bytes);
        self.finish(self.runtime.with(|engine| engine.send(GroupId::JOB, to, TAG, data, SendMode::Standard)));
    }

    fn receive(&self, from: Process) -> Option<Vec<u8>> {
        let (from, tag) = (Some(from), Some(TAG));
        let bytes =
            self.wait(|engine| engine.probe_insisting(GroupId::JOB, from, tag).transpose())?.ok()?.bytes;
        let space = Buffer { memory: Region::zeroed(bytes), bytes };
        self.finish(self.runtime.with(|engine| engine.receive(GroupId::JOB, from, tag, space.clone())))?;
        Some(space.memory.to_vec(0, bytes))
    }

    fn finish(&self, request: Request) -> Option<()> {
        self.wait(|engine| engine.take(request))?.ok().map(drop)
    }

    fn is_late(&self) -> bool {
        let time = self.start.elapsed();
        time >= LEVEL_TIME * (self.level + 1)
            || time >= HASTY_TIME + HASTY_LEVEL_TIME * self.level
                && self.runtime.with(|engine| engine.failed(GroupId::JOB).len()) > self.failures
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
