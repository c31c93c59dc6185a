//! Packets that are too long for one datagram. IP would cut them into fragments, which must all arrive at once, and which
//! some networks drop.
//!
//! The ledger and the body are each cut into *pieces*, and a last datagram lists their hashes. The receiver keeps pieces by
//! hash. So a repeat needs only those that were lost before, and a ledger's pieces serve all packets that carry it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::limits::{ASSEMBLY_TIME, DATAGRAM_BYTES, KEPT_PIECES, PACKET_BYTES};
use super::packet::{Body, Packet, Route};
use crate::control::{decode, encode};
use crate::signature::hash;

/// A long packet's ledger and body: these pieces, and then the rest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outline {
    pieces: Vec<u64>,
    rest: Vec<u8>,
}

/// The datagrams that carry a packet.
pub fn cut(packet: &Packet) -> Vec<Vec<u8>> {
    let whole = encode(packet);
    // A relay passes on what it was given.
    if whole.len() <= DATAGRAM_BYTES || matches!(packet.route, Route::From(_)) {
        return vec![whole];
    }
    let (ledger, body) = (encode(&packet.ledger), encode(&packet.body));
    let mut pieces: Vec<_> = ledger.chunks(PACKET_BYTES).chain(body.chunks(PACKET_BYTES)).collect();
    let datagram = |body| encode(&Packet { route: packet.route, ledger: None, body });
    let outline = |pieces: &[&[u8]], rest: &[u8]| {
        datagram(Body::Outline(Outline { pieces: pieces.iter().map(hash).collect(), rest: rest.to_vec() }))
    };
    let rest = pieces.pop().unwrap_or_default();
    let mut last = outline(&pieces, rest);
    if last.len() > DATAGRAM_BYTES {
        pieces.push(rest);
        last = outline(&pieces, &[]);
    }
    pieces.into_iter().map(|piece| datagram(Body::Piece(piece.to_vec()))).chain([last]).collect()
}

/// What has come of long packets. A successor starts without it, as if those datagrams had been lost.
#[derive(Default)]
pub struct Assembly {
    /// By hash. The last to have come is last.
    pieces: VecDeque<(u64, Vec<u8>)>,
    /// Each with its sender, its route and when it came.
    outlines: VecDeque<(Node, Route, Outline, Duration)>,
}

impl Assembly {
    /// Takes a datagram, and adds the packets that are now whole to `inbox`.
    pub fn take(&mut self, from: Node, packet: Packet, now: Duration, inbox: &mut VecDeque<(Node, Packet)>) {
        let Self { pieces, outlines } = self;
        match packet.body {
            _ if matches!(packet.route, Route::To(_)) => return inbox.push_back((from, packet)),
            Body::Piece(bytes) => {
                let name = hash(&bytes[..]);
                pieces.retain(|(known, _)| *known != name);
                pieces.push_back((name, bytes));
            }
            Body::Outline(outline) => outlines.push_back((from, packet.route, outline, now)),
            _ => return inbox.push_back((from, packet)),
        }
        pieces.drain(..pieces.len().saturating_sub(KEPT_PIECES));
        outlines.drain(..outlines.len().saturating_sub(KEPT_PIECES));
        outlines.retain(|(from, route, outline, came_at)| {
            if now > *came_at + ASSEMBLY_TIME {
                return false;
            }
            let find = |name: &u64| pieces.iter().rfind(|(known, _)| known == name).map(|(_, it)| &it[..]);
            let parts: Option<Vec<_>> =
                outline.pieces.iter().map(find).chain([Some(&outline.rest[..])]).collect();
            let whole = parts.as_ref().and_then(|parts| decode(&parts.concat()));
            inbox.extend(whole.map(|(ledger, body)| (*from, Packet { route: *route, ledger, body })));
            parts.is_none()
        });
    }
}
