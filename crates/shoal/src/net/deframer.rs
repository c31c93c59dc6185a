//! From a stream of bytes to whole frames, in place.
//!
//! A frame is a *prefix* and a payload. The prefix is the engine's header, after a time stamp if the link is
//! emulated. A connection's last prefix is a goodbye.
//!
//! Every buffer has room for a read-ahead and then the largest frame, and a read goes beyond the read-ahead
//! only to finish a frame and fetch the next prefix. So a large payload never has to move, and a
//! connection holds a buffer only while one is arriving.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_os::Region;
use shoal_plan::limits::MESSAGE_BYTES;
use socket2::Socket;

use super::limits::{COPIED_FRAME_BYTES, KEPT_BUFFERS, READ_AHEAD_BYTES};

pub(super) const STAMP_BYTES: usize = size_of::<u64>();
const LONGEST_PREFIX_BYTES: usize = STAMP_BYTES + HEADER_BYTES;
const BUFFER_BYTES: usize = READ_AHEAD_BYTES + MESSAGE_BYTES + 2 * LONGEST_PREFIX_BYTES;

/// No header looks like this, since its length would be too great.
const GOODBYE: [u8; LONGEST_PREFIX_BYTES] = [0xb7; LONGEST_PREFIX_BYTES];

/// Receive buffers. One is in use for as long as anything but the pool holds it.
#[derive(Default)]
pub struct Pool(Vec<Arc<Region>>);

impl Pool {
    /// With those that it keeps, so that the service thread need not map them. See [`reserve_heap`](shoal_os::process::reserve_heap).
    pub fn stocked() -> Self {
        Self((0..KEPT_BUFFERS).map(|_| Arc::new(Region::sparse(BUFFER_BYTES))).collect())
    }

    /// The first free one, which is the likeliest to be in the cache.
    fn take(&mut self) -> Arc<Region> {
        let is_free = |buffer: &Arc<Region>| Arc::strong_count(buffer) == 1;
        while self.0.len() > KEPT_BUFFERS && self.0[self.0.len() - 2..].iter().all(is_free) {
            self.0.pop();
        }
        self.0.iter().find(|buffer| is_free(buffer)).cloned().unwrap_or_else(|| {
            let buffer = Arc::new(Region::sparse(BUFFER_BYTES));
            self.0.push(buffer.clone());
            buffer
        })
    }
}

/// A whole frame.
pub struct Frame {
    /// Its header, which is intact.
    pub header: Header,
    /// When it may be seen, on an emulated link.
    pub stamp_ns: Option<u64>,
    /// The buffer, which is not reused while this is held.
    pub buffer: Arc<Region>,
    /// Where in it the payload starts.
    pub offset: usize,
}

impl Frame {
    /// Lets go of the buffer if the payload is small, for a frame that has to wait.
    pub(super) fn compacted(self) -> Self {
        let bytes = self.header.length();
        if bytes > COPIED_FRAME_BYTES {
            return self;
        }
        let copy = Region::zeroed(bytes);
        self.buffer.copy_to(self.offset, &copy, 0, bytes);
        Self { buffer: Arc::new(copy), offset: 0, ..self }
    }
}

/// Why a stream has no more frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// The sender said so, and nothing is missing.
    Goodbye,
    /// It was damaged, reset or cut short.
    Broken,
}

/// Where a stream comes from.
pub trait Source {
    /// Reads once into a range of `buffer`, and returns how many bytes came.
    fn read_into(&mut self, buffer: &Region, offset: usize, bytes: usize) -> io::Result<usize>;
}

impl Source for &Socket {
    fn read_into(&mut self, buffer: &Region, offset: usize, bytes: usize) -> io::Result<usize> {
        buffer.receive(*self, offset, bytes)
    }
}

/// The receiving half of one connection.
pub struct Deframer {
    prefix_bytes: usize,
    /// The start of the next frame.
    carry: Vec<u8>,
    /// Only while a large payload has partly arrived.
    unfinished: Option<Window>,
}

/// The bytes of a buffer that have been read and not yet delivered.
struct Window {
    buffer: Arc<Region>,
    start: usize,
    end: usize,
}

impl Deframer {
    /// For a new connection.
    pub fn new(is_stamped: bool) -> Self {
        let prefix_bytes = if is_stamped { LONGEST_PREFIX_BYTES } else { HEADER_BYTES };
        Self { prefix_bytes, carry: Vec::new(), unfinished: None }
    }

