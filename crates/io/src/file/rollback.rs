//! What the resilient loop needs of a file.

use shoal::raw::Comm;

use super::File;
use crate::deleting;
use crate::error::Result;

impl File {
    /// Waits for this rank's nonblocking calls.
    pub fn finish_calls(&self) {
        self.drain();
    }

    /// Removes what closing would have, for a file that a fault has kept from being closed. Each rank that has opened it and is
    /// among the `survivors` calls this, and the first of them does the work. It may be repeated.
    pub fn abandon(&self, survivors: &Comm) -> Result {
        let members = self.comm.group();
        if (0..self.comm.rank()).any(|rank| survivors.group().rank_of(members.process(rank)).is_some()) {
            return Ok(());
        }
        self.sidecar.remove(&self.disk);
        if self.mode.delete_on_close && self.disk.has_its_name()? {
            deleting::delete(survivors, &self.disk.path)?;
        }
        Ok(())
    }
}
