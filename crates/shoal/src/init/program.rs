//! Which program each process runs, since a spare can take only the rank of a process that ran the same.
//!
//! The launcher's number for the program is not enough: Slurm's `--multi-prog` gives all the same, and so does a script that
//! chooses among programs.

use std::env;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use shoal_engine::{Process, hash};
use shoal_pmi::Bootstrap;

use super::StartupError;
use super::limits::EXECUTABLE_CHUNK_BYTES;
use super::records::Record;

/// A hash of this process's executable, of its name and arguments, and of its launcher's number for the program.
pub fn fingerprint(pmi: &mut dyn Bootstrap, number: Option<usize>) -> Result<u64, StartupError> {
    let mut words: Vec<_> = env::args_os().collect();
    if let Some(name) = words.first().and_then(|program| Path::new(program).file_name()) {
        words[0] = name.to_owned();
    }
    // An executable that may be run but not read is known by its name alone.
    Ok(hash((hash_executable().ok(), words, pmi.program()?.or(number))))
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
    let mut programs: Vec<_> = records.iter().flat_map(Record::programs).collect();
    programs.sort_unstable();
    let last = programs.last().and_then(|&(_, program)| program);
    let runs = programs.chunk_by(|one, next| (one.1 == last) == (next.1 == last));
    runs.filter(|run| run[0].1 != last).map(|run| run[0].0..run[0].0 + run.len()).collect()
}
