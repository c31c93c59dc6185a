//! What the two ends of a stream tell each other on its TCP connection.

use shoal_os::libfabric::NAME_BYTES;
use shoal_wire::Process;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::device::Name;
use crate::directory::{MacTag, Secret};

const OFFER_PURPOSE: &str = "libfabric offer";

pub const NOTE_BYTES: usize = size_of::<Note>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u64)]
pub enum Kind {
    /// Says where to send the stream's bytes. Each end's first note is this or `Decline`.
    Offer,
    /// What follows on the connection is the stream's bytes, and no more notes.
    Decline,
    /// Asks for an `Answer`. Both carry their sender's counts.
    Query,
    Answer,
    /// Its sender is closing the stream, and gives its final counts.
    Finish,
}

/// How many bytes of a stream one end has written, and has received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Counts {
    pub written: u64,
    pub received: u64,
}

/// All kinds have one size, so that no read goes beyond a `Decline`.
#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Note {
    pub kind: Kind,
    pub counts: Counts,
    /// The last three are an offer's. Messages for the stream must begin with this random number.
    pub key: u64,
    pub name: Name,
    mac: MacTag,
}

impl Note {
    pub fn new(kind: Kind, counts: Counts) -> Self {
        Self { kind, counts, key: 0, name: [0; NAME_BYTES], mac: MacTag::default() }
    }

    /// The MAC keeps a stranger's name from reaching the provider.
    pub fn offer(secret: &Secret, from_and_to: [Process; 2], key: u64, name: Name) -> Self {
        let mac = secret.mac(OFFER_PURPOSE, &[from_and_to.as_bytes(), key.as_bytes(), &name]);
        Self { kind: Kind::Offer, counts: Counts::default(), key, name, mac }
    }

    pub fn is_genuine(&self, secret: &Secret, from_and_to: [Process; 2]) -> bool {
        secret.verifies(&self.mac, OFFER_PURPOSE, &[from_and_to.as_bytes(), self.key.as_bytes(), &self.name])
    }
}
