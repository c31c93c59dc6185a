//! Datagrams: the sender's number, a seal over both ends and the bytes, and the bytes.

use std::io::Read;
use std::net::SocketAddr;

use rustix::net::{self, SendFlags};
use shoal_engine::{Event, Process};
use shoal_os::Region;
use zerocopy::IntoBytes;

use super::limits::{DATAGRAM_BATCH, DATAGRAM_BYTES, WAITING_QUESTIONS};
use super::{Network, ping};
use crate::directory::{Seal, Secret};

/// What stands for the job's owner in a datagram, where a process's number would.
pub const OWNER: Process = u32::MAX as Process;

const PURPOSE: &str = "shoal 1 datagram";

pub(super) const ENVELOPE_BYTES: usize = size_of::<u32>() + size_of::<Seal>();
pub(super) const PACKED_BYTES: usize = ENVELOPE_BYTES + DATAGRAM_BYTES;

/// What goes on the wire.
pub fn pack(secret: &Secret, from: Process, to: Process, bytes: &[u8]) -> Vec<u8> {
    let ends = [from as u32, to as u32];
    [ends[0].as_bytes(), &secret.seal(PURPOSE, &[ends.as_bytes(), bytes]), bytes].concat()
}

/// The sender and its bytes, if a process of the job sent just those to `me`.
pub fn unpack<'a>(secret: &Secret, me: Process, packed: &'a [u8]) -> Option<(Process, &'a [u8])> {
    let (from, rest) = packed.split_first_chunk()?;
    let (seal, bytes) = rest.split_first_chunk()?;
    let ends = [u32::from_ne_bytes(*from), me as u32];
    secret.verifies(seal, PURPOSE, &[ends.as_bytes(), bytes]).then_some((ends[0] as Process, bytes))
}

impl Network {
    /// Sends a datagram of up to [`DATAGRAM_BYTES`]. It may be lost.
    pub fn send_datagram(&mut self, to: Process, bytes: &[u8]) {
        assert!(bytes.len() <= DATAGRAM_BYTES, "a datagram of {} bytes", bytes.len());
        if self.port.as_ref().is_some_and(|port| port.drops_datagram_to(to)) {
            return;
        }
        let (packed, address) = (pack(&self.secret, self.me, to, bytes), self.directory.address(to));
        let _ = net::sendto(&*self.datagrams, &packed, SendFlags::empty(), &address);
    }

    /// The next of the datagrams that have been received.
    #[inline]
    pub fn next_datagram(&mut self) -> Option<Event<Region>> {
        self.received_datagrams.pop_front()
    }

    /// The next question that the job's owner has asked.
    #[inline]
    pub fn next_question(&mut self) -> Option<Vec<u8>> {
        self.questions.pop()
    }

    /// Sends the owner an answer. It may be lost.
    pub fn answer(&self, reply_to: SocketAddr, answer: &[u8]) {
        let packed = pack(&self.owners_key, self.me, OWNER, answer);
        let _ = net::sendto(&*self.datagrams, &packed, SendFlags::empty(), &reply_to);
    }

    /// Takes in datagrams without waiting for the next [`gather`](Self::gather).
    pub fn receive_datagrams(&mut self) {
        for _ in 0..DATAGRAM_BATCH {
            match (&*self.datagrams).read(&mut self.datagram_buffer) {
                Ok(bytes) => self.accept_datagram(bytes),
                Err(_) => return,
            }
        }
    }

    fn accept_datagram(&mut self, packed_bytes: usize) {
        let packed = &self.datagram_buffer[..packed_bytes];
        if packed.starts_with((OWNER as u32).as_bytes()) {
            if self.questions.len() < WAITING_QUESTIONS {
                let question = unpack(&self.owners_key, self.me, packed);
                self.questions.extend(question.map(|(_, bytes)| bytes.to_vec()));
            }
        } else if packed.starts_with(&ping::MARK) {
            self.accept_ping(packed_bytes);
        } else if let Some((from, bytes)) = unpack(&self.secret, self.me, packed)
            && from < self.directory.size()
        {
            self.received_datagrams.push_back(Event::Datagram(from, bytes.to_vec()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_opens_only_whole_and_for_its_receiver() {
        let secret = Secret::random().unwrap();
        let packed = pack(&secret, 3, 5, b"tide");
        assert_eq!(unpack(&secret, 5, &packed), Some((3, &b"tide"[..])));
        assert_eq!(unpack(&secret, 4, &packed), None);
        for index in 0..packed.len() {
            let mut damaged = packed.clone();
            damaged[index] ^= 1;
            assert_eq!(unpack(&secret, 5, &damaged), None);
            assert_eq!(unpack(&secret, 5, &packed[..index]), None);
        }
    }
}
