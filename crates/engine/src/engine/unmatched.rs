//! The program's sends and receives that wait for their other halves, for naming deadlocks.

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric, Process, Tag};

use super::Engine;
use crate::p2p::Pattern;

/// A send or a receive that only its peer's program can end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unmatched {
    /// The serial number of its request.
    pub request: u64,
    /// Whether it is a send.
    pub is_send: bool,
    /// `None` for a receive from any rank.
    pub peer: Option<Process>,
    /// `None` for a receive of any tag.
    pub tag: Option<Tag>,
    /// A message that a receive would match but for one thing.
    pub near_miss: Option<NearMiss>,
}

/// A message that has arrived, and that no receive has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub struct NearMiss {
    pub sender: Process,
    pub tag: Tag,
    pub bytes: usize,
    pub is_on_other_comm: bool,
}

impl<F: Fabric> Engine<F> {
    /// The first few whose requests are `wanted`. `None` while data is on its way, which may yet end a wait here or elsewhere.
    pub fn unmatched(&self, wanted: impl Fn(u64) -> bool, most: usize) -> Option<Vec<Unmatched>> {
        let mut found = Vec::new();
        for (&id, comm) in self.comms.iter().filter(|(id, comm)| **id != CommId::JOB && comm.window.is_none())
        {
            if comm.incoming.has_transfers() || comm.outgoing.is_streaming() {
                return None;
            }
            let receives = comm.incoming.programs_receives().filter(|(request, _)| wanted(request.serial));
            let receives = receives.filter_map(|(request, _)| {
                let Pattern { source, tag } = comm.incoming.pattern_of(request)?;
                Some(Unmatched { request: request.serial, ..self.unmatched_probe(id, source, tag)? })
            });
            let sends = comm.outgoing.programs_sends().filter(|(request, ..)| wanted(request.serial));
            let sends = sends.map(|(request, to, tag)| {
                let peer = Some(comm.peer_table.group.process(to));
                Unmatched { request: request.serial, is_send: true, peer, tag: Some(tag), near_miss: None }
            });
            found.extend(receives.chain(sends).take(most - found.len()));
        }
        (!self.worker.fabric.has_backlog()).then_some(found)
    }

    /// Who might yet match a `wanted` receive from any source, or such a probe on `probed`. This process is among them.
    pub fn wildcard_senders(
        &self,
        wanted: impl Fn(u64) -> bool,
        probed: Option<CommId>,
    ) -> impl Iterator<Item = Process> {
        let comms = self.comms.iter().filter(move |(id, comm)| {
            let mut receives =
                comm.incoming.programs_receives().filter(|(request, _)| wanted(request.serial));
            let is_wildcard =
                |(request, _)| comm.incoming.pattern_of(request).is_some_and(|it| it.source.is_none());
            Some(**id) == probed || **id != CommId::JOB && comm.window.is_none() && receives.any(is_wildcard)
        });
        comms.flat_map(|(_, comm)| {
            comm.hopes().chain([comm.peer_table.rank]).map(|rank| comm.peer_table.group.process(rank))
        })
    }

    /// A message that no receive has taken, on a communicator that is not revoked.
    pub fn unreceived(&self) -> Option<NearMiss> {
        self.unreceived.clone().or_else(|| self.comms.keys().find_map(|&id| self.unreceived_in(id)))
    }

    pub(crate) fn unreceived_in(&self, id: CommId) -> Option<NearMiss> {
        let comm = self.comms.get(&id)?;
        (id != CommId::JOB && comm.window.is_none() && !comm.peer_table.is_revoked).then_some(())?;
        let envelope = comm.incoming.peek(Pattern { source: None, tag: None })?;
        let sender = comm.peer_table.group.process(envelope.source);
        Some(NearMiss { sender, tag: envelope.tag, bytes: envelope.bytes, is_on_other_comm: false })
    }

    /// Describes a probe that has found nothing, as a receive with no request.
    pub fn unmatched_probe(&self, id: CommId, source: Option<Rank>, tag: Option<Tag>) -> Option<Unmatched> {
        let group = &self.comms.get(&id)?.peer_table.group;
        let peer = source.map(|rank| group.process(rank));
        let arrived = |other: CommId, sender: Option<Process>, tag| {
            let comm = self.comms.get(&other).filter(|comm| other != CommId::JOB && comm.window.is_none())?;
            let source =
                sender.map_or(Some(None), |sender| comm.peer_table.group.rank_of(sender).map(Some))?;
            let envelope = comm.incoming.peek(Pattern { source, tag })?;
            let sender = comm.peer_table.group.process(envelope.source);
            Some(NearMiss { sender, tag: envelope.tag, bytes: envelope.bytes, is_on_other_comm: other != id })
        };
        let near_miss = arrived(id, peer, None)
            .or_else(|| self.comms.keys().find_map(|&other| arrived(other, peer, tag)))
            .or_else(|| arrived(id, None, tag));
        Some(Unmatched { request: 0, is_send: false, peer, tag, near_miss })
    }
}
