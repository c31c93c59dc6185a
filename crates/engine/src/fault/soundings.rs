//! Testing with data of full size the links that stalled waits need.
//!
//! The agent's probes are bare SYNs, which pass a link that drops or damages only large packets. So a process also
//! *sounds* its peers: it sends a padded frame, and the peer's engine sends one back. The channels judge both as they do
//! any frame. Nothing here keeps a clock on the peer, so an echo that is merely late is no fault.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_plan::Lane;

use crate::host::Host;
use crate::limits::{SOUNDING_BYTES, SOUNDING_GAP, SOUNDING_GAPS, SOUNDING_PERIOD};
use crate::wire::{Frame, Header};
use crate::{At, Fabric, GroupId, Lifetime, Process};

#[derive(Default)]
pub(crate) struct Soundings {
    peers: BTreeMap<Process, Peer>,
    /// When this process may next sound anybody.
    next_at: Duration,
    /// The first time that it has not yet given to a peer for sounding it again.
    free_at: Duration,
}

#[derive(Default)]
struct Peer {
    due: Duration,
    /// It is not sounded again until it has echoed, so a slow link slows the soundings down.
    owes_echo: bool,
}

impl Soundings {
    /// Sounds whichever of `wanted` has been due the longest, and the first among equals.
    pub fn beat<F: Fabric>(&mut self, host: &mut Host<F>, wanted: &[Process]) {
        let now = host.clock;
        if wanted.is_empty() {
            // The first waits for its turn too, or all of a node's ranks would begin at once.
            self.next_at = self.next_at.max(now + gap(host) - SOUNDING_GAP);
            return self.peers.retain(|_, peer| peer.owes_echo || now < peer.due);
        }
        let due = |process: Process| match self.peers.get(&process) {
            Some(peer) => (!peer.owes_echo && peer.due <= now).then_some((peer.due, process)),
            None => Some((Duration::ZERO, process)),
        };
        let next = wanted.iter().copied().filter_map(due).min_by_key(|&(due, _)| due);
        if let Some((_, process)) = next.filter(|_| now >= self.next_at) {
            self.next_at = now + gap(host);
            self.peers.insert(process, Peer { due: now + SOUNDING_PERIOD, owes_echo: true });
            send(host, process, Frame::Sounding);
        }
    }

    #[cold]
    pub fn hear<F: Fabric>(&mut self, host: &mut Host<F>, from: Process, header: &Header) {
        host.read_clock();
        let now = host.clock;
        match Frame::decode(header) {
            Some(Frame::Sounding) if !host.failed.contains_key(&from) => {
                // However many sound this process, they come back no faster than it may sound others.
                let pause = self.free_at.saturating_sub(now);
                self.free_at = now + pause + gap(host);
                send(host, from, Frame::Echo { pause_ms: pause.as_millis() as u32 });
                // That tests both ways, so one end is enough.
                let peer = self.peers.entry(from).or_default();
                peer.due = peer.due.max(now + SOUNDING_PERIOD + 2 * SOUNDING_GAP);
            }
            Some(Frame::Echo { pause_ms }) => {
                let peer = self.peers.entry(from).or_default();
                peer.due = peer.due.max(now + Duration::from_millis(pause_ms.into()));
                peer.owes_echo = false;
            }
            _ => {}
        }
    }
}

/// The least time between two soundings of this process. A node's first ranks lead most calls, and have most peers.
fn gap<F: Fabric>(host: &Host<F>) -> Duration {
    SOUNDING_GAP * (host.everybody.layout().local_of(host.job.me) + 1).min(SOUNDING_GAPS) as u32
}

fn send<F: Fabric>(host: &mut Host<F>, to: Process, frame: Frame) {
    // Every value of a byte occurs, so that damage to any shows.
    let padding: Vec<_> = (0..SOUNDING_BYTES).map(|index| index as u8).collect();
    let memory = host.fabric.allocate(SOUNDING_BYTES);
    host.fabric.write(At(&memory, 0), &padding);
    let header = Header::new(GroupId::SOUNDINGS, frame, SOUNDING_BYTES, 0);
    host.send_frame(to, Lane::Small, header, At(&memory, 0), Lifetime::Call);
}
