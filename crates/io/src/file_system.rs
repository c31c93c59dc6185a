//! Which file systems keep a file right when several machines write to it.
//!
//! A parallel one does. A local one gives each machine a file of its own. An NFS client keeps stale pages, and may write a whole
//! one back over what another machine has put there.

use std::fs::{self, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use shoal_os::range_lock::{RangeLock, is_locked};

use crate::consensus::{Consensus, digest};
use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::fence::retry_while_in_use;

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
    pub fn of(file: impl AsFd) -> io::Result<Self> {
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
pub fn check_coherent(consensus: &Consensus, disk: &Disk, metadata: &Metadata, writes: bool) -> Result {
    let cache = page_cache_id(metadata);
    let [least, not_most, least_inode] = consensus.minima(Ok([cache, !cache, metadata.ino()]))?;
    let is_spread = least != !not_most;
    let (layout, rank) = (consensus.comm.group().layout(), consensus.comm.rank());
    let check = || match disk.file_system {
        _ if !metadata.is_file() => Ok(()),
        _ if writes && !is_spread && metadata.ino() != least_inode => {
            fail!(
                NotSame,
                "the name leads to different files on different ranks: cannot open {}",
                disk.path.display()
            )
        }
        FileSystem::Local(name) | FileSystem::Incoherent(name) if writes && is_spread => fail!(
            UnsupportedOperation,
            "{name} loses data when several machines write one file, so use a parallel file system, \
             or a file for each machine: cannot open {}",
            disk.path.display()
        ),
        FileSystem::Incoherent(name) => {
            if writes
                && !has_option(disk.descriptor(), "local_lock=none").unwrap_or(false)
                && let Err(cause) = bypass_cache(disk.descriptor())
            {
                fail!(
                    UnsupportedOperation,
                    "the cache of {name} could undo another machine's writes, and cannot be bypassed ({cause}), \
                     so use another disk: cannot open {}",
                    disk.path.display()
                );
            }
            retry_while_in_use(|| {
                if layout.local_of(rank) == 0 && !claim(disk.descriptor(), cache, writes) {
                    fail!(
                        FileInUse,
                        "{name} loses data when one machine writes a file that another has open, so close it there first: \
                         cannot open {}",
                        disk.path.display()
                    );
                }
                Ok(())
            })
        }
        _ => Ok(()),
    };
    consensus.check(check())
}

/// Sends the server just the bytes that are written, for a mount on which another machine may not see a [`claim`].
fn bypass_cache(file: BorrowedFd) -> io::Result<()> {
    Ok(fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT)?)
}

/// Shows other machines that the one with this `cache` has the file open, until it is closed. Returns false instead if
/// another has it open too, and either writes.
///
/// The sign is a lock on a byte far beyond any data. Its offset has, from the top: whether the machine writes, the machine, and 32 random bits.
fn claim(file: BorrowedFd, cache: u64, writes: bool) -> bool {
    const MACHINE_BITS: u32 = 28;
    let first_byte = |writes: bool, machine: u64| ((6 + u64::from(writes)) << 60) + (machine << u32::BITS);
    let machines = (1 << MACHINE_BITS) - 1;
    let own = cache % machines;
    let byte = first_byte(writes, own) + u64::from(getrandom::u32().unwrap_or_default());
    let Ok(lock) = RangeLock::try_new(file, byte..byte + 1) else { return true };
    let is_open_elsewhere = |writes| {
        [0..own, own + 1..machines].into_iter().filter(|others| !others.is_empty()).any(|others| {
            is_locked(file, first_byte(writes, others.start)..first_byte(writes, others.end)).unwrap_or(false)
        })
    };
    if is_open_elsewhere(true) || writes && is_open_elsewhere(false) {
        return false;
    }
    std::mem::forget(lock);
    true
}

/// The same for ranks that reach a file through one mount of one kernel, as emulated nodes do.
fn page_cache_id(metadata: &Metadata) -> u64 {
    let kernel = fs::read("/proc/sys/kernel/random/boot_id")
        .unwrap_or_else(|_| rustix::system::uname().nodename().to_bytes().to_vec());
    digest((kernel, metadata.dev()))
}

/// Whether a lock on the file is known to be seen by all who can write to it. Many network file systems grant locks that only
/// the one machine sees.
pub fn has_global_locks(file: BorrowedFd) -> bool {
    const CEPH: u32 = 0x00c3_6400;
    const GPFS: u32 = 0x4750_4653;
    const LUSTRE: u32 = 0x0bd0_0bd0;
    let ask = || -> io::Result<bool> {
        Ok(match rustix::fs::fstatfs(file)?.f_type as u32 {
            CEPH | GPFS => true,
            LUSTRE => has_option(file, "flock")?,
            _ => matches!(FileSystem::of(file)?, FileSystem::Local(_)),
        })
    };
    ask().unwrap_or(false)
}

fn has_option(file: BorrowedFd, option: &str) -> io::Result<bool> {
    Ok(is_mounted_with(option, rustix::fs::fstat(file)?.st_dev, &fs::read_to_string("/proc/self/mountinfo")?))
}

/// `mounts` has the format of proc_pid_mountinfo(5).
fn is_mounted_with(option: &str, device: u64, mounts: &str) -> bool {
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&device));
    let options = mount.and_then(|line| line.rsplit(' ').next());
    options.is_some_and(|options| options.split(',').any(|given| given == option))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_one_machine_writes_is_open_on_no_other() {
        let file = rustix::fs::memfd_create("tide", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        let open = |machine, writes: bool| {
            let file = fs::File::options().read(!writes).write(writes).open(&path).unwrap();
            claim(file.as_fd(), machine, writes).then_some(file)
        };
        let writers = [open(5, true).unwrap(), open(5, true).unwrap()];
        assert!(open(5, false).is_some());
        assert!(open(0, true).is_none() && open(6, true).is_none() && open(6, false).is_none());
        drop(writers);
        let readers = [open(5, false).unwrap(), open(6, false).unwrap()];
        assert!(open(5, true).is_none());
        drop(readers);
        assert!(open(6, true).is_some());
    }

    #[test]
    fn locks_that_lustre_keeps_on_one_client_do_not_count() {
        let mounts = "90 25 0:51 / /scratch rw shared:44 - lustre 10.0.0.1@o2ib:/scratch rw,localflock,lazystatfs\n\
                      91 25 0:52 / /home rw shared:45 - lustre 10.0.0.1@o2ib:/home rw,flock,lazystatfs\n";
        let has_flock = |minor| is_mounted_with("flock", rustix::fs::makedev(0, minor), mounts);
        assert_eq!([51, 52, 53].map(has_flock), [false, true, false]);
    }
}
