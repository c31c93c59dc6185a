//! Buffer guards: noticing that a program has changed the buffer of a pending send, as when a destructor frees it.
//!
//! A send whose call returns before its data has left is *guarded*: its buffer is checksummed first. The guard travels
//! with the `ExposedBuffer` frame or the fragments. The receiver sums what it gets, and its receive fails if the two
//! differ. Only the receiver can tell, since the program may write between any two readings by the sender.

use shoal_wire::{At, Buffer, BufferGuard, Fabric, join_checksums};

use crate::worker::{Landing, Payload, Worker};

/// The checksums so far of a message's head, if it has one, and of the rest. Either may arrive first.
#[derive(Clone, Copy, Default)]
pub(super) struct Sums {
    pub head: u32,
    rest: u32,
    rest_bytes: usize,
}

impl Sums {
    /// Adds the next `bytes` of the rest, which lie at `part`.
    pub fn add<F: Fabric>(&mut self, fabric: &mut F, part: At<F::Region>, bytes: usize) {
        self.rest = fabric.extend_checksum(self.rest, part, bytes);
        self.rest_bytes += bytes;
    }

    /// Stores the next fragment and adds it. One that has crossed the network has been summed already.
    pub fn store<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        fragment: Payload<F::Region>,
        to: At<F::Region>,
        landing: Landing,
    ) {
        let Payload { at, bytes, checksum } = fragment;
        self.rest = match checksum {
            Some(checksum) => {
                if landing == Landing::Elsewhere {
                    worker.copy(at, to, bytes);
                }
                join_checksums(self.rest, checksum, bytes)
            }
            None => worker.fabric.copy_and_checksum(self.rest, at, to, bytes, false),
        };
        self.rest_bytes += bytes;
    }

    pub fn guard(self) -> BufferGuard {
        guard_from(join_checksums(self.head, self.rest, self.rest_bytes))
    }
}

pub(super) fn guard_from(checksum: u32) -> BufferGuard {
    BufferGuard::MIN.saturating_add(checksum.into())
}

/// The guard of a message whose parts, each of `part_bytes`, have these checksums.
pub(crate) fn guard_of_parts(checksums: &[u32], part_bytes: usize) -> BufferGuard {
    guard_from(
        checksums.iter().copied().reduce(|sum, part| join_checksums(sum, part, part_bytes)).unwrap_or(0),
    )
}

pub(crate) fn guard_of<F: Fabric>(fabric: &mut F, data: &Buffer<F::Region>) -> BufferGuard {
    guard_from(if data.bytes > 0 { fabric.checksum(At(&data.memory, 0), data.bytes) } else { 0 })
}
