//! How two processes of a job recognise each other. Nothing here does I/O on its own.
//!
//! ```text
//! initiator                                         listener
//! Hello { from, to, lane, generation, MAC }  ---->
//!                                            <----  welcome; or it hangs up
//! proof, records                             ---->
//!                                            <----  records
//! ```
//!
//! The hello's MAC covers the addresses and ports of its connection, so it is of no use on any other. The
//! generation only grows, so a listener welcomes no hello twice. The *welcome* and the *proof* are two more
//! MACs of the hello. Neither end writes a frame, or believes a record, before it has had the other's. So
//! whoever is given a hello by mistake learns nothing, and cannot speak for its initiator.
//!
//! A frame stays with its sender until it is acknowledged, so either end may hang up at any time and lose nothing.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::deframer::End;
use super::path::Path;
use crate::directory::{MacTag, Secret};
use crate::link::{Ends, HELLO_BYTES, Link, Span};

/// The purposes of the MACs. The version makes other versions strangers.
const HELLO: &str = "shoal 3 hello";
const WELCOME: &str = "shoal 3 welcome";
const PROOF: &str = "shoal 3 proof";

/// The word that holds a hello's lane has the path of a trial above it.
const PATH_SHIFT: u32 = 5;

/// What an initiator writes between its hello and its proof, to see that the stream still works.
pub(super) const FILLER: MacTag = [0; size_of::<MacTag>()];

/// What a relay writes in place of its proof, if its tunnels work and are all taken.
pub(super) const NO_ROOM: MacTag = [1; size_of::<MacTag>()];

/// What it writes there if it has reached the peer, and was turned away.
pub(super) const TURNED_AWAY: MacTag = [2; size_of::<MacTag>()];

/// What an initiator says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The initiator, which has opened the connection.
    pub from: Process,
    /// The listener.
    pub to: Process,
    /// The lane that the initiator wants.
    pub lane: Lane,
    /// Greater than that of any connection of this channel that the initiator knows of. In a trial it holds a serial number
    /// and the length of the padding.
    pub generation: u32,
    /// Set if the hello begins a trial of this path. The listener is a relay if it is not `to`.
    pub trial: Option<Path>,
}

/// The first message.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Hello {
    words: [u32; 4],
    mac: MacTag,
}

const _: () = assert!(size_of::<Hello>() == HELLO_BYTES);

impl Hello {
    /// A claim with its MAC, for the connection between `ends`.
    pub fn new(secret: &Secret, claim: Claim, ends: Ends) -> Self {
        let lane = claim.lane as u32 | claim.trial.map_or(0, Path::pack) << PATH_SHIFT;
        let words = [claim.from as u32, claim.to as u32, lane, claim.generation];
        Self { words, mac: secret.mac(HELLO, &[words.as_bytes(), &encode(ends)]) }
    }

    /// The claim, if a process of the job made it for this connection.
    pub fn open(&self, secret: &Secret, ends: Ends) -> Option<Claim> {
        let [from, to, lane, generation] = self.words;
        let trial = Path::unpack(lane >> PATH_SHIFT);
        let lane =
            [Lane::Small, Lane::Bulk].into_iter().find(|&known| known as u32 == lane % (1 << PATH_SHIFT))?;
        let claim = Claim { from: from as Process, to: to as Process, lane, generation, trial };
        secret.verifies(&self.mac, HELLO, &[self.words.as_bytes(), &encode(ends)]).then_some(claim)
    }

    /// Whether these bytes are no hello, but [`FILLER`] after a trial.
    pub(super) fn is_filler(&self) -> bool {
        self.as_bytes() == [FILLER; 2].as_flattened()
    }

    /// What tells this hello's connection from all others.
    pub fn mac(&self) -> MacTag {
        self.mac
    }

    /// The listener's answer.
    pub fn welcome(&self, secret: &Secret) -> MacTag {
        secret.mac(WELCOME, &[self.as_bytes()])
    }

    /// The initiator's answer to the welcome.
    pub fn proof(&self, secret: &Secret) -> MacTag {
        secret.mac(PROOF, &[self.as_bytes()])
    }

    /// Checks the welcome.
    pub fn is_welcomed_by(&self, secret: &Secret, welcome: &MacTag) -> bool {
        secret.verifies(welcome, WELCOME, &[self.as_bytes()])
    }

