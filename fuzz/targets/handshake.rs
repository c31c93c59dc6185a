//! No message of a handshake is believed unless it is, to the bit, one that the job has sealed.
#![no_main]

use libfuzzer_sys::fuzz_target;
use shoal::directory::Secret;
use shoal::net::handshake::{Challenge, Claim, Hello};
use shoal_plan::Lane;
use zerocopy::{FromBytes, IntoBytes};

/// Damage to a true message comes nearer to a forgery than random bytes would.
fn damaged<M: FromBytes + IntoBytes>(mut message: M, damage: &[u8]) -> (M, bool) {
    message.as_mut_bytes().iter_mut().zip(damage).for_each(|(byte, flips)| *byte ^= flips);
    (message, damage.iter().take(size_of::<M>()).all(|&flips| flips == 0))
}

fuzz_target!(|damage: &[u8]| {
    let (secret, claim) =
        (Secret::from_bytes([1; 32]), Claim { from: 3, to: 5, lane: Lane::Bulk, serial: 9 });
    let hello = Hello::new(&secret, claim, [2; 16]);
    let challenge = Challenge::new(&secret, &hello, [3; 16]);

    let (forged, is_intact) = damaged(hello, damage);
    assert_eq!(forged.open(&secret), is_intact.then_some(claim));
    let (forged, is_intact) = damaged(challenge, damage);
    assert_eq!(forged.prove(&secret, &hello).is_some(), is_intact);
    let (forged, is_intact) = damaged(challenge.prove(&secret, &hello).unwrap(), damage);
    assert_eq!(challenge.is_met_by(&secret, &forged), is_intact);
});
