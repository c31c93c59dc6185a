//! Keeping the library's descriptors off the numbers 0 to 2.
//!
//! A program may have closed its standard output, and still print. If a socket had taken that number, the text would go to
//! a peer, or kill the process with SIGPIPE.

use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};

use rustix::fs::{Mode, OFlags, open};
use rustix::io::fcntl_dupfd_cloexec;

const FIRST_FREE: RawFd = 3;

/// Fills those of 0 to 2 that are closed with stand-ins, which fail a read or a write just as a closed one does.
pub fn fill_standard() {
    for (number, wrong_way) in [(0, OFlags::WRONLY), (1, OFlags::RDONLY), (2, OFlags::RDONLY)] {
        // SAFETY: this only asks whether it is open.
        let is_closed = unsafe { libc::fcntl(number, libc::F_GETFD) } < 0;
        if is_closed
            && let Ok(stand_in) = open(c"/dev/null", wrong_way | OFlags::CLOEXEC, Mode::empty())
            && stand_in.as_raw_fd() < FIRST_FREE
        {
            // It stays for good: by now the program may have put something of its own there.
            let _ = stand_in.into_raw_fd();
        }
    }
}

/// For every descriptor that is made after start-up, when the program may close a standard one at any moment.
pub fn above_standard<T, E>(make: impl FnOnce() -> Result<T, E>) -> Result<T, E>
where
    T: Into<OwnedFd> + From<OwnedFd>,
    E: From<rustix::io::Errno>,
{
    fill_standard();
    let made = make()?.into();
    Ok(if made.as_raw_fd() < FIRST_FREE { fcntl_dupfd_cloexec(&made, FIRST_FREE)? } else { made }.into())
}
