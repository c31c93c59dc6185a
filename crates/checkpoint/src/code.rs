//! Finding that a pass runs other code than the one before, or has read other settings.
//!
//! A keeper always starts the same executable. But each pass loads its libraries and reads its scripts and settings anew, and
//! somebody may have changed those. The run would then be part of one experiment and part of another.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};

use serde::{Deserialize, Serialize};
use shoal::{Communicator, link};
use shoal_program::files::inputs::{self, Sight};

use crate::checkpoints::Checkpoints;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::heaviest;
use crate::image::{checksum, checksum_of};
use crate::ledger::Record;

const NAME: &str = "checkpoint-code";

/// Each file as this rank's model has first found it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Known {
    /// A hash of each library, and of each file that the model has named.
    code: BTreeMap<OsString, u64>,
    settings: Settings,
}

/// The files that a set-up has read, by the checksums of their paths. An image has them too, since only one rank may read them.
pub type Settings = BTreeMap<u64, Sight>;

/// A file's inode, size and time of change, if it is there.
type Stamp = Option<(u64, u64, i64, i64)>;

fn stamp(file: &Path) -> Stamp {
    file.metadata().ok().map(|it| (it.ino(), it.len(), it.mtime(), it.mtime_nsec()))
}

pub struct Code {
    known: Record<Known>,
    /// The files of both kinds that this pass has used, as they then were.
    stamps: BTreeMap<PathBuf, Stamp>,
    has_checked_twice: bool,
}

fn has_changed(file: &Path) -> Error {
    let text = format!(
        "{} has changed since the job began, so the recovery would run another program or experiment; a new job can go on from the disk's checkpoint",
        file.display()
    );
    Error::Final(ErrorKind::Checkpoint, text)
}

impl Code {
    pub fn open() -> Result<Self> {
        Ok(Self { known: Record::open(NAME)?, stamps: BTreeMap::new(), has_checked_twice: false })
    }

    /// Gives the spares what some other rank knows. All ranks call it.
    pub fn meet(&mut self, comm: &Communicator) -> Result {
        let knows = !self.known.code.is_empty() || !self.known.settings.is_empty();
        if link::pass() > 0
            && let Some(theirs) = heaviest(comm, knows.then_some((0, &*self.known)))?
            && !knows
            && link::has_spare_keeper()
        {
            self.known.change(|own| *own = theirs)?;
        }
        Ok(())
    }

    pub fn check_libraries(&mut self) -> Result {
        let libraries = shoal_program::own_libraries::files_and_hashes();
        libraries.into_iter().try_for_each(|(file, hash)| file.map_or(Ok(()), |file| self.check(&file, hash)))
    }

    /// For those that the model loads as it sets itself up. Only the first call does anything, since the check may read them whole.
    pub fn check_libraries_once_more(&mut self) -> Result {
        if std::mem::replace(&mut self.has_checked_twice, true) { Ok(()) } else { self.check_libraries() }
    }

    fn check(&mut self, file: &Path, hash: u64) -> Result {
        self.stamps.entry(file.into()).or_insert_with(|| stamp(file));
        match self.known.code.get(file.as_os_str()) {
            None => Ok(self.known.change(|known| _ = known.code.insert(file.into(), hash))?),
            Some(&first) if first == hash => Ok(()),
            Some(_) => Err(has_changed(file)),
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.known.settings
    }

    /// For the files that the set-up has read since the last call. `saved` is what the checkpoint says of this rank's.
    pub fn check_settings(&mut self, saved: Settings) -> Result {
        let read = inputs::take();
        if read.is_empty() && saved.is_empty() {
            return Ok(());
        }
        let mut known = self.known.settings.clone();
        known.extend(saved);
        for (file, input) in read {
            let key = checksum(file.as_os_str().as_bytes());
            match (known.get(&key), input.sight.filter(|_| input.is_given)) {
                (Some(&first), _) if !input.is_as(first, &file, !link::has_spare_keeper()) => {
                    return Err(has_changed(&file));
                }
                (None, None) => continue,
                (None, Some(sight)) => _ = known.insert(key, sight),
                (Some(_), _) => {}
            }
            if !known[&key].may_grow {
                self.stamps.insert(file.clone(), stamp(&file));
            }
        }
        Ok(self.known.change(|own| own.settings = known)?)
    }

    /// The files that a new pass might be refused for.
    pub fn touched(&self) -> Vec<PathBuf> {
        self.stamps
            .iter()
            .filter(|(file, then)| stamp(file) != **then && !inputs::is_the_runs(file))
            .map(|it| it.0.clone())
            .collect()
    }
}

impl Checkpoints<'_> {
    /// Fails if `file` is not as it was when an earlier pass of this job named it. A file that is not there counts as empty.
    pub fn depend_on(&mut self, file: &Path) -> Result {
        let file = path::absolute(file).unwrap_or_else(|_| file.into());
        match File::open(&file).and_then(checksum_of) {
            Ok(hash) => self.code.check(&file, hash),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => self.code.check(&file, checksum(&[])),
            Err(cause) => fail!(Io, "cannot read {}: {cause}", file.display()),
        }
    }
}
