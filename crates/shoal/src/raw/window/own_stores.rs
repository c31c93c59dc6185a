//! Telling a rank that stores in its own part under a lock from one that only looks there, while a member is silent.
//!
//! The calls are the same, so the part's bytes are compared. That is done only in an epoch that would otherwise fail the window.

use shoal_plan::Rank;

use super::{Window, WindowUse, locked};

/// A larger part is not compared. That would slow each epoch by over 50 ms, and fill pages that the program has left alone.
const COMPARED_BYTES: usize = 256 << 20;

impl Window {
    /// Must follow each lock that the program takes. With no `target`, it has locked all.
    #[inline]
    pub fn note_lock(&self, target: Option<Rank>) {
        if self.status.is_watched() && self.includes_own_part(target) {
            self.note_use(WindowUse::OwnLock);
            *locked(&self.checksum_at_lock) = self.checksum_if_needed();
        }
    }

    /// Must come before each unlock.
    #[inline]
    pub fn note_unlock(&self, target: Option<Rank>) {
        if self.status.is_watched() && self.includes_own_part(target) && self.has_changed_since_lock() {
            self.note_use(WindowUse::Store);
        }
        self.note_use(WindowUse::Unlock);
    }

    fn includes_own_part(&self, target: Option<Rank>) -> bool {
        target.is_none_or(|target| target == self.comm.rank())
    }

    #[cold]
    fn has_changed_since_lock(&self) -> bool {
        let before = locked(&self.checksum_at_lock).take();
        before.is_some_and(|before| self.checksum_if_needed().is_some_and(|now| now != before))
    }

    #[cold]
    fn checksum_if_needed(&self) -> Option<u32> {
        let is_needed = self.comm.runtime.with(|engine| engine.needs_own_stores(self.comm.comm));
        is_needed.then(|| locked(&self.attachments).checksum(COMPARED_BYTES))?
    }
}
