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
//! The last record of a lap runs on into the overhang, so its payload is in one piece. The last word of a record's first line
//! is a short payload, or says how much of a longer one follows, or names the [pooled](super::pool) buffer that holds it.
//! A record of that last kind skips a part of the ring in proportion, so the ring also bounds what its frames take of the pool.
//!
//! A writer that finds the ring full sets its bit among the *blocked writers*, so that new room wakes nobody else.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use shoal_os::Intent;
use shoal_wire::{HEADER_BYTES, Header};

use super::limits::{
    AMPLE_EIGHTHS, APART_BYTES, CLAIMED_BYTES, LINE_BYTES, LONG_PAYLOAD_BYTES, POOLED_BYTES_A_RING,
    PREFETCHED_BYTES, SHARED_RECORD_BYTES,
};
// From the parent, so that tests/interleavings.rs can put its model checker's in their place.
use super::{Line, Lines, Region, StoreChoice, bitmap, fence};

const STAMP_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = STAMP_BYTES + HEADER_BYTES;
const HEADER_WORDS: usize = HEADER_BYTES / size_of::<u64>();
/// A payload of up to this size is the last word of its record's first line. A longer one stays off that line, since the
/// reader polls it, and would take it back between the writes of the payload and of the stamp.
pub const ENCLOSED_BYTES: usize = LINE_BYTES - HEAD_BYTES;
/// Where the last word of a record's first line has the size of the piece that follows, and above that its start in the payload.
/// It has the name of a buffer below them.
const PIECE_SHIFT: u32 = 24;
const PIECES: usize = 1 << 20;

/// Where a ring with several writers is clean from.
const NEVER_CLEAN: u64 = u64::MAX;

/// The words of a ring's first line.
const READ: usize = 0;
const BLOCKED: usize = 1;
/// On a node of more processes than this, several have the same bit among the blocked writers.
const BLOCKED_BITS: usize = 448;

/// Where a frame's payload is.
pub enum Place {
    /// In the record's first line, at this offset in the [ring's memory](Reader::memory).
    Enclosed(usize),
    /// After that line lie `bytes` of it, from its byte `start` on.
    InRing { offset: usize, start: usize, bytes: usize },
    /// In the buffer of this name.
    Pooled(NonZeroU32),
}

/// The largest payload, or piece of one, in a ring whose laps are `lap_bytes` long, a power of two.
pub const fn payload_bytes(lap_bytes: usize) -> usize {
    lap_bytes / 2
}

/// The memory that such a ring needs.
pub const fn footprint_bytes(lap_bytes: usize) -> usize {
    APART_BYTES + lap_bytes + payload_bytes(lap_bytes)
}

/// Positions count bytes in 64 bits, which last for centuries.
#[inline(always)]
fn line_after(position: u64) -> u64 {
    position.wrapping_add(LINE_BYTES as u64)
}

/// What the two ends work out alike.
struct Ring {
    lines: Lines,
    /// One less than the bytes of a lap.
    mask: u32,
    /// By how much a pooled payload's size is shifted, to give what its record skips.
    skip_shift: u32,
}

impl Ring {
    fn new(memory: Region, lap_bytes: usize) -> Self {
        let skip_shift = (POOLED_BYTES_A_RING / lap_bytes).max(1).ilog2();
        Self { lines: Lines::new(memory), mask: lap_bytes as u32 - 1, skip_shift }
    }

    #[inline(always)]
    fn offset(&self, position: u64) -> usize {
        APART_BYTES + (position as u32 & self.mask) as usize
    }

    #[inline(always)]
    fn lap_bytes(&self) -> u64 {
        u64::from(self.mask) + 1
    }

    #[inline(always)]
    fn line(&self, position: u64) -> &Line {
        &self.lines[APART_BYTES / LINE_BYTES + (position as u32 & self.mask) as usize / LINE_BYTES]
    }

