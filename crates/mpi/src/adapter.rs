//! What the adapter for MPICH's ABI, in `mpich/`, has to tell this library.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::abi::*;
use crate::error::{Result, fail};

/// The `MPI_BSEND_OVERHEAD` that the program was compiled with.
static BSEND_OVERHEAD_BYTES: AtomicUsize = AtomicUsize::new(BSEND_OVERHEAD as usize);

thread_local! {
    static CONTEXT: Cell<usize> = const { Cell::new(0) };
}

/// The next operation or error handler that this thread makes is called with `context` as one more argument.
pub fn set_context(context: Address) -> Result {
    CONTEXT.set(context.expose() as usize);
    Ok(())
}

/// 0 unless the adapter has just set one. A function that expects no such argument does not notice it.
pub fn take_context() -> usize {
    CONTEXT.take()
}

pub fn set_bsend_overhead(bytes: c_int) -> Result {
    let Ok(bytes) = bytes.try_into() else { fail!(ERR_ARG, "the overhead {bytes} is negative") };
    BSEND_OVERHEAD_BYTES.store(bytes, Relaxed);
    Ok(())
}

pub fn bsend_overhead_bytes() -> usize {
    BSEND_OVERHEAD_BYTES.load(Relaxed)
}
