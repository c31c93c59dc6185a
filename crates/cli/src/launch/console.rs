//! The job's standard streams.

use std::fmt::Display;
use std::io::{self, IsTerminal, PipeWriter, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::process::Stdio;
use std::sync::{Mutex, PoisonError};
use std::thread;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use shoal_plan::Rank;

use super::limits::{FOREGROUND_POLL, READ_BYTES};
use super::wire::Stream;

/// For each stream, the rank that has left it in the middle of a line. There is one lock for both streams,
/// since they often lead to the same place.
static UNFINISHED: Mutex<[Option<Rank>; 2]> = Mutex::new([None; 2]);

/// Forwards a rank's output, and never joins it to another's line.
pub fn forward(rank: Rank, stream: Stream, bytes: &[u8]) -> io::Result<()> {
    write(Some(rank), stream, bytes)
}

/// Prints a line of the launcher's own.
pub fn say(text: impl Display) {
    // There is nowhere left to report a failure.
    let _ = write(None, Stream::Errors, format!("shoal: {text}\n").as_bytes());
}

fn write(author: Option<Rank>, stream: Stream, bytes: &[u8]) -> io::Result<()> {
    let (output, errors) = (io::stdout(), io::stderr());
    let file = [output.as_fd(), errors.as_fd()][stream as usize];
    let mut streams = UNFINISHED.lock().unwrap_or_else(PoisonError::into_inner);
    let unfinished = &mut streams[stream as usize];
    if unfinished.is_some() && *unfinished != author {
        write_all(file, b"\n")?;
    }
    *unfinished = author.filter(|_| !bytes.ends_with(b"\n"));
    write_all(file, bytes)
}

/// Waits for a slow reader, even if whoever shares the descriptor has made it nonblocking.
fn write_all(file: BorrowedFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(file, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => drop(poll(&mut [PollFd::new(&file, PollFlags::OUT)], None)),
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(())
}

/// Standard input for rank 0. A terminal must be relayed, since only its foreground group may read it.
pub fn input() -> io::Result<Stdio> {
    if !io::stdin().is_terminal() {
        return Ok(Stdio::inherit());
    }
    let (reader, writer) = io::pipe()?;
    thread::Builder::new().spawn(|| relay_terminal(writer))?;
    Ok(reader.into())
}

fn relay_terminal(pipe: PipeWriter) -> io::Result<()> {
    let mut chunk = vec![0; READ_BYTES];
    loop {
        let _ = poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None);
        // Reading from the background would stop the supervisor.
        if rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp()) {
            thread::sleep(FOREGROUND_POLL);
            continue;
        }
        match io::stdin().read(&mut chunk)? {
            0 => return Ok(()),
            bytes => write_all(pipe.as_fd(), &chunk[..bytes])?,
        }
    }
}
