//! Keeps a datatype from describing numbers of another size, as `MPI_REAL` would under `-fdefault-real-8`.
//!
//! Under that flag some programs mean `real` by `MPI_REAL`, and others `real(4)`. So it becomes a handle of its own, which is called
//! promoted here. A buffer's descriptor says which is meant. A call that has none is refused, unless a later buffer can confirm a guess.
//!
//! A module may have been used with flags that nothing shows. So every datatype is also held against its buffers.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{PoisonError, RwLock};

use crate::handle::{FIRST_MADE, Handle};
use crate::object::Object;
use crate::{Ref, c, refuse, section, sentinel};

/// With its size in bytes. A logical counts as an integer, and a complex number as two reals.
#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Integer(usize),
    Real(usize),
}

/// What a datatype is made of.
#[derive(Clone, Copy, Default)]
pub struct Parts {
    /// None unless they are all one kind of number.
    number: Option<Number>,
    /// Whether one was promoted, and was taken to have its usual size.
    is_guessed: bool,
}

/// The datatypes that Fortran has made.
static DERIVED: RwLock<BTreeMap<Handle, Parts>> = RwLock::new(BTreeMap::new());

/// Whether any part of the program has recorded a flag that widens `real`, and one that widens `real(4)`.
static IS_REAL_WIDE: AtomicBool = AtomicBool::new(false);
static IS_REAL4_WIDE: AtomicBool = AtomicBool::new(false);

/// What promoted datatypes have been used for so far: a set of the next three bits.
static USES: AtomicU8 = AtomicU8::new(0);
const NARROW_BUFFER: u8 = 1;
const WIDE_BUFFER: u8 = 2;
const COUNTING: u8 = 4;

impl Parts {
    /// For a new datatype. A promoted part gets its usual size, and `fit` later demands a buffer that confirms it.
    pub fn of(datatypes: &mut [Handle]) -> Self {
        let each = datatypes.iter_mut().map(|datatype| match meanings(*datatype) {
            Some([narrow, _]) => {
                *datatype = narrow;
                Self { is_guessed: true, ..parts(narrow) }
            }
            None => parts(*datatype),
        });
        let join = |all: Self, next: Self| Self {
            number: all.number.filter(|_| all.number == next.number),
            is_guessed: all.is_guessed || next.is_guessed,
        };
        each.reduce(join).unwrap_or_default()
    }

    pub fn remember(self, datatype: Handle) {
        DERIVED.write().unwrap_or_else(PoisonError::into_inner).insert(datatype, self);
    }
}

pub fn forget(datatype: Handle) {
    DERIVED.write().unwrap_or_else(PoisonError::into_inner).remove(&datatype);
}

fn parts(datatype: Handle) -> Parts {
    let number = match datatype {
        c::INTEGER | c::INTEGER4 | c::_2INTEGER | c::LOGICAL => Some(Number::Integer(4)),
        c::REAL | c::REAL4 | c::_2REAL | c::COMPLEX | c::COMPLEX8 => Some(Number::Real(4)),
        c::DOUBLE_PRECISION | c::REAL8 | c::_2DOUBLE_PRECISION | c::DOUBLE_COMPLEX | c::COMPLEX16 => {
            Some(Number::Real(8))
        }
        FIRST_MADE.. => {
            let derived = DERIVED.read().unwrap_or_else(PoisonError::into_inner);
            return derived.get(&datatype).copied().unwrap_or_default();
        }
        _ => None,
    };
    Parts { number, is_guessed: false }
}

/// The narrow and the wide datatype that a promoted one may mean.
fn meanings(datatype: Handle) -> Option<[Handle; 2]> {
    let narrow = datatype.wrapping_sub(c::PROMOTED);
    let wide = match narrow {
        c::REAL | c::REAL4 | c::DOUBLE_PRECISION => c::DOUBLE_PRECISION,
        c::COMPLEX | c::COMPLEX8 | c::DOUBLE_COMPLEX => c::DOUBLE_COMPLEX,
        c::_2REAL | c::_2DOUBLE_PRECISION => c::_2DOUBLE_PRECISION,
        _ => return None,
    };
    Some([narrow, wide])
}

/// Called by `blocks.c`, with an address in its program or library. CMake drops the flags by which gfortran would pick
/// modules with promoted datatypes, but keeps `-frecord-gcc-switches`.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_flags(address: Ref) {
    let Some(flags) = Object::at(address).and_then(|object| object.file()?.named(c".GCC.command.line"))
    else {
        return;
    };
    let flags = String::from_utf8_lossy(&flags);
    let is_real4_wide = flags.contains(" -freal-4-real-");
    IS_REAL4_WIDE.fetch_or(is_real4_wide, Relaxed);
    IS_REAL_WIDE.fetch_or(is_real4_wide || flags.contains(" -fdefault-real-"), Relaxed);
}

