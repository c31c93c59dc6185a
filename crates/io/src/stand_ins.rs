//! Ranks that change a file for others: the aggregators of a collective write, and rank 0 in a resize.
//!
//! If such a rank is paused, the call fails for the others, who may then save newer data. It must not wake and undo that.
//! So it holds a lock from before it learns what to change. A rank whose call has failed changes nothing while such a lock stays.

use std::sync::Mutex;

use shoal_os::range_lock::RangeLock;

use crate::error::{Error, Result};
use crate::fence::{Fence, PROCESS_BITS};
use crate::lock;

/// The locked bytes lie below those of the [`Fence`]. An offset has, from the top: the job and the file's communicator, and the process.
const FIRST_BYTE: u64 = 3 << 60;
const COMM_BITS: u32 = 60 - PROCESS_BITS;

/// The inode of each file on which such a call has failed, and the first byte for its communicator.
static FAILED_CALLS: Mutex<Vec<(u64, u64)>> = Mutex::new(Vec::new());

impl<'a> Fence<'a> {
    /// The caller keeps the result until it has made its last change for others.
    pub fn stand_in(&self) -> Result<Option<RangeLock<'a>>> {
        self.lock_byte(self.first_stand_in() + self.comm.group().process(self.comm.rank()) as u64)
    }

    /// For the error of a call in which other ranks may have stood in for this one.
    pub fn note_failed_call(&self, error: &Error) {
        if let (Error::Failure(_), Ok(inode)) = (error, self.inode()) {
            let (mut calls, call) = (lock(&FAILED_CALLS), (inode, self.first_stand_in()));
            if !calls.contains(&call) {
                calls.push(call);
            }
        }
    }

    /// Fails while any rank is still in such a call. One that was left out does not count, since it has lost its lease.
    pub(crate) fn check_stand_ins(&self) -> Result {
        let calls = lock(&FAILED_CALLS).clone();
        for call @ (inode, first) in calls {
            if inode != self.inode()? {
                continue;
            }
            let locks = self.find_locks(first..first + (1 << PROCESS_BITS))?;
            if !locks.is_empty() {
                let left_out = self.comm.await_lapsed_leases();
                if locks.iter().any(|lock| !left_out.contains(&((lock.start - first) as usize))) {
                    return self.refuse("a rank in a collective call that has failed");
                }
            }
            lock(&FAILED_CALLS).retain(|&other| other != call);
        }
        Ok(())
    }

    fn inode(&self) -> Result<u64> {
        let facts = rustix::fs::fstat(self.file);
        facts.map(|facts| facts.st_ino).map_err(|cause| Error::of_system(&cause.into(), "measure", self.path))
    }

    fn first_stand_in(&self) -> u64 {
        // Jobs that make the same calls have the same numbers for their communicators.
        let comm = self.comm.number().wrapping_add(self.comm.job_id());
        FIRST_BYTE + ((comm % (1 << COMM_BITS)) << PROCESS_BITS)
    }
}
