//! The constants that Fortran cannot give as values, such as `MPI_IN_PLACE`, and are known by their addresses.
//!
//! Each is a common block. gfortran hands those on to whoever uses a module that uses MPI's, and such a program would not link
//! without this library if that gave them values. So anything may have a copy, and this library puts itself in the global scope, which
//! libraries that are loaded later search first. That leaves two addresses: this library's own block, and the copy
//! of the program or library that was loaded with it.
//!
//! But a library may also hide its copy, or bind to it. So `-lmpi_fortran` links `blocks.c` into each program and library,
//! and that reports its addresses as it is loaded. Those of one that was linked without it are [looked for](crate::unlinked).
//!
//! That search can fail, and `MPI_IN_PLACE` or `MPI_BOTTOM` would then pass for data. So the modules name these two as variables, of
//! which a library never has a copy. `mpif.h` cannot, and has blocks with pointers to them, which are set as they are found.
//! One that was not found is null. That is C's `MPI_BOTTOM`, and an error wherever `MPI_IN_PLACE` was meant.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{self, null_mut, without_provenance_mut};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use libc::{RTLD_GLOBAL, RTLD_LAZY, RTLD_NOLOAD, dladdr, dlopen};

use crate::handle::Handle;
use crate::list::List;
use crate::{Ref, array, handle, unlinked};

/// C's `MPI_IN_PLACE`.
pub const IN_PLACE: Ref = without_provenance_mut(1);
const BUFFER_AUTOMATIC: Ref = without_provenance_mut(2);
const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

const LIBRARY: &CStr = c"libmpi_fortran.so.1";

/// Where a common block may be.
struct Block {
    name: &'static CStr,
    /// As the dynamic linker has bound its name.
    bound: *const u8,
    own: *const u8,
    private: &'static List<usize>,
}

impl Block {
    #[inline(always)]
    fn is_at(&self, address: Ref) -> bool {
        ptr::addr_eq(self.bound, address)
            || ptr::addr_eq(self.own, address)
            || self.private.find(|&it| it == address.addr()).is_some()
    }
}

/// One private block of each library that has `blocks.c`.
static REPORTED: List<usize> = List::new();

/// Called by `blocks.c`.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_note_block(name: *const c_char, address: Ref) {
    // SAFETY: the name ends in a zero.
    let name = unsafe { CStr::from_ptr(name) };
    if name == mpi_fortran_unweighted_.name && !mpi_fortran_unweighted_.is_at(address) {
        REPORTED.add(address.addr());
    }
    note(name.to_bytes(), address.addr());
}

/// False if no block has this name. A library with a private copy is kept loaded, since data might otherwise come to lie at that address.
pub fn note(name: &[u8], address: usize) -> bool {
    let Some(block) = BLOCKS.iter().find(|block| block.name.to_bytes() == name) else { return false };
    if let Some((_, target)) = POINTERS.iter().find(|(pointer, _)| pointer.name == block.name) {
        // SAFETY: a block of this name is a pointer.
        unsafe { AtomicPtr::from_ptr(ptr::with_exposed_provenance_mut(address)) }
            .store(target.bound.cast_mut(), Relaxed);
    } else if !block.is_at(without_provenance_mut(address)) {
        block.private.add(address);
        // SAFETY: zeroes are a valid `Dl_info`, and nothing is loaded.
        unsafe {
            let mut found: libc::Dl_info = std::mem::zeroed();
            if dladdr(ptr::without_provenance(address), &raw mut found) != 0 {
                dlopen(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
            }
        }
    }
    true
}

pub fn names() -> impl Iterator<Item = &'static CStr> {
    BLOCKS.iter().map(|block| block.name)
}

/// Whether a block has been reported at an address that `is_inside` a library.
pub fn has_reported_blocks(is_inside: impl Fn(usize) -> bool) -> bool {
    REPORTED.find(|&address| is_inside(address)).is_some()
}

/// Linkers warn if a program's copy has another size or is more aligned, as it is for wide vectors. A Rust
/// static cannot be smaller than its alignment, so these are defined in assembly.
macro_rules! common_blocks {
    ($($bytes:literal: $($name:ident)*;)*) => {
        const BLOCKS: &[Block] = &[$($($name,)*)*];
        $($(common_blocks!($name, $bytes);)*)*
    };
    ($name:ident, $bytes:literal) => {
        std::arch::global_asm!(
            ".pushsection .bss",
            ".balign 64",
            concat!(".globl ", stringify!($name), ", own_", stringify!($name)),
            concat!(".hidden own_", stringify!($name)),
            concat!(".type ", stringify!($name), ", %object"),
            concat!(".size ", stringify!($name), ", ", $bytes),
            concat!(stringify!($name), ": own_", stringify!($name), ": .zero ", $bytes),
            ".popsection",
        );
        #[expect(non_upper_case_globals, reason = "named as in Fortran")]
        const $name: Block = {
            unsafe extern "C" {
                #[link_name = stringify!($name)]
                safe static BOUND: u8;
                #[link_name = concat!("own_", stringify!($name))]
                safe static OWN: u8;
            }
            static PRIVATE: List<usize> = List::new();
            let Ok(name) = CStr::from_bytes_with_nul(concat!(stringify!($name), "\0").as_bytes()) else { panic!() };
            Block { name, bound: &raw const BOUND, own: &raw const OWN, private: &PRIVATE }
        };
    };
}

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn on_load() {
        for (pointer, _) in POINTERS {
            for address in [pointer.own, pointer.bound] {
                note(pointer.name.to_bytes(), address.expose_provenance());
            }
        }
        // SAFETY: the name ends in a zero, and nothing is loaded.
        unsafe { dlopen(LIBRARY.as_ptr(), RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL) };
    }
    on_load
};

