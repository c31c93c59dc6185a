//! How two processes of a job recognise each other. Nothing here does I/O on its own.
//!
//! ```text
//! dialler                                                 listener
//! Hello { from, to, lane, generation, seal }, records ---->
//!                                                     <---- a seal of the hello, records; or it hangs up
//! ```
//!
//! Nobody waits for a round trip. The generation only grows, so a listener tells a peer from a stranger or a replay by
//! the hello alone. No two hellos are alike, so the *welcome* that seals one cannot be a replay either. A frame stays
//! with its sender until it is acknowledged, so either end may hang up at any time and lose nothing.

use std::io;

use shoal_engine::Process;
use shoal_os::Region;
use shoal_plan::Lane;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::directory::{Seal, Secret};
use crate::link::{HELLO_BYTES, Link, Span};

/// The purposes of the seals. The version makes other versions strangers.
const HELLO: &str = "shoal 2 hello";
const WELCOME: &str = "shoal 2 welcome";

/// What a dialler says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The dialler.
    pub from: Process,
    /// The listener.
    pub to: Process,
    /// The lane that it wants.
    pub lane: Lane,
    /// Greater than that of any connection of this channel that the dialler knows of.
    pub generation: u32,
}

/// The first message.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Hello {
    words: [u32; 4],
    seal: Seal,
}

const _: () = assert!(size_of::<Hello>() == HELLO_BYTES);

impl Hello {
    /// Seals a claim.
    pub fn new(secret: &Secret, claim: Claim) -> Self {
        let words = [claim.from as u32, claim.to as u32, claim.lane as u32, claim.generation];
        Self { words, seal: secret.seal(HELLO, &[words.as_bytes()]) }
    }

    /// The claim, if a process of the job made it.
    pub fn open(&self, secret: &Secret) -> Option<Claim> {
        let [from, to, lane, generation] = self.words;
        let lane = [Lane::Small, Lane::Bulk].into_iter().find(|&known| known as u32 == lane)?;
        let claim = Claim { from: from as Process, to: to as Process, lane, generation };
        secret.verifies(&self.seal, HELLO, &[self.words.as_bytes()]).then_some(claim)
    }

    /// The listener's answer.
    pub fn welcome(&self, secret: &Secret) -> Seal {
        secret.seal(WELCOME, &[self.as_bytes()])
    }

    /// Checks that answer.
    pub fn is_welcomed_by(&self, secret: &Secret, welcome: &Seal) -> bool {
        secret.verifies(welcome, WELCOME, &[self.as_bytes()])
    }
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
    pub fn read<L: Link>(&mut self, link: &mut L, stream: &mut L::Stream) -> io::Result<M> {
        let region = &Region::zeroed(size_of::<M>());
        while self.filled < size_of::<M>() {
            let bytes = link.read(stream, Span { region, offset: 0, bytes: size_of::<M>() - self.filled })?;
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            region.read(0, &mut self.message.as_mut_bytes()[self.filled..][..bytes]);
            self.filled += bytes;
        }
        Ok(self.message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLAIM: Claim = Claim { from: 3, to: 5, lane: Lane::Bulk, generation: 9 };

    #[test]
    fn every_bit_of_a_hello_is_sealed() {
        let secret = Secret::random().unwrap();
        let hello = Hello::new(&secret, CLAIM);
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
        let [hello, later] = [1, 2].map(|generation| Hello::new(&secret, Claim { generation, ..CLAIM }));
        assert!(hello.is_welcomed_by(&secret, &hello.welcome(&secret)));
        assert!(!later.is_welcomed_by(&secret, &hello.welcome(&secret)));
        assert!(!hello.is_welcomed_by(&secret, &hello.seal));
    }
}
