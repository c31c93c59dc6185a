//! Where the program has called the library from. It is read off the stack when somebody asks, so calls pay nothing for it.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use super::objects::{self, Listing, Object};
use super::{activity, attempt};

/// The executable or library that has made this thread's current call, and the call's address in that file. `None` if Shoal
/// is linked into the program itself.
pub fn call_site() -> Option<(PathBuf, usize)> {
    let mut addresses = Vec::new();
    activity::walk(&mut |frame| addresses.push(frame.address));
    let is_foreign = |&address: &usize| in_object(address, |it| it.is_named("libmpi")) != Some(true);
    let first = addresses.iter().position(is_foreign).filter(|&first| first > 0)?;
    // A return address may be on the line after the call.
    let address = addresses[first] - 1;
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
    objects::for_each(Listing::Locked, None, &mut |object| {
        if object.span().contains(&address) {
            result = Some(look(object));
        }
    });
    result
}
