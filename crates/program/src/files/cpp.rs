//! The buffers of C++'s file streams, for a program that goes on.
//!
//! Nothing lists them, but each holds a C stream, and those are listed. So memory is searched for the C stream's address, once
//! for each stream. A buffer is known by the name of its class, which static linking and stripping leave in place.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::File;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::{fs, io, mem};

use shoal_os::descriptor::above_standard;
use shoal_os::elf;
use shoal_os::elf::Listing;
use zerocopy::{FromBytes, IntoBytes};

use super::hold::Guarded;
use crate::exit::{is_stream_unused, streams_of};
use crate::limits::{LARGEST_SEARCHED_MAPPING_BYTES, SEARCH_PIECE_BYTES};
use crate::open_files::OpenFile;

const WORD_BYTES: usize = size_of::<usize>();

/// How a library's `basic_filebuf` is named, and its offsets of the C stream and of the two ends of the unwritten text.
struct Class {
    name: &'static [u8],
    stream: usize,
    text: usize,
}

/// GNU's and LLVM's. Both are part of an ABI.
const CLASSES: [Class; 2] = [
    Class { name: b"St13basic_filebufI", stream: 64 + size_of::<libc::pthread_mutex_t>(), text: 32 },
    Class { name: b"NSt3__113basic_filebufI", stream: 120, text: 40 },
];

/// A C stream's address, its descriptor, and its file's inode.
type Stream = (usize, RawFd, u64);

/// The buffers that hold each stream. One that has none is the program's own, and is not searched for again.
static KNOWN: Mutex<BTreeMap<Stream, Vec<Buffer>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub struct Buffer {
    pub descriptor: RawFd,
    address: usize,
    class: &'static Class,
    sync: usize,
}

impl Buffer {
    /// The library or executable that has its code.
    pub fn code(&self) -> Guarded {
        let mut code = Guarded { object: 0..0, is_mixed: true };
        elf::for_each(Listing::Locked, None, &mut |object| {
            if object.span().contains(&self.sync) {
                code.object = object.span();
            }
        });
        code
    }

    /// # Safety
    /// No other thread may have run since it was found.
    pub unsafe fn write_out(&self) -> io::Result<()> {
        // SAFETY: the buffer is alive, and the function is its `sync`.
        let status =
            unsafe { mem::transmute::<usize, unsafe extern "C" fn(usize) -> c_int>(self.sync)(self.address) };
        crate::open_files::check(status)
    }
}

/// For the start of the loop, in which the program may yet untie `cout` from C's stream.
pub fn forget() {
    KNOWN.lock().expect("nothing panics under it").clear();
}

/// Those that hold text for these files, or for standard output or error.
pub fn unwritten(files: &[OpenFile]) -> io::Result<Vec<Buffer>> {
    let files =
        files.iter().map(|file| (file.descriptor, file.inode)).filter(|it| it.0 > libc::STDERR_FILENO);
    let streams = Vec::from_iter(
        [(libc::STDOUT_FILENO, 0), (libc::STDERR_FILENO, 0)].into_iter().chain(files).flat_map(
            |(descriptor, inode)| streams_of(descriptor).into_iter().map(move |it| (it, descriptor, inode)),
        ),
    );
    let mut known = KNOWN.lock().expect("nothing panics under it");
    known.retain(|stream, _| streams.contains(stream));
    if known.len() == streams.len() && known.values().all(Vec::is_empty) {
        return Ok(Vec::new());
    }
    let memory = Memory::open()?;
    known.retain(|&stream, buffers| {
        buffers
            .iter()
            .all(|it| memory.buffer(it.address, it.class, stream).is_some_and(|now| now.sync == it.sync))
    });
    let new = Vec::from_iter(streams.into_iter().filter(|stream| !known.contains_key(stream)));
    if !new.is_empty() {
        let found = search(&memory, &new)?;
        let buffers_of = |stream| found.iter().filter(move |it| it.0 == stream).map(|it| it.1).collect();
        known.extend(new.iter().map(|&stream| (stream, buffers_of(stream))));
    }
    let has_text = |it: &&Buffer| {
        memory.read::<[usize; 2]>(it.address + it.class.text).is_some_and(|[start, end]| start < end)
    };
    Ok(known.values().flatten().filter(has_text).copied().collect())
}

fn search(memory: &Memory, streams: &[Stream]) -> io::Result<Vec<(Stream, Buffer)>> {
    let (mut static_data, mut has_llvms) = (Vec::new(), false);
    elf::for_each(Listing::Locked, None, &mut |object| {
        has_llvms |= object.is_named("libc++.");
        // Every copy of GNU's library imports both, also one that has been linked into something else.
        if [c"writev", c"fileno"].iter().all(|name| object.import_slots(name).next().is_some()) {
            let data = object
                .headers()
                .iter()
                .filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W != 0);
            static_data.extend(data.map(|it| object.place(it.p_vaddr, it.p_memsz)));
        }
    });
    let (standard, mut others): (Vec<Stream>, Vec<Stream>) =
        streams.iter().partition(|it| it.1 <= libc::STDERR_FILENO);
    // GNU's library uses only the descriptor of its C stream.
    others.retain(|stream| has_llvms || !static_data.is_empty() && is_stream_unused(stream.0));
    let mut found = Vec::new();
    // `cout` and `wcout` share a stream, as `cerr` and `clog` do.
    for data in static_data.into_iter().filter(|_| !standard.is_empty()) {
        memory.search(data, &standard, usize::MAX, &mut found)?;
    }
    let all = found.len() + others.len();
    if !others.is_empty() {
        for mapping in mappings()? {
            memory.search(mapping, &others, all, &mut found)?;
        }
    }
    Ok(found)
}

