//! Whether a checkpoint on disk is this program's.

use std::ffi::OsString;
use std::path::Path;
use std::{env, fs};

use shoal_os::arguments;

use crate::disk::Record;
use crate::image::checksum;

/// The program's name and arguments, as it was started.
pub fn command() -> Vec<String> {
    words(arguments::original().iter().cloned())
}

/// Whether `theirs` is this command. The first release, which wrote no record, saved what the program had made of its arguments.
pub fn is_command(theirs: &[String], record: Option<&Record>) -> bool {
    theirs == command() || record.is_none() && theirs == words(env::args_os())
}

fn words(arguments: impl Iterator<Item = OsString>) -> Vec<String> {
    let mut words: Vec<String> = arguments.map(|word| word.to_string_lossy().into()).collect();
    if let Some(program) = words.first_mut() {
        *program = Path::new(program).file_name().unwrap_or_default().to_string_lossy().into();
    }
    words
}

/// A hash of the executable, and of any Python script among its arguments.
pub fn build() -> Option<u64> {
    let mut code = shoal::init::hash_executable().ok()?.to_le_bytes().to_vec();
    let is_script = |word: &&OsString| Path::new(word).extension().is_some_and(|it| it == "py");
    code.extend(arguments::original().iter().filter(is_script).flat_map(fs::read).flatten());
    Some(checksum(&code))
}
