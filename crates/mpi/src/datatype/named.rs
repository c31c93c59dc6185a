//! The predefined datatypes, and the calls that pick one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_char, c_int};
use std::sync::{Arc, Mutex, OnceLock};

use shoal::datatype::{Encoding, Scalar, Typemap};
use shoal_os::Element;

use super::{Contents, DERIVED, Definition, Derived};
use crate::abi::*;
use crate::annotation::Annotations;
use crate::error::{Result, fail};
use crate::guard::lock;
use crate::handle::Handle;

const _: () = assert!(size_of::<std::ffi::c_long>() == 8, "the sizes below are those of LP64");

/// MPI-1's markers, which only Fortran still names. The ABI leaves these two numbers unused.
const MARKERS: [usize; 2] = [0x204, 0x205];
/// MPICH's `MPIX_C_FLOAT16`, in a number that the ABI leaves unused. A program that knows only it or `MPI_REAL2` must not get the other back.
pub const FLOAT16: usize = 0x24a;
/// The ABI's range for named datatypes, from `MPI_DATATYPE_NULL` on.
const HANDLES: usize = 0x100;

const IS_X87: bool = cfg!(target_arch = "x86_64");
const LONG_DOUBLE_ENCODING: Encoding = if IS_X87 { Encoding::Extended } else { Encoding::Same };

#[derive(Clone, Copy)]
pub enum Named {
    Basic(Scalar, Option<Element>),
    /// A value and its index.
    Pair(Datatype, Datatype, Element),
    Marker {
        upper: bool,
    },
}

#[inline(always)]
pub fn get(datatype: Datatype) -> Option<Named> {
    use Element::*;
    let basic =
        |words, word_bytes, encoding, element| Named::Basic(Scalar { words, word_bytes, encoding }, element);
    let opaque = |words, word_bytes| basic(words, word_bytes, Encoding::Same, None);
    let number = |bytes, element| basic(1, bytes, Encoding::Same, Some(element));
    let complex = |word_bytes, element| basic(2, word_bytes, Encoding::Same, Some(element));
    Some(match datatype {
        // The standard does not reduce MPI_CHAR, but programs do, and other libraries let them.
        CHAR if c_char::MIN == 0 => number(1, U8),
        CHAR | SIGNED_CHAR | INT8_T | INTEGER1 => number(1, I8),
        SHORT | INT16_T | INTEGER2 => number(2, I16),
        INT | INT32_T | INTEGER | INTEGER4 => number(4, I32),
        LONG => basic(1, 8, Encoding::SignedHalf, Some(I64)),
        LONG_LONG | INT64_T | INTEGER8 | AINT | COUNT | OFFSET => number(8, I64),
        UNSIGNED_CHAR | UINT8_T => number(1, U8),
        BYTE => number(1, Byte),
        INTEGER16 => number(16, I128),
        UNSIGNED_SHORT | UINT16_T => number(2, U16),
        UNSIGNED | UINT32_T => number(4, U32),
        UNSIGNED_LONG => basic(1, 8, Encoding::UnsignedHalf, Some(U64)),
        UNSIGNED_LONG_LONG | UINT64_T => number(8, U64),
        C_BOOL | CXX_BOOL | LOGICAL1 => number(1, Bool),
        LOGICAL2 => number(2, Bool16),
        LOGICAL | LOGICAL4 => number(4, Bool32),
        LOGICAL8 => number(8, Bool64),
        LOGICAL16 => number(16, Bool128),
        FLOAT | REAL | REAL4 => number(4, F32),
        DOUBLE | DOUBLE_PRECISION | REAL8 => number(8, F64),
        LONG_DOUBLE => basic(1, 16, LONG_DOUBLE_ENCODING, Some(LongDouble)),
        C_FLOAT_COMPLEX | CXX_FLOAT_COMPLEX | COMPLEX | COMPLEX8 => complex(4, ComplexF32),
        C_DOUBLE_COMPLEX | CXX_DOUBLE_COMPLEX | DOUBLE_COMPLEX | COMPLEX16 => complex(8, ComplexF64),
        C_LONG_DOUBLE_COMPLEX | CXX_LONG_DOUBLE_COMPLEX => {
            basic(2, 16, LONG_DOUBLE_ENCODING, Some(ComplexLongDouble))
        }
        PACKED | CHARACTER => opaque(1, 1),
        WCHAR => basic(1, 4, Encoding::UnsignedHalf, None),
        REAL2 => opaque(1, 2),
        COMPLEX4 => opaque(2, 2),
        REAL16 => number(16, F128),
        COMPLEX32 => complex(16, ComplexF128),
        SHORT_INT => Named::Pair(SHORT, INT, ShortInt),
        _2INT => Named::Pair(INT, INT, IntInt),
        LONG_INT => Named::Pair(LONG, INT, LongInt),
        FLOAT_INT => Named::Pair(FLOAT, INT, FloatInt),
        DOUBLE_INT => Named::Pair(DOUBLE, INT, DoubleInt),
        LONG_DOUBLE_INT => Named::Pair(LONG_DOUBLE, INT, LongDoubleInt),
        _2INTEGER => Named::Pair(INTEGER, INTEGER, IntInt),
        _2REAL => Named::Pair(REAL, REAL, FloatFloat),
        _2DOUBLE_PRECISION => Named::Pair(DOUBLE_PRECISION, DOUBLE_PRECISION, DoubleDouble),
        _ if datatype.bits() == FLOAT16 => opaque(1, 2),
        _ => Named::Marker { upper: MARKERS.iter().position(|&bits| datatype.bits() == bits)? == 1 },
    })
}

