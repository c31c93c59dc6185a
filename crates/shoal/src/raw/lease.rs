//! The lease under which a process does what others cannot ignore, such as writing to a file.
//!
//! A process has it while it is sure to be a member: it has lately heard nodes with half of the job's votes, and they have not
//! left it out. One that is cut off thus loses it seconds before the others can go on.

use std::thread;

use shoal_wire::Process;

use super::{Comm, Result};

impl Comm {
    /// Returns once this process has the lease, or fails after a few seconds. `call` is for the error.
    pub fn await_lease(&self, call: &str) -> Result<()> {
        self.runtime.await_lease(self.comm, call)
    }

    /// How many processes the job is known here to have left out, whether or not they are members.
    pub fn evictions(&self) -> usize {
        self.runtime.with(|engine| engine.evictions())
    }

    /// Those of them that are not confirmed dead, in ascending order. It first waits until none of them can have the lease,
    /// as one may that came back while the job was voting.
    pub fn await_lapsed_leases(&self) -> Vec<Process> {
        let (left_out, time_left) = self.runtime.left_out_and_their_lease();
        if !left_out.is_empty() {
            thread::sleep(time_left);
        }
        left_out
    }

    pub(crate) fn lend_lease(&self) {
        self.runtime.lend_lease();
    }

    /// A number that all the job's processes share, and no other job. It is no secret.
    pub fn job_id(&self) -> u64 {
        self.runtime.job_id
    }
}
