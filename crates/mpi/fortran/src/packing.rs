//! Watches gfortran pack arrays for calls that have no interface.
//!
//! Such a call gets only an address. But just before it, the program gives the array's descriptor to libgfortran's
//! `internal_pack`, and if that made a copy, calls `internal_unpack` and frees it. This library stands in for those two, and so
//! learns of an address that may be [wrong](crate::section), and of a copy that is freed under a pending request.

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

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

/// The thread that has made the last call.
static LAST_CALLER: AtomicUsize = AtomicUsize::new(0);

fn this_thread() -> usize {
    KEPT.with(|kept| ptr::from_ref(kept).addr())
}

/// Any call, on any thread, may complete the request of the one before.
#[inline]
pub fn begin_call() {
    KEPT.set(("", NO_ADDRESSES));
    LAST_CALLER.store(this_thread(), Relaxed);
}

/// For a call without an interface. A buffer that it ignores is given as null.
pub fn check(call: &'static str, buffers: &[Ref], is_nonblocking: bool) {
    if DOUBTFUL.replace(NO_ADDRESSES).iter().any(|it| !it.is_null() && buffers.contains(it)) {
        section::refuse_part();
    }
    if is_nonblocking {
        let mut kept = NO_ADDRESSES;
        kept[..buffers.len()].copy_from_slice(buffers);
        KEPT.set((call, kept));
    }
}

/// libgfortran's own function. A static libgfortran has none, since the linker took this library's.
fn original(name: &CStr) -> Ref {
    // SAFETY: the name ends in a zero.
    unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }
}

/// The array's address if it is contiguous, or else that of a copy which the caller frees.
#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_internal_pack(descriptor: Ref) -> Ref {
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
unsafe extern "C" fn _gfortran_internal_unpack(descriptor: Ref, copy: Ref) {
    type Unpack = unsafe extern "C" fn(Ref, Ref);
    static UNPACK: LazyLock<Unpack> = LazyLock::new(|| {
        // SAFETY: that is its type.
        unsafe { mem::transmute::<Ref, Option<Unpack>>(original(c"_gfortran_internal_unpack")) }
            .unwrap_or(unpack)
    });
    let (call, kept) = KEPT.get();
    let is_kept = !copy.is_null() && kept.contains(&copy) && LAST_CALLER.load(Relaxed) == this_thread();
    // SAFETY: a descriptor starts with its array's address.
    if is_kept && copy != unsafe { read(descriptor) } {
        let _call = NamedCall::enter(call);
        refuse(
            "gfortran has passed a temporary copy of a section with gaps to a nonblocking call that has no \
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
