//! What a program needs in order to give up all that it was doing, and go back to a checkpoint.

use crate::comm::CommState;
use crate::p2p::Pattern;
use crate::{CommId, Engine, Fabric};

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

    /// Whether a message of the program's has come to any communicator in use, and no receive has taken it.
    pub fn has_unreceived(&self) -> bool {
        let mut open = self.comms.iter().filter(|&(&id, comm)| {
            id != CommId::JOB && comm.state == CommState::InUse && !comm.peer_table.is_revoked
        });
        open.any(|(_, comm)| comm.incoming.has_unexpected(Pattern { source: None, tag: None }))
    }

    /// Whether this process has called a collective on `comm`, or sent a message.
    pub fn has_used(&self, comm: CommId) -> bool {
        self.collectives_called(comm) > 0 || self.comms[&comm].peer_table.posted_frames > 0
    }
}
