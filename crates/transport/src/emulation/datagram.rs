//! A channel's datagram on an emulated link. It crosses loopback at once, with a trailer that says when it may be seen.

use shoal_plan::Lane;
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Port, now_ns};
use crate::link::DATAGRAM_BYTES;

/// The largest datagram with its trailer.
pub(super) const STAMPED_BYTES: usize = DATAGRAM_BYTES + size_of::<Trailer>();

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Trailer {
    pub from: Process,
    pub stamp_ns: u64,
}

/// Books a datagram on the link, and returns what is to cross loopback. `None` if it is lost.
pub(super) fn stamp(port: &Port, peer: Process, datagram: &[u8]) -> Option<Vec<u8>> {
    let stamp_ns = port.depart(Lane::Small, datagram.len(), now_ns()) + port.detour_ns(peer);
    if !port.way_to(peer).passes_datagrams() || port.loses_packet() {
        return None;
    }
    let mut stamped = [datagram, Trailer { from: port.me, stamp_ns }.as_bytes()].concat();
    if let Some(index) = port.byte_to_corrupt(datagram.len()) {
        stamped[index] ^= 1;
    }
    Some(stamped)
}
