//! Datagrams that go round a broken link, by way of a *go-between* on a third node.
//!
//! A go-between only carries, so it can be any process of the job. To every protocol it is one more path that may lose
//! or delay. Nobody keeps a route: an answer goes back the way that its question came.

use crate::datagram::Datagram;
use crate::host::Host;
use crate::runs::Runs;
use crate::{Engine, Fabric, Process};

/// The way by which the datagram in hand has come.
#[derive(Clone, Copy)]
pub(crate) struct Detour {
    pub origin: Process,
    pub go_between: Process,
}

impl<F: Fabric> Host<F> {
    pub fn post_by_way_of(&mut self, go_between: Process, to: Runs, datagram: &Datagram) {
        self.fabric.send_datagram(go_between, &Datagram::Forward { to, bytes: datagram.encode() }.encode());
    }

    pub fn forward(&mut self, origin: Process, to: &Runs, bytes: Vec<u8>) {
        let datagram = Datagram::Forwarded { origin, bytes };
        to.below(self.job.nodes.len()).for_each(|process| self.post(process, &datagram));
    }
}

impl<F: Fabric> Engine<F> {
    pub(crate) fn hear_forwarded(&mut self, detour: Detour, bytes: &[u8]) {
        let is_sound = self.host.detour.is_none() && detour.origin < self.host.job.nodes.len();
        if let Some(datagram) = Datagram::decode(bytes).filter(|_| is_sound) {
            self.host.detour = Some(detour);
            self.hear(detour.origin, datagram);
            self.host.detour = None;
        }
    }
}
