//! Buffers as gfortran passes them through an interface: by its own descriptor of an array or scalar.
//!
//! A call treats a section as if its elements lay end to end.
//!
//! gfortran computes a wrong address for `p(2:3)` after `p => cells%depth`. In a C descriptor that looks like any strided section.
//! With its own, gfortran either passes a right copy or shows that the elements are components, so the doubtful cases can be refused.

use std::ffi::c_int;

use crate::handle::Handle;
use crate::number::Number;
use crate::{Ref, array, c, refuse, sentinel};

const INTEGER: u8 = 1;
pub const LOGICAL: u8 = 2;
const REAL: u8 = 3;
pub const COMPLEX: u8 = 4;
pub const DERIVED: u8 = 5;
const CHARACTER: u8 = 6;
/// `type(c_ptr)`, `type(c_funptr)` or `class(*)`.
const OPAQUE: u8 = 10;

pub const BEYOND_ANY_ELEMENT_BYTES: usize = 1 << 40;
pub const MOST_DIMENSIONS: usize = 15;

/// An attribute that gfortran never sets.
const BYTE_STRIDES: i16 = 0x5348;

#[repr(C)]
pub struct Descriptor {
    first: Ref,
    /// gfortran has an offset here, which nothing needs. One that was [made from a C descriptor](BYTE_STRIDES) has the kind.
    kind: isize,
    element_bytes: usize,
    /// Not 0 before gfortran 8, whose descriptors have a stride here.
    version: c_int,
    rank: i8,
    type_code: u8,
    attribute: i16,
    /// The unit of the strides. For a pointer to a component, it is the size of the whole element. Some arrays have 0, or whatever lay on the stack.
    span_bytes: usize,
    dimensions: [Dimension; 0],
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Dimension {
    pub stride: isize,
    pub lower: isize,
    /// -1 for the last of an array of assumed size.
    pub upper: isize,
}

impl Dimension {
    fn extent(&self) -> isize {
        // The bounds of an array that was never allocated are any numbers.
        self.upper.wrapping_sub(self.lower).wrapping_add(1)
    }
}

unsafe fn parts<'a>(descriptor: Ref) -> (&'a Descriptor, &'a [Dimension]) {
    let descriptor = descriptor.cast::<Descriptor>();
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank.
    unsafe { (&*descriptor, array((&raw const (*descriptor).dimensions).cast(), (*descriptor).rank)) }
}

/// Ends the job if the address may not be that of the program's data, now or for as long as the call `keeps_address`.
pub unsafe fn check(descriptor: Ref, keeps_address: bool) {
    // SAFETY: the caller's contract.
    if !unsafe { &*descriptor.cast::<Descriptor>() }.is_well_formed() {
        refuse(
            "a buffer has come without its descriptor. gfortran passes a string that a function points to in this way: \
             set a pointer to it, and pass that. A program that was compiled with the mpi_f08 of Shoal 0.1.0 does so too: \
             compile it again",
        );
    }
    // SAFETY: the caller's contract.
    let (head, dimensions) = unsafe { parts(descriptor) };
    if dimensions.is_empty() && head.type_code == OPAQUE {
        refuse(
            "gfortran may give a wrong address for a scalar buffer of type(c_ptr) or class(*); \
             pass an array of one, or use select type",
        );
    }
    if dimensions.is_empty() || head.first.is_null() || dimensions.iter().any(|each| each.extent() < 1) {
        return;
    }
    // SAFETY: the caller's contract.
    if unsafe { is_part(descriptor) } {
        refuse_part();
    }
    let overlaps = |each: &Dimension| each.extent() > 1 && each.stride.unsigned_abs() < head.element_bytes;
    if head.attribute == BYTE_STRIDES && dimensions.iter().any(overlaps) {
        refuse(
            "gfortran has lost the strides of a buffer, as it does for a pointer to an array that x = pack(...) has \
             allocated; pass the array itself, or allocate it before the assignment",
        );
    }
    if head.type_code == OPAQUE && head.span_bytes == 1 {
        refuse(
            "gfortran loses the length of strings in an array of class(*), and this one may hold some; use select type",
        );
    }
    if head.type_code == CHARACTER && head.element_bytes == 0 {
        refuse(
            "gfortran has lost the length of a buffer's strings, as it may for a component of character(:); \
             pass its first element, or copy it to an array of a fixed length",
        );
    }
    // The program's own arrays are passed with bounds from 1, and the compiler's copies with bounds from 0.
    if keeps_address && dimensions.iter().all(|each| each.lower == 0) {
        refuse(
            "gfortran has passed a temporary copy of a buffer, as it does for cells%depth, to a call that keeps \
             its address; copy it to an array of its own, or use a blocking call",
        );
    }
}

