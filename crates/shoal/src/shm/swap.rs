//! Swap buffers, which go back and forth between two processes with the payloads of their frames.
//!
//! A line of a ring crosses between two cores twice for each use: the writer takes it from the reader's cache, and the
//! reader takes it back. A swap buffer belongs to whoever read it last, and carries that process's next payload the
//! other way. So it is written where it is cached already, and crosses once.
//!
//! ```text
//! a owns    frames                  b owns
//! 1 2                               3 4
//! 2         a: in 1 ->  <- b: in 3  4
//! 3 2                               1 4
//! ```
//!
//! No buffer is ever handed back empty. A process that has none writes its payload into the [ring](super::ring), as in
//! a stream that goes one way. See journal/swap-buffers.md.

use shoal_os::Region;

use super::limits::{ALL_SWAP_BYTES, LARGEST_SWAP_BYTES, SMALLEST_SWAP_BYTES};
use super::node_memory::Local;
use super::ring::ENCLOSED_BYTES;

/// How many buffers two processes have together. They are numbered from 1.
const PAIR_BUFFERS: usize = 4;
/// The bits of one number in a stack of them.
const NUMBER_BITS: u32 = 4;

/// The size of each buffer on a node of `locals` processes, or 0 if there is no room for any.
fn buffer_bytes(locals: usize) -> usize {
    let share_bytes = (ALL_SWAP_BYTES / first_buffer(0, locals).max(1)).min(LARGEST_SWAP_BYTES);
    if share_bytes < SMALLEST_SWAP_BYTES { 0 } else { 1 << share_bytes.ilog2() }
}

/// The memory that all the buffers of such a node need.
pub fn footprint_bytes(locals: usize) -> usize {
    first_buffer(0, locals) * buffer_bytes(locals)
}

/// How many buffers lie before those of a pair.
#[inline(always)]
fn first_buffer(lower: Local, higher: Local) -> usize {
    (higher * (higher - 1) / 2 + lower) * PAIR_BUFFERS
}

/// One process's part in its node's swap buffers.
pub struct SwapBuffers {
    memory: Region,
    buffer_bytes: usize,
    me: Local,
    /// For each other process: a stack of the numbers of the buffers that this one owns. The warmest is in the lowest bits.
    owned: Vec<u16>,
    /// The buffer whose payload is being handled.
    in_use: Option<(Local, u16)>,
}

impl SwapBuffers {
    pub fn new(memory: Region, me: Local, locals: usize) -> Self {
        let owned = (0..locals).map(|other| if me < other { 0x21 } else { 0x43 }).collect();
        Self { memory, buffer_bytes: buffer_bytes(locals), me, owned, in_use: None }
    }

    /// Whether a payload of this size is for a swap buffer.
    #[inline(always)]
    pub fn suits(&self, bytes: usize) -> bool {
        bytes > ENCLOSED_BYTES && bytes <= self.buffer_bytes
    }

    #[inline(always)]
    pub fn has_any_for(&self, other: Local) -> bool {
        self.owned[other] != 0
    }

    /// Copies a payload into the warmest buffer for `other`, gives that up, and returns its number.
    #[inline(always)]
    pub fn fill(&mut self, other: Local, payload: &Region, start: usize, bytes: usize) -> u64 {
        let number = u64::from(self.owned[other] % (1 << NUMBER_BITS));
        self.owned[other] >>= NUMBER_BITS;
        payload.copy_to(start, &self.memory, self.offset(other, number), bytes);
        number
    }

    /// Where a payload from `other` lies, until the next [`release`](Self::release).
    #[inline(always)]
    pub fn receive(&mut self, other: Local, number: u64) -> (&Region, usize) {
        self.release();
        self.in_use = Some((other, number as u16));
        (&self.memory, self.offset(other, number))
    }

    /// Takes the last buffer that was received for this process's own. Not before its frame has been handled, since
    /// handling it may send others.
    #[inline(always)]
    pub fn release(&mut self) {
        if let Some((other, number)) = self.in_use.take() {
            self.owned[other] = self.owned[other] << NUMBER_BITS | number;
        }
    }

    #[inline(always)]
    fn offset(&self, other: Local, number: u64) -> usize {
        (first_buffer(self.me.min(other), self.me.max(other)) + number as usize - 1) * self.buffer_bytes
    }
}
