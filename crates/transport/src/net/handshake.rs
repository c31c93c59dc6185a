//! How two processes of a job recognise each other. Nothing here does I/O on its own.
//!
//! ```text
//! dialler                                              listener
//! Hello { from, to, lane, serial, nonce, seal }  ---->
//!                                                <---- Challenge { nonce, seal }, or it hangs up
//! Proof, then frames                             ----> frames only after the proof
//! ```
//!
//! Each seal covers all that came before it. The nonces make the challenge mutual. The serial, which only
//! grows, lets a listener tell a peer from a stranger or a replay by its first message, so neither can take
//! a peer's place in the queue. No frame is sent before both ends are committed, so either may hang up on a
//! handshake and lose nothing.

use std::io::{self, Read};

use shoal_engine::Process;
use shoal_plan::Lane;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::directory::{Seal, Secret};

/// The purposes of the seals. The version makes other versions strangers.
const HELLO: &str = "shoal 1 hello";
const CHALLENGE: &str = "shoal 1 challenge";
const PROOF: &str = "shoal 1 proof";

/// A random number that is used once.
pub type Nonce = [u8; 16];

/// What a dialler says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The dialler.
    pub from: Process,
    /// The listener.
    pub to: Process,
    /// The lane that it wants.
    pub lane: Lane,
    /// Greater than in any earlier dial of this process.
    pub serial: u64,
}

/// The first message.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Hello {
    words: [u64; 4],
    nonce: Nonce,
    seal: Seal,
}

impl Hello {
    /// Seals a claim.
    pub fn new(secret: &Secret, claim: Claim, nonce: Nonce) -> Self {
        let words = [claim.from as u64, claim.to as u64, claim.lane as u64, claim.serial];
        Self { words, nonce, seal: secret.seal(HELLO, &[words.as_bytes(), &nonce]) }
    }

    /// The claim, if a process of the job made it.
    pub fn open(&self, secret: &Secret) -> Option<Claim> {
        let [from, to, lane, serial] = self.words;
        let lane = [Lane::Small, Lane::Bulk].into_iter().find(|&known| known as u64 == lane)?;
        let claim = Claim { from: from as Process, to: to as Process, lane, serial };
        secret.verifies(&self.seal, HELLO, &[self.words.as_bytes(), &self.nonce]).then_some(claim)
    }
}

/// The second message.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Challenge {
    nonce: Nonce,
    seal: Seal,
}

impl Challenge {
    /// Answers a hello.
    pub fn new(secret: &Secret, hello: &Hello, nonce: Nonce) -> Self {
        Self { nonce, seal: secret.seal(CHALLENGE, &[hello.as_bytes(), &nonce]) }
    }

    /// The third message, if this is a true answer to `hello`.
    pub fn prove(&self, secret: &Secret, hello: &Hello) -> Option<Seal> {
        let is_true = secret.verifies(&self.seal, CHALLENGE, &[hello.as_bytes(), &self.nonce]);
        is_true.then(|| secret.seal(PROOF, &[self.as_bytes()]))
    }

    /// Checks the third message.
    pub fn is_met_by(&self, secret: &Secret, proof: &Seal) -> bool {
        secret.verifies(proof, PROOF, &[self.as_bytes()])
    }
}

pub(super) fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce)?;
    Ok(nonce)
}

/// A message that may come in pieces.
pub(super) struct Awaited<M> {
    message: M,
    filled: usize,
}

impl<M: FromBytes + IntoBytes + Copy> Awaited<M> {
    pub fn new() -> Self {
        Self { message: M::new_zeroed(), filled: 0 }
    }

    /// Reads no further than the message's end. `WouldBlock` means that more is to come.
    pub fn read(&mut self, mut source: impl Read) -> io::Result<M> {
        while self.filled < size_of::<M>() {
            match source.read(&mut self.message.as_mut_bytes()[self.filled..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => self.filled += bytes,
            }
        }
        Ok(self.message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLAIM: Claim = Claim { from: 3, to: 5, lane: Lane::Bulk, serial: 9 };

    #[test]
    fn every_bit_of_a_hello_is_sealed() {
        let secret = Secret::random().unwrap();
        let hello = Hello::new(&secret, CLAIM, [1; 16]);
        assert_eq!(hello.open(&secret), Some(CLAIM));
        for bit in 0..8 * size_of::<Hello>() {
            let mut forged = hello;
            forged.as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(forged.open(&secret), None);
        }
    }

    #[test]
    fn answers_from_an_earlier_handshake_are_refused() {
        let secret = Secret::random().unwrap();
        let [hello, later_hello] = [1, 2].map(|nonce| Hello::new(&secret, CLAIM, [nonce; 16]));
        let [challenge, later_challenge] = [3, 4].map(|nonce| Challenge::new(&secret, &hello, [nonce; 16]));
        let proof = challenge.prove(&secret, &hello).unwrap();
        assert!(challenge.is_met_by(&secret, &proof));
        assert!(challenge.prove(&secret, &later_hello).is_none());
        assert!(!later_challenge.is_met_by(&secret, &proof));
    }
}
