//! What launchers tell each other by way of the join directory: whom the job has left out, and that it has ended.
//!
//! The launcher of a node that has joined has no link to the others. Without this, one whose ranks are stopped could not tell
//! a job that has gone on without them from one that is suspended.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use shoal::init::TICKET_FILE;
use tempfile::NamedTempFile;

use super::ledger::Process;

/// The processes that the job has finished without, or `None` if it was aborted.
type Excused = Option<Vec<Range<Process>>>;

pub struct Noticeboard {
    directory: PathBuf,
    epitaph: PathBuf,
    left_out: PathBuf,
}

impl Noticeboard {
    /// The files are named after the ticket, so that they cannot pass for those of the next program to use the directory.
    pub fn of_current_job(directory: &Path) -> Option<Self> {
        let ticket = fs::metadata(directory.join(TICKET_FILE)).ok()?;
        let path = |name| directory.join(format!("{name}-{}-{}", ticket.mtime(), ticket.mtime_nsec()));
        Some(Self { directory: directory.into(), epitaph: path("ended"), left_out: path("left-out") })
    }

    /// The first launcher's word will do.
    pub fn post_epitaph(&self, excused: Excused) {
        if let (Ok(mut file), Ok(bytes)) = (File::create_new(&self.epitaph), postcard::to_allocvec(&excused))
        {
            let _ = file.write_all(&bytes);
        }
    }

    pub fn epitaph(&self) -> Option<Excused> {
        read(&self.epitaph)
    }

    /// A launcher that is behind may replace a longer list. It posts again when its own ranks have caught up.
    pub fn post_left_out(&self, processes: &BTreeSet<Process>) -> io::Result<()> {
        let posted = self.left_out();
        if !processes.is_subset(&posted) {
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.write_all(&postcard::to_allocvec(&(processes | &posted)).map_err(io::Error::other)?)?;
            file.persist(&self.left_out)?;
        }
        Ok(())
    }

    pub fn left_out(&self) -> BTreeSet<Process> {
        read(&self.left_out).unwrap_or_default()
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(&fs::read(path).ok()?).ok()
}
