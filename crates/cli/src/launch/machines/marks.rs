//! What a machine remembers of its launches that joined no job.
//!
//! A script goes on after such a launch, and is then a job ahead of the other machines' scripts. Its next launch looks just like
//! a retry, so only the machine's past shows that there is a doubt. Each launch without `--job` therefore first makes a mark, and
//! one that joins a job removes all marks. A mark is an empty file:
//!
//! ```text
//!     shoal-unjoined-SEAT-LAUNCH-RANDOM
//! ```
//!
//! `SEAT` stands for the secret, the rendezvous and the machine's index, and `LAUNCH` for the command and the terms. The random part
//! keeps another user from taking the name first.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use serde::{Deserialize, Serialize};

/// The launches of a machine since it last joined a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unjoined {
    None,
    /// All had other commands or terms than the present one.
    Others,
    Same,
    /// It can keep no marks.
    Unknown,
}

#[derive(Clone)]
pub struct Marks {
    /// Beside the secret, or else with the temporary files.
    folders: [PathBuf; 2],
    prefix: String,
    /// Whose files are marks. A file server may give ours another owner than this process's user.
    owners: Vec<u32>,
}

impl Marks {
    pub fn new(secret_file: &Path, seat: u64) -> Self {
        let secret_file = fs::canonicalize(secret_file).ok();
        let beside = secret_file.as_deref().and_then(Path::parent).map_or_else(env::temp_dir, Path::to_owned);
        let owners = vec![rustix::process::geteuid().as_raw()];
        Self { folders: [beside, env::temp_dir()], prefix: format!("shoal-unjoined-{seat:016x}-"), owners }
    }

    /// Marks the present launch, and returns what came before it.
    pub fn add(&mut self, launch: u64) -> Unjoined {
        let stem = format!("{}{launch:016x}-", self.prefix);
        let name = format!("{stem}{:016x}", fastrand::u64(..));
        let create = |folder: &PathBuf| {
            fs::read_dir(folder)?;
            io::Result::Ok(File::create_new(folder.join(&name))?.metadata()?.uid())
        };
        let Some(owner) = self.folders.iter().find_map(|folder| create(folder).ok()) else {
            return Unjoined::Unknown;
        };
        self.owners.push(owner);
        let earlier = |prefix| self.list(prefix).into_iter().filter(|mark| !mark.ends_with(&name));
        match (earlier(&stem).next(), earlier(&self.prefix).next()) {
            (Some(twin), _) => {
                // One says as much as two, and a script may try for ever.
                let _ = fs::remove_file(twin);
                Unjoined::Same
            }
            (None, Some(_)) => Unjoined::Others,
            (None, None) => Unjoined::None,
        }
    }

    /// For a launch that has joined a job. A mark that stays behind only causes a refusal.
    pub fn clear(&self) {
        for mark in self.list(&self.prefix) {
            let _ = fs::remove_file(mark);
        }
    }

    fn list(&self, prefix: &str) -> Vec<PathBuf> {
        let files = self.folders.iter().flat_map(fs::read_dir).flatten().flatten();
        files
            .filter(|file| file.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()))
            .filter(|file| file.metadata().is_ok_and(|it| self.owners.contains(&it.uid())))
            .map(|file| file.path())
            .collect()
    }
}
