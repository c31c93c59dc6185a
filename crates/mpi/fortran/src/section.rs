//! Array sections, as `mpi_f08` passes every buffer: by a `CFI_cdesc_t`, in gfortran's layout.
//!
//! A call treats a section as if its elements lay end to end.

use std::ffi::c_int;

use crate::handle::Handle;
use crate::{Ref, array, c, sentinel};

#[repr(C)]
struct Descriptor {
    first: Ref,
    element_bytes: usize,
    _version: c_int,
    rank: i8,
    _attribute_and_type: [u8; 3],
    dimensions: [Dimension; 0],
}

#[repr(C)]
struct Dimension {
    _lower: isize,
    /// -1 for the last of an array of assumed size.
    extent: isize,
    stride_bytes: isize,
}

/// The address of the first element, or what C has for the sentinel there.
pub unsafe fn first(descriptor: Ref) -> Ref {
    // SAFETY: the caller's contract.
    sentinel::buffer(unsafe { (*descriptor.cast::<Descriptor>()).first })
}

pub unsafe fn element_bytes(descriptor: Ref) -> usize {
    // SAFETY: the caller's contract.
    unsafe { (*descriptor.cast::<Descriptor>()).element_bytes }
}

/// A section with gaps: runs of bytes, repeated along each axis, the first fastest.
pub struct Section {
    pub first: *mut u8,
    run_bytes: usize,
    axes: Vec<Axis>,
}

#[derive(Clone, Copy)]
struct Axis {
    count: usize,
    stride_bytes: isize,
}

impl Section {
    /// None if it is contiguous, as are scalars, empty sections and arrays of assumed size.
    pub unsafe fn with_gaps(descriptor: Ref) -> Option<Self> {
        let descriptor = descriptor.cast::<Descriptor>();
        // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank.
        let (head, dimensions) = unsafe {
            (
                &*descriptor,
                array((&raw const (*descriptor).dimensions).cast::<Dimension>(), (*descriptor).rank),
            )
        };
        if head.first.is_null() || head.element_bytes == 0 || dimensions.iter().any(|each| each.extent < 1) {
            return None;
        }
        let mut section = Self { first: head.first.cast(), run_bytes: head.element_bytes, axes: Vec::new() };
        for dimension in dimensions.iter().filter(|each| each.extent > 1) {
            let axis = Axis { count: dimension.extent as usize, stride_bytes: dimension.stride_bytes };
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

    /// Where the run of this index starts.
    pub fn run(&self, mut index: usize) -> *mut u8 {
        self.axes.iter().fold(self.first, |start, axis| {
            let step = index % axis.count;
            index /= axis.count;
            start.wrapping_offset(step as isize * axis.stride_bytes)
        })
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
