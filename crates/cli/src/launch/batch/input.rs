//! Standard input for a rank 0 that is not on `mpiexec`'s node.
//!
//! Its agent asks for one piece at a time. So a rank that does not read holds up neither a signal nor the head.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::process::ChildStdin;
use std::sync::Weak;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::Report;

/// A piece fits into a socket's smallest default buffer, so the head never waits to send it to a frozen node.
const PIECE_BYTES: usize = 8 << 10;

/// For the head: reads a piece of `input` for each message on the channel that it returns, and gives that to `deliver`.
pub fn read_on_demand(input: OwnedFd, deliver: impl Fn(io::Result<Vec<u8>>) + Send + 'static) -> Sender<()> {
    let (demands, inbox) = mpsc::channel();
    thread::spawn(move || inbox.iter().for_each(|()| deliver(read_piece(&input))));
    demands
}

fn read_piece(input: &OwnedFd) -> io::Result<Vec<u8>> {
    let mut piece = [0; PIECE_BYTES];
    loop {
        match rustix::io::read(input, &mut piece) {
            Ok(bytes) => return Ok(piece[..bytes].to_vec()),
            // `nohup` leaves an input that cannot be read, and means an empty one.
            Err(Errno::BADF) => return Ok(Vec::new()),
            Err(Errno::AGAIN | Errno::INTR) => _ = poll(&mut [PollFd::new(input, PollFlags::IN)], None),
            Err(errno) => return Err(errno.into()),
        }
    }
}

/// For the agent: asks for pieces, and writes those that come on the channel that it returns to the launcher.
/// The `reports` end with the launcher's output, even if the input never does.
pub fn feed(mut launcher: ChildStdin, reports: Weak<SyncSender<Report>>) -> Sender<Vec<u8>> {
    let (pieces, inbox) = mpsc::channel::<Vec<u8>>();
    thread::spawn(move || -> Option<()> {
        loop {
            reports.upgrade()?.send(Report::WantsInput).ok()?;
            let piece = inbox.recv().ok().filter(|piece| !piece.is_empty())?;
            launcher.write_all(&piece).ok()?;
        }
    });
    pieces
}
