//! The memory that a lane's plans run in: two halves of the communicator's shared segment, and private scratch.
//! A call that needs much staging [leases](shoal_wire::SharedMemory::lease_staging) it from the node, and only its counters are in the half.
//!
//! A segment is vast, and a job may have thousands. So a lane maps only as much of a half as its plans claim, when they
//! first do. It keeps that for the next call, but of the lanes that hold much, only those that ran last. Unmapping
//! leaves the segment's contents alone, so ranks need not agree on any of this.

use std::collections::VecDeque;
use std::io;

use shoal_plan::Lane;
use shoal_plan::limits::{SHARED_BYTES, staging_note_offset, staging_offset};
use shoal_wire::{At, CommId, Fabric, Mapped, Staging, StagingClaim};

use crate::Engine;
use crate::limits::{IDLE_LANE_BYTES, LARGE_LANES, ROTATING_LANES};

/// Two halves for each lane.
pub(crate) const SEGMENT_BYTES: usize = 4 * SHARED_BYTES;

fn half_offset(lane: Lane, half: usize) -> usize {
    (2 * lane as usize + half) * SHARED_BYTES
}

pub(super) struct LaneMemory<M> {
    halves: [Option<Mapped<M>>; 2],
    /// What the running plan has leased, and where in its shared space that begins.
    pub staging: Option<(usize, Staging<M>)>,
    /// The last plan's lease, until all of the node's ranks are seen to have ended it. It must not outlast the next plan:
    /// the one after that makes the same claim, and waiting for that would deadlock.
    pub last_claim: Option<StagingClaim>,
    scratch: Option<M>,
    scratch_bytes: usize,
    /// How much of the scratch is in [`LargeLanes::scratch_bytes`].
    counted_bytes: usize,
    /// A call has needed over half of the scratch since [`Engine::take_unused_scratch`] last looked.
    is_scratch_used: bool,
}

impl<M> Default for LaneMemory<M> {
    fn default() -> Self {
        Self {
            halves: [None, None],
            staging: None,
            last_claim: None,
            scratch: None,
            scratch_bytes: 0,
            counted_bytes: 0,
            is_scratch_used: false,
        }
    }
}

impl<M> LaneMemory<M> {
    #[inline(always)]
    pub fn half(&self, half: usize) -> Option<&Mapped<M>> {
        self.halves[half].as_ref()
    }

    #[inline(always)]
    pub fn scratch(&self) -> Option<&M> {
        self.scratch.as_ref()
    }

    /// Whether this memory is more than an idle lane may keep.
    #[inline(always)]
    pub fn is_large(&self) -> bool {
        self.mapped_bytes(0) + self.mapped_bytes(1) + self.scratch_bytes > IDLE_LANE_BYTES
    }

    #[inline(always)]
    pub fn reserve_scratch<F: Fabric<Region = M>>(&mut self, fabric: &mut F, bytes: usize) {
        if bytes > self.scratch_bytes {
            (self.scratch, self.scratch_bytes) = (Some(fabric.allocate(bytes)), bytes);
        }
        self.is_scratch_used |= bytes > self.scratch_bytes / 2;
    }

    /// By how much the scratch has grown since it was last counted.
    pub fn count_scratch(&mut self) -> usize {
        self.scratch_bytes - std::mem::replace(&mut self.counted_bytes, self.scratch_bytes)
    }

    /// Makes sure of the first `bytes` of a half.
    #[inline(always)]
    pub fn map_half<F: Fabric<Region = M>>(
        &mut self,
        fabric: &mut F,
        (segment, key): &(M, u64),
        lane: Lane,
        half: usize,
        bytes: usize,
    ) -> io::Result<()> {
        if bytes > self.mapped_bytes(half) {
            // Doubling bounds how often calls that grow have to fault all their pages in again.
            let bytes = bytes.max(2 * self.mapped_bytes(half)).min(SHARED_BYTES);
            self.halves[half] = Some(fabric.map_segment((segment, *key), half_offset(lane, half), bytes)?);
        }
        Ok(())
    }

