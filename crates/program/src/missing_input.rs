//! A spare's standard input, in a job whose rank 0 may have had a real one.
//!
//! It is as empty as `/dev/null`, but its time of access shows whether anything has tried to read it, in whatever language.

use std::fs::{self, File, FileTimes};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::UNIX_EPOCH;

use rustix::fs::{MemfdFlags, fstat, memfd_create};
use rustix::io::fcntl_dupfd_cloexec;
use shoal_os::descriptor::{Checked, FIRST_FREE};

/// What is wrong if rank 0 [has read](has_been_read) one.
pub const COMPLAINT: &str = "the spare that is now rank 0 has read standard input, which it lacks; give each process its own, as by `sh -c 'exec ./model < input'`";

const NAME: &str = "shoal-missing-input";
/// A link to this process's standard input.
pub const OWN_INPUT: &str = "/proc/self/fd/0";

static WATCHED: Mutex<Option<Checked>> = Mutex::new(None);
static GIVEN: OnceLock<Checked> = OnceLock::new();

/// Makes one, for one process.
pub fn create() -> io::Result<File> {
    let file = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
    file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH))?;
    Ok(file)
}

/// Whether this process has one.
pub fn is_in_place() -> bool {
    is_one(libc::STDIN_FILENO)
}

fn is_one(descriptor: RawFd) -> bool {
    fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|it| it.to_string_lossy().contains(NAME))
}

/// From now on [`has_been_read`] also speaks of the one that the launcher gave to this process's wrapper, and under this number.
pub fn watch_given(descriptor: RawFd) -> io::Result<()> {
    if is_one(descriptor) {
        let copy = fcntl_dupfd_cloexec(shoal_os::launch::inherited(descriptor)?, FIRST_FREE)?;
        GIVEN.get_or_init(|| Checked::new(copy));
    }
    Ok(())
}

/// From now on [`has_been_read`] speaks of the one that is in place, if any, even once the program has closed it.
pub fn watch() {
    let copy = is_in_place().then(|| fcntl_dupfd_cloexec(io::stdin(), FIRST_FREE).ok()).flatten();
    *WATCHED.lock().unwrap_or_else(PoisonError::into_inner) = copy.map(Checked::new);
}

/// Whether this process has tried to read the one that is in place, or the one that is [watched](watch).
pub fn has_been_read() -> bool {
    let is_touched = |file: BorrowedFd| fstat(file).map(|it| it.st_atime) != Ok(0);
    let watched = WATCHED.lock().unwrap_or_else(PoisonError::into_inner);
    is_in_place() && is_touched(io::stdin().as_fd())
        || watched.iter().chain(GIVEN.get()).any(|it| it.get().is_ok_and(|it| is_touched(it.as_fd())))
}
