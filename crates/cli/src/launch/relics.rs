//! The checkpoint folders of a program that has finalized. The job can still fail, so only the launcher may remove them.
//!
//! The last rank has renamed each, so that a script's next program does not find it.

use std::ffi::OsString;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::console::say;

#[derive(Debug, Serialize, Deserialize)]
pub struct Relic {
    pub path: OsString,
    pub former_name: String,
    /// The program ran under a wrapper, so a failure may be that of a later one.
    pub is_wrapped: bool,
}

impl Relic {
    /// Removes the folder, or gives it its name back.
    pub fn settle(self, status: u8, has_loss: bool) {
        let path = std::path::Path::new(&self.path);
        let home = path.with_file_name(self.former_name);
        let is_kept = has_loss || status != 0 && !self.is_wrapped;
        match if is_kept { fs::rename(path, &home) } else { fs::remove_dir_all(path) } {
            Ok(()) if is_kept => {
                say(format_args!("the job has failed, so its checkpoint stays in {}", home.display()))
            }
            // If it is gone, a later job has removed it.
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                say(format_args!("{} is left behind: {error}", path.display()))
            }
            _ => {}
        }
    }
}
