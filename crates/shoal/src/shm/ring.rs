//! A queue of frames in shared memory, with one writer and one reader.
//!
//! A record is a stamp, a header and a payload, and starts on a cache line. The stamp is the record's position
//! in the endless stream, plus one, and is written last. The reader polls the place of the next stamp, so a
//! frame of up to eight bytes reaches it in one cache miss, and no stamp of an earlier lap can pass for new.
//!
//! ```text
//! | bytes read, blocked writers | record | record | record ......... | overhang |
//!                               ^ a lap starts                       ^ and ends
//! ```
//! The last record of a lap runs on into the overhang, so every payload is in one piece.
//!
//! A writer that finds the ring full sets its bit among the *blocked writers*, so that new room wakes nobody else.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_os::Intent;
use zerocopy::IntoBytes;

use super::limits::{
    APART_BYTES, CLAIMED_BYTES, LINE_BYTES, LONG_PAYLOAD_BYTES, PREFETCHED_BYTES, SHARED_RECORD_BYTES,
};
// From the parent, so that tests/interleavings.rs can put its model checker's in their place.
use super::{Region, StoreChoice, bitmap, fence};

const STAMP_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = STAMP_BYTES + HEADER_BYTES;

const BLOCKED_OFFSET: usize = size_of::<u64>();
/// On a node of more processes than this, several have the same bit among the blocked writers.
const BLOCKED_BITS: usize = 448;

/// Where in its record a payload starts. One that does not fit the first line stays off it, since the reader polls
/// that line, and would take it back between the writes of the payload and of the stamp.
#[inline(always)]
fn payload_offset(bytes: usize) -> usize {
    if HEAD_BYTES + bytes <= LINE_BYTES { HEAD_BYTES } else { LINE_BYTES }
}

/// The largest payload in a ring whose laps are `lap_bytes` long, a power of two.
pub const fn payload_bytes(lap_bytes: usize) -> usize {
    lap_bytes / 2
}

/// The memory that such a ring needs.
pub const fn footprint_bytes(lap_bytes: usize) -> usize {
    APART_BYTES + lap_bytes + payload_bytes(lap_bytes)
}

/// What the two ends work out alike.
struct Ring {
    memory: Region,
    lap_bytes: u64,
}

impl Ring {
    fn offset(&self, position: u64) -> usize {
        APART_BYTES + (position & (self.lap_bytes - 1)) as usize
    }

    /// Where the record after one with a payload of `bytes` starts.
    fn after(&self, position: u64, bytes: usize) -> u64 {
        let next_lap = (position | (self.lap_bytes - 1)) + 1;
        next_lap.min(position + (payload_offset(bytes) + bytes).next_multiple_of(LINE_BYTES) as u64)
    }
}

pub struct Writer {
    ring: Ring,
    /// This process's number among those of its node.
    me: usize,
    written: u64,
    /// What the reader had released when last asked. Asking costs a cache miss.
    released: u64,
    store_choice: StoreChoice,
}

impl Writer {
    pub fn new(memory: Region, lap_bytes: usize, me: usize) -> Self {
        Self {
            ring: Ring { memory, lap_bytes: lap_bytes as u64 },
            me,
            written: 0,
            released: 0,
            store_choice: StoreChoice::default(),
        }
    }

    /// How many bytes have been written to the ring.
    pub fn position(&self) -> u64 {
        self.written
    }

    /// Goes on from where another writer of the ring has stopped.
    pub fn resume_at(&mut self, position: u64) {
        self.written = position;
    }

    /// Whether a payload of `bytes` can be pushed now.
    fn has_room(&mut self, bytes: usize) -> bool {
        // Strictly less, so that the place of the following stamp is free too.
        let end = self.ring.after(self.written, bytes);
        end - self.released < self.ring.lap_bytes || self.ask_for_room(end)
    }

    /// Whether the reader has made room for a record up to `end`. If not, this becomes a blocked writer.
    #[cold]
    fn ask_for_room(&mut self, end: u64) -> bool {
        let mut look = || {
            // Acquire: pairs with the release in `Reader::release`.
            self.released = self.ring.memory.word(0).load(Acquire);
            end - self.released < self.ring.lap_bytes
        };
        if look() {
            return true;
        }
        let (word, bit) = bitmap::locate(self.me % BLOCKED_BITS);
        let blocked = self.ring.memory.word(BLOCKED_OFFSET + word * size_of::<u64>());
        if blocked.load(Relaxed) & bit != 0 {
            return false;
        }
        blocked.fetch_or(bit, Relaxed);
        // Pairs with the fence in `Reader::take_blocked`: either this sees the room, or the reader sees the bit.
        fence(SeqCst);
        look()
    }

