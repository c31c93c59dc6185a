//! The constants that Fortran cannot give as values, such as `MPI_IN_PLACE`, and are known by their addresses.
//!
//! Each is a common block, which this library defines with a value. For that reason the usual linker gives a shared library
//! that mentions one no copy of its own. Other linkers do, so this library also puts itself in the global scope, which
//! libraries that are loaded later search first. That leaves two addresses: this library's own block, and the copy
//! of the program or library that was loaded with it.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::{self, null_mut, without_provenance_mut};

use crate::Ref;

/// C's `MPI_IN_PLACE`.
pub const IN_PLACE: Ref = without_provenance_mut(1);
const BUFFER_AUTOMATIC: Ref = without_provenance_mut(2);
const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

/// Where a common block may be.
struct Block {
    /// As the dynamic linker has bound its name.
    bound: *const u8,
    own: *const u8,
}

impl Block {
    fn is_at(&self, address: Ref) -> bool {
        ptr::addr_eq(self.bound, address) || ptr::addr_eq(self.own, address)
    }
}

/// Linkers warn if a program's copy has another size or is more aligned, as it is for wide vectors. A Rust
/// static cannot be smaller than its alignment, so these are defined in assembly.
macro_rules! common_blocks {
    ($($bytes:literal: $($name:ident)*;)*) => {$($(
        std::arch::global_asm!(
            ".pushsection .data",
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
            Block { bound: &raw const BOUND, own: &raw const OWN }
        };
    )*)*};
}

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    unsafe extern "C" {
        fn dlopen(name: *const c_char, flags: c_int) -> *mut c_void;
    }
    extern "C" fn join_global_scope() {
        const RTLD_LAZY: c_int = 1;
        const RTLD_NOLOAD: c_int = 4;
        const RTLD_GLOBAL: c_int = 0x100;
        // SAFETY: the name ends in a zero, and nothing is loaded.
        unsafe { dlopen(c"libmpi_fortran.so".as_ptr(), RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL) };
    }
    join_global_scope
};

common_blocks! {
    4: mpi_fortran_bottom_ mpi_fortran_in_place_ mpi_fortran_buffer_automatic_;
    4: mpi_fortran_unweighted_ mpi_fortran_weights_empty_;
    32: mpi_fortran_status_ignore_ mpi_fortran_statuses_ignore_ mpi_f08_status_ignore_ mpi_f08_statuses_ignore_;
}

pub fn buffer(address: Ref) -> Ref {
    match address {
        _ if mpi_fortran_in_place_.is_at(address) => IN_PLACE,
        _ if mpi_fortran_bottom_.is_at(address) => null_mut(),
        _ if mpi_fortran_buffer_automatic_.is_at(address) => BUFFER_AUTOMATIC,
        _ => address,
    }
}

/// A status, or an array of them, has the same layout in every language. Programs confuse the two sentinels.
pub fn status(address: Ref) -> *mut c_int {
    let ignored = [
        &mpi_fortran_status_ignore_,
        &mpi_fortran_statuses_ignore_,
        &mpi_f08_status_ignore_,
        &mpi_f08_statuses_ignore_,
    ];
    if ignored.iter().any(|block| block.is_at(address)) { null_mut() } else { address.cast() }
}

pub fn weights(address: Ref) -> *mut c_int {
    match address {
        _ if mpi_fortran_unweighted_.is_at(address) => UNWEIGHTED,
        _ if mpi_fortran_weights_empty_.is_at(address) => WEIGHTS_EMPTY,
        _ => address.cast(),
    }
}
