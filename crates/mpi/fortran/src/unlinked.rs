//! Finding the common blocks of a library that was linked without `-lmpi_fortran`, and so does not report them.
//!
//! If it hides its symbols or binds them to itself, its blocks are just zeroes among its static variables. So each library is
//! examined when an argument first lies in it, and all are at `MPI_Init` and when a buffer is null. Its table of symbols gives the addresses.
//! If that has been stripped, a zeroed array of statuses or weights, or a send buffer, may be a sentinel, and passing one ends the job.

use std::ffi::{CStr, CString, OsStr, c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::{mem, ptr, slice};

use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Shdr, Elf64_Sym, RTLD_LAZY, RTLD_NOLOAD};

use crate::list::List;
use crate::{Ref, c, sentinel};

const DT_STRTAB: usize = 5;
const DT_STRSZ: usize = 10;
const SHT_SYMTAB: u32 = 2;
const LOCAL_VARIABLE: u8 = 1;
/// Every binding declares this block, and gfortran emits it even if it is not used.
const ANY_BINDINGS: &[u8] = b"mpi_fortran_unweighted_";
/// The start of a file, which has its headers and its build's identifier.
const HEAD_BYTES: usize = 1024;

static EXAMINED: List<Examined> = List::new();

pub struct Examined {
    base: usize,
    name: CString,
    /// Its zeroed variables, if there may be unknown blocks among them.
    doubtful: Range<usize>,
    /// Only asked if it hides its blocks.
    calls_mpi: bool,
    /// Whether its `MPI_IN_PLACE` is null, or it may have read that before it was set.
    may_pass_null: bool,
}

/// What the search of one object has found.
#[derive(Default)]
struct Search {
    doubtful: Range<usize>,
    /// Only asked if it hides its blocks.
    calls_mpi: bool,
    has_set_in_place: bool,
}

/// The executable or a shared library, while it stays loaded.
struct Object<'a> {
    base: usize,
    /// Empty for the executable.
    name: &'a CStr,
    headers: &'a [Elf64_Phdr],
}

/// Notes the sentinels of the object that has this address. Returns that object if one that is not known may be there.
#[inline]
pub fn examine(address: Ref) -> Option<&'static Examined> {
    examined(address, false).filter(|object| object.doubtful.contains(&address.addr()))
}

/// The object that has this address. It `is_early` if no call of MPI can be under way.
#[inline]
fn examined(address: Ref, is_early: bool) -> Option<&'static Examined> {
    let (base, name) = owner_of(address)?;
    let is_it = |it: &Examined| it.base == base && *it.name == *name;
    Some(EXAMINED.find(is_it).unwrap_or_else(|| add(address, base, name, is_early)))
}

#[cold]
fn add(address: Ref, base: usize, name: &CStr, is_early: bool) -> &'static Examined {
    let Search { doubtful, calls_mpi, has_set_in_place } =
        Object::at(address).map(|it| it.search()).unwrap_or_default();
    // Optimising at link time may have left nothing of a pointer but its null.
    let may_pass_null = if has_set_in_place { !is_early } else { calls_mpi };
    EXAMINED.add(Examined { base, name: name.into(), doubtful, calls_mpi, may_pass_null })
}

/// Ends the job if this array may be a sentinel that is not known.
#[inline]
pub fn refuse_if_doubtful(address: Ref) {
    if let Some(object) = examine(address) {
        object.refuse_zero(address, "MPI_STATUSES_IGNORE or MPI_UNWEIGHTED");
    }
}

/// Ends the job if this may be the `MPI_IN_PLACE` of an earlier `mpif.h`, in which it was no pointer. Nothing shows which
/// one a stripped library has included. One that calls no MPI is trusted, since it may never have heard of it.
#[inline]
pub fn refuse_old_in_place(address: Ref, is_allowed: impl FnOnce() -> bool) {
    if let Some(object) = examine(address).filter(|object| object.calls_mpi && is_allowed()) {
        object.refuse_zero(address, "MPI_IN_PLACE");
    }
}

