//! No message of a handshake is believed unless it is, to the bit, one that the job has sealed.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal::directory::Secret;
use shoal_plan::Lane;
use shoal_transport::channel::handshake::{Claim, Hello};
use shoal_transport::link::Ends;
use zerocopy::{FromBytes, IntoBytes};

/// Damage to a true message comes nearer to a forgery than random bytes would.
fn damaged<M: FromBytes + IntoBytes>(mut message: M, damage: &[u8]) -> (M, bool) {
    message.as_mut_bytes().iter_mut().zip(damage).for_each(|(byte, flips)| *byte ^= flips);
    (message, damage.iter().take(size_of::<M>()).all(|&flips| flips == 0))
}

fuzz_target!(|damage: &[u8]| {
    let (secret, claim) = (
        Secret::from_bytes([1; 32]),
        Claim { from: 3, to: 5, lane: Lane::Bulk, generation: 9, trial: None },
    );
    let ends = Ends { initiator: ([192, 0, 2, 1], 7).into(), listener: ([192, 0, 2, 2], 9).into() };
    let hello = Hello::new(&secret, claim, ends);

    let (forged, is_intact) = damaged(hello, damage);
    assert_eq!(forged.open(&secret, ends), is_intact.then_some(claim));
    let (forged, is_intact) = damaged(hello.welcome(&secret), damage);
    assert_eq!(hello.is_welcomed_by(&secret, &forged), is_intact);
});