/// Whether its elements are parts of larger ones.
pub unsafe fn is_part(descriptor: Ref) -> bool {
    // SAFETY: the caller's contract.
    let head = unsafe { &*descriptor.cast::<Descriptor>() };
    head.version == 0
        && head.span_bytes > head.element_bytes()
        && head.span_bytes < BEYOND_ANY_ELEMENT_BYTES
        && head.element_bytes > 0
}

#[cold]
pub fn refuse_part() -> ! {
    refuse(
        "gfortran may give a wrong address for a buffer that points to a part of each element, \
         as after p => cells%depth; copy it to an array of its own, or use select type if it is polymorphic",
    )
}

impl Descriptor {
    pub fn with_byte_strides(first: Ref, element_bytes: usize, rank: i8, type_code: u8, kind: u8) -> Self {
        let (attribute, span_bytes) = (BYTE_STRIDES, element_bytes);
        Self {
            first,
            kind: kind.into(),
            element_bytes,
            version: 0,
            rank,
            type_code,
            attribute,
            span_bytes,
            dimensions: [],
        }
    }

    /// A C descriptor is not: it has its attribute and type in the high bytes of `element_bytes`. Neither is text, or zeros.
    fn is_well_formed(&self) -> bool {
        self.element_bytes < BEYOND_ANY_ELEMENT_BYTES
            && usize::try_from(self.rank).is_ok_and(|rank| rank <= MOST_DIMENSIONS)
            && (self.type_code != 0 || self.rank > 0)
    }

    fn element_bytes(&self) -> usize {
        if self.type_code == OPAQUE { self.span_bytes } else { self.element_bytes }
    }
}

/// The address of the first element, or what C has for the sentinel there.
pub unsafe fn first(descriptor: Ref) -> Ref {
    // SAFETY: the caller's contract.
    sentinel::buffer(unsafe { parts(descriptor) }.0.first)
}

/// The same for memory that is handed over as so many bytes.
pub unsafe fn contiguous(descriptor: Ref) -> Ref {
    // SAFETY: the caller's contract.
    unsafe {
        if Section::with_gaps(descriptor).is_some() {
            refuse("a section with gaps cannot be attached as a buffer or a window");
        }
        first(descriptor)
    }
}

/// What the elements are, unless they are characters or of a derived type.
pub unsafe fn number(descriptor: Ref) -> Option<Number> {
    // SAFETY: the caller's contract.
    let (head, _) = unsafe { parts(descriptor) };
    match head.type_code {
        INTEGER | LOGICAL => Some(Number::Integer(head.element_bytes)),
        REAL => Some(Number::Real(head.element_bytes)),
        COMPLEX => Some(Number::Real(head.element_bytes / 2)),
        _ => None,
    }
}

/// The predefined datatype of the elements, if they are numbers or logicals.
pub unsafe fn element_datatype(descriptor: Ref) -> Option<Handle> {
    // SAFETY: the caller's contract.
    let head = unsafe { &*descriptor.cast::<Descriptor>() };
    Some(match (head.type_code, head.element_bytes) {
        (INTEGER, 1) => c::INTEGER1,
        (INTEGER, 2) => c::INTEGER2,
        (INTEGER, 4) => c::INTEGER4,
        (INTEGER, 8) => c::INTEGER8,
        (LOGICAL, 1) => c::LOGICAL1,
        (LOGICAL, 4) => c::LOGICAL4,
        (REAL, 4) => c::REAL4,
        (REAL, 8) => c::REAL8,
        (REAL, 16) => c::REAL16,
        (COMPLEX, 8) => c::COMPLEX8,
        (COMPLEX, 16) => c::COMPLEX16,
        (COMPLEX, 32) => c::COMPLEX32,
        _ => return None,
    })
}

