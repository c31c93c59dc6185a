//! What the resilient loop needs: to find that nothing is under way at a commit, and to end all calls at a fault.

use shoal_wire::{CommId, Fabric};

use crate::base::Request;
use crate::comm::{Comm, CommState};
use crate::engine::Engine;
use crate::p2p::Pattern;

/// One process's unfinished messages.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The messages that it has sent to others.
    pub sent: i64,
    /// The same, less those that it has received. While no process sends, the sum over all
    /// processes is the number that are on their way, wait for a receive or were lost.
    pub balance: i64,
    /// A message has come, and no receive has taken it.
    pub has_unreceived: bool,
    /// A receive is unfinished. Its request may have been freed.
    pub is_receiving: bool,
}

impl<F: Fabric> Engine<F> {
    /// Revokes every communicator that this process shares with another, so that nobody goes on waiting for it.
    pub fn revoke_all(&mut self) {
        for id in self.comm_ids() {
            let Some(comm) = self.comms.get(&id) else { continue };
            if id != CommId::JOB && comm.peer_table.size() > 1 && comm.state != CommState::Retired {
                self.revoke(id);
            }
        }
    }

    fn comms_in_use(&self) -> impl Iterator<Item = &Comm<F>> {
        self.comms.values().map(Box::as_ref).filter(|comm| {
            comm.peer_table.id != CommId::JOB && comm.state == CommState::InUse && !comm.peer_table.is_revoked
        })
    }

    /// What this process knows of the program's unfinished messages.
    pub fn backlog(&self) -> Backlog {
        let any = Pattern { source: None, tag: None };
        let is_receiving =
            |comm: &Comm<F>| comm.window.is_none() && comm.incoming.programs_receives().next().is_some();
        Backlog {
            sent: self.worker.messages_sent,
            balance: self.worker.messages_sent - self.worker.messages_received,
            has_unreceived: self.comms_in_use().any(|comm| comm.incoming.has_unexpected(any)),
            is_receiving: self.comms.iter().any(|(&id, comm)| id != CommId::JOB && is_receiving(comm)),
        }
    }

    /// Starts requests that end when all of this process's one-sided accesses have been carried out.
    pub fn flush_windows(&mut self) -> Vec<Request> {
        let windows = self.comms_in_use().filter(|comm| comm.window.is_some());
        let windows: Vec<_> = windows.map(|comm| (comm.peer_table.id, comm.peer_table.size())).collect();
        windows.into_iter().filter_map(|(id, size)| self.flush_window(id, 0..size)).collect()
    }

    /// How many collectives this process has called on the communicators that it now shares with others.
    pub fn all_collectives_called(&self) -> u64 {
        let shared = self.comms_in_use().filter(|comm| comm.peer_table.size() > 1);
        shared.map(|comm| self.collectives_called(comm.peer_table.id)).sum()
    }

    /// Whether this process has called a collective on `comm`, or sent a message.
    pub fn has_used(&self, comm: CommId) -> bool {
        self.collectives_called(comm) > 0 || self.comms[&comm].peer_table.posted_frames > 0
    }
}
