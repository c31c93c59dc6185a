//! Programs whose reals were widened without the plug-in, but whose files record the flag.
//!
//! CMake built them so before there was a plug-in. Their `MPI_REAL` is not [promoted](crate::kinds), and the record does not say
//! which routines have the flag. So only a buffer can show what that datatype means, and a call that has none is refused.
//!
//! The like goes for object files of the last release, whose promoted datatypes may mean reals of 4, 8 or 16 bytes.
//! In both, a derived datatype is made with the usual size, and is good for nothing until a buffer has confirmed that.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::{Handle, PREDEFINED_TYPES};
use crate::number::Number;
use crate::object::Object;
use crate::{Ref, c, kinds, refuse, section};

static IS_REAL_WIDE: AtomicBool = AtomicBool::new(false);
static IS_REAL4_WIDE: AtomicBool = AtomicBool::new(false);

/// What the last release added to a promoted datatype.
pub const FORMERLY_PROMOTED: Handle = 0x100;
/// Whether such a datatype has come with a buffer whose reals have 8 bytes, and with one whose reals have 4.
static IS_FORMER_WIDE: AtomicBool = AtomicBool::new(false);
static IS_FORMER_NARROW: AtomicBool = AtomicBool::new(false);
/// Whether any derived datatype has been [assumed narrow](assume_narrow).
static HAS_ASSUMED: AtomicBool = AtomicBool::new(false);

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

/// Gives the parts of a new datatype their usual size, and returns whether that is a guess.
pub fn assume_narrow(datatypes: &mut [Handle]) -> bool {
    let is_guess = datatypes.iter().any(|&it| is_former(it) || may_be_wide(it));
    for datatype in datatypes.iter_mut().filter(|it| is_former(**it)) {
        *datatype -= FORMERLY_PROMOTED;
    }
    HAS_ASSUMED.fetch_or(is_guess, Relaxed);
    is_guess
}

/// Gives such a datatype the size of its buffer's reals.
#[inline(always)]
pub unsafe fn promote(datatypes: &mut [Handle], buffer: Ref) {
    if IS_REAL_WIDE.load(Relaxed) || !datatypes.iter().all(|it| PREDEFINED_TYPES.contains(it)) {
        // SAFETY: the caller's contract.
        unsafe { promote_each(datatypes, buffer) };
    }
}

#[inline(never)]
unsafe fn promote_each(datatypes: &mut [Handle], buffer: Ref) {
    for datatype in datatypes {
        // SAFETY: the caller's contract.
        let has_reals_of = |bytes| unsafe { section::number(buffer) } == Some(Number::Real(bytes));
        if may_be_wide(*datatype) && has_reals_of(8) {
            *datatype += c::PROMOTED;
        } else if is_former(*datatype) && has_reals_of(8) {
            IS_FORMER_WIDE.store(true, Relaxed);
            *datatype += c::PROMOTED - FORMERLY_PROMOTED;
        } else if is_former(*datatype) && has_reals_of(4) {
            IS_FORMER_NARROW.store(true, Relaxed);
            *datatype -= FORMERLY_PROMOTED;
        }
    }
}

/// For datatypes that come with no descriptor.
#[inline]
pub fn refuse_unseen(datatypes: &[Handle]) {
    // A promoted `MPI_DOUBLE_PRECISION` never has 8 bytes.
    let is_double = |it: Handle| kinds::widened(it - FORMERLY_PROMOTED) == Some(it - FORMERLY_PROMOTED);
    let is_shown = || IS_FORMER_WIDE.load(Relaxed) && !IS_FORMER_NARROW.load(Relaxed);
    let is_assumed = |it| HAS_ASSUMED.load(Relaxed) && kinds::is_assumed_narrow(it);
    if datatypes.iter().any(|&it| is_former(it) && (is_double(it) || !is_shown()) || is_assumed(it)) {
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
