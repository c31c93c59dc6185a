//! Packets that are too long for one datagram. IP would fragment them, but its fragments must all arrive at
//! once, and some networks drop them.
//!
//! The failure log and the body are each cut into *fragments*, and a last datagram lists their hashes. The
//! receiver keeps fragments by hash. So a repeat needs only those that were lost before, and a failure log's
//! fragments serve all packets that carry it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::hash;

use super::limits::{ASSEMBLY_TIME, DATAGRAM_BYTES, KEPT_FRAGMENTS, PACKET_BYTES};
use super::packet::{Body, Packet, Route};
use crate::control::{decode, encode};

/// A long packet's failure log and body: these fragments, and then the rest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outline {
    fragments: Vec<u64>,
    rest: Vec<u8>,
}

/// The datagrams that carry a packet.
pub fn cut(packet: &Packet) -> Vec<Vec<u8>> {
    let whole = encode(packet);
    // A relay passes on what it was given.
    if whole.len() <= DATAGRAM_BYTES || matches!(packet.route, Route::From(_)) {
        return vec![whole];
    }
    let (failure_log, body) = (encode(&packet.failure_log), encode(&packet.body));
    let mut fragments: Vec<_> = failure_log.chunks(PACKET_BYTES).chain(body.chunks(PACKET_BYTES)).collect();
    let datagram = |body| encode(&Packet { route: packet.route, failure_log: None, body });
    let outline = |fragments: &[&[u8]], rest: &[u8]| {
        datagram(Body::Outline(Outline {
            fragments: fragments.iter().map(hash).collect(),
            rest: rest.to_vec(),
        }))
    };
    let rest = fragments.pop().unwrap_or_default();
    let mut last = outline(&fragments, rest);
    if last.len() > DATAGRAM_BYTES {
        fragments.push(rest);
        last = outline(&fragments, &[]);
    }
    fragments.into_iter().map(|fragment| datagram(Body::Fragment(fragment.to_vec()))).chain([last]).collect()
}

/// The parts of long packets that have arrived. A successor starts without them, as if those datagrams had
/// been lost.
#[derive(Default)]
pub struct Assembly {
    /// Each fragment with its hash, in order of arrival.
    fragments: VecDeque<(u64, Vec<u8>)>,
    /// Each with its sender, its route and when it came.
    outlines: VecDeque<(Node, Route, Outline, Duration)>,
}

impl Assembly {
    /// Takes a datagram, and adds the packets that are now whole to `inbox`.
    pub fn take(&mut self, from: Node, packet: Packet, now: Duration, inbox: &mut VecDeque<(Node, Packet)>) {
        let Self { fragments, outlines } = self;
        match packet.body {
            _ if matches!(packet.route, Route::To(_)) => return inbox.push_back((from, packet)),
            Body::Fragment(bytes) => {
                let name = hash(&bytes[..]);
                fragments.retain(|(known, _)| *known != name);
                fragments.push_back((name, bytes));
            }
            Body::Outline(outline) => outlines.push_back((from, packet.route, outline, now)),
            _ => return inbox.push_back((from, packet)),
        }
        fragments.drain(..fragments.len().saturating_sub(KEPT_FRAGMENTS));
        outlines.drain(..outlines.len().saturating_sub(KEPT_FRAGMENTS));
        outlines.retain(|(from, route, outline, came_at)| {
            if now > *came_at + ASSEMBLY_TIME {
                return false;
            }
            let find = |name: &u64| fragments.iter().rfind(|(known, _)| known == name).map(|(_, it)| &it[..]);
            let parts: Option<Vec<_>> =
                outline.fragments.iter().map(find).chain([Some(&outline.rest[..])]).collect();
            let whole = parts.as_ref().and_then(|parts| decode(&parts.concat()));
            inbox.extend(
                whole.map(|(failure_log, body)| (*from, Packet { route: *route, failure_log, body })),
            );
            parts.is_none()
        });
    }
}
