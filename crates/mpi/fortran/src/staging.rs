//! How sections with gaps reach C, which knows only an address and a datatype.
//!
//! A long or nonblocking message of a predefined type gets a datatype that describes the section. That cannot serve a reduction, whose two
//! buffers share a datatype, nor displacements or a derived type, which count as if there were no gaps. For those a
//! blocking call works on a contiguous copy. A call that makes a request must not, since the request may be started,
//! completed or freed anywhere: it passes a [section address](crate::section_address). So does a long reduction,
//! and a call that reaches beyond its section, which C then fails.

use std::ffi::c_int;
use std::ptr;

use crate::handle::{Handle, PREDEFINED_TYPES};
use crate::reach::{self, Reach};
use crate::section::{self, Section};
use crate::{Ref, c, refuse, section_address};

/// A blocking call copies a section of up to this size, which takes less than the 3 us of making a datatype.
const MOST_COPIED_BYTES: usize = 16 << 10;

/// A blocking reduction copies a section of up to this size. Longer copies are fresh memory, and take four times as long as the call.
const MOST_COPIED_OPERAND_BYTES: usize = 256 << 10;

/// A section, and its elements end to end.
struct Staged {
    section: Section,
    /// What C works on.
    bytes: Vec<u8>,
    /// What they were at first; empty if C only reads them. Only numbers that differ are copied out, since the rest of
    /// the section may be another thread's or a request's to change.
    known: Vec<u8>,
}

impl Staged {
    unsafe fn new(section: Section, is_written: bool) -> Self {
        // SAFETY: the caller's contract. A short run of a known length is copied without a call.
        let bytes = unsafe {
            match section.run_bytes() {
                4 => gather(&section, 4),
                8 => gather(&section, 8),
                16 => gather(&section, 16),
                other => gather(&section, other),
            }
        };
        let original = if is_written { &bytes[..] } else { &[] };
        let mut known = room(original.len());
        known.extend_from_slice(original);
        Self { known, section, bytes }
    }

    unsafe fn copy_out(&self) {
        // SAFETY: the caller's contract.
        unsafe {
            match (self.section.number_bytes(), self.section.run_bytes()) {
                _ if self.known.is_empty() => {}
                (8, 8) => self.scatter::<u64>(8),
                (8, run_bytes) => self.scatter::<u64>(run_bytes),
                (4, run_bytes) => self.scatter::<u32>(run_bytes),
                (_, run_bytes) => self.scatter::<u8>(run_bytes),
            }
        }
    }

    #[inline(always)]
    unsafe fn scatter<Word: PartialEq>(&self, run_bytes: usize) {
        let (mut old, mut new) = (self.known.as_ptr().cast::<Word>(), self.bytes.as_ptr().cast::<Word>());
        self.section.for_each_run(|start| {
            for offset in 0..run_bytes / size_of::<Word>() {
                // SAFETY: by the caller's contract the section is there, and both copies are as long.
                unsafe {
                    let word = new.read_unaligned();
                    if word != old.read_unaligned() {
                        start.cast::<Word>().add(offset).write_unaligned(word);
                    }
                    (old, new) = (old.add(1), new.add(1));
                }
            }
        });
    }
}

fn room(bytes: usize) -> Vec<u8> {
    let mut room = Vec::new();
    if room.try_reserve_exact(bytes).is_err() {
        refuse(&format!("out of memory for a copy of a section of {bytes} bytes"));
    }
    room
}

#[inline(always)]
unsafe fn gather(section: &Section, run_bytes: usize) -> Vec<u8> {
    let mut bytes = room(section.bytes());
    let mut end = bytes.as_mut_ptr();
    // SAFETY: by the caller's contract the section is there, and its runs fill the copy.
    unsafe {
        section.for_each_run(|start| {
            ptr::copy_nonoverlapping(start, end, run_bytes);
            end = end.add(run_bytes);
        });
        bytes.set_len(section.bytes());
    }
    bytes
}

/// What one call has made for its buffers.
pub struct Sections {
    makes_request: bool,
    is_reduction: bool,
    copies: Vec<Staged>,
    datatypes: Vec<Handle>,
}

impl Sections {
    pub fn new(makes_request: bool, is_reduction: bool) -> Self {
        Self { makes_request, is_reduction, copies: Vec::new(), datatypes: Vec::new() }
    }

