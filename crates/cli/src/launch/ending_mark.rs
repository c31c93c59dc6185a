//! The file that tells this launcher's ranks to wait for no new spares. Without it they wait until `SHOAL_OUTAGE_DEADLINE`.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

#[derive(Default)]
pub struct EndingMark {
    path: Option<PathBuf>,
    is_for_good: bool,
    /// From when the job is not to wait for the ranks that it lacks now.
    due: Option<Instant>,
    is_written: bool,
}

impl EndingMark {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { path, ..Self::default() }
    }

    pub fn end_all_waits(&mut self) {
        self.is_for_good = true;
    }

    pub fn end_this_wait(&mut self, grace: Duration) {
        self.due = self.due.into_iter().chain([Instant::now() + grace]).min();
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.due.filter(|_| !self.is_written)
    }

    /// Makes or removes the file.
    pub fn update(&mut self, lacks_ranks: impl FnOnce() -> bool) {
        self.due.take_if(|_| !lacks_ranks());
        let is_wanted = self.is_for_good || self.due.is_some_and(|due| due <= Instant::now());
        if std::mem::replace(&mut self.is_written, is_wanted) != is_wanted
            && let Some(path) = &self.path
        {
            let _ = if is_wanted { fs::write(path, "") } else { fs::remove_file(path) };
        }
    }
}
