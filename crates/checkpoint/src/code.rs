//! Finding that a pass runs other code than the one before.
//!
//! A keeper always starts the same executable. But each pass loads its libraries and reads its scripts anew, and somebody may
//! have changed those. The run would then be part of one program and part of another.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::{self, Path};

use shoal::{Communicator, link};

use crate::checkpoints::Checkpoints;
use crate::error::{Result, fail};
use crate::image::checksum;
use crate::ledger::Record;
use crate::{first_rank, share};

const NAME: &str = "checkpoint-code";

pub struct Code {
    /// A hash of each file, as this rank's model has first found it.
    known: Record<BTreeMap<OsString, u64>>,
    has_checked_twice: bool,
}

impl Code {
    pub fn open() -> Result<Self> {
        Ok(Self { known: Record::open(NAME)?, has_checked_twice: false })
    }

    /// Gives the spares what some other rank knows. All ranks call it.
    pub fn meet(&mut self, comm: &Communicator) -> Result {
        if link::pass() > 0
            && let Some(teller) = first_rank(comm, !self.known.is_empty())?
        {
            let theirs = share(comm, &*self.known, teller)?;
            if self.known.is_empty() {
                self.known.change(|own| *own = theirs)?;
            }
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
        match self.known.get(file.as_os_str()) {
            None => Ok(self.known.change(|known| _ = known.insert(file.into(), hash))?),
            Some(&first) if first == hash => Ok(()),
            Some(_) => fail!(
                Checkpoint,
                "{} has changed since the job began, so the recovery would run another program; a new job can go on from the disk's checkpoint",
                file.display()
            ),
        }
    }
}

impl Checkpoints<'_> {
    /// Fails if `file` is not as it was when an earlier pass of this job named it. A file that is not there counts as empty.
    pub fn depend_on(&mut self, file: &Path) -> Result {
        let file = path::absolute(file).unwrap_or_else(|_| file.into());
        match fs::read(&file) {
            Err(cause) if cause.kind() != std::io::ErrorKind::NotFound => {
                fail!(Io, "cannot read {}: {cause}", file.display())
            }
            bytes => self.code.check(&file, checksum(&bytes.unwrap_or_default())),
        }
    }
}
