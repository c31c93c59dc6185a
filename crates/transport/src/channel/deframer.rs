//! From a stream of bytes to whole, intact [records](super::record), in place.
//!
//! Every buffer has room for a read-ahead and then the largest record, and a read goes beyond the read-ahead
//! only to finish a record and fetch the next prefix. So a large payload never has to move, and a
//! connection holds a buffer only while one is arriving.
//!
//! While a channel has posted receives, a prefix is read alone, so that the payload can be read straight into its buffer.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use shoal_os::Region;
use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::FromBytes;

use super::PostedReceive;
use super::limits::{KEPT_BUFFERS, LARGE_FRAME_BYTES, READ_AHEAD_BYTES};
use super::record::{BARE, PREFIX_BYTES, Prefix};
use crate::link::Span;

const BUFFER_BYTES: usize = READ_AHEAD_BYTES + MESSAGE_BYTES + 2 * PREFIX_BYTES;

/// Receive buffers. One is in use for as long as anything but the pool holds it.
#[derive(Default)]
pub struct Pool {
    /// Each with how far it has been filled. Only those pages exist.
    buffers: Vec<(Arc<Region>, usize)>,
    touched_bytes: usize,
    source: Source,
}

/// Makes a buffer of so many bytes.
#[derive(Clone, Copy)]
struct Source(fn(usize) -> Region);

impl Default for Source {
    fn default() -> Self {
        Self(Region::sparse)
    }
}

impl Source {
    fn fresh_buffer(self) -> (Arc<Region>, usize) {
        (Arc::new(self.0(BUFFER_BYTES)), 0)
    }
}

fn is_free((buffer, _): &(Arc<Region>, usize)) -> bool {
    Arc::strong_count(buffer) == 1
}

impl Pool {
    /// A pool that already has the buffers that it keeps, so that the service thread need not map them. See
    /// [`reserve_heap`](shoal_os::process::reserve_heap).
    pub fn stocked() -> Self {
        Self {
            buffers: (0..KEPT_BUFFERS).map(|_| Source::default().fresh_buffer()).collect(),
            ..Self::default()
        }
    }

    /// An empty pool that gets its buffers from `allocate`. They need not be zeroed.
    pub fn drawing_on(allocate: fn(usize) -> Region) -> Self {
        Self { source: Source(allocate), ..Self::default() }
    }

    /// Whether the free buffers take more memory than `bytes`.
    #[inline]
    pub fn idles_over(&self, bytes: usize) -> bool {
        self.touched_bytes > bytes
            && self.buffers.iter().filter(|it| is_free(it)).map(|(_, touched)| touched).sum::<usize>() > bytes
    }

    /// Replaces the free buffers by ones that have no pages. A payload that is still being read from one stays whole.
    pub fn tidy(&mut self) {
        for buffer in self.buffers.iter_mut().filter(|it| it.1 > 0 && is_free(it)) {
            self.touched_bytes -= std::mem::replace(buffer, self.source.fresh_buffer()).1;
        }
    }

    /// Gives back the pages of the free buffers, and changes no mapping. That erases the last frame's payload, so no frame
    /// may be being handled.
    pub fn give_back_pages(&mut self) {
        for (buffer, touched) in self.buffers.iter_mut().filter(|it| it.1 > 0 && is_free(it)) {
            buffer.give_back_pages();
            self.touched_bytes -= std::mem::take(touched);
        }
    }

    /// The first free buffer, which is the likeliest to be in the cache, and its index.
    fn take(&mut self) -> (Arc<Region>, usize) {
        while self.buffers.len() > KEPT_BUFFERS && self.buffers[self.buffers.len() - 2..].iter().all(is_free)
        {
            self.touched_bytes -= self.buffers.pop().map_or(0, |(_, touched)| touched);
        }
        let index = self.buffers.iter().position(is_free).unwrap_or_else(|| {
            self.buffers.push(self.source.fresh_buffer());
            self.buffers.len() - 1
        });
        (self.buffers[index].0.clone(), index)
    }

