//! Whether a checkpoint on disk is this program's.

use std::env;
use std::ffi::OsString;
use std::path::Path;

use shoal_os::arguments;

use crate::disk::Record;
use crate::image::checksum;

/// The program's name and arguments, as it was started.
pub fn command() -> Vec<String> {
    words(arguments::original().iter().cloned())
}

/// Whether `theirs` is this command. The first release, which wrote no record, saved what the program had made of its arguments.
pub fn is_command(theirs: &[String], record: Option<&Record>) -> bool {
    theirs == command()
        || record.is_none()
            && theirs == words(env::args_os().map(|word| word.to_string_lossy().as_ref().into()))
}

fn words(arguments: impl Iterator<Item = OsString>) -> Vec<String> {
    // Bytes that are no UTF-8 are escaped, so that different words stay different.
    let mut words = Vec::from_iter(arguments.map(|word| {
        word.into_string().unwrap_or_else(|word| word.as_encoded_bytes().escape_ascii().to_string())
    }));
    if let Some(program) = words.first_mut() {
        *program = Path::new(program).file_name().unwrap_or_default().to_string_lossy().into();
    }
    words
}

/// Whether the executable, or any Python script among its arguments, has this text.
pub fn names(text: &str) -> bool {
    let has = |code: &[u8]| code.windows(text.len()).any(|it| it == text.as_bytes());
    has(shoal::init::read_scripts()) || std::fs::read("/proc/self/exe").is_ok_and(|it| has(&it))
}

/// A hash of the executable, and of any Python script among its arguments.
pub fn build() -> Option<u64> {
    let mut code = shoal::init::hash_executable().ok()?.to_le_bytes().to_vec();
    code.extend(shoal::init::read_scripts());
    Some(checksum(&code))
}
