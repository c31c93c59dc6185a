//! Finds a profiler that wraps the plain Fortran names, such as `mpi_send_`.
//!
//! A program that sees an interface calls `mpi_send_ts_` instead. That passes the call on to the profiler, with addresses for descriptors.

use std::ffi::CStr;
use std::ptr;
use std::sync::OnceLock;

use crate::Ref;
use crate::object::Object;

pub struct Wrapper {
    name: &'static CStr,
    address: OnceLock<Option<usize>>,
}

impl Wrapper {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, address: OnceLock::new() }
    }

    /// The procedure of this name, unless it is this library's own.
    #[inline]
    pub fn find(&'static self) -> Option<Ref> {
        let look_up = || {
            // SAFETY: the name ends in a zero.
            let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, self.name.as_ptr()) };
            let is_own = Object::at(found)?.has(ptr::from_ref(self).addr());
            (!is_own).then(|| found.expose_provenance())
        };
        self.address.get_or_init(look_up).map(ptr::with_exposed_provenance_mut)
    }
}
