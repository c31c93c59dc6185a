//! A datagram opens if the job has packed it for this receiver, and not otherwise.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal::directory::Secret;
use shoal::net::datagram::{pack, unpack};

fuzz_target!(|input: (u16, u16, usize, &[u8])| {
    let (from, to, bit, bytes) = (input.0.into(), input.1.into(), input.2, input.3);
    let secret = Secret::from_bytes([1; 32]);
    assert_eq!(unpack(&secret, to, bytes), None);

    let mut packed = pack(&secret, from, to, bytes);
    assert_eq!(unpack(&secret, to, &packed), Some((from, bytes)));
    let at = bit / 8 % packed.len();
    packed[at] ^= 1 << (bit % 8);
    assert_eq!(unpack(&secret, to, &packed), None);
});
