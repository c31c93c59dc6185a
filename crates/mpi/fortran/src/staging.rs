//! How sections with gaps reach C, which knows only an address and a datatype.
//!
//! A message of a predefined type gets a datatype that describes the section, and is not copied. That cannot
//! serve a reduction, whose two buffers share a datatype, nor displacements or a derived type, which count as if
//! there were no gaps. Those work on a contiguous copy, which stays with the request if there is one.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::{mem, ptr};

use crate::handle::{Handle, widen};
use crate::section::{self, Section};
use crate::{Ref, array, c};

/// The handles that the ABI sets aside for predefined datatypes.
const PREDEFINED_TYPES: std::ops::Range<Handle> = c::DATATYPE_NULL + 1..0x300;

/// A section, and its elements end to end.
struct Staged {
    section: Section,
    /// What C works on, perhaps in another thread.
    bytes: Box<[AtomicU8]>,
    /// What they were when last copied in or out; empty if C only reads them. Only those that differ are copied
    /// out, since the rest of the section may be the program's or another request's to change.
    known: Vec<u8>,
}

// SAFETY: the section is the request's until it completes, whichever thread sees to that.
unsafe impl Send for Staged {}

impl Staged {
    unsafe fn new(section: Section, is_written: bool) -> Self {
        let bytes = (0..section.bytes()).map(|_| AtomicU8::new(0)).collect();
        let mut staged =
            Self { known: vec![0; if is_written { section.bytes() } else { 0 }], section, bytes };
        // SAFETY: the caller's contract.
        unsafe { staged.copy_in() };
        staged
    }

    fn address(&self) -> *mut u8 {
        self.bytes.as_ptr().cast_mut().cast()
    }

    /// Only while C is not using the copy.
    unsafe fn copy_in(&mut self) {
        let (run_bytes, copy) = (self.section.run_bytes(), self.address());
        // SAFETY: by the caller's contract the section is there, and the copy is as large.
        unsafe {
            for run in 0..self.bytes.len() / run_bytes {
                ptr::copy_nonoverlapping(self.section.run(run), copy.add(run * run_bytes), run_bytes);
            }
            ptr::copy_nonoverlapping(copy, self.known.as_mut_ptr(), self.known.len());
        }
    }

    /// Harmless before the operation has ended, and a later call makes up the rest.
    unsafe fn copy_out(&mut self) {
        let run_bytes = self.section.run_bytes();
        for (run, (known, bytes)) in
            self.known.chunks_mut(run_bytes).zip(self.bytes.chunks(run_bytes)).enumerate()
        {
            let start = self.section.run(run);
            for (offset, (known, byte)) in known.iter_mut().zip(bytes).enumerate() {
                let byte = byte.load(Relaxed);
                if mem::replace(known, byte) != byte {
                    // SAFETY: the caller's contract.
                    unsafe { start.add(offset).write(byte) };
                }
            }
        }
    }
}

/// What one call has made for its buffers.
#[derive(Default)]
pub struct Sections {
    copies: Vec<Staged>,
    datatype: Option<Handle>,
}

impl Sections {
    /// The address for C to use.
    pub unsafe fn stage(&mut self, descriptor: Ref, is_written: bool) -> Ref {
        // SAFETY: the caller's contract.
        unsafe {
            let Some(section) = Section::with_gaps(descriptor) else { return section::first(descriptor) };
            self.copies.push(Staged::new(section, is_written));
        }
        self.copies[self.copies.len() - 1].address().cast()
    }

    /// The address, count and datatype for C to use.
    pub unsafe fn describe<C: Copy + Into<i64> + From<c_int>>(
        &mut self,
        descriptor: Ref,
        is_written: bool,
        count: C,
        datatype: Handle,
    ) -> (Ref, C, Handle) {
        // SAFETY: the caller's contract.
        unsafe {
            let Some(section) = Section::with_gaps(descriptor).filter(|_| count.into() > 0) else {
                return (section::first(descriptor), count, datatype);
            };
            let Some(element_bytes) = dense_bytes(datatype) else {
                return (self.stage(descriptor, is_written), count, datatype);
            };
            match (count.into() as usize).checked_mul(element_bytes).filter(|&bytes| bytes <= section.bytes())
            {
                Some(bytes) => {
                    (section.first.cast(), 1.into(), *self.datatype.insert(section.datatype(bytes)))
                }
                // The section is too small, and C reports a bad count.
                None => (section.first.cast(), (-1).into(), datatype),
            }
        }
    }

