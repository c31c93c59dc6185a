//! In the resilient loop, a parallel HDF5 file has one [undo log](shoal_program::files::undo) for all its ranks.
//!
//! HDF5 writes it through MPI alone, and it is whole whenever HDF5 syncs or closes it. PnetCDF's file has a log only while
//! its header may grow, which moves all records.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::OnceLock;

use shoal_program::files::undo::{UNDO_BLOCK_BYTES, is_redefined, is_watched};
use shoal_program::files::undo_log::{self, block_of};

/// One rank's part in that, for one file that it reads and writes.
#[derive(Default)]
pub struct Undo {
    /// The file's first bytes, once they are written.
    magic: OnceLock<[u8; 3]>,
}

const HDF5: [u8; 3] = *b"\x89HD";
const NETCDF: [u8; 3] = *b"CDF";

fn path_of(file: BorrowedFd) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

impl Undo {
    fn magic(&self, file: BorrowedFd) -> [u8; 3] {
        let mut magic = [0; 3];
        if self.magic.get().is_none() && rustix::io::pread(file, &mut magic, 0) == Ok(3) && magic != [0; 3] {
            let _ = self.magic.set(magic);
        }
        self.magic.get().copied().unwrap_or_default()
    }

    /// Logs what the `file` has in `range`, before that is written or cut off.
    pub fn keep(&self, file: BorrowedFd, range: Range<u64>) -> io::Result<()> {
        let is_hdf5 = is_watched() && self.magic(file) == HDF5;
        if !(is_hdf5 || is_redefined() && self.magic(file) == NETCDF) {
            return Ok(());
        }
        let bytes = rustix::fs::fstat(file)?.st_size as u64;
        let (end, is_cut) = (range.end.min(bytes), range.end == u64::MAX);
        if range.start >= end || is_hdf5 && !is_cut && is_blank(file, range.start..end)? {
            return Ok(());
        }
        let Some(log) = undo_log::open(&path_of(file)?, file, bytes, true)? else { return Ok(()) };
        for block in range.start / UNDO_BLOCK_BYTES..end.div_ceil(UNDO_BLOCK_BYTES) {
            let offset = block * UNDO_BLOCK_BYTES;
            undo_log::add(&log, bytes, offset, &block_of(file, bytes, offset)?)?;
        }
        let _ = log.unlock();
        log.sync_data()
    }

    /// For one rank, once all have synced the `file`, and before any writes it again. The same goes for one that is emptied.
    pub fn end(&self, file: BorrowedFd) -> io::Result<()> {
        if [HDF5, NETCDF].contains(&self.magic(file)) { undo_log::remove(&path_of(file)?) } else { Ok(()) }
    }
}

/// Whether the range has one value all through, as room for a dataset has until it is written. No index and no compressed chunk
/// looks so. Leaving those out spares the log most of what a model writes.
fn is_blank(file: BorrowedFd, range: Range<u64>) -> io::Result<bool> {
    const VALUE_BYTES: usize = 8;
    for offset in range.clone().step_by(UNDO_BLOCK_BYTES as usize) {
        let block = block_of(file, range.end, offset)?;
        let is_constant =
            block.len() >= 2 * VALUE_BYTES && block[VALUE_BYTES..] == block[..block.len() - VALUE_BYTES];
        if !is_constant && block.iter().any(|&it| it != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}
