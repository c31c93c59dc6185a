//! Leaving nothing behind.
//!
//! Process groups are not enough, since a program can leave its group. But a *subreaper* becomes the parent
//! of every descendant whose own parent dies, so killing its children until it has none kills them all.

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};

/// While it lives, this process inherits its orphaned descendants. Dropping it kills every descendant.
pub struct Orphans(());

pub fn adopt() -> io::Result<Orphans> {
    process::set_child_subreaper(Some(process::getpid()))?;
    Ok(Orphans(()))
}

impl Drop for Orphans {
    fn drop(&mut self) {
        while process::wait(WaitOptions::NOHANG).err() != Some(Errno::CHILD) {
            // A child's number is not reused before it is reaped here, so no stranger can be hit.
            let mut killed = children();
            killed.retain(|&child| process::kill_process(child, Signal::KILL).is_ok());
            if killed.is_empty() {
                return; // What remains has become another user's, as under sudo.
            }
            for child in killed {
                let _ = rustix::io::retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()));
            }
        }
    }
}

/// Not every kernel has `/proc/self/task/*/children`, so each process is asked for its parent.
fn children() -> Vec<Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    processes.filter(|&pid| parent(pid) == Some(std::process::id())).collect()
}

/// The file begins `PID (NAME) STATE PARENT`, and the name can hold any bytes.
fn parent(pid: Pid) -> Option<u32> {
    let stat = fs::read(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()
}