    /// Delivers a datagram's records, up to the first that is cut short or fails its checksum.
    #[inline]
    pub(super) fn split_datagram(&mut self, records: &[u8], mut deliver: impl FnMut(Record)) {
        let (buffer, index) = self.take();
        buffer.write(0, records);
        self.note_filled(index, records.len());
        let mut rest = records;
        while let Ok((prefix, after)) = Prefix::read_from_prefix(rest)
            && let Some((payload, next)) = after.split_at_checked(prefix.header.length())
            && (payload.is_empty() || shoal_wire::checksum(payload) == prefix.header.payload_checksum)
        {
            deliver(Record { prefix, buffer: buffer.clone(), offset: records.len() - after.len() });
            rest = next;
        }
    }

    fn note_filled(&mut self, index: usize, end: usize) {
        let (_, touched) = &mut self.buffers[index];
        self.touched_bytes += end.saturating_sub(*touched);
        *touched = end.max(*touched);
    }
}

/// A whole record, which is intact.
pub struct Record {
    /// Its start.
    pub prefix: Prefix,
    /// The buffer, which is not reused while this is held.
    pub buffer: Arc<Region>,
    /// Where in `buffer` the payload starts.
    pub offset: usize,
}

/// Why a stream has no more records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// It was closed or reset.
    Closed,
    /// A checksum was wrong.
    Damaged,
}

/// The receiving half of one connection.
#[derive(Default)]
pub struct Deframer {
    /// The start of the next record.
    carry: Vec<u8>,
    /// Only while a large payload has partly arrived.
    unfinished: Option<Window>,
}

/// The bytes of a buffer that have been read and not yet delivered.
struct Window {
    buffer: Arc<Region>,
    /// The buffer's index in the pool.
    index: usize,
    start: usize,
    end: usize,
    /// The posted buffer that has the first record's payload, in place of that part of `buffer`.
    posted: Option<Arc<Region>>,
    /// The checksum of what has come into `posted`. It is made at once, since a program may give two receives one buffer.
    posted_checksum: u32,
}

impl Deframer {
    /// Whether no record has partly arrived.
    pub fn is_between_records(&self) -> bool {
        self.carry.is_empty() && self.unfinished.is_none()
    }

    /// Reads once, or twice if that may finish a record, and returns how many bytes came. The frame with the given number
    /// goes to the first of the `posted` receives that is for it, and `source` is then given a checksum to extend.
    pub fn read(
        &mut self,
        mut source: impl FnMut(Span, Option<&mut u32>) -> io::Result<usize>,
        pool: &mut Pool,
        (number, posted): (u32, &[PostedReceive]),
        mut deliver: impl FnMut(Record),
    ) -> Result<usize, End> {
        let mut window = self.unfinished.take().unwrap_or_else(|| self.open_window(pool));
        let mut total_bytes = 0;
        loop {
            let wants_prefix = !posted.is_empty() && !window.choose_buffer(number, posted)?;
            let room = window.room(wants_prefix)?;
            let (room_bytes, mut sum) = (room.bytes, window.posted_checksum);
            let bytes = match source(room, window.posted.is_some().then_some(&mut sum)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Ok(0) | Err(_) => return Err(End::Closed),
                Ok(bytes) => bytes,
            };
            window.posted_checksum = sum;
            window.end += bytes;
            total_bytes += bytes;
            if window.posted.is_none() {
                pool.note_filled(window.index, window.end);
            }
            window.split(&mut deliver)?;
            let least_bytes = if wants_prefix { PREFIX_BYTES } else { PREFIX_BYTES + 1 };
            if window.end - window.start < least_bytes || bytes < room_bytes {
                return self.put_down(window).map(|()| total_bytes);
            }
        }
    }

    /// Moves a payload that has partly arrived out of this posted buffer.
    pub(super) fn leave(&mut self, buffer: &Arc<Region>) {
        if let Some(window) = &mut self.unfinished
            && window.posted.take_if(|posted| Arc::ptr_eq(posted, buffer)).is_some()
        {
            buffer.copy_to(0, &window.buffer, window.start + PREFIX_BYTES, window.payload_bytes());
        }
    }

