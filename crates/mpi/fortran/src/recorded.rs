//! Programs whose reals were widened without the plug-in, but whose files record the flag.
//!
//! CMake built them so before there was a plug-in. Their `MPI_REAL` is not [promoted](crate::kinds), and the record does not say
//! which routines have the flag. So only a buffer can show what that datatype means, and a call that has none is refused.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::Handle;
use crate::number::Number;
use crate::object::Object;
use crate::{Ref, c, kinds, refuse, section};

static IS_REAL_WIDE: AtomicBool = AtomicBool::new(false);
static IS_REAL4_WIDE: AtomicBool = AtomicBool::new(false);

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

/// Promotes such a datatype if its buffer has wide reals.
#[inline]
pub unsafe fn promote(datatypes: &mut [Handle], buffer: Ref) {
    for datatype in datatypes {
        // SAFETY: the caller's contract.
        if may_be_wide(*datatype) && unsafe { section::number(buffer) } == Some(Number::Real(8)) {
            *datatype += c::PROMOTED;
        }
    }
}

/// For datatypes that come with no descriptor.
#[inline]
pub fn refuse_unseen(datatypes: &[Handle]) {
    if datatypes.iter().copied().any(may_be_wide) {
        refuse(
            "a file was compiled with -fdefault-real-8 or a like flag but without Shoal's plug-in, so this call cannot tell \
             which size MPI_REAL or its kin mean; compile it again with mpifort, or in a new build folder of CMake's",
        );
    }
}
