//! A spare's standard input, in a job whose rank 0 may have had a real one.
//!
//! It is as empty as `/dev/null`, but its time of access shows whether anything has tried to read it, in whatever language.

use std::fs::{self, File, FileTimes};
use std::io;
use std::time::UNIX_EPOCH;

use rustix::fs::{MemfdFlags, memfd_create};

const NAME: &str = "shoal-missing-input";
const OWN_INPUT: &str = "/proc/self/fd/0";

/// Makes one, for one process.
pub fn create() -> io::Result<File> {
    let file = File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?);
    file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH))?;
    Ok(file)
}

/// Whether this process has one, and has tried to read it.
pub fn has_been_read() -> bool {
    fs::read_link(OWN_INPUT).is_ok_and(|it| it.to_string_lossy().contains(NAME))
        && fs::metadata(OWN_INPUT).and_then(|it| it.accessed()).ok() != Some(UNIX_EPOCH)
}
