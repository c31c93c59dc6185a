//! The caller's buffers and strings. Only C can make these types, so the crate's contract covers them.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::ptr;

use shoal::datatype::Typemap;
use shoal_os::{Region, Shape, ShapeBuilder};

use crate::abi::*;
use crate::datatype::{self, Access};
use crate::error::{Result, fail};
use crate::limits::{HANDLE_INDEX_BITS, LOWEST_ADDRESS};
use crate::section_address::{self, is_in_section};

const _: () = assert!(section_address::INDEX_BITS == HANDLE_INDEX_BITS);

/// A `void *`.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct Address(*mut u8);

// SAFETY: it is only a number, until a call makes a region of it or stores through it.
unsafe impl Send for Address {}
// SAFETY: likewise.
unsafe impl Sync for Address {}

impl Address {
    pub const NULL: Self = Self(ptr::null_mut());

    /// For handing to the program.
    pub fn of<T>(pointer: *const T) -> Self {
        Self(pointer.cast_mut().cast())
    }

    pub fn pointer(self) -> *mut u8 {
        self.0
    }

    /// Stores a result of the type that the standard gives this argument.
    pub fn store<T>(self, value: T) -> Result {
        if self.0.is_null() {
            fail!(ERR_ARG, "the place for the result is a null pointer");
        }
        // SAFETY: the caller's contract.
        unsafe { self.0.cast::<T>().write_unaligned(value) };
        Ok(())
    }

    #[inline]
    pub fn is_in_place(self) -> bool {
        self.0.addr() == 1
    }

    /// Whether it is `MPI_BUFFER_AUTOMATIC`.
    pub fn is_automatic(self) -> bool {
        self.0.addr() == 2
    }

    /// The number that C may turn back into this address.
    pub fn expose(self) -> Aint {
        self.0.expose_provenance() as Aint
    }

    pub fn cast<T>(self) -> *mut T {
        self.0.cast()
    }

    /// The address `bytes` further on, as a displacement in `MPI_Alltoallw` means it.
    #[inline]
    pub fn offset(self, bytes: isize) -> Self {
        if self.is_in_place() { self } else { Self(self.0.wrapping_offset(bytes)) }
    }

    /// The buffer here, for reading. It must be dense: one with a datatype goes through `Type::input`.
    #[inline(always)]
    pub fn input(self, bytes: usize) -> Result<Region> {
        if is_in_section(self.0.addr()) {
            return self.bytes_in_section(bytes, Access::Read);
        }
        self.check(bytes)?;
        // SAFETY: the caller's contract, and the engine drops the region before the operation ends.
        Ok(unsafe { Region::from_raw_read_only(self.0, bytes) })
    }

    /// Like [`input`](Self::input), for writing too.
    #[inline(always)]
    pub fn output(self, bytes: usize) -> Result<Region> {
        if is_in_section(self.0.addr()) {
            return self.bytes_in_section(bytes, Access::Write);
        }
        self.check(bytes)?;
        // SAFETY: as in `input`.
        Ok(unsafe { Region::from_raw(self.0, bytes) })
    }

    /// [`input`](Self::input), if this is an ordinary address.
    #[inline(always)]
    pub fn plain_input(self, bytes: usize) -> Option<Region> {
        // SAFETY: as in `input`.
        self.is_ordinary().then(|| unsafe { Region::from_raw_read_only(self.0, bytes) })
    }

    /// The same for [`output`](Self::output).
    #[inline(always)]
    pub fn plain_output(self, bytes: usize) -> Option<Region> {
        // SAFETY: as in `input`.
        self.is_ordinary().then(|| unsafe { Region::from_raw(self.0, bytes) })
    }

    #[inline(always)]
    fn is_ordinary(self) -> bool {
        !self.0.is_null() && !self.is_in_place() && !is_in_section(self.0.addr())
    }

    /// The packed data of `count` elements here. Their size must be known to fit.
    #[inline(never)]
    pub fn elements(self, count: usize, typemap: &Typemap, access: Access) -> Result<Region> {
        if is_in_section(self.0.addr()) {
            return self.in_section(count, typemap.extent_bytes(), typemap.shape(), access);
        }
        // A null pointer is also MPI_BOTTOM, from which a type's displacements are addresses.
        if !self.0.is_null() || typemap.true_lower_bound() < LOWEST_ADDRESS {
            self.check(count * typemap.shape().bytes())?;
        }
        let writable = access == Access::Write;
        // SAFETY: as in `input`.
        Ok(unsafe { Region::from_shape(self.0, count, typemap.extent_bytes(), typemap.shape(), writable) })
    }