    /// Checks the proof.
    pub fn is_proved_by(&self, secret: &Secret, proof: &MacTag) -> bool {
        secret.verifies(proof, PROOF, &[self.as_bytes()])
    }
}

/// Leaves out an IPv6 address's scope and flow label, on which the two ends need not agree.
fn encode(Ends { initiator, listener }: Ends) -> Vec<u8> {
    let mut bytes = Vec::new();
    for end in [initiator, listener] {
        bytes.extend(match end.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
            IpAddr::V6(ip) => ip.octets(),
        });
        bytes.extend(end.port().to_be_bytes());
    }
    bytes
}

/// One end's wait for the other's MAC of the hello: the welcome, or the proof.
pub(super) struct Greeting {
    pub hello: Hello,
    pub is_initiator: bool,
    mac: Awaited<MacTag>,
}

impl Greeting {
    pub fn new(hello: Hello, is_initiator: bool) -> Self {
        Self { hello, is_initiator, mac: Awaited::new() }
    }

    /// Reads no further than the MAC, and returns whether that has come.
    pub fn read<L: Link>(
        &mut self,
        link: &mut L,
        stream: &mut L::Stream,
        secret: &Secret,
    ) -> Result<bool, End> {
        match self.mac.read(link, stream) {
            Ok(mac) if self.is_initiator && self.hello.is_welcomed_by(secret, &mac) => Ok(true),
            Ok(mac) if !self.is_initiator && self.hello.is_proved_by(secret, &mac) => Ok(true),
            Ok(FILLER) if !self.is_initiator => {
                self.mac = Awaited::new();
                Ok(false)
            }
            Ok(_) => Err(End::Damaged),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(_) => Err(End::Closed),
        }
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
                return Err(ErrorKind::UnexpectedEof.into());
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

    const CLAIM: Claim =
        Claim { from: 3, to: 5, lane: Lane::Bulk, generation: 9, trial: Some(Path::Rail(2)) };

    fn ends(initiator: &str, listener: &str) -> Ends {
        Ends { initiator: initiator.parse().unwrap(), listener: listener.parse().unwrap() }
    }

    #[test]
    fn every_bit_of_a_hello_is_sealed() {
        let (secret, ends) = (Secret::random().unwrap(), ends("10.0.0.1:1", "10.0.0.2:2"));
        let hello = Hello::new(&secret, CLAIM, ends);
        assert_eq!(hello.open(&secret, ends), Some(CLAIM));
        for bit in 0..8 * size_of::<Hello>() {
            let mut forged = hello;
            forged.as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(forged.open(&secret, ends), None);
        }
    }

    #[test]
    fn so_are_both_addresses_and_both_ports() {
        let secret = Secret::random().unwrap();
        let hello = Hello::new(&secret, CLAIM, ends("10.0.0.1:1", "10.0.0.2:2"));
        for (initiator, listener) in [
            ("10.0.0.3:1", "10.0.0.2:2"),
            ("10.0.0.1:3", "10.0.0.2:2"),
            ("10.0.0.1:1", "10.0.0.3:2"),
            ("10.0.0.1:1", "10.0.0.2:3"),
            ("10.0.0.2:2", "10.0.0.1:1"),
        ] {
            assert_eq!(hello.open(&secret, ends(initiator, listener)), None);
        }
    }

    #[test]
    fn answers_from_an_earlier_handshake_are_refused() {
        let (secret, ends) = (Secret::random().unwrap(), ends("10.0.0.1:1", "10.0.0.2:2"));
        let [hello, later] =
            [1, 2].map(|generation| Hello::new(&secret, Claim { generation, ..CLAIM }, ends));
        assert!(hello.is_welcomed_by(&secret, &hello.welcome(&secret)));
        assert!(!later.is_welcomed_by(&secret, &hello.welcome(&secret)));
        assert!(!hello.is_welcomed_by(&secret, &hello.mac));
        assert!(hello.is_proved_by(&secret, &hello.proof(&secret)));
        assert!(!later.is_proved_by(&secret, &hello.proof(&secret)));
        assert!(!hello.is_proved_by(&secret, &hello.welcome(&secret)));
    }
}
