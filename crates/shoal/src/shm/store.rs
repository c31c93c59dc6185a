//! What a node's shared memory is made of, and how shared segments are allocated from it.
//!
//! The *head* is always in the node's file, where tools can read it. The *body* and the segments follow it
//! there, if the file may be vast. Segments then need never be reused. Under a hard limit on the size of
//! files they lie in System V memory, which is no file. That must fit in the address space, so it is smaller, and
//! segments that everybody has detached from are used again.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use rustix::fs::{FallocateFlags, fallocate, fstat};
use rustix::process::{Resource, getrlimit};
use shoal_os::Region;
use shoal_os::descriptor::Checked;
use shoal_os::segment::Segment;
use shoal_program::guest_book::GuestBook;
use shoal_program::offspring::Offspring;
use shoal_program::quarantine;

use super::limits::{FILE_BYTES, PAGE_BYTES, STAGING_BYTES, SYSTEM_V_BYTES};
use super::roll::{Ending, Lives, Roll, RollTable};
use super::staging::Chunks;

// The words of the allocator's state, which ends the head.

/// How many bytes of segments have been handed out for the first time.
const RESERVED: usize = 0;
/// Zero until the first process has chosen. Then [`IN_FILE`], or a System V identifier plus one.
const CHOICE: usize = 1;
/// For each power of two, the top of a stack of vacant segments: a count of its changes, and below it a page
/// number.
const VACANCIES: usize = 2;
const ALLOCATIONS_BYTES: usize = (VACANCIES + usize::BITS as usize) * size_of::<u64>();

const IN_FILE: u64 = u64::MAX;

/// The word of a vacant segment's first page that links it to the next. A [`Roll`] in that page has no use for it.
const NEXT_VACANCY: usize = size_of::<u64>();

pub struct Store {
    pub head: Region,
    pub body: Region,
    pub lives: OnceLock<Lives>,
    pub chunks: Chunks,
    /// The tenants whose chunks are kept only because a process that has ended may still have a thread.
    orphans: Mutex<Vec<Range<u64>>>,
    allocations: Region,
    rolls: RollTable,
    /// Where the staging memory lies. The segments follow it.
    staging_start: u64,
    guest_books: Region,
    backing: Backing,
    file: Checked,
}

/// Where the body and the segments lie. Offsets are the same in both cases.
enum Backing {
    File { bytes: u64 },
    SystemV(Segment),
}

impl Store {
    /// A process joins only one job, so the memory is kept until it ends. Its handles are then cheap to clone.
    pub fn open(file: OwnedFd, locals: usize, head_bytes: usize, body_bytes: usize) -> io::Result<Self> {
        let books = head_bytes..head_bytes + locals * GuestBook::BYTES;
        let [head_bytes, body_bytes] = [books.end + Chunks::BYTES + ALLOCATIONS_BYTES, body_bytes]
            .map(|bytes| bytes.next_multiple_of(PAGE_BYTES));
        let file_bytes = grow(&file)?;
        if file_bytes < head_bytes as u64 {
            return Err(file_size_limit());
        }
        let head = Region::map(&file, 0, head_bytes)?.leak();
        let allocations = head.slice(head_bytes - ALLOCATIONS_BYTES, ALLOCATIONS_BYTES);
        let backing = Backing::choose(entry(&allocations, CHOICE), file_bytes)?;
        let file = Checked::seldom_used(file);
        let rolls_bytes = RollTable::bytes(locals);
        let body_and_rolls = backing.map(&file, head_bytes as u64, body_bytes + rolls_bytes)?.leak();
        let chunks = Chunks(head.slice(head_bytes - ALLOCATIONS_BYTES - Chunks::BYTES, Chunks::BYTES));
        Ok(Self {
            guest_books: head.slice(books.start, books.len()),
            head,
            body: body_and_rolls.slice(0, body_bytes),
            rolls: RollTable::new(body_and_rolls.slice(body_bytes, rolls_bytes), locals),
            staging_start: (head_bytes + body_and_rolls.len()) as u64,
            lives: OnceLock::new(),
            chunks,
            orphans: Mutex::default(),
            allocations,
            backing,
            file,
        })
    }

    /// Sets a segment aside. Its key is its offset, plus one more than the place of its roll if that is in the table.
    pub fn reserve_segment(&self, bytes: usize) -> u64 {
        let bytes = self.footprint_bytes(bytes);
        let fresh = || entry(&self.allocations, RESERVED).fetch_add(bytes as u64, Relaxed);
        let start =
            self.take_vacancy(bytes).unwrap_or_else(|| self.staging_start + STAGING_BYTES as u64 + fresh());
        start + self.rolls.take().map_or(0, |place| place as u64 + 1)
    }

