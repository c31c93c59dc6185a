//! Finding the common blocks of a library that was linked without `-lmpi_fortran`, and so does not report them.
//!
//! If it hides its symbols or binds them to itself, its blocks are just zeroes among its static variables. So each library is
//! examined when an argument first lies in it, and all are at `MPI_Init`. Its table of symbols gives the addresses.
//! If that has been stripped, a zeroed array of statuses or weights may be a sentinel, and passing one ends the job.

use std::ffi::{CStr, CString, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::{mem, ptr, slice};

use libc::{RTLD_LAZY, RTLD_NOLOAD};

use crate::list::List;
use crate::object::Object;
use crate::{Ref, refuse, sentinel};

const LOCAL_VARIABLE: u8 = 1;
/// Every binding declares this block, and gfortran emits it even if it is not used.
const ANY_BINDINGS: &[u8] = b"mpi_fortran_unweighted_";

pub const REMEDY: &str = "link it with mpifort or -lmpi_fortran";

static EXAMINED: List<Examined> = List::new();
/// The program's own variables, which are never unloaded, and so need no search.
static PROGRAM: OnceLock<(Range<usize>, &Examined)> = OnceLock::new();

pub struct Examined {
    base: usize,
    name: CString,
    /// Its zeroed variables, if there may be unknown blocks among them.
    doubtful: Range<usize>,
    calls_mpi: bool,
}

/// Notes the sentinels of the object that has this address. Returns that object if one that is not known may be there.
#[inline]
pub fn examine(address: Ref) -> Option<&'static Examined> {
    examined(address).filter(|object| object.doubtful.contains(&address.addr()))
}

/// The object that has this address.
#[inline]
fn examined(address: Ref) -> Option<&'static Examined> {
    match PROGRAM.get() {
        Some((span, program)) if span.contains(&address.addr()) => Some(program),
        _ => look_up(address),
    }
}

#[inline(never)]
fn look_up(address: Ref) -> Option<&'static Examined> {
    let (base, name) = owner_of(address)?;
    let is_it = |it: &Examined| it.base == base && *it.name == *name;
    Some(EXAMINED.find(is_it).unwrap_or_else(|| add(address, base, name)))
}

#[cold]
fn add(address: Ref, base: usize, name: &CStr) -> &'static Examined {
    let object = Object::at(address);
    let doubtful = object.as_ref().and_then(Object::search).unwrap_or_default();
    let variables = object.as_ref().and_then(|it| it.segments(libc::PT_LOAD).last());
    let variables = variables.map(|(_, span)| span).filter(|_| name.is_empty());
    let calls_mpi = !doubtful.is_empty() && object.is_some_and(|it| it.dynamic_names().any(is_mpi_procedure));
    let examined = EXAMINED.add(Examined { base, name: name.into(), doubtful, calls_mpi });
    if let Some(span) = variables {
        PROGRAM.get_or_init(|| (span, examined));
    }
    examined
}

fn is_mpi_procedure(name: &CStr) -> bool {
    let name = name.to_bytes();
    name.strip_prefix(b"p").unwrap_or(name).starts_with(b"mpi_") && name.ends_with(b"_")
}

/// Ends the job if this array may be a sentinel that is not known.
#[inline]
pub fn refuse_if_doubtful(address: Ref, sentinel: &str) {
    if let Some(object) = examine(address) {
        object.refuse_zero(address, sentinel);
    }
}

/// Ends the job if this may be the `MPI_IN_PLACE` of an earlier `mpif.h`, in which it was no pointer.
/// No release had that one, so a library that shows no sign of MPI is not suspected of it.
#[inline]
pub fn refuse_old_in_place(address: Ref, is_allowed: impl FnOnce() -> bool) {
    if let Some(object) = examine(address).filter(|it| it.calls_mpi && is_allowed()) {
        object.refuse_zero(address, "MPI_IN_PLACE");
    }
}

/// The same for its `MPI_BOTTOM`, which this may be if the offset of the data is itself an address.
#[inline]
pub fn refuse_old_bottom(address: Ref, first_offset: impl FnOnce() -> Option<isize>) {
    let Some(object) = examine(address) else { return };
    if first_offset().is_some_and(|offset| offset > 0 && is_mapped(offset as usize)) {
        object.refuse_zero(address, "MPI_BOTTOM");
    }
}

fn is_mapped(address: usize) -> bool {
    // SAFETY: the kernel only looks the page up, and writes one byte.
    unsafe {
        let page = address - address % libc::sysconf(libc::_SC_PAGESIZE) as usize;
        libc::mincore(ptr::without_provenance_mut(page), 1, &mut 0) == 0
    }
}

impl Examined {
    #[cold]
    fn refuse_zero(&self, doubtful: Ref, sentinel: &str) {
        let bytes = size_of::<c_int>().min(self.doubtful.end - doubtful.addr());
        // SAFETY: they are among the object's variables. Nothing writes to a sentinel.
        if unsafe { slice::from_raw_parts(doubtful.cast::<u8>(), bytes) }.iter().all(|&byte| byte == 0) {
            let name = if self.name.is_empty() { "the program".into() } else { self.name.to_string_lossy() };
            refuse(&format!("a static variable of {name} cannot be told from a hidden {sentinel}; {REMEDY}"));
        }
    }
}

/// Sets every pointer that can be found.
#[cold]
pub fn examine_all() {
    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, starts: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description, and the pointer that it was given below.
        let (object, starts) = unsafe { (Object::of(&*info), &mut *starts.cast::<Vec<usize>>()) };
        starts.extend(object.segments(libc::PT_LOAD).next().map(|(_, span)| span.start));
        0
    }
    let mut starts: Vec<usize> = Vec::new();
    // SAFETY: `starts` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut starts).cast()) };
    for start in starts {
        examined(ptr::without_provenance_mut(start));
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

impl Object<'_> {
    /// Notes the blocks that it can find. Returns its zeroed variables, if others may be among them.
    fn search(&self) -> Option<Range<usize>> {
        if sentinel::has_reported_blocks(|address| self.has(address)) {
            return None;
        }
        // The linker stores a name only once if it is the end of another.
        if self.dynamic_names().any(|name| name.to_bytes().ends_with(ANY_BINDINGS)) {
            for name in sentinel::names() {
                if let Some(address) = symbol_in(self.name, name).filter(|&address| self.has(address)) {
                    sentinel::note(name.to_bytes(), address);
                }
            }
            return None;
        }
        // It has hidden its blocks.
        if self.note_local_blocks() == Some(true) {
            return None;
        }
        let zeroed = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_memsz > header.p_filesz);
        let zeroed = zeroed.map(|(header, span)| span.start + header.p_filesz as usize..span.end);
        zeroed.reduce(|all, next| all.start..next.end)
    }

    /// Whether the file's full table of symbols has any, or would have, since it has other local variables.
    /// `None` if there is no table, or the file has been replaced.
    fn note_local_blocks(&self) -> Option<bool> {
        let (symbols, names) = self.file()?.symbols()?;
        let mut has_any = false;
        for symbol in symbols.iter().filter(|symbol| symbol.st_shndx != 0) {
            // Optimising at link time may add a suffix.
            let name = names.get(symbol.st_name as usize..)?.split(|byte| b"\0.".contains(byte)).next()?;
            let address = self.base.wrapping_add(symbol.st_value as usize);
            // It may also have made a constant of a pointer, which then stays null.
            has_any |= self.can_write(address) && sentinel::note(name, address);
            has_any |= symbol.st_info == LOCAL_VARIABLE;
        }
        Some(has_any)
    }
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
