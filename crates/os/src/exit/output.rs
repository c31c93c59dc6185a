//! Writing out what C's and gfortran's runtimes hold for the program's files, without running its exit handlers.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::OnceLock;
use std::time::Instant;
use std::{mem, ptr, slice};

use super::attempt::{Outcome, attempt, note_progress};
use crate::limits::{CLOSE_PATIENCE, FLUSH_PATIENCE, FORTRAN_FLUSH_TIME, FORTRAN_UNITS};

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
    fn fcloseall() -> c_int;
}

/// Has C write its standard output line by line, as it does to a terminal. A launcher gives it a pipe.
pub fn buffer_stdout_by_lines() {
    let bytes = libc::BUFSIZ as usize;
    // SAFETY: the stream is locked meanwhile, and its buffer is never freed.
    unsafe {
        let is_unbuffered = __fbufsize(stdout) == 1;
        if !is_unbuffered {
            // Without a new buffer, glibc would go on filling one that is already in use.
            libc::setvbuf(stdout, libc::malloc(bytes).cast(), libc::_IOLBF, bytes);
        }
    }
}

/// Writes out as much as can be, in a bounded time. The program's streams are not to be used afterwards, so this is
/// for the thread that has [begun](super::begin) to end the process.
pub fn save_output() {
    // SAFETY: the process is ending, and only attempts touch the streams. A null stream stands for all.
    unsafe {
        if attempt(FLUSH_PATIENCE, &|| _ = libc::fflush(ptr::null_mut())) != Outcome::Done {
            // Another thread may hold a stream for ever, as by reading it. This flushes without waiting for that.
            attempt(FLUSH_PATIENCE, &|| _ = fcloseall());
        }
    }
    if let Some(fortran) = fortran() {
        fortran.save();
    }
}

/// gfortran's runtime.
pub(super) struct Fortran {
    flush: unsafe extern "C" fn(unit: *const c_int),
    /// None if it is linked into the program.
    library: Option<Library>,
}

struct Library {
    base: usize,
    destructors: &'static [unsafe extern "C" fn()],
}

/// The first call takes the loader's lock, so it must not be from a signal handler.
pub(super) fn fortran() -> Option<&'static Fortran> {
    static FORTRAN: OnceLock<Option<Fortran>> = OnceLock::new();
    let find = || {
        // SAFETY: the name ends in a zero, and the function has the field's type.
        unsafe {
            let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"_gfortran_flush_i4".as_ptr());
            let flush = mem::transmute::<*mut c_void, Option<unsafe extern "C" fn(*const c_int)>>(symbol)?;
            Some(Fortran { flush, library: Library::around(symbol.addr()) })
        }
    };
    FORTRAN.get_or_init(find).as_ref()
}

impl Fortran {
    pub fn contains(&self, address: usize) -> bool {
        let base = Library::around(address).map(|library| library.base);
        self.library.as_ref().is_some_and(|library| Some(library.base) == base)
    }

    /// Flushes unit by unit, so that a bad one costs only itself. Two kinds are bad, and the runtime offers no safe way
    /// to tell: one that is locked by a statement in progress, and one that is left over from internal I/O, which is
    /// numbered like those of `NEWUNIT=` but has no stream.
    fn save(&self) {
        let (start, next, mut is_any_locked) = (Instant::now(), Cell::new(FORTRAN_UNITS.start), false);
        // SAFETY: the process is ending, and only attempts touch the units. One that is not open is ignored, and
        // null stands for all that are not negative.
        unsafe {
            let flush_the_rest = || {
                while next.get() < FORTRAN_UNITS.end {
                    note_progress();
                    (self.flush)(&next.replace(next.get() + 1));
                }
            };
            while next.get() < FORTRAN_UNITS.end && start.elapsed() < FORTRAN_FLUSH_TIME {
                is_any_locked |= attempt(FLUSH_PATIENCE, &flush_the_rest) == Outcome::Stuck;
            }
            if !is_any_locked && attempt(FLUSH_PATIENCE, &|| (self.flush)(ptr::null())) == Outcome::Done {
                return;
            }
            // The runtime's destructor closes every unit without its lock. It comes last, since it calls `free`.
            for destructor in self.library.iter().flat_map(|library| library.destructors).rev() {
                attempt(CLOSE_PATIENCE, &|| destructor());
            }
        }
    }
}

impl Library {
    /// The shared libgfortran, if `address` is in it.
    fn around(address: usize) -> Option<Self> {
        /// The public start of the loader's `link_map`.
        #[repr(C)]
        struct LinkMap {
            base: usize,
            name: *const c_char,
            /// Pairs of a tag and a value, up to a tag of 0.
            dynamic: *const [usize; 2],
        }
        const RTLD_DL_LINKMAP: c_int = 2;
        const DT_FINI_ARRAY: usize = 26;
        const DT_FINI_ARRAYSZ: usize = 28;
        let mut map = ptr::null_mut();
        // SAFETY: the loader fills in both, and what it points to stays while the library is loaded.
        unsafe {
            libc::dladdr1(ptr::without_provenance(address), &mut mem::zeroed(), &mut map, RTLD_DL_LINKMAP);
            let map = map.cast::<LinkMap>().as_ref()?;
            if !CStr::from_ptr(map.name).to_string_lossy().rsplit('/').next()?.starts_with("libgfortran") {
                return None;
            }
            let entries = (0..).map(|index| *map.dynamic.add(index)).take_while(|&[tag, _]| tag != 0);
            let value = |wanted| entries.clone().find(|&[tag, _]| tag == wanted).map(|[_, value]| value);
            let first = ptr::with_exposed_provenance(map.base + value(DT_FINI_ARRAY)?);
            let destructors = slice::from_raw_parts(first, value(DT_FINI_ARRAYSZ)? / size_of::<usize>());
            Some(Self { base: map.base, destructors })
        }
    }
}