/// The number of elements of an allocatable or pointer array, whose bounds may be any.
pub unsafe fn elements(descriptor: Ref) -> i64 {
    // SAFETY: the caller's contract.
    unsafe { parts(descriptor) }.1.iter().map(|each| each.extent().max(0) as i64).product()
}

/// Only a C descriptor has it.
pub unsafe fn kind(descriptor: Ref) -> Option<u8> {
    // SAFETY: the caller's contract.
    let (head, _) = unsafe { parts(descriptor) };
    (head.attribute == BYTE_STRIDES).then_some(head.kind as u8)
}

pub unsafe fn has_derived_type(descriptor: Ref) -> bool {
    // SAFETY: the caller's contract.
    unsafe { parts(descriptor) }.0.type_code == DERIVED
}

pub unsafe fn element_bytes(descriptor: Ref) -> i64 {
    // SAFETY: the caller's contract.
    unsafe { parts(descriptor) }.0.element_bytes() as i64
}

pub unsafe fn is_scalar(descriptor: Ref) -> bool {
    // SAFETY: the caller's contract.
    unsafe { parts(descriptor) }.1.is_empty()
}

pub unsafe fn has_assumed_size(descriptor: Ref) -> bool {
    // SAFETY: the caller's contract.
    unsafe { parts(descriptor) }.1.last().is_some_and(|last| last.upper == -1)
}

/// None for an array of unknown size, and for a scalar, which may stand for the elements from there on.
pub unsafe fn array_bytes(descriptor: Ref) -> Option<i64> {
    // SAFETY: the caller's contract.
    let (head, dimensions) = unsafe { parts(descriptor) };
    if dimensions.is_empty() || dimensions.iter().any(|each| each.extent() < 1 || each.upper == -1) {
        return None;
    }
    dimensions
        .iter()
        .try_fold(head.element_bytes() as i64, |bytes, each| bytes.checked_mul(each.extent() as i64))
}

/// A quick test that most contiguous buffers pass.
#[inline(always)]
pub unsafe fn is_one_run(descriptor: Ref) -> bool {
    // SAFETY: the caller's contract.
    match unsafe { parts(descriptor) } {
        (_, []) => true,
        (head, [only]) => only.stride == 1 && head.attribute != BYTE_STRIDES,
        _ => false,
    }
}

/// A section with gaps: runs of bytes, repeated along each axis, the first fastest.
pub struct Section {
    pub first: *mut u8,
    run_bytes: usize,
    number_bytes: usize,
    axes: Vec<Axis>,
}

#[derive(Clone, Copy)]
struct Axis {
    count: usize,
    stride_bytes: isize,
}

impl Section {
    /// None if it is contiguous, as are scalars, empty sections and arrays of assumed size.
    #[inline(always)]
    pub unsafe fn with_gaps(descriptor: Ref) -> Option<Self> {
        // SAFETY: the caller's contract.
        unsafe { if is_one_run(descriptor) { None } else { Self::find_gaps(descriptor) } }
    }

