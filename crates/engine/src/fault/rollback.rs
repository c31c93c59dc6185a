//! What a program needs in order to give up all that it was doing, and go back to a checkpoint.

use crate::comm::CommState;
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

    /// Whether this process has called a collective on `comm`, or sent a message.
    pub fn has_used(&self, comm: CommId) -> bool {
        self.collectives_called(comm) > 0 || self.comms[&comm].peer_table.posted_frames > 0
    }
}
