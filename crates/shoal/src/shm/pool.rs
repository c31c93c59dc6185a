//! The node's pool of buffers, which go back and forth between the processes that talk, with the payloads of their frames.
//!
//! A line of a ring crosses between two cores twice for each use: the writer takes it from the reader's cache, and the
//! reader takes it back. A buffer belongs to whoever read it last, who *keeps* it for its next payload the other way. So it
//! is written where it is cached already, and crosses once.
//!
//! ```text
//! a keeps   frames                  b keeps
//! 1                                 2
//!           a: in 1 ->  <- b: in 2
//! 2                                 1
//! ```
//!
//! A buffer is a power of two of *units*, and lies in one *slab* of 64. A word for each slab has a bit for each unit that is
//! taken. Taking a buffer and giving it back are one atomic operation each, so a process may stop anywhere.
//!
//! Only its owner ever gives a buffer back. One that stops or dies can keep [a bounded part](Pool::keep) of the pool from the
//! others, and nobody waits for that: without a buffer a payload goes through the [ring](super::ring), in pieces if it must.
//! See journal/buffer-pool.md.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use arrayvec::ArrayVec;
use shoal_os::Region;

use super::limits::{
    BUFFER_GAP_BYTES, FRAME_BYTES, KEPT_PAIR_BUFFERS, KEPT_PERCENT, PAGE_BYTES, POOLED_BYTES_A_RING,
};
use super::node_memory::Local;

const SLAB_BYTES: usize = FRAME_BYTES;
/// The gap after a slab is never touched, and so takes no memory.
const SLAB_PITCH_BYTES: usize = SLAB_BYTES + BUFFER_GAP_BYTES;
const UNIT_BYTES: usize = SLAB_BYTES / u64::BITS as usize;
/// Room for the words of the largest pool.
const WORDS_BYTES: usize = 16 << 10;
/// The low bits of a buffer's name: one more than the logarithm of its units.
const SIZE_BITS: u32 = 3;

/// A buffer's name: its first unit, and its size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Buffer(pub NonZeroU32);

impl Buffer {
    fn new(unit: usize, size: u32) -> Self {
        Self(NonZeroU32::new((unit as u32) << SIZE_BITS | size).expect("no size is 0"))
    }

    #[inline(always)]
    fn size(self) -> u32 {
        self.0.get() % (1 << SIZE_BITS)
    }

    #[inline(always)]
    fn unit(self) -> usize {
        (self.0.get() >> SIZE_BITS) as usize
    }

    #[inline(always)]
    fn bytes(self) -> usize {
        (UNIT_BYTES / 2) << self.size()
    }

    /// Where it lies in the [pool's memory](Pool::memory).
    #[inline(always)]
    pub fn offset(self) -> usize {
        self.unit() * UNIT_BYTES + self.unit() / u64::BITS as usize * BUFFER_GAP_BYTES
    }

    /// Its bits in its slab's word.
    fn bits(self) -> u64 {
        u64::MAX >> (u64::BITS as usize - self.bytes() / UNIT_BYTES) << (self.unit() % u64::BITS as usize)
    }
}

/// The size of the smallest buffer that holds `bytes`, and the gap after them.
#[inline(always)]
fn size_for(bytes: usize) -> u32 {
    ((bytes + (BUFFER_GAP_BYTES - 1)).min(SLAB_BYTES - 1) / (UNIT_BYTES / 2)).ilog2() + 1
}

/// The first unit of a free buffer of this size, in a slab whose word is `taken`.
fn first_free(taken: u64, size: u32) -> Option<usize> {
    let units = 1 << (size - 1);
    let starts = (0..size - 1).fold(!taken, |free, step| free & free >> (1 << step));
    let aligned = starts & (u64::MAX / (u64::MAX >> (u64::BITS - units)));
    (aligned != 0).then(|| aligned.trailing_zeros() as usize)
}

/// The memory that a pool of about `bytes` needs: the slabs, and then their words.
pub fn footprint_bytes(bytes: usize) -> usize {
    (bytes / SLAB_BYTES * SLAB_PITCH_BYTES + WORDS_BYTES).next_multiple_of(PAGE_BYTES)
}

/// What a process has for one other.
#[derive(Clone, Default)]
struct Shelf {
    /// The warmest is last.
    buffers: ArrayVec<Buffer, KEPT_PAIR_BUFFERS>,
    /// How many payloads have come through the ring and not been answered. An answer is worth a buffer, since that will come back.
    unanswered: u32,
}

/// One process's part in its node's pool.
pub struct Pool {
    memory: Region,
    slabs: usize,
    /// The slab where this process begins to search. Each has its own, so that they seldom write the same words.
    home: usize,
    shelves: Vec<Shelf>,
    kept_bytes: usize,
    most_kept_bytes: usize,
    /// The shelf that is next to lose a buffer, if too much is kept.
    victim: Local,
    /// The buffer whose payload is being handled, and its sender.
    in_use: Option<(Local, Buffer)>,
}

impl Pool {
    pub fn new(memory: Region, me: Local, locals: usize) -> Self {
        let slabs = (memory.len() - WORDS_BYTES) / SLAB_PITCH_BYTES;
        Self {
            memory,
            slabs,
            home: me * slabs / locals,
            shelves: vec![Shelf::default(); locals],
            kept_bytes: 0,
            most_kept_bytes: slabs * SLAB_BYTES / locals * KEPT_PERCENT / 100,
            victim: me,
            in_use: None,
        }
    }