    fn open_window(&mut self, pool: &mut Pool) -> Window {
        let (buffer, index) = pool.take();
        let window =
            Window { buffer, index, start: 0, end: self.carry.len(), posted: None, posted_checksum: 0 };
        window.buffer.write(0, &self.carry);
        self.carry.clear();
        self.carry.shrink_to(PREFIX_BYTES);
        window
    }

    /// Keeps what is left of the window until the next read.
    fn put_down(&mut self, window: Window) -> Result<(), End> {
        let left_bytes = window.end - window.start;
        let is_large = |prefix: Prefix| prefix.header.length() > LARGE_FRAME_BYTES;
        if window.posted.is_some() || left_bytes > PREFIX_BYTES && window.prefix()?.is_some_and(is_large) {
            self.unfinished = Some(window);
        } else {
            self.carry.resize(left_bytes, 0);
            window.buffer.read(window.start, &mut self.carry);
        }
        Ok(())
    }
}

impl Window {
    /// How much of the first record's payload has come, after its whole prefix.
    fn payload_bytes(&self) -> usize {
        self.end - self.start - PREFIX_BYTES
    }

    /// Has the first record's payload go on in its posted buffer, if it has one. False if its prefix has yet to come.
    fn choose_buffer(&mut self, number: u32, posted: &[PostedReceive]) -> Result<bool, End> {
        let Some(prefix) = self.prefix()? else { return Ok(false) };
        if self.posted.is_none()
            && prefix.number == number
            && prefix.flags & BARE == 0
            && let Some(receive) = posted.iter().find(|receive| receive.header.admits(&prefix.header))
        {
            self.posted_checksum = self.buffer.copy_and_checksum(
                0,
                self.start + PREFIX_BYTES,
                (&receive.buffer, 0),
                self.payload_bytes(),
                false,
            );
            self.posted = Some(receive.buffer.clone());
        }
        Ok(true)
    }

    /// Where the next read goes.
    fn room(&self, is_for_prefix: bool) -> Result<Span<'_>, End> {
        if let Some(region) = &self.posted
            && let Some(prefix) = self.prefix()?
        {
            let offset = self.payload_bytes();
            return Ok(Span { region, offset, bytes: prefix.header.length() - offset });
        }
        let reach = if is_for_prefix { self.start + PREFIX_BYTES } else { self.reach()? };
        Ok(Span { region: &self.buffer, offset: self.end, bytes: reach - self.end })
    }

    /// How far into the buffer the next read may go.
    fn reach(&self) -> Result<usize, End> {
        let next_prefix_end = |prefix: Prefix| self.start + prefix.header.length() + 2 * PREFIX_BYTES;
        Ok(self.prefix()?.map_or(0, next_prefix_end).max(READ_AHEAD_BYTES))
    }

    /// Delivers the whole records at the start.
    fn split(&mut self, deliver: &mut impl FnMut(Record)) -> Result<(), End> {
        while let Some(prefix) = self.prefix()? {
            let (offset, bytes) = (self.start + PREFIX_BYTES, prefix.header.length());
            if offset + bytes > self.end {
                break;
            }
            self.start = offset + bytes;
            let (buffer, offset, checksum) = match self.posted.take() {
                Some(buffer) => (buffer, 0, self.posted_checksum),
                None => (self.buffer.clone(), offset, self.buffer.checksum(offset, bytes)),
            };
            if bytes > 0 && checksum != prefix.header.payload_checksum {
                return Err(End::Damaged);
            }
            deliver(Record { prefix, buffer, offset });
        }
        Ok(())
    }

    /// The prefix at the start, if all of it has come.
    fn prefix(&self) -> Result<Option<Prefix>, End> {
        if self.end - self.start < PREFIX_BYTES {
            return Ok(None);
        }
        let mut bytes = [0; PREFIX_BYTES];
        self.buffer.read(self.start, &mut bytes);
        Prefix::parse(&bytes).map(Some).ok_or(End::Damaged)
    }
}

