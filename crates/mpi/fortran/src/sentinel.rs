//! The constants that Fortran cannot give as values, such as `MPI_IN_PLACE`, and are known by their addresses.
//!
//! Each is a common block, which this library defines with a value. For that reason the usual linker gives a shared library
//! that mentions one no copy of its own. Other linkers do, so this library also puts itself in the global scope, which
//! libraries that are loaded later search first. That leaves two addresses: this library's own block, and the copy
//! of the program or library that was loaded with it.
//!
//! But a library may also hide its copy, or bind to it. So `-lmpi_fortran` links `blocks.c` into each program and library,
//! and that reports its addresses as it is loaded.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{self, null_mut, without_provenance_mut};
use std::sync::OnceLock;

use crate::Ref;

/// C's `MPI_IN_PLACE`.
pub const IN_PLACE: Ref = without_provenance_mut(1);
const BUFFER_AUTOMATIC: Ref = without_provenance_mut(2);
const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

const RTLD_LAZY: c_int = 1;
const RTLD_NOLOAD: c_int = 4;
const RTLD_GLOBAL: c_int = 0x100;

unsafe extern "C" {
    fn dlopen(name: *const c_char, flags: c_int) -> *mut c_void;
    /// The first of the four words is the name of the file.
    fn dladdr(address: Ref, found: *mut [*const c_char; 4]) -> c_int;
}

/// Where a common block may be.
struct Block {
    name: &'static str,
    /// As the dynamic linker has bound its name.
    bound: *const u8,
    own: *const u8,
    private: &'static Addresses,
}

impl Block {
    fn is_at(&self, address: Ref) -> bool {
        ptr::addr_eq(self.bound, address)
            || ptr::addr_eq(self.own, address)
            || self.private.contains(address.addr())
    }
}

/// A list that only grows, and is read without a lock. It is nearly always empty.
struct Addresses(OnceLock<Box<(usize, Addresses)>>);

impl Addresses {
    fn contains(&self, address: usize) -> bool {
        self.0.get().is_some_and(|link| link.0 == address || link.1.contains(address))
    }

    fn add(&self, address: usize) {
        let link = self.0.get_or_init(|| Box::new((address, Self(OnceLock::new()))));
        if link.0 != address {
            link.1.add(address);
        }
    }
}

/// Called by `blocks.c`. A library with a private copy is kept loaded, since data might otherwise come to lie at that address.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_note_block(name: *const c_char, address: Ref) {
    // SAFETY: the name ends in a zero.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    if let Some(block) = BLOCKS.iter().find(|block| block.name.as_bytes() == name && !block.is_at(address)) {
        block.private.add(address.addr());
        let mut found = [ptr::null(); 4];
        // SAFETY: `found` has the layout of `Dl_info`, and nothing is loaded.
        unsafe {
            if dladdr(address, &raw mut found) != 0 {
                dlopen(found[0], RTLD_LAZY | RTLD_NOLOAD);
            }
        }
    }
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
            static PRIVATE: Addresses = Addresses(OnceLock::new());
            Block { name: stringify!($name), bound: &raw const BOUND, own: &raw const OWN, private: &PRIVATE }
        };
    };
}

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn join_global_scope() {
        // SAFETY: the name ends in a zero, and nothing is loaded.
        unsafe { dlopen(c"libmpi_fortran.so.1".as_ptr(), RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL) };
    }
    join_global_scope
};

// `blocks.c` has the same names.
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
