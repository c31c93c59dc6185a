//! A vast System V segment, of which only the parts in use are mapped. `mlockall` would fill the rest.
//!
//! Linux attaches a segment only whole. But it copies any shared mapping to a new one of any length, and can point that at other pages.
//! So only the first page is kept.

use std::io;

use rustix::mm::{MlockAllFlags, MremapFlags, mlockall, mremap};
use rustix::param::page_size;

use crate::Region;

/// It goes when the last process that has it lets go.
pub struct Segment {
    /// Its first page, or all of it in a sandbox that refuses to map parts.
    start: Region,
    bytes: usize,
}

impl Segment {
    /// A new, sparse one, and the identifier by which this user's processes may [attach](Self::attach) it.
    pub fn new(bytes: usize) -> io::Result<(u32, Self)> {
        let (id, whole) = without_filling(|| Region::system_v(bytes))?;
        Ok((id, Self::of(whole)))
    }

    /// One that another process has made.
    pub fn attach(id: u32) -> io::Result<Self> {
        without_filling(|| Region::attach(id)).map(Self::of)
    }

    fn of(whole: Region) -> Self {
        Self { bytes: whole.len(), start: remap(&whole, 0, page_size()).unwrap_or(whole) }
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Maps a part. `offset` is a multiple of the page size.
    pub fn map(&self, offset: usize, bytes: usize) -> io::Result<Region> {
        assert!(offset + bytes <= self.bytes);
        if self.start.len() == self.bytes {
            Ok(self.start.slice(offset, bytes))
        } else {
            remap(&self.start, offset, bytes)
        }
    }
}

fn remap(start: &Region, offset: usize, bytes: usize) -> io::Result<Region> {
    // SAFETY: with an old length of 0, the old mapping stays. The new one is this function's own.
    unsafe {
        let copy = mremap(start.source(0, 1).cast_mut().cast(), 0, bytes, MremapFlags::MAYMOVE)?;
        // Without this flag, every page would be filled.
        let flags = libc::MAP_NONBLOCK as usize;
        let code =
            libc::syscall(libc::SYS_remap_file_pages, copy, bytes, 0usize, offset / page_size(), flags);
        let error = io::Error::last_os_error();
        let part = Region::own_mapping(copy, bytes);
        if code == 0 { Ok(part) } else { Err(error) }
    }
}

/// After `mlockall(MCL_FUTURE)`, Linux fills each new mapping at once. Nothing but such a mapping tells of that.
fn without_filling<T>(attach: impl FnOnce() -> T) -> T {
    let is_suspended = Region::try_sparse(page_size()).is_some_and(is_filled)
        && mlockall(MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT).is_ok();
    let outcome = attach();
    if is_suspended {
        // If this fails, pages are still locked as they are touched.
        let _ = mlockall(MlockAllFlags::FUTURE);
    }
    outcome
}

fn is_filled(page: Region) -> bool {
    let mut state = 0;
    // SAFETY: there is a byte for the one page.
    unsafe { libc::mincore(page.source(0, 1).cast_mut().cast(), 1, &raw mut state) == 0 && state & 1 == 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_share_their_pages_and_fill_no_others() {
        let page = page_size();
        let (id, made) = Segment::new(8 * page).unwrap();
        made.map(3 * page, page).unwrap().write(0, b"tide");
        let part = Segment::attach(id).unwrap().map(2 * page, 2 * page).unwrap();
        assert!(!is_filled(part.clone()));
        assert_eq!(part.to_vec(page, 4), b"tide");
    }
}