#[cfg(test)]
mod tests {
    use shoal_wire::Header;
    use zerocopy::IntoBytes;

    use super::*;

    const LENGTHS: [usize; 9] = [0, 5, READ_AHEAD_BYTES - 200, MESSAGE_BYTES, 0, MESSAGE_BYTES, 1, 70_000, 0];

    fn record(index: usize) -> (Prefix, Vec<u8>) {
        let payload: Vec<u8> = (0..LENGTHS[index]).map(|at| (at % 251 + index) as u8).collect();
        (Prefix::new(index as u32, 7, 0, Header::bare_for(&payload, 0, index as u64)), payload)
    }

    fn stream() -> Vec<u8> {
        let records = (0..LENGTHS.len()).map(record);
        records.flat_map(|(prefix, payload)| [prefix.as_bytes(), &payload].concat()).collect()
    }

    fn trickle(
        mut stream: &[u8],
        piece_bytes: usize,
    ) -> impl FnMut(Span, Option<&mut u32>) -> io::Result<usize> {
        move |room, _| {
            let piece = stream.split_off(..room.bytes.min(piece_bytes).min(stream.len())).unwrap();
            room.region.write(room.offset, piece);
            Ok(piece.len())
        }
    }

    /// How many records came, each intact, and how the stream ended.
    fn deframe(stream: &[u8], piece_bytes: usize) -> (usize, End) {
        let (mut source, mut pool) = (trickle(stream, piece_bytes), Pool::default());
        let (mut deframer, mut records) = (Deframer::default(), Vec::new());
        let end = loop {
            if let Err(end) = deframer.read(&mut source, &mut pool, (0, &[]), |record| records.push(record)) {
                break end;
            }
        };
        for (index, got) in records.iter().enumerate() {
            let (prefix, expected) = record(index);
            assert_eq!(got.prefix, prefix);
            assert!(got.buffer.to_vec(got.offset, expected.len()) == expected);
        }
        (records.len(), end)
    }

    #[test]
    fn frames_come_whole_however_the_stream_is_cut_up() {
        for piece_bytes in [1, 7, 48, 64, 1000, READ_AHEAD_BYTES, usize::MAX] {
            assert_eq!(deframe(&stream(), piece_bytes), (LENGTHS.len(), End::Closed));
        }
    }

    /// The engine may tidy while it handles a frame, and holds only the region and not the pool's `Arc`.
    #[test]
    fn tidying_leaves_the_last_payload_whole() {
        let (prefix, payload) = record(7);
        let (stream, mut pool, mut last) = ([prefix.as_bytes(), &payload].concat(), Pool::default(), None);
        let keep = |record: Record| last = Some((Arc::unwrap_or_clone(record.buffer), record.offset));
        Deframer::default().read(trickle(&stream, usize::MAX), &mut pool, (0, &[]), keep).unwrap();
        pool.tidy();
        let (region, offset) = last.unwrap();
        assert!(region.to_vec(offset, payload.len()) == payload);
    }

    #[test]
    fn connections_in_the_middle_of_small_frames_share_one_buffer() {
        let (stream, mut pool) = (stream(), Pool::default());
        let mut deframers = [(); 3].map(|()| Deframer::default());
        for deframer in &mut deframers {
            deframer.read(trickle(&stream, 2 * PREFIX_BYTES + 2), &mut pool, (0, &[]), drop).unwrap();
        }
        assert_eq!(pool.buffers.len(), 1);
    }

    #[test]
    fn a_record_that_is_cut_short_or_has_any_bit_flipped_is_not_delivered() {
        let mut stream = stream();
        assert_eq!(deframe(&stream[..stream.len() - 1], 1000), (LENGTHS.len() - 1, End::Closed));
        for bit in 8 * PREFIX_BYTES..8 * (2 * PREFIX_BYTES + LENGTHS[1]) {
            stream[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(deframe(&stream[..1000], 100), (1, End::Damaged));
            stream[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