    /// What the other end's deframer takes for a goodbye.
    pub fn goodbye(&self) -> &'static [u8] {
        &GOODBYE[..self.prefix_bytes]
    }

    /// Reads once, or twice if that may finish a frame, and returns how many bytes came.
    pub fn read(
        &mut self,
        source: &mut impl Source,
        pool: &mut Pool,
        mut deliver: impl FnMut(Frame),
    ) -> Result<usize, End> {
        let mut window = self.unfinished.take().unwrap_or_else(|| self.open_window(pool));
        let mut total_bytes = 0;
        loop {
            let room_bytes = self.reach(&window)? - window.end;
            let bytes = match source.read_into(&window.buffer, window.end, room_bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Ok(0) | Err(_) => return Err(End::Broken),
                Ok(bytes) => bytes,
            };
            window.end += bytes;
            total_bytes += bytes;
            self.split(&mut window, &mut deliver)?;
            if window.end - window.start <= self.prefix_bytes || bytes < room_bytes {
                return self.put_down(window).map(|()| total_bytes);
            }
        }
    }

    fn open_window(&mut self, pool: &mut Pool) -> Window {
        let window = Window { buffer: pool.take(), start: 0, end: self.carry.len() };
        window.buffer.write(0, &self.carry);
        self.carry.clear();
        self.carry.shrink_to(LONGEST_PREFIX_BYTES);
        window
    }

    /// Keeps what is left of the window until the next read.
    fn put_down(&mut self, window: Window) -> Result<(), End> {
        let left_bytes = window.end - window.start;
        let is_large = |(header, _): (Header, _)| header.length() > COPIED_FRAME_BYTES;
        if left_bytes > self.prefix_bytes && self.prefix(&window)?.is_some_and(is_large) {
            self.unfinished = Some(window);
        } else {
            self.carry.resize(left_bytes, 0);
            window.buffer.read(window.start, &mut self.carry);
        }
        Ok(())
    }

    /// How far into the buffer the next read may go.
    fn reach(&self, window: &Window) -> Result<usize, End> {
        let next_prefix_end =
            |(header, _): (Header, _)| window.start + header.length() + 2 * self.prefix_bytes;
        Ok(self.prefix(window)?.map_or(0, next_prefix_end).max(READ_AHEAD_BYTES))
    }

    /// Delivers the whole frames at the start of the window.
    fn split(&self, window: &mut Window, deliver: &mut impl FnMut(Frame)) -> Result<(), End> {
        while let Some((header, stamp_ns)) = self.prefix(window)? {
            let offset = window.start + self.prefix_bytes;
            if offset + header.length() > window.end {
                break;
            }
            deliver(Frame { header, stamp_ns, buffer: window.buffer.clone(), offset });
            window.start = offset + header.length();
        }
        Ok(())
    }

    /// The header and stamp at the start of the window, if all of them has come.
    fn prefix(&self, window: &Window) -> Result<Option<(Header, Option<u64>)>, End> {
        if window.end - window.start < self.prefix_bytes {
            return Ok(None);
        }
        let prefix = &mut [0; LONGEST_PREFIX_BYTES][..self.prefix_bytes];
        window.buffer.read(window.start, prefix);
        let (stamp, header) = prefix.split_last_chunk().expect("a prefix ends in a header");
        match Header::parse(header) {
            Some(header) => Ok(Some((header, stamp.try_into().ok().map(u64::from_ne_bytes)))),
            None if prefix == self.goodbye() => Err(End::Goodbye),
            None => Err(End::Broken),
        }
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;

    const LENGTHS: [usize; 9] = [0, 5, READ_AHEAD_BYTES - 200, MESSAGE_BYTES, 0, MESSAGE_BYTES, 1, 70_000, 0];

    fn stream(is_stamped: bool) -> Vec<u8> {
        let mut stream = Vec::new();
        for (index, length) in LENGTHS.into_iter().enumerate() {
            stream.extend(is_stamped.then_some((index as u64).to_ne_bytes()).iter().flatten());
            stream.extend(Header::bare(length, index as u64).as_bytes());
            stream.extend((0..length).map(|at| (at % 251 + index) as u8));
        }
        stream.extend(Deframer::new(is_stamped).goodbye());
        stream
    }

    struct Trickle<'a>(&'a [u8], usize);

    impl Source for Trickle<'_> {
        fn read_into(&mut self, buffer: &Region, offset: usize, bytes: usize) -> io::Result<usize> {
            let piece = self.0.split_off(..bytes.min(self.1).min(self.0.len())).unwrap();
            buffer.write(offset, piece);
            Ok(piece.len())
        }
    }

    /// How many frames came, each intact, and how the stream ended.
    fn deframe(stream: &[u8], piece_bytes: usize, is_stamped: bool) -> (usize, End) {
        let (mut source, mut pool) = (Trickle(stream, piece_bytes), Pool::default());
        let (mut deframer, mut frames) = (Deframer::new(is_stamped), Vec::new());
        let end = loop {
            if let Err(end) = deframer.read(&mut source, &mut pool, |frame| frames.push(frame)) {
                break end;
            }
        };
        for (index, frame) in frames.iter().enumerate() {
            assert_eq!(frame.header, Header::bare(LENGTHS[index], index as u64));
            assert_eq!(frame.stamp_ns, is_stamped.then_some(index as u64));
            let expected: Vec<u8> = (0..LENGTHS[index]).map(|at| (at % 251 + index) as u8).collect();
            assert!(frame.buffer.to_vec(frame.offset, expected.len()) == expected);
        }
        (frames.len(), end)
    }

    #[test]
    fn frames_come_whole_however_the_stream_is_cut_up() {
        for is_stamped in [false, true] {
            for piece_bytes in [1, 7, 48, 56, 1000, READ_AHEAD_BYTES, usize::MAX] {
                let outcome = deframe(&stream(is_stamped), piece_bytes, is_stamped);
                assert_eq!(outcome, (LENGTHS.len(), End::Goodbye));
            }
        }
    }

    #[test]
    fn connections_in_the_middle_of_small_frames_share_one_buffer() {
        let (stream, mut pool) = (stream(false), Pool::default());
        let mut deframers = [(); 3].map(|()| Deframer::new(false));
        for deframer in &mut deframers {
            deframer
                .read(&mut Trickle(&stream[..2 * HEADER_BYTES + 2], usize::MAX), &mut pool, drop)
                .unwrap();
        }
        assert_eq!(pool.0.len(), 1);
    }

    #[test]
    fn a_damaged_header_or_a_missing_goodbye_is_a_break() {
        let mut stream = stream(false);
        assert_eq!(deframe(&stream[..stream.len() - 1], 1000, false), (LENGTHS.len(), End::Broken));
        stream[HEADER_BYTES + 3] ^= 4;
        assert_eq!(deframe(&stream, 1000, false), (1, End::Broken));
    }
}