/// The same for its `MPI_BOTTOM`, which shows in any library: the offset of the data leads out of the library's variables,
/// and is itself an address.
#[inline]
pub fn refuse_old_bottom(address: Ref, first_offset: impl FnOnce() -> Option<isize>) {
    let Some(object) = examine(address) else { return };
    let room = object.doubtful.end - address.addr();
    if first_offset().is_some_and(|offset| offset >= room as isize && is_mapped(offset as usize)) {
        object.refuse_zero(address, "MPI_BOTTOM");
    }
}

fn is_mapped(address: usize) -> bool {
    // SAFETY: with this flag the kernel only looks whether the page exists.
    unsafe {
        let page = address - address % libc::sysconf(libc::_SC_PAGESIZE) as usize;
        libc::msync(ptr::without_provenance_mut(page), 1, libc::MS_ASYNC) == 0
    }
}

impl Examined {
    #[cold]
    fn refuse_zero(&self, doubtful: Ref, sentinel: &str) {
        let bytes = size_of::<c_int>().min(self.doubtful.end - doubtful.addr());
        // SAFETY: they are among the object's variables. Nothing writes to a sentinel.
        if unsafe { slice::from_raw_parts(doubtful.cast::<u8>(), bytes) }.iter().all(|&byte| byte == 0) {
            let name = if self.name.is_empty() { "the program".into() } else { self.name.to_string_lossy() };
            advise(&format!("a static variable of {name} cannot be told from a hidden {sentinel}"));
            // SAFETY: it takes no pointer.
            unsafe { c::PMPI_Abort(c::COMM_WORLD, c::ERR_ARG) };
        }
    }
}

pub fn advise(trouble: &str) {
    eprintln!("shoal: {trouble}; link it with mpifort or -lmpi_fortran");
}

/// Whether this call has come from or through a library whose `MPI_IN_PLACE` may be null.
#[cold]
pub fn may_be_in_place() -> bool {
    unsafe extern "C" {
        fn _Unwind_Backtrace(visit: unsafe extern "C" fn(Ref, *mut bool) -> c_int, found: *mut bool)
        -> c_int;
        fn _Unwind_GetIP(frame: Ref) -> Ref;
    }
    /// Any answer but 0 ends the walk.
    unsafe extern "C" fn visit(frame: Ref, found: *mut bool) -> c_int {
        // SAFETY: the unwinder passes a frame, and the pointer that it was given below.
        unsafe {
            *found = examined(_Unwind_GetIP(frame), false).is_some_and(|object| object.may_pass_null);
            (*found).into()
        }
    }
    examine_all(false);
    let mut found = false;
    if EXAMINED.find(|object| object.may_pass_null).is_some() {
        // SAFETY: `found` outlives the call.
        unsafe { _Unwind_Backtrace(visit, &raw mut found) };
    }
    found
}

/// Sets every pointer that can be found. It `is_early` if no call of MPI can be under way.
#[cold]
pub fn examine_all(is_early: bool) {
    /// How many objects had ever been loaded when all were last examined.
    static LOADS: AtomicU64 = AtomicU64::new(0);
    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description, and the pointer that it was given below.
        let (info, (loads, starts)) = unsafe { (&*info, &mut *found.cast::<(u64, Vec<usize>)>()) };
        *loads = info.dlpi_adds;
        if *loads == LOADS.load(Acquire) {
            return 1;
        }
        // SAFETY: as above.
        starts.extend(unsafe { Object::of(info) }.segments(libc::PT_LOAD).next().map(|(_, span)| span.start));
        0
    }
    let mut found: (u64, Vec<usize>) = (0, Vec::new());
    // SAFETY: `found` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut found).cast()) };
    for start in found.1 {
        examined(ptr::without_provenance_mut(start), is_early);
    }
    LOADS.store(found.0, Release);
}

impl Search {
    /// False if no block has this name.
    fn note(&mut self, name: &[u8], address: usize) -> bool {
        self.has_set_in_place |= sentinel::is_private_in_place(name, address);
        sentinel::note(name, address)
    }
}