/// Promotes those that a recorded flag may have widened.
#[inline]
pub fn promote(datatypes: &mut [Handle]) {
    for datatype in datatypes {
        match *datatype {
            c::REAL | c::_2REAL | c::COMPLEX if IS_REAL_WIDE.load(Relaxed) => *datatype += c::PROMOTED,
            c::REAL4 | c::COMPLEX8 if IS_REAL4_WIDE.load(Relaxed) => *datatype += c::PROMOTED,
            _ => {}
        }
    }
}

#[cold]
fn refuse_unknown_size() -> ! {
    refuse(
        "-fdefault-real-8 or a like flag has widened REAL, and this call cannot tell which size MPI_REAL, \
         MPI_DOUBLE_PRECISION or their kin mean, here or in a derived datatype; name the size, as in MPI_REAL8 or MPI_REAL4",
    )
}

pub fn refuse_promoted(datatype: Handle) {
    if meanings(datatype).is_some() {
        refuse_unknown_size();
    }
}

/// For a call that moves data which it cannot see.
pub fn refuse_unsure(datatypes: &[Handle]) {
    if datatypes.iter().any(|&datatype| meanings(datatype).is_some() || parts(datatype).is_guessed) {
        refuse_unknown_size();
    }
}

/// For a call that need only give an upper bound.
pub fn widen(datatype: &mut Handle) {
    if let Some([_, wide]) = meanings(*datatype) {
        *datatype = wide;
    }
}

/// For a call that counts a message's elements. That is right if all buffers, earlier and later, agree on the size.
pub fn fit_to_past_buffers(datatype: &mut Handle) {
    let Some([narrow, wide]) = meanings(*datatype) else { return };
    let (meant, size) =
        if USES.load(Relaxed) & WIDE_BUFFER == 0 { (narrow, NARROW_BUFFER) } else { (wide, WIDE_BUFFER) };
    note_uses(size | COUNTING);
    *datatype = meant;
}

fn note_uses(uses: u8) {
    if USES.fetch_or(uses, Relaxed) | uses == NARROW_BUFFER | WIDE_BUFFER | COUNTING {
        refuse_unknown_size();
    }
}

/// Gives a promoted datatype the size of its buffers' reals. Ends the job if a buffer has numbers of another size.
/// Each buffer comes with whether the call uses it.
#[inline(never)]
pub unsafe fn fit(datatype: &mut Handle, buffers: &[(Ref, bool)], count: Option<i64>) {
    // SAFETY: the caller's contract.
    unsafe {
        let has_data =
            |&(buffer, is_used): &(Ref, bool)| is_used && section::first(buffer) != sentinel::IN_PLACE;
        let mut described = parts(*datatype);
        if let Some([narrow, wide]) = meanings(*datatype) {
            let used = buffers.iter().copied().find(has_data);
            let (buffer, _) = used.unwrap_or(buffers[buffers.len() - 1]);
            let is_wide = section::number(buffer) == Some(Number::Real(8)) && !covers(buffer, count, narrow);
            if used.is_some() {
                note_uses(if is_wide { WIDE_BUFFER } else { NARROW_BUFFER });
            }
            *datatype = if is_wide { wide } else { narrow };
            described = Parts { is_guessed: !is_wide, ..parts(*datatype) };
        }
        for each @ &(buffer, _) in buffers {
            let held = section::number(buffer);
            if (held.is_some() && held == described.number) || !has_data(each) {
                continue;
            }
            // A derived type does not show its reals, but they are narrow if they fill the array.
            if described.is_guessed && (held.is_some() || !covers(buffer, count, *datatype)) {
                refuse_unknown_size();
            }
            let (held, named) = match (held, described.number) {
                (Some(Number::Integer(held)), Some(Number::Integer(named))) if held > named => (held, named),
                (Some(Number::Real(held)), Some(Number::Real(named))) => (held, named),
                _ => continue,
            };
            // Old programs pass data of any type through a dummy such as `real buf(*)`, or count a wide number as two.
            let is_untyped = held < named && section::has_assumed_size(buffer);
            if !is_untyped && !covers(buffer, count, *datatype) {
                refuse(&format!(
                    "a buffer has numbers of {held} bytes, but its datatype has numbers of {named}, as -fdefault-real-8 or \
                     -fdefault-integer-8 may cause; name a datatype of the buffer's size, such as MPI_REAL8 or MPI_INTEGER8"
                ));
            }
        }
    }
}

/// Whether the buffer is an array of just as many bytes as the call names.
unsafe fn covers(buffer: Ref, count: Option<i64>, datatype: Handle) -> bool {
    let mut bytes = 0;
    // SAFETY: the caller's contract, and the output is this function's own.
    unsafe {
        let (Some(count), Some(whole_bytes)) = (count, section::array_bytes(buffer)) else { return false };
        c::PMPI_Type_size_c(datatype, &mut bytes) == c::SUCCESS
            && count.checked_mul(bytes) == Some(whole_bytes)
    }
}
