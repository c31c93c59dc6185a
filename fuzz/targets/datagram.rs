//! A datagram opens if the job has packed it for this receiver, and not otherwise.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal::control::{Keys, Kind};
use shoal::directory::Secret;

fuzz_target!(|input: (u16, u16, usize, &[u8])| {
    let (from, to, bit, bytes) = (input.0.into(), input.1.into(), input.2, input.3);
    let keys = Keys::of_job(&Secret::from_bytes([1; 32]));
    assert_eq!(keys.unpack(to, bytes), None);

    let mut packed = keys.pack(Kind::Note, from, to, bytes);
    assert_eq!(keys.unpack(to, &packed), Some((Kind::Note, from, bytes)));
    let at = bit / 8 % packed.len();
    packed[at] ^= 1 << (bit % 8);
    assert_eq!(keys.unpack(to, &packed), None);
});
