//! Which program each process runs, since a spare can take only the rank of a process that ran the same.
//!
//! The launcher's number for the program is not enough: Slurm's `--multi-prog` gives all the same, and so does a script that
//! chooses among programs.

use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use shoal_os::arguments;
use shoal_pmi::Bootstrap;
use shoal_program::own_libraries;
use shoal_wire::{Process, hash};

use super::limits::EXECUTABLE_CHUNK_BYTES;
use super::records::Record;
use super::scripts::read_scripts;
use super::settings::Settings;
use super::{StartupError, variables};

/// A hash of a process's code, of its name and arguments, of its launcher's number for the program, and of its role.
/// Unless that is given it is the working directory, since the same command may read other input elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// With the directory's path, which may be the same on other machines.
    pub by_path: u64,
    /// With its inode, which outlasts a renaming.
    pub by_inode: u64,
    /// Of its [variables]. It is 0 if it has a role, or is a keeper, which hands them on to a spare.
    pub variables: u64,
}

static LIBRARIES: LazyLock<u64> = LazyLock::new(|| hash(own_libraries::hashes()));

/// Comes before a launcher's PMIx library is loaded, which is no part of the program.
pub fn note_libraries() {
    LazyLock::force(&LIBRARIES);
    // The program may yet change its directory, or be edited.
    read_scripts();
}

pub fn fingerprint(pmi: &mut dyn Bootstrap, settings: &Settings) -> Result<Fingerprint, StartupError> {
    // An executable that may be run but not read is known by its name alone.
    let code = (hash_executable().ok(), *LIBRARIES, read_scripts());
    let program = hash((code, name(), arguments(), pmi.program()?.or(settings.program).unwrap_or(0)));
    // Machines number a shared device differently, so that counts only where there is no time of birth.
    let inode = fs::metadata(".").ok().map(|it| (it.ino(), it.created().map_err(|_| it.dev())));
    let (role, path) = (settings.role.as_ref(), env::current_dir().ok());
    Ok(Fingerprint {
        by_path: hash((program, role.ok_or(&path))),
        by_inode: hash((program, role.ok_or(inode.ok_or(&path)))),
        variables: if role.is_some() || crate::link::is_keeper() { 0 } else { variables::hash() },
    })
}

pub fn name() -> Option<&'static OsStr> {
    Path::new(arguments::original().first()?).file_name()
}

pub fn arguments() -> &'static [OsString] {
    arguments::original().get(1..).unwrap_or_default()
}

/// Hashes the executable's contents, since machines may keep one program at different paths, or different
/// ones at the same.
pub fn hash_executable() -> io::Result<u64> {
    let (file, mut chunk, mut sum) = (File::open("/proc/self/exe")?, Vec::new(), 0);
    while (&file).take(EXECUTABLE_CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
        sum = hash((sum, &chunk));
        chunk.clear();
    }
    Ok(sum)
}

/// The processes that run another program than the last one does, which is a spare if there are any.
pub fn unlike_last(records: &[Record]) -> Vec<Range<Process>> {
    if records.iter().flat_map(Record::programs).all(|(_, program)| program.is_none()) {
        return Vec::new();
    }
    let mut programs: Vec<_> = records
        .iter()
        .flat_map(Record::fingerprints)
        .map(|(process, it)| (process, it.map(|it| (it.by_path, it.variables))))
        .collect();
    programs.sort_unstable();
    let last = programs.last().and_then(|&(_, program)| program);
    let runs = programs.chunk_by(|one, next| (one.1 == last) == (next.1 == last));
    runs.filter(|run| run[0].1 != last).map(|run| run[0].0..run[0].0 + run.len()).collect()
}