    /// Ends a blocking call.
    pub unsafe fn finish(mut self) {
        // SAFETY: the caller's contract.
        self.copies.iter_mut().for_each(|staged| unsafe { staged.copy_out() });
    }

    /// Ends a call that has made a request, unless it failed.
    pub fn keep(mut self, code: c_int, request: Handle, is_persistent: bool) {
        if code == c::SUCCESS && !self.copies.is_empty() {
            KEPT.lock().unwrap().insert(request, Kept { copies: mem::take(&mut self.copies), is_persistent });
            EVER_KEPT.store(true, Relaxed);
        }
    }
}

impl Drop for Sections {
    fn drop(&mut self) {
        if let Some(datatype) = &mut self.datatype {
            // SAFETY: it was made for this call, and an operation that uses it keeps it alive.
            unsafe { c::PMPI_Type_free(datatype) };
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

/// The copies of one request.
struct Kept {
    copies: Vec<Staged>,
    is_persistent: bool,
}

static KEPT: Mutex<BTreeMap<Handle, Kept>> = Mutex::new(BTreeMap::new());
/// Spares most programs the lock. Whatever hands a request to another thread orders this too.
static EVER_KEPT: AtomicBool = AtomicBool::new(false);

unsafe fn for_each_copy(requests: &[Handle], action: unsafe fn(&mut Staged)) {
    if EVER_KEPT.load(Relaxed) {
        let mut kept = KEPT.lock().unwrap();
        for request in requests {
            let copies = kept.get_mut(request).into_iter().flat_map(|kept| &mut kept.copies);
            // SAFETY: the caller's contract.
            copies.for_each(|staged| unsafe { action(staged) });
        }
    }
}

/// Before persistent requests start.
pub unsafe fn starting(requests: &[Handle]) {
    // SAFETY: the caller's contract.
    unsafe { for_each_copy(requests, Staged::copy_in) }
}

/// After a call that may have told the program that these requests are done.
pub unsafe fn polled(requests: &[Handle]) {
    // SAFETY: the caller's contract.
    unsafe { for_each_copy(requests, Staged::copy_out) }
}

/// After a wait or a test, with the requests as they were and as they are.
pub unsafe fn completed(before: *const c_int, after: &[Handle]) {
    if !EVER_KEPT.load(Relaxed) {
        return;
    }
    let mut all = KEPT.lock().unwrap();
    // SAFETY: the caller's contract.
    for (&before, &after) in unsafe { array(before, after.len()) }.iter().zip(after) {
        let (request, is_gone) = (widen(before), after == c::REQUEST_NULL);
        // A persistent request's handle does not show whether it has completed.
        if let Some(kept) = all.get_mut(&request).filter(|kept| is_gone || kept.is_persistent) {
            // SAFETY: the caller's contract.
            kept.copies.iter_mut().for_each(|staged| unsafe { staged.copy_out() });
        }
        if is_gone {
            all.remove(&request);
        }
    }
}

/// Before a request is freed. If it is still at work nobody will hear when it ends, so its copies must stay.
pub unsafe fn freeing(request: Handle) {
    let Some(mut kept) = EVER_KEPT.load(Relaxed).then(|| KEPT.lock().unwrap().remove(&request)).flatten()
    else {
        return;
    };
    let mut is_done = 0;
    // SAFETY: the caller's contract.
    unsafe {
        c::PMPI_Request_get_status(request, &mut is_done, ptr::null_mut());
        kept.copies.iter_mut().for_each(|staged| staged.copy_out());
    }
    if is_done == 0 {
        mem::forget(kept);
    }
}