    fn roll(&self, key: u64) -> io::Result<Roll> {
        match place_of(key) {
            Some(place) => Ok(self.rolls.roll(place)),
            None => self.backing.map(&self.file, key, PAGE_BYTES).map(Roll),
        }
    }

    /// Attaches this process to a segment. Returns an empty region, whose last handle detaches it. It takes
    /// no address space.
    pub fn attach_segment(self: &Arc<Self>, key: u64, bytes: usize, sharers: usize) -> Region {
        let footprint_bytes = self.footprint_bytes(bytes);
        if let (Some(lives), Ok(roll)) = (self.lives.get(), self.roll(key)) {
            roll.attach(lives.me);
        }
        Region::default().guarded(Attachment { store: self.clone(), key, footprint_bytes, sharers })
    }

    /// Whole pages of a segment that is attached. `offset` is a multiple of [`PAGE_BYTES`].
    pub fn map_segment(&self, key: u64, offset: usize, bytes: usize) -> io::Result<Region> {
        if let Some(place) = place_of(key) {
            self.rolls.roll(place).note_use();
        }
        self.backing.map(
            &self.file,
            start_of(key) + (PAGE_BYTES + offset) as u64,
            bytes.next_multiple_of(PAGE_BYTES),
        )
    }

    /// A segment that the program stores in. The others stop seeing those stores once they have left this process out.
    pub fn map_for_program(&self, key: u64, bytes: usize) -> io::Result<Region> {
        let is_in_file = matches!(self.backing, Backing::File { .. });
        let file = is_in_file.then(|| (self.file.unchecked(), start_of(key) + PAGE_BYTES as u64));
        let me = self.lives.get().expect("the process has joined its node").me;
        Ok(quarantine::cover(self.map_segment(key, 0, bytes)?, file, self.offspring(me)?))
    }

    /// The list of what the process with this number has forked.
    pub fn offspring(&self, local: usize) -> io::Result<Offspring<'_>> {
        let guests = GuestBook(self.guest_books.slice(local * GuestBook::BYTES, GuestBook::BYTES));
        Ok(Offspring { file: self.file.get()?.as_fd(), local, guests })
    }

    /// The start of the node's staging memory, which lies between the body and the segments.
    pub fn map_staging(&self, bytes: usize) -> io::Result<Region> {
        self.backing.map(&self.file, self.staging_start, bytes)
    }

    /// Frees the staging of the calls in which a process has ended, provided that all such processes `are_gone`.
    pub fn free_orphans(&self, are_gone: impl FnOnce() -> bool) {
        let mut orphans = self.orphans();
        if !orphans.is_empty() && are_gone() {
            orphans.drain(..).for_each(|tenants| self.chunks.free(tenants));
        }
    }

    fn orphans(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.orphans.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn footprint_bytes(&self, room_bytes: usize) -> usize {
        let pages = room_bytes.div_ceil(PAGE_BYTES).max(1);
        let is_reused = matches!(self.backing, Backing::SystemV(_));
        (1 + if is_reused { pages.next_power_of_two() } else { pages }) * PAGE_BYTES
    }

    fn vacancies(&self, footprint_bytes: usize) -> &AtomicU64 {
        entry(&self.allocations, VACANCIES + (footprint_bytes - PAGE_BYTES).ilog2() as usize)
    }

    fn take_vacancy(&self, footprint_bytes: usize) -> Option<u64> {
        let Backing::SystemV(_) = &self.backing else { return None };
        let key = |top: u64| Some(top as u32 as usize * PAGE_BYTES).filter(|&key| key > 0);
        let page = |top| self.backing.map(&self.file, key(top)? as u64, PAGE_BYTES).ok();
        let pop = |top| Some(restacked(top, page(top)?.word(NEXT_VACANCY).load(Relaxed)));
        // Acquires what `vacate` released.
        key(self.vacancies(footprint_bytes).fetch_update(AcqRel, Acquire, pop).ok()?).map(|key| key as u64)
    }

    /// Nobody has the segment any more, or ever will, so no stale write can reach its next users. But a process that has
    /// ended may have a thread that still runs, so a segment that it shared is not used again, and the staging of
    /// a call that it was in is [freed later](Self::free_orphans).
    fn vacate(&self, key: u64, footprint_bytes: usize, ending: Ending) -> io::Result<()> {
        let is_reusable = !ending.has_dead;
        if let Some(place) = place_of(key).filter(|_| is_reusable) {
            self.rolls.give_back(place);
            if !ending.was_used && matches!(self.backing, Backing::File { .. }) {
                return Ok(());
            }
        }
        let key = start_of(key);
        let tenants = key..key + footprint_bytes as u64;
        if is_reusable {
            self.chunks.free(tenants);
        } else if self.chunks.has_any_of(&tenants) {
            self.orphans().push(tenants);
        }
        if let Backing::File { .. } = self.backing {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            return Ok(self
                .file
                .through_copy(|file| fallocate(file, punch, key, footprint_bytes as u64))??);
        }
        let whole = self.backing.map(&self.file, key, footprint_bytes)?;
        whole.discard()?;
        if !is_reusable {
            return Ok(());
        }
        let push = |top| {
            whole.word(NEXT_VACANCY).store(top, Relaxed);
            Some(restacked(top, key / PAGE_BYTES as u64))
        };
        // Releases the zeroes and the link to `take_vacancy`.
        let _ = self.vacancies(footprint_bytes).fetch_update(AcqRel, Acquire, push);
        Ok(())
    }
}

