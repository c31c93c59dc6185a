//! However a stream is cut up, the frames before its first garbage come out whole, and then it ends.
#![no_main]

use std::io::{self, ErrorKind};

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use shoal::net::deframer::{Deframer, Pool, Source};
use shoal_engine::wire::Header;
use shoal_os::Region;
use shoal_plan::limits::MESSAGE_BYTES;
use zerocopy::IntoBytes;

#[derive(Arbitrary, Debug)]
struct Stream {
    is_stamped: bool,
    lengths: Vec<(u32, u8)>,
    /// The sizes of the first reads. An empty one would block.
    reads: Vec<u16>,
    garbage: Vec<u8>,
}

struct Socket<'a>(&'a [u8], std::slice::Iter<'a, u16>);

impl Source for Socket<'_> {
    fn read_into(&mut self, buffer: &Region, offset: usize, room_bytes: usize) -> io::Result<usize> {
        match self.1.next().map_or(room_bytes, |&bytes| room_bytes.min(bytes.into())) {
            0 if room_bytes > 0 => Err(ErrorKind::WouldBlock.into()),
            bytes => {
                let piece = self.0.split_off(..bytes.min(self.0.len())).unwrap();
                buffer.write(offset, piece);
                Ok(piece.len())
            }
        }
    }
}

fuzz_target!(|stream: Stream| {
    let length = |&(bytes, shift): &(u32, u8)| MESSAGE_BYTES.min(bytes as usize >> (shift % 32));
    let payloads = stream.lengths.iter().take(8).zip(1..).map(|(size, byte)| vec![byte; length(size)]);
    let (sent, mut wire): (Vec<_>, _) = (payloads.collect(), Vec::new());
    for payload in &sent {
        wire.extend(stream.is_stamped.then_some([7; 8]).iter().flatten());
        wire.extend(Header::bare(payload.len(), 0).as_bytes());
        wire.extend(payload);
    }
    wire.extend(&stream.garbage);

    let (mut socket, mut pool) = (Socket(&wire, stream.reads.iter()), Pool::default());
    let (mut deframer, mut frames) = (Deframer::new(stream.is_stamped), Vec::new());
    while deframer.read(&mut socket, &mut pool, |frame| frames.push(frame)).is_ok() {}
    assert!(frames.len() >= sent.len());
    for (frame, sent) in frames.iter().zip(&sent) {
        assert!(frame.buffer.to_vec(frame.offset, frame.header.length()) == *sent);
    }
});
