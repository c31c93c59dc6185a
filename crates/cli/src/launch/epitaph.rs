//! The word that a job has ended, which a launcher leaves in the join directory.
//!
//! The launcher of a node that has joined has no link to the others. Without this, one whose ranks are stopped could not tell
//! a job that has ended without them from one that is suspended.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use shoal::init::TICKET_FILE;

use super::ledger::Process;

/// The processes that the job has finished without, or `None` if it was aborted.
type Excused = Option<Vec<Range<Process>>>;

pub struct Epitaph(PathBuf);

impl Epitaph {
    /// It is named after the ticket, so that it cannot pass for that of the next program to use the directory.
    pub fn of_current_job(directory: &Path) -> Option<Self> {
        let ticket = fs::metadata(directory.join(TICKET_FILE)).ok()?;
        Some(Self(directory.join(format!("ended-{}-{}", ticket.mtime(), ticket.mtime_nsec()))))
    }

    /// The first launcher's word will do.
    pub fn write(&self, excused: Excused) {
        if let (Ok(mut file), Ok(bytes)) = (File::create_new(&self.0), postcard::to_allocvec(&excused)) {
            let _ = file.write_all(&bytes);
        }
    }

    pub fn read(&self) -> Option<Excused> {
        postcard::from_bytes(&fs::read(&self.0).ok()?).ok()
    }
}
