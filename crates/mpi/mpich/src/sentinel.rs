//! The constants that are variables in MPICH's ABI, and those that its Fortran knows by their places in common blocks.

use std::ffi::{CStr, c_int};
use std::ops::ControlFlow;
use std::ptr::{null_mut, without_provenance_mut};
use std::sync::RwLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::{Ref, status, value};

/// Aligned as a program's own copy may be.
#[repr(C, align(64))]
struct Block([c_int; 16]);

macro_rules! variables {
    ($($name:ident: $kind:ty = $value:expr;)*) => {$(
        #[unsafe(no_mangle)]
        static mut $name: $kind = $value;
    )*};
}

variables! {
    // MPI_BOTTOM, MPI_IN_PLACE and MPI_STATUS_IGNORE.
    mpipriv1_: Block = Block([0; _]);
    // MPI_STATUSES_IGNORE and MPI_ERRCODES_IGNORE.
    mpipriv2_: Block = Block([0; _]);
    // MPI_ARGVS_NULL and MPI_ARGV_NULL.
    mpiprivc_: Block = Block([0; _]);
    // MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY and MPI_BUFFER_AUTOMATIC.
    mpifcmb5_: Block = Block([0; _]);
    mpifcmb9_: Block = Block([0; _]);
    mpifcmba_: Block = Block([0; _]);

    // These have the standard ABI's values, so that they need no translation.
    MPI_UNWEIGHTED: *mut c_int = UNWEIGHTED;
    MPI_WEIGHTS_EMPTY: *mut c_int = WEIGHTS_EMPTY;
    MPI_T_PVAR_ALL_HANDLES: Ref = without_provenance_mut(1);

    MPI_F_STATUS_IGNORE: *mut c_int = (&raw mut mpipriv1_).cast::<c_int>().wrapping_add(2);
    MPI_F_STATUSES_IGNORE: *mut c_int = (&raw mut mpipriv2_).cast();
    MPI_F08_STATUS_IGNORE: Ref = null_mut();
    MPI_F08_STATUSES_IGNORE: Ref = null_mut();
}

const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

/// The blocks that hold a sentinel which a call can be given.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    Buffers,
    Statuses,
    Unweighted,
    WeightsEmpty,
    Automatic,
}

fn blocks() -> [(Name, &'static CStr, *mut Block); 5] {
    [
        (Name::Buffers, c"mpipriv1_", &raw mut mpipriv1_),
        (Name::Statuses, c"mpipriv2_", &raw mut mpipriv2_),
        (Name::Unweighted, c"mpifcmb5_", &raw mut mpifcmb5_),
        (Name::WeightsEmpty, c"mpifcmb9_", &raw mut mpifcmb9_),
        (Name::Automatic, c"mpifcmba_", &raw mut mpifcmba_),
    ]
}

/// The addresses of the blocks that loaded objects define. One that was linked with `-Bsymbolic`, or loaded before this
/// library, uses its own.
static COPIES: RwLock<Vec<(Name, usize)>> = RwLock::new(Vec::new());
static HAS_COPIES: AtomicBool = AtomicBool::new(false);
/// How often the loader had added or removed an object when those were found.
static FOUND_AT: AtomicU64 = AtomicU64::new(0);

/// Brings [`COPIES`] up to date. It comes before each call's sentinels are read.
#[inline]
pub fn find_copies() {
    let mut changes = 0;
    for_each_object(|object| {
        changes = object.dlpi_adds + object.dlpi_subs;
        ControlFlow::Break(())
    });
    if FOUND_AT.load(Acquire) != changes {
        find_copies_anew(changes);
    }
}

#[cold]
fn find_copies_anew(changes: u64) {
    let mut paths = Vec::new();
    for_each_object(|object| {
        // SAFETY: the loader gives each a name, which ends in a zero.
        paths.push(unsafe { CStr::from_ptr(object.dlpi_name) }.to_owned());
        ControlFlow::Continue(())
    });
    // Another copy may have taken the place of this library's own, which nobody then uses.
    let unused = blocks_of(c"libmpi.so.12");
    let in_use = blocks().map(|(name, _, block)| (name, block.addr()));
    let mut copies: Vec<_> = paths.iter().flat_map(|path| blocks_of(path)).collect();
    copies.retain(|copy| !unused.contains(copy) && !in_use.contains(copy));
    let mut known = COPIES.write().expect("nothing panics with it");
    if FOUND_AT.load(Relaxed) < changes {
        HAS_COPIES.store(!copies.is_empty(), Relaxed);
        *known = copies;
        // Release: pairs with the acquire in `find_copies`.
        FOUND_AT.store(changes, Release);
    }
}

/// A search by an object's handle starts with its own symbols.
fn blocks_of(path: &CStr) -> Vec<(Name, usize)> {
    // SAFETY: the names end in a zero, and nothing is loaded.
    unsafe {
        let (object, mut found) =
            (libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD), Vec::new());
        if !object.is_null() {
            found.extend(
                blocks().map(|(name, symbol, _)| (name, libc::dlsym(object, symbol.as_ptr()).addr())),
            );
            found.retain(|&(_, address)| address != 0);
            libc::dlclose(object);
        }
        // A name that was not found is no error of the program's.
        libc::dlerror();
        found
    }
}

fn for_each_object<F: FnMut(&libc::dl_phdr_info) -> ControlFlow<()>>(mut visit: F) {
    unsafe extern "C" fn each<F: FnMut(&libc::dl_phdr_info) -> ControlFlow<()>>(
        object: *mut libc::dl_phdr_info,
        _: usize,
        visit: Ref,
    ) -> c_int {
        // SAFETY: the loader passes its record, and the pointer that it was given.
        unsafe { (*visit.cast::<F>())(&*object).is_break().into() }
    }
    // SAFETY: `visit` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(each::<F>), (&raw mut visit).cast()) };
}

/// Whether this is the address of a block's integer number `place`.
#[inline]
fn is_in(name: Name, place: usize, address: Ref) -> bool {
    let start = address.addr().wrapping_sub(place * size_of::<c_int>());
    blocks()[name as usize].2.addr() == start
        || HAS_COPIES.load(Relaxed) && COPIES.read().expect("nothing panics with it").contains(&(name, start))
}

#[inline]
pub fn buffer(address: Ref) -> Ref {
    if is_in(Name::Buffers, 0, address) {
        null_mut()
    } else if is_in(Name::Buffers, 1, address) {
        value::IN_PLACE
    } else if is_in(Name::Automatic, 0, address) {
        value::BUFFER_AUTOMATIC
    } else {
        address
    }
}

/// Programs confuse the two sentinels.
#[inline]
pub fn status(address: Ref) -> *mut c_int {
    let is_ignored = is_in(Name::Buffers, 2, address) || is_in(Name::Statuses, 0, address);
    if is_ignored { status::IGNORE } else { address.cast() }
}

#[inline]
pub fn statuses(address: Ref) -> *mut c_int {
    status(address)
}

pub fn weights(address: Ref) -> *mut c_int {
    if is_in(Name::Unweighted, 0, address) {
        UNWEIGHTED
    } else if is_in(Name::WeightsEmpty, 0, address) {
        WEIGHTS_EMPTY
    } else {
        address.cast()
    }
}
