//! Rings with many writers, for nodes that have too many processes for a [ring](super::ring) between each pair.
//!
//! Each receiver has [`SHARED_RINGS`] of them. A sender locks one for the time of one push, and the frame's header names
//! the sender.
//!
//! ```text
//! | bytes written, and the lock | bytes popped | an ordinary ring |
//! ```
//! Nobody waits for a lock for long, since its holder may be stopped or dead. The receiver takes no lock, so it goes on
//! reading. A sender whose frames have all been popped may move to any other ring, and its frames stay in order. If it finds
//! them all locked it uses a reserve ring of its own, whose pages do not exist until then. See journal/dense-nodes.md.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use shoal_os::Region;
use shoal_wire::Header;

use super::LANES;
use super::limits::{APART_BYTES, LOCK_TRIES, SHARED_RINGS};
use super::node_memory::{Local, NodeMemory};
use super::ring::Writer;

/// What a shared ring has in front of the ordinary one.
pub const PREAMBLE_BYTES: usize = 2 * APART_BYTES;

const WRITTEN_OFFSET: usize = 0;
const POPPED_OFFSET: usize = APART_BYTES;

/// The low bit of the bytes written, which are a multiple of a cache line.
const LOCKED: u64 = 1;

/// The words in front of a shared ring.
pub struct Preamble(pub Region);

impl Preamble {
    /// Tells the senders how far the receiver has come.
    #[inline(always)]
    pub fn set_popped(&self, position: u64) {
        // Release: pairs with the acquire in `SharedWriter::push`.
        self.0.word(POPPED_OFFSET).store(position, Release);
    }

    /// Returns the bytes written, unless another sender keeps the lock.
    #[inline]
    pub(super) fn lock(&self, tries: usize) -> Option<u64> {
        let word = self.0.word(WRITTEN_OFFSET);
        for _ in 0..tries {
            let written = word.load(Relaxed);
            // Acquire: pairs with the release in `unlock`.
            if written & LOCKED == 0
                && word.compare_exchange(written, written | LOCKED, Acquire, Relaxed).is_ok()
            {
                return Some(written);
            }
            std::hint::spin_loop();
        }
        None
    }

    #[inline]
    fn unlock(&self, written: u64) {
        // Release: pairs with the acquire in `lock`.
        self.0.word(WRITTEN_OFFSET).store(written, Release);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Push {
    Done,
    Full,
    Locked,
}

/// Writes a frame to a ring that is locked, and says whether all of it has found room.
pub type Write<'a> = &'a mut dyn FnMut(&mut Writer, &Header) -> bool;

/// One sender's end of all the rings to one receiver, on one lane.
pub struct SharedWriter {
    receiver: Local,
    /// The index of the reserve ring, which also tells the receiver the sender and the lane.
    origin: usize,
    /// Counts through the shared rings, for when the sender has to try another.
    turn: usize,
    /// The ring that the sender used last.
    preamble: Preamble,
    writer: Writer,
    /// Where the sender's last frame in that ring ends.
    end: u64,
    is_locked_out: bool,
}

impl SharedWriter {
    pub fn new(node_memory: &NodeMemory, receiver: Local, origin: usize) -> Self {
        Self::on_ring(node_memory, receiver, origin, node_memory.pair_rings() + origin % SHARED_RINGS)
    }

    fn on_ring(node_memory: &NodeMemory, receiver: Local, origin: usize, index: usize) -> Self {
        Self {
            receiver,
            origin,
            turn: origin,
            preamble: node_memory.preamble(receiver, index).expect("the node shares its rings"),
            writer: node_memory.open_ring(origin / LANES.len(), receiver, index),
            end: 0,
            is_locked_out: false,
        }
    }

    /// Whether the last push failed for a lock. Nobody wakes the sender when that ends.
    pub fn is_locked_out(&self) -> bool {
        self.is_locked_out
    }

    /// Whether a long frame would find room, or could try another ring.
    pub fn has_ample_room(&mut self) -> bool {
        self.writer.resume_at(self.preamble.0.word(WRITTEN_OFFSET).load(Relaxed) & !LOCKED);
        self.preamble.0.word(POPPED_OFFSET).load(Relaxed) >= self.end || self.writer.has_ample_room()
    }

    /// Writes a frame, unless no ring can take it yet.
    #[inline(never)]
    pub fn push(&mut self, node_memory: &NodeMemory, header: &Header, write: Write) -> bool {
        let header = &header.with_origin(self.origin as u32);
        // Acquire: pairs with the release in `set_popped`.
        let may_move = |this: &Self| this.preamble.0.word(POPPED_OFFSET).load(Acquire) >= this.end;
        let mut outcome = self.push_here(header, write, LOCK_TRIES);
        if outcome != Push::Done && may_move(self) {
            outcome = self.push_elsewhere(node_memory, header, write);
        }
        self.is_locked_out = outcome == Push::Locked;
        outcome == Push::Done
    }

    #[inline]
    fn push_here(&mut self, header: &Header, write: Write, tries: usize) -> Push {
        let Some(written) = self.preamble.lock(tries) else { return Push::Locked };
        self.writer.resume_at(written);
        let is_done = write(&mut self.writer, header);
        self.preamble.unlock(self.writer.position());
        // Even if the frame is not done, some pieces of it may be.
        if self.writer.position() != written {
            self.end = self.writer.position();
        }
        if is_done { Push::Done } else { Push::Full }
    }

    /// Tries the next shared ring that is not locked, or the reserve if all are. A sender with frames for hundreds of full
    /// rings comes here for each in every pass, so it looks no further. A full ring will be emptied, and that wakes it.
    #[cold]
    fn push_elsewhere(&mut self, node_memory: &NodeMemory, header: &Header, write: Write) -> Push {
        for step in 0..=SHARED_RINGS {
            self.turn += 1;
            let index = if step < SHARED_RINGS {
                node_memory.pair_rings() + self.turn % SHARED_RINGS
            } else {
                self.origin
            };
            let mut moved = Self::on_ring(node_memory, self.receiver, self.origin, index);
            let outcome = moved.push_here(header, write, 1);
            if moved.end > 0 {
                *self = Self { turn: self.turn, ..moved };
            }
            if outcome != Push::Locked {
                return outcome;
            }
        }
        unreachable!("nobody else locks the reserve")
    }
}
