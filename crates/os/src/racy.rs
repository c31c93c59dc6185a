//! Touching bytes that others may be writing.
//!
//! The compiler takes plain memory to stand still while it looks. A [`Region`](crate::Region)'s bytes need not, since
//! other handles and other processes reach them. So they are touched only by atomics, by volatile accesses, by the kernel, and by
//! routines that are called as foreign code is: through a pointer that the compiler cannot see through. No such routine lets the
//! bytes decide an address or a length, and each takes any bytes. A race then tears values and does nothing else.

use std::ffi::c_void;

/// A caller's word that it orders its uses of [`Region`](crate::Region)s. Code that may not say `unsafe` asks for this
/// before it takes or hands out any.
pub struct RaceFreedom(());

impl RaceFreedom {
    /// # Safety
    /// No thread may write a region's bytes while another reads or writes them. Work that is pending on a region counts
    /// as another thread's.
    pub unsafe fn assume() -> Self {
        Self(())
    }
}

/// The same function pointer, of which the compiler knows nothing.
#[inline(always)]
pub(crate) fn opaque<F: Copy>(routine: F) -> F {
    // SAFETY: it reads a local variable.
    unsafe { (&raw const routine).read_volatile() }
}

/// Copies between ranges that may overlap.
///
/// # Safety
/// `from` must be valid for reads of `bytes`, and `to` for writes.
#[inline(always)]
pub(crate) unsafe fn copy(from: *const u8, to: *mut u8, bytes: usize) {
    type Memmove = unsafe extern "C" fn(*mut c_void, *const c_void, usize) -> *mut c_void;
    #[repr(C, packed)]
    struct Word(u64);

    // One double is the commonest size of all, and a call would cost it ten times the copy.
    if bytes == size_of::<Word>() {
        // SAFETY: the caller's promise. A `Word` needs no alignment.
        return unsafe { to.cast::<Word>().write_volatile(from.cast::<Word>().read_volatile()) };
    }
    // SAFETY: the caller's promise.
    unsafe { opaque::<Memmove>(libc::memmove)(to.cast(), from.cast(), bytes) };
}
