//! Finding a broken link before any data crosses it, so that a member who still computes does not put the error off.
//!
//! The transport [tests](shoal_wire::LinkHealth::test_links) the link to each peer that a stalled wait is waiting for. A collective
//! may need other links later, and those are too many to test. But a link is broken only if there is no way round it, which
//! among many nodes as a rule means that the network is in two parts. Some link of any ring of the nodes then crosses the gap.

use shoal_plan::Rank;
use shoal_wire::{BrokenLink, CommId, Fabric};

use super::view::link_fault;
use crate::engine::Engine;

impl<F: Fabric> Engine<F> {
    /// Takes the `stalled` communicators, each with the peers that its messages wait for, and fails what needs a broken link.
    pub(super) fn test_needed_links<'a>(&mut self, stalled: impl Iterator<Item = (CommId, &'a [Rank])>) {
        let (worker, mut needs) = (&mut self.worker, Vec::new());
        for (id, peers) in stalled {
            let Some(comm) = self.comms.get(&id) else { continue };
            let for_call = comm.needed_by_call(worker).into_iter().map(|rank| (rank, false));
            for (rank, is_for_messages) in peers.iter().map(|&rank| (rank, true)).chain(for_call) {
                let peer = comm.peer_table.group.process(rank);
                if worker.is_remote(peer)
                    && !worker.health.failed.contains_key(&peer)
                    && comm.peer_table.broken(rank).is_none()
                {
                    needs.push((peer, id, rank, is_for_messages));
                }
            }
        }
        let mut peers: Vec<_> = needs.iter().map(|need| need.0).collect();
        peers.sort_unstable();
        peers.dedup();
        for BrokenLink { peer, is_damaged } in worker.fabric.test_links(&peers) {
            worker.health.outages.note_stuck_frames(worker.clock);
            for &(_, id, rank, is_for_messages) in needs.iter().filter(|need| need.0 == peer) {
                let comm = self.comms.get_mut(&id).expect("it has just named its peers");
                if is_for_messages {
                    comm.lose_link(worker, rank, link_fault(is_damaged));
                } else {
                    comm.close(worker, comm.blame_unreachable(worker, rank, link_fault(is_damaged)));
                }
            }
        }
    }
}
