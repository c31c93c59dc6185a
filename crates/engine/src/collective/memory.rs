//! The memory that a lane's plans run in: two halves of the group's room, and private scratch.
//!
//! A room is vast, and a job may have thousands. So a lane maps only as much of a half as its plans claim, when they
//! first do. It keeps that for the next call, but of the lanes that hold much, only those that ran last. Unmapping
//! leaves the room's contents alone, so ranks need not agree on any of this.

use std::collections::VecDeque;
use std::io;

use shoal_plan::Lane;
use shoal_plan::limits::SHARED_BYTES;

use crate::limits::{IDLE_LANE_BYTES, LARGE_LANES};
use crate::{Engine, Fabric, GroupId, Mapped};

/// Two halves for each lane.
pub(crate) const ROOM_BYTES: usize = 4 * SHARED_BYTES;

pub(super) struct LaneMemory<M> {
    halves: [Option<Mapped<M>>; 2],
    scratch: Option<M>,
    scratch_bytes: usize,
}

impl<M> Default for LaneMemory<M> {
    fn default() -> Self {
        Self { halves: [None, None], scratch: None, scratch_bytes: 0 }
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

    /// Whether it is more than an idle lane may keep.
    #[inline(always)]
    pub fn is_large(&self) -> bool {
        self.mapped_bytes(0) + self.mapped_bytes(1) + self.scratch_bytes > IDLE_LANE_BYTES
    }

    #[inline(always)]
    pub fn reserve_scratch<F: Fabric<Memory = M>>(&mut self, fabric: &mut F, bytes: usize) {
        if bytes > self.scratch_bytes {
            (self.scratch, self.scratch_bytes) = (Some(fabric.allocate(bytes)), bytes);
        }
    }

    /// Makes sure of the first `bytes` of a half.
    #[inline(always)]
    pub fn map_half<F: Fabric<Memory = M>>(
        &mut self,
        fabric: &mut F,
        (room, key): &(M, u64),
        lane: Lane,
        half: usize,
        bytes: usize,
    ) -> io::Result<()> {
        if bytes > self.mapped_bytes(half) {
            // Doubling bounds how often calls that grow have to fault all their pages in again.
            let bytes = bytes.max(2 * self.mapped_bytes(half)).min(SHARED_BYTES);
            let offset = (2 * lane as usize + half) * SHARED_BYTES;
            self.halves[half] = Some(fabric.map_room((room, *key), offset, bytes)?);
        }
        Ok(())
    }

    #[inline(always)]
    fn mapped_bytes(&self, half: usize) -> usize {
        self.half(half).map_or(0, |mapped| mapped.bytes)
    }
}

/// The lanes that have kept [much](LaneMemory::is_large) memory after a call, the latest last.
#[derive(Default)]
pub(crate) struct LargeLanes(VecDeque<(GroupId, Lane)>);

impl LargeLanes {
    pub(super) fn note_use(&mut self, group: GroupId, lane: Lane) {
        if self.0.back() != Some(&(group, lane)) {
            self.0.retain(|&other| other != (group, lane));
            self.0.push_back((group, lane));
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// Takes the memory from all but the latest of the large lanes. One that is running is noted again when it ends.
    #[inline(always)]
    pub(crate) fn unmap_stale_lanes(&mut self) {
        while self.host.large_lanes.0.len() > LARGE_LANES {
            self.unmap_stalest_lane();
        }
    }

    #[cold]
    fn unmap_stalest_lane(&mut self) {
        if let Some((id, lane)) = self.host.large_lanes.0.pop_front()
            && let Some(group) = self.groups.get_mut(&id)
            && let track = &mut group.collectives.tracks[lane as usize]
            && track.current.is_none()
        {
            track.memory = LaneMemory::default();
        }
    }
}