    #[inline(always)]
    pub fn memory(&self) -> &Region {
        &self.memory
    }

    /// Gives up the warmest buffer of the right size that is kept for `other`.
    #[inline(always)]
    pub fn take_kept(&mut self, other: Local, bytes: usize) -> Option<Buffer> {
        let (buffers, size) = (&mut self.shelves[other].buffers, size_for(bytes));
        let buffer = buffers.swap_remove(buffers.iter().rposition(|buffer| buffer.size() == size)?);
        self.kept_bytes -= buffer.bytes();
        Some(buffer)
    }

    /// Takes note of a payload from `other` that has come through the ring.
    #[inline(always)]
    pub fn note_unpooled(&mut self, other: Local) {
        let unanswered = &mut self.shelves[other].unanswered;
        *unanswered = (*unanswered + 1).min(KEPT_PAIR_BUFFERS as u32);
    }

    /// Whether the payload that is about to go to `other` answers one of those.
    #[inline(always)]
    pub fn answers(&mut self, other: Local) -> bool {
        let unanswered = &mut self.shelves[other].unanswered;
        std::mem::replace(unanswered, unanswered.saturating_sub(1)) > 0
    }

    /// Takes a buffer that nobody owns, if there is any.
    #[inline(never)]
    pub fn take_free(&self, bytes: usize) -> Option<Buffer> {
        let size = size_for(bytes);
        (self.home..self.slabs).chain(0..self.home).find_map(|slab| {
            let mut found = None;
            // Acquire: pairs with the release in `give_back`.
            let _ = self.word(slab).fetch_update(Acquire, Relaxed, |taken| {
                found = (taken != u64::MAX)
                    .then(|| first_free(taken, size))
                    .flatten()
                    .map(|unit| Buffer::new(slab * u64::BITS as usize + unit, size));
                Some(taken | found?.bits())
            });
            found
        })
    }

    /// Takes a buffer that has come from `other`, whose payload stays until the next [`release`](Self::release).
    #[inline(always)]
    pub fn receive(&mut self, other: Local, buffer: Buffer) {
        self.release();
        self.in_use = Some((other, buffer));
    }

    /// Keeps the last buffer that was received. Not before its frame has been handled, since handling it may send others.
    #[inline(always)]
    pub fn release(&mut self) {
        if let Some((other, buffer)) = self.in_use.take() {
            self.keep(other, buffer);
        }
    }

    /// A process keeps less than its share of the pool, so some of that is always free or on its way.
    #[inline(always)]
    fn keep(&mut self, other: Local, buffer: Buffer) {
        let buffers = &mut self.shelves[other].buffers;
        let is_full = buffers.is_full() || buffers.len() * buffer.bytes() >= 2 * POOLED_BYTES_A_RING;
        if is_full {
            self.give_back_oldest(other);
        }
        self.shelves[other].buffers.push(buffer);
        self.kept_bytes += buffer.bytes();
        if self.kept_bytes > self.most_kept_bytes {
            self.shed();
        }
    }

    #[inline(never)]
    fn shed(&mut self) {
        while self.kept_bytes > self.most_kept_bytes {
            self.victim = if self.victim == 0 { self.shelves.len() } else { self.victim } - 1;
            if !self.shelves[self.victim].buffers.is_empty() {
                self.give_back_oldest(self.victim);
            }
        }
    }

    #[inline(never)]
    fn give_back_oldest(&mut self, other: Local) {
        let buffer = self.shelves[other].buffers.remove(0);
        self.kept_bytes -= buffer.bytes();
        // Release: pairs with the acquire in `take_free`.
        self.word(buffer.unit() / u64::BITS as usize).fetch_and(!buffer.bits(), Release);
    }

    /// Gives back what is kept for a process that has failed.
    pub fn forget(&mut self, other: Local) {
        while !self.shelves[other].buffers.is_empty() {
            self.give_back_oldest(other);
        }
    }

    fn word(&self, slab: usize) -> &AtomicU64 {
        self.memory.word(self.slabs * SLAB_PITCH_BYTES + slab * size_of::<u64>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_of_mixed_sizes_hold_their_payloads_and_never_overlap() {
        let mut pool = Pool::new(Region::zeroed(footprint_bytes(8 * SLAB_BYTES)), 1, 2);
        let mut held: Vec<Buffer> = Vec::new();
        for turn in 0..5000 {
            let bytes = 1 + turn * 7919 % (FRAME_BYTES >> (turn % 9));
            let Some(buffer) = pool.take_free(bytes) else {
                pool.keep(0, held.swap_remove(turn % held.len()));
                continue;
            };
            assert!((bytes..2 * (bytes + BUFFER_GAP_BYTES)).contains(&buffer.bytes()));
            let is_apart = |it: &Buffer| {
                it.offset() + it.bytes() <= buffer.offset()
                    || buffer.offset() + buffer.bytes().max(bytes + BUFFER_GAP_BYTES) <= it.offset()
            };
            assert!(held.iter().chain(&pool.shelves[0].buffers).all(is_apart));
            held.push(buffer);
        }
        held.into_iter().for_each(|buffer| pool.keep(0, buffer));
        pool.forget(0);
        assert_eq!(std::iter::from_fn(|| pool.take_free(FRAME_BYTES)).count(), 8);
    }
}
