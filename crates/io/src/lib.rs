//! Files that the ranks of a communicator share: MPI-IO.
//!
//! Each rank sees a [`File`] through a [`View`], as one stream of bytes. A read or write is first
//! [prepared](File::prepare), which checks it and moves the file pointer. The resulting [`Access`] is then carried out
//! alone or by all ranks together, at once or on a thread of the file's.
//!
//! This crate is a client of [`shoal::raw`], so no disk is ever awaited under the engine's lock.

mod access;
mod background;
mod collective;
mod consensus;
mod deleting;
mod disk;
mod error;
mod fence;
mod file;
mod file_system;
mod hints;
mod independent;
mod limits;
mod sidecar;
mod stand_ins;
mod undo;
mod view;

pub use crate::access::{Access, Buffer, Direction};
pub use crate::deleting::delete;
pub use crate::disk::Mode;
pub use crate::error::{Error, ErrorKind, Result};
pub use crate::file::{Advance, File, Position, Whence};
pub use crate::hints::Hints;
pub use crate::view::{Representation, View};

/// A panic ends the process, so no lock is ever found poisoned.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with the lock")
}