    /// Where the next record starts, after one whose first line is followed by `bytes`.
    #[inline(always)]
    fn after(&self, position: u64, bytes: usize) -> u64 {
        let next_lap = (position | u64::from(self.mask)) + 1;
        next_lap.min(position + (LINE_BYTES + bytes).next_multiple_of(LINE_BYTES) as u64)
    }

    /// Where the next record starts, after one whose pooled payload has `bytes`.
    #[inline(always)]
    fn after_pooled(&self, position: u64, bytes: usize) -> u64 {
        self.after(position, (bytes >> (self.skip_shift % usize::BITS)).saturating_sub(LINE_BYTES))
    }
}

pub struct Writer {
    ring: Ring,
    /// This process's number among those of its node.
    me: usize,
    written: u64,
    /// What the reader had released when last asked. Asking costs a cache miss.
    released: u64,
    /// From this position on, every line holds a stamp of the lap before, and no payload.
    clean_from: u64,
    store_choice: StoreChoice,
}

impl Writer {
    pub fn new(memory: Region, lap_bytes: usize, me: usize) -> Self {
        Self {
            ring: Ring::new(memory, lap_bytes),
            me,
            clean_from: 0,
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
        (self.written, self.clean_from) = (position, NEVER_CLEAN);
    }

    /// Whether so little is on its way that a long payload should follow now. A deeper queue would not stay in the cache.
    pub fn has_ample_room(&mut self) -> bool {
        self.has_room(self.written + self.ring.lap_bytes() / 8 * (8 - AMPLE_EIGHTHS))
    }

    /// Whether a record up to `end` can be pushed now.
    #[inline(always)]
    fn has_room(&mut self, end: u64) -> bool {
        self.is_known_free(end) || self.ask_for_room(end)
    }

    /// Whether all up to `end`, and the place of the stamp there, had been released when last asked. This is no difference of
    /// the two: a sender that only looks at a shared ring has no lock, so the reader may have passed `end` meanwhile.
    #[inline(always)]
    fn is_known_free(&self, end: u64) -> bool {
        end < self.released.wrapping_add(self.ring.lap_bytes())
    }

    /// Whether the reader has made room for a record up to `end`. If not, this becomes a blocked writer.
    #[cold]
    fn ask_for_room(&mut self, end: u64) -> bool {
        let look = |this: &mut Self| {
            // Acquire: pairs with the release in `Reader::release`.
            this.released = this.ring.lines[0][READ].load(Acquire);
            this.is_known_free(end)
        };
        if look(self) {
            return true;
        }
        let (word, bit) = bitmap::locate(self.me % BLOCKED_BITS);
        let blocked = &self.ring.lines[0][BLOCKED + word];
        if blocked.load(Relaxed) & bit != 0 {
            return false;
        }
        blocked.fetch_or(bit, Relaxed);
        // Pairs with the fence in `Reader::take_blocked`: either this sees the room, or the reader sees the bit.
        fence(SeqCst);
        look(self)
    }

    /// Writes a frame of at most [`ENCLOSED_BYTES`], unless the ring is full.
    #[inline(always)]
    pub fn push_enclosed(&mut self, header: &Header, payload: &Region, start: usize) -> bool {
        let next = line_after(self.written);
        let has_room = self.has_room(next);
        if has_room {
            let mut word = [0; ENCLOSED_BYTES];
            payload.read(start, &mut word[..header.length()]);
            self.push_line(header, u64::from_ne_bytes(word), next);
        }
        has_room
    }

    /// Whether the record of a pooled payload of `bytes` can be pushed now.
    #[inline(always)]
    pub fn has_room_for_pooled(&mut self, bytes: usize) -> bool {
        self.has_room(self.ring.after_pooled(self.written, bytes))
    }

    /// Writes the record of a frame whose payload is in the buffer of this name. There must be [room](Self::has_room_for_pooled).
    #[inline(always)]
    pub fn push_pooled(&mut self, header: &Header, name: NonZeroU32) {
        let next = self.ring.after_pooled(self.written, header.length());
        if self.written < self.clean_from && self.clean_from != NEVER_CLEAN {
            self.clean_up_to(next);
        }
        self.push_line(header, name.get().into(), next);
    }

    /// Wipes any old payload that could spell the stamp of a later lap, in the lines that a record skips.
    #[cold]
    fn clean_up_to(&self, next: u64) {
        for position in (line_after(self.written)..next).step_by(LINE_BYTES) {
            let word = &self.ring.line(position)[0];
            let value = word.load(Relaxed);
            if value > position && (value - position) % self.ring.lap_bytes() == 1 {
                word.store(0, Relaxed);
            }
        }
    }

    #[inline(always)]
    fn push_line(&mut self, header: &Header, last_word: u64, next: u64) {
        let ahead = next.wrapping_add(next.wrapping_sub(self.written) << 1);
        self.publish(header, last_word, next);
        if self.is_known_free(ahead) {
            Intent::Write.hint(self.ring.line(ahead));
        }
    }

    /// Copies a payload to lines that the reader may have in its cache.
    pub fn store(
        &mut self,
        (payload, start): (&Region, usize),
        (memory, offset): (&Region, usize),
        bytes: usize,
    ) {
        store(&mut self.store_choice, (payload, start), (memory, offset), bytes);
    }

    /// Writes a record with a piece of a frame's payload, which as a rule is all of it, unless the ring is too full.
    pub fn push_piece(
        &mut self,
        header: &Header,
        payload: &Region,
        start: usize,
        piece: Range<usize>,
    ) -> bool {
        let (start, bytes) = (start + piece.start, piece.len());
        assert!(bytes <= payload_bytes(self.ring.lap_bytes() as usize), "a piece is too large for its ring");
        let next = self.ring.after(self.written, bytes);
        if !self.has_room(next) {
            return false;
        }
        let (memory, offset) = (self.ring.lines.region(), self.ring.offset(self.written) + LINE_BYTES);
        store(&mut self.store_choice, (payload, start), (memory, offset), bytes);
        let record_bytes = (next - self.written) as usize;
        self.publish(header, ((piece.start * PIECES + bytes) as u64) << PIECE_SHIFT, next);
        self.clean_from = next + self.ring.lap_bytes();
        if record_bytes <= SHARED_RECORD_BYTES {
            self.ring.lines.region().hint(offset, record_bytes - LINE_BYTES, Intent::Share);
        }
        if !is_long(payload, bytes) {
            self.claim_ahead(record_bytes);
        }
        true
    }

    /// Ends a record by writing its first line, which the reader polls, all at once.
    #[inline(always)]
    fn publish(&mut self, header: &Header, last_word: u64, next: u64) {
        // Old payload could spell the next stamp. Looking first leaves that line in the reader's cache.
        if next < self.clean_from && self.ring.line(next)[0].load(Relaxed) == next | 1 {
            self.ring.line(next)[0].store(0, Relaxed);
        }
        let line @ [stamp, words @ .., last] = self.ring.line(self.written);
        for (word, &value) in words.iter().zip(&header.to_words()) {
            word.store(value, Relaxed);
        }
        last.store(last_word, Relaxed);
        // Release: pairs with the acquire in `Reader::pop`.
        stamp.store(self.written | 1, Release);
        Intent::Share.hint(line);
        self.written = next;
    }

    /// Takes the lines for another record like the last from the reader's cache, except the one that it polls.
    fn claim_ahead(&self, record_bytes: usize) {
        let (start, bytes) = (line_after(self.written), record_bytes.clamp(APART_BYTES, CLAIMED_BYTES));
        if self.is_known_free(start + bytes as u64) {
            self.ring.lines.region().hint(self.ring.offset(start), bytes, Intent::Write);
        }
    }
}

fn is_long(payload: &Region, bytes: usize) -> bool {
    bytes >= LONG_PAYLOAD_BYTES && !payload.is_scattered()
}

#[inline(always)]
fn store(
    choice: &mut StoreChoice,
    (payload, start): (&Region, usize),
    (memory, offset): (&Region, usize),
    bytes: usize,
) {
    if is_long(payload, bytes) {
        choice.copy((payload, start), (memory, offset), bytes);
    } else {
        // The reader's processor fetches ahead, and may have taken back the lines that were claimed.
        memory.hint(offset, bytes.min(PREFETCHED_BYTES), Intent::Write);
        payload.copy_to(start, memory, offset, bytes);
    }
}

pub struct Reader {
    ring: Ring,
    read: u64,
    /// The position at which the writer is next told of room.
    release_at: u64,
}

impl Reader {
    pub fn new(memory: Region, lap_bytes: usize) -> Self {
        Self { ring: Ring::new(memory, lap_bytes), read: 0, release_at: lap_bytes as u64 / 4 }
    }

