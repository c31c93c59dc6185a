//! Keeps a provider out of whatever the program puts in the place of one of its sockets.
//!
//! It makes them inside any poll, and tells nobody. So libfabric's own imports of the calls on sockets are pointed here. A new socket
//! is moved off the numbers that programs reuse, as [`super::descriptors`] are, and is checked before each use.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use libc::{iovec, msghdr, sockaddr, socklen_t};
use rustix::mm::{MprotectFlags, mprotect};
use rustix::param::page_size;

use super::descriptors::{first_number, identity_at};
use crate::Region;
use crate::elf::{self, Listing, Object};
use crate::limits::HIGHEST_DESCRIPTOR;

/// For each number, the [mark](mark_at) of the provider's socket there, or zero. It has no lock, since a forked child runs
/// libfabric's destructor.
static MARKS: OnceLock<Region> = OnceLock::new();

/// The address is that of any of libfabric's functions.
pub fn guard(address: usize) {
    MARKS.get_or_init(|| Region::sparse(HIGHEST_DESCRIPTOR as usize * size_of::<u64>()));
    let lifetimes = [
        ("socket\0", socket as *const ()),
        ("socketpair\0", socketpair as *const ()),
        ("accept\0", accept as *const ()),
        ("close\0", close as *const ()),
    ];
    elf::for_each(Listing::Locked, None, &mut |object| {
        if object.span().contains(&address) {
            for &(name, function) in lifetimes.iter().chain(USES) {
                let name = CStr::from_bytes_with_nul(name.as_bytes()).expect("each ends in a zero");
                for slot in object.import_slots(name) {
                    // SAFETY: the function has the import's type.
                    unsafe { redirect(object, slot, function) };
                }
            }
        }
    });
}

/// # Safety
/// `function` has the type of the import at `slot`.
pub(super) unsafe fn redirect(object: &Object, slot: usize, function: *const ()) {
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

/// Defines functions that are the C library's, but fail for a number that has been replaced, and lists them in `USES`.
macro_rules! checked_uses {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        const USES: &[(&str, *const ())] = &[$((concat!(stringify!($name), "\0"), $name as *const ())),*];

        // libfabric may cancel a thread of its own in one of them.
        $(unsafe extern "C-unwind" fn $name(number: c_int, $($argument: $type),*) -> $result {
            if is_replaced(number) {
                return fail(libc::EBADF) as $result;
            }
            // SAFETY: these are the arguments that libfabric had for this function.
            unsafe { libc::$name(number, $($argument),*) }
        })*
    };
}

checked_uses! {
    write(data: *const c_void, bytes: usize) -> isize;
    writev(parts: *const iovec, count: c_int) -> isize;
    send(data: *const c_void, bytes: usize, flags: c_int) -> isize;
    sendto(data: *const c_void, bytes: usize, flags: c_int, to: *const sockaddr, to_bytes: socklen_t) -> isize;
    sendmsg(message: *const msghdr, flags: c_int) -> isize;
    read(room: *mut c_void, bytes: usize) -> isize;
    readv(parts: *const iovec, count: c_int) -> isize;
    recv(room: *mut c_void, bytes: usize, flags: c_int) -> isize;
    recvfrom(room: *mut c_void, bytes: usize, flags: c_int, from: *mut sockaddr, from_bytes: *mut socklen_t) -> isize;
    recvmsg(message: *mut msghdr, flags: c_int) -> isize;
    shutdown(how: c_int) -> c_int;
}

extern "C" fn socket(family: c_int, kind: c_int, protocol: c_int) -> c_int {
    // SAFETY: it takes no pointer, and the number is new.
    unsafe { adopted(libc::socket(family, kind, protocol)) }
}

extern "C" fn socketpair(family: c_int, kind: c_int, protocol: c_int, pair: &mut [c_int; 2]) -> c_int {
    // SAFETY: there is room for two numbers, and they are new.
    unsafe {
        if libc::socketpair(family, kind, protocol, pair.as_mut_ptr()) < 0 {
            return -1;
        }
        *pair = pair.map(|number| adopted(number));
        if pair.contains(&-1) {
            close(pair[0].max(pair[1]));
            return fail(libc::EMFILE);
        }
    }
    0
}

unsafe extern "C-unwind" fn accept(listener: c_int, peer: *mut sockaddr, bytes: *mut socklen_t) -> c_int {
    if is_replaced(listener) {
        return fail(libc::EBADF);
    }
    // SAFETY: these are the arguments that libfabric had for this function, and the number is new.
    unsafe { adopted(libc::accept(listener, peer, bytes)) }
}

unsafe extern "C-unwind" fn close(number: c_int) -> c_int {
    let is_the_programs = is_replaced(number);
    if let Some(mark) = noted_mark(number) {
        mark.store(0, Relaxed);
    }
    // SAFETY: libfabric has done with it.
    if is_the_programs { 0 } else { unsafe { libc::close(number) } }
}

fn fail(code: c_int) -> c_int {
    // SAFETY: each thread has its own.
    unsafe { *libc::__errno_location() = code };
    -1
}

fn noted_mark(number: c_int) -> Option<&'static AtomicU64> {
    let offset = usize::try_from(number).ok()? * size_of::<u64>();
    MARKS.get().filter(|marks| offset < marks.len()).map(|marks| marks.word(offset))
}

/// The device and inode in one word. A socket's have 32 bits each.
fn mark_at(number: c_int) -> Option<u64> {
    identity_at(number).map(|(device, inode)| device.rotate_left(32) ^ inode)
}

fn is_replaced(number: c_int) -> bool {
    let noted = noted_mark(number).map_or(0, |it| it.load(Relaxed));
    noted != 0 && mark_at(number).is_some_and(|it| it != noted)
}

/// Moves and notes a new socket. One whose number is too high to be noted is refused.
unsafe fn adopted(number: c_int) -> c_int {
    if number < 0 {
        return number;
    }
    // SAFETY: nobody else knows the number yet.
    unsafe {
        let number = raised(number);
        let Some(mark) = noted_mark(number) else {
            libc::close(number);
            return fail(libc::EMFILE);
        };
        mark.store(mark_at(number).unwrap_or(0), Relaxed);
        number
    }
}

/// It stays where it is if no high number is free.
unsafe fn raised(number: c_int) -> c_int {
    if number >= first_number() {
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
