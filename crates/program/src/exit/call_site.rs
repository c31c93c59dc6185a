//! Where the program has called the library from. It is read off the stack when somebody asks, so calls pay nothing for it.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use shoal_os::elf;
use shoal_os::elf::{Listing, Object};

use super::{activity, attempt};

/// Shoal and the languages' runtimes.
const NOT_THE_PROGRAMS: [&str; 7] =
    ["libmpi", "libc.so", "libpthread", "libm.so", "libgcc_s", "libgfortran", "libstdc++"];

/// The executable or library that has made this thread's current call or has crashed, and the address in that file. `None` if Shoal
/// is linked into the program itself.
pub fn call_site() -> Option<(PathBuf, usize)> {
    let mut addresses = Vec::new();
    // A return address may be on the line after the call.
    activity::walk(&mut |frame| addresses.push(frame.address - usize::from(!frame.is_interrupted)));
    let is_foreign = |&address: &usize| {
        in_object(address, |it| NOT_THE_PROGRAMS.iter().any(|name| it.is_named(name))) != Some(true)
    };
    let address = addresses[addresses.iter().position(is_foreign).filter(|&first| first > 0)?];
    in_object(address, |object| Some((object.file()?, address - object.place(0, 0).start)))?
}

/// Like [`call_site`], for a process whose stack or loader may be broken.
///
/// # Safety
/// As for [`haltable_attempt`](super::haltable_attempt).
pub unsafe fn last_call_site(patience: Duration) -> Option<(PathBuf, usize)> {
    let site = Cell::new(None);
    // SAFETY: the caller's contract.
    unsafe { attempt::attempt_in_place(patience, &|| site.set(call_site())) };
    site.take()
}

fn in_object<T>(address: usize, look: impl Fn(&Object) -> T) -> Option<T> {
    let mut result = None;
    elf::for_each(Listing::Locked, None, &mut |object| {
        if object.span().contains(&address) {
            result = Some(look(object));
        }
    });
    result
}