/// The private, writable ones. Small ones come first: stacks, static data and young heaps are likelier than the program's arrays.
fn mappings() -> io::Result<Vec<Range<usize>>> {
    let maps = fs::read("/proc/self/maps")?;
    let mut mappings =
        Vec::from_iter(maps.split(|&byte| byte == b'\n').filter_map(crate::exit::parse_mapping));
    mappings.retain(|mapping| mapping.len() <= LARGEST_SEARCHED_MAPPING_BYTES);
    mappings.sort_by_key(Range::len);
    Ok(mappings)
}

/// This process's, by way of the kernel. Any address may be tried, even while another thread unmaps it.
struct Memory(File);

impl Memory {
    fn open() -> io::Result<Self> {
        above_standard(|| File::open("/proc/self/mem")).map(Self)
    }

    fn read<T: FromBytes + IntoBytes>(&self, address: usize) -> Option<T> {
        let mut value = T::new_zeroed();
        self.0.read_exact_at(value.as_mut_bytes(), address as u64).ok().map(|()| value)
    }

    /// The buffer at `address`, if there is one of that class, or of one derived from it, and it holds `stream`.
    fn buffer(
        &self,
        address: usize,
        class: &'static Class,
        (stream, descriptor, _): Stream,
    ) -> Option<Buffer> {
        const SYNC: usize = 6;
        const GENERATIONS: usize = 4;
        let virtuals =
            self.read::<usize>(address).filter(|_| self.read(address + class.stream) == Some(stream))?;
        // A class's record precedes its virtual functions. It has a name, and then any base class's record.
        let mut record: usize = self.read(virtuals.checked_sub(WORD_BYTES)?)?;
        for _ in 0..GENERATIONS {
            let [_, name, base] = self.read::<[usize; 3]>(record)?;
            if self.read::<[u8; 24]>(name)?.starts_with(class.name) {
                return Some(Buffer {
                    descriptor,
                    address,
                    class,
                    sync: self.read(virtuals + SYNC * WORD_BYTES)?,
                });
            }
            record = base;
        }
        None
    }

    /// Adds the buffers in `range` that hold these streams, until `found` has `enough`. Pages that were never used are not read.
    fn search(
        &self,
        range: Range<usize>,
        streams: &[Stream],
        enough: usize,
        found: &mut Vec<(Stream, Buffer)>,
    ) -> io::Result<()> {
        const IS_PRESENT_OR_SWAPPED: u64 = 3 << 62;
        if found.len() >= enough {
            return Ok(());
        }
        let (page_bytes, page_table) =
            (rustix::param::page_size(), above_standard(|| File::open("/proc/self/pagemap"))?);
        let addresses = || streams.iter().map(|stream| stream.0);
        let span = addresses().min().unwrap_or(0)..=addresses().max().unwrap_or(0);
        let (mut words, mut pages) = (vec![0usize; SEARCH_PIECE_BYTES / WORD_BYTES], Vec::new());
        for first in (range.start - range.start % page_bytes..range.end).step_by(SEARCH_PIECE_BYTES) {
            if found.len() >= enough {
                break;
            }
            pages.resize(SEARCH_PIECE_BYTES.min(range.end - first).div_ceil(page_bytes), 0u64);
            page_table.read_exact_at(pages.as_mut_bytes(), (first / page_bytes * size_of::<u64>()) as u64)?;
            let mut next = first;
            for run in
                pages.chunk_by(|a, b| (a & IS_PRESENT_OR_SWAPPED == 0) == (b & IS_PRESENT_OR_SWAPPED == 0))
            {
                let start = next;
                next += run.len() * page_bytes;
                let words = &mut words[..(next - start) / WORD_BYTES];
                if run[0] & IS_PRESENT_OR_SWAPPED == 0 {
                    continue;
                }
                let bytes = self.0.read_at(words.as_mut_bytes(), start as u64).unwrap_or(0);
                let hits = words[..bytes / WORD_BYTES].iter().enumerate().filter(|it| span.contains(it.1));
                let hits = Vec::from_iter(hits.filter_map(|(index, &word)| {
                    Some((start + index * WORD_BYTES, *streams.iter().find(|stream| stream.0 == word)?))
                }));
                // A copy of a buffer must never be taken for one.
                words.fill(0);
                std::hint::black_box(words);
                for (place, stream) in hits {
                    let buffer =
                        CLASSES.iter().find_map(|class| self.buffer(place - class.stream, class, stream));
                    found.extend(buffer.map(|buffer| (stream, buffer)));
                }
            }
        }
        Ok(())
    }
}
