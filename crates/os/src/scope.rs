//! Regions that borrow Rust slices.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Region;

/// Runs `body`, which may turn slices that outlive the call into regions.
///
/// A region has no lifetime, so the check is made at run time: if a handle still exists when `body` returns
/// or unwinds, the process aborts.
pub fn scope<'env, T>(body: impl FnOnce(&Scope<'env>) -> T) -> T {
    body(&Scope { handles: Arc::new(()), borrows: PhantomData })
}

/// What [`scope`] passes to its body.
pub struct Scope<'env> {
    handles: Arc<()>,
    /// Invariant, so that `'env` cannot shrink to admit a slice that dies inside the body.
    borrows: PhantomData<fn(&'env ()) -> &'env ()>,
}

impl<'env> Scope<'env> {
    /// A read-only handle to `slice`.
    pub fn borrow<T: IntoBytes + Immutable>(&self, slice: &'env [T]) -> Region {
        let start = slice.as_ptr().cast_mut().cast();
        // SAFETY: the slice outlives the scope, which no handle outlives.
        unsafe { Region::new(start, size_of_val(slice), false, Some(self.handles.clone())) }
    }

    /// A writable handle to `slice`.
    pub fn borrow_mut<T: IntoBytes + FromBytes>(&self, slice: &'env mut [T]) -> Region {
        let bytes = size_of_val(slice);
        // SAFETY: as in `borrow`, and any bytes are a valid `T`.
        unsafe { Region::new(slice.as_mut_ptr().cast(), bytes, true, Some(self.handles.clone())) }
    }
}

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        if Arc::strong_count(&self.handles) > 1 {
            // Not `eprintln!`, which panics if it cannot write. A panic can be caught, and the handle then used.
            let _ = rustix::io::write(
                io::stderr(),
                b"shoal: a borrowed buffer was still in use at the end of its scope\n",
            );
            std::process::abort();
        }
        // Acquire: pairs with the release by which another thread dropped its handle.
        fence(Ordering::Acquire);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Stdio};
    use std::{env, panic, thread};

    use super::*;

    #[test]
    fn a_handle_that_escapes_aborts_the_process_even_if_that_cannot_be_said() {
        if env::var_os("ESCAPE").is_some() {
            rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable).unwrap();
            let _ = panic::catch_unwind(|| scope(|scope| std::mem::forget(scope.borrow(b"tide"))));
            return;
        }
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--nocapture", "--exact", thread::current().name().unwrap()]).env("ESCAPE", "1");
        child.stdout(Stdio::null()).stderr(File::create("/dev/full").unwrap());
        assert_eq!(child.status().unwrap().signal(), Some(libc::SIGABRT));
    }
}
