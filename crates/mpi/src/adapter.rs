//! What the adapter for MPICH's ABI, in `mpich/`, has to tell this library.

use std::ffi::c_int;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::abi::*;
use crate::error::{Result, fail};

/// The `MPI_BSEND_OVERHEAD` that the program was compiled with.
static BSEND_OVERHEAD_BYTES: AtomicUsize = AtomicUsize::new(BSEND_OVERHEAD as usize);

pub fn set_bsend_overhead(bytes: c_int) -> Result {
    let Ok(bytes) = bytes.try_into() else { fail!(ERR_ARG, "the overhead {bytes} is negative") };
    BSEND_OVERHEAD_BYTES.store(bytes, Relaxed);
    Ok(())
}

pub fn bsend_overhead_bytes() -> usize {
    BSEND_OVERHEAD_BYTES.load(Relaxed)
}
