//! The processes that a model has started. None may outlive its pass, or it could write beside the next.

use std::time::Instant;
use std::{fs, io, thread};

use rustix::process::{self, Pid, Signal, WaitOptions};

use crate::limits::{ORPHAN_POLL, ORPHAN_TIME};

/// While it lives, this process inherits those whose parents die.
pub struct Orphans {
    /// The keeper may have been born with children, such as the `gzip` of `exec ./model > >(gzip > log.gz)`.
    strangers: Vec<Pid>,
}

fn children() -> Vec<Pid> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

impl Orphans {
    pub fn adopt() -> io::Result<Self> {
        process::set_child_subreaper(Some(process::getpid()))?;
        Ok(Self { strangers: children() })
    }

    /// For when the model has been reaped.
    pub fn kill(&self) {
        let start = Instant::now();
        loop {
            while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
            let mut left = children();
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