/// The base and name of the object that has this address. Since version 2.35, glibc can tell without a lock.
#[inline]
fn owner_of<'a>(address: Ref) -> Option<(usize, &'a CStr)> {
    type Find = unsafe extern "C" fn(address: Ref, found: *mut [usize; 16]) -> c_int;
    static FIND: OnceLock<Option<Find>> = OnceLock::new();
    // SAFETY: the function has this type. The fourth word of its answer is the `link_map`, which starts with the base and the name.
    unsafe {
        let look_up = || {
            mem::transmute::<Ref, Option<Find>>(libc::dlsym(libc::RTLD_DEFAULT, c"_dl_find_object".as_ptr()))
        };
        let Some(find) = FIND.get_or_init(look_up) else {
            return Object::at(address).map(|object| (object.base, object.name));
        };
        let mut found = mem::MaybeUninit::<[usize; 16]>::uninit();
        (find(address, found.as_mut_ptr()) == 0).then(|| {
            let [base, name] = found.as_ptr().cast::<*const [usize; 2]>().add(3).read().read();
            (base, CStr::from_ptr(ptr::with_exposed_provenance(name)))
        })
    }
}

impl<'a> Object<'a> {
    /// # Safety
    /// The description must be the loader's.
    unsafe fn of(info: &libc::dl_phdr_info) -> Self {
        // SAFETY: the caller's promise.
        let (name, headers) = unsafe {
            (CStr::from_ptr(info.dlpi_name), slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()))
        };
        Self { base: info.dlpi_addr as usize, name, headers }
    }

    fn at(address: Ref) -> Option<Self> {
        unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
            // SAFETY: the loader passes a description, and the pointer that it was given below.
            unsafe {
                let (object, (address, found)) =
                    (Object::of(&*info), &mut *search.cast::<(usize, Option<Object>)>());
                *found = object.has(*address).then_some(object);
                found.is_some().into()
            }
        }
        let mut search: (usize, Option<Self>) = (address.addr(), None);
        // SAFETY: `search` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
        search.1
    }

    /// Notes the blocks that it can find.
    fn search(&self) -> Search {
        let mut search = Search::default();
        if sentinel::has_reported_blocks(|address| self.has(address)) {
            return search;
        }
        // The linker stores a name only once if it is the end of another.
        if self.dynamic_names().any(|name| name.to_bytes().ends_with(ANY_BINDINGS)) {
            for name in sentinel::names() {
                if let Some(address) = symbol_in(self.name, name).filter(|&address| self.has(address)) {
                    search.note(name.to_bytes(), address);
                }
            }
            return search;
        }
        // It has hidden its blocks.
        search.calls_mpi = self.calls_mpi();
        if self.note_local_blocks(&mut search) != Some(true) {
            let zeroed = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_memsz > header.p_filesz);
            let zeroed = zeroed.map(|(header, span)| span.start + header.p_filesz as usize..span.end);
            search.doubtful = zeroed.reduce(|all, next| all.start..next.end).unwrap_or(0..0);
        }
        search
    }

    /// Whether the file's full table of symbols has any, or would have, since it has other local variables.
    /// `None` if there is no table, or the file has been replaced.
    fn note_local_blocks(&self, search: &mut Search) -> Option<bool> {
        let path = if self.name.is_empty() { c"/proc/self/exe" } else { self.name };
        let file = File::open(OsStr::from_bytes(path.to_bytes())).ok()?;
        let read = |offset: u64, bytes: u64| {
            let mut contents = vec![0u8; bytes as usize];
            file.read_exact_at(&mut contents, offset).ok().map(|()| contents)
        };
        let head = read(0, HEAD_BYTES as u64)?;
        let (_, first) = self.segments(libc::PT_LOAD).find(|(header, _)| header.p_offset == 0)?;
        // SAFETY: at least a page is mapped there.
        let loaded = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(first.start), HEAD_BYTES) };
        if head.as_slice() != loaded {
            return None;
        }
        // SAFETY: any bytes are valid for these records.
        let (symbols, names) = unsafe {
            let header = records::<Elf64_Ehdr>(&head).next()?;
            let table = read(header.e_shoff, u64::from(header.e_shnum) * size_of::<Elf64_Shdr>() as u64)?;
            let symbols = records::<Elf64_Shdr>(&table).find(|section| section.sh_type == SHT_SYMTAB)?;
            let names = records::<Elf64_Shdr>(&table).nth(symbols.sh_link as usize)?;
            (read(symbols.sh_offset, symbols.sh_size)?, read(names.sh_offset, names.sh_size)?)
        };
        let mut has_any = false;
        // SAFETY: as above.
        for symbol in unsafe { records::<Elf64_Sym>(&symbols) }.filter(|symbol| symbol.st_shndx != 0) {
            // Optimising at link time may add a suffix.
            let name = names.get(symbol.st_name as usize..)?.split(|byte| b"\0.".contains(byte)).next()?;
            let address = self.base.wrapping_add(symbol.st_value as usize);
            // It may also have made a constant of a pointer, which then stays null.
            has_any |= self.can_write(address) && search.note(name, address);
            has_any |= symbol.st_info == LOCAL_VARIABLE;
        }
        Some(has_any)
    }

    fn calls_mpi(&self) -> bool {
        self.dynamic_names().any(is_mpi_procedure)
    }

    /// Those of the symbols that it imports or exports.
    fn dynamic_names(&self) -> impl Iterator<Item = &'a CStr> {
        let entry = |wanted: usize| {
            let (_, section) = self.segments(libc::PT_DYNAMIC).next()?;
            let first = ptr::with_exposed_provenance::<[usize; 2]>(section.start);
            // SAFETY: the section is pairs of a tag and a value.
            let entries = unsafe { slice::from_raw_parts(first, section.len() / size_of::<[usize; 2]>()) };
            entries.iter().find(|&&[tag, _]| tag == wanted).map(|&[_, value]| value)
        };
        let table = entry(DT_STRTAB).zip(entry(DT_STRSZ)).map_or(&[][..], |(start, bytes)| {
            // The loader has added the base, unless the section is read-only.
            let start = if self.has(start) { start } else { self.base.wrapping_add(start) };
            // SAFETY: the table is mapped, and does not change.
            unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(start), bytes) }
        });
        table.split_inclusive(|&byte| byte == 0).filter_map(|name| CStr::from_bytes_with_nul(name).ok())
    }

    fn has(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD).any(|(_, span)| span.contains(&address))
    }

    fn can_write(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD)
            .any(|(header, span)| header.p_flags & libc::PF_W != 0 && span.contains(&address))
    }

    fn segments(&self, kind: u32) -> impl Iterator<Item = (&Elf64_Phdr, Range<usize>)> {
        self.headers.iter().filter(move |header| header.p_type == kind).map(|header| {
            let start = self.base.wrapping_add(header.p_vaddr as usize);
            (header, start..start + header.p_memsz as usize)
        })
    }
}

/// Whether it is one of this library's, or ends in one.
fn is_mpi_procedure(name: &CStr) -> bool {
    let start = name.to_bytes().windows(4).rposition(|part| part == b"mpi_");
    start.is_some_and(|start| symbol_in(sentinel::LIBRARY, &name[start..]).is_some())
}

/// The address of a symbol in a library that is loaded, or in one that it needs.
fn symbol_in(library: &CStr, name: &CStr) -> Option<usize> {
    // SAFETY: the names end in a zero, and nothing is loaded or unloaded.
    unsafe {
        let handle = ptr::NonNull::new(libc::dlopen(library.as_ptr(), RTLD_LAZY | RTLD_NOLOAD))?.as_ptr();
        let address = libc::dlsym(handle, name.as_ptr());
        libc::dlclose(handle);
        (!address.is_null()).then_some(address.addr())
    }
}

/// # Safety
/// Any bytes must be a valid `T`.
unsafe fn records<T>(bytes: &[u8]) -> impl Iterator<Item = T> {
    // SAFETY: the caller's promise, and each piece has the size of one.
    bytes.chunks_exact(size_of::<T>()).map(|record| unsafe { record.as_ptr().cast::<T>().read_unaligned() })
}
