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
//! The last record of a lap runs on into the overhang, so every payload is in one piece. A payload may also lie in a
//! swap buffer, and then its record is a single line, which ends with that buffer's number.
//!
//! A writer that finds the ring full sets its bit among the *blocked writers*, so that new room wakes nobody else.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use shoal_os::Intent;
use shoal_wire::{HEADER_BYTES, Header};

use super::limits::{
    APART_BYTES, CLAIMED_BYTES, LINE_BYTES, LONG_PAYLOAD_BYTES, PREFETCHED_BYTES, SHARED_RECORD_BYTES,
};
// From the parent, so that tests/interleavings.rs can put its model checker's in their place.
use super::{Line, Lines, Region, StoreChoice, bitmap, fence};

const STAMP_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = STAMP_BYTES + HEADER_BYTES;
const HEADER_WORDS: usize = HEADER_BYTES / size_of::<u64>();
/// A payload of up to this size is the last word of its record's first line. A longer one stays off that line, since the
/// reader polls it, and would take it back between the writes of the payload and of the stamp.
pub const ENCLOSED_BYTES: usize = LINE_BYTES - HEAD_BYTES;
/// The last word of the first line, if the payload follows that line.
const IN_RING: u64 = 0;

/// The words of a ring's first line.
const READ: usize = 0;
const BLOCKED: usize = 1;
/// On a node of more processes than this, several have the same bit among the blocked writers.
const BLOCKED_BITS: usize = 448;

/// Where a frame's payload is.
pub enum Place {
    /// At this offset in the [ring's memory](Reader::memory).
    InRing(usize),
    /// In the swap buffer with this number, which is not 0.
    Swapped(u64),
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
    lines: Lines,
    lap_bytes: u64,
}

impl Ring {
    fn new(memory: Region, lap_bytes: usize) -> Self {
        Self { lines: Lines::new(memory), lap_bytes: lap_bytes as u64 }
    }

    #[inline(always)]
    fn offset(&self, position: u64) -> usize {
        APART_BYTES + (position & (self.lap_bytes - 1)) as usize
    }

    #[inline(always)]
    fn line(&self, position: u64) -> &Line {
        &self.lines[self.offset(position) / LINE_BYTES]
    }

    /// Where the next record starts, after one whose first line is followed by `bytes`.
    #[inline(always)]
    fn after(&self, position: u64, bytes: usize) -> u64 {
        let next_lap = (position | (self.lap_bytes - 1)) + 1;
        next_lap.min(position + (LINE_BYTES + bytes).next_multiple_of(LINE_BYTES) as u64)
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
        (self.written, self.clean_from) = (position, u64::MAX);
    }

    /// Whether a payload of a quarter of a lap can be pushed now.
    pub fn has_ample_room(&mut self) -> bool {
        self.has_room(self.ring.after(self.written, self.ring.lap_bytes as usize / 4))
    }

    /// Whether a record up to `end` can be pushed now.
    #[inline(always)]
    fn has_room(&mut self, end: u64) -> bool {
        // Strictly less, so that the place of the following stamp is free too.
        end - self.released < self.ring.lap_bytes || self.ask_for_room(end)
    }

