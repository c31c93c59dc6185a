//! A list in shared memory for those of a rank's [offspring](crate::offspring) that cannot open the node's file.
//!
//! Nothing takes an entry out when its process ends or runs another program. So each is checked against `/proc` before it is used.

use std::ffi::CStr;
use std::io::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{Mode, OFlags, open};
use rustix::io::{Errno, read};
use rustix::process::{Pid, getpid, test_kill_process};
use shoal_os::Region;

/// A word that is set once the book is closed, and then one for each entry.
#[derive(Clone)]
pub struct GuestBook(pub Region);

impl GuestBook {
    /// The size of one rank's book.
    pub const BYTES: usize = 64 * size_of::<u64>();

    /// Lists this process, which has just been forked, and so must not allocate.
    /// Returns whether the book is still open, or `None` if the process could not be listed.
    pub(crate) fn sign(&self) -> Option<bool> {
        let own = signature(getpid())?;
        let is_free = |entry| pid_in(entry).is_none_or(|pid| test_kill_process(pid) == Err(Errno::SRCH));
        self.entries()
            .find(|entry| entry.fetch_update(SeqCst, SeqCst, |it| is_free(it).then_some(own)).is_ok())?;
        Some(self.0.word(0).load(SeqCst) == 0)
    }

    /// Closes the book and reads it. Any process that it lacks finds it closed.
    pub(crate) fn close(&self) -> Vec<Pid> {
        self.0.word(0).store(1, SeqCst);
        let entries = self.entries().map(|entry| entry.load(SeqCst));
        entries.filter_map(|entry| pid_in(entry).filter(|&pid| signature(pid) == Some(entry))).collect()
    }

    fn entries(&self) -> impl Iterator<Item = &AtomicU64> {
        (0..Self::BYTES).step_by(size_of::<u64>()).skip(1).map(|offset| self.0.word(offset))
    }
}

fn pid_in(entry: u64) -> Option<Pid> {
    Pid::from_raw(entry as i32)
}

/// A process's time of birth and its pid, if it still runs the program that it was forked from. It does not allocate.
fn signature(pid: Pid) -> Option<u64> {
    const PF_FORKNOEXEC: u64 = 0x40;
    let (mut path, mut stat) = ([0; 32], [0; 1024]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?;
    let bytes = read(open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?, &mut stat).ok()?;
    let after_name = str::from_utf8(stat[..bytes].rsplit(|&byte| byte == b')').next()?).ok()?;
    // The fields are numbered as in proc_pid_stat(5).
    let [flags, birth_ticks] =
        [9, 22].map(|number| after_name.split(' ').nth(number - 2)?.parse::<u64>().ok());
    (flags? & PF_FORKNOEXEC != 0).then_some(birth_ticks? << u32::BITS | pid.as_raw_pid() as u64)
}
