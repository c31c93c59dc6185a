//! The node's staging memory, which a communicator leases for one call at a time.
//!
//! It is a row of *chunks*, each with a word that names its tenant. The ranks of a call must end up with the same chunks, and
//! none may wait for another, which could be paused or dead. So they all work on one word in their segment, the *note*:
//!
//! ```text
//! Vacant ---> Proposed(chunks) ---> Granted(chunks) ---> Vacant, when the last has left
//!    |           |  another call took one first: propose again
//!    +-----------+----------------> Own                  there is no room
//! ```
//!
//! Whoever finds a proposal takes its chunks, or sees that a partner has. Without room, the call uses its own segment, and the
//! last to leave gives those pages back. Chunks are free only once every rank has left the call or detached from the segment,
//! so a rank that wakes from a long pause cannot write into another call's data.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use shoal_os::Region;
use shoal_wire::{Mapped, Staging, StagingClaim};

use super::limits::{PAGE_BYTES, STAGING_BYTES, STAGING_CHUNK_BYTES};
use super::store::Store;

const CHUNKS: usize = STAGING_BYTES / STAGING_CHUNK_BYTES;

/// A process maps this much of the staging memory at first, and all of it once that is too little.
const FIRST_MAPPED_BYTES: usize = STAGING_BYTES / 4;

/// The tenant of each chunk, or zero. A tenant is named by where its claim lies in the node's memory.
pub struct Chunks(pub Region);

impl Chunks {
    pub const BYTES: usize = CHUNKS * size_of::<u64>();

    fn tenants(&self) -> &[AtomicU64; CHUNKS] {
        self.0.words(0)
    }

    /// The first `count` in a row that no other tenant has. Those are the likeliest to be in a cache.
    fn find(&self, tenant: u64, count: usize) -> Option<Range<usize>> {
        let mut start = 0;
        for (index, word) in self.tenants().iter().enumerate() {
            if ![0, tenant].contains(&word.load(Relaxed)) {
                start = index + 1;
            } else if index + 1 - start == count {
                return Some(start..start + count);
            }
        }
        None
    }

    /// Whether all of these are now the tenant's. Any that it has taken stay so either way.
    fn take(&self, tenant: u64, chunks: Range<usize>) -> bool {
        // Acquires the last tenant's accesses, which `free` released.
        let take = |word: &AtomicU64| {
            word.compare_exchange(0, tenant, AcqRel, Acquire).err().is_none_or(|it| it == tenant)
        };
        self.tenants()[chunks].iter().all(take)
    }

    pub fn has_any_of(&self, tenants: &Range<u64>) -> bool {
        self.tenants().iter().any(|word| tenants.contains(&word.load(Relaxed)))
    }

    /// Frees the chunks of these tenants, which nobody is using or taking.
    pub fn free(&self, tenants: Range<u64>) {
        for word in self.tenants().iter().filter(|word| tenants.contains(&word.load(Relaxed))) {
            word.store(0, Release);
        }
    }
}

/// The upper half of a note. The lower counts the ranks that have left.
enum Note {
    Vacant,
    Proposed(Range<usize>),
    Granted(Range<usize>),
    Own,
}

impl Note {
    fn encode(self) -> u64 {
        let (kind, chunks) = match self {
            Self::Vacant => (0, 0..0),
            Self::Proposed(chunks) => (1, chunks),
            Self::Granted(chunks) => (2, chunks),
            Self::Own => (3, 0..0),
        };
        kind << 56 | (chunks.start as u64) << 44 | (chunks.end as u64) << 32
    }

    fn decode(word: u64) -> Self {
        let chunks = (word >> 44 & 0xfff) as usize..(word >> 32 & 0xfff) as usize;
        match word >> 56 {
            0 => Self::Vacant,
            1 => Self::Proposed(chunks),
            2 => Self::Granted(chunks),
            _ => Self::Own,
        }
    }
}

/// One process's handle to the staging memory.
pub struct StagingPool {
    store: Arc<Store>,
    /// As much of it as has been mapped, from its start.
    memory: Region,
}

impl StagingPool {
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, memory: Region::default() }
    }

    /// See [`SharedMemory::lease_staging`](shoal_wire::SharedMemory::lease_staging).
    pub fn lease(&mut self, note: Region, claim: StagingClaim) -> io::Result<Staging<Region>> {
        let StagingClaim { key, offset, bytes, sharers } = claim;
        let (tenant, count) = (key + offset as u64, bytes.div_ceil(STAGING_CHUNK_BYTES));
        let chunks = self.agree(note.word(0), tenant, count);
        let mut lease = Lease { store: self.store.clone(), note, tenant, sharers, own_pages: None };
        // Ranks that claim different sizes are in different calls, and find that out before they read each other's data.
        let (memory, offset) = if let Some(chunks) = chunks.filter(|chunks| chunks.len() == count) {
            self.map(chunks.end * STAGING_CHUNK_BYTES)?;
            (self.memory.clone(), chunks.start * STAGING_CHUNK_BYTES)
        } else {
            let in_page = offset % PAGE_BYTES;
            let memory = self.store.map_segment(key, offset - in_page, in_page + bytes)?;
            // The first page has counters too.
            lease.own_pages = Some(memory.slice(PAGE_BYTES, memory.len() - PAGE_BYTES));
            (memory, in_page)
        };
        Ok(Staging { mapped: Mapped { memory, offset, bytes }, lease: Region::default().guarded(lease) })
    }

    /// See [`SharedMemory::is_leased`](shoal_wire::SharedMemory::is_leased).
    pub fn is_leased(&self, claim: StagingClaim) -> bool {
        let tenant = claim.key + claim.offset as u64;
        self.store.chunks.has_any_of(&(tenant..tenant + 1))
    }

    /// The chunks of a call, unless there is no room for it.
    fn agree(&self, note: &AtomicU64, tenant: u64, count: usize) -> Option<Range<usize>> {
        loop {
            let word = note.load(Acquire);
            let next = match Note::decode(word) {
                Note::Granted(chunks) => return Some(chunks),
                Note::Own => return None,
                Note::Proposed(chunks) if self.store.chunks.take(tenant, chunks.clone()) => {
                    Note::Granted(chunks)
                }
                _ => self.store.chunks.find(tenant, count).map_or(Note::Own, Note::Proposed),
            };
            // If this fails, a partner has got further.
            let _ = note.compare_exchange(word, next.encode(), AcqRel, Relaxed);
        }
    }

    fn map(&mut self, bytes: usize) -> io::Result<()> {
        if bytes > self.memory.len() {
            self.memory = self.store.map_staging(if bytes > FIRST_MAPPED_BYTES {
                STAGING_BYTES
            } else {
                FIRST_MAPPED_BYTES
            })?;
            // Short calls whose counts keep changing would otherwise meet fresh pages for many calls.
            self.memory.slice(0, STAGING_CHUNK_BYTES).populate();
        }
        Ok(())
    }
}

/// One rank's use of a call's staging.
struct Lease {
    store: Arc<Store>,
    /// It keeps the segment attached.
    note: Region,
    tenant: u64,
    sharers: usize,
    own_pages: Option<Region>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        // Each rank releases its accesses, and the last acquires them all.
        if self.note.word(0).fetch_add(1, AcqRel) as u32 as usize + 1 == self.sharers {
            self.store.chunks.free(self.tenant..self.tenant + 1);
            if let Some(own_pages) = &self.own_pages {
                // If this fails, the pages go with the segment.
                let _ = own_pages.discard();
            }
            self.note.word(0).store(Note::Vacant.encode(), Release);
        }
    }
}
