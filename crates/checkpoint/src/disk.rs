//! Checkpoints in a directory that all nodes share.
//!
//! ```text
//! run-RUN/NUMBER-RANKS-PASS/rank-0 ...    each is written under another name, synced, and then renamed
//!                           confirmed     made once all ranks have said so, before any earlier checkpoint is removed
//! ```
//!
//! No name is used twice, and no file is rewritten. So a rank that wakes after the job has left it out can only add what is true.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use shoal::Rank;

use crate::announce;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::image::{Image, Label};

const CONFIRMED: &str = "confirmed";

#[derive(Clone)]
pub struct Disk(pub PathBuf);

impl Disk {
    pub fn run_folder(&self, run: u64) -> PathBuf {
        self.0.join(format!("run-{run:016x}"))
    }

    pub fn folder(&self, Label { run, number, ranks, pass }: Label) -> PathBuf {
        self.run_folder(run).join(format!("{number}-{ranks}-{pass:016x}"))
    }

    fn file(&self, label: Label, rank: Rank) -> PathBuf {
        self.folder(label).join(format!("rank-{rank}"))
    }

    pub fn begin_run(&self, run: u64) -> Result {
        let folder = self.run_folder(run);
        let new_levels = folder.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&folder).map_err(cannot("create", &folder))?;
        for parent in folder.ancestors().skip(1).take(new_levels) {
            match sync(parent) {
                // A directory may let a user make entries and not read them.
                Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {}
                result => result.map_err(cannot("sync", parent))?,
            }
        }
        Ok(())
    }

    /// Returns once the image would outlive a loss of power.
    pub fn write(&self, image: &Image) -> Result {
        let (label, rank) = (image.header.label, image.header.rank);
        let (folder, path) = (self.folder(label), self.file(label, rank));
        let unfinished = folder.join(format!("unfinished-{rank}"));
        let attempt = || {
            ignoring(io::ErrorKind::AlreadyExists, fs::create_dir(&folder))?;
            let mut file = File::create_new(&unfinished)?;
            file.write_all(&image.bytes)?;
            file.sync_all()?;
            fs::rename(&unfinished, &path)?;
            sync(&folder)?;
            sync(&self.run_folder(label.run))
        };
        attempt().map_err(cannot("write", &path))
    }

    pub fn read(&self, label: Label, rank: Rank) -> Result<Image> {
        let path = self.file(label, rank);
        match Image::open(fs::read(&path).map_err(cannot("read", &path))?.into()) {
            Ok(image) if (image.header.label, image.header.rank) == (label, rank) => Ok(image),
            Ok(_) => fail!(Checkpoint, "{} belongs to another checkpoint or rank", path.display()),
            Err(flaw) => fail!(Checkpoint, "{} {flaw}", path.display()),
        }
    }

    /// Marks a checkpoint that all ranks have written, and removes those before it.
    pub fn confirm(&self, label: Label) -> Result {
        let folder = self.folder(label);
        File::create(folder.join(CONFIRMED))
            .and_then(|_| sync(&folder))
            .map_err(cannot("confirm", &folder))?;
        let mut earlier = self.labels(label.run)?.into_iter().filter(|other| other.number < label.number);
        earlier.try_for_each(|other| self.remove(other))
    }

    /// The mark goes first, so that what a crash leaves of the rest counts as unfinished.
    pub fn remove(&self, label: Label) -> Result {
        let folder = self.folder(label);
        let removed = ignoring(io::ErrorKind::NotFound, fs::remove_file(folder.join(CONFIRMED)))
            .and_then(|()| fs::remove_dir_all(&folder));
        ignoring(io::ErrorKind::NotFound, removed).map_err(cannot("remove", &folder))
    }

    pub fn remove_run(&self, run: u64) -> Result {
        self.labels(run)?.into_iter().try_for_each(|label| self.remove(label))?;
        let folder = self.run_folder(run);
        fs::remove_dir(&folder).map_err(cannot("remove", &folder))
    }

    pub fn runs(&self) -> Result<Vec<u64>> {
        let parse = |name: &String| u64::from_str_radix(name.strip_prefix("run-")?, 16).ok();
        let exact = |name: &String| parse(name).filter(|&run| self.run_folder(run).ends_with(name));
        Ok(list(&self.0)?.iter().filter_map(exact).collect())
    }

    /// In ascending order.
    fn labels(&self, run: u64) -> Result<Vec<Label>> {
        let parse = |name: &String| {
            let [number, ranks, pass] = *name.split('-').collect::<Vec<_>>() else { return None };
            let pass = u64::from_str_radix(pass, 16).ok()?;
            Some(Label { run, number: number.parse().ok()?, ranks: ranks.parse().ok()?, pass })
        };
        let mut labels: Vec<_> = list(&self.run_folder(run))?.iter().filter_map(parse).collect();
        labels.sort();
        Ok(labels)
    }

    /// The run's latest checkpoint that all ranks wrote. If it has lost a file since it was confirmed, reading will say so.
    pub fn latest(&self, run: u64) -> Result<Option<Label>> {
        for label in self.labels(run)?.into_iter().rev() {
            let (folder, ranks) = (self.folder(label), label.ranks);
            let names = list(&folder)?;
            let written = names.iter().filter(|name| name.starts_with("rank-")).count() as u64;
            if written >= ranks || names.iter().any(|name| name == CONFIRMED) {
                return Ok(Some(label));
            }
            announce(format_args!(
                "{} is ignored: only {written} of {ranks} ranks wrote it",
                folder.display()
            ));
        }
        Ok(None)
    }
}

/// A folder that is not there is empty.
fn list(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    let names = fs::read_dir(folder).and_then(|entries| entries.map(name).collect());
    ignoring(io::ErrorKind::NotFound, names).map_err(cannot("list", folder))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn ignoring<T: Default>(kind: io::ErrorKind, result: io::Result<T>) -> io::Result<T> {
    result.or_else(|cause| if cause.kind() == kind { Ok(T::default()) } else { Err(cause) })
}

fn cannot(verb: &str, path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Final(ErrorKind::Io, format!("cannot {verb} {}: {cause}", path.display()))
}
