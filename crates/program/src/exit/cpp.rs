//! The file buffers of GNU's C++ library: those of `ofstream` and `wofstream`, and of `cout` if it is not tied to C's streams.
//!
//! Nothing lists them, and their destructors cannot be run without the program's own, which might remove files or call
//! MPI. But each holds a C stream, of which it uses only the descriptor. So memory is searched for those streams.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::time::Instant;
use std::{array, mem, ptr};

use rustix::fs::{Mode, OFlags, open};
use shoal_os::elf::{Object, wanted};

use super::activity::{Kind, is_unfinished, may_be_in_use};
use super::attempt::{attempt, note_progress};
use super::stdio::{self, Stream, Unwritten};
use crate::limits::{CPP_SEARCH_TIME, FLUSH_TIMEOUT, SEARCHED_MAPPING_BYTES};

/// Lists the members of `std::filebuf` and `std::wfilebuf`, from the pieces of their names around each mention of the character's type.
macro_rules! members {
    ($($first:literal $($rest:literal)*,)*) => {
        const MEMBERS: usize = [$($first),*].len();
        const FUNCTIONS: [[&CStr; MEMBERS]; 2] =
            [[$(members!(@name "c" $first $($rest)*)),*], [$(members!(@name "w" $first $($rest)*)),*]];
    };
    (@name $type:literal $first:literal $($rest:literal)*) => {
        wanted!(concat!("_ZNSt13basic_filebufI", $type, "St11char_traitsI", $type, "EE", $first $(, $type, $rest)*))
    };
}

// Those that write the buffer or move its pointers. The first is `sync`. `overflow` takes an `int`, or an unsigned one if it is wide.
members! {
    "4syncEv",
    "8overflowEi",
    "8overflowEj",
    "6xsputnEPK" "l",
    "5closeEv",
    "7seekoffElSt12_Ios_SeekdirSt13_Ios_Openmode",
    "7_M_seekElSt12_Ios_Seekdir11__mbstate_t",
    "13_M_set_bufferEl",
    "19_M_terminate_outputEv",
    "22_M_convert_to_externalEP" "l",
    "4swapERS2_",
    "C1EOS2_",
    "aSEOS2_",
}

/// The start of a `std::filebuf`, which is part of libstdc++'s ABI.
#[repr(C)]
struct FileBuffer {
    /// The last is `sync`.
    virtuals: *const [usize; 7],
    _reading: [usize; 3],
    start: usize,
    next: usize,
    end: usize,
    _locale: usize,
    _lock: libc::pthread_mutex_t,
    stream: *mut Stream,
    _mode_and_states: [usize; 5],
    storage: usize,
    storage_characters: usize,
}

/// A copy of libstdc++.
pub struct Cpp {
    members: [[usize; MEMBERS]; 2],
    /// All of the library or executable that it is in.
    pub object: Range<usize>,
    /// Whether only its virtual members are known.
    is_nameless: bool,
}

impl Cpp {
    pub fn inside(object: &Object) -> Option<Self> {
        FUNCTIONS.iter().find_map(|names| object.function(names[0]))?;
        let members = FUNCTIONS.map(|names| names.map(|name| object.function(name).unwrap_or(usize::MAX)));
        Some(Self { members, object: object.span(), is_nameless: false })
    }

    /// One whose functions have no names. The members that are not virtual write only through those that are.
    pub fn hidden_in(object: &Object) -> Option<Self> {
        const CLASSES: [&CStr; 2] =
            [c"St13basic_filebufIcSt11char_traitsIcEE", c"St13basic_filebufIwSt11char_traitsIwEE"];
        /// `sync`, `overflow`, `xsputn`, `seekoff` and `seekpos`.
        const WRITERS: [usize; 5] = [6, 13, 12, 4, 5];
        // Every copy imports these, and few other libraries do.
        if !object.has_name_like("writev") || !object.has_name_like("fileno") {
            return None;
        }
        let tables = CLASSES.map(|class| object.virtuals(class));
        let members = tables.map(|table| {
            // SAFETY: the class has that many virtual functions.
            let member = |index| Some(unsafe { table?.add(*WRITERS.get(index)?).read() });
            array::from_fn(|index| member(index).unwrap_or(usize::MAX))
        });
        tables.iter().any(Option::is_some).then(|| Self { members, object: object.span(), is_nameless: true })
    }

    pub fn writes_in(&self, function: usize) -> bool {
        self.members.as_flattened().contains(&function)
    }

    /// What the buffer holds that has this address, which may be any number. It seldom faults.
    pub fn output_at(&self, address: usize) -> Option<Unwritten> {
        let is_there = |address: usize| is_resident(address - address % rustix::param::page_size());
        let buffer = ptr::with_exposed_provenance::<FileBuffer>(address);
        let is_readable =
            buffer.is_aligned() && is_there(address) && is_there(address + size_of::<FileBuffer>() - 1);
        // SAFETY: the process is ending, and survives a fault here.
        unsafe {
            (is_readable && self.has_output(buffer)).then(|| Unwritten {
                descriptor: (*(*buffer).stream).descriptor,
                bytes: (*buffer).start..(*buffer).next,
            })
        }
    }

