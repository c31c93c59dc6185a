//! Bytes in a file in memory, which another process finds either absent or under a tag, whenever their writer dies.
//!
//! ```text
//! | whether it is published | length | tag | tag | ... | the bytes ... | room to grow |
//! ```

use std::fs::File;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, slice};

use rustix::mm::{Advice, madvise};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zerocopy::IntoBytes;

use crate::Region;
use crate::loan::Bytes;

/// The four words have a cache line to themselves.
const FRONT_BYTES: usize = 64;

/// What the writer says of the bytes.
pub type Tag = [u64; 2];

/// The writer's view. Only one may exist for a file at a time, and everybody else uses [`read`].
pub struct Slot {
    /// What the writer calls the file.
    pub name: String,
    whole: Region,
    length: usize,
}

impl Slot {
    /// Gives an empty file room for `bytes`.
    pub fn new(name: String, file: &File, bytes: usize) -> io::Result<Self> {
        grow(file, (FRONT_BYTES + bytes).next_multiple_of(rustix::param::page_size()) as u64)?;
        Self::open(name, file)
    }

    /// Takes over from a writer that has died.
    pub fn open(name: String, file: &File) -> io::Result<Self> {
        let whole = Region::map(file, 0, file.metadata()?.len() as usize)?;
        // One call is several times quicker than a fault for each page. Linux before 5.14 refuses it.
        // SAFETY: this is the whole mapping, and the advice changes none of its bytes.
        let _ =
            unsafe { madvise(whole.target(0, whole.len()).cast(), whole.len(), Advice::LinuxPopulateWrite) };
        let mut slot = Self { name, whole, length: 0 };
        slot.length = (slot.word(1).load(SeqCst) as usize).min(slot.room());
        Ok(slot)
    }

    fn word(&self, index: usize) -> &AtomicU64 {
        self.whole.word(index * size_of::<u64>())
    }

    /// The most bytes that it can have.
    pub fn room(&self) -> usize {
        self.whole.len() - FRONT_BYTES
    }

    /// [Withdraws](Self::withdraw) it, and gives it a length and any contents.
    pub fn reuse(&mut self, bytes: usize) {
        assert!(bytes <= self.room());
        self.withdraw();
        self.length = bytes;
    }

    /// Lets readers find the bytes.
    pub fn publish(&self, [first, second]: Tag) {
        for (index, value) in [(3, second), (2, first), (1, self.length as u64), (0, 1)] {
            self.word(index).store(value, SeqCst);
        }
    }

    /// Readers then find nothing.
    pub fn withdraw(&self) {
        self.word(0).store(0, SeqCst);
    }

    /// `None` unless it is published.
    pub fn tag(&self) -> Option<Tag> {
        (self.word(0).load(SeqCst) == 1).then(|| [2, 3].map(|index| self.word(index).load(SeqCst)))
    }
}

impl Deref for Slot {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is in the mapping, and no other handle or process writes there.
        unsafe { slice::from_raw_parts(self.whole.source(FRONT_BYTES, self.length), self.length) }
    }
}

impl DerefMut for Slot {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and other processes read only through the kernel.
        unsafe { slice::from_raw_parts_mut(self.whole.target(FRONT_BYTES, self.length), self.length) }
    }
}

// SAFETY: the mapping stays in place until the slot is dropped.
unsafe impl Bytes for Slot {}

/// Sets a file's size, which only the hard limit can refuse. Passing the soft one would raise SIGXFSZ.
pub fn grow(file: impl std::os::fd::AsFd, bytes: u64) -> io::Result<()> {
    let limit = getrlimit(Resource::Fsize);
    if limit.maximum.is_some_and(|most| most < bytes) {
        let text =
            format!("{bytes} bytes of shared memory do not fit the file size limit; raise `ulimit -f`");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, text));
    }
    setrlimit(Resource::Fsize, Rlimit { current: limit.maximum, ..limit })?;
    let grown = rustix::fs::ftruncate(file, bytes);
    Ok(setrlimit(Resource::Fsize, limit).and(grown)?)
}

/// The length and the tag of what is published in `file`.
pub fn peek(file: &File) -> io::Result<Option<(usize, Tag)>> {
    let mut words = [0u64; 4];
    file.read_exact_at(words.as_mut_bytes(), 0)?;
    let [is_published, length, tag @ ..] = words;
    Ok((is_published == 1 && length < file.metadata()?.len()).then_some((length as usize, tag)))
}

/// A copy of the bytes, if they are published under `tag` before and after it is made.
pub fn read(file: &File, tag: Tag) -> io::Result<Option<Vec<u8>>> {
    let Some(found) = peek(file)?.filter(|found| found.1 == tag) else { return Ok(None) };
    let mut bytes = vec![0; found.0];
    file.read_exact_at(&mut bytes, FRONT_BYTES as u64)?;
    Ok((peek(file)? == Some(found)).then_some(bytes))
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn others_find_the_bytes_only_while_they_are_published() {
        let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        let mut slot = Slot::new("test".into(), &file, 5).unwrap();
        slot.reuse(5);
        slot.copy_from_slice(b"tides");
        assert_eq!(peek(&file).unwrap(), None);
        slot.publish([3, 4]);
        assert_eq!(read(&file, [3, 4]).unwrap().unwrap(), b"tides");
        assert_eq!(read(&file, [3, 5]).unwrap(), None);

        drop(slot);
        let mut heir = Slot::open("test".into(), &file).unwrap();
        assert_eq!((heir.tag(), &*heir), (Some([3, 4]), &b"tides"[..]));
        heir.reuse(2);
        assert_eq!(peek(&file).unwrap(), None);
    }
}
