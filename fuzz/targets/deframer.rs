//! However a stream is cut up, the records before its first garbage come out whole, and then it ends.
#![no_main]

use std::io::ErrorKind;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_transport::channel::deframer::{Deframer, Pool};
use shoal_transport::channel::record::Prefix;
use shoal_transport::link::Span;
use shoal_wire::Header;
use zerocopy::IntoBytes;

#[derive(Arbitrary, Debug)]
struct Stream {
    lengths: Vec<(u32, u8)>,
    /// The sizes of the first reads. An empty one would block.
    reads: Vec<u16>,
    garbage: Vec<u8>,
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

    let (mut unread, mut reads) = (&wire[..], stream.reads.iter());
    let mut socket = |room: Span, _: Option<&mut u32>| match reads.next().map_or(room.bytes, |&most| room.bytes.min(most.into())) {
        0 if room.bytes > 0 => Err(ErrorKind::WouldBlock.into()),
        bytes => {
            let piece = unread.split_off(..bytes.min(unread.len())).expect("it is within bounds");
            room.region.write(room.offset, piece);
            Ok(piece.len())
        }
    };
    let (mut deframer, mut pool, mut records) = (Deframer::default(), Pool::default(), Vec::new());
    while deframer.read(&mut socket, &mut pool, (0, &[]), |record| records.push(record)).is_ok() {}
    assert!(records.len() >= sent.len());
    for (record, sent) in records.iter().zip(&sent) {
        assert!(record.buffer.to_vec(record.offset, record.prefix.header.length()) == *sent);
    }
});