/// Each with what it points to.
const POINTERS: [(Block, Block); 2] =
    [(mpi_pointer_bottom_, mpi_fortran_bottom_), (mpi_pointer_in_place_, mpi_fortran_in_place_)];

// `blocks.c` has the same names.
common_blocks! {
    8: mpi_pointer_bottom_ mpi_pointer_in_place_;
    4: mpi_fortran_bottom_ mpi_fortran_in_place_ mpi_fortran_buffer_automatic_;
    4: mpi_fortran_unweighted_ mpi_fortran_weights_empty_;
    32: mpi_fortran_status_ignore_ mpi_fortran_statuses_ignore_ mpi_f08_status_ignore_ mpi_f08_statuses_ignore_;
}

pub fn buffer(address: Ref) -> Ref {
    unlinked::examine(address);
    match address {
        _ if mpi_fortran_in_place_.is_at(address) => IN_PLACE,
        _ if mpi_fortran_bottom_.is_at(address) => null_mut(),
        _ if mpi_fortran_buffer_automatic_.is_at(address) => BUFFER_AUTOMATIC,
        _ => address,
    }
}

/// Passes on the address of a buffer, unless it may be an `MPI_BOTTOM` that is not known. Its data would then be far from it.
/// The datatype of a buffer that the call does not use may be any number.
#[inline]
pub fn typed(address: Ref, datatype: c_int, is_used: impl FnOnce() -> bool) -> Ref {
    if handle::is_derived(datatype) {
        unlinked::refuse_old_bottom(address, || {
            is_used().then(|| handle::first_offset(handle::widen(datatype)))
        });
    }
    address
}

/// The same for a buffer of alltoallw, whose places are in bytes.
#[inline]
pub unsafe fn with_types<Count: Copy + Into<i64>, Place: Copy + Into<i64>>(
    address: Ref,
    counts: Ref,
    places: Ref,
    types: &[Handle],
) -> Ref {
    unlinked::refuse_old_bottom(address, || {
        // SAFETY: the caller's contract.
        let (counts, places) = unsafe {
            (array(counts.cast::<Count>(), types.len()), array(places.cast::<Place>(), types.len()))
        };
        let used = (0..types.len()).filter(|&peer| counts[peer].into() > 0);
        used.map(|peer| handle::first_offset(types[peer]).wrapping_add(places[peer].into() as isize)).max()
    });
    address
}

/// Passes on the buffer of a collective that may be in place. C refuses a null one, and this says what may have caused it.
/// With a derived `datatype` it may be `MPI_BOTTOM`.
#[inline]
pub fn explain_null(buffer: Ref, has_data: bool, datatype: c_int, root: Option<c_int>, comm: c_int) -> Ref {
    if buffer.is_null() && has_data && !handle::is_derived(datatype) && handle::allows_in_place(comm, root) {
        eprintln!(
            "shoal: a null buffer was never allocated, or is the MPI_IN_PLACE of a library that has hidden its symbols; {}",
            unlinked::REMEDY
        );
    }
    buffer
}

/// An array of statuses, which would reach beyond a sentinel that was taken for one.
pub fn statuses(address: Ref) -> *mut c_int {
    unlinked::refuse_if_doubtful(address, "MPI_STATUSES_IGNORE");
    status(address)
}

/// A status has the same layout in every language. Programs confuse the two sentinels.
pub fn status(address: Ref) -> *mut c_int {
    unlinked::examine(address);
    let ignored = [
        &mpi_fortran_status_ignore_,
        &mpi_fortran_statuses_ignore_,
        &mpi_f08_status_ignore_,
        &mpi_f08_statuses_ignore_,
    ];
    if ignored.iter().any(|block| block.is_at(address)) { null_mut() } else { address.cast() }
}

pub fn weights(address: Ref) -> *mut c_int {
    unlinked::refuse_if_doubtful(address, "MPI_UNWEIGHTED");
    match address {
        _ if mpi_fortran_unweighted_.is_at(address) => UNWEIGHTED,
        _ if mpi_fortran_weights_empty_.is_at(address) => WEIGHTS_EMPTY,
        _ => address.cast(),
    }
}
