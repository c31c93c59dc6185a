//! However a stream is cut up, the frames before its first garbage come out whole, and then it ends.
#![no_main]

use std::io::{self, ErrorKind, Read};

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use shoal_engine::wire::Header;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_transport::channel::deframer::{Deframer, Pool};
use shoal_transport::channel::record::Prefix;
use zerocopy::IntoBytes;

#[derive(Arbitrary, Debug)]
struct Stream {
    lengths: Vec<(u32, u8)>,
    /// The sizes of the first reads. An empty one would block.
    reads: Vec<u16>,
    garbage: Vec<u8>,
}

struct Socket<'a>(&'a [u8], std::slice::Iter<'a, u16>);

impl Read for Socket<'_> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        match self.1.next().map_or(room.len(), |&bytes| room.len().min(bytes.into())) {
            0 if !room.is_empty() => Err(ErrorKind::WouldBlock.into()),
            bytes => self.0.read(&mut room[..bytes]),
        }
    }
}

fuzz_target!(|stream: Stream| {
    let length = |&(bytes, shift): &(u32, u8)| MESSAGE_BYTES.min(bytes as usize >> (shift % 32));
    let payloads = stream.lengths.iter().take(8).zip(1..).map(|(size, byte)| vec![byte; length(size)]);
    let (sent, mut wire): (Vec<_>, _) = (payloads.collect(), Vec::new());
    for payload in &sent {
        wire.extend(Prefix::new(0, 0, 0, Header::bare_for(payload, 0, 0)).as_bytes());
        wire.extend(payload);
    }
    wire.extend(&stream.garbage);

    let (mut socket, mut pool) = (Socket(&wire, stream.reads.iter()), Pool::default());
    let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
    while deframer.read(&mut socket, &mut pool, |frame| frames.push(frame)).is_ok() {}
    assert!(frames.len() >= sent.len());
    for (frame, sent) in frames.iter().zip(&sent) {
        assert!(
            frame.buffer.with_bytes(frame.offset, frame.prefix.header.length(), |payload| payload == sent)
        );
    }
});
