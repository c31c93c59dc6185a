//! Buffer guards: noticing that a program has changed the buffer of a pending send, as when a destructor frees it.
//!
//! A send whose call returns before its data has left is *guarded*: its buffer is checksummed first. The guard travels
//! with the `ExposedBuffer` frame or the fragments. The receiver sums what it gets, and its receive fails if the two
//! differ. Only the receiver can tell, since the program may write between any two readings by the sender.

use std::num::NonZeroU64;

use crate::limits::HEAD_BYTES;
use crate::{At, Buffer, Fabric};

/// The checksum of a message as its send was started.
pub(crate) type BufferGuard = NonZeroU64;

/// The checksums so far of a message's head and of the rest. Either may arrive first, but each comes in order.
#[derive(Clone, Copy, Default)]
pub(super) struct Sums([u32; 2]);

impl Sums {
    /// `part` holds `bytes` of the message, from `offset` on.
    pub fn add<F: Fabric>(&mut self, fabric: &mut F, part: At<F::Region>, offset: usize, bytes: usize) {
        let ([head, rest], head_bytes) = (&mut self.0, HEAD_BYTES.saturating_sub(offset).min(bytes));
        if head_bytes > 0 {
            *head = fabric.extend_checksum(*head, part, head_bytes);
        }
        if bytes > head_bytes {
            *rest = fabric.extend_checksum(*rest, At(part.0, part.1 + head_bytes), bytes - head_bytes);
        }
    }

    pub fn guard(self) -> BufferGuard {
        let [head, rest] = self.0.map(u64::from);
        BufferGuard::new(head << u32::BITS | rest).unwrap_or(BufferGuard::MAX)
    }
}

pub(crate) fn guard_of<F: Fabric>(fabric: &mut F, data: &Buffer<F::Region>) -> BufferGuard {
    let mut sums = Sums::default();
    sums.add(fabric, At(&data.memory, 0), 0, data.bytes);
    sums.guard()
}
