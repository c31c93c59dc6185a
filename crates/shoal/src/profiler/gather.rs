//! Merging the processes' summaries up a binomial tree, by messages on the group of the whole job.
//!
//! A collective would fail for all if one had died, and could not merge. Here a process that says nothing costs only its
//! own subtree. Every wait has a deadline, since a process that was not told to profile takes no part.

use std::thread;
use std::time::Instant;

use shoal_engine::{Buffer, GroupId, Process, Request, SendMode, Tag};
use shoal_os::Region;
use shoal_report::Summary;

use super::limits::{DISCORD_TIME, LEVEL_TIME, LOOK_INTERVAL};
use crate::runtime::{RealEngine, Runtime};

const TAG: Tag = 0x5ea;

/// Returns the whole at the first of the `survivors`, of whom `me` must be one.
pub fn gather(
    runtime: &Runtime,
    survivors: &[Process],
    me: Process,
    mut summary: Summary,
) -> Option<Summary> {
    let (place, start) = (survivors.binary_search(&me).ok()?, Instant::now());
    let height = survivors.len().next_power_of_two().ilog2();
    let by = |level| Post { runtime, start, deadline: start + LEVEL_TIME * (level + 1) };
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
    deadline: Instant,
}

impl Post<'_> {
    fn send(&self, to: Process, bytes: &[u8]) {
        let data = Buffer { memory: Region::zeroed(bytes.len()), bytes: bytes.len() };
        data.memory.write(0, bytes);
        self.finish(self.runtime.with(|engine| engine.send(GroupId::JOB, to, TAG, data, SendMode::Standard)));
    }

    fn receive(&self, from: Process) -> Option<Vec<u8>> {
        let (from, tag) = (Some(from), Some(TAG));
        // To insist gives up on a sender that has finalized, as all have. But a process that died as the job ended may be
        // in some members' trees and not in others', and then a sender may never come.
        let look = |engine: &mut RealEngine| {
            let insists = self.start.elapsed() >= DISCORD_TIME && !engine.failed(GroupId::JOB).is_empty();
            let probe = if insists { RealEngine::probe_insisting } else { RealEngine::probe };
            probe(engine, GroupId::JOB, from, tag).transpose()
        };
        let bytes = self.wait(look)?.ok()?.bytes;
        let space = Buffer { memory: Region::zeroed(bytes), bytes };
        self.finish(self.runtime.with(|engine| engine.receive(GroupId::JOB, from, tag, space.clone())))?;
        Some(space.memory.to_vec(0, bytes))
    }

    fn finish(&self, request: Request) -> Option<()> {
        self.wait(|engine| engine.take(request))?.ok().map(drop)
    }

    fn wait<T>(&self, mut look: impl FnMut(&mut RealEngine) -> Option<T>) -> Option<T> {
        loop {
            let result = self.runtime.poll(&mut look);
            if result.is_some() || Instant::now() >= self.deadline {
                return result;
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }
}
