//! Giving back the memory that is kept only to be used again.

use shoal_plan::Lane;
use shoal_wire::{CommId, Fabric};

use super::Engine;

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
        for (comm, lane) in self.worker.large_lanes.recent() {
            if let Some(comm) = self.comms.get_mut(&comm) {
                kept_bytes += comm.collectives.review_scratch(lane, &mut unused);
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

    #[cold]
    fn unmap_lane(&mut self, comm: CommId, lane: Lane) {
        if let Some(comm) = self.comms.get_mut(&comm) {
            comm.collectives.unmap_lane(lane);
        }
    }
}
