//! Giving the program's descriptors and mappings another file, behind its back.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{io, ptr};

use rustix::fs::{Mode, OFlags, fcntl_getfl, tell};
use rustix::io::{FdFlags, fcntl_getfd};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use shoal_os::descriptor::above_standard;

use crate::open_files::{OpenFile, borrow, check};

/// Makes a descriptor of the program's stand for the file at `path`, with the same flags and place.
pub fn reconnect(file: &OpenFile, path: &Path) -> io::Result<()> {
    let old = borrow(file.descriptor);
    let flags = fcntl_getfl(old)? | OFlags::CREATE | OFlags::CLOEXEC;
    let new = above_standard(|| rustix::fs::open(path, flags, Mode::from_raw_mode(0o666)))?;
    rustix::fs::seek(&new, rustix::fs::SeekFrom::Start(tell(old)?))?;
    // gfortran knows a unit's file by its inode. That must not pass to a new file.
    let _ = above_standard(|| rustix::fs::open(&file.path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()))
        .map(IntoRawFd::into_raw_fd);
    crate::fortran_runtime::note_reconnected(file.descriptor);
    let closing = if fcntl_getfd(old)?.contains(FdFlags::CLOEXEC) { libc::O_CLOEXEC } else { 0 };
    // SAFETY: the number stays open, so its owner may still use and close it.
    check(unsafe { libc::dup3(new.as_raw_fd(), file.descriptor, closing) }.min(0))
}

/// Puts the file at `new` under every shared, writable mapping of that at `old`.
pub fn remap(old: &Path, new: &Path) -> io::Result<()> {
    let maps = fs::read("/proc/self/maps")?;
    for line in maps.split(|&byte| byte == b'\n').filter(|line| line.ends_with(old.as_os_str().as_bytes())) {
        // Such as `7f00-7f80 rw-s 00000000`.
        let line = String::from_utf8_lossy(line);
        let Some((range, rest)) = line.split_once(" rw-s ") else { continue };
        let numbers =
            range.split('-').chain(rest.split(' ').take(1)).flat_map(|it| usize::from_str_radix(it, 16));
        let &[start, end, offset] = &*Vec::from_iter(numbers) else { continue };
        let (file, access) =
            (File::options().read(true).write(true).open(new)?, ProtFlags::READ | ProtFlags::WRITE);
        let (place, flags) = (ptr::with_exposed_provenance_mut(start), MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: the program has meant to map that file there.
        unsafe { mmap(place, end - start, access, flags, file, offset as u64) }?;
    }
    Ok(())
}
