//! The sparse memory of a control block, and the buffers that are handed out of it.
//!
//! A buffer belongs for ever to the process that allocated it, and only that process writes it. A writer has two, fills the
//! one that is not published, and then publishes its [`Place`] with one atomic operation. So a writer that is stopped or
//! killed at any instruction leaves the last contents whole, and holds up nobody.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::fence;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, getrlimit};
use shoal_os::Region;
use shoal_os::descriptor::Checked;

use super::limits::{
    ARENA_BYTES, MAPPED_BYTES, MAPPED_BYTES_PER_PROCESS, PAGE_BYTES, SMALLEST_BUFFER_BYTES, SYSTEM_V_BYTES,
    SYSTEM_V_BYTES_PER_PROCESS, SYSTEM_V_SHARE,
};

/// A buffer starts with the length of its contents.
const LENGTH_BYTES: usize = size_of::<u64>();

// The arena's own words, as offsets. Its user's follow them.

/// How many bytes have been handed out.
const ALLOCATED: usize = 0;
/// How many processes the node has.
const LOCALS: usize = 8;
pub const RESERVED_BYTES: usize = 16;

/// Where a buffer is. Zero stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(u32);

impl Place {
    /// How many low bits of a word a place takes.
    pub const BITS: u32 = (ARENA_BYTES / SMALLEST_BUFFER_BYTES).ilog2();

    pub fn in_word(word: u64) -> Self {
        Self((word % (1 << Self::BITS)) as u32)
    }

    /// A word that holds this place, and above it `tag`.
    pub fn tagged(self, tag: u64) -> u64 {
        tag << Self::BITS | u64::from(self.0)
    }

    fn offset(self) -> usize {
        self.0 as usize * SMALLEST_BUFFER_BYTES
    }
}

pub struct Arena {
    /// The memory itself, or under a limit on the size of files, only the identifier of a System V segment.
    file: Checked,
    /// The start of the arena.
    pub mapped: Region,
    bytes: usize,
}

impl Arena {
    /// An arena for a node of so many processes, whose first `fixed_bytes` are never handed out.
    pub fn create(locals: usize, fixed_bytes: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("shoal-control", MemfdFlags::CLOEXEC)?);
        // Passing the limit would raise SIGXFSZ.
        let file_bytes = limit(Resource::Fsize).min(ARENA_BYTES);
        let segment_bytes =
            (SYSTEM_V_BYTES + locals * SYSTEM_V_BYTES_PER_PROCESS).min(limit(Resource::As) / SYSTEM_V_SHARE);
        // The segment lasts only while somebody has it attached.
        let segment = (file_bytes < segment_bytes).then(|| Region::system_v(segment_bytes).ok()).flatten();
        match &segment {
            Some((id, _)) => file.write_all_at(&id.to_ne_bytes(), 0)?,
            None => file.set_len((file_bytes - file_bytes % PAGE_BYTES) as u64)?,
        }
        let arena = Self::map(file, Some(locals))?;
        if arena.mapped.len() <= fixed_bytes {
            return Err(exhausted());
        }
        arena.mapped.word(LOCALS).store(locals as u64, Relaxed);
        arena
            .mapped
            .word(ALLOCATED)
            .store(fixed_bytes.next_multiple_of(SMALLEST_BUFFER_BYTES) as u64, Relaxed);
        Ok(arena)
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        Self::map(file.into(), None)
    }

    pub fn locals(&self) -> usize {
        self.mapped.word(LOCALS).load(Relaxed) as usize
    }

    fn map(file: File, locals: Option<usize>) -> io::Result<Self> {
        let (mut id, mut written) = ([0; size_of::<u32>()], [0; size_of::<u64>()]);
        let bytes = file.metadata()?.len() as usize;
        if bytes == id.len() {
            file.read_exact_at(&mut id, 0)?;
            let mapped = Region::attach(u32::from_ne_bytes(id))?;
            return Ok(Self { file: Checked::new(file.into()), bytes: mapped.len(), mapped });
        }
        file.read_exact_at(&mut written, LOCALS as u64).map_err(|_| exhausted())?;
        let locals = locals.unwrap_or(u64::from_ne_bytes(written) as usize);
        let mapped = Region::map(&file, 0, bytes.min(MAPPED_BYTES + locals * MAPPED_BYTES_PER_PROCESS))?;
        Ok(Self { file: Checked::new(file.into()), mapped, bytes })
    }

    /// Copies a buffer's contents. They may be torn unless the word that published them is still the same afterwards.
    pub fn read(&self, place: Place) -> io::Result<Vec<u8>> {
        if place == Place::default() {
            return Ok(Vec::new());
        }
        let length = self.region(place.offset(), LENGTH_BYTES)?.word(0).load(Relaxed) as usize;
        let mut contents = vec![0; length];
        self.region(place.offset(), LENGTH_BYTES + length)?.read(LENGTH_BYTES, &mut contents);
        // Acquire: pairs with the release in `DoubleBuffer::fill`, so that the caller's second look sees any change.
        fence(Acquire);
        Ok(contents)
    }

    fn allocate(&self, least_bytes: usize) -> io::Result<(Place, Region)> {
        let bytes = least_bytes.next_power_of_two().max(SMALLEST_BUFFER_BYTES);
        let offset = self.mapped.word(ALLOCATED).fetch_add(bytes as u64, Relaxed) as usize;
        Ok((Place((offset / SMALLEST_BUFFER_BYTES) as u32), self.region(offset, bytes)?))
    }

    fn region(&self, offset: usize, bytes: usize) -> io::Result<Region> {
        let slack = offset % PAGE_BYTES;
        match offset + bytes {
            end if end <= self.mapped.len() => Ok(self.mapped.slice(offset, bytes)),
            end if end <= self.bytes => {
                Ok(Region::map(self.file.get()?, (offset - slack) as u64, slack + bytes)?.slice(slack, bytes))
            }
            _ => Err(exhausted()),
        }
    }
}

impl AsFd for Arena {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.unchecked()
    }
}

/// One writer's two buffers. They grow with what is written.
#[derive(Default)]
pub struct DoubleBuffer {
    published: (Place, Region),
    spare: (Place, Region),
}

impl DoubleBuffer {
    /// Writes the buffer that nobody reads.
    pub fn fill(&mut self, arena: &Arena, contents: &[u8]) -> io::Result<Place> {
        if self.spare.1.len() < LENGTH_BYTES + contents.len() {
            self.spare = arena.allocate(LENGTH_BYTES + contents.len())?;
        }
        let (place, memory) = &self.spare;
        // Release: pairs with the acquire in `Arena::read`.
        fence(Release);
        memory.word(0).store(contents.len() as u64, Relaxed);
        memory.write(LENGTH_BYTES, contents);
        Ok(*place)
    }

    /// Notes that what was filled last has been published.
    pub fn flip(&mut self) {
        std::mem::swap(&mut self.published, &mut self.spare);
    }
}

fn limit(resource: Resource) -> usize {
    getrlimit(resource).current.map_or(usize::MAX, |bytes| bytes as usize)
}

fn exhausted() -> io::Error {
    io::Error::new(io::ErrorKind::FileTooLarge, "the node's control block does not fit; raise `ulimit -f`")
}