/// The definition of a handle which [`get`] knows.
pub(super) fn definition(datatype: Datatype) -> &'static Arc<Definition> {
    static DEFINITIONS: [OnceLock<Arc<Definition>>; HANDLES] = [const { OnceLock::new() }; _];
    let scalar = |datatype| match get(datatype) {
        Some(Named::Basic(scalar, _)) => scalar,
        _ => unreachable!("a pair's members are basic"),
    };
    DEFINITIONS[datatype.bits() - DATATYPE_NULL.bits()].get_or_init(|| {
        let typemap = match get(datatype).expect("the type is named") {
            Named::Basic(scalar, element) => Typemap::basic(scalar, element),
            Named::Pair(value, index, element) => Typemap::pair(scalar(value), scalar(index), element),
            Named::Marker { upper } => Typemap::marker(upper),
        };
        Arc::new(Definition { typemap, contents: Contents::of(COMBINER_NAMED), predefined: Some(datatype) })
    })
}

/// The name and attributes of a handle which [`get`] knows.
pub(super) fn annotations(datatype: Datatype) -> &'static Annotations {
    static ANNOTATIONS: [OnceLock<Annotations>; HANDLES] = [const { OnceLock::new() }; _];
    ANNOTATIONS[datatype.bits() - DATATYPE_NULL.bits()].get_or_init(Annotations::default)
}

fn handles() -> impl Iterator<Item = Datatype> {
    (0..HANDLES).map(|index| Datatype::from_bits(DATATYPE_NULL.bits() + index))
}

pub fn type_get_value_index(value: Datatype, index: Datatype, pair: &Cell<Datatype>) -> Result {
    super::definition(value).and(super::definition(index))?;
    let fits = |&pair: &Datatype| matches!(get(pair), Some(Named::Pair(first, second, _)) if (first, second) == (value, index));
    pair.set(handles().find(fits).unwrap_or(DATATYPE_NULL));
    Ok(())
}

