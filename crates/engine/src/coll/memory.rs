//! The memory that a lane's plans run in: two halves of the communicator's shared segment, and private scratch.
//! A call that needs much staging [leases](shoal_wire::SharedMemory::lease_staging) it from the node, and only its counters are in the half.
//!
//! A segment is vast, and a job may have thousands. So a lane maps only as much of a half as its plans claim, when they
//! first do. It keeps that for the next call, but of the lanes that hold much, only those that ran last. Unmapping
//! leaves the segment's contents alone, so ranks need not agree on any of this.

use std::io;

use shoal_plan::Lane;
use shoal_plan::limits::{SHARED_BYTES, staging_note_offset, staging_offset};
use shoal_wire::{At, Fabric, Mapped, Staging, StagingClaim};

use super::Collectives;
use crate::base::limits::IDLE_LANE_BYTES;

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
    /// How much of the scratch is in `LargeLanes::scratch_bytes`.
    counted_bytes: usize,
    /// A call has needed over half of the scratch since [`Engine::take_unused_scratch`](crate::Engine::take_unused_scratch) last looked.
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

impl<F: Fabric> Collectives<F> {
    /// Adds a lane's scratch to `unused` if no call has needed it since the last time. Returns how much the lane keeps.
    pub fn review_scratch(&mut self, lane: Lane, unused: &mut Vec<F::Region>) -> usize {
        let lane_queue = &mut self.lane_queues[lane as usize];
        let memory = &mut lane_queue.memory;
        memory.counted_bytes = 0;
        // A lane that is running is counted again when its call ends.
        if lane_queue.current.is_some() {
            return 0;
        }
        if std::mem::take(&mut memory.is_scratch_used) {
            return memory.count_scratch();
        }
        memory.scratch_bytes = 0;
        unused.extend(memory.scratch.take());
        0
    }

    /// Takes a lane's memory. A lane that is running is noted again when its call ends.
    pub fn unmap_lane(&mut self, lane: Lane) {
        let lane_queue = &mut self.lane_queues[lane as usize];
        if lane_queue.current.is_none() {
            lane_queue.memory = LaneMemory::default();
        }
    }
}