    unsafe fn has_output(&self, buffer: *const FileBuffer) -> bool {
        // SAFETY: the caller survives a fault.
        let FileBuffer { start, next, end, stream, storage, storage_characters, .. } =
            unsafe { buffer.read_volatile() };
        // A swap or a move passes on the text, then the file and then the storage. Without names, only this shows one in progress.
        let is_whole =
            || start == storage && (end - start) / size_of::<libc::wchar_t>() <= storage_characters;
        (start > 0 && start < next && next <= end && end - start < 1 << 32)
            && (!self.is_nameless || is_whole())
            && stdio::streams().any(|open| open == stream)
    }

    /// Small mappings come first: stacks, static data and young heaps are likelier places than the program's arrays.
    pub fn save(&self) {
        if is_unfinished(Kind::Unknown) {
            return;
        }
        let search_time = Cell::new(CPP_SEARCH_TIME);
        for sizes in SEARCHED_MAPPING_BYTES.windows(2) {
            for_each_mapping(|mapping| {
                let next = Cell::new(mapping.start);
                let is_left = || next.get() < mapping.end && !search_time.get().is_zero();
                while (sizes[0]..sizes[1]).contains(&mapping.len()) && is_left() {
                    let (start, found) = (Instant::now(), Cell::new(None));
                    let until = start + search_time.get();
                    // SAFETY: the process is ending, and only attempts touch its memory. Each goes on after the last.
                    unsafe {
                        attempt(FLUSH_TIMEOUT, &|| found.set(self.find(&next, mapping.end, until)));
                        search_time.set(search_time.get().saturating_sub(start.elapsed()));
                        if let Some([buffer, sync]) = found.get() {
                            let sync = mem::transmute::<usize, unsafe extern "C" fn(usize) -> c_int>(sync);
                            attempt(FLUSH_TIMEOUT, &|| _ = sync(buffer));
                        }
                    }
                }
            });
        }
    }

    /// The addresses of the next buffer that has something to write, and of its `sync`. `next` moves beyond it, or beyond a place that faults.
    unsafe fn find(&self, next: &Cell<usize>, end: usize, until: Instant) -> Option<[usize; 2]> {
        let page_bytes = rustix::param::page_size();
        while next.get() < end && Instant::now() < until {
            note_progress();
            let (first, page_end) = (next.get(), (next.get() + 1).next_multiple_of(page_bytes));
            next.set(page_end);
            if !is_resident(page_end - page_bytes) {
                continue;
            }
            for address in
                (first..page_end.min(end - size_of::<FileBuffer>() + 1)).step_by(size_of::<usize>())
            {
                let buffer = ptr::with_exposed_provenance::<FileBuffer>(address);
                // SAFETY: the caller survives a fault.
                unsafe {
                    if self.has_output(buffer) {
                        next.set(address + size_of::<usize>());
                        let is_in_use =
                            is_unfinished(Kind::Cpp) && may_be_in_use(address..buffer.add(1).addr());
                        let sync = (*buffer).virtuals.read_volatile()[6];
                        if self.members.iter().any(|members| members[0] == sync) && !is_in_use {
                            return Some([address, sync]);
                        }
                        next.set(page_end);
                    }
                }
            }
        }
        None
    }
}

fn is_resident(page: usize) -> bool {
    let mut state = 0;
    // SAFETY: the call writes one byte for the one page.
    unsafe { libc::mincore(ptr::without_provenance_mut(page), 1, &mut state) == 0 && state % 2 == 1 }
}

/// Visits the process's private, writable mappings.
fn for_each_mapping(mut visit: impl FnMut(Range<usize>)) {
    let Ok(file) = open(c"/proc/self/maps", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) else { return };
    // The start of a line is enough, such as `7f00-7f80 rw-p`.
    let (mut piece, mut line, mut length) = ([0; 2048], [0; 40], 0);
    while let Ok(bytes @ 1..) = rustix::io::read(&file, &mut piece) {
        for &byte in &piece[..bytes] {
            if byte == b'\n' {
                if let Some(mapping) = parse_mapping(&line[..mem::take(&mut length)]) {
                    visit(mapping);
                }
            } else if length < line.len() {
                line[length] = byte;
                length += 1;
            }
        }
    }
}

/// A line of the process's `maps`, if it is of a private, writable mapping.
pub(crate) fn parse_mapping(line: &[u8]) -> Option<Range<usize>> {
    let (start, end) = line.utf8_chunks().next()?.valid().split_once(" rw-p")?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