    /// The address for C to use.
    pub unsafe fn stage(&mut self, descriptor: Ref, is_written: bool, reach: impl FnOnce() -> Reach) -> Ref {
        // SAFETY: the caller's contract.
        unsafe {
            let Some(section) = Section::with_gaps(descriptor) else { return section::first(descriptor) };
            if self.makes_request
                || self.is_reduction && section.bytes() > MOST_COPIED_OPERAND_BYTES
                || reach().is_none_or(|bytes| bytes > section.bytes() as i64)
            {
                return self.address(&section);
            }
            self.copy(section, is_written)
        }
    }

    fn address(&mut self, section: &Section) -> Ref {
        let datatype =
            self.keep(section.datatype(section.first.expose_provenance() as isize, section.bytes()));
        ptr::without_provenance_mut(section_address::encode(datatype))
    }

    unsafe fn copy(&mut self, section: Section, is_written: bool) -> Ref {
        // SAFETY: the caller's contract.
        let mut staged = unsafe { Staged::new(section, is_written) };
        let address = staged.bytes.as_mut_ptr();
        self.copies.push(staged);
        address.cast()
    }

    fn keep(&mut self, datatype: Handle) -> Handle {
        self.datatypes.push(datatype);
        datatype
    }

    /// The address, count and datatype for C to use. The count of a receive is only a limit, and is cut to the section.
    #[inline(always)]
    pub unsafe fn describe<C: Copy + Into<i64> + From<c_int>>(
        &mut self,
        descriptor: Ref,
        is_written: bool,
        is_receive: bool,
        count: C,
        datatype: Handle,
    ) -> (Ref, C, Handle) {
        // SAFETY: the caller's contract.
        unsafe {
            if section::is_one_run(descriptor) {
                return (section::first(descriptor), count, datatype);
            }
            self.describe_section(descriptor, is_written, is_receive, count, datatype)
        }
    }

    #[inline(never)]
    unsafe fn describe_section<C: Copy + Into<i64> + From<c_int>>(
        &mut self,
        descriptor: Ref,
        is_written: bool,
        is_receive: bool,
        count: C,
        datatype: Handle,
    ) -> (Ref, C, Handle) {
        // SAFETY: the caller's contract.
        unsafe {
            let Some(section) = Section::with_gaps(descriptor).filter(|_| count.into() > 0) else {
                return (section::first(descriptor), count, datatype);
            };
            let Some(element_bytes) = dense_bytes(datatype) else {
                let reach = || reach::of_elements(count.into(), datatype);
                return (self.stage(descriptor, is_written, reach), count, datatype);
            };
            let bytes = (count.into() as usize).saturating_mul(element_bytes);
            if bytes > section.bytes() && !is_receive {
                // C reports a bad count.
                return (section.first.cast(), (-1).into(), datatype);
            }
            if !self.makes_request && (bytes..=MOST_COPIED_BYTES).contains(&section.bytes()) {
                return (self.copy(section, is_written), count, datatype);
            }
            (section.first.cast(), 1.into(), self.keep(section.datatype(0, bytes.min(section.bytes()))))
        }
    }

    /// Ends the call.
    #[inline(always)]
    pub unsafe fn finish(self) {
        if self.copies.capacity() | self.datatypes.capacity() == 0 {
            return std::mem::forget(self);
        }
        // SAFETY: the caller's contract.
        unsafe { self.undo() }
    }

    #[inline(never)]
    unsafe fn undo(self) {
        // SAFETY: the caller's contract. A request that was made with one of the datatypes no longer needs it.
        unsafe {
            for staged in self.copies {
                staged.copy_out();
            }
            for mut datatype in self.datatypes {
                c::PMPI_Type_free(&mut datatype);
            }
        }
    }
}

/// The size of a predefined type that has no padding.
fn dense_bytes(datatype: Handle) -> Option<usize> {
    let (mut size, mut lb, mut extent) = (0, 0, 0);
    // SAFETY: the outputs are this function's own.
    let is_known = PREDEFINED_TYPES.contains(&datatype)
        && unsafe {
            c::PMPI_Type_size(datatype, &mut size) | c::PMPI_Type_get_extent(datatype, &mut lb, &mut extent)
        } == c::SUCCESS;
    (is_known && size as isize == extent).then_some(size as usize)
}
