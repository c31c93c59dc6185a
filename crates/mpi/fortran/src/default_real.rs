//! Which size a [promoted](crate::kinds) `MPI_REAL` has.
//!
//! Under `-fdefault-real-8` some models mean their default reals by it, and others `real(4)`, as it does in MPICH. A buffer shows
//! which. A call that has none takes the size of the process's buffers so far, or 8 bytes before the first. That is a guess, so
//! the job ends as soon as a process has both a guess and a buffer of the other size.

use std::ffi::c_int;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::{self, Handle, PREDEFINED_TYPES};
use crate::number::Number;
use crate::{NamedCall, Ref, c, kinds, section, sentinel};

const NARROW_BUFFER: u8 = 1;
const WIDE_BUFFER: u8 = 2;
const NARROW_GUESS: u8 = 4;
const WIDE_GUESS: u8 = 8;
/// The plug-in has seen `real(4)` in a file whose default reals are wide.
const NARROW_DECLARATION: u8 = 16;
/// A call has moved nothing, but had buffers of `real(4)`. Other ranks most likely use theirs.
const IDLE_NARROW_BUFFER: u8 = 32;

/// Which of those this process has had.
static SEEN: AtomicU8 = AtomicU8::new(0);

fn note(event: u8) {
    if SEEN.load(Relaxed) & event == 0 {
        let seen = SEEN.fetch_or(event, Relaxed) | event;
        let has = |both| seen & both == both;
        let is_in_doubt = has(IDLE_NARROW_BUFFER | WIDE_GUESS) && !has(WIDE_BUFFER);
        if is_in_doubt || has(NARROW_BUFFER | WIDE_GUESS) || has(WIDE_BUFFER | NARROW_GUESS) {
            kinds::refuse_unconfirmed();
        }
    }
}

/// Called by `blocks.c`.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_single_reals() {
    note(NARROW_DECLARATION);
}

/// The datatype with reals of 4 bytes, for a promoted one.
#[inline]
fn narrowed(datatype: Handle) -> Option<Handle> {
    let narrow = datatype.wrapping_sub(c::PROMOTED);
    (!PREDEFINED_TYPES.contains(&datatype) && kinds::widened(narrow).is_some()).then_some(narrow)
}

/// Narrows a promoted datatype if its buffers have reals of 4 bytes. Each comes with whether the call uses it.
#[inline(always)]
pub unsafe fn fit(datatype: &mut Handle, buffers: &[(bool, Ref)]) {
    let Some(narrow) = narrowed(*datatype) else { return };
    // SAFETY: the caller's contract.
    let numbers = buffers.iter().filter_map(|&(is_used, buffer)| unsafe {
        (is_used && section::first(buffer) != sentinel::IN_PLACE).then(|| section::number(buffer))
    });
    // SAFETY: the caller's contract. Even an unused buffer has a descriptor.
    let is_narrow = |&(_, buffer): &(bool, Ref)| unsafe { section::number(buffer) } == Some(Number::Real(4));
    match numbers.reduce(|all, next| all.filter(|_| all == next)) {
        None if buffers.iter().any(is_narrow) => note(IDLE_NARROW_BUFFER),
        Some(Some(Number::Real(4))) => {
            note(NARROW_BUFFER);
            *datatype = narrow;
        }
        Some(Some(Number::Real(8))) => note(WIDE_BUFFER),
        _ => {}
    }
}

/// Narrows a one-sided call's promoted `target`, if the origin's or the result's datatype was `given` as promoted and is `fitted` to 4 bytes.
#[inline]
pub fn follow(target: &mut Handle, given: c_int, fitted: Handle) {
    if narrowed(handle::widen(given)) == Some(fitted) {
        *target = narrowed(*target).unwrap_or(*target);
    }
}

/// For a call that has no buffer, and whose result may depend on the size.
#[inline]
pub fn guess(datatypes: &mut [Handle]) {
    for datatype in datatypes {
        match narrowed(*datatype) {
            Some(narrow) if SEEN.load(Relaxed) & NARROW_BUFFER != 0 => {
                note(NARROW_GUESS);
                *datatype = narrow;
            }
            // A derived datatype is always made of the wide ones.
            _ if kinds::has_promoted(&[*datatype]) => note(WIDE_GUESS),
            _ => {}
        }
    }
}

/// Called by C's `MPI_Type_fromint`, for a number that is no handle of its own. C moves the data unseen, so no later buffer need
/// show a wrong guess. A buffer must have shown the size already, unless the program has no `real(4)` that it could mean.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_resolve_datatype(datatype: Handle) -> Handle {
    let (_call, mut datatypes) = (NamedCall::enter("MPI_Type_f2c: "), [datatype]);
    if narrowed(datatype).is_some() {
        if SEEN.load(Relaxed) & (NARROW_DECLARATION | NARROW_BUFFER | WIDE_BUFFER) == NARROW_DECLARATION {
            kinds::refuse_unconfirmed();
        }
        guess(&mut datatypes);
        kinds::resolve(&mut datatypes);
    }
    datatypes[0]
}
