//! Strings, which Fortran pads with blanks and C ends with a zero.

use std::ffi::{CStr, c_int};
use std::slice;

use crate::{Ref, array, c};

/// No string that a call returns is longer.
const CAPACITY_BYTES: usize = c::MAX_LIBRARY_VERSION_STRING as usize;

/// An info's keys and values lose their leading blanks too.
pub unsafe fn to_c(text: Ref, length: usize, strips_leading: bool) -> Vec<u8> {
    // SAFETY: the caller's contract.
    let text = unsafe { array(text.cast::<u8>(), length) };
    let end = text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1);
    let kept = text[..end].iter().skip_while(|&&byte| strips_leading && byte == b' ');
    kept.copied().chain([0]).collect()
}

/// Room for a result. It has no terminator, so [`from_c`] can tell whether one was given.
pub fn unwritten() -> Vec<u8> {
    vec![b' '; CAPACITY_BYTES]
}

pub unsafe fn from_c(result: &[u8], text: Ref, length: usize) {
    let (Ok(result), 1..) = (CStr::from_bytes_until_nul(result), length) else { return };
    // SAFETY: the caller's contract.
    let text = unsafe { slice::from_raw_parts_mut(text.cast::<u8>(), length) };
    let kept = result.count_bytes().min(length);
    text[..kept].copy_from_slice(&result.to_bytes()[..kept]);
    text[kept..].fill(b' ');
}

/// The `buflen` of `MPI_Info_get_string`, which counts the terminator in C alone.
pub struct Room {
    buflen: *mut c_int,
    with_terminator: c_int,
}

impl Room {
    pub unsafe fn new(buflen: *mut c_int) -> Self {
        // SAFETY: the caller's contract.
        let length = unsafe { *buflen };
        Self { buflen, with_terminator: length.saturating_add(c_int::from(length > 0)) }
    }

    pub fn as_c(&mut self) -> *mut c_int {
        &mut self.with_terminator
    }

    pub unsafe fn finish(self, found: *const c_int) {
        // SAFETY: the caller's contract.
        unsafe {
            if *found != 0 {
                *self.buflen = self.with_terminator - 1;
            }
        }
    }
}