    /// Makes sure of a half's counters, and of `bytes` of staging.
    #[inline(never)]
    pub fn lease<F: Fabric<Region = M>>(
        &mut self,
        fabric: &mut F,
        segment: &(M, u64),
        (lane, half): (Lane, usize),
        locals: usize,
        bytes: usize,
    ) -> io::Result<()> {
        let start = staging_offset(locals);
        self.map_half(fabric, segment, lane, half, start)?;
        let counters = self.half(half).expect("it has just been mapped");
        let note = At(&counters.memory, counters.offset + staging_note_offset(locals));
        let claim =
            StagingClaim { key: segment.1, offset: half_offset(lane, half) + start, bytes, sharers: locals };
        self.staging = fabric.lease_staging(note, claim)?.map(|staging| (start, staging));
        self.last_claim = self.staging.is_some().then_some(claim);
        if self.staging.is_none() {
            self.map_half(fabric, segment, lane, half, start + bytes)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn mapped_bytes(&self, half: usize) -> usize {
        self.half(half).map_or(0, |mapped| mapped.bytes)
    }
}

/// The lanes that have ended a call with [much](LaneMemory::is_large) memory.
#[derive(Default)]
pub(crate) struct LargeLanes {
    /// The lanes, most recently used first.
    recent: VecDeque<(CommId, Lane)>,
    /// How many of the first still have their memory.
    mapped: usize,
    /// How many the program seems to use in turn.
    rotation: usize,
    /// At least the private memory that these lanes have kept from calls that have ended.
    pub(super) scratch_bytes: usize,
}

impl LargeLanes {
    pub(super) fn note_use(&mut self, comm: CommId, lane: Lane) {
        if let Some(index) = self.recent.iter().position(|&other| other == (comm, lane)) {
            self.recent.remove(index);
            self.mapped += usize::from(index >= self.mapped);
            self.rotation = self.rotation.max(index + 1).min(ROTATING_LANES);
        } else {
            self.recent.truncate(self.mapped.max(ROTATING_LANES - 1));
            self.mapped += 1;
            self.rotation = self.rotation.saturating_sub(1);
        }
        self.recent.push_front((comm, lane));
    }

    /// The stalest lane that has its memory, if too many have. It then counts as having none.
    #[inline(always)]
    fn take_stale(&mut self) -> Option<(CommId, Lane)> {
        (self.mapped > self.rotation.max(LARGE_LANES)).then(|| {
            self.mapped -= 1;
            self.recent[self.mapped]
        })
    }
}

impl<F: Fabric> Engine<F> {
    /// The private memory that is kept only to be used again.
    #[inline(always)]
    pub fn idle_bytes(&self) -> usize {
        self.worker.pinned_bytes() + self.worker.large_lanes.scratch_bytes
    }

    /// How many buffers for copies are kept only to be used again.
    #[inline(always)]
    pub fn pooled_buffers(&self) -> usize {
        self.worker.pooled_buffers
    }

    /// Gives up those buffers. Nothing needs their contents.
    #[cold]
    pub fn take_pooled_buffers(&mut self) -> Vec<F::Region> {
        self.worker.empty_pool()
    }

    /// Gives up the scratch that no call has needed since the last time. Nothing needs its contents.
    #[cold]
    pub fn take_unused_scratch(&mut self) -> Vec<F::Region> {
        let (mut unused, mut kept_bytes) = (Vec::new(), 0);
        for (comm, lane) in &self.worker.large_lanes.recent {
            let Some(comm) = self.comms.get_mut(comm) else { continue };
            let lane_queue = &mut comm.collectives.lane_queues[*lane as usize];
            let memory = &mut lane_queue.memory;
            memory.counted_bytes = 0;
            // A lane that is running is counted again when its call ends.
            if lane_queue.current.is_some() {
                continue;
            }
            if std::mem::take(&mut memory.is_scratch_used) {
                kept_bytes += memory.count_scratch();
            } else {
                memory.scratch_bytes = 0;
                unused.extend(memory.scratch.take());
            }
        }
        self.worker.large_lanes.scratch_bytes = kept_bytes;
        unused
    }

    /// Takes the memory from all but the latest of the large lanes.
    #[inline(always)]
    pub(crate) fn unmap_stale_lanes(&mut self) {
        while let Some((comm, lane)) = self.worker.large_lanes.take_stale() {
            self.unmap_lane(comm, lane);
        }
    }

    /// Takes a lane's memory. A lane that is running is noted again when its call ends.
    #[cold]
    fn unmap_lane(&mut self, comm: CommId, lane: Lane) {
        let lane_queue =
            self.comms.get_mut(&comm).map(|comm| &mut comm.collectives.lane_queues[lane as usize]);
        if let Some(lane_queue) = lane_queue.filter(|lane_queue| lane_queue.current.is_none()) {
            lane_queue.memory = LaneMemory::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many lanes lose their memory while these communicators each make a call.
    fn unmapped(lanes: &mut LargeLanes, comms: std::ops::Range<usize>) -> usize {
        let call = |comm: usize| {
            lanes.note_use(CommId::from_bits(comm as u64), Lane::Bulk);
            std::iter::from_fn(|| lanes.take_stale()).count()
        };
        comms.map(call).sum()
    }

    #[test]
    fn lanes_keep_their_memory_for_as_long_as_they_are_used_in_turn() {
        let mut lanes = LargeLanes::default();
        let turns = [(); 3].map(|()| unmapped(&mut lanes, 0..ROTATING_LANES));
        assert_eq!(turns, [ROTATING_LANES - LARGE_LANES, 0, 0]);
        unmapped(&mut lanes, 1000..2000);
        assert_eq!(lanes.mapped, LARGE_LANES);
    }
}
