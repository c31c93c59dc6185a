//! Which file systems keep a file right when several machines write to it.
//!
//! A parallel one does. A local one gives each machine a file of its own. An NFS client keeps stale pages, and may write a whole
//! one back over what another machine has put there.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use crate::consensus::{Consensus, digest};
use crate::disk::Disk;
use crate::error::{Result, fail};

#[derive(Clone, Copy, PartialEq)]
pub enum FileSystem {
    /// It belongs to one machine.
    Local(&'static str),
    /// Each machine has a cache that the others' writes do not reach.
    Incoherent(&'static str),
    /// Any other, such as Lustre or GPFS.
    Parallel,
}

impl FileSystem {
    /// The numbers are those of statfs(2).
    pub fn of(file: &fs::File) -> io::Result<Self> {
        Ok(match rustix::fs::fstatfs(file)?.f_type as u32 {
            0xef53 => Self::Local("ext4"),
            0x5846_5342 => Self::Local("XFS"),
            0x9123_683e => Self::Local("Btrfs"),
            0xf2f5_2010 => Self::Local("F2FS"),
            0x2fc1_2fc1 => Self::Local("ZFS"),
            0x0102_1994 => Self::Local("tmpfs"),
            0x794c_7630 => Self::Local("overlayfs"),
            0x6969 => Self::Incoherent("NFS"),
            0xff53_4d42 | 0xfe53_4d42 => Self::Incoherent("SMB"),
            0x5346_414f | 0x6b41_4653 => Self::Incoherent("AFS"),
            0x0102_1997 => Self::Incoherent("9P"),
            0x6573_5546 => Self::Incoherent("FUSE"),
            _ => Self::Parallel,
        })
    }
}

/// Collective. Fails unless each rank will see what the others write.
pub fn check_coherent(consensus: &Consensus, disk: &Disk, metadata: &Metadata) -> Result {
    let cache = page_cache_id(metadata);
    let [least, not_most] = consensus.minima(Ok([cache, !cache]))?;
    if least == !not_most {
        return Ok(());
    }
    let check = || match disk.file_system {
        FileSystem::Local(name) | FileSystem::Incoherent(name) if metadata.is_file() => fail!(
            UnsupportedOperation,
            "{name} loses data when several machines write one file, so use a parallel file system, \
             or a file for each machine: cannot open {}",
            disk.path.display()
        ),
        _ => Ok(()),
    };
    consensus.check(check())
}

/// The same for ranks that reach a file through one mount of one kernel, as emulated nodes do.
fn page_cache_id(metadata: &Metadata) -> u64 {
    let kernel = fs::read("/proc/sys/kernel/random/boot_id")
        .unwrap_or_else(|_| rustix::system::uname().nodename().to_bytes().to_vec());
    digest((kernel, metadata.dev()))
}
