//! Watches gfortran pack arrays for calls that have no interface.
//!
//! Such a call gets only an address. But just before it, the program gives the array's descriptor to libgfortran's
//! `internal_pack`, and if that made a copy, calls `internal_unpack` and frees it. `blocks.c` sends those two here, so this library
//! learns of an address that may be [wrong](crate::section), and of a copy that is freed under a pending request.
//!
//! Other compilers make their copies unseen, for calls with an interface too. But they free them as the call returns, and
//! `mpifort` has the linker send `free` here.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::{mem, ptr};

use crate::handle::Handle;
use crate::section::{self, Section};
use crate::{NamedCall, Ref, read, refuse};

/// No call has more buffers.
const BUFFERS: usize = 3;
const NO_ADDRESSES: [Ref; BUFFERS] = [ptr::null_mut(); BUFFERS];

thread_local! {
    /// The addresses, since the thread's last call, of arrays whose elements are parts of larger ones.
    static DOUBTFUL: Cell<[Ref; BUFFERS]> = const { Cell::new(NO_ADDRESSES) };
    /// The name of its last call, and the buffers that it has kept.
    static KEPT: Cell<(&str, [Ref; BUFFERS])> = const { Cell::new(("", NO_ADDRESSES)) };
}

/// For each thread, the request, window or file that holds those buffers, until a call on any thread has finished with it.
static HOLDERS: Mutex<BTreeMap<usize, Arc<Option<Handle>>>> = Mutex::new(BTreeMap::new());
/// Spares a program whose calls all have interfaces that lock.
static HAS_KEPT: AtomicBool = AtomicBool::new(false);

/// Whether some part of the program packs its arrays unseen.
static IS_BLIND: AtomicBool = AtomicBool::new(false);

/// Called by `blocks.c`.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_unseen_packing() {
    IS_BLIND.store(true, Relaxed);
}

fn holders() -> MutexGuard<'static, BTreeMap<usize, Arc<Option<Handle>>>> {
    HOLDERS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn this_thread() -> usize {
    KEPT.with(|kept| ptr::from_ref(kept).addr())
}

/// A copy that was made for the thread's last call has been unpacked by now.
#[inline]
pub fn begin_call() {
    KEPT.set(("", NO_ADDRESSES));
}

/// For a call without an interface. A buffer that it ignores is given as null.
pub fn check(buffers: &[Ref]) {
    if IS_BLIND.load(Relaxed) {
        refuse(
            "a static libgfortran comes before -lmpi_fortran in the link, so a call without an interface cannot be checked \
             for a temporary copy of a section; name libgfortran last or not at all, or use mpi without only:",
        );
    }
    if DOUBTFUL.replace(NO_ADDRESSES).iter().any(|it| !it.is_null() && buffers.contains(it)) {
        section::refuse_part();
    }
}

/// For such a call that goes on using its buffers.
pub fn keep(call: &'static str, buffers: &[Ref], holder: Option<Handle>) {
    let mut kept = NO_ADDRESSES;
    kept[..buffers.len()].copy_from_slice(buffers);
    KEPT.set((call, kept));
    HAS_KEPT.store(true, Relaxed);
    holders().insert(this_thread(), Arc::new(holder));
}

/// The holders that a call may finish with. They are taken before it, since C may give a freed handle to another thread at once.
pub struct Holders(Vec<Arc<Option<Handle>>>);

impl Holders {
    #[inline]
    pub fn among(handles: &[Handle]) -> Self {
        if !HAS_KEPT.load(Relaxed) {
            return Self(Vec::new());
        }
        Self(holders().values().filter(|it| it.is_some_and(|it| handles.contains(&it))).cloned().collect())
    }

    #[inline]
    pub fn release_all_but(self, pending: &[Handle]) {
        for done in self.0.iter().filter(|it| it.is_some_and(|it| !pending.contains(&it))) {
            holders().retain(|_, holder| !Arc::ptr_eq(holder, done));
        }
    }
}

/// Called by `units.f90`, for each block that a program of another compiler frees.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_free(block: Ref) {
    let (call, kept) = KEPT.get();
    // A call that only notes the address has no holder, and an array may well be deallocated right after that.
    let is_held = || holders().get(&this_thread()).is_some_and(|holder| holder.is_some());
    // But checkpoints go on reading a protected array.
    if !block.is_null() && kept.contains(&block) && (call.starts_with("MPIX_Checkpoint_protect") || is_held())
    {
        let _call = NamedCall::enter(call);
        refuse(
            "its buffer has been freed while the call still needs it, so it is a temporary copy that the compiler has made of \
             an expression, a vector subscript or, without an interface, a section with gaps; pass a variable, and use mpi",
        );
    }
}

