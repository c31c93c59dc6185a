//! Configures libfabric without changing the process's environment.
//!
//! Providers take their settings only from `getenv`. So that import of libfabric's, and of the libraries that came with it, is
//! pointed here. Inside Shoal's own calls, a variable that the user has not set gets Shoal's value.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char};
use std::sync::OnceLock;

use super::sockets::redirect;
use crate::elf::{self, Listing};

static VARIABLES: OnceLock<Vec<(CString, CString)>> = OnceLock::new();

thread_local! {
    static IS_SHOALS_CALL: Cell<bool> = const { Cell::new(false) };
}

/// The addresses at which the objects start that are loaded now.
pub fn loaded_objects() -> Vec<usize> {
    let mut starts = Vec::new();
    elf::for_each(Listing::Locked, None, &mut |object| starts.push(object.span().start));
    starts
}

/// Offers `variables` to libfabric, of which `address` is any function, to the verbs library, and to each object that was not
/// loaded `earlier`.
pub fn offer(variables: &[(&str, String)], address: usize, earlier: &[usize]) {
    let pair =
        |(name, value): &(&str, String)| Some((CString::new(*name).ok()?, CString::new(&**value).ok()?));
    VARIABLES.get_or_init(|| variables.iter().filter_map(pair).collect());
    elf::for_each(Listing::Locked, None, &mut |object| {
        let span = object.span();
        if span.contains(&address) || !earlier.contains(&span.start) || object.is_named("libibverbs") {
            for slot in object.import_slots(c"getenv") {
                // SAFETY: the function has the import's type.
                unsafe { redirect(object, slot, getenv as *const ()) };
            }
        }
    });
}

/// Runs `call`, in which libfabric finds the variables.
pub fn with_variables<T>(call: impl FnOnce() -> T) -> T {
    let was_shoals = IS_SHOALS_CALL.replace(true);
    let outcome = call();
    IS_SHOALS_CALL.set(was_shoals);
    outcome
}

unsafe extern "C" fn getenv(name: *const c_char) -> *const c_char {
    // SAFETY: this is the argument that the library had for `getenv`.
    let (users, name) = unsafe { (libc::getenv(name), CStr::from_ptr(name)) };
    let shoals = VARIABLES.get().filter(|_| users.is_null() && IS_SHOALS_CALL.get());
    shoals.into_iter().flatten().find(|it| *it.0 == *name).map_or(users, |(_, value)| value.as_ptr())
}