pub fn type_match_size(class: c_int, size: c_int, datatype: &Cell<Datatype>) -> Result {
    let candidates: &[Datatype] = match class {
        MPIX_TYPECLASS_LOGICAL => &[LOGICAL1, LOGICAL2, LOGICAL4, LOGICAL8, LOGICAL16],
        TYPECLASS_INTEGER => &[INTEGER1, INTEGER2, INTEGER4, INTEGER8, INTEGER16],
        TYPECLASS_REAL => &[REAL2, REAL4, REAL8, REAL16],
        TYPECLASS_COMPLEX => &[COMPLEX4, COMPLEX8, COMPLEX16, COMPLEX32],
        _ => fail!(ERR_ARG, "{class} is not a class of types"),
    };
    match candidates.iter().find(|&&candidate| definition(candidate).typemap.extent_bytes() == size as isize)
    {
        Some(&found) => datatype.set(found),
        None => fail!(ERR_ARG, "no type of this class has {size} bytes"),
    }
    Ok(())
}

pub fn type_create_f90_integer(range: c_int, new: &Cell<Datatype>) -> Result {
    let kinds = [(2, INTEGER1), (4, INTEGER2), (9, INTEGER4), (18, INTEGER8), (38, INTEGER16)];
    let kind = kinds.into_iter().find(|&(digits, _)| range <= digits).map(|(_, kind)| kind);
    selected_kind(COMBINER_F90_INTEGER, &[range], kind, new)
}

pub fn type_create_f90_real(precision: c_int, range: c_int, new: &Cell<Datatype>) -> Result {
    let kind = real_kind(precision, range).map(|[real, _]| real);
    selected_kind(COMBINER_F90_REAL, &[precision, range], kind, new)
}

pub fn type_create_f90_complex(precision: c_int, range: c_int, new: &Cell<Datatype>) -> Result {
    let kind = real_kind(precision, range).map(|[_, complex]| complex);
    selected_kind(COMBINER_F90_COMPLEX, &[precision, range], kind, new)
}

/// What gfortran's `selected_real_kind` gives, as a real and as a complex type. `MPI_UNDEFINED` asks for nothing.
fn real_kind(precision: c_int, range: c_int) -> Option<[Datatype; 2]> {
    match (precision, range) {
        (UNDEFINED, UNDEFINED) => None,
        (..=6, ..=37) => Some([REAL4, COMPLEX8]),
        (..=15, ..=307) => Some([REAL8, COMPLEX16]),
        (..=18, ..=4931) if IS_X87 => Some([LONG_DOUBLE, C_LONG_DOUBLE_COMPLEX]),
        (..=33, ..=4931) => Some([REAL16, COMPLEX32]),
        _ => None,
    }
}

/// These types count as predefined, so the same arguments always give the same handle.
fn selected_kind(
    combiner: c_int,
    arguments: &[c_int],
    kind: Option<Datatype>,
    new: &Cell<Datatype>,
) -> Result {
    static MADE: Mutex<BTreeMap<(c_int, Vec<c_int>), Datatype>> = Mutex::new(BTreeMap::new());
    let Some(kind) = kind else { fail!(ERR_ARG, "Fortran has no kind for {arguments:?}") };
    let (mut made, key) = (lock(&MADE), (combiner, arguments.to_vec()));
    if !made.contains_key(&key) {
        let contents = Contents::of(combiner).numbers(arguments.iter().copied());
        let typemap = definition(kind).typemap.clone();
        let handle = DERIVED.insert_named(|handle| {
            let definition = Arc::new(Definition { typemap, contents, predefined: Some(handle) });
            Derived {
                definition,
                is_committed: true.into(),
                holders: 1.into(),
                annotations: Annotations::default(),
            }
        })?;
        made.insert(key.clone(), handle);
    }
    new.set(made[&key]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use shoal_os::{Operation, Operator};

    use super::super::Type;
    use super::*;

    #[test]
    fn every_type_has_the_size_that_its_kernels_step_by() {
        let types: Vec<Type> = handles().flat_map(super::super::get).collect();
        assert_eq!(types.len(), 70 + [FLOAT16].len() + MARKERS.len());
        for Type { size_bytes, element, .. } in types {
            let operators = Operation::ALL.iter().filter_map(|&operation| Operator::new(operation, element?));
            operators.for_each(|operator| assert_eq!(operator.element_bytes(), size_bytes, "{element:?}"));
        }
    }
}
