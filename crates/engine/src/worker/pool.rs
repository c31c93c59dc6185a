//! The pool of buffers for private copies.

use shoal_wire::{At, Buffer, Fabric};

use super::Worker;
use crate::base::limits::{PINNED_BYTES, POOLED_BYTES};

/// What a copy of `bytes` occupies.
#[inline]
pub(crate) fn footprint(bytes: usize) -> usize {
    bytes.next_power_of_two().max(64)
}

impl<F: Fabric> Worker<F> {
    /// A private copy, to be handed back to [`recycle`](Self::recycle).
    pub fn keep(&mut self, from: At<F::Region>, bytes: usize) -> Buffer<F::Region> {
        let copy = self.spare_buffer(bytes);
        self.copy(from, At(&copy.memory, 0), bytes);
        copy
    }

    /// Like [`keep`](Self::keep), but the buffer's contents are arbitrary.
    #[inline]
    pub fn spare_buffer(&mut self, bytes: usize) -> Buffer<F::Region> {
        let size = footprint(bytes);
        let pooled = self.pool[size.ilog2() as usize].pop();
        if pooled.is_some() {
            self.pooled_bytes -= size;
            self.pooled_buffers -= 1;
        }
        let memory = pooled.unwrap_or_else(|| self.fabric.allocate(size));
        Buffer { memory, bytes }
    }

    pub fn recycle(&mut self, copy: Buffer<F::Region>) {
        let size = footprint(copy.bytes);
        if self.pooled_bytes + size <= POOLED_BYTES {
            self.pooled_bytes += size;
            self.pooled_buffers += 1;
            self.pool[size.ilog2() as usize].push(copy.memory);
        }
    }

    /// What the pool keeps the system from having back.
    #[inline(always)]
    pub fn pinned_bytes(&self) -> usize {
        self.pooled_bytes + self.pooled_buffers * PINNED_BYTES
    }

    pub fn empty_pool(&mut self) -> Vec<F::Region> {
        (self.pooled_bytes, self.pooled_buffers) = (0, 0);
        self.pool.iter_mut().flat_map(std::mem::take).collect()
    }
}