    /// Whether the reader has made room for a record up to `end`. If not, this becomes a blocked writer.
    #[cold]
    fn ask_for_room(&mut self, end: u64) -> bool {
        let mut look = || {
            // Acquire: pairs with the release in `Reader::release`.
            self.released = self.ring.lines[0][READ].load(Acquire);
            end - self.released < self.ring.lap_bytes
        };
        if look() {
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
        look()
    }

    /// Writes a frame, unless the ring is too full.
    #[inline(always)]
    pub fn push(&mut self, header: &Header, payload: &Region, start: usize) -> bool {
        if header.length() > ENCLOSED_BYTES {
            return self.push_lines(header, payload, start);
        }
        self.push_line(
            header,
            #[inline(always)]
            || {
                let mut word = [0; ENCLOSED_BYTES];
                payload.read(start, &mut word[..header.length()]);
                u64::from_ne_bytes(word)
            },
        )
    }

    /// Writes a record of one line, unless the ring is full. `last_word` gives a short payload, or fills a swap buffer and
    /// gives its number.
    #[inline(always)]
    pub fn push_line(&mut self, header: &Header, last_word: impl FnOnce() -> u64) -> bool {
        let next = self.written + LINE_BYTES as u64;
        let has_room = self.has_room(next);
        if has_room {
            self.publish(header, last_word(), next);
            let ahead = next + APART_BYTES as u64;
            if ahead - self.released < self.ring.lap_bytes {
                Intent::Write.hint(self.ring.line(ahead));
            }
        }
        has_room
    }

    /// Writes a record whose payload follows its first line.
    #[inline(never)]
    fn push_lines(&mut self, header: &Header, payload: &Region, start: usize) -> bool {
        let bytes = header.length();
        assert!(bytes <= payload_bytes(self.ring.lap_bytes as usize), "a frame is too large for its ring");
        let next = self.ring.after(self.written, bytes);
        if !self.has_room(next) {
            return false;
        }
        let (memory, offset) = (self.ring.lines.region(), self.ring.offset(self.written) + LINE_BYTES);
        let is_long = bytes >= LONG_PAYLOAD_BYTES && !payload.is_scattered();
        if is_long {
            self.store_choice.copy((payload, start), (memory, offset), bytes);
        } else {
            // The reader's processor fetches ahead, and may have taken back the lines that were claimed.
            memory.hint(offset, bytes.min(PREFETCHED_BYTES), Intent::Write);
            payload.copy_to(start, memory, offset, bytes);
        }
        let record_bytes = (next - self.written) as usize;
        self.publish(header, IN_RING, next);
        self.clean_from = next + self.ring.lap_bytes;
        if record_bytes <= SHARED_RECORD_BYTES {
            self.ring.lines.region().hint(offset, record_bytes - LINE_BYTES, Intent::Share);
        }
        if !is_long {
            self.claim_ahead(record_bytes);
        }
        true
    }

    /// Ends a record by writing its first line, which the reader polls, all at once.
    #[inline(always)]
    fn publish(&mut self, header: &Header, last_word: u64, next: u64) {
        // Old payload could spell the next stamp. Looking first leaves that line in the reader's cache.
        if next < self.clean_from && self.ring.line(next)[0].load(Relaxed) == next + 1 {
            self.ring.line(next)[0].store(0, Relaxed);
        }
        let line @ [stamp, words @ .., last] = self.ring.line(self.written);
        for (word, &value) in words.iter().zip(&header.to_words()) {
            word.store(value, Relaxed);
        }
        last.store(last_word, Relaxed);
        // Release: pairs with the acquire in `Reader::pop`.
        stamp.store(self.written + 1, Release);
        Intent::Share.hint(line);
        self.written = next;
    }

    /// Takes the lines for another record like the last from the reader's cache, except the one that it polls.
    fn claim_ahead(&self, record_bytes: usize) {
        let (start, bytes) =
            (self.written + LINE_BYTES as u64, record_bytes.clamp(APART_BYTES, CLAIMED_BYTES));
        if start + bytes as u64 - self.released < self.ring.lap_bytes {
            self.ring.lines.region().hint(self.ring.offset(start), bytes, Intent::Write);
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
        Self { ring: Ring::new(memory, lap_bytes), read: 0, released: 0 }
    }

    /// The next frame, and where its payload lies until the next [`release`](Self::release).
    #[inline(always)]
    pub fn pop(&mut self) -> Option<(Header, Place)> {
        let [stamp, words @ .., last] = self.ring.line(self.read);
        // Acquire: pairs with the release in `Writer::publish`.
        if stamp.load(Acquire) != self.read + 1 {
            return None;
        }
        let mut header = [0u64; HEADER_WORDS];
        for (value, word) in header.iter_mut().zip(words) {
            *value = word.load(Relaxed);
        }
        let (header, offset) = (Header::from_words(header), self.ring.offset(self.read));
        let (place, next) = match last.load(Relaxed) {
            _ if header.length() <= ENCLOSED_BYTES => {
                (Place::InRing(offset + HEAD_BYTES), self.read + LINE_BYTES as u64)
            }
            IN_RING => {
                self.memory().hint(offset + LINE_BYTES, header.length().min(PREFETCHED_BYTES), Intent::Read);
                (Place::InRing(offset + LINE_BYTES), self.ring.after(self.read, header.length()))
            }
            number => (Place::Swapped(number), self.read + LINE_BYTES as u64),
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
    /// of a lap, which always leaves it room for the largest frame.
    #[inline]
    pub fn release(&mut self) -> bool {
        let is_due = self.read - self.released >= self.ring.lap_bytes / 4;
        if is_due {
            self.released = self.read;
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
