//! Keeps a datatype from describing numbers of another size, as `MPI_REAL` would under `-fdefault-real-8`.
//!
//! Under that flag `MPI_REAL` is a handle of its own, which is called promoted here, and has 8 bytes. But some programs mean
//! `real(4)` by it, so a call that moves data needs a buffer that confirms the size, or that [narrows](crate::default_real) the handle.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{PoisonError, RwLock};

use crate::handle::{self, FIRST_MADE, Handle, PREDEFINED_TYPES};
use crate::number::{self, Number};
use crate::{Ref, c, recorded, refuse, section, sentinel};

/// What a datatype is made of.
#[derive(Clone, Copy, Default)]
pub struct Parts {
    /// None unless they are all one kind of number.
    number: Option<Number>,
    has_promoted: bool,
    /// Whether one is `MPI_REAL` or its kin, and not promoted.
    has_default_real: bool,
    /// Whether one was [assumed narrow](recorded::assume_narrow), and no buffer has confirmed that.
    is_assumed_narrow: bool,
}

/// The datatypes that Fortran has made.
static DERIVED: RwLock<BTreeMap<Handle, Parts>> = RwLock::new(BTreeMap::new());

/// Whether some file has used a module without the plug-in. Its `MPI_REAL` has 4 bytes, whatever its reals have.
static ARE_FLAGS_UNKNOWN: AtomicBool = AtomicBool::new(false);

/// Called by `blocks.c`.
#[unsafe(no_mangle)]
pub extern "C" fn mpi_shoal_note_unknown_flags() {
    ARE_FLAGS_UNKNOWN.store(true, Relaxed);
}

impl Parts {
    /// For a datatype that is made of these.
    pub fn of(datatypes: &mut [Handle]) -> Self {
        let is_guess = recorded::assume_narrow(datatypes);
        let join = |all: Self, next: Self| Self {
            number: all.number.filter(|_| all.number == next.number),
            has_promoted: all.has_promoted || next.has_promoted,
            has_default_real: all.has_default_real || next.has_default_real,
            is_assumed_narrow: all.is_assumed_narrow || next.is_assumed_narrow,
        };
        let all = datatypes.iter().copied().map(parts).reduce(join).unwrap_or_default();
        Self { is_assumed_narrow: all.is_assumed_narrow || is_guess, ..all }
    }

    pub fn remember(self, datatype: Handle) {
        DERIVED.write().unwrap_or_else(PoisonError::into_inner).insert(datatype, self);
    }
}

pub fn forget(datatype: Handle) {
    DERIVED.write().unwrap_or_else(PoisonError::into_inner).remove(&datatype);
}

fn remembered(datatype: Handle) -> Option<Parts> {
    (datatype >= FIRST_MADE)
        .then(|| DERIVED.read().unwrap_or_else(PoisonError::into_inner).get(&datatype).copied())?
}

pub fn is_assumed_narrow(datatype: Handle) -> bool {
    remembered(datatype).is_some_and(|it| it.is_assumed_narrow)
}

fn parts(datatype: Handle) -> Parts {
    if let Some(parts) = remembered(datatype) {
        return parts;
    }
    let wide = meaning(datatype);
    Parts {
        number: Number::of(wide.unwrap_or(datatype)),
        has_promoted: wide.is_some(),
        has_default_real: number::is_default_real(datatype),
        is_assumed_narrow: false,
    }
}

/// The datatype with reals of 8 bytes for one that a flag can widen.
#[inline]
pub fn widened(datatype: Handle) -> Option<Handle> {
    match datatype {
        c::REAL | c::REAL4 | c::DOUBLE_PRECISION => Some(c::DOUBLE_PRECISION),
        c::COMPLEX | c::COMPLEX8 | c::DOUBLE_COMPLEX => Some(c::DOUBLE_COMPLEX),
        c::_2REAL | c::_2DOUBLE_PRECISION => Some(c::_2DOUBLE_PRECISION),
        _ => None,
    }
}

/// C's datatype for a promoted one. `generate/constants.rs` has the values.
#[inline]
fn meaning(datatype: Handle) -> Option<Handle> {
    if PREDEFINED_TYPES.contains(&datatype) { None } else { meaning_of_other(datatype) }
}

fn meaning_of_other(datatype: Handle) -> Option<Handle> {
    let wide = |offset| widened(datatype.wrapping_sub(offset));
    if wide(handle::widen(c::TOO_WIDE)).is_some() {
        refuse(
            "a flag has widened reals beyond 8 bytes, and the library cannot tell which size MPI_REAL, MPI_DOUBLE_PRECISION \
             or their kin then mean; name the size, as in MPI_REAL8 or MPI_REAL16, or add -fdefault-double-8",
        );
    }
    wide(c::PROMOTED).or(wide(recorded::FORMERLY_PROMOTED))
}

/// Turns promoted datatypes into C's.
#[inline]
pub fn resolve(datatypes: &mut [Handle]) {
    for datatype in datatypes {
        *datatype = meaning(*datatype).unwrap_or(*datatype);
    }
}

#[cold]
pub fn refuse_unconfirmed() -> ! {
    refuse(
        "-fdefault-real-8 or a like flag has widened REAL, and this call cannot tell which size MPI_REAL \
         or its kin mean, here or in a derived datatype; name the size, as in MPI_REAL8 or MPI_REAL4",
    )
}

pub fn has_promoted(datatypes: &[Handle]) -> bool {
    datatypes
        .iter()
        .any(|&it| meaning(it).is_some() || remembered(it).is_some_and(|parts| parts.has_promoted))
}

