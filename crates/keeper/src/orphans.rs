//! The processes that a model has started. None may outlive its pass, or it could write beside the next.

use std::time::Instant;
use std::{io, thread};

use rustix::process::{self, Pid, Signal, WaitOptions};
use shoal_os::process::children;

use crate::limits::{ORPHAN_POLL, ORPHAN_TIME};

/// While it lives, this process inherits those whose parents die.
pub struct Orphans {
    /// The keeper may have been born with children, such as the `gzip` of `exec ./model > >(gzip > log.gz)`.
    strangers: Vec<Pid>,
}

impl Orphans {
    pub fn adopt() -> io::Result<Self> {
        process::set_child_subreaper(Some(process::getpid()))?;
        Ok(Self { strangers: children("self") })
    }

    /// For when the model has been reaped.
    pub fn kill(&self) {
        let start = Instant::now();
        loop {
            while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
            let mut left = children("self");
            // A child's number is not reused before it is reaped here. One that has become another user's is beyond reach.
            left.retain(|&pid| !self.strangers.contains(&pid) && process::test_kill_process(pid).is_ok());
            if left.is_empty() {
                return;
            }
            for &pid in left.iter().filter(|_| start.elapsed() >= ORPHAN_TIME) {
                let _ = process::kill_process(pid, Signal::KILL);
            }
            thread::sleep(ORPHAN_POLL);
        }
    }
}

impl Drop for Orphans {
    fn drop(&mut self) {
        let _ = process::set_child_subreaper(None);
    }
}
