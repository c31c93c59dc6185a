//! Before a keeper kills a model that has outlived a fault, that writes out the buffers for which this is safe.
//!
//! No pass repeats what a model has written between its last commit and the next step.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{SendFlags, send};
use shoal_os::descriptor::{Checked, above_standard};
use shoal_os::process::spawn_library_thread;

use super::{GRACE, is_doomed, shelf};

/// The keeper's end of a socket. It is on the shelf only if the model has such buffers.
const NAME: &str = "last-call";
const STACK_BYTES: usize = 256 << 10;

/// The other end may have gone.
fn ring(socket: &UnixStream) -> io::Result<()> {
    Ok(send(socket, &[0], SendFlags::NOSIGNAL).map(drop)?)
}

/// For a kept model. A thread of the library's will `write_out` when the keeper calls.
pub fn await_last_call(write_out: fn()) -> io::Result<()> {
    let (own, keepers) = UnixStream::pair()?;
    shelf::put(NAME, &File::from(OwnedFd::from(keepers)))?;
    let own = Checked::new(above_standard(|| own.as_fd().try_clone_to_owned().map(UnixStream::from))?);
    let answer = move || -> io::Result<()> {
        own.get()?.read_exact(&mut [0])?;
        // What a program computes after it has got an error does not count.
        if !is_doomed() {
            write_out();
        }
        ring(own.get()?)
    };
    spawn_library_thread("shoal-last-call", STACK_BYTES, move || drop(answer())).map(drop)
}

/// For a keeper that is about to end its model. It does not wait long, since a thread may have a buffer locked.
pub fn make_last_call() {
    if let Ok(Some(socket)) = shelf::get(NAME) {
        let (_, mut socket) = (shelf::remove(NAME), UnixStream::from(OwnedFd::from(socket)));
        let _ = socket
            .set_read_timeout(Some(GRACE))
            .and_then(|()| ring(&socket))
            .and_then(|()| socket.read(&mut [0]));
    }
}