    /// Like [`elements`](Self::elements), for a receive. In a section it ends at the first byte that lies beyond that.
    #[inline(never)]
    pub fn space(self, count: usize, typemap: &Typemap) -> Result<Region> {
        if !is_in_section(self.0.addr()) {
            return self.elements(count, typemap, Access::Write);
        }
        let (index, offset) = section_address::decode(self.0.addr());
        let end = datatype::typemap_at(index)?.shape().bytes() as isize - offset;
        let (shape, extent) = (typemap.shape(), typemap.extent_bytes());
        // How many of a row end in time.
        let fitting = |first_end: isize, count: usize, stride: isize| match stride {
            _ if first_end > end => 0,
            ..=0 => count,
            _ => count.min(end.abs_diff(first_end) / stride as usize + 1),
        };
        let whole = fitting(typemap.true_lower_bound() + typemap.true_extent_bytes(), count, extent);
        if whole == count || shape.bytes() == 0 || typemap.true_lower_bound() < 0 {
            return self.in_section(count, extent, shape, Access::Write);
        }
        let (mut room, mut is_full) = (ShapeBuilder::default(), false);
        room.push(0, whole, extent, shape);
        shape.walk_tiled(whole as isize * extent, 0, 0..shape.bytes(), |runs| {
            if is_full {
                return;
            }
            let start = runs.address as isize;
            let kept = fitting(start.saturating_add_unsigned(runs.bytes), runs.count, runs.stride);
            room.push(start, kept, runs.stride, &Shape::dense(runs.bytes));
            is_full = kept < runs.count;
            if is_full {
                let last = start + kept as isize * runs.stride;
                room.push_run(last, (end - last).max(0) as usize);
            }
        });
        self.in_section(1, 0, &room.finish(), Access::Write)
    }

    #[cold]
    fn bytes_in_section(self, bytes: usize, access: Access) -> Result<Region> {
        self.in_section(1, 0, &Shape::dense(bytes), access)
    }

    #[cold]
    fn in_section(self, count: usize, stride: isize, shape: &Shape, access: Access) -> Result<Region> {
        if count == 0 || shape.bytes() == 0 {
            return Ok(Region::default());
        }
        let (index, offset) = section_address::decode(self.0.addr());
        let section = Self::NULL.elements(1, datatype::typemap_at(index)?, access)?;
        match section.select(offset, count, stride, shape) {
            Some(region) => Ok(region),
            None => fail!(ERR_COUNT, "the data reaches beyond its array section of {} bytes", section.len()),
        }
    }

    #[inline]
    fn check(self, bytes: usize) -> Result {
        match self.0.addr() {
            0 if bytes > 0 => fail!(ERR_BUFFER, "a buffer of {bytes} bytes is a null pointer"),
            1 if bytes > 0 => fail!(ERR_BUFFER, "MPI_IN_PLACE is not allowed for this buffer"),
            _ => Ok(()),
        }
    }
}

/// A `char *`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Text(*mut u8);

impl Text {
    /// The string here.
    pub fn read(self) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.bytes()?).into_owned())
    }

    /// The string here, whatever its encoding, without the terminator.
    pub fn bytes(self) -> Result<Vec<u8>> {
        self.check()?;
        // SAFETY: by the caller's contract a string that a call reads is terminated.
        Ok(unsafe { CStr::from_ptr(self.0.cast()) }.to_bytes().to_vec())
    }

    /// Stores as many whole characters as fit in the `capacity` that the standard sets for this string.
    pub fn write(self, text: &str, capacity: c_int, length: &Cell<c_int>) -> Result {
        let end = (0..capacity as usize).rfind(|&end| text.is_char_boundary(end)).unwrap_or(0);
        length.set(self.store(&text.as_bytes()[..end], capacity as usize)? as c_int);
        Ok(())
    }

    /// Stores as many bytes as leave room for the terminator, and says how many that is.
    pub fn store(self, text: &[u8], capacity: usize) -> Result<usize> {
        self.check()?;
        let bytes = text.len().min(capacity - 1);
        // SAFETY: by the caller's contract there is room for `capacity` bytes, and `bytes` is less.
        unsafe {
            ptr::copy_nonoverlapping(text.as_ptr(), self.0, bytes);
            self.0.add(bytes).write(0);
        }
        Ok(bytes)
    }

    fn check(self) -> Result {
        if self.0.is_null() {
            fail!(ERR_ARG, "the string is a null pointer");
        }
        Ok(())
    }
}

pub fn get_address(location: Address, address: &Cell<Aint>) -> Result {
    address.set(location.expose());
    Ok(())
}

pub fn aint_add(base: Aint, displacement: Aint) -> Aint {
    base.wrapping_add(displacement)
}

pub fn aint_diff(left: Aint, right: Aint) -> Aint {
    left.wrapping_sub(right)
}
