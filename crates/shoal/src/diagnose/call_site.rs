//! Turning the address of a call into its file and line.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where a program has made a call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallSite {
    /// The executable or library.
    pub object: PathBuf,
    /// The address in that file.
    pub address: usize,
}

impl From<(PathBuf, usize)> for CallSite {
    fn from((object, address): (PathBuf, usize)) -> Self {
        Self { object, address }
    }
}

impl CallSite {
    /// Such as `halo.c:57`, if the object has debug information. A large one takes long to read.
    pub fn line(&self) -> Option<String> {
        let loader = addr2line::Loader::new(&self.object).ok()?;
        let location = loader.find_location(self.address as u64).ok()??;
        Some(format!("{}:{}", location.file?.rsplit('/').next()?, location.line?))
    }
}
