//! What tells one launch on several machines from the next.
//!
//! That is `--job`, and the batch job where a scheduler names one. So a script that is submitted or queued again may keep its name.

use serde::{Deserialize, Serialize};

/// A launch, as one of its machines knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobName {
    /// A hash of `--job`.
    pub given: u64,
    /// A hash of the batch job. A machine that a script reaches by a remote shell has none.
    pub batch_job: Option<u64>,
    /// Whether this machine had that `--job` before, in another batch job.
    pub is_reused: bool,
}

impl JobName {
    /// A machine without a batch job goes by `--job` alone, so that must be new to the other.
    pub fn is_same_launch(self, other: Self) -> bool {
        self.given == other.given
            && match (self.batch_job, other.batch_job) {
                (Some(own), Some(theirs)) => own == theirs,
                _ => !self.is_reused && !other.is_reused,
            }
    }
}
