//! The kind of number that a datatype is made of.

use std::ffi::c_int;

use crate::c;
use crate::handle::{FIRST_MADE, Handle};

/// With its size in bytes. A logical counts as an integer, and a complex number as two reals.
#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Integer(usize),
    Real(usize),
}

impl Number {
    /// None for a mixture, and for single bytes, which may stand for anything.
    #[inline]
    pub fn of(datatype: Handle) -> Option<Self> {
        use c::*;
        Some(match datatype {
            SHORT | UNSIGNED_SHORT | INT16_T | UINT16_T | INTEGER2 | LOGICAL2 => Self::Integer(2),
            INTEGER | INTEGER4 | _2INTEGER | LOGICAL | LOGICAL4 => Self::Integer(4),
            INT | UNSIGNED | _2INT | INT32_T | UINT32_T => Self::Integer(4),
            INTEGER8 | LOGICAL8 | AINT | COUNT | OFFSET | INT64_T | UINT64_T => Self::Integer(8),
            LONG | LONG_LONG | UNSIGNED_LONG | UNSIGNED_LONG_LONG => Self::Integer(8),
            INTEGER16 | LOGICAL16 => Self::Integer(16),
            REAL2 | COMPLEX4 => Self::Real(2),
            REAL | REAL4 | _2REAL | COMPLEX | COMPLEX8 => Self::Real(4),
            FLOAT | C_FLOAT_COMPLEX | CXX_FLOAT_COMPLEX => Self::Real(4),
            DOUBLE_PRECISION | REAL8 | _2DOUBLE_PRECISION | DOUBLE_COMPLEX | COMPLEX16 => Self::Real(8),
            DOUBLE | C_DOUBLE_COMPLEX | CXX_DOUBLE_COMPLEX => Self::Real(8),
            REAL16 | COMPLEX32 | LONG_DOUBLE | C_LONG_DOUBLE_COMPLEX | CXX_LONG_DOUBLE_COMPLEX => {
                Self::Real(16)
            }
            FIRST_MADE.. => return Self::ask(datatype),
            _ => return None,
        })
    }

    /// Asks the C library how it was made. The answer cannot be kept, since C may free the datatype unseen.
    #[cold]
    fn ask(datatype: Handle) -> Option<Self> {
        let (contents, bytes) = (Contents::of(datatype)?, size_bytes(datatype)? as usize);
        match contents.combiner {
            c::COMBINER_F90_INTEGER => Some(Self::Integer(bytes)),
            c::COMBINER_F90_REAL => Some(Self::Real(bytes)),
            c::COMBINER_F90_COMPLEX => Some(Self::Real(bytes / 2)),
            _ => contents
                .datatypes
                .iter()
                .copied()
                .map(Self::of)
                .reduce(|all, next| all.filter(|_| all == next))?,
        }
    }
}

pub fn is_default_real(datatype: Handle) -> bool {
    matches!(datatype, c::REAL | c::_2REAL | c::COMPLEX)
}

/// How much of its size is `MPI_REAL` or its kin.
pub fn default_real_bytes(datatype: Handle) -> Option<i64> {
    if datatype < FIRST_MADE {
        return if is_default_real(datatype) { size_bytes(datatype) } else { Some(0) };
    }
    let contents = Contents::of(datatype)?;
    let share = |(at, &inner): (usize, &Handle)| {
        let copies = match contents.combiner {
            c::COMBINER_STRUCT => contents.counts[1 + at],
            _ => size_bytes(datatype)? / size_bytes(inner)?.max(1),
        };
        Some(copies * default_real_bytes(inner)?)
    };
    contents.datatypes.iter().enumerate().map(share).sum()
}

pub fn size_bytes(datatype: Handle) -> Option<i64> {
    let mut bytes = 0;
    // SAFETY: the output is this function's own.
    (unsafe { c::PMPI_Type_size_c(datatype, &mut bytes) } == c::SUCCESS).then_some(bytes)
}

/// The arguments that a datatype was made with.
pub struct Contents {
    pub combiner: c_int,
    /// Its integers, and then its large counts.
    pub counts: Vec<i64>,
    pub datatypes: Vec<Handle>,
}

impl Contents {
    pub fn of(datatype: Handle) -> Option<Self> {
        let ([integers, addresses, counts, handles], combiner) = envelope(datatype)?;
        let (mut small, mut large) = (vec![0; integers as usize], vec![0; counts as usize]);
        let mut datatypes = vec![c::BYTE; handles as usize];
        // SAFETY: the outputs are this function's own, and have the lengths that C has asked for.
        unsafe {
            c::PMPI_Type_get_contents_c(
                datatype,
                integers,
                addresses,
                counts,
                handles,
                small.as_mut_ptr(),
                vec![0; addresses as usize].as_mut_ptr(),
                large.as_mut_ptr(),
                datatypes.as_mut_ptr(),
            );
        }
        Some(Self { combiner, counts: small.into_iter().map(i64::from).chain(large).collect(), datatypes })
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        let lasting =
            [c::COMBINER_NAMED, c::COMBINER_F90_INTEGER, c::COMBINER_F90_REAL, c::COMBINER_F90_COMPLEX];
        for each in &mut self.datatypes {
            if envelope(*each).is_some_and(|(_, combiner)| !lasting.contains(&combiner)) {
                // SAFETY: C has made this handle for `Contents::of`.
                unsafe { c::PMPI_Type_free(each) };
            }
        }
    }
}

fn envelope(datatype: Handle) -> Option<([i64; 4], c_int)> {
    let (mut lengths, mut combiner) = ([0; 4], 0);
    let [integers, addresses, counts, datatypes] = &mut lengths;
    // SAFETY: the outputs are this function's own.
    let code = unsafe {
        c::PMPI_Type_get_envelope_c(datatype, integers, addresses, counts, datatypes, &mut combiner)
    };
    (code == c::SUCCESS).then_some((lengths, combiner))
}