/// libgfortran's own function. A static libgfortran has none, since the linker took that of `blocks.c`.
fn original(name: &CStr) -> Ref {
    // SAFETY: the names end in a zero, and nothing is loaded.
    unsafe {
        let versions = [c"libgfortran.so.5", c"libgfortran.so.4", c"libgfortran.so.3"].into_iter();
        let mut loaded = versions.map(|it| libc::dlopen(it.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD));
        loaded.find(|it| !it.is_null()).map_or(ptr::null_mut(), |library| libc::dlsym(library, name.as_ptr()))
    }
}

/// This and the next are for a library that was linked without `blocks.c`.
#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_internal_pack(descriptor: Ref) -> Ref {
    // SAFETY: the caller's contract.
    unsafe { mpi_shoal_pack(descriptor) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_internal_unpack(descriptor: Ref, copy: Ref) {
    // SAFETY: the caller's contract.
    unsafe { mpi_shoal_unpack(descriptor, copy) }
}

/// The array's address if it is contiguous, or else that of a copy which the caller frees.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_pack(descriptor: Ref) -> Ref {
    type Pack = unsafe extern "C" fn(Ref) -> Ref;
    static PACK: LazyLock<Pack> = LazyLock::new(|| {
        // SAFETY: that is its type.
        unsafe { mem::transmute::<Ref, Option<Pack>>(original(c"_gfortran_internal_pack")) }.unwrap_or(pack)
    });
    // SAFETY: the caller's contract.
    let (address, is_part) = unsafe { (PACK(descriptor), section::is_part(descriptor)) };
    if is_part {
        let [last, before, _] = DOUBTFUL.get();
        DOUBTFUL.set([address, last, before]);
    }
    // SAFETY: a descriptor starts with its array's address.
    if address != unsafe { read(descriptor) } {
        // This copy may lie where a buffer did whose request was completed in C.
        KEPT.set(("", NO_ADDRESSES));
    }
    address
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_unpack(descriptor: Ref, copy: Ref) {
    type Unpack = unsafe extern "C" fn(Ref, Ref);
    static UNPACK: LazyLock<Unpack> = LazyLock::new(|| {
        // SAFETY: that is its type.
        unsafe { mem::transmute::<Ref, Option<Unpack>>(original(c"_gfortran_internal_unpack")) }
            .unwrap_or(unpack)
    });
    let (call, kept) = KEPT.get();
    // SAFETY: a descriptor starts with its array's address.
    let is_copy = !copy.is_null() && copy != unsafe { read(descriptor) };
    if is_copy && kept.contains(&copy) && holders().contains_key(&this_thread()) {
        let _call = NamedCall::enter(call);
        refuse(
            "gfortran has passed a temporary copy of a section with gaps to a call that keeps its address and has no \
             interface; use mpi, with this procedure in any list after only:, or pass a contiguous buffer",
        );
    }
    // SAFETY: the caller's contract.
    unsafe { UNPACK(descriptor, copy) }
}

unsafe extern "C" fn pack(descriptor: Ref) -> Ref {
    // SAFETY: the caller's contract. The runs fill the copy.
    unsafe {
        let Some(section) = Section::with_gaps(descriptor) else { return read(descriptor) };
        let copy = libc::malloc(section.bytes());
        if copy.is_null() {
            refuse("there is no memory for a copy of a section");
        }
        pair_runs(&section, copy, |run, copied| copied.copy_from_nonoverlapping(run, section.run_bytes()));
        copy
    }
}

unsafe extern "C" fn unpack(descriptor: Ref, copy: Ref) {
    // SAFETY: the caller's contract. `pack` has made the copy.
    unsafe {
        if let Some(section) = Section::with_gaps(descriptor) {
            pair_runs(&section, copy, |run, copied| {
                run.copy_from_nonoverlapping(copied, section.run_bytes())
            });
        }
    }
}

/// Visits each run, and its place in a contiguous copy.
fn pair_runs(section: &Section, copy: Ref, visit: impl Fn(*mut u8, *mut u8)) {
    let mut copied = copy.cast::<u8>();
    section.for_each_run(|run| {
        visit(run, copied);
        copied = copied.wrapping_add(section.run_bytes());
    });
}