    /// Writes a frame, unless the ring is too full.
    pub fn push(&mut self, header: &Header, payload: &Region, start: usize) -> bool {
        let bytes = header.length();
        assert!(bytes <= payload_bytes(self.ring.lap_bytes as usize), "a frame is too large for its ring");
        if !self.has_room(bytes) {
            return false;
        }
        let (memory, offset) = (&self.ring.memory, self.ring.offset(self.written));
        let next = self.ring.after(self.written, bytes);

        let is_long = bytes >= LONG_PAYLOAD_BYTES && !payload.is_scattered();
        if !is_long && HEAD_BYTES + bytes > LINE_BYTES {
            // The reader's processor fetches ahead, and may have taken back the lines that were claimed.
            memory.hint(offset + LINE_BYTES, bytes.min(PREFETCHED_BYTES), Intent::Write);
        }
        // Old payload could spell the next stamp. Looking first leaves that line in the reader's cache.
        let next_stamp = memory.word(self.ring.offset(next));
        if next_stamp.load(Relaxed) == next + 1 {
            next_stamp.store(0, Relaxed);
        }
        // The line that the reader polls is written last, and all at once.
        if is_long {
            self.store_choice.copy((payload, start), (memory, offset + LINE_BYTES), bytes);
        } else {
            payload.copy_to(start, memory, offset + payload_offset(bytes), bytes);
        }
        memory.write(offset + STAMP_BYTES, header.as_bytes());
        // Release: pairs with the acquire in `Reader::pop`.
        memory.word(offset).store(self.written + 1, Release);
        let record_bytes = (next - self.written) as usize;
        if record_bytes <= SHARED_RECORD_BYTES {
            memory.hint(offset, record_bytes, Intent::Share);
        }
        self.written = next;
        if !is_long {
            self.claim_ahead(record_bytes);
        }
        true
    }

    /// Takes the lines for another record like the last from the reader's cache, except the one that it polls.
    fn claim_ahead(&self, record_bytes: usize) {
        let (start, bytes) =
            (self.written + LINE_BYTES as u64, record_bytes.clamp(APART_BYTES, CLAIMED_BYTES));
        if start + bytes as u64 - self.released < self.ring.lap_bytes {
            self.ring.memory.hint(self.ring.offset(start), bytes, Intent::Write);
        }
    }
}

pub struct Reader {
    ring: Ring,
    read: u64,
    released: u64,
}

impl Reader {
    pub fn new(memory: Region, lap_bytes: usize) -> Self {
        Self { ring: Ring { memory, lap_bytes: lap_bytes as u64 }, read: 0, released: 0 }
    }

    /// The next frame, and where its payload lies until the next [`release`](Self::release).
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(Header, (Region, usize))> {
        let (memory, offset) = (&self.ring.memory, self.ring.offset(self.read));
        // Acquire: pairs with the release in `Writer::push`.
        if memory.word(offset).load(Acquire) != self.read + 1 {
            return None;
        }
        let mut header = Header::default();
        memory.read(offset + STAMP_BYTES, header.as_mut_bytes());
        let start = offset + payload_offset(header.length());
        memory.hint(start, header.length().min(PREFETCHED_BYTES), Intent::Read);
        self.read = self.ring.after(self.read, header.length());
        self.prefetch();
        Some((header, (self.ring.memory.clone(), start)))
    }

    /// How many bytes have been popped.
    pub fn position(&self) -> u64 {
        self.read
    }

    /// Starts to fetch the line that [`pop`](Self::pop) will look at next.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.ring.memory.hint(self.ring.offset(self.read), STAMP_BYTES, Intent::Read);
    }

    /// Lets the writer reuse what has been popped, and says whether it was told. It is told once in a quarter
    /// of a lap, which always leaves it room for the largest frame.
    #[inline]
    pub fn release(&mut self) -> bool {
        let is_due = self.read - self.released >= self.ring.lap_bytes / 4;
        if is_due {
            self.released = self.read;
            // Release: pairs with the acquire in `Writer::has_room`.
            self.ring.memory.word(0).store(self.read, Release);
        }
        is_due
    }

    /// After a release: names those of the node's `locals` processes that may have found the ring full.
    pub fn take_blocked(&self, locals: usize, mut each: impl FnMut(usize)) {
        fence(SeqCst);
        for word in 0..bitmap::words(locals.min(BLOCKED_BITS)) {
            let blocked = self.ring.memory.word(BLOCKED_OFFSET + word * size_of::<u64>());
            if blocked.load(Relaxed) != 0 {
                for bit in bitmap::ones(word, blocked.swap(0, Relaxed)) {
                    (bit..locals).step_by(BLOCKED_BITS).for_each(&mut each);
                }
            }
        }
    }
}