    /// Whether [`pop`](Self::pop) would find a record.
    #[inline(always)]
    pub fn has_record(&self) -> bool {
        self.ring.line(self.read)[0].load(Relaxed) == self.read | 1
    }

    /// The next frame, and where its payload lies until the next [`release`](Self::release).
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(Header, Place)> {
        let [stamp, words @ .., last] = self.ring.line(self.read);
        // Acquire: pairs with the release in `Writer::publish`.
        if stamp.load(Acquire) != self.read | 1 {
            return None;
        }
        let mut header = [0u64; HEADER_WORDS];
        for (value, word) in header.iter_mut().zip(words) {
            *value = word.load(Relaxed);
        }
        let (header, offset) = (Header::from_words(header), self.ring.offset(self.read));
        let last = last.load(Relaxed);
        let (place, next) = if header.length() <= ENCLOSED_BYTES {
            (Place::Enclosed(offset + HEAD_BYTES), line_after(self.read))
        } else if let Some(name) = NonZeroU32::new(last as u32 % (1 << PIECE_SHIFT)) {
            if header.length() >= POOLED_BYTES_A_RING / 8 {
                self.release_at = self.read;
            }
            (Place::Pooled(name), self.ring.after_pooled(self.read, header.length()))
        } else {
            let (offset, piece) = (offset + LINE_BYTES, (last >> PIECE_SHIFT) as usize);
            let (start, bytes) = (piece / PIECES, piece % PIECES);
            self.memory().hint(offset, bytes.min(PREFETCHED_BYTES), Intent::Read);
            (Place::InRing { offset, start, bytes }, self.ring.after(self.read, bytes))
        };
        self.read = next;
        self.prefetch();
        Some((header, place))
    }

