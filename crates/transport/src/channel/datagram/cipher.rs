//! The form of a datagram: one [record](crate::channel::record), encrypted and authenticated by AES-GCM.
//!
//! ```text
//! job's tag (8)   sender (4)   counter (8)   MAC (16)   record (64 + n)
//! ```
//!
//! A connection protects its records by its handshake. A datagram has no such cover: anybody can send one to a process,
//! and anybody can take the port of a process that has died. The MAC also covers the connection beside which the
//! datagram travels, so it is of no use for any other channel, or after a reset.

use std::io;

use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::channel::record::{PREFIX_BYTES, Prefix};
use crate::directory::{MacTag, Secret};
use crate::link::Span;

/// What a datagram holds besides its payload.
pub const FRAMING_BYTES: usize = size_of::<Head>() + PREFIX_BYTES;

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
    fn bytes(self) -> [u8; 12] {
        zerocopy::transmute!(self)
    }
}

/// One process's means of making and reading datagrams.
pub struct Cipher {
    key: Box<Aes128Gcm>,
    job_tag: [u8; 8],
    me: u32,
    /// It starts at random, so that a process which is restarted with the same secret repeats no nonce.
    counter: u64,
}

impl Cipher {
    pub fn new(secret: &Secret, me: Process) -> io::Result<Self> {
        let key = Box::new(Aes128Gcm::new(&secret.mac("shoal datagram key", &[]).into()));
        Ok(Self { key, job_tag: job_tag(secret), me: me as u32, counter: getrandom::u64()? })
    }

    /// Makes a datagram in `room`. `connection` is the MAC of the connection's hello.
    #[inline]
    pub fn encrypt<'a>(
        &mut self,
        connection: &MacTag,
        prefix: &Prefix,
        payload: Span,
        room: &'a mut [u8],
    ) -> &'a [u8] {
        let datagram = &mut room[..FRAMING_BYTES + payload.bytes];
        let (head, record) = Head::mut_from_prefix(datagram).expect("there is room for it");
        record[..PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
        payload.region.read(payload.offset, &mut record[PREFIX_BYTES..]);
        self.counter = self.counter.wrapping_add(1);
        let nonce = Nonce { sender: self.me.to_le_bytes(), counter: self.counter.to_le_bytes() };
        let mac = self.key.encrypt_inout_detached(&nonce.bytes().into(), connection, record.into());
        *head = Head { job_tag: self.job_tag, nonce, mac: mac.expect("a record is short").into() };
        datagram
    }

    /// The process that a datagram claims to be from.
    #[inline]
    pub fn sender(datagram: &[u8]) -> Option<Process> {
        Some(u32::from_le_bytes(Head::ref_from_prefix(datagram).ok()?.0.nonce.sender) as Process)
    }

    /// A datagram's prefix and payload, if its sender made it for this connection and it is intact.
    #[inline]
    pub fn decrypt<'a>(&self, connection: &MacTag, datagram: &'a mut [u8]) -> Option<(Prefix, &'a [u8])> {
        let (head, record) = Head::mut_from_prefix(datagram).ok()?;
        let (nonce, mac) = (head.nonce.bytes().into(), head.mac.into());
        self.key.decrypt_inout_detached(&nonce, connection, record.into(), &mac).ok()?;
        Prefix::read_from_prefix(record)
            .ok()
            .filter(|(prefix, payload)| prefix.header.length() == payload.len())
    }
}

#[cfg(test)]
mod tests {
    use shoal_os::Region;
    use shoal_wire::Header;

    use super::*;
    use crate::link::DATAGRAM_BYTES;

    const PAYLOAD: &[u8] = b"the step size";

    fn datagram(cipher: &mut Cipher) -> Vec<u8> {
        let region = &Region::zeroed(PAYLOAD.len());
        region.write(0, PAYLOAD);
        let prefix = Prefix::new(1, 2, 0, Header::bare_for(PAYLOAD, 0, 0));
        let payload = Span { region, offset: 0, bytes: PAYLOAD.len() };
        cipher.encrypt(&[7; 16], &prefix, payload, &mut [0; DATAGRAM_BYTES]).to_vec()
    }

    #[test]
    fn a_datagram_opens_only_for_its_job_and_its_connection() {
        let [mut ours, theirs] = [(); 2].map(|()| Cipher::new(&Secret::random().unwrap(), 3).unwrap());
        let datagram = datagram(&mut ours);
        assert!(!datagram.windows(PAYLOAD.len()).any(|part| part == PAYLOAD));
        assert_eq!(Cipher::sender(&datagram), Some(3));
        assert_eq!(ours.decrypt(&[7; 16], &mut datagram.clone()).unwrap().1, PAYLOAD);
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
