//! The rank's own file pointer, and the one that all ranks share. Both count etypes of the view.

use super::File;
use crate::consensus::Consensus;
use crate::error::{Result, fail};
use crate::lock;

/// What a seek counts from.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Whence {
    /// The start of the view.
    Start,
    /// The pointer.
    Current,
    /// The end of the file.
    End,
}

impl File {
    /// This rank's pointer.
    pub fn pointer(&self) -> Result<u64> {
        self.check_seekable().map(|()| lock(&self.state).pointer)
    }

    /// Moves this rank's pointer.
    pub fn seek(&self, etypes: i64, whence: Whence) -> Result {
        lock(&self.state).pointer = self.target(self.pointer()?, etypes, whence)?;
        Ok(())
    }

    /// The shared pointer.
    pub fn shared_pointer(&self) -> Result<u64> {
        self.sidecar.advance(&self.comm, &mut lock(&self.state).shared, 0)
    }

    /// Collective. Moves the shared pointer.
    pub fn seek_shared(&self, etypes: i64, whence: Whence) -> Result {
        let consensus = self.begin(("seek_shared", etypes, whence));
        let current = self.find_shared_pointer(&consensus)?;
        let find = || self.check_seekable().and_then(|()| self.target(current, etypes, whence));
        let target = self.ask(0, &consensus, find)?;
        lock(&self.state).shared.set(target);
        Ok(())
    }

    /// The byte of the file at which an etype of the view starts.
    pub fn byte_offset(&self, etypes: u64) -> Result<u64> {
        self.view().offset_of_etype(etypes)
    }

    /// The shared pointer, once all ranks have come to this call.
    pub(super) fn find_shared_pointer(&self, consensus: &Consensus) -> Result<u64> {
        let seen = lock(&self.state).shared.seen;
        Ok(!consensus.minima(Ok([!seen]))?[0])
    }

    fn target(&self, current: u64, etypes: i64, whence: Whence) -> Result<u64> {
        let origin = match whence {
            Whence::Start => 0,
            Whence::Current => current,
            Whence::End => self.view().etypes_before(self.size()?),
        };
        match origin.checked_add_signed(etypes) {
            Some(target) if i64::try_from(target).is_ok() => Ok(target),
            _ => fail!(Argument, "a seek by {etypes} from {origin} leaves the view"),
        }
    }
}