    #[inline(never)]
    unsafe fn find_gaps(descriptor: Ref) -> Option<Self> {
        // SAFETY: the caller's contract.
        let (head, dimensions) = unsafe { parts(descriptor) };
        let element_bytes = head.element_bytes();
        if head.first.is_null() || element_bytes == 0 || dimensions.iter().any(|each| each.extent() < 1) {
            return None;
        }
        // SAFETY: the caller's contract.
        let number_bytes = match unsafe { number(descriptor) } {
            Some(Number::Integer(bytes) | Number::Real(bytes)) => bytes,
            None => 1,
        };
        let mut section =
            Self { first: head.first.cast(), run_bytes: element_bytes, number_bytes, axes: Vec::new() };
        let unit_bytes = if head.attribute == BYTE_STRIDES { 1 } else { element_bytes as isize };
        for dimension in dimensions.iter().filter(|each| each.extent() > 1) {
            let stride_bytes = dimension.stride * unit_bytes;
            let axis = Axis { count: dimension.extent() as usize, stride_bytes };
            match section.axes.last_mut() {
                None if axis.stride_bytes == section.run_bytes as isize => section.run_bytes *= axis.count,
                Some(last) if axis.stride_bytes == last.count as isize * last.stride_bytes => {
                    last.count *= axis.count
                }
                _ => section.axes.push(axis),
            }
        }
        (!section.axes.is_empty()).then_some(section)
    }

    pub fn run_bytes(&self) -> usize {
        self.run_bytes
    }

    pub fn bytes(&self) -> usize {
        self.axes.iter().map(|axis| axis.count).product::<usize>() * self.run_bytes
    }

    /// The size of the numbers, or 1 if the elements are none.
    pub fn number_bytes(&self) -> usize {
        self.number_bytes
    }

    /// Visits the start of each run, in order.
    #[inline(always)]
    pub fn for_each_run(&self, mut visit: impl FnMut(*mut u8)) {
        let (row, others) = self.axes.split_first().expect("a section with gaps has an axis");
        for mut index in 0..others.iter().map(|axis| axis.count).product::<usize>() {
            let mut start = self.first;
            for axis in others {
                start = start.wrapping_offset((index % axis.count) as isize * axis.stride_bytes);
                index /= axis.count;
            }
            for _ in 0..row.count {
                visit(start);
                start = start.wrapping_offset(row.stride_bytes);
            }
        }
    }

    /// A committed datatype for the section's first `bytes`, which may end anywhere: so many whole planes, then
    /// whole rows, and so on down to a part of one run. Its first byte has the displacement `origin`.
    pub fn datatype(&self, origin: isize, bytes: usize) -> Handle {
        // Each level is a datatype, its size, and its stride in the level above.
        let mut levels = vec![(c::BYTE, 1, 1)];
        let mut count = self.run_bytes;
        for axis in &self.axes {
            let (inner, inner_bytes, stride_bytes) = levels[levels.len() - 1];
            levels.push((repeated(count, stride_bytes, inner), count * inner_bytes, axis.stride_bytes));
            count = axis.count;
        }
        let (mut parts, mut offsets, mut offset, mut left_bytes) = (Vec::new(), Vec::new(), origin, bytes);
        for &(level, level_bytes, stride_bytes) in levels.iter().rev() {
            let count = left_bytes / level_bytes;
            if count > 0 {
                parts.push(repeated(count, stride_bytes, level));
                offsets.push(offset);
            }
            offset += count as isize * stride_bytes;
            left_bytes %= level_bytes;
        }
        let (mut whole, mut ones) = (c::DATATYPE_NULL, vec![1; parts.len()]);
        // SAFETY: the arrays are equally long, and the handles were made here.
        unsafe {
            let (lengths, offsets) = (ones.as_mut_ptr(), offsets.as_mut_ptr());
            c::PMPI_Type_create_struct(
                parts.len() as c_int,
                lengths,
                offsets,
                parts.as_mut_ptr(),
                &mut whole,
            );
            c::PMPI_Type_commit(&mut whole);
            for mut made in parts.into_iter().chain(levels[1..].iter().map(|level| level.0)) {
                c::PMPI_Type_free(&mut made);
            }
        }
        whole
    }
}

fn repeated(count: usize, stride_bytes: isize, inner: Handle) -> Handle {
    let mut made = c::DATATYPE_NULL;
    // SAFETY: the output is this function's own.
    unsafe { c::PMPI_Type_create_hvector_c(count as i64, 1, stride_bytes as i64, inner, &mut made) };
    made
}
