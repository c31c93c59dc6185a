//! Whether a file is this user's.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::rand::{GetRandomFlags, getrandom};

use crate::descriptor::above_standard;

/// A mount may show the user's files as another's, as NFS does root's. A new file in `folder`, on the same mount, then tells as whose.
pub fn is_own(file: &Metadata, folder: &Path) -> bool {
    file.uid() == rustix::process::geteuid().as_raw() || Some(file.uid()) == owner_of_new_files(folder)
}

fn owner_of_new_files(folder: &Path) -> Option<u32> {
    let mut id = [0; 8];
    getrandom(&mut id, GetRandomFlags::empty()).ok()?;
    let probe = folder.join(format!(".shoal-owner-{:016x}", u64::from_le_bytes(id)));
    let made = above_standard(|| File::create_new(&probe)).ok()?.metadata();
    let _ = fs::remove_file(probe);
    made.ok().map(|it| it.uid())
}
