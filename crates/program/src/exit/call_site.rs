//! Where the program has called the library from. It is read off the stack when somebody asks, so calls pay nothing for it.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_os::elf;
use shoal_os::elf::{Listing, Object};

use super::{activity, attempt};

/// Shoal and the languages' runtimes.
const NOT_THE_PROGRAMS: [&str; 7] =
    ["libmpi", "libc.so", "libpthread", "libm.so", "libgcc_s", "libgfortran", "libstdc++"];

/// A model may make all its calls through so many procedures of its own, less one.
const PATH_FRAMES: usize = 3;

/// The addresses on this thread's stack, from the program's innermost frame outwards. None if Shoal is linked into the program.
fn programs_frames() -> Vec<usize> {
    let mut addresses = Vec::new();
    // A return address may be on the line after the call.
    activity::walk(&mut |frame| addresses.push(frame.address - usize::from(!frame.is_interrupted)));
    let is_foreign = |&address: &usize| {
        in_object(address, |it| NOT_THE_PROGRAMS.iter().any(|name| it.is_named(name))) != Some(true)
    };
    let first = addresses.iter().position(is_foreign).filter(|&first| first > 0);
    addresses.split_off(first.unwrap_or(addresses.len()))
}

/// The executable or library that has made this thread's current call or has crashed, and the address in that file. `None` if Shoal
/// is linked into the program itself.
pub fn call_site() -> Option<(PathBuf, usize)> {
    let address = *programs_frames().first()?;
    in_object(address, |object| Some((object.file()?, address - object.place(0, 0).start)))?
}

/// Where a call comes from, in terms that hold in every process of one build.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallPath {
    /// The size of the executable or library that has made it, which stands for its build.
    object_bytes: usize,
    /// The places in that of the call and of those that have led to it.
    offsets: [usize; PATH_FRAMES],
}

impl CallPath {
    /// Whether the two are known to be different places in one program.
    pub fn is_apart_from(self, other: Self) -> bool {
        self.object_bytes == other.object_bytes && self.offsets != other.offsets
    }
}

/// That of this thread's current call.
pub fn call_path() -> CallPath {
    let frames = programs_frames();
    let Some(span) = frames.first().and_then(|&first| in_object(first, |it| it.span())) else {
        return CallPath::default();
    };
    let mut offsets = frames.iter().take_while(|it| span.contains(it)).map(|it| it - span.start);
    CallPath { object_bytes: span.len(), offsets: std::array::from_fn(|_| offsets.next().unwrap_or(0)) }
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
