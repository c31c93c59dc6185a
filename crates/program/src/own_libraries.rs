//! The shared libraries that are part of the program.
//!
//! Those of the system are not, since machines of one job differ in them. Nor are preloaded tools, or Shoal's own.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::{env, ptr, slice};

use shoal_os::elf;
use shoal_os::elf::{Listing, Object};

const SYSTEM_FOLDERS: [&str; 4] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64"];

/// How the names of the kernel's object and of Shoal's libraries begin.
const OTHERS: [&str; 3] = ["linux-vdso", "libmpi_abi.", "libmpi_fortran"];

/// A hash of each that is loaded, in ascending order. They are read from memory, since a file may have been replaced.
pub fn hashes() -> Vec<u64> {
    let mut hashes = Vec::from_iter(files_and_hashes().into_iter().map(|(_, hash)| hash));
    hashes.sort_unstable();
    hashes
}

/// The same in any order, each with its file if that can be told.
pub fn files_and_hashes() -> Vec<(Option<PathBuf>, u64)> {
    let (preloaded, mut hashes) = (env::var("LD_PRELOAD").unwrap_or_default(), Vec::new());
    let is_foreign = |file: &Path| {
        SYSTEM_FOLDERS.iter().any(|folder| file.starts_with(folder))
            || preloaded.split([':', ' ']).any(|tool| Path::new(tool).file_name() == file.file_name())
    };
    let mut is_executable = true;
    elf::for_each(Listing::Locked, None, &mut |object| {
        if !std::mem::take(&mut is_executable)
            && !OTHERS.iter().any(|name| object.is_named(name))
            && !object.file().as_deref().is_some_and(is_foreign)
        {
            hashes.push((object.file(), hash(object)));
        }
    });
    hashes
}

/// The linker's build id is a hash of the whole file. Without one, the code and the constants must do.
fn hash(object: &Object) -> u64 {
    const BUILD_ID: &[u8] = b"\x03\0\0\0GNU\0";
    let constant = |kind| {
        let is_constant = |flags| flags & (libc::PF_R | libc::PF_W) == libc::PF_R;
        object.headers().iter().filter(move |it| it.p_type == kind && is_constant(it.p_flags)).map(|it| {
            let place = object.place(it.p_vaddr, it.p_filesz);
            // SAFETY: the segment can be read and not written, and stays while the loader's list is locked.
            unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(place.start), place.len()) }
        })
    };
    let notes = constant(libc::PT_NOTE).find(|notes| notes.windows(BUILD_ID.len()).any(|it| it == BUILD_ID));
    let parts = notes.map_or_else(|| constant(libc::PT_LOAD).collect(), |notes| vec![notes]);
    BuildHasherDefault::<DefaultHasher>::default().hash_one(parts)
}
