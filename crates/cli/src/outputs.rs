//! The files in which a job says where its time went. The ranks write them, so these options only become settings.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};

#[derive(Debug, Default, clap::Args)]
pub struct Outputs {
    /// When the job ends, write a page that shows where its time went. With --machines, give it on each
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,

    /// When the job ends, write a timeline of every rank's calls, which Perfetto opens
    #[arg(long, value_name = "FILE.json")]
    trace: Option<PathBuf>,
}

impl Outputs {
    /// The ranks' settings. A file that has no directory is refused now, and not after hours of work.
    pub fn environment(&self) -> Result<Vec<(OsString, OsString)>> {
        let mut settings = Vec::new();
        for (name, file) in [("SHOAL_REPORT", &self.report), ("SHOAL_TRACE", &self.trace)] {
            let Some(file) = file.as_ref().map(path::absolute).transpose()? else { continue };
            ensure!(!file.is_dir(), "cannot write {}: it is a directory", file.display());
            let has_directory = file.parent().is_some_and(|directory| directory.is_dir());
            ensure!(has_directory, "cannot write {}: there is no such directory", file.display());
            try_writing(&file).with_context(|| format!("cannot write {}", file.display()))?;
            settings.push((name.into(), file.into()));
        }
        Ok(settings)
    }
}

/// Changes nothing, and does not open a pipe, whose reader would take that for the whole report.
fn try_writing(file: &Path) -> io::Result<()> {
    match file.parent() {
        _ if file.is_file() => File::options().write(true).open(file).map(drop),
        Some(directory) if file.symlink_metadata().is_err() => tempfile::tempfile_in(directory).map(drop),
        _ => Ok(()),
    }
}
