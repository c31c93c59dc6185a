//! The form of a datagram: [records](crate::channel::record), encrypted and authenticated by AES-GCM.
//!
//! ```text
//! job's tag (8)   sender (4)   counter (8)   MAC (16)   record (64 + n)   ...
//! ```
//!
//! A connection protects its records by its handshake. A datagram has no such cover: anybody can send one to a process,
//! and anybody can take the port of a process that has died. The MAC also covers the connection beside which the
//! datagram travels, so it is of no use for any other channel, or after a reset.

use std::io;

use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, Tag, UnboundKey};
use shoal_os::memcheck::clear_scratch_vectors;
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::directory::{MacTag, Secret};

/// What a datagram holds besides its records.
pub const HEAD_BYTES: usize = size_of::<Head>();

/// Stands in the sender's place in a [bundle](crate::channel::bundle), whose head ends there.
const NO_SENDER: [u8; 4] = [u8::MAX; 4];

/// What all of a job's datagrams begin with, so that the kernel can drop those of strangers.
pub fn job_tag(secret: &Secret) -> [u8; 8] {
    *secret.mac("shoal datagram tag", &[]).first_chunk().expect("a MAC is longer")
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    job_tag: [u8; 8],
    nonce: Nonce,
    mac: MacTag,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Nonce {
    sender: [u8; 4],
    counter: [u8; 8],
}

impl Nonce {
    fn for_cipher(self) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(zerocopy::transmute!(self))
    }
}

/// One process's means of making and reading datagrams.
pub struct Cipher {
    key: Box<LessSafeKey>,
    job_tag: [u8; 8],
    me: u32,
    /// It starts at random, so that a process which is restarted with the same secret repeats no nonce.
    counter: u64,
}

impl Cipher {
    pub fn new(secret: &Secret, me: Process) -> io::Result<Self> {
        let key = UnboundKey::new(&AES_128_GCM, &secret.mac("shoal datagram key", &[]));
        let key = Box::new(LessSafeKey::new(key.expect("a MAC is as long as a key")));
        Ok(Self { key, job_tag: job_tag(secret), me: me as u32, counter: getrandom::u64()? })
    }

    /// Makes a datagram in `room`. `connection` is the MAC of the connection's hello.
    #[inline]
    pub fn encrypt<'a, 'b>(
        &mut self,
        connection: &MacTag,
        records: impl Iterator<Item = &'b [u8]>,
        room: &'a mut [u8],
    ) -> &'a [u8] {
        let mut end = HEAD_BYTES;
        for record in records {
            room[end..end + record.len()].copy_from_slice(record);
            end += record.len();
        }
        let datagram = &mut room[..end];
        let (head, body) = Head::mut_from_prefix(datagram).expect("there is room for it");
        self.counter = self.counter.wrapping_add(1);
        let nonce = Nonce { sender: self.me.to_le_bytes(), counter: self.counter.to_le_bytes() };
        clear_scratch_vectors();
        let tag = self.key.seal_in_place_separate_tag(nonce.for_cipher(), Aad::from(connection), body);
        let mac = *tag.expect("a datagram is short").as_ref().first_chunk().expect("a tag is a MAC's size");
        *head = Head { job_tag: self.job_tag, nonce, mac };
        datagram
    }

    /// What a bundle begins with.
    pub fn bundle_head(&self) -> [u8; 12] {
        let mut head = [0; 12];
        let (job_tag, sender) = head.split_at_mut(self.job_tag.len());
        job_tag.copy_from_slice(&self.job_tag);
        sender.copy_from_slice(&NO_SENDER);
        head
    }

    /// What follows the head, if this is a bundle.
    #[inline]
    pub fn in_bundle(datagram: &[u8]) -> Option<&[u8]> {
        datagram.get(std::mem::offset_of!(Head, nonce)..)?.strip_prefix(&NO_SENDER)
    }

    /// The process that a datagram claims to be from.
    #[inline]
    pub fn sender(datagram: &[u8]) -> Option<Process> {
        Some(u32::from_le_bytes(Head::ref_from_prefix(datagram).ok()?.0.nonce.sender) as Process)
    }

    /// A datagram's records, if its sender made it for this connection and it is intact.
    #[inline]
    pub fn decrypt<'a>(&self, connection: &MacTag, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (head, body) = Head::mut_from_prefix(datagram).ok()?;
        let (nonce, tag) = (head.nonce.for_cipher(), Tag::from(head.mac));
        clear_scratch_vectors();
        Some(self.key.open_in_place_separate_tag(nonce, Aad::from(connection), tag, body, 0..).ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::DATAGRAM_BYTES;

    const PAYLOAD: &[u8] = b"the step size";

    fn datagram(cipher: &mut Cipher) -> Vec<u8> {
        cipher.encrypt(&[7; 16], PAYLOAD.chunks(5), &mut [0; DATAGRAM_BYTES]).to_vec()
    }

    #[test]
    fn a_datagram_opens_only_for_its_job_and_its_connection() {
        let [mut ours, theirs] = [(); 2].map(|()| Cipher::new(&Secret::random().unwrap(), 3).unwrap());
        let datagram = datagram(&mut ours);
        assert!(!datagram.windows(PAYLOAD.len()).any(|part| part == PAYLOAD));
        assert_eq!(Cipher::sender(&datagram), Some(3));
        assert_eq!(ours.decrypt(&[7; 16], &mut datagram.clone()).unwrap(), PAYLOAD);
        assert!(ours.decrypt(&[8; 16], &mut datagram.clone()).is_none());
        assert!(theirs.decrypt(&[7; 16], &mut datagram.clone()).is_none());
    }

    #[test]
    fn a_datagram_that_is_cut_short_or_has_any_bit_flipped_does_not_open() {
        let mut cipher = Cipher::new(&Secret::random().unwrap(), 3).unwrap();
        let datagram = datagram(&mut cipher);
        for bit in 8 * cipher.job_tag.len()..8 * datagram.len() {
            assert!(cipher.decrypt(&[7; 16], &mut datagram[..bit / 8].to_vec()).is_none());
            let mut damaged = datagram.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(cipher.decrypt(&[7; 16], &mut damaged).is_none());
        }
    }
}
