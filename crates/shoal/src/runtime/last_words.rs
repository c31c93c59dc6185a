//! Making sure that the reason for an abort is seen.
//!
//! Hydra ends a job as soon as it hears of an abort or an exit, and drops what is still in the ranks' pipes.

use std::io;
use std::os::fd::AsFd;
use std::thread;
use std::time::Instant;

use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

use super::limits::{LAST_WORDS_INTERVAL, LAST_WORDS_TIME};

/// Waits, for a bounded time, until all that this process has written has been read.
pub fn wait_until_read() {
    let deadline = Instant::now() + LAST_WORDS_TIME;
    while (is_unread_pipe(io::stderr()) || is_unread_pipe(io::stdout())) && Instant::now() < deadline {
        thread::sleep(LAST_WORDS_INTERVAL);
    }
}

fn is_unread_pipe(stream: impl AsFd) -> bool {
    fstat(&stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode) == FileType::Fifo)
        && ioctl_fionread(&stream).is_ok_and(|bytes| bytes > 0)
}
