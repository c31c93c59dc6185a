//! Datatypes.

use std::cell::Cell;
use std::ffi::c_int;

use shoal_os::{Element, Region};

use crate::abi::*;
use crate::argument::Counted;
use crate::error::{Result, fail};
use crate::handle::invalid;

const _: () = assert!(size_of::<std::ffi::c_long>() == 8, "the sizes below are those of LP64");

/// What an `MPI_Datatype` stands for.
#[derive(Clone, Copy)]
pub struct Type {
    /// The data in one element.
    pub size_bytes: usize,
    /// From one element to the next. A pair's padding travels with it.
    pub extent_bytes: usize,
    /// What a reduction sees, if the type can be reduced.
    pub element: Option<Element>,
}

#[inline(always)]
pub fn get(datatype: Datatype) -> Result<Type> {
    use Element::*;
    let dense = |bytes, element| Type { size_bytes: bytes, extent_bytes: bytes, element };
    let number = |bytes, element| dense(bytes, Some(element));
    let located = |value_bytes, extent_bytes, element| Type {
        size_bytes: value_bytes + size_of::<c_int>(),
        extent_bytes,
        element: Some(element),
    };
    Ok(match datatype {
        // The standard does not reduce MPI_CHAR, but programs do, and other libraries let them.
        CHAR if std::ffi::c_char::MIN == 0 => number(1, U8),
        CHAR | SIGNED_CHAR | INT8_T | INTEGER1 | LOGICAL1 => number(1, I8),
        SHORT | INT16_T | INTEGER2 | LOGICAL2 => number(2, I16),
        INT | INT32_T | INTEGER | INTEGER4 | LOGICAL | LOGICAL4 => number(4, I32),
        LONG | LONG_LONG | INT64_T | INTEGER8 | LOGICAL8 | AINT | COUNT | OFFSET => number(8, I64),
        UNSIGNED_CHAR | UINT8_T | BYTE => number(1, U8),
        UNSIGNED_SHORT | UINT16_T => number(2, U16),
        UNSIGNED | UINT32_T => number(4, U32),
        UNSIGNED_LONG | UNSIGNED_LONG_LONG | UINT64_T => number(8, U64),
        C_BOOL | CXX_BOOL => number(1, Bool),
        FLOAT | REAL | REAL4 => number(4, F32),
        DOUBLE | DOUBLE_PRECISION | REAL8 => number(8, F64),
        LONG_DOUBLE => number(16, LongDouble),
        C_FLOAT_COMPLEX | CXX_FLOAT_COMPLEX | COMPLEX | COMPLEX8 => number(8, ComplexF32),
        C_DOUBLE_COMPLEX | CXX_DOUBLE_COMPLEX | DOUBLE_COMPLEX | COMPLEX16 => number(16, ComplexF64),
        C_LONG_DOUBLE_COMPLEX | CXX_LONG_DOUBLE_COMPLEX => number(32, ComplexLongDouble),
        SHORT_INT => located(2, 8, ShortInt),
        _2INT | _2INTEGER => located(4, 8, IntInt),
        LONG_INT => located(8, 16, LongInt),
        FLOAT_INT => located(4, 8, FloatInt),
        DOUBLE_INT => located(8, 16, DoubleInt),
        LONG_DOUBLE_INT => located(16, 32, LongDoubleInt),
        _2REAL => number(8, FloatFloat),
        _2DOUBLE_PRECISION => number(16, DoubleDouble),
        PACKED | CHARACTER => dense(1, None),
        REAL2 => dense(2, None),
        WCHAR | COMPLEX4 => dense(4, None),
        LOGICAL16 | INTEGER16 | REAL16 => dense(16, None),
        COMPLEX32 => dense(32, None),
        _ => return Err(invalid(ERR_TYPE, datatype)),
    })
}

#[allow(dead_code, reason = "the v forms are on their way")]
impl Type {
    /// The packed data of `count` elements at `address`, for reading.
    #[inline(always)]
    pub fn input(self, address: Address, count: Count) -> Result<Region> {
        address.input(self.bytes(count)?)
    }

    /// Like [`input`](Self::input), for writing too.
    #[inline(always)]
    pub fn output(self, address: Address, count: Count) -> Result<Region> {
        address.output(self.bytes(count)?)
    }

    /// Where element `index` is, in an array at `address`. That is what a displacement in a `v` call means.
    #[inline]
    pub fn displace(self, address: Address, index: Count) -> Address {
        address.offset((index as isize).wrapping_mul(self.extent_bytes as isize))
    }

    /// The type as the kernel of a predefined operation wants it, with each pair's padding counted as data.
    #[inline(always)]
    pub fn padded(self) -> Self {
        self
    }

    /// The packed size of `count` elements, if a buffer can be that large.
    #[inline]
    pub fn bytes(self, count: Count) -> Result<usize> {
        match count.checked_mul(self.extent_bytes as Count) {
            Some(bytes @ 0..) => Ok(bytes as usize),
            _ => fail!(ERR_COUNT, "the count {count} is negative or too large"),
        }
    }
}

pub fn type_size<C: Counted>(datatype: Datatype, size: &Cell<C>) -> Result {
    size.set(C::or_undefined(Some(get(datatype)?.size_bytes)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use shoal_os::{Operation, Operator};

    use super::*;
    use crate::handle::from_int;

    #[test]
    fn every_type_has_the_extent_that_its_kernels_step_by() {
        let types: Vec<Type> = (0x200..0x300).flat_map(|integer| get(from_int(integer))).collect();
        assert_eq!(types.len(), 70);
        for Type { extent_bytes, element, .. } in types {
            let operators = Operation::ALL.iter().filter_map(|&operation| Operator::new(operation, element?));
            operators.for_each(|operator| assert_eq!(operator.element_bytes(), extent_bytes, "{element:?}"));
        }
    }
}