/// For a call that moves data which it cannot see.
pub fn refuse_promoted(datatypes: &[Handle]) {
    if has_promoted(datatypes) {
        refuse_unconfirmed();
    }
}

/// For the datatype of a buffer whose counterpart, in a file or a window, has a promoted one.
pub fn confirm_wide(datatype: Handle) {
    if parts(datatype).number != Some(Number::Real(8)) {
        refuse(
            "-fdefault-real-8 or a like flag has widened REAL, and this call cannot tell which size MPI_REAL or its kin \
             mean in the file's view or the target's datatype; name the size there, as in MPI_REAL8 or MPI_REAL4",
        );
    }
}

/// Ends the job if a buffer that the call uses has numbers of another size than its datatype, or may have.
#[inline(always)]
pub unsafe fn check(datatype: Handle, buffer: Ref, count: Option<i64>) {
    // SAFETY: the caller's contract.
    unsafe {
        let held = section::number(buffer);
        if !(PREDEFINED_TYPES.contains(&datatype) && held.is_some() && held == Number::of(datatype)) {
            check_unlike(datatype, buffer, count);
        }
    }
}

/// For all but a predefined datatype of the buffer's own numbers.
#[inline(never)]
unsafe fn check_unlike(datatype: Handle, buffer: Ref, count: Option<i64>) {
    // SAFETY: the caller's contract.
    unsafe {
        if section::first(buffer) == sentinel::IN_PLACE {
            return;
        }
        let (held, described) = (section::number(buffer), parts(datatype));
        let is_alike = held.is_some() && held == described.number;
        if described.is_assumed_narrow {
            if !(is_alike || held.is_none() && fills(section::array_bytes(buffer), count, datatype)) {
                refuse_unconfirmed();
            }
            Parts { is_assumed_narrow: false, ..described }.remember(datatype);
        }
        if is_alike {
            return;
        }
        // A derived type does not show its reals. That wide ones would fill it proves nothing, since half of it may be meant.
        if described.has_promoted {
            refuse_unconfirmed();
        }
        let is_confirmed = || {
            let element_bytes = Some(section::element_bytes(buffer));
            held.is_none()
                && (fills(section::array_bytes(buffer), count, datatype)
                    || datatype >= FIRST_MADE && fills(element_bytes, Some(1), datatype)
                    || section::is_scalar(buffer) && fills(element_bytes, count, datatype))
        };
        let may_be_wide = described.has_default_real && ARE_FLAGS_UNKNOWN.load(Relaxed);
        if may_be_wide
            && section::has_derived_type(buffer)
            && !is_confirmed()
            && has_room_for_wide_reals(section::element_bytes(buffer), datatype)
        {
            refuse(
                "a file was compiled without mpifort's flags, so this call cannot tell which size MPI_REAL should have \
                 in a derived type that it does not fill; compile with mpifort, or name the size, as in MPI_REAL4 or MPI_REAL8",
            );
        }
        let (held, named) = match (held, described.number) {
            (Some(Number::Integer(held)), Some(Number::Integer(named))) if held > named => (held, named),
            (Some(Number::Real(held)), Some(Number::Real(named))) => (held, named),
            _ => return,
        };
        // Old programs pass data of any type through a dummy such as `real buf(*)`, or count a wide number as two.
        let is_untyped = held < named && section::has_assumed_size(buffer);
        // If a flag may have widened the reals unseen, twice the section may be meant.
        let is_filled =
            fills(section::array_bytes(buffer), count, datatype) && !(may_be_wide && held > named);
        if !is_untyped && !is_filled && starts_in(buffer, datatype) {
            refuse(&format!(
                "a buffer has numbers of {held} bytes, but its datatype has numbers of {named}, as -fdefault-real-8 or \
                 -fdefault-integer-8 may cause; name a datatype of the buffer's size, such as MPI_REAL8 or MPI_INTEGER8"
            ));
        }
    }
}

/// Whether the call names just so many bytes.
fn fills(whole_bytes: Option<i64>, count: Option<i64>, datatype: Handle) -> bool {
    let (Some(count), Some(whole_bytes)) = (count, whole_bytes) else { return false };
    let bytes = number::size_bytes(meaning(datatype).unwrap_or(datatype));
    bytes.and_then(|bytes| count.checked_mul(bytes)) == Some(whole_bytes)
}

/// Whether a derived type of this size could be what the datatype describes, were its default reals of 8 bytes.
fn has_room_for_wide_reals(element_bytes: i64, datatype: Handle) -> bool {
    let (mut lower_bound, mut extent) = (0, i64::MAX);
    // SAFETY: the outputs are this function's own.
    unsafe { c::PMPI_Type_get_extent_c(datatype, &mut lower_bound, &mut extent) };
    let widened_bytes = || Some(number::size_bytes(datatype)? + number::default_real_bytes(datatype)?);
    element_bytes % 8 == 0
        && (extent != element_bytes || widened_bytes().is_none_or(|it| it <= element_bytes))
}

/// False if the variable is only the origin of the datatype's displacements.
unsafe fn starts_in(buffer: Ref, datatype: Handle) -> bool {
    // SAFETY: the caller's contract.
    let bytes = unsafe {
        if section::is_scalar(buffer) {
            Some(section::element_bytes(buffer))
        } else {
            section::array_bytes(buffer)
        }
    };
    (0..bytes.unwrap_or(i64::MAX)).contains(&(handle::first_offset(datatype) as i64))
}
