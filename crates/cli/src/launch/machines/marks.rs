//! What a machine remembers of the job names that it was launched with.
//!
//! Only its name tells a job from the next one. If a script gave two jobs one name, a machine that missed the first would join
//! it with the second. So each launch leaves a mark, and is refused if the mark is there already. A mark is an empty file, whose
//! name is a hash of the secret, the rendezvous, the machine's index and the job's name.

use std::fs::{self, File};
use std::path::Path;
use std::{env, io};

/// Leaves a mark beside the secret, or else with the temporary files. Returns false if an earlier launch has left it.
pub fn add(secret_file: &Path, launch: u64) -> bool {
    let beside = fs::canonicalize(secret_file).ok().and_then(|file| file.parent().map(Path::to_owned));
    let folder = format!("shoal-jobs-{}", rustix::process::geteuid().as_raw());
    let folders: Vec<_> = beside.into_iter().chain([env::temp_dir()]).map(|it| it.join(&folder)).collect();
    let mark = format!("{launch:016x}");
    if folders.iter().any(|folder| folder.join(&mark).exists()) {
        return false;
    }
    for folder in folders.iter().filter(|folder| fs::create_dir_all(folder).is_ok()) {
        match File::create_new(folder.join(&mark)) {
            Ok(_) => return true,
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return false,
            Err(_) => {}
        }
    }
    // A machine that can write nowhere has to trust the name.
    true
}
