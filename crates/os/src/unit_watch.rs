//! Evidence that a Fortran unit was read before its place was set.
//!
//! `REWIND` and `CLOSE` wipe out all that a read leaves behind, so the evidence must be taken as they begin. gfortran's runtime
//! reaches each file through a table of functions. A watched unit gets a copy, whose first use notes what it is for and puts the original back.
//!
//! A `READ` after the end of the file fails without using that table. But every `READ` first notes in its unit whether it has `SIZE=`.
//! So that flag is raised, and looked at too.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use crate::fortran_runtime::{Runtime, UnitRecord};

const UNUSED: u8 = 0;
const READ: u8 = 1;
const OTHERWISE_USED: u8 = 2;

/// The start of the runtime's `stream`.
#[repr(C)]
pub(crate) struct Stream {
    table: *const Table,
}

/// `stream_vtable`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Table {
    read: unsafe extern "C" fn(*mut Stream, *mut c_void, isize) -> isize,
    write: unsafe extern "C" fn(*mut Stream, *const c_void, isize) -> isize,
    seek: unsafe extern "C" fn(*mut Stream, i64, c_int) -> i64,
    tell_to_flush: [usize; 4],
    close: unsafe extern "C" fn(*mut Stream) -> c_int,
    mark_end_of_record: usize,
}

/// It is never freed, since the unit may keep its table.
#[repr(C)]
pub(crate) struct UnitWatch {
    table: Table,
    original: &'static Table,
    first_use: AtomicU8,
    /// Only for a unit that stands after its end. Elsewhere a valid `WRITE` of nothing, or a `POS=`, could lower it.
    size_flag: Option<&'static AtomicU8>,
    runtime: Runtime,
    unit: c_int,
}

impl UnitWatch {
    /// The unit must hold nothing that it has read ahead, as after `FTELL`. `None` if the runtime is not built as expected.
    pub fn set(runtime: Runtime, unit: c_int) -> Option<&'static Self> {
        let refuses_reads = runtime.is_sequential(unit) && runtime.is_after_end(unit);
        // SAFETY: the record is from `calloc` and locked. Its flag is not looked at once the unit has been closed.
        unsafe {
            let copy = |record: *mut UnitRecord| {
                std::slice::from_raw_parts(record.cast::<u8>(), libc::malloc_usable_size(record.cast()))
                    .to_vec()
            };
            let lowered = runtime.with_record(unit, false, copy)?;
            let watch = |record| {
                let raised = copy(record);
                let changes =
                    Vec::from_iter((0..raised.len()).filter(|&at| (lowered[at], raised[at]) == (0, 1)));
                let [flag_offset] = *changes else { return None };
                let stream = (*record).stream;
                let original = &*(*stream).table;
                let watch: &Self = Box::leak(Box::new(Self {
                    table: Table { read, write, seek, close, ..*original },
                    original,
                    first_use: AtomicU8::new(UNUSED),
                    size_flag: refuses_reads
                        .then(|| AtomicU8::from_ptr(record.cast::<u8>().add(flag_offset))),
                    runtime,
                    unit,
                }));
                (*stream).table = std::ptr::from_ref(watch).cast();
                Some(watch)
            };
            runtime.with_record(unit, true, watch)?
        }
    }

    pub fn is_unused(&self) -> bool {
        self.first_use.load(SeqCst) == UNUSED
    }

    pub fn is_tripped(&self) -> bool {
        if self.is_unused() && self.has_statement_begun() {
            // This waits for another thread's statement, which may be a `WRITE`.
            self.runtime.has(self.unit);
            return self.first_use.load(SeqCst) != OTHERWISE_USED;
        }
        self.first_use.load(SeqCst) == READ
    }

    fn has_statement_begun(&self) -> bool {
        self.size_flag.is_some_and(|flag| flag.load(SeqCst) == 0)
    }

    /// Returns the original table.
    ///
    /// # Safety
    /// The stream has the table of a watch, and its unit is locked.
    unsafe fn end(stream: *mut Stream, is_read: fn(&Self) -> bool) -> &'static Table {
        // SAFETY: the table is the first field.
        unsafe {
            let watch = &*(*stream).table.cast::<Self>();
            watch.first_use.store(if is_read(watch) { READ } else { OTHERWISE_USED }, SeqCst);
            (*stream).table = watch.original;
            watch.original
        }
    }
}

unsafe extern "C" fn read(stream: *mut Stream, space: *mut c_void, bytes: isize) -> isize {
    // SAFETY: the runtime has found this function in the stream's table.
    unsafe { (UnitWatch::end(stream, |_| true).read)(stream, space, bytes) }
}

unsafe extern "C" fn write(stream: *mut Stream, data: *const c_void, bytes: isize) -> isize {
    // SAFETY: as in `read`.
    unsafe { (UnitWatch::end(stream, |_| false).write)(stream, data, bytes) }
}

unsafe extern "C" fn seek(stream: *mut Stream, offset: i64, whence: c_int) -> i64 {
    // SAFETY: as in `read`.
    unsafe {
        // Skipping ahead sets no place.
        let table = if whence == libc::SEEK_CUR && offset >= 0 {
            (*(*stream).table.cast::<UnitWatch>()).original
        } else {
            UnitWatch::end(stream, UnitWatch::has_statement_begun)
        };
        (table.seek)(stream, offset, whence)
    }
}

unsafe extern "C" fn close(stream: *mut Stream) -> c_int {
    // SAFETY: as in `read`.
    unsafe { (UnitWatch::end(stream, UnitWatch::has_statement_begun).close)(stream) }
}
