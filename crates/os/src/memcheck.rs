//! Keeps valgrind's memcheck from reporting what is right. Nothing here declares any data to be set.

use std::sync::{Mutex, PoisonError};

/// Call this before AES-GCM. Its assembly for AVX begins with whatever three registers hold, and cancels that by an exclusive or.
/// If they have last copied a struct's padding, memcheck takes the whole MAC for unset. See journal/valgrind.md.
#[inline(always)]
pub fn clear_scratch_vectors() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it changes only the registers that it names.
    unsafe {
        std::arch::asm!(
            "xorps xmm0, xmm0", "xorps xmm1, xmm1", "xorps xmm2, xmm2",
            out("xmm0") _, out("xmm1") _, out("xmm2") _,
            options(nostack, preserves_flags)
        );
    }
}

/// Allocates memory for good, for the kernel or the C library to use. Its address is kept, or it would count as a leak.
pub fn lasting_bytes(bytes: usize) -> *mut u8 {
    static BLOCKS: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    let block = Box::leak(Box::<[u8]>::new_uninit_slice(bytes)).as_mut_ptr();
    BLOCKS.lock().unwrap_or_else(PoisonError::into_inner).push(block.expose_provenance());
    block.cast()
}

/// Makes a system call that valgrind wrongly takes for an access to memory.
pub fn unreported<T>(call: impl FnOnce() -> T) -> T {
    change_silence(1);
    let result = call();
    change_silence(-1);
    result
}

/// valgrind's client request `CHANGE_ERR_DISABLEMENT`, for this thread.
fn change_silence(change: isize) {
    let request = [0x1801, change, 0, 0, 0, 0];
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the rotations add up to two whole turns, so without valgrind nothing happens. With it, the request is read.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") &raw const request, inout("rdx") 0_usize => _,
            options(nostack)
        );
    }
    let _ = request;
}
