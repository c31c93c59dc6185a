//! Keeps a provider's connections off the numbers that programs reuse, as [`super::descriptors`] does for what it makes as it opens.
//!
//! It makes them inside any poll, and tells nobody. So libfabric's own imports of `socket` and `accept` are pointed here.

use std::ffi::c_int;
use std::ptr;

use rustix::mm::{MprotectFlags, mprotect};
use rustix::param::page_size;

use super::descriptors::first_number;
use crate::exit::objects::{self, Listing, Object};

/// The address is that of any of libfabric's functions.
pub fn raise(address: usize) {
    objects::for_each(Listing::Locked, None, &mut |object| {
        if object.span().contains(&address) {
            for (name, function) in [(c"socket", socket as *const ()), (c"accept", accept as *const ())] {
                for slot in object.import_slots(name) {
                    // SAFETY: the function has the import's type.
                    unsafe { redirect(object, slot, function) };
                }
            }
        }
    });
}

unsafe fn redirect(object: &Object, slot: usize, function: *const ()) {
    let page_of = |address: usize| address - address % page_size();
    // The loader protects only the whole pages of that segment.
    let is_protected =
        object.segments(libc::PT_GNU_RELRO).any(|it| (page_of(it.start)..page_of(it.end)).contains(&slot));
    let page = ptr::with_exposed_provenance_mut(page_of(slot));
    // SAFETY: the page stays readable, and gets its protection back.
    let protect = |flags| !is_protected || unsafe { mprotect(page, page_size(), flags) }.is_ok();
    if protect(MprotectFlags::READ | MprotectFlags::WRITE) {
        // SAFETY: the caller's promise.
        unsafe { ptr::with_exposed_provenance_mut::<*const ()>(slot).write_volatile(function) };
        protect(MprotectFlags::READ);
    }
}

extern "C" fn socket(family: c_int, kind: c_int, protocol: c_int) -> c_int {
    // SAFETY: it takes no pointer, and the number is new.
    unsafe { raised(libc::socket(family, kind, protocol)) }
}

unsafe extern "C" fn accept(
    listener: c_int,
    peer: *mut libc::sockaddr,
    bytes: *mut libc::socklen_t,
) -> c_int {
    // SAFETY: these are the arguments that libfabric had for this function, and the number is new.
    unsafe { raised(libc::accept(listener, peer, bytes)) }
}

/// It stays where it is if no high number is free.
unsafe fn raised(number: c_int) -> c_int {
    if number < 0 || number >= first_number() {
        return number;
    }
    // SAFETY: nobody else knows the number yet.
    unsafe {
        let high = libc::fcntl(number, libc::F_DUPFD_CLOEXEC, first_number());
        if high < 0 {
            return number;
        }
        libc::close(number);
        high
    }
}
