//! From a stream of bytes to whole frames, in place.
//!
//! A frame is a *prefix* and a payload. The prefix is the engine's header, after a time stamp if the link is
//! emulated. A connection's last prefix is a goodbye.
//!
//! Every buffer has room for a read-ahead and then the largest frame, and a read goes beyond the read-ahead
//! only to finish a frame and fetch the next prefix. So a payload never has to move, and all that a
//! connection carries from one buffer to the next is at most a prefix.

use std::io::{ErrorKind, Read};
use std::sync::Arc;

use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_os::Region;
use shoal_plan::limits::MESSAGE_BYTES;

use super::limits::{KEPT_BUFFERS, READ_AHEAD_BYTES};

pub(super) const STAMP_BYTES: usize = size_of::<u64>();
const LONGEST_PREFIX_BYTES: usize = STAMP_BYTES + HEADER_BYTES;
const BUFFER_BYTES: usize = READ_AHEAD_BYTES + MESSAGE_BYTES + 2 * LONGEST_PREFIX_BYTES;

/// No header looks like this, since its length would be too great.
const GOODBYE: [u8; LONGEST_PREFIX_BYTES] = [0xb7; LONGEST_PREFIX_BYTES];

/// Receive buffers. One is in use for as long as anything but the pool holds it.
#[derive(Default)]
pub struct Pool(Vec<Arc<Region>>);

impl Pool {
    /// The first free one, which is the likeliest to be in the cache.
    fn take(&mut self) -> Arc<Region> {
        let is_free = |buffer: &Arc<Region>| Arc::strong_count(buffer) == 1;
        while self.0.len() > KEPT_BUFFERS && self.0[self.0.len() - 2..].iter().all(is_free) {
            self.0.pop();
        }
        self.0.iter().find(|buffer| is_free(buffer)).cloned().unwrap_or_else(|| {
            let buffer = Arc::new(Region::zeroed(BUFFER_BYTES));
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

/// Why a stream has no more frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// The sender said so, and nothing is missing.
    Goodbye,
    /// It was damaged, reset or cut short.
    Broken,
}

/// The receiving half of one connection.
pub struct Deframer {
    prefix_bytes: usize,
    carry: [u8; LONGEST_PREFIX_BYTES],
    carried_bytes: usize,
    /// Only while a payload has partly arrived.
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
        Self { prefix_bytes, carry: [0; _], carried_bytes: 0, unfinished: None }
    }

    /// What the other end's deframer takes for a goodbye.
    pub fn goodbye(&self) -> &'static [u8] {
        &GOODBYE[..self.prefix_bytes]
    }

    /// Reads once, or twice if that may finish a frame, and returns how many bytes came.
    pub fn read(
        &mut self,
        mut source: impl Read,
        pool: &mut Pool,
        mut deliver: impl FnMut(Frame),
    ) -> Result<usize, End> {
        let mut window = self.unfinished.take().unwrap_or_else(|| self.open_window(pool));
        let mut total_bytes = 0;
        loop {
            let room_bytes = self.reach(&window)? - window.end;
            let bytes = match window.buffer.with_bytes_mut(window.end, room_bytes, |room| source.read(room)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Ok(0) | Err(_) => return Err(End::Broken),
                Ok(bytes) => bytes,
            };
            window.end += bytes;
            total_bytes += bytes;
            self.split(&mut window, &mut deliver)?;
            if window.end - window.start <= self.prefix_bytes {
                self.carried_bytes = window.end - window.start;
                window.buffer.read(window.start, &mut self.carry[..self.carried_bytes]);
                return Ok(total_bytes);
            }
            if bytes < room_bytes {
                self.unfinished = Some(window);
                return Ok(total_bytes);
            }
        }
    }

    fn open_window(&self, pool: &mut Pool) -> Window {
        let buffer = pool.take();
        buffer.write(0, &self.carry[..self.carried_bytes]);
        Window { buffer, start: 0, end: self.carried_bytes }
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
        window.buffer.with_bytes(window.start, self.prefix_bytes, |prefix| {
            let (stamp, header) = prefix.split_last_chunk().expect("a prefix ends in a header");
            match Header::parse(header) {
                Some(header) => Ok(Some((header, stamp.try_into().ok().map(u64::from_ne_bytes)))),
                None if prefix == self.goodbye() => Err(End::Goodbye),
                None => Err(End::Broken),
            }
        })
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

    impl Read for Trickle<'_> {
        fn read(&mut self, room: &mut [u8]) -> std::io::Result<usize> {
            let bytes = room.len().min(self.1);
            self.0.read(&mut room[..bytes])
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
            assert!(frame.buffer.with_bytes(frame.offset, expected.len(), |payload| payload == expected));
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
    fn a_damaged_header_or_a_missing_goodbye_is_a_break() {
        let mut stream = stream(false);
        assert_eq!(deframe(&stream[..stream.len() - 1], 1000, false), (LENGTHS.len(), End::Broken));
        stream[HEADER_BYTES + 3] ^= 4;
        assert_eq!(deframe(&stream, 1000, false), (1, End::Broken));
    }
}