fn start_of(key: u64) -> u64 {
    key - key % PAGE_BYTES as u64
}

/// Where in the table a segment has its roll, if it has.
fn place_of(key: u64) -> Option<usize> {
    (key as usize % PAGE_BYTES).checked_sub(1)
}

fn entry(allocations: &Region, index: usize) -> &AtomicU64 {
    allocations.word(index * size_of::<u64>())
}

/// The top that follows `top`, with the page number that is in the lower half of `page`.
fn restacked(top: u64, page: u64) -> u64 {
    ((top >> 32) + 1) << 32 | u64::from(page as u32)
}

impl Backing {
    /// The first process to come chooses for all. Where System V is refused, what the file may hold must do.
    fn choose(choice: &AtomicU64, file_bytes: u64) -> io::Result<Self> {
        let is_needed = file_bytes < FILE_BYTES && choice.load(Relaxed) == 0;
        let own = is_needed.then(new_segment).flatten();
        let offer = own.as_ref().map_or(IN_FILE, |(id, _)| u64::from(*id) + 1);
        Ok(match (choice.compare_exchange(0, offer, Relaxed, Relaxed), own) {
            (Ok(_), Some((_, node_memory))) => Self::SystemV(node_memory),
            (Ok(_) | Err(IN_FILE), _) => Self::File { bytes: file_bytes },
            (Err(chosen), own) => {
                drop(own);
                Self::SystemV(Segment::attach((chosen - 1) as u32)?)
            }
        })
    }

    fn map(&self, file: &Checked, offset: u64, bytes: usize) -> io::Result<Region> {
        let end = offset.saturating_add(bytes as u64);
        match self {
            Self::File { bytes: most } if end <= *most => {
                file.through_copy(|file| Region::map(file, offset, bytes))?
            }
            Self::SystemV(node_memory) if end <= node_memory.bytes() as u64 => {
                node_memory.map(offset as usize, bytes)
            }
            _ => Err(file_size_limit()),
        }
    }
}

/// Each process maps all of it for a moment, when the program may have most of a limited address space.
fn new_segment() -> Option<(u32, Segment)> {
    let bytes =
        getrlimit(Resource::As).current.map_or(SYSTEM_V_BYTES, |most| SYSTEM_V_BYTES.min(most as usize / 4));
    Segment::new(bytes.next_multiple_of(PAGE_BYTES)).ok()
}

/// Makes the file as large as the hard limit allows, and returns its size.
fn grow(file: &OwnedFd) -> io::Result<u64> {
    let limit = getrlimit(Resource::Fsize);
    let (bytes, present_bytes) =
        (limit.maximum.unwrap_or(u64::MAX).min(FILE_BYTES), fstat(file)?.st_size as u64);
    if present_bytes < bytes {
        shoal_os::slot::grow(file, bytes)?;
    }
    Ok(bytes.max(present_bytes))
}

pub fn file_size_limit() -> io::Error {
    io::Error::new(
        io::ErrorKind::FileTooLarge,
        "shared memory does not fit the file size limit; raise `ulimit -f`",
    )
}

/// One process's reference to a shared segment. The last to detach gives the pages back.
struct Attachment {
    store: Arc<Store>,
    key: u64,
    footprint_bytes: usize,
    sharers: usize,
}

impl Drop for Attachment {
    fn drop(&mut self) {
        // If either step fails, the pages go when the job ends.
        let Ok(roll) = self.store.roll(self.key) else { return };
        if let Some(ending) = roll.leave(self.store.lives.get(), self.sharers) {
            let _ = self.store.vacate(self.key, self.footprint_bytes, ending);
        }
    }
}