    #[inline(always)]
    pub fn memory(&self) -> &Region {
        self.ring.lines.region()
    }

    /// How many bytes have been popped.
    pub fn position(&self) -> u64 {
        self.read
    }

    /// Starts to fetch the line that [`pop`](Self::pop) will look at next.
    #[inline(always)]
    pub fn prefetch(&self) {
        Intent::Read.hint(self.ring.line(self.read));
    }

    /// Lets the writer reuse what has been popped, and says whether it was told. It is told once in a quarter
    /// of a lap, which always leaves it room for the largest frame, and after each long one.
    #[inline]
    pub fn release(&mut self) -> bool {
        let is_due = self.read >= self.release_at;
        if is_due {
            self.release_at = self.read + self.ring.lap_bytes() / 4;
            // Release: pairs with the acquire in `Writer::has_room`.
            self.ring.lines[0][READ].store(self.read, Release);
        }
        is_due
    }

    /// After a release: names those of the node's `locals` processes that may have found the ring full.
    pub fn take_blocked(&self, locals: usize, mut each: impl FnMut(usize)) {
        fence(SeqCst);
        for word in 0..bitmap::words(locals.min(BLOCKED_BITS)) {
            let blocked = &self.ring.lines[0][BLOCKED + word];
            if blocked.load(Relaxed) != 0 {
                for bit in bitmap::ones(word, blocked.swap(0, Relaxed)) {
                    (bit..locals).step_by(BLOCKED_BITS).for_each(&mut each);
                }
            }
        }
    }
}
