//! Programs whose reals were widened without the plug-in, but whose files record the flag.
//!
//! CMake built them so before there was a plug-in. Their `MPI_REAL` is not [promoted](crate::kinds), and the record does not say
//! which routines have the flag. So only a buffer can show what that datatype means, and a call that has none is refused.
//!
//! The like goes for object files of the last release, whose promoted datatypes do not say whether reals have 8 bytes or 16.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::Handle;
use crate::number::Number;
use crate::object::Object;
use crate::{Ref, c, kinds, refuse, section};

static IS_REAL_WIDE: AtomicBool = AtomicBool::new(false);
static IS_REAL4_WIDE: AtomicBool = AtomicBool::new(false);

/// What the last release added to a promoted datatype.
pub const FORMERLY_PROMOTED: Handle = 0x100;
/// Whether such a datatype has come with a buffer whose reals have 8 bytes.
static IS_FORMER_SIZE_SHOWN: AtomicBool = AtomicBool::new(false);

/// Called by `blocks.c`, with an address in its program or library.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_flags(address: Ref) {
    let Some(flags) = Object::at(address).and_then(|object| object.file()?.named(c".GCC.command.line"))
    else {
        return;
    };
    let flags = String::from_utf8_lossy(&flags);
    let is_real4_wide = flags.contains(" -freal-4-real-");
    if is_real4_wide || flags.contains(" -fdefault-real-") {
        IS_REAL4_WIDE.fetch_or(is_real4_wide, Relaxed);
        IS_REAL_WIDE.store(true, Relaxed);
        kinds::mpi_shoal_note_unknown_flags();
    }
}

#[inline]
fn may_be_wide(datatype: Handle) -> bool {
    match datatype {
        c::REAL | c::_2REAL | c::COMPLEX => IS_REAL_WIDE.load(Relaxed),
        c::REAL4 | c::COMPLEX8 => IS_REAL4_WIDE.load(Relaxed),
        _ => false,
    }
}

#[inline]
fn is_former(datatype: Handle) -> bool {
    kinds::widened(datatype.wrapping_sub(FORMERLY_PROMOTED)).is_some()
}

/// For `MPI_Pack_size`, which need only give an upper bound. `MPI_Pack` refuses reals of 16 bytes.
pub fn assume_wide(datatype: &mut Handle) {
    if may_be_wide(*datatype) {
        *datatype += c::PROMOTED;
    }
}

/// Promotes such a datatype if its buffer has wide reals.
#[inline]
pub unsafe fn promote(datatypes: &mut [Handle], buffer: Ref) {
    for datatype in datatypes {
        // SAFETY: the caller's contract.
        let is_wide = || unsafe { section::number(buffer) } == Some(Number::Real(8));
        if may_be_wide(*datatype) && is_wide() {
            *datatype += c::PROMOTED;
        } else if is_former(*datatype) && is_wide() {
            IS_FORMER_SIZE_SHOWN.store(true, Relaxed);
        }
    }
}

/// For datatypes that come with no descriptor.
#[inline]
pub fn refuse_unseen(datatypes: &[Handle]) {
    // A promoted `MPI_DOUBLE_PRECISION` never has 8 bytes.
    let is_double = |it: Handle| kinds::widened(it - FORMERLY_PROMOTED) == Some(it - FORMERLY_PROMOTED);
    if datatypes.iter().any(|&it| is_former(it) && (is_double(it) || !IS_FORMER_SIZE_SHOWN.load(Relaxed))) {
        refuse(
            "a file was compiled with an earlier Shoal and -fdefault-real-8 or a like flag, and this call cannot tell \
             which size MPI_REAL or its kin mean; compile it again",
        );
    }
    if datatypes.iter().copied().any(may_be_wide) {
        refuse(
            "a file was compiled with -fdefault-real-8 or a like flag but without Shoal's plug-in, so this call cannot tell \
             which size MPI_REAL or its kin mean; compile it again with mpifort, or in a new build folder of CMake's",
        );
    }
}
